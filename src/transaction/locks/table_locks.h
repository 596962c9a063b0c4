#pragma once

#include <absl/container/flat_hash_set.h>

#include <array>
#include <atomic>
#include <mutex>
#include <vector>

#include "transaction/connection_registry.h"
#include "transaction/locks/lock_owner.h"

namespace tallydb {

// Weak modes, which every statement takes, do not conflict with each other.
constexpr bool IsWeakMode(TableLockMode mode) { return mode <= TableLockMode::kRowExclusive; }

// Returns one bit for each mode that conflicts with `mode`.
uint8_t GetConflictingModes(TableLockMode mode);

// Table locks. A lock is an element of its owner's list. A weak request only appends to that list
// unless a strong claim on the table may exist; a strong request searches every owner. Thread-safe.
class TableLocks {
 public:
  enum class Outcome : uint8_t { kGranted, kBlocked, kBlockedByPrepared };

  // An owner must be registered while it has a table lock.
  void AddOwner(LockOwner& owner);
  void RemoveOwner(LockOwner& owner);

  // If blocked, `connection` is signaled when a strong claim ends.
  Outcome TryAcquireWeak(LockOwner& owner, HeldTableLock lock,
                         const std::shared_ptr<SharedConnection>& connection);
  // If kBlocked and `has_priority`, the claim stays and delays new weak requests until the next
  // call or WithdrawClaim. Nothing signals a blocked strong request; its caller polls.
  Outcome TryAcquireStrong(LockOwner& owner, HeldTableLock lock, bool has_priority);
  void WithdrawClaim(LockOwner& owner);
  // Grants a lock of a recovered prepared transaction.
  void RestoreLock(LockOwner& owner, HeldTableLock lock);
  // Releases all but the first `retained_count` locks of `owner`.
  void ReleaseLocks(LockOwner& owner, size_t retained_count);

  std::vector<LockHolderInfo> ListBlockers(ConnectionId connection_id, uint32_t table_id,
                                           uint8_t conflicting_modes) const;

 private:
  struct Claim {
    const LockOwner* owner;
    HeldTableLock lock;
    bool is_granted;
  };

  std::atomic<uint32_t>& GetClaimCount(uint32_t table_id) {
    return claim_counts_[table_id % claim_counts_.size()];
  }
  // These require mutex_.
  std::vector<LockHolderInfo> FindBlockers(ConnectionId connection_id, uint32_t table_id,
                                           uint8_t conflicting_modes) const;
  void AddClaim(const Claim& claim);
  template <typename Predicate>
  void RemoveClaims(Predicate predicate);

  std::array<std::atomic<uint32_t>, 256> claim_counts_{};
  alignas(64) mutable std::mutex mutex_;  // Guards the following members.
  absl::flat_hash_set<LockOwner*> owners_;
  std::vector<Claim> claims_;
  absl::flat_hash_set<std::shared_ptr<SharedConnection>> blocked_connections_;
};

}  // namespace tallydb
