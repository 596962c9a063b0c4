#pragma once

#include <absl/container/node_hash_map.h>
#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstdint>
#include <mutex>
#include <optional>
#include <string>

#include "sql/catalog/schema_objects.h"
#include "transaction/statement_scope.h"

namespace tallydb::sql {

std::string MakeCounterKey(ObjectId counter_id);

// Locks a catalog or counter row for writing and reads its newest version at any isolation level.
// Returns whether the row exists.
Result<bool> LockSystemRow(StatementScope& statement, std::string_view key, std::string& value);

// Issues the values of sequences from ranges that it commits first, in transactions of its own. A
// range is valid for one epoch, so a restart or failover leaves a gap and never repeats a value.
// Thread-safe. `caller` is an active transaction on the primary.
class SequenceAllocator {
 public:
  // The state of a sequence, as the arguments of setval.
  struct Position {
    int64_t last_value = 0;
    bool is_called = false;
  };

  // A timeout or cancellation of `waiter` ends the wait for a range, which can leave a gap.
  Result<int64_t> AllocateValue(TransactionConnection& caller, const Sequence& sequence,
                                StatementWaiter* waiter = nullptr);
  Result<Position> GetPosition(TransactionConnection& caller, const Sequence& sequence);
  Status SetPosition(TransactionConnection& caller, const Sequence& sequence, Position position);

 private:
  struct Range {
    Epoch epoch{};
    int64_t next_value = 0;
    uint64_t remaining_count = 0;
    uint64_t reserved_count = 0;
    MonotonicTime reservation_time{};
  };

  // Returns nullptr unless the counter has unused values of `epoch`. Requires `mutex_`.
  Range* FindRange(ObjectId counter_id, Epoch epoch);
  // Sets `should_extend` for one value near the end of a large range.
  std::optional<int64_t> TakeValue(const Sequence& sequence, Epoch epoch, bool& should_extend);
  // Appends the next range to the current one, whose values other callers can take meanwhile.
  Status ExtendRange(TransactionConnection& caller, const Sequence& sequence,
                     StatementWaiter* waiter);
  // Runs `function` in a new transaction, which excludes every other one for this counter until
  // the function has returned. Unless `is_write`, it takes no row lock, which a prepared ALTER
  // SEQUENCE can hold.
  Status RunCounterTransaction(
      TransactionConnection& caller, const Sequence& sequence, bool is_write,
      absl::FunctionRef<Status(StatementScope& statement, Position stored_position)> function,
      StatementWaiter* waiter = nullptr);
  Result<Range> PlanRange(const Sequence& sequence, Position stored_position, Epoch epoch);

  std::mutex mutex_;
  absl::node_hash_map<ObjectId, Range> ranges_;  // By counter id.
};

// Returns the end of the last reserved range, which is all that a replica knows.
Result<SequenceAllocator::Position> ReadReservedPosition(StatementScope& statement,
                                                         const Sequence& sequence);

}  // namespace tallydb::sql
