// Lock waits, table locks and advisory locks of Transaction.

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "transaction/locks/deadlock_detector.h"
#include "transaction/transaction_state.h"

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

Status WaitUntilUnthrottled(TransactionState& state) {
  // Outlives a wait that a cancellation or a timeout ends.
  struct Notification {
    Status status;
    std::atomic<bool> has_arrived = false;
  };
  const auto notification = std::make_shared<Notification>();
  state.commit_service.NotifyWhenUnthrottled(
      state.primary->epoch, [notification, connection = state.connection](Status status) {
        notification->status = std::move(status);
        notification->has_arrived = true;
        connection->GetWaiter().Signal();
      });
  RETURN_IF_ERROR(state.WaitUntil([&] { return notification->has_arrived.load(); }, kNoDeadline));
  return notification->status;
}

}  // namespace

Status TransactionState::WaitForLock(LockWait wait, absl::FunctionRef<bool()> is_granted,
                                     Duration poll_interval) {
  const MonotonicTime start_time = wait.start_time = GetSystemMonotonicTime();
  const Duration timeout = statement_options.lock_timeout;
  const MonotonicTime timeout_time =
      timeout > Duration::zero() ? start_time + timeout : kNoDeadline;
  connection->BeginLockWait(std::move(wait));
  const absl::Cleanup end_wait = [&] {
    connection->EndLockWait();
    ++counters.lock_wait_count;
    counters.lock_wait_nanoseconds += (GetSystemMonotonicTime() - start_time).count();
  };

  bool has_lock = false;
  MonotonicTime search_time =
      primary->rows.HasWaiters(*owner) ? start_time : start_time + kFirstDeadlockSearchDelay;
  for (MonotonicTime now = start_time;;) {
    RETURN_IF_ERROR(WaitUntil([&] { return has_lock = is_granted(); },
                              std::min({timeout_time, search_time, now + poll_interval})));
    if (has_lock) return {};
    now = GetSystemMonotonicTime();
    if (now >= search_time) {
      search_time = now + kDeadlockSearchInterval;
      if (Status status = DetectDeadlock(*primary, connections, *connection); !status.IsOk()) {
        ++counters.deadlock_count;
        return status;
      }
    }
    if (now >= timeout_time) {
      ++counters.lock_timeout_count;
      return MakeError(StatusCode::kLockNotAvailable, "canceling statement due to lock timeout")
          .WithDetail(DescribeBlockers(
              ListBlockers(*primary, connection->GetId(), *connection->GetLockWait())));
    }
  }
}

Result<RowTable::Outcome> TransactionState::AcquireRowLock(LockOwner& lock_owner,
                                                           RowLockAttempt& attempt) {
  attempt.owner = &lock_owner;
  attempt.connection = &connection;
  RowTable::Outcome outcome = primary->rows.Acquire(attempt);
  if (outcome == RowTable::Outcome::kQueued) {
    Status status = WaitForLock(
        {.key = std::string(attempt.key), .conflicting_modes = attempt.conflicting_modes},
        [&] { return attempt.is_granted.load(std::memory_order_acquire); },
        kDeadlockSearchInterval);
    const size_t lock_count = lock_owner.compacted_lock_count + lock_owner.row_locks.size();
    const bool is_granted = primary->rows.FinishWait(attempt);
    if (!status.IsOk()) {
      if (is_granted) primary->rows.ReleaseLocks(lock_owner, lock_count);
      return status;
    }
    outcome = RowTable::Outcome::kGranted;
    holds_contended_lock |= attempt.has_waiters;
  }
  if (outcome != RowTable::Outcome::kBlocked) AddDependency(attempt.version.dependency_index);
  has_unconfirmed_read = true;
  return outcome;
}

