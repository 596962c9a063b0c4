#pragma once

// The identifiers with which a client learns the outcome of a commit whose reply it has lost.

#include <absl/container/flat_hash_set.h>

#include <optional>
#include <string>

#include "base/mutex.h"
#include "commit/commit_service.h"

namespace tallydb {

struct PrimaryState;
class StatementScope;
class TransactionConnection;
struct TransactionNodeContext;

enum class TransactionOutcome : uint8_t { kInProgress, kCommitted, kAborted, kUnknown };

// Returns the id of the open transaction, which the first call assigns. Its commit then stores an
// outcome.
Result<uint64_t> AssignTransactionId(StatementScope& statement);
// kAborted is final. kUnknown is for an id that has expired, or that another history has issued.
Result<TransactionOutcome> FindTransactionOutcome(StatementScope& statement,
                                                  uint64_t transaction_id);

// Appends the write of the row that records the commit of `transaction_id`.
void AppendCommitOutcome(const TransactionConnection& connection, uint64_t transaction_id,
                         std::string& mutation_list);

// The ids of one epoch, and those of the open and prepared transactions. Thread-safe.
class TransactionIds {
 public:
  struct IssuedId {
    uint64_t id;
    LogIndex range_index;  // The id may leave the node once this entry is published.
  };

  Status Load(const ReadView& view);
  Result<IssuedId> IssueId(PrimaryState& primary, const TransactionNodeContext& node);
  void MarkOpen(uint64_t id);
  // Call after a rollback, or after the commit or decision has been sequenced.
  void MarkEnded(uint64_t id);
  bool IsOpen(uint64_t id);
  // True if this epoch can still issue `id`.
  bool IsInFuture(uint64_t id);

 private:
  uint64_t ChooseClockOffset(uint64_t tick_count, const TransactionNodeContext& node) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  Status StartRange(PrimaryState& primary, const TransactionNodeContext& node)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  Mutex mutex_;
  absl::flat_hash_set<uint64_t> open_ids_ ABSL_GUARDED_BY(mutex_);
  // Of the group's newest range.
  uint64_t range_number_ ABSL_GUARDED_BY(mutex_) = 0;
  std::optional<uint64_t> range_history_id_ ABSL_GUARDED_BY(mutex_);
  uint64_t clock_offset_ ABSL_GUARDED_BY(mutex_) = 0;  // Range numbers lead the clock by this.
  // Set once this epoch has started a range.
  uint64_t next_id_ ABSL_GUARDED_BY(mutex_) = 0;
  LogIndex range_index_ ABSL_GUARDED_BY(mutex_){};
  MonotonicTime range_end_time_ ABSL_GUARDED_BY(mutex_) = MonotonicTime::min();
};

}  // namespace tallydb
