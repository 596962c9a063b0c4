#include "transaction/locks/table_locks.h"

#include <algorithm>

namespace tallydb {
namespace {

bool HoldsConflictingLock(LockOwner& owner, uint32_t table_id, uint8_t conflicting_modes) {
  const MutexLock guard(owner.table_lock_mutex);
  return std::ranges::any_of(owner.table_locks, [&](const HeldTableLock& lock) {
    return lock.table_id == table_id && ContainsMode(conflicting_modes, lock.mode);
  });
}

void AppendLock(LockOwner& owner, HeldTableLock lock) {
  const MutexLock guard(owner.table_lock_mutex);
  owner.table_locks.push_back(lock);
}

void TruncateLocks(LockOwner& owner, size_t retained_count) {
  const MutexLock guard(owner.table_lock_mutex);
  owner.table_locks.resize(retained_count);
}

}  // namespace

uint8_t GetConflictingModes(TableLockMode mode) {
  // The least significant bit is kAccessShare.
  constexpr std::array<uint8_t, 8> kConflicts = {0b10000000, 0b11000000, 0b11110000, 0b11111000,
                                                 0b11101100, 0b11111100, 0b11111110, 0b11111111};
  return kConflicts[static_cast<size_t>(mode)];
}

void TableLocks::AddOwner(LockOwner& owner) {
  const MutexLock guard(mutex_);
  owners_.insert(&owner);
  connected_owners_.insert(&owner);
}

void TableLocks::RemoveOwner(LockOwner& owner) {
  const MutexLock guard(mutex_);
  owners_.erase(&owner);
  connected_owners_.erase(&owner);
}

void TableLocks::AddClaim(const Claim& claim) {
  claims_.push_back(claim);
  ++GetClaimCount(claim.lock.table_id);
}

void TableLocks::RemoveClaims(absl::FunctionRef<bool(const Claim&)> predicate) {
  const size_t removed_count = std::erase_if(claims_, [&](const Claim& claim) {
    if (!predicate(claim)) return false;
    --GetClaimCount(claim.lock.table_id);
    return true;
  });
  if (removed_count == 0) return;
  for (const auto& connection : blocked_connections_) connection->GetWaiter().Signal();
  blocked_connections_.clear();
}

bool TableLocks::TryAcquireWeak(LockOwner& owner, HeldTableLock lock,
                                const std::shared_ptr<SharedConnection>& connection) {
  // A strong request counts its claim before it reads this list under the same mutex, so either it
  // sees the lock or this request sees the count.
  AppendLock(owner, lock);
  if (GetClaimCount(lock.table_id).load() == 0) [[likely]] {
    return true;
  }

  // A waiting claim may be waiting for this owner, which must then be able to finish.
  const bool holds_table =
      std::any_of(owner.table_locks.begin(), owner.table_locks.end() - 1,
                  [&](const HeldTableLock& held) { return held.table_id == lock.table_id; });
  const MutexLock guard(mutex_);
  const bool is_blocked = std::any_of(claims_.begin(), claims_.end(), [&](const Claim& claim) {
    return claim.owner != &owner && claim.lock.table_id == lock.table_id &&
           (claim.is_granted || !holds_table) &&
           ContainsMode(GetConflictingModes(lock.mode), claim.lock.mode);
  });
  if (!is_blocked) return true;
  TruncateLocks(owner, owner.table_locks.size() - 1);
  blocked_connections_.insert(connection);
  return false;
}

bool TableLocks::TryAcquireStrong(LockOwner& owner, HeldTableLock lock, MonotonicTime now,
                                  StrongRequest& request) {
  const auto is_waiting_claim = [&](const Claim& claim) {
    return claim.owner == &owner && !claim.is_granted;
  };
  const MutexLock guard(mutex_);
  const uint8_t conflicting_modes = GetConflictingModes(lock.mode);
  LockOwner*& oldest = request.oldest_blocker;
  // Every owner is searched only after the oldest blocker has ended.
  const bool is_still_blocked = owners_.contains(oldest) &&
                                oldest->start_time.load() == request.oldest_start_time &&
                                HoldsConflictingLock(*oldest, lock.table_id, conflicting_modes);
  if (!is_still_blocked) {
    if (std::ranges::none_of(claims_, is_waiting_claim)) AddClaim({&owner, lock, false});
    oldest = nullptr;
    VisitBlockers(owners_, owner.connection_id.load(), lock.table_id, conflicting_modes,
                  [&](LockOwner& blocker) {
                    const MonotonicTime start_time = blocker.start_time.load();
                    if (oldest && start_time >= request.oldest_start_time) return;
                    oldest = &blocker;
                    request.oldest_start_time = start_time;
                  });
  }
  if (!oldest) {
    std::ranges::find_if(claims_, is_waiting_claim)->is_granted = true;
    AppendLock(owner, lock);
    return true;
  }
  if (!request.window.IsOpen(now, [&] { return request.oldest_start_time; })) {
    RemoveClaims(is_waiting_claim);
  } else if (std::ranges::none_of(claims_, is_waiting_claim)) {
    AddClaim({&owner, lock, false});
  }
  return false;
}

void TableLocks::WithdrawClaim(LockOwner& owner) {
  const MutexLock guard(mutex_);
  RemoveClaims([&](const Claim& claim) { return claim.owner == &owner && !claim.is_granted; });
}

void TableLocks::AddWaiter(HeldTableLock lock) {
  const MutexLock guard(mutex_);
  ++waiter_counts_[{lock.table_id, lock.mode}];
}

void TableLocks::RemoveWaiter(HeldTableLock lock) {
  const MutexLock guard(mutex_);
  const auto count = waiter_counts_.find({lock.table_id, lock.mode});
  if (--count->second == 0) waiter_counts_.erase(count);
}

bool TableLocks::HasConflictingWaiter(HeldTableLock lock) const {
  const MutexLock guard(mutex_);
  return std::ranges::any_of(waiter_counts_, [&](const auto& count) {
    const auto [table_id, mode] = count.first;
    return table_id == lock.table_id && ContainsMode(GetConflictingModes(lock.mode), mode);
  });
}

bool TableLocks::HasClaim(uint32_t table_id) {
  if (GetClaimCount(table_id).load() == 0) [[likely]]
    return false;
  const MutexLock guard(mutex_);
  return std::ranges::any_of(claims_,
                             [&](const Claim& claim) { return claim.lock.table_id == table_id; });
}

void TableLocks::RestoreLock(LockOwner& owner, HeldTableLock lock) {
  const MutexLock guard(mutex_);
  if (!IsWeakMode(lock.mode)) AddClaim({&owner, lock, true});
  AppendLock(owner, lock);
}

void TableLocks::ReleaseLocks(LockOwner& owner, size_t retained_count) {
  if (owner.table_locks.size() <= retained_count) return;
  for (size_t index = retained_count; index < owner.table_locks.size(); ++index) {
    const HeldTableLock lock = owner.table_locks[index];
    if (IsWeakMode(lock.mode)) continue;
    const MutexLock guard(mutex_);
    RemoveClaims([&](const Claim& claim) {
      return claim.owner == &owner && claim.lock.table_id == lock.table_id &&
             claim.lock.mode == lock.mode;
    });
  }
  TruncateLocks(owner, retained_count);
}

void TableLocks::RollbackToSavepoint(LockOwner& owner, size_t retained_count) {
  for (size_t index = retained_count; index < owner.table_locks.size(); ++index) {
    if (!owner.table_locks[index].survives_savepoint_rollback) continue;
    const MutexLock guard(owner.table_lock_mutex);
    std::swap(owner.table_locks[retained_count++], owner.table_locks[index]);
  }
  ReleaseLocks(owner, retained_count);
}

void TableLocks::RetainUntilTransactionEnd(LockOwner& owner, HeldTableLock lock) {
  for (HeldTableLock& held : owner.table_locks) {
    if (held.table_id != lock.table_id || held.mode != lock.mode ||
        held.survives_savepoint_rollback)
      continue;
    const MutexLock guard(owner.table_lock_mutex);
    held.survives_savepoint_rollback = true;
  }
}

std::vector<LockHolderInfo> TableLocks::ListEarlierBlockers(ConnectionId connection_id,
                                                            HeldTableLock lock,
                                                            MonotonicTime time) const {
  const MutexLock guard(mutex_);
  std::vector<LockHolderInfo> blockers;
  VisitBlockers(owners_, connection_id, lock.table_id, GetConflictingModes(lock.mode),
                [&](const LockOwner& owner) {
                  if (owner.start_time.load() <= time) blockers.push_back(owner.GetInfo());
                });
  return blockers;
}

std::vector<LockInfo> TableLocks::ListHeldLocks() const {
  const MutexLock guard(mutex_);
  std::vector<LockInfo> locks;
  for (LockOwner* owner : owners_) {
    const MutexLock owner_guard(owner->table_lock_mutex);
    for (const HeldTableLock& lock : owner->table_locks)
      locks.push_back({.holder = owner->GetInfo(), .table_id = lock.table_id, .mode = lock.mode});
  }
  return locks;
}

std::vector<LockHolderInfo> TableLocks::ListBlockers(ConnectionId connection_id, uint32_t table_id,
                                                     uint8_t conflicting_modes,
                                                     PreparedBlockers prepared,
                                                     MonotonicTime cutoff_time) {
  const MutexLock guard(mutex_);
  const auto is_prepared = [](const LockOwner* owner) { return owner->connection_id.load() == 0; };
  const bool omits_prepared = prepared == PreparedBlockers::kNone;
  if (omits_prepared && ContainsMode(conflicting_modes, TableLockMode::kRowExclusive))
    absl::erase_if(connected_owners_, is_prepared);
  std::vector<LockHolderInfo> blockers;
  bool is_prepared_list_complete = omits_prepared;
  VisitBlockers(omits_prepared ? connected_owners_ : owners_, connection_id, table_id,
                conflicting_modes, [&](const LockOwner& owner) {
                  if (owner.start_time.load() > cutoff_time) return;
                  if (is_prepared(&owner) && is_prepared_list_complete) return;
                  is_prepared_list_complete |=
                      is_prepared(&owner) && prepared == PreparedBlockers::kSome;
                  blockers.push_back(owner.GetInfo());
                });
  std::ranges::sort(blockers, {}, &LockHolderInfo::connection_id);
  return blockers;
}

void TableLocks::VisitBlockers(const absl::flat_hash_set<LockOwner*>& owners,
                               ConnectionId connection_id, uint32_t table_id,
                               uint8_t conflicting_modes,
                               absl::FunctionRef<void(LockOwner&)> visit) const {
  if (!ContainsMode(conflicting_modes, TableLockMode::kRowExclusive)) {
    // Only strong locks conflict, and each of them has a claim.
    for (const Claim& claim : claims_) {
      if (claim.is_granted && claim.owner->connection_id.load() != connection_id &&
          claim.lock.table_id == table_id && ContainsMode(conflicting_modes, claim.lock.mode)) {
        visit(*claim.owner);
      }
    }
    return;
  }
  for (LockOwner* owner : owners) {
    if (owner->connection_id.load() != connection_id &&
        HoldsConflictingLock(*owner, table_id, conflicting_modes))
      visit(*owner);
  }
}

}  // namespace tallydb
