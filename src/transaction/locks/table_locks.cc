#include "transaction/locks/table_locks.h"

#include <algorithm>

namespace tallydb {
namespace {

bool ContainsMode(uint8_t modes, TableLockMode mode) {
  return (modes >> static_cast<unsigned>(mode) & 1U) != 0;
}

void AppendLock(LockOwner& owner, HeldTableLock lock) {
  const std::lock_guard guard(owner.table_lock_mutex);
  owner.table_locks.push_back(lock);
}

void TruncateLocks(LockOwner& owner, size_t retained_count) {
  const std::lock_guard guard(owner.table_lock_mutex);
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
  const std::lock_guard guard(mutex_);
  owners_.insert(&owner);
}

void TableLocks::RemoveOwner(LockOwner& owner) {
  const std::lock_guard guard(mutex_);
  owners_.erase(&owner);
}

void TableLocks::AddClaim(const Claim& claim) {
  claims_.push_back(claim);
  ++GetClaimCount(claim.lock.table_id);
}

template <typename Predicate>
void TableLocks::RemoveClaims(Predicate predicate) {
  const size_t removed_count = std::erase_if(claims_, [&](const Claim& claim) {
    if (!predicate(claim)) return false;
    --GetClaimCount(claim.lock.table_id);
    return true;
  });
  if (removed_count == 0) return;
  for (const auto& connection : blocked_connections_) connection->GetWaiter().Signal();
  blocked_connections_.clear();
}

TableLocks::Outcome TableLocks::TryAcquireWeak(
    LockOwner& owner, HeldTableLock lock, const std::shared_ptr<SharedConnection>& connection) {
  // A strong request counts its claim before it reads this list under the same mutex, so either it
  // sees the lock or this request sees the count.
  AppendLock(owner, lock);
  if (GetClaimCount(lock.table_id).load() == 0) [[likely]] {
    return Outcome::kGranted;
  }

  // A waiting claim may be waiting for this owner, which must then be able to finish.
  const bool holds_table =
      std::any_of(owner.table_locks.begin(), owner.table_locks.end() - 1,
                  [&](const HeldTableLock& held) { return held.table_id == lock.table_id; });
  const std::lock_guard guard(mutex_);
  const bool is_blocked = std::any_of(claims_.begin(), claims_.end(), [&](const Claim& claim) {
    return claim.owner != &owner && claim.lock.table_id == lock.table_id &&
           (claim.is_granted || !holds_table) &&
           ContainsMode(GetConflictingModes(lock.mode), claim.lock.mode);
  });
  if (!is_blocked) return Outcome::kGranted;
  TruncateLocks(owner, owner.table_locks.size() - 1);
  blocked_connections_.insert(connection);
  return Outcome::kBlocked;
}

TableLocks::Outcome TableLocks::TryAcquireStrong(LockOwner& owner, HeldTableLock lock,
                                                 bool has_priority) {
  const auto is_waiting_claim = [&](const Claim& claim) {
    return claim.owner == &owner && !claim.is_granted;
  };
  const std::lock_guard guard(mutex_);
  if (std::none_of(claims_.begin(), claims_.end(), is_waiting_claim))
    AddClaim({&owner, lock, false});
  const auto blockers =
      FindBlockers(owner.connection_id.load(), lock.table_id, GetConflictingModes(lock.mode));
  if (blockers.empty()) {
    std::find_if(claims_.begin(), claims_.end(), is_waiting_claim)->is_granted = true;
    AppendLock(owner, lock);
    return Outcome::kGranted;
  }
  const bool is_blocked_by_prepared =
      std::any_of(blockers.begin(), blockers.end(),
                  [](const LockHolderInfo& blocker) { return blocker.connection_id == 0; });
  if (!has_priority) RemoveClaims(is_waiting_claim);
  return is_blocked_by_prepared ? Outcome::kBlockedByPrepared : Outcome::kBlocked;
}

void TableLocks::WithdrawClaim(LockOwner& owner) {
  const std::lock_guard guard(mutex_);
  RemoveClaims([&](const Claim& claim) { return claim.owner == &owner && !claim.is_granted; });
}

void TableLocks::RestoreLock(LockOwner& owner, HeldTableLock lock) {
  const std::lock_guard guard(mutex_);
  if (!IsWeakMode(lock.mode)) AddClaim({&owner, lock, true});
  AppendLock(owner, lock);
}

void TableLocks::ReleaseLocks(LockOwner& owner, size_t retained_count) {
  if (owner.table_locks.size() <= retained_count) return;
  for (size_t index = retained_count; index < owner.table_locks.size(); ++index) {
    const HeldTableLock lock = owner.table_locks[index];
    if (IsWeakMode(lock.mode)) continue;
    const std::lock_guard guard(mutex_);
    RemoveClaims([&](const Claim& claim) {
      return claim.owner == &owner && claim.lock.table_id == lock.table_id &&
             claim.lock.mode == lock.mode;
    });
  }
  TruncateLocks(owner, retained_count);
}

std::vector<LockHolderInfo> TableLocks::ListBlockers(ConnectionId connection_id, uint32_t table_id,
                                                     uint8_t conflicting_modes) const {
  const std::lock_guard guard(mutex_);
  return FindBlockers(connection_id, table_id, conflicting_modes);
}

std::vector<LockHolderInfo> TableLocks::FindBlockers(ConnectionId connection_id, uint32_t table_id,
                                                     uint8_t conflicting_modes) const {
  const auto is_conflict = [&](const HeldTableLock& lock) {
    return lock.table_id == table_id && ContainsMode(conflicting_modes, lock.mode);
  };
  std::vector<LockHolderInfo> blockers;
  if (!ContainsMode(conflicting_modes, TableLockMode::kRowExclusive)) {
    // Only strong locks conflict, and each of them has a claim.
    for (const Claim& claim : claims_) {
      if (claim.is_granted && claim.owner->connection_id.load() != connection_id &&
          is_conflict(claim.lock)) {
        blockers.push_back(claim.owner->GetInfo());
      }
    }
    return blockers;
  }
  for (LockOwner* owner : owners_) {
    if (owner->connection_id.load() == connection_id) continue;
    const std::lock_guard guard(owner->table_lock_mutex);
    if (std::any_of(owner->table_locks.begin(), owner->table_locks.end(), is_conflict)) {
      blockers.push_back(owner->GetInfo());
    }
  }
  return blockers;
}

}  // namespace tallydb
