#include "transaction/locks/row_shard.h"

#include <algorithm>

#include "base/fiber_scheduler.h"

namespace tallydb {
namespace {

constexpr RowModeSet kKeyShareMode = ToModeSet(RowLockMode::kKeyShare);
constexpr RowModeSet kShareMode = ToModeSet(RowLockMode::kShare);
constexpr RowModeSet kUpdateMode = ToModeSet(RowLockMode::kUpdate);
constexpr RowModeSet kEscrowModes = kIncrementMode | kReservationFlag;

// By the bit index of a mode.
constexpr std::array<RowModeSet, 6> kConflictingModes = {
    kUpdateMode,
    kWriteModes | kEscrowModes,
    kShareMode | kWriteModes | kEscrowModes,
    kKeyShareMode | kShareMode | kWriteModes | kEscrowModes,
    kShareMode | kWriteModes,
    kWriterFlag,
};

bool IsAdvisoryLock(const RowLock& lock) { return IsAdvisoryKey(lock.entry->GetKey()); }

RowModeSet GetWaitingModes(const RowLock& lock) {
  RowModeSet modes = 0;
  for (size_t bit = 0; bit < lock.waiter_counts.size(); ++bit) {
    if (lock.waiter_counts[bit] > 0) modes |= 1U << bit;
  }
  return modes;
}

// Returns the modes of waiters that are compatible with every holder.
RowModeSet GetGrantableModes(const RowLock& lock) {
  const RowModeSet held_modes = lock.holders.GetHeldModes();
  RowModeSet modes = GetWaitingModes(lock);
  for (size_t bit = 0; bit < kConflictingModes.size(); ++bit) {
    if ((kConflictingModes[bit] & held_modes) != 0) modes &= ~(1U << bit);
  }
  return modes;
}

RowLock::LoopQueue& GetCurrentLoopQueue(RowLock& lock) {
  const FiberScheduler* const scheduler = FiberScheduler::GetCurrent();
  const auto queue = std::ranges::find(lock.loop_queues, scheduler, &RowLock::LoopQueue::scheduler);
  if (queue != lock.loop_queues.end()) return *queue;
  return lock.loop_queues.emplace_back(RowLock::LoopQueue{scheduler});
}

// A handoff within one event loop needs no wakeup (journal/decisions/transaction-scheduling.md).
// Moves the first waiter of the calling loop to the front of a long queue, within limits that keep
// it fair.
void PreferLocalWaiter(RowLock& lock) {
  constexpr int kMinimumWaiterCount = 32;
  constexpr int kWaiterCountPerBypass = 8;
  constexpr int kMinimumBypassLimit = 16;
  constexpr int kMaximumBypassLimit = 64;
  RowLockAttempt& first = lock.waiters.front();
  const auto waiter_count = static_cast<int>(lock.waiter_counts[std::countr_zero(first.mode)]);
  const int bypass_limit =
      std::clamp(waiter_count / kWaiterCountPerBypass, kMinimumBypassLimit, kMaximumBypassLimit);
  if (waiter_count < kMinimumWaiterCount || first.bypass_count >= bypass_limit) return;
  auto& local_waiters = GetCurrentLoopQueue(lock).waiters;
  if (local_waiters.empty()) return;
  RowLockAttempt& waiter = local_waiters.front();
  if (waiter.mode != first.mode || waiter.is_insertion != first.is_insertion) return;
  ++first.bypass_count;
  lock.waiters.splice(lock.waiters.begin(), lock.waiters, lock.waiters.iterator_to(waiter));
}

void AddHolder(RowLock& lock, const RowLockAttempt& attempt) {
  const RowModeSet modes = attempt.mode | attempt.GetWriteFlags();
  lock.holders.SetModes(*attempt.owner, lock.holders.GetModes(*attempt.owner) | modes);
  if (attempt.is_tentative) attempt.owner->transitions.BeginTentativeLock(lock.hash);
  const RowModeSet shared_mode = IsAdvisoryLock(lock) ? kShareMode : kIncrementMode;
  if (lock.shared_state && (attempt.conflicting_modes & shared_mode) != 0) {
    lock.shared_state->priority_window = {};
  }
}

}  // namespace

RowModeSet GetConflictingRowModes(RowModeSet mode) {
  return kConflictingModes[std::countr_zero(mode)];
}

bool RowShard::HasWriter(const RowEntry& entry) const {
  RowModeSet modes = entry.lock ? entry.lock->holders.GetHeldModes() : 0;
  if (!compact_sets.empty()) {
    VisitCompactHolders(HashRowKey(entry.GetKey()),
                        [&](const LockOwner&, RowModeSet held) { modes |= held; });
  }
  return (modes & kWriteModes) != 0;
}

RowModeSet RowShard::GetOtherModes(const RowLock& lock, const LockOwner& owner) const {
  const ConnectionId connection_id = owner.connection_id.load(std::memory_order_relaxed);
  // The locks of prepare records were compatible when they were granted.
  if (connection_id == 0) return 0;
  RowModeSet modes = 0;
  const auto add_modes = [&](const LockOwner& holder, RowModeSet held) {
    if (holder.connection_id.load(std::memory_order_relaxed) != connection_id) modes |= held;
  };
  VisitCompactHolders(lock.hash, add_modes);
  if (!IsAdvisoryLock(lock)) return modes | lock.holders.GetHeldModes(&owner);
  // A connection has at most three owners of one key: its transaction, and its session in each
  // mode.
  constexpr size_t kMaximumOwnerCount = 3;
  const auto holders = lock.holders.List();
  if (holders.size() > kMaximumOwnerCount && (lock.holders.GetHeldModes() & kUpdateMode) == 0)
    return modes | kShareMode;
  for (const auto [holder, held] : holders) add_modes(*holder, held);
  return modes;
}

RowLock& RowShard::FindOrAddLock(std::string_view key, uint64_t hash, size_t value_capacity) {
  RowEntry* entry = cache.FindEntry(key, hash);
  if (entry == nullptr) {
    entry = &cache.AddEntry(key, hash, value_capacity);
  } else if (entry->version.presence != RowPresence::kAbsent) {
    // ON CONFLICT locks a new key twice, which is no sign of a later use.
    entry->is_worth_caching = entry->is_recently_used = true;
  }
  if (!entry->lock) entry->lock = new RowLock{.hash = hash, .entry = entry};
  return *entry->lock;
}

void RowShard::DeleteLockIfUnused(RowLock& lock) {
  if (!lock.holders.List().empty() || lock.HasWaiters()) return;
  RowEntry& entry = *lock.entry;
  delete std::exchange(entry.lock, nullptr);
  cache.RetireEntry(entry, publications->GetPublishedIndex(), capacity_bytes);
}

void RowShard::InstallVersion(RowLock& lock, std::optional<std::string_view> value,
                              LogIndex index) {
  lock.entry = &cache.SetValue(*lock.entry, value.value_or(std::string_view()));
  RowVersion& version = lock.entry->version;
  CHECK(!version.is_write_index_exact || version.write_index <= index,
        "version at index {} is installed after that at {}", index, version.write_index);
  version.presence = value ? RowPresence::kPresent : RowPresence::kAbsent;
  version.write_index = index;
  if (!value) version.deletion_index = index;
  version.is_write_index_exact = true;
  version.AddDependency(index);
  if (value) RejectWaiters(lock);
}

void RowShard::RejectWaiters(RowLock& lock) {
  // These waiters have arrived since the previous update, so they are near the end of a long queue.
  for (auto end = lock.waiters.end(); lock.rejectable_waiter_count > 0;) {
    RowLockAttempt& attempt = *std::prev(end);
    if (!attempt.is_rejectable) {
      --end;
      continue;
    }
    RemoveWaiter(lock, attempt);
    attempt.version = lock.entry->version;
    (*attempt.connection)->SetLockRejected(true);
    granted_connections_.push_back(*attempt.connection);
    attempt.is_rejected.store(true, std::memory_order_release);
  }
}

// Requires that no holder blocks `attempt`.
bool RowShard::IsHeldBack(RowLock& lock, const RowLockAttempt& attempt) const {
  if (!lock.HasWaiters() || attempt.mode != (IsAdvisoryLock(lock) ? kShareMode : kIncrementMode)) {
    return false;
  }
  // A holder for which the waiters wait must be able to finish.
  const RowModeSet waiting_modes = GetWaitingModes(lock);
  const RowModeSet ignored_modes = (waiting_modes & kUpdateMode) != 0 ? 0 : kKeyShareMode;
  if ((attempt.connection_modes & ~ignored_modes) != 0) return false;

  const MonotonicTime now = clock->GetMonotonicTime();
  RowLock::SharedState& state = lock.GetSharedState();
  if ((waiting_modes & attempt.conflicting_modes) == 0 &&
      (state.undecided_attempts.empty() ||
       now < state.undecided_attempts.front().start_time + PriorityWindow::kFirstDuration)) {
    return false;
  }
  return state.priority_window.IsOpen(now, [&] {
    MonotonicTime oldest_start_time = now;
    for (const auto [owner, modes] : lock.holders.List()) {
      if ((modes & ~ignored_modes) == 0) continue;
      oldest_start_time = std::min(oldest_start_time, owner->start_time.load());
      if (oldest_start_time < now - PriorityWindow::kMaximumDuration) break;  // It stays closed.
    }
    return oldest_start_time;
  });
}

bool RowShard::TryGrant(RowLock& lock, const RowLockAttempt& attempt) {
  if ((GetOtherModes(lock, *attempt.owner) & attempt.conflicting_modes) != 0 ||
      IsHeldBack(lock, attempt)) {
    return false;
  }
  if (!attempt.can_wait && IsAdvisoryLock(lock) && (attempt.connection_modes & attempt.mode) == 0 &&
      (GetWaitingModes(lock) & attempt.conflicting_modes) != 0) {
    return false;
  }
  AddHolder(lock, attempt);
  return true;
}

void RowShard::AddWaiter(RowLock& lock, RowLockAttempt& attempt) {
  if (!lock.HasWaiters()) locks_with_waiters.insert(&lock);
  if (!attempt.IsUpgrade()) {
    lock.waiters.push_back(attempt);
  } else if (lock.last_upgrade == nullptr || (attempt.previous_modes & kWriteModes) != 0) {
    lock.waiters.push_front(attempt);
    if (lock.last_upgrade == nullptr) lock.last_upgrade = &attempt;
  } else {
    lock.waiters.insert(std::next(lock.waiters.iterator_to(*lock.last_upgrade)), attempt);
    lock.last_upgrade = &attempt;
  }
  GetCurrentLoopQueue(lock).waiters.push_back(attempt);
  ++lock.waiter_counts[std::countr_zero(attempt.mode)];
  if (attempt.is_rejectable) ++lock.rejectable_waiter_count;
  attempt.key_hash = lock.hash;
}

void RowShard::RemoveWaiter(RowLock& lock, RowLockAttempt& attempt) {
  const auto position = lock.waiters.iterator_to(attempt);
  if (lock.last_upgrade == &attempt) {
    lock.last_upgrade = position == lock.waiters.begin() ? nullptr : &*std::prev(position);
  }
  lock.waiters.erase(position);
  attempt.loop_hook.unlink();
  --lock.waiter_counts[std::countr_zero(attempt.mode)];
  if (attempt.is_rejectable) --lock.rejectable_waiter_count;
  if (!lock.HasWaiters()) locks_with_waiters.erase(&lock);
}

void RowShard::GrantWaiters(RowLock& lock) {
  if (lock.shared_state) DecideWaitingReservations(lock);
  if (lock.waiters.empty()) return;
  const RowModeSet initial_modes = lock.holders.GetHeldModes();
  if (lock.last_upgrade == nullptr && (initial_modes & ~kKeyShareMode) == 0)
    PreferLocalWaiter(lock);
  // When the first increment follows a writer, all queued ones share its turn.
  const bool starts_increments =
      lock.waiters.front().mode == kIncrementMode && (initial_modes & kEscrowModes) == 0;
  bool has_earlier_waiter = lock.shared_state && !lock.shared_state->undecided_attempts.empty();
  RowModeSet held_back_modes = 0;
  for (auto iterator = lock.waiters.begin(); iterator != lock.waiters.end();) {
    RowLockAttempt& attempt = *iterator++;
    bool must_wait = (GetOtherModes(lock, *attempt.owner) & attempt.conflicting_modes) != 0;
    if (!must_wait && has_earlier_waiter && !starts_increments && IsHeldBack(lock, attempt)) {
      must_wait = true;
      held_back_modes |= attempt.mode;
    }
    if (must_wait) {
      has_earlier_waiter = true;
      // A writer blocks every upgrade but its own, which is first. Thousands can be queued.
      const bool can_grant_upgrade =
          attempt.IsUpgrade() && (lock.holders.GetHeldModes() & kWriteModes) == 0;
      if (can_grant_upgrade || (GetGrantableModes(lock) & ~held_back_modes) != 0) continue;
      return;
    }
    RemoveWaiter(lock, attempt);
    AddHolder(lock, attempt);
    // A probe excludes no writer, and does not wait for one that follows it.
    if (attempt.mode == kProbeMode) (*attempt.connection)->SetLockRejected(true);
    granted_connections_.push_back(*attempt.connection);
    attempt.is_granted.store(true, std::memory_order_release);
  }
}

void RowShard::ReduceModes(RowLock& lock, const LockOwner& owner, RowModeSet modes) {
  if (lock.entry->has_reservations) modes |= lock.holders.GetModes(owner) & kReservationFlag;
  lock.holders.SetModes(owner, modes);
  if (lock.HasWaiters()) GrantWaiters(lock);
  DeleteLockIfUnused(lock);
}

bool RowShard::TryDecide(RowLock& lock, ReservationAttempt& attempt) {
  if ((GetOtherModes(lock, *attempt.owner) & GetConflictingRowModes(kIncrementMode)) != 0)
    return false;
  const RowEntry& entry = *lock.entry;
  if (entry.version.presence != RowPresence::kPresent) {
    attempt.decision = ReservationDecision::kRowChanged;
  } else if ((lock.holders.GetModes(*attempt.owner) & kUpdateMode) != 0) {
    attempt.decision = ReservationDecision::kNeedsExclusiveLock;  // For kKeyWriteFlag.
  } else {
    RowReservations& reservations = lock.GetSharedState().reservations;
    if (!entry.has_reservations) reservations.ResetAssignedSizes();
    attempt.decision =
        reservations.TryReserve(*attempt.codec, entry.GetValue(), attempt.held, *attempt.request,
                                attempt.growth_limit_bytes, *attempt.combined);
  }
  if (attempt.decision == ReservationDecision::kUndecided) return false;
  if (attempt.decision == ReservationDecision::kGranted)
    SetReservationFlag(lock, *attempt.owner, true);
  attempt.value->assign(entry.GetValue());
  attempt.dependency_index = entry.version.dependency_index;
  return true;
}

void RowShard::AddUndecided(RowLock& lock, ReservationAttempt& attempt) {
  if (!lock.HasWaiters()) locks_with_waiters.insert(&lock);
  attempt.start_time = clock->GetMonotonicTime();
  lock.GetSharedState().undecided_attempts.push_back(attempt);
}

void RowShard::RemoveUndecided(RowLock& lock, ReservationAttempt& attempt) {
  auto& attempts = lock.shared_state->undecided_attempts;
  attempts.erase(attempts.iterator_to(attempt));
  if (!lock.HasWaiters()) locks_with_waiters.erase(&lock);
}

void RowShard::DecideWaitingReservations(RowLock& lock) {
  // Thousands can be queued; the others are tested when they reach the front, or when they poll.
  constexpr int kMaximumUndecidedCount = 8;
  auto& attempts = lock.shared_state->undecided_attempts;
  int undecided_count = 0;
  for (auto iterator = attempts.begin();
       iterator != attempts.end() && undecided_count < kMaximumUndecidedCount;) {
    ReservationAttempt& attempt = *iterator++;
    if (!TryDecide(lock, attempt)) {
      ++undecided_count;
      continue;
    }
    if (undecided_count == 0 && (GetWaitingModes(lock) & ~kIncrementMode) == 0) {
      lock.shared_state->priority_window = {};
    }
    RemoveUndecided(lock, attempt);
    (*attempt.connection)->SetLockRejected(true);
    granted_connections_.push_back(*attempt.connection);
    attempt.is_decided.store(true, std::memory_order_release);
  }
}

void RowShard::ReplaceReservation(RowLock& lock, const LockOwner& owner, const Reservation& held,
                                  const Reservation* replacement) {
  lock.shared_state->reservations.Remove(held);
  if (replacement) lock.shared_state->reservations.Add(*replacement);
  SetReservationFlag(lock, owner, replacement != nullptr);
  if (lock.HasWaiters()) GrantWaiters(lock);
  DeleteLockIfUnused(lock);
}

void RowShard::SetReservationFlag(RowLock& lock, const LockOwner& owner, bool has_reservation) {
  const RowModeSet modes = lock.holders.GetModes(owner) & ~kReservationFlag;
  lock.holders.SetModes(owner, has_reservation ? modes | kReservationFlag : modes);
  lock.entry->has_reservations =
      has_reservation || (lock.holders.GetHeldModes() & kReservationFlag) != 0;
}

}  // namespace tallydb
