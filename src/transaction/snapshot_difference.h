#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>

#include "transaction/primary_state.h"
#include "transaction/statement_scope.h"

namespace tallydb {

// Finds the rows of a keyspace that differ between two published states. It looks up the keys that
// were written meanwhile or, if those are too many, scans both states.
class SnapshotDifference {
 public:
  using Visitor = absl::FunctionRef<Status(std::string_view key, std::string_view value)>;

  SnapshotDifference(PrimaryState& primary, uint32_t table_id, KeyspaceId keyspace)
      : primary_(primary), watch_(primary.write_watches.AddWatch(table_id, keyspace)) {}
  SnapshotDifference(const SnapshotDifference&) = delete;
  ~SnapshotDifference();

  // Call each once, in this order. The first state is the new snapshot of `statement`, which it
  // restarts. The difference can omit a commit of the second state that has not yet released its
  // locks.
  Status TakeOldSnapshot(StatementScope& statement);
  Status TakeNewSnapshot();

  bool IsAtEnd() const { return old_side_.is_at_end && new_side_.is_at_end; }
  // Compares the next `key_count` keys, and visits each version that only one state has.
  Status CompareKeys(size_t key_count, Visitor visit);

 private:
  struct Side {
    Status AdvanceIfConsumed();

    std::shared_ptr<const EngineSnapshot> snapshot;
    std::unique_ptr<EngineCursor> cursor;
    bool is_consumed = true;
    bool is_at_end = false;
  };

  Status CompareWrittenKey(Visitor visit);
  Status CompareScannedKey(Visitor visit);

  PrimaryState& primary_;
  std::optional<WriteWatches::Handle> watch_;
  std::optional<std::string> written_keys_;
  ByteReader key_reader_{std::string_view()};
  Side old_side_;
  Side new_side_;
};

}  // namespace tallydb
