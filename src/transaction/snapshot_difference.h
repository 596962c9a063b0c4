#pragma once

#include <absl/functional/function_ref.h>

#include <memory>

#include "engine/snapshot.h"

namespace tallydb {

// Finds the rows of a keyspace that differ between two snapshots. Reads ahead on the blocking pool.
class SnapshotDifference {
 public:
  using Visitor = absl::FunctionRef<Status(std::string_view key, std::string_view value)>;

  SnapshotDifference(const std::shared_ptr<const EngineSnapshot>& old_snapshot,
                     const std::shared_ptr<const EngineSnapshot>& new_snapshot,
                     KeyspaceId keyspace);

  bool IsAtEnd() const { return old_side_.is_at_end && new_side_.is_at_end; }
  // Compares the next `key_count` keys, and visits each version that only one snapshot has.
  Status CompareKeys(size_t key_count, Visitor visit);

 private:
  struct Side {
    Status AdvanceIfConsumed();

    std::unique_ptr<EngineCursor> cursor;
    bool is_consumed = true;
    bool is_at_end = false;
  };

  Side old_side_;
  Side new_side_;
};

}  // namespace tallydb
