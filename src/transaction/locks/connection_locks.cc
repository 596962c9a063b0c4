#include "transaction/locks/connection_locks.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <set>

#include "base/memory_governor.h"
#include "base/stack_usage.h"
#include "base/wait_event.h"
#include "transaction/escrow/statement_reservations.h"
#include "transaction/locks/deadlock_detector.h"
#include "transaction/node_context.h"
#include "transaction/statement_scope.h"
#include "transaction/writes/transaction_buffers.h"

namespace tallydb {
namespace {

using std::chrono::milliseconds;

// The last connection to join a cycle finds it in its first search, which has no delay if others
// are known to wait for that connection. Later searches cover waits whose blockers have changed.
constexpr Duration kFirstDeadlockSearchDelay = milliseconds(5);
constexpr Duration kDeadlockSearchInterval = milliseconds(1000);

constexpr Duration kStrongLockPollInterval = milliseconds(2);
// For the waits that can end without a release; see RowTable::PollWait and PollReservation.
constexpr Duration kSharedLockPollInterval = milliseconds(50);

// Every lock request tests each owner of compact locks, so short transactions never become one.
constexpr size_t kMinimumCompactedLockCount = 1024;

// After the first compaction, small batches keep the locks and their slots in the CPU's cache.
bool ShouldCompactLocks(const LockOwner& owner, const TransactionManagerOptions& options) {
  const size_t lock_count = owner.row_locks.size();
  return lock_count >= options.compact_lock_threshold ||
         (lock_count >= kMinimumCompactedLockCount &&
          (owner.compacted_lock_count > 0 ||
           (options.memory_governor && options.memory_governor->ShouldSpill())));
}

uint64_t GetFilterBit(std::string_view key) { return uint64_t{1} << (HashRowKey(key) >> 58); }

LockInfo DescribeKeyLock(LockHolderInfo holder, std::string_view key, bool is_shared) {
  const std::string prefix = MakeAdvisoryKey("");
  const bool is_advisory = key.starts_with(prefix);
  return {.holder = std::move(holder),
          .key = std::string(key.substr(is_advisory ? prefix.size() : 0)),
          .is_advisory = is_advisory,
          .mode = is_shared ? TableLockMode::kShare : TableLockMode::kExclusive};
}

LockInfo DescribeWait(ConnectionId connection_id, const LockWait& wait, MonotonicTime now) {
  LockInfo lock = DescribeKeyLock({connection_id}, wait.key,
                                  (wait.conflicting_modes & ToModeSet(RowLockMode::kShare)) == 0);
  for (uint8_t mode = 0; wait.key.empty() && TableLockMode{mode} <= TableLockMode::kAccessExclusive;
       ++mode) {
    if (GetConflictingModes(TableLockMode{mode}) == wait.conflicting_modes)
      lock.mode = TableLockMode{mode};
  }
  lock.table_id = wait.table_id;
  lock.is_granted = false;
  lock.wait_duration = now - wait.start_time;
  return lock;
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

MonotonicTime GetLockTimeoutTime(const StatementWaiter& waiter, MonotonicTime start_time) {
  const Duration lock_timeout = waiter.GetOptions().lock_timeout;
  return lock_timeout > Duration::zero() ? start_time + lock_timeout : kNoDeadline;
}

Status ReportLockTimeout(TransactionNodeContext& node) {
  ++node.GetCounters().lock_timeout_count;
  return {StatusCode::kLockNotAvailable, "canceling statement due to lock timeout"};
}

std::string MakeAdvisoryKey(std::string_view name) {
  return MakeKey(kEngineMetadataKeyspace, "advisory:").append(name);
}

std::vector<LockInfo> ListPrimaryLocks(TransactionNodeContext& node, PrimaryState& primary) {
  std::vector<LockInfo> locks = primary.tables.ListHeldLocks();
  // A connection has one owner for its session and one for its transaction.
  std::set<std::tuple<ConnectionId, std::string, RowLockMode>> listed_locks;
  primary.rows.VisitHolders(
      MakeAdvisoryKey(""), [&](std::string_view key, const LockOwner& owner, RowModeSet modes) {
        const LockHolderInfo holder = owner.GetInfo();
        for (const RowLockMode mode : {RowLockMode::kShare, RowLockMode::kUpdate}) {
          if ((modes & ToModeSet(mode)) != 0 &&
              (holder.connection_id == ConnectionId{} ||
               listed_locks.emplace(holder.connection_id, key, mode).second))
            locks.push_back(DescribeKeyLock(holder, key, mode == RowLockMode::kShare));
        }
      });
  for (const auto& connection : node.connections.ListConnections()) {
    if (const std::optional<LockWait> wait = connection->GetLockWait())
      locks.push_back(DescribeWait(connection->GetId(), *wait, node.clock.GetMonotonicTime()));
  }
  return locks;
}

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
  TransactionBuffers::ClearBuffer(owner_->reservations);
  holds_contended_lock_ = false;
  advisory_key_filter_ = 0;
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
  const WaitEventScope wait_event(WaitEvent::kCommitThrottle);
  RETURN_IF_ERROR(waiter.WaitUntil([&] { return notification->has_arrived.load(); }));
  return notification->status;
}

Status ConnectionLocks::WaitForLock(StatementWaiter& waiter, LockWait wait,
                                    absl::FunctionRef<bool()> is_granted, Duration poll_interval) {
  const MonotonicTime start_time = wait.start_time = node_.clock.GetMonotonicTime();
  const MonotonicTime timeout_time = GetLockTimeoutTime(waiter, start_time);
  connection_->BeginLockWait(wait);
  StatementAdmission& admission = waiter.GetStatementAdmission();
  const absl::Cleanup end_wait = [&] {
    admission.EndLockWait();
    connection_->EndLockWait();
    ++node_.GetCounters().lock_wait_count;
    const Duration duration = node_.clock.GetMonotonicTime() - start_time;
    node_.GetCounters().lock_wait_nanoseconds += duration.count();
    node_.contention.RecordWait(wait.key, wait.table_id, duration);
  };
  RETURN_IF_ERROR(admission.BeginLockWait());

  bool has_lock = false;
  MonotonicTime search_time =
      primary_.rows.HasWaiters(*owner_) ? start_time : start_time + kFirstDeadlockSearchDelay;
  bool is_wait_admitted = false;
  bool is_stack_released = false;
  for (MonotonicTime now = start_time;;) {
    RETURN_IF_ERROR(waiter.WaitUntil([&] { return has_lock = is_granted(); },
                                     std::min({timeout_time, search_time, now + poll_interval})));
    if (has_lock) return {};
    if (!std::exchange(is_wait_admitted, true)) RETURN_IF_ERROR(admission.AdmitLongLockWait());
    now = node_.clock.GetMonotonicTime();
    // The wait can last for hours, and the parser or an earlier statement has used a deeper stack.
    if (now - start_time >= kDeadlockSearchInterval && !std::exchange(is_stack_released, true))
      ReleaseUnusedStackPages();
    if (connection_->TakeDeadlockSearchRequest() || now >= search_time) {
      search_time = now + kDeadlockSearchInterval;
      if (Status status = DetectDeadlock(primary_, node_.connections, *connection_);
          !status.IsOk()) {
        ++node_.GetCounters().deadlock_count;
        return status;
      }
    }
    if (now >= timeout_time) {
      return ReportLockTimeout(node_).WithDetail(DescribeBlockers(ListBlockers(
          primary_, connection_->GetId(), *connection_->GetLockWait(), PreparedBlockers::kSome)));
    }
  }
}

Result<RowTable::Outcome> ConnectionLocks::AcquireAfterTransitions(StatementWaiter& waiter,
                                                                   RowLockAttempt& attempt) {
  owner_->transitions.EndTentativeLock();
  attempt.observed_index =
      std::max(primary_.GetVisibleIndex(), reply_barrier_.GetDependencyIndex());
  std::optional<MonotonicTime> timeout_time;
  while (true) {
    const RowTable::Outcome outcome = primary_.rows.Acquire(attempt);
    if (outcome != RowTable::Outcome::kHolderInTransition) return outcome;
    if (!timeout_time) timeout_time = GetLockTimeoutTime(waiter, node_.clock.GetMonotonicTime());
    const auto has_arrived = [&] { return attempt.transition->has_arrived.load(); };
    RETURN_IF_ERROR(waiter.WaitUntil(has_arrived, *timeout_time));
    if (!has_arrived()) return ReportLockTimeout(node_);
  }
}

Result<RowTable::Outcome> ConnectionLocks::AcquireRowLock(StatementWaiter& waiter,
                                                          LockOwner& lock_owner,
                                                          RowLockAttempt& attempt) {
  attempt.owner = &lock_owner;
  attempt.connection = &connection_;
  ASSIGN_OR_RETURN(RowTable::Outcome outcome, AcquireAfterTransitions(waiter, attempt));
  if (outcome == RowTable::Outcome::kQueued) {
    const bool can_be_held_back =
        attempt.mode == kIncrementMode ||
        (attempt.mode == ToModeSet(RowLockMode::kShare) && !attempt.other_owners.empty());
    Status status = WaitForLock(
        waiter, {.key = std::string(attempt.key), .conflicting_modes = attempt.conflicting_modes},
        [&] {
          return can_be_held_back ? primary_.rows.PollWait(attempt)
                                  : attempt.is_granted.load(std::memory_order_acquire) ||
                                        attempt.is_rejected.load();
        },
        can_be_held_back ? kSharedLockPollInterval : kDeadlockSearchInterval);
    const size_t lock_count = lock_owner.GetRowLockCount();
    const bool is_granted = primary_.rows.FinishWait(attempt);
    connection_->SetLockRejected(false);
    if (!status.IsOk()) {
      if (is_granted) primary_.rows.ReleaseLocks(lock_owner, lock_count);
      return status;
    }
    outcome = is_granted ? RowTable::Outcome::kGranted : RowTable::Outcome::kRejected;
    holds_contended_lock_ |= attempt.has_waiters;
  }
  if (outcome != RowTable::Outcome::kBlocked)
    reply_barrier_.AddDependency(attempt.version.dependency_index);
  return outcome;
}

Result<ReservationDecision> ConnectionLocks::ReserveLockedRow(
    StatementWaiter& waiter, const RowReservationRequest& request, uint64_t write_number,
    std::optional<size_t> previous_position, size_t growth_limit_bytes, std::string& value) {
  std::vector<HeldReservation>& reservations = owner_->reservations;
  const size_t retained_count = reservations.size();
  HeldReservation& held = reservations.emplace_back();
  ReservationAttempt attempt;
  attempt.owner = owner_.get();
  attempt.connection = &connection_;
  attempt.codec = node_.column_codec;
  attempt.request = request.reservation;
  attempt.held = previous_position ? &reservations[*previous_position].reservation : nullptr;
  attempt.growth_limit_bytes = growth_limit_bytes;
  attempt.combined = &held.reservation;
  attempt.value = &value;
  Status status;
  bool can_be_other_row = false;
  if (primary_.rows.Reserve(attempt, request.can_wait)) {
    owner_->transitions.EndTentativeLock();
    const RowModeSet awaited_modes = GetConflictingRowModes(kIncrementMode) | kReservationFlag;
    status = WaitForLock(
        waiter, {.key = std::string(request.key), .conflicting_modes = awaited_modes},
        [&] { return primary_.rows.PollReservation(attempt, /*ends_wait=*/false); },
        kSharedLockPollInterval);
    primary_.rows.PollReservation(attempt, /*ends_wait=*/true);
    connection_->SetLockRejected(false);
    // The request has waited without a lock, so another row can have taken the key.
    RemovalPosition position = request.read_position;
    can_be_other_row = primary_.removals.FindNextRemoval(request.key, position) ||
                       primary_.removals.IsIncomplete(request.key, position.GetCompleteIndex(),
                                                      /*includes_deletions=*/true);
  }
  reply_barrier_.AddDependency(attempt.dependency_index);
  if (attempt.decision == ReservationDecision::kGranted) {
    held.key = request.key;
    held.lock = attempt.lock;
    held.write_number = write_number;
    held.previous_position = previous_position;
  } else {
    reservations.pop_back();
  }
  if (status.IsOk() && !can_be_other_row) return attempt.decision;
  primary_.rows.ReleaseReservations(*owner_, retained_count);
  RETURN_IF_ERROR(status);
  return ReservationDecision::kRowChanged;
}

Status ConnectionLocks::AdmitRowLock(StatementWaiter& waiter, std::string_view key,
                                     bool can_compact) {
  RETURN_IF_ERROR(waiter.CheckInterrupts());
  if (key.size() > kMaximumKeySizeBytes) [[unlikely]] {
    return MakeKeySizeError(key);
  }
  if (can_compact && ShouldCompactLocks(*owner_, node_.options)) {
    // At up to 20 bytes each, the locks count against the size limit too.
    if (owner_->compacted_lock_count > node_.options.maximum_transaction_size_bytes / 20) {
      return MakeError(StatusCode::kProgramLimitExceeded, "transaction locks more than {} rows",
                       node_.options.maximum_transaction_size_bytes / 20);
    }
    primary_.rows.CompactLocks(*owner_);
  }
  if (owner_->GetRowLockCount() > 0 || !owner_->reservations.empty()) return {};
  owner_->first_row_lock_time.store(node_.clock.GetMonotonicTime(), std::memory_order_relaxed);
  // Waiting with a lock held would pass the delay on to other transactions.
  return node_.commit_service.IsThrottled() ? WaitUntilUnthrottled(waiter) : Status();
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
  TableLocks::StrongRequest strong_request;
  const auto try_acquire = [&] {
    return IsWeakMode(mode) ? tables.TryAcquireWeak(owner, lock, connection_)
                            : tables.TryAcquireStrong(owner, lock, node_.clock.GetMonotonicTime(),
                                                      strong_request);
  };
  // kSkipLocked fails exactly if kWait would wait. kNoWait also does not pass a waiter.
  if ((wait_policy == WaitPolicy::kNoWait && tables.HasConflictingWaiter(lock)) || !try_acquire()) {
    if (!can_wait) {
      tables.WithdrawClaim(owner);
      return MakeError(StatusCode::kLockNotAvailable, "could not obtain lock on relation {}",
                       table_id);
    }
    owner.transitions.EndTentativeLock();
    tables.AddWaiter(lock);
    Status status = WaitForLock(
        waiter,
        {.table_id = table_id,
         .conflicting_modes = GetConflictingModes(mode),
         .is_schema_change = !IsWeakMode(mode)},
        try_acquire, IsWeakMode(mode) ? kDeadlockSearchInterval : kStrongLockPollInterval);
    tables.RemoveWaiter(lock);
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

Status ConnectionLocks::WaitForEarlierHolders(
    StatementWaiter& waiter, HeldTableLock lock,
    std::optional<absl::FunctionRef<Result<bool>(std::string_view)>> try_exempt,
    MonotonicTime cutoff_time) {
  constexpr Duration kPollInterval = std::chrono::milliseconds(10);
  // Most prepares are decided before the first attempt. An attempt can fail because of another's
  // lock.
  constexpr Duration kExemptionDelay = milliseconds(200);
  constexpr int kExemptionAttemptCount = 5;
  const auto wait_for_publication = [&] {
    reply_barrier_.AddDependency(primary_.last_sequenced_index.load());
    return primary_.WaitForPublication(reply_barrier_.GetDependencyIndex());
  };
  RETURN_IF_ERROR(wait_for_publication());
  const MonotonicTime time = std::min(node_.clock.GetMonotonicTime(), cutoff_time);
  std::map<std::string, int> attempt_counts;
  std::set<std::string> exempt_gids;
  for (std::vector<LockHolderInfo> blockers;;) {
    const MonotonicTime attempt_time = node_.clock.GetMonotonicTime() + kExemptionDelay;
    const auto can_attempt = [&](const LockHolderInfo& blocker) {
      return blocker.connection_id == 0 && attempt_counts[blocker.gid] < kExemptionAttemptCount;
    };
    const auto can_proceed = [&] {
      blockers = primary_.tables.ListEarlierBlockers(connection_->GetId(), lock, time);
      std::erase_if(blockers, [&](const LockHolderInfo& blocker) {
        return blocker.connection_id == 0 && (!try_exempt || exempt_gids.contains(blocker.gid));
      });
      return blockers.empty() || (node_.clock.GetMonotonicTime() >= attempt_time &&
                                  std::ranges::any_of(blockers, can_attempt));
    };
    if (!can_proceed()) {
      RETURN_IF_ERROR(WaitForLock(waiter,
                                  {.table_id = lock.table_id,
                                   .conflicting_modes = GetConflictingModes(lock.mode),
                                   .is_schema_change = true,
                                   .cutoff_time = time},
                                  can_proceed, kPollInterval));
    }
    if (blockers.empty()) break;
    for (const LockHolderInfo& blocker : blockers) {
      if (!can_attempt(blocker)) continue;
      ++attempt_counts[blocker.gid];
      RETURN_IF_ERROR(waiter.CheckInterruptsNow());
      ASSIGN_OR_RETURN(const bool is_exempt, (*try_exempt)(blocker.gid));
      if (is_exempt) exempt_gids.insert(blocker.gid);
    }
  }
  return wait_for_publication();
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
    RETURN_IF_ERROR(waiter.AdmitRetainedObject(session_locks_.size()));
    session_owner = std::make_unique<LockOwner>(connection_->GetId());
    session_owner->start_time = node_.clock.GetMonotonicTime();
  }
  absl::InlinedVector<const LockOwner*, 3> owners = {owner_.get()};
  for (auto held = session_locks_.lower_bound({session_key.first, false});
       held != session_locks_.end() && held->first.first == name; ++held) {
    owners.push_back(held->second.owner.get());
  }
  RowLockAttempt attempt;
  attempt.other_owners = {owners.data(), owners.size()};
  attempt.key = key;
  attempt.mode = ToModeSet(is_shared ? RowLockMode::kShare : RowLockMode::kUpdate);
  attempt.can_wait = wait_policy == WaitPolicy::kWait;
  ASSIGN_OR_RETURN(const auto outcome,
                   AcquireRowLock(waiter, is_session_level ? *session_owner : *owner_, attempt));
  if (outcome != RowTable::Outcome::kGranted) return false;
  if (!is_session_level) advisory_key_filter_ |= GetFilterBit(key);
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

bool ConnectionLocks::HasAdvisoryLockAtBothLevels() const {
  // VisitHolders reads every lock of the node.
  if (std::ranges::none_of(session_locks_, [&](const auto& entry) {
        return (advisory_key_filter_ & GetFilterBit(MakeAdvisoryKey(entry.first.first))) != 0;
      }))
    return false;
  const std::string prefix = MakeAdvisoryKey("");
  bool is_found = false;
  primary_.rows.VisitHolders(prefix, [&](std::string_view key, const LockOwner& owner, RowModeSet) {
    if (&owner != owner_.get()) return;
    const std::string name(key.substr(prefix.size()));
    is_found |= session_locks_.contains({name, false}) || session_locks_.contains({name, true});
  });
  return is_found;
}

void ConnectionLocks::ReleaseSessionAdvisoryLocks() {
  for (const auto& [name, held] : std::exchange(session_locks_, {})) {
    primary_.rows.ReleaseLocks(*held.owner, 0, reply_barrier_.GetDependencyIndex());
  }
}

}  // namespace tallydb
