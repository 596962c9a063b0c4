#pragma once

// One shard of RowTable: its locks, their queues, and the rules that grant them.

#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <array>
#include <bit>
#include <boost/intrusive/list.hpp>

#include "base/mutex.h"
#include "transaction/locks/compact_lock_filter.h"
#include "transaction/locks/priority_window.h"
#include "transaction/locks/row_holders.h"
#include "transaction/locks/row_table.h"

namespace tallydb {

class FiberScheduler;

// The holders and waiters of one key. Guarded by the mutex of its shard, except `hash`.
struct RowLock {
  // Allocated at the first reservation, or when a shared request meets a waiter.
  struct SharedState {
    RowReservations reservations;
    boost::intrusive::list<ReservationAttempt> undecided_attempts;  // In order of arrival.
    PriorityWindow priority_window;
  };

  // The waiters that run on one event loop, in order of arrival.
  struct LoopQueue {
    using Hook = boost::intrusive::member_hook<RowLockAttempt, RowLockAttempt::LoopHook,
                                               &RowLockAttempt::loop_hook>;

    const FiberScheduler* scheduler;
    boost::intrusive::list<RowLockAttempt, Hook, boost::intrusive::constant_time_size<false>>
        waiters;
  };

  SharedState& GetSharedState() {
    if (!shared_state) shared_state = std::make_unique_for_overwrite<SharedState>();
    return *shared_state;
  }
  bool HasWaiters() const {
    return !waiters.empty() || (shared_state && !shared_state->undecided_attempts.empty());
  }
  // Call before the release by a commit that can have replaced the row with another of its key.
  void MarkFollowersTentative() {
    for (RowLockAttempt& waiter : waiters) waiter.is_tentative |= waiter.follows_row;
  }

  const uint64_t hash;
  RowEntry* entry;
  RowHolders holders;
  // The writer's upgrade, then other upgrades, then the rest, each in order of arrival.
  boost::intrusive::list<RowLockAttempt> waiters;
  std::vector<LoopQueue> loop_queues;
  RowLockAttempt* last_upgrade = nullptr;
  std::array<uint32_t, 6> waiter_counts{};  // By mode.
  uint32_t rejectable_waiter_count = 0;
  std::unique_ptr<SharedState> shared_state;
};

// Only these keys can be locked by several owners of one connection.
inline bool IsAdvisoryKey(std::string_view key) {
  return GetKeyspace(key) == kEngineMetadataKeyspace;
}

// Returns the strongest RowLockMode of a set that has one.
inline RowLockMode GetStrongestMode(RowModeSet modes) {
  return static_cast<RowLockMode>(std::bit_width(modes & (kIncrementMode - 1U)) - 1);
}

// The compact locks of one owner in one shard.
struct CompactLockSet {
  // The two parts of kCompactModeMask: a RowLockMode, and kWriterFlag.
  static constexpr uint64_t kStrengthMask = 3;
  static constexpr uint64_t kWriterBit = 4;

  struct Hash {
    size_t operator()(uint64_t compact_lock) const {
      // The high bits select the shard, and the low bits are the mode.
      return std::rotr((compact_lock >> 3) * 0x9E3779B97F4A7C15U, 32);
    }
  };
  struct Equal {
    bool operator()(uint64_t left, uint64_t right) const {
      return (left ^ right) <= kCompactModeMask;
    }
  };

  RowModeSet GetModes(uint64_t hash) const {
    const auto iterator = locks.find(hash);
    if (iterator == locks.end()) return 0;
    const RowModeSet mode = 1U << (*iterator & kStrengthMask);
    return (*iterator & kWriterBit) != 0 ? mode | kWriterFlag : mode;
  }

  const LockOwner* owner;
  absl::flat_hash_set<uint64_t, Hash, Equal> locks;
  // The keys of the advisory locks that are or were in `locks`.
  absl::flat_hash_set<std::string> advisory_keys;
  // The keyspaces in which `locks` can cover a write of an existing row under kUpdate.
  RowCache::KeyspaceFilter key_write_keyspaces;
};

class alignas(64) RowShard {
 public:
  // Unlocks the mutex, and then signals the connections of the waiters that were granted.
  void UnlockAndSignal() ABSL_UNLOCK_FUNCTION(mutex) {
    if (granted_connections_.empty()) return mutex.Unlock();
    const auto connections = std::exchange(granted_connections_, {});
    mutex.Unlock();
    for (const auto& connection : connections) connection->GetWaiter().Signal(/*is_handoff=*/true);
  }