Status TransactionState::PrepareForRowLock(std::string_view key) {
  RETURN_IF_ERROR(CheckWritable());
  RETURN_IF_ERROR(CheckInterrupts());
  if (key.size() > kMaximumKeySizeBytes) [[unlikely]] {
    return MakeKeySizeError(key);
  }
  RETURN_IF_ERROR(ApplyDeferredUpdate());
  is_last_lock_undoable = false;
  if (owner->row_locks.size() >= options.compact_lock_threshold) {
    // At up to 20 bytes each, the locks count against the size limit too.
    if (owner->compacted_lock_count > options.maximum_transaction_size_bytes / 20) {
      return MakeError(StatusCode::kProgramLimitExceeded, "transaction locks more than {} rows",
                       options.maximum_transaction_size_bytes / 20);
    }
    primary->rows.CompactLocks(*owner);
  }
  // Waiting with a lock held would pass the delay on to other transactions.
  if (owner->row_locks.empty() && owner->compacted_lock_count == 0 &&
      commit_service.IsThrottled()) {
    return WaitUntilUnthrottled(*this);
  }
  return {};
}

Status Transaction::LockTable(uint32_t table_id, TableLockMode mode, WaitPolicy wait_policy) {
  TransactionState& state = *state_;
  if (!state.primary && mode == TableLockMode::kAccessShare) return {};
  RETURN_IF_ERROR(state.CheckWritable());
  LockOwner& owner = *state.owner;
  for (const HeldTableLock& held : owner.table_locks) {
    if (held.table_id == table_id && held.mode == mode) return {};
  }
  RETURN_IF_ERROR(state.ApplyDeferredUpdate());

  TableLocks& tables = state.primary->tables;
  const bool can_wait = wait_policy == WaitPolicy::kWait;
  PriorityWindow window;
  const auto try_acquire = [&] {
    if (IsWeakMode(mode)) {
      return tables.TryAcquireWeak(owner, {table_id, mode}, state.connection) ==
             TableLocks::Outcome::kGranted;
    }
    const MonotonicTime now = GetSystemMonotonicTime();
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
    Status status = state.WaitForLock(
        {.table_id = table_id, .conflicting_modes = GetConflictingModes(mode)}, try_acquire,
        IsWeakMode(mode) ? kDeadlockSearchInterval : kStrongLockPollInterval);
    if (!status.IsOk()) {
      tables.WithdrawClaim(owner);
      return status;
    }
  }
  if (IsWeakMode(mode)) return {};
  // Earlier holders released their weak locks when they were sequenced.
  state.AddDependency(state.primary->last_sequenced_index.load());
  return state.primary->WaitForPublication(state.dependency_index);
}

Result<bool> Transaction::AcquireAdvisoryLock(std::string_view name, bool is_shared,
                                              bool is_session_level, WaitPolicy wait_policy) {
  TransactionState& state = *state_;
  const std::string key = MakeAdvisoryKey(name);
  RETURN_IF_ERROR(state.PrepareForRowLock(key));
  std::pair session_key(std::string(name), is_shared);
  std::unique_ptr<LockOwner> session_owner;
  if (is_session_level) {
    if (const auto held = state.session_locks.find(session_key);
        held != state.session_locks.end()) {
      ++held->second.count;
      return true;
    }
    session_owner = std::make_unique<LockOwner>(state.connection->GetId());
  }
  RowLockAttempt attempt;
  attempt.key = key;
  attempt.mode = ToModeSet(is_shared ? RowLockMode::kShare : RowLockMode::kUpdate);
  attempt.can_wait = wait_policy == WaitPolicy::kWait;
  ASSIGN_OR_RETURN(const auto outcome,
                   state.AcquireRowLock(is_session_level ? *session_owner : *state.owner, attempt));
  if (outcome != RowTable::Outcome::kGranted) return false;
  if (is_session_level) state.session_locks[std::move(session_key)] = {std::move(session_owner), 1};
  return true;
}

bool Transaction::ReleaseSessionAdvisoryLock(std::string_view name, bool is_shared) {
  const auto held = state_->session_locks.find({std::string(name), is_shared});
  if (held == state_->session_locks.end()) return false;
  if (--held->second.count == 0) {
    state_->primary->rows.ReleaseLocks(*held->second.owner, 0, state_->dependency_index);
    state_->session_locks.erase(held);
  }
  return true;
}

void Transaction::ReleaseSessionAdvisoryLocks() {
  for (const auto& [name, held] : std::exchange(state_->session_locks, {})) {
    state_->primary->rows.ReleaseLocks(*held.owner, 0, state_->dependency_index);
  }
}

}  // namespace tallydb
