#include "transaction/locks/connection_locks.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "transaction/locks/deadlock_detector.h"
#include "transaction/node_context.h"
#include "transaction/writes/transaction_buffers.h"

namespace tallydb {
namespace {

using std::chrono::milliseconds;

// The last connection to join a cycle finds it in its first search, which has no delay if others
// are known to wait for that connection. Later searches cover waits whose blockers have changed.
constexpr Duration kFirstDeadlockSearchDelay = milliseconds(5);
constexpr Duration kDeadlockSearchInterval = milliseconds(1000);

// A waiting strong table lock delays new statements for a window, so that the current holders can
// drain. If they do not, it lets statements through for several windows, then doubles the window.
constexpr Duration kFirstPriorityWindow = milliseconds(100);
constexpr Duration kMaximumPriorityWindow = milliseconds(1600);
constexpr int kOpenWindowFactor = 4;
constexpr Duration kStrongLockPollInterval = milliseconds(2);
// How long a strong request waits between attempts while a prepared transaction blocks it.
constexpr Duration kPreparedBlockerBackoff = milliseconds(250);
// A prepare that is decided within this time counts as an ordinary holder.
constexpr Duration kPreparedBlockerGracePeriod = milliseconds(20);

// Decides when a waiting strong table lock request delays other requests.
class PriorityWindow {
 public:
  bool HasPriority(MonotonicTime now) {
    if (now >= next_start_time_) {
      start_time_ = now;
      end_time_ = now + duration_;
      next_start_time_ = end_time_ + duration_ * kOpenWindowFactor;
      duration_ = std::min(duration_ * 2, kMaximumPriorityWindow);
    }
    return now < end_time_;
  }

  // Nothing drains a forgotten prepare, so delaying other requests would gain nothing.
  void HandlePreparedBlocker(MonotonicTime now) {
    if (now < start_time_ + kPreparedBlockerGracePeriod || now >= end_time_) return;
    end_time_ = now;
    next_start_time_ = now + kPreparedBlockerBackoff * ++backoff_count_;
    backoff_count_ = std::min(backoff_count_, 20);
    duration_ = kFirstPriorityWindow;
  }