  // Calls `visit(owner, modes)` for each compact lock on the key with `hash`.
  template <typename Visitor>
  void VisitCompactHolders(uint64_t hash, Visitor visit) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex) {
    if (compact_sets.empty() || !compact_filter.CanContain(hash)) return;
    for (const CompactLockSet& set : compact_sets) {
      if (const RowModeSet modes = set.GetModes(hash)) visit(*set.owner, modes);
    }
  }
  bool HasWriter(const RowEntry& entry) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex);
  // Returns the modes of the holders that can conflict with `owner`.
  RowModeSet GetOtherModes(const RowLock& lock, const LockOwner& owner) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex);

  // A new entry gets at least `value_capacity`.
  RowLock& FindOrAddLock(std::string_view key, uint64_t hash, size_t value_capacity = 0)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex);
  void DeleteLockIfUnused(RowLock& lock) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex);
  void InstallVersion(RowLock& lock, std::optional<std::string_view> value, LogIndex index)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex);

  // For a new request. Returns whether it was granted.
  bool TryGrant(RowLock& lock, const RowLockAttempt& attempt) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex);
  void AddWaiter(RowLock& lock, RowLockAttempt& attempt) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex);
  void RemoveWaiter(RowLock& lock, RowLockAttempt& attempt) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex);
  // Ends the waits of the rejectable attempts.
  void RejectWaiters(RowLock& lock) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex);
  // Call after every change of the holders or of the newest version.
  void GrantWaiters(RowLock& lock) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex);
  // Reduces the modes of `owner`, except kReservationFlag. Can delete `lock`.
  void ReduceModes(RowLock& lock, const LockOwner& owner, RowModeSet modes)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex);

  // Sets attempt.decision, and returns false if that is kUndecided.
  bool TryDecide(RowLock& lock, ReservationAttempt& attempt) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex);
  void AddUndecided(RowLock& lock, ReservationAttempt& attempt)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex);
  void RemoveUndecided(RowLock& lock, ReservationAttempt& attempt)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex);
  // `replacement` can be null. Can delete `lock`.
  void ReplaceReservation(RowLock& lock, const LockOwner& owner, const Reservation& held,
                          const Reservation* replacement) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex);
  static void SetReservationFlag(RowLock& lock, const LockOwner& owner, bool has_reservation);

  Mutex mutex;
  std::vector<CompactLockSet> compact_sets ABSL_GUARDED_BY(mutex);
  CompactLockFilter compact_filter ABSL_GUARDED_BY(mutex);  // Of all locks in `compact_sets`.
  RowCache cache ABSL_GUARDED_BY(mutex);
  absl::flat_hash_set<RowLock*> locks_with_waiters ABSL_GUARDED_BY(mutex);

  // Constant after the construction of the RowTable.
  const PublicationQueue* publications = nullptr;
  const Clock* clock = nullptr;
  size_t capacity_bytes = 0;

 private:
  bool IsHeldBack(RowLock& lock, const RowLockAttempt& attempt) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex);
  void DecideWaitingReservations(RowLock& lock) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex);

  absl::InlinedVector<std::shared_ptr<SharedConnection>, 1> granted_connections_
      ABSL_GUARDED_BY(mutex);
};

class ABSL_SCOPED_LOCKABLE ShardGuard {
 public:
  explicit ShardGuard(RowShard& shard) ABSL_EXCLUSIVE_LOCK_FUNCTION(shard.mutex) : shard_(shard) {
    shard.mutex.Lock();
  }
  ShardGuard(const ShardGuard&) = delete;
  ~ShardGuard() ABSL_UNLOCK_FUNCTION() { shard_.UnlockAndSignal(); }

 private:
  RowShard& shard_;
};

}  // namespace tallydb
