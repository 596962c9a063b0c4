#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <array>
#include <atomic>
#include <vector>

#include "base/mutex.h"
#include "transaction/connection_registry.h"
#include "transaction/locks/lock_owner.h"
#include "transaction/locks/priority_window.h"

namespace tallydb {

// Weak modes, which every statement takes, do not conflict with each other.
constexpr bool IsWeakMode(TableLockMode mode) { return mode <= TableLockMode::kRowExclusive; }

// Returns one bit for each mode that conflicts with `mode`.
uint8_t GetConflictingModes(TableLockMode mode);
constexpr bool ContainsMode(uint8_t modes, TableLockMode mode) {
  return (modes >> static_cast<unsigned>(mode) & 1U) != 0;
}

// Table locks. A lock is an element of its owner's list. A weak request only appends to that list
// unless a strong claim on the table may exist; a strong request searches every owner. Thread-safe.
class TableLocks {
 public:
  // The state of a strong request between its attempts.
  struct StrongRequest {
    PriorityWindow window;
    LockOwner* oldest_blocker = nullptr;  // Can have been destroyed.
    MonotonicTime oldest_start_time;
  };

  // An owner must be registered while it has a table lock.
  void AddOwner(LockOwner& owner);
  void RemoveOwner(LockOwner& owner);

  // If blocked, `connection` is signaled when a strong claim ends.
  bool TryAcquireWeak(LockOwner& owner, HeldTableLock lock,
                      const std::shared_ptr<SharedConnection>& connection);
  // While its window is open, a blocked request delays new weak ones until the next call or
  // WithdrawClaim. Nothing signals a blocked strong request; its caller polls.
  bool TryAcquireStrong(LockOwner& owner, HeldTableLock lock, MonotonicTime now,
                        StrongRequest& request);
  void WithdrawClaim(LockOwner& owner);
  // A request that cannot wait fails if it conflicts with a registered waiter.
  void AddWaiter(HeldTableLock lock);
  void RemoveWaiter(HeldTableLock lock);
  bool HasConflictingWaiter(HeldTableLock lock) const;
  // True if an owner holds or awaits a strong lock on the table. Usually reads only one counter.
  bool HasClaim(uint32_t table_id);
  // Grants a lock of a recovered prepared transaction.
  void RestoreLock(LockOwner& owner, HeldTableLock lock);
  // Releases all but the first `retained_count` locks of `owner`.
  void ReleaseLocks(LockOwner& owner, size_t retained_count);
  // As ReleaseLocks, but also keeps the locks of RetainUntilTransactionEnd.
  void RollbackToSavepoint(LockOwner& owner, size_t retained_count);
  static void RetainUntilTransactionEnd(LockOwner& owner, HeldTableLock lock);

  // Returns the transactions of other connections that began by `time` and conflict with `lock`.
  std::vector<LockHolderInfo> ListEarlierBlockers(ConnectionId connection_id, HeldTableLock lock,
                                                  MonotonicTime time) const;

  std::vector<LockInfo> ListHeldLocks() const;

  std::vector<LockHolderInfo> ListBlockers(ConnectionId connection_id, uint32_t table_id,
                                           uint8_t conflicting_modes, PreparedBlockers prepared,
                                           MonotonicTime cutoff_time);

 private:
  struct Claim {
    LockOwner* owner;
    HeldTableLock lock;
    bool is_granted;
  };

  std::atomic<uint32_t>& GetClaimCount(uint32_t table_id) {
    return claim_counts_[table_id % claim_counts_.size()];
  }
  // Of the holders of weak locks, visits only those in `owners`.
  void VisitBlockers(const absl::flat_hash_set<LockOwner*>& owners, ConnectionId connection_id,
                     uint32_t table_id, uint8_t conflicting_modes,
                     absl::FunctionRef<void(LockOwner&)> visit) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void AddClaim(const Claim& claim) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void RemoveClaims(absl::FunctionRef<bool(const Claim&)> predicate)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  std::array<std::atomic<uint32_t>, 256> claim_counts_{};
  alignas(64) mutable Mutex mutex_;
  absl::flat_hash_set<LockOwner*> owners_ ABSL_GUARDED_BY(mutex_);
  // Those that had a connection at the last deadlock search, and newer ones.
  absl::flat_hash_set<LockOwner*> connected_owners_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_map<std::pair<uint32_t, TableLockMode>, size_t> waiter_counts_
      ABSL_GUARDED_BY(mutex_);
  std::vector<Claim> claims_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_set<std::shared_ptr<SharedConnection>> blocked_connections_
      ABSL_GUARDED_BY(mutex_);
};

}  // namespace tallydb