 private:
  Duration duration_ = kFirstPriorityWindow;
  int backoff_count_ = 0;
  MonotonicTime start_time_;
  MonotonicTime end_time_;
  MonotonicTime next_start_time_;
};

std::string MakeAdvisoryKey(std::string_view name) {
  return MakeKey(kEngineMetadataKeyspace, "advisory:").append(name);
}

std::string DescribeBlockers(const std::vector<LockHolderInfo>& blockers) {
  if (blockers.empty()) return {};
  const auto prepared = std::find_if(blockers.begin(), blockers.end(), [](const auto& blocker) {
    return blocker.connection_id == 0;
  });
  return prepared != blockers.end()
             ? fmt::format("Prepared transaction \"{}\" holds the lock.", prepared->gid)
             : fmt::format("Connection {} holds the lock.", blockers.front().connection_id);
}

}  // namespace

ConnectionLocks::ConnectionLocks(TransactionNodeContext& node, PrimaryState& primary,
                                 std::shared_ptr<SharedConnection> connection,
                                 ReplyBarrier& reply_barrier)
    : node_(node),
      primary_(primary),
      connection_(std::move(connection)),
      reply_barrier_(reply_barrier),
      owner_(CreateOwner()) {}

ConnectionLocks::~ConnectionLocks() {
  ReleaseSessionAdvisoryLocks();
  primary_.tables.RemoveOwner(*owner_);
}

std::unique_ptr<LockOwner> ConnectionLocks::CreateOwner() {
  auto owner = std::make_unique<LockOwner>(connection_->GetId());
  primary_.tables.AddOwner(*owner);
  return owner;
}

std::unique_ptr<LockOwner> ConnectionLocks::DetachOwner(std::string_view gid) {
  owner_->DetachFromConnection(gid);
  return std::exchange(owner_, CreateOwner());
}

void ConnectionLocks::ReleaseTransactionLocks() {
  primary_.ReleaseAllLocks(*owner_);
  TransactionBuffers::ClearBuffer(owner_->row_locks);
  holds_contended_lock_ = false;
}

Status ConnectionLocks::WaitUntilUnthrottled(StatementWaiter& waiter) {
  // Outlives a wait that a cancellation or a timeout ends.
  struct Notification {
    Status status;
    std::atomic<bool> has_arrived = false;
  };
  const auto notification = std::make_shared<Notification>();
  node_.commit_service.NotifyWhenUnthrottled(
      primary_.epoch, [notification, connection = connection_](Status status) {
        notification->status = std::move(status);
        notification->has_arrived = true;
        connection->GetWaiter().Signal();
      });
  RETURN_IF_ERROR(waiter.WaitUntil([&] { return notification->has_arrived.load(); }));
  return notification->status;
}

Status ConnectionLocks::WaitForLock(StatementWaiter& waiter, LockWait wait,
                                    absl::FunctionRef<bool()> is_granted, Duration poll_interval) {
  const MonotonicTime start_time = wait.start_time = node_.clock.GetMonotonicTime();
  const Duration timeout = waiter.GetOptions().lock_timeout;
  const MonotonicTime timeout_time =
      timeout > Duration::zero() ? start_time + timeout : kNoDeadline;
  connection_->BeginLockWait(std::move(wait));
  const absl::Cleanup end_wait = [&] {
    connection_->EndLockWait();
    ++node_.GetCounters().lock_wait_count;
    node_.GetCounters().lock_wait_nanoseconds +=
        (node_.clock.GetMonotonicTime() - start_time).count();
  };

  bool has_lock = false;
  MonotonicTime search_time =
      primary_.rows.HasWaiters(*owner_) ? start_time : start_time + kFirstDeadlockSearchDelay;
  for (MonotonicTime now = start_time;;) {
    RETURN_IF_ERROR(waiter.WaitUntil([&] { return has_lock = is_granted(); },
                                     std::min({timeout_time, search_time, now + poll_interval})));
    if (has_lock) return {};
    now = node_.clock.GetMonotonicTime();
    if (now >= search_time) {
      search_time = now + kDeadlockSearchInterval;
      if (Status status = DetectDeadlock(primary_, node_.connections, *connection_);
          !status.IsOk()) {
        ++node_.GetCounters().deadlock_count;
        return status;
      }
    }
    if (now >= timeout_time) {
      ++node_.GetCounters().lock_timeout_count;
      return MakeError(StatusCode::kLockNotAvailable, "canceling statement due to lock timeout")
          .WithDetail(DescribeBlockers(
              ListBlockers(primary_, connection_->GetId(), *connection_->GetLockWait())));
    }
  }
}

Result<RowTable::Outcome> ConnectionLocks::AcquireRowLock(StatementWaiter& waiter,
                                                          LockOwner& lock_owner,
                                                          RowLockAttempt& attempt) {
  attempt.owner = &lock_owner;
  attempt.connection = &connection_;
  RowTable::Outcome outcome = primary_.rows.Acquire(attempt);
  if (outcome == RowTable::Outcome::kQueued) {
    Status status = WaitForLock(
        waiter, {.key = std::string(attempt.key), .conflicting_modes = attempt.conflicting_modes},
        [&] { return attempt.is_granted.load(std::memory_order_acquire); },
        kDeadlockSearchInterval);
    const size_t lock_count = lock_owner.GetRowLockCount();
    const bool is_granted = primary_.rows.FinishWait(attempt);
    if (!status.IsOk()) {
      if (is_granted) primary_.rows.ReleaseLocks(lock_owner, lock_count);
      return status;
    }
    outcome = RowTable::Outcome::kGranted;
    holds_contended_lock_ |= attempt.has_waiters;
  }
  if (outcome != RowTable::Outcome::kBlocked)
    reply_barrier_.AddDependency(attempt.version.dependency_index);
  return outcome;
}

Status ConnectionLocks::AdmitRowLock(StatementWaiter& waiter, std::string_view key) {
  RETURN_IF_ERROR(waiter.CheckInterrupts());
  if (key.size() > kMaximumKeySizeBytes) [[unlikely]] {
    return MakeKeySizeError(key);
  }
  if (owner_->row_locks.size() >= node_.options.compact_lock_threshold) {
    // At up to 20 bytes each, the locks count against the size limit too.
    if (owner_->compacted_lock_count > node_.options.maximum_transaction_size_bytes / 20) {
      return MakeError(StatusCode::kProgramLimitExceeded, "transaction locks more than {} rows",
                       node_.options.maximum_transaction_size_bytes / 20);
    }
    primary_.rows.CompactLocks(*owner_);
  }
  // Waiting with a lock held would pass the delay on to other transactions.
  if (owner_->row_locks.empty() && owner_->compacted_lock_count == 0 &&
      node_.commit_service.IsThrottled()) {
    return WaitUntilUnthrottled(waiter);
  }
  return {};
}

Status ConnectionLocks::LockTable(StatementWaiter& waiter, HeldTableLock lock,
                                  WaitPolicy wait_policy) {
  const uint32_t table_id = lock.table_id;
  const TableLockMode mode = lock.mode;
  LockOwner& owner = *owner_;
  for (const HeldTableLock& held : owner.table_locks) {
    if (held.table_id == table_id && held.mode == mode) return {};
  }

  TableLocks& tables = primary_.tables;
  const bool can_wait = wait_policy == WaitPolicy::kWait;
  PriorityWindow window;
  const auto try_acquire = [&] {
    if (IsWeakMode(mode)) {
      return tables.TryAcquireWeak(owner, {table_id, mode}, connection_) ==
             TableLocks::Outcome::kGranted;
    }
    const MonotonicTime now = node_.clock.GetMonotonicTime();
    const auto outcome =
        tables.TryAcquireStrong(owner, {table_id, mode}, can_wait && window.HasPriority(now));
    if (outcome == TableLocks::Outcome::kBlockedByPrepared) window.HandlePreparedBlocker(now);
    return outcome == TableLocks::Outcome::kGranted;
  };
  if (!try_acquire()) {
    if (!can_wait) {
      return MakeError(StatusCode::kLockNotAvailable, "could not obtain lock on relation {}",
                       table_id);
    }
    Status status = WaitForLock(
        waiter, {.table_id = table_id, .conflicting_modes = GetConflictingModes(mode)}, try_acquire,
        IsWeakMode(mode) ? kDeadlockSearchInterval : kStrongLockPollInterval);
    if (!status.IsOk()) {
      tables.WithdrawClaim(owner);
      return status;
    }
  }
  if (IsWeakMode(mode)) return {};
  // Earlier holders released their weak locks when they were sequenced.
  reply_barrier_.AddDependency(primary_.last_sequenced_index.load());
  return primary_.WaitForPublication(reply_barrier_.GetDependencyIndex());
}

Result<bool> ConnectionLocks::AcquireAdvisoryLock(StatementWaiter& waiter, std::string_view name,
                                                  bool is_shared, bool is_session_level,
                                                  WaitPolicy wait_policy) {
  const std::string key = MakeAdvisoryKey(name);
  RETURN_IF_ERROR(AdmitRowLock(waiter, key));
  std::pair session_key(std::string(name), is_shared);
  std::unique_ptr<LockOwner> session_owner;
  if (is_session_level) {
    if (const auto held = session_locks_.find(session_key); held != session_locks_.end()) {
      ++held->second.count;
      return true;
    }
    session_owner = std::make_unique<LockOwner>(connection_->GetId());
  }
  RowLockAttempt attempt;
  attempt.key = key;
  attempt.mode = ToModeSet(is_shared ? RowLockMode::kShare : RowLockMode::kUpdate);
  attempt.can_wait = wait_policy == WaitPolicy::kWait;
  ASSIGN_OR_RETURN(const auto outcome,
                   AcquireRowLock(waiter, is_session_level ? *session_owner : *owner_, attempt));
  if (outcome != RowTable::Outcome::kGranted) return false;
  if (is_session_level) session_locks_[std::move(session_key)] = {std::move(session_owner), 1};
  return true;
}

bool ConnectionLocks::ReleaseSessionAdvisoryLock(std::string_view name, bool is_shared) {
  const auto held = session_locks_.find({std::string(name), is_shared});
  if (held == session_locks_.end()) return false;
  if (--held->second.count == 0) {
    primary_.rows.ReleaseLocks(*held->second.owner, 0, reply_barrier_.GetDependencyIndex());
    session_locks_.erase(held);
  }
  return true;
}

void ConnectionLocks::ReleaseSessionAdvisoryLocks() {
  for (const auto& [name, held] : std::exchange(session_locks_, {})) {
    primary_.rows.ReleaseLocks(*held.owner, 0, reply_barrier_.GetDependencyIndex());
  }
}

}  // namespace tallydb
