#pragma once

// The data structures that the files of RowTable share.

#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <array>
#include <bit>
#include <boost/intrusive/list.hpp>
#include <mutex>

#include "base/adaptive_mutex.h"
#include "transaction/locks/row_table.h"

namespace tallydb {

// The holders and waiters of one key. Guarded by the mutex of its shard, except `hash`.
struct RowLock {
  struct Holder {
    LockOwner* owner;
    RowModeSet modes;
  };

  Holder* FindHolder(const LockOwner& owner) {
    for (Holder& holder : holders) {
      if (holder.owner == &owner) return &holder;
    }
    return nullptr;
  }

  RowModeSet GetHeldModes() const {
    RowModeSet modes = 0;
    for (const Holder& holder : holders) modes |= holder.modes;
    return modes;
  }

  bool HasIncrementHolder() const { return (GetHeldModes() & kIncrementMode) != 0; }

  const uint64_t hash;
  RowEntry* entry;
  absl::InlinedVector<Holder, 1> holders;
  // The writer's upgrade, then other upgrades, then the rest, each in order of arrival.
  boost::intrusive::list<RowLockAttempt> waiters;
  RowLockAttempt* last_upgrade = nullptr;
  std::array<uint32_t, 6> waiter_counts{};  // By mode.
  // The writes that were committed while another transaction held or awaited the lock.
  uint32_t contended_commit_count = 0;
};

// Returns the strongest RowLockMode of a set that has one.
inline RowLockMode GetStrongestMode(RowModeSet modes) {
  return static_cast<RowLockMode>(std::bit_width(modes & (kIncrementMode - 1U)) - 1);
}

// The compact locks of one owner in one shard.
struct CompactLockSet {
  struct Hash {
    size_t operator()(uint64_t compact_lock) const {
      // The high bits select the shard, and the low bits are the mode.
      return std::rotr((compact_lock >> 2) * 0x9E3779B97F4A7C15U, 32);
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
    const RowModeSet mode = 1U << (*iterator & kCompactModeMask);
    return (mode & kWriteModes) != 0 ? mode | kWriterFlag : mode;
  }

  const LockOwner* owner;
  absl::flat_hash_set<uint64_t, Hash, Equal> locks;
};

struct alignas(64) RowTable::Shard {
  // Calls `visit(owner, modes)` for each holder of the key with `hash` until it returns true.
  template <typename Visitor>
  bool FindHolder(const RowLock* lock, uint64_t hash, Visitor visit) const {
    if (lock) {
      for (const RowLock::Holder& holder : lock->holders) {
        if (visit(*holder.owner, holder.modes)) return true;
      }
    }
    for (const CompactLockSet& set : compact_sets) {
      const RowModeSet modes = set.GetModes(hash);
      if (modes != 0 && visit(*set.owner, modes)) return true;
    }
    return false;
  }

  bool HasWriter(const RowEntry& entry) const {
    return FindHolder(entry.lock, entry.hash, [](const LockOwner&, RowModeSet modes) {
      return (modes & kWriteModes) != 0;
    });
  }

  AdaptiveMutex mutex;
  std::vector<CompactLockSet> compact_sets;
  RowCache cache;
  absl::flat_hash_set<RowLock*> locks_with_waiters;
};

// Holds the mutex of a shard, and signals the connections of granted waiters after releasing it.
class RowTable::ShardGuard {
 public:
  explicit ShardGuard(Shard& shard) : shard_(shard) { shard_.mutex.lock(); }
  ShardGuard(const ShardGuard&) = delete;
  ~ShardGuard() {
    shard_.mutex.unlock();
    for (const auto& connection : granted_connections_) connection->GetWaiter().Signal();
  }

  Shard& GetShard() { return shard_; }
  bool IsBlocked(const RowLock& lock, const RowLockAttempt& attempt) const;
  void AddWaiter(RowLock& lock, RowLockAttempt& attempt);
  void RemoveWaiter(RowLock& lock, RowLockAttempt& attempt);
  void GrantWaiters(RowLock& lock);

 private:
  Shard& shard_;
  absl::InlinedVector<std::shared_ptr<SharedConnection>, 1> granted_connections_;
};

}  // namespace tallydb
