#pragma once

#include <map>
#include <memory>
#include <string>

#include "transaction/barrier/reply_barrier.h"
#include "transaction/primary_state.h"
#include "transaction/statement_waiter.h"

namespace tallydb {

struct RowReservationRequest;
struct TransactionNodeContext;

// The locks of one connection to a primary, and its waits for them. Each grant adds the previous
// holder's entry to the dependencies of the reply barrier. Not thread-safe.
class ConnectionLocks {
 public:
  ConnectionLocks(TransactionNodeContext& node, PrimaryState& primary,
                  std::shared_ptr<SharedConnection> connection, ReplyBarrier& reply_barrier);
  ConnectionLocks(const ConnectionLocks&) = delete;
  // Releases the session's locks. Requires that no transaction is open.
  ~ConnectionLocks();

  // The owner of the open transaction's locks.
  LockOwner& GetOwner() const { return *owner_; }
  // Transfers the locks of the open transaction to the prepared transaction `gid`.
  std::unique_ptr<LockOwner> DetachOwner(std::string_view gid);
  void ReleaseTransactionLocks();
  bool HoldsAnyLock() const {
    return !owner_->table_locks.empty() || owner_->GetRowLockCount() > 0 ||
           !owner_->reservations.empty() || !session_locks_.empty();
  }
  // True if the transaction holds a row lock that others were waiting for when it was granted.
  bool HoldsContendedLock() const { return holds_contended_lock_; }

  // Call before AcquireRowLock for the transaction. Applies the size limits and backpressure.
  Status AdmitRowLock(StatementWaiter& waiter, std::string_view key, bool can_compact = true);
  // Returns an outcome other than kQueued and kHolderInTransition.
  Result<RowTable::Outcome> AcquireRowLock(StatementWaiter& waiter, LockOwner& lock_owner,
                                           RowLockAttempt& attempt);
  // Replaces the transaction's last row lock, which is kIncrementMode, by a reservation that
  // extends the one at `previous_position`, if any. Sets `value` to the version that it was tested
  // on.
  Result<ReservationDecision> ReserveLockedRow(StatementWaiter& waiter,
                                               const RowReservationRequest& request,
                                               uint64_t write_number,
                                               std::optional<size_t> previous_position,
                                               size_t growth_limit_bytes, std::string& value);

  // StatementScope and TransactionConnection describe these.
  Status LockTable(StatementWaiter& waiter, HeldTableLock lock, WaitPolicy wait_policy);
  // Without `try_exempt`, it awaits no prepared transaction.
  Status WaitForEarlierHolders(
      StatementWaiter& waiter, HeldTableLock lock,
      std::optional<absl::FunctionRef<Result<bool>(std::string_view)>> try_exempt,
      MonotonicTime cutoff_time);

  Result<bool> AcquireAdvisoryLock(StatementWaiter& waiter, std::string_view name, bool is_shared,
                                   bool is_session_level, WaitPolicy wait_policy);
  bool ReleaseSessionAdvisoryLock(std::string_view name, bool is_shared);
  void ReleaseSessionAdvisoryLocks();
  // True if the session and its transaction hold an advisory lock with the same name.
  bool HasAdvisoryLockAtBothLevels() const;

 private:
  struct SessionLock {
    std::unique_ptr<LockOwner> owner;
    size_t count = 0;
  };

  std::unique_ptr<LockOwner> CreateOwner();
  // Suspends until `is_granted`, which is tested after each signal and every `poll_interval`.
  Status WaitForLock(StatementWaiter& waiter, LockWait wait, absl::FunctionRef<bool()> is_granted,
                     Duration poll_interval);
  Status WaitUntilUnthrottled(StatementWaiter& waiter);
  // Repeats RowTable::Acquire until its outcome is not kHolderInTransition.
  Result<RowTable::Outcome> AcquireAfterTransitions(StatementWaiter& waiter,
                                                    RowLockAttempt& attempt);

  TransactionNodeContext& node_;
  PrimaryState& primary_;
  const std::shared_ptr<SharedConnection> connection_;
  ReplyBarrier& reply_barrier_;
  std::unique_ptr<LockOwner> owner_;
  std::map<std::pair<std::string, bool>, SessionLock> session_locks_;  // By name and is_shared.
  uint64_t advisory_key_filter_ = 0;  // Has GetFilterBit of each transaction-level request.
  bool holds_contended_lock_ = false;
};

// See TransactionManager::ListLocks.
std::vector<LockInfo> ListPrimaryLocks(TransactionNodeContext& node, PrimaryState& primary);

// For a wait that began at `start_time`. Returns kNoDeadline without a lock timeout.
MonotonicTime GetLockTimeoutTime(const StatementWaiter& waiter, MonotonicTime start_time);
Status ReportLockTimeout(TransactionNodeContext& node);

std::string MakeAdvisoryKey(std::string_view name);

}  // namespace tallydb
