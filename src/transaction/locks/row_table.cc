#include "transaction/locks/row_table.h"

#include <algorithm>

#include "transaction/locks/row_shard.h"

namespace tallydb {
namespace {

void ReadVersion(const RowEntry& entry, RowLockAttempt& attempt) {
  attempt.version = entry.version;
  if (attempt.value && entry.version.presence == RowPresence::kPresent) {
    attempt.value->assign(entry.GetValue());
  }
}

// Sets attempt.transition if the result of a request that does not join the queue would depend on a
// holder in transition: on its conflicting lock, or on a version that it has not yet installed.
void SubscribeToTransition(const RowShard& shard, const RowLock& lock, RowLockAttempt& attempt)
    ABSL_EXCLUSIVE_LOCKS_REQUIRED(shard.mutex) {
  attempt.transition.reset();
  const RowModeSet relevant_modes = attempt.conflicting_modes | kWriteModes;
  const RowModeSet other_modes = shard.GetOtherModes(lock, *attempt.owner);
  if ((other_modes & relevant_modes) == 0) return;
  const bool is_blocked = (other_modes & attempt.conflicting_modes) != 0;
  if (is_blocked && attempt.can_wait &&
      (!attempt.requires_row || lock.entry->version.presence == RowPresence::kPresent)) {
    return;
  }
  const auto subscribe = [&](const LockOwner& holder, RowModeSet modes) {
    if ((modes & relevant_modes) == 0 || attempt.transition || &holder == attempt.owner) return;
    attempt.transition = holder.transitions.Subscribe(
        attempt.observed_index, is_blocked ? lock.hash : LockTransitions::kNoKeyHash,
        *attempt.connection);
  };
  for (const auto [holder, modes] : lock.holders.List()) subscribe(*holder, modes);
  shard.VisitCompactHolders(lock.hash, subscribe);
}

// The waiters for a deleted row must skip it before an insertion of its key can delay them.
void PreferWaitersForRow(RowLock& lock) {
  if (lock.last_upgrade != nullptr) return;
  lock.waiters.sort([](const RowLockAttempt& left, const RowLockAttempt& right) {
    return !left.is_insertion && right.is_insertion;
  });
}

}  // namespace

RowTable::RowTable(const PublicationQueue& publications, const Clock& clock, size_t capacity_bytes)
    : shard_bit_count_(std::clamp(static_cast<int>(std::bit_width(capacity_bytes >> 20)), 6, 12)),
      shards_(size_t{1} << shard_bit_count_),
      slot_locators_(shards_.size()) {
  for (RowShard& shard : shards_) {
    shard.publications = &publications;
    shard.clock = &clock;
    shard.capacity_bytes = capacity_bytes >> shard_bit_count_;
    const ShardGuard guard(shard);
    shard.cache.RaiseWriteBounds(publications.GetPublishedIndex());
  }
}

RowTable::~RowTable() = default;

RowShard& RowTable::GetShard(uint64_t hash) { return shards_[hash >> (64 - shard_bit_count_)]; }

RowTable::Outcome RowTable::Acquire(RowLockAttempt& attempt) {
  const uint64_t hash = HashRowKey(attempt.key);
  RowShard& shard = GetShard(hash);
  auto& shared_locator = slot_locators_[&shard - shards_.data()];
  const RowEntryTable::SlotLocator locator = shared_locator.load(std::memory_order_relaxed);
  locator.PrefetchSlot(hash);
  // Omits the hashed write bounds of the cache, of which a request reads one.
  PrefetchLines(&shard, 5);
  PrefetchLines(&shard.locks_with_waiters, 2);
  const ShardGuard guard(shard);
  // The commit of a short row or of an index entry then needs no second allocation.
  constexpr size_t kInsertedValueCapacity = 48;
  RowLock& lock =
      shard.FindOrAddLock(attempt.key, hash, attempt.is_insertion ? kInsertedValueCapacity : 0);
  if (shard.cache.GetSlotLocator() != locator)
    shared_locator.store(shard.cache.GetSlotLocator(), std::memory_order_relaxed);
  const RowEntry* entry = lock.entry;
  attempt.lock = &lock;
  ReadVersion(*entry, attempt);

  const RowModeSet own_modes = lock.holders.GetModes(*attempt.owner);
  attempt.conflicting_modes = GetConflictingRowModes(attempt.mode);
  attempt.previous_modes = own_modes & ~kReservationFlag;
  attempt.connection_modes = own_modes;
  shard.VisitCompactHolders(hash, [&](const LockOwner& owner, RowModeSet modes) {
    if (&owner == attempt.owner) attempt.connection_modes |= modes;
  });
  attempt.was_held = attempt.connection_modes != 0;
  for (const LockOwner* owner : attempt.other_owners)
    attempt.connection_modes |= lock.holders.GetModes(*owner);
  SubscribeToTransition(shard, lock, attempt);
  if (attempt.transition) {
    shard.DeleteLockIfUnused(lock);
    return Outcome::kHolderInTransition;
  }
  // The bit order of the four SQL modes is their order of strength. Advisory modes are independent.
  if ((own_modes & (kIncrementMode - 1U)) >= attempt.mode &&
      ((IsAdvisoryKey(attempt.key) ? attempt.mode : attempt.GetWriteFlags()) & ~own_modes) == 0) {
    return Outcome::kGranted;
  }

  const RowPresence presence = entry->version.presence;
  const bool requires_row = attempt.requires_row && !attempt.was_held;
  Outcome outcome = Outcome::kBlocked;
  // A writer can be published before it installs its version.
  if (requires_row && presence == RowPresence::kAbsent && !shard.HasWriter(*entry)) {
    outcome = Outcome::kAbsent;
  } else if (shard.TryGrant(lock, attempt)) {
    attempt.owner->row_locks.push_back({&lock, attempt.previous_modes});
    return Outcome::kGranted;
  } else if (requires_row && presence != RowPresence::kPresent) {
    outcome = Outcome::kBlockedOnUnknownRow;
  } else if (entry->version.is_write_index_exact &&
             entry->version.write_index > attempt.maximum_write_index) {
    outcome = Outcome::kRejected;
  } else if (attempt.can_wait) {
    CHECK(lock.HasWaiters() ||
              (shard.GetOtherModes(lock, *attempt.owner) & attempt.conflicting_modes) != 0,
          "a request for mode {} waits for nobody", attempt.mode);
    shard.AddWaiter(lock, attempt);
    return Outcome::kQueued;
  }
  attempt.other_modes = shard.GetOtherModes(lock, *attempt.owner);
  shard.DeleteLockIfUnused(lock);
  return outcome;
}

bool RowTable::FinishWait(RowLockAttempt& attempt) {
  RowShard& shard = GetShard(attempt.key_hash);
  const ShardGuard guard(shard);
  if (attempt.is_rejected.load()) return false;
  RowLock& lock = *attempt.lock;
  if (attempt.is_granted.load()) {
    ReadVersion(*lock.entry, attempt);
    attempt.has_waiters = !lock.waiters.empty() && attempt.mode != kIncrementMode;
    attempt.owner->row_locks.push_back({&lock, attempt.previous_modes});
    return true;
  }
  shard.RemoveWaiter(lock, attempt);
  shard.GrantWaiters(lock);
  shard.DeleteLockIfUnused(lock);
  return false;
}

bool RowTable::PollWait(RowLockAttempt& attempt) {
  if (attempt.is_granted.load(std::memory_order_acquire)) return true;
  RowShard& shard = GetShard(attempt.lock->hash);
  const ShardGuard guard(shard);
  shard.GrantWaiters(*attempt.lock);
  return attempt.is_granted.load();
}

bool RowTable::HasWaiters(const LockOwner& owner) {
  constexpr size_t kMaximumLockCount = 16;
  const auto recent_locks =
      std::span(owner.row_locks).last(std::min(owner.row_locks.size(), kMaximumLockCount));
  return std::any_of(recent_locks.begin(), recent_locks.end(), [&](const HeldRowLock& held) {
    RowShard& shard = GetShard(held.lock->hash);
    const ShardGuard guard(shard);
    return held.lock->HasWaiters();
  });
}

void RowTable::FillVersion(RowLock& lock, LogIndex view_index,
                           std::optional<std::string_view> value) {
  RowShard& shard = GetShard(lock.hash);
  const ShardGuard guard(shard);
  // A holder of kKeyShare reads concurrently with a writer.
  const RowVersion& version = lock.entry->version;
  if (version.presence != RowPresence::kUnknown || version.write_index > view_index) return;
  if (value) lock.entry = &shard.cache.SetValue(*lock.entry, *value);
  lock.entry->version.presence = value ? RowPresence::kPresent : RowPresence::kAbsent;
  lock.entry->is_worth_caching |= value.has_value();
}

RowPresence RowTable::ReadAtIndex(std::string_view key, LogIndex view_index, std::string& value) {
  const uint64_t hash = HashRowKey(key);
  RowShard& shard = GetShard(hash);
  const ShardGuard guard(shard);
  RowEntry* entry = shard.cache.FindEntry(key, hash);
  // A writer can be published before it installs its version.
  // (CommitReservations installs under the mutex that it sequences under.)
  if (!entry || entry->version.write_index > view_index || shard.HasWriter(*entry)) {
    return RowPresence::kUnknown;
  }
  entry->is_recently_used = true;
  if (entry->version.presence == RowPresence::kPresent) value.assign(entry->GetValue());
  return entry->version.presence;
}

void RowTable::CacheRow(std::string_view key, LogIndex view_index, std::string_view value) {
  const uint64_t hash = HashRowKey(key);
  RowShard& shard = GetShard(hash);
  const ShardGuard guard(shard);
  if (shard.cache.GetWriteBound(key) > view_index || shard.cache.FindEntry(key, hash)) return;
  bool has_compact_lock = false;
  shard.VisitCompactHolders(hash, [&](const LockOwner&, RowModeSet) { has_compact_lock = true; });
  if (has_compact_lock) return;
  RowEntry& entry = shard.cache.SetValue(shard.cache.AddEntry(key, hash, value.size()), value);
  CHECK(entry.version.write_index <= view_index, "a row of snapshot {} hides a write at {}",
        view_index, entry.version.write_index);
  entry.version.presence = RowPresence::kPresent;
  entry.is_worth_caching = true;
  shard.cache.RetireEntry(entry, shard.publications->GetPublishedIndex(), shard.capacity_bytes);
}

bool RowTable::IsNearlyFull() {
  RowShard& shard = shards_.front();
  const ShardGuard guard(shard);
  return shard.cache.GetSizeBytes() >= shard.capacity_bytes - shard.capacity_bytes / 16;
}

void RowTable::ReleaseLocks(LockOwner& owner, size_t retained_count, LogIndex dependency_index) {
  while (!owner.row_locks.empty() &&
         owner.compacted_lock_count + owner.row_locks.size() > retained_count) {
    const auto [lock, previous_modes] = owner.row_locks.back();
    owner.row_locks.pop_back();
    RowShard& shard = GetShard(lock->hash);
    const ShardGuard guard(shard);
    lock->entry->version.AddDependency(dependency_index);
    shard.ReduceModes(*lock, owner, previous_modes);
  }
}

void RowTable::UndoLastWriterFlag(LockOwner& owner) {
  const auto [lock, previous_modes] = owner.row_locks.back();
  RowShard& shard = GetShard(lock->hash);
  const ShardGuard guard(shard);
  shard.ReduceModes(*lock, owner, (lock->holders.GetModes(owner) & ~kWriteFlags) | previous_modes);
}

void RowTable::CommitAndRelease(LockOwner& owner, std::span<const Mutation> mutations,
                                LogIndex index) {
  // Applications lock their busiest row last, so release in reverse order.
  for (auto held = owner.row_locks.rbegin(); held != owner.row_locks.rend(); ++held) {
    if (held->previous_modes != 0) continue;
    RowLock& lock = *held->lock;
    RowShard& shard = GetShard(lock.hash);
    const ShardGuard guard(shard);
    const std::string_view key = lock.entry->GetKey();
    const auto mutation = std::partition_point(
        mutations.begin(), mutations.end(), [&](const Mutation& other) { return other.key < key; });
    if (mutation != mutations.end() && mutation->key == key) {
      const bool is_put = mutation->type == MutationType::kPut;
      const RowModeSet modes = lock.holders.GetModes(owner);
      CHECK((modes & kWriteModes) != 0 || owner.compacted_lock_count > 0,
            "entry {} writes a key that is locked with modes {}", index, modes);
      RowVersion& version = lock.entry->version;
      if (is_put && (modes & kKeyWriteFlag) != 0 && version.presence != RowPresence::kAbsent) {
        version.key_write_index = index;
        if (!owner.removals.GetRemovals().empty()) lock.MarkFollowersTentative();
      }
      shard.InstallVersion(lock, is_put ? std::optional(mutation->value) : std::nullopt, index);
      if (!is_put) PreferWaitersForRow(lock);
    } else {
      lock.entry->version.AddDependency(index);
    }
    shard.ReduceModes(lock, owner, 0);
  }
  owner.row_locks.clear();
}

std::vector<ExportedRowLock> RowTable::ExportLocks(const LockOwner& owner) {
  std::vector<ExportedRowLock> locks;
  locks.reserve(owner.row_locks.size());
  for (const auto [lock, previous_modes] : owner.row_locks) {
    if (previous_modes != 0) continue;
    RowShard& shard = GetShard(lock->hash);
    const ShardGuard guard(shard);
    const RowModeSet modes = lock->holders.GetModes(owner);
    const RowLockMode mode = GetStrongestMode(modes);
    if (mode == RowLockMode::kUpdate && (modes & kWriteFlags) == (kWriterFlag | kNonKeyWriteFlag))
      locks.push_back({std::string(lock->entry->GetKey()), RowLockMode::kNoKeyUpdate});
    locks.push_back({std::string(lock->entry->GetKey()), mode});
  }
  return locks;
}

std::vector<LockHolderInfo> RowTable::ListBlockers(ConnectionId connection_id, std::string_view key,
                                                   RowModeSet conflicting_modes,
                                                   PreparedBlockers prepared) {
  const uint64_t hash = HashRowKey(key);
  RowShard& shard = GetShard(hash);
  const ShardGuard guard(shard);
  const RowEntry* entry = shard.cache.FindEntry(key, hash);
  std::vector<LockHolderInfo> blockers;
  const auto add_blocker = [&](const LockOwner& owner) {
    if (prepared != PreparedBlockers::kNone || owner.connection_id.load() != 0)
      blockers.push_back(owner.GetInfo());
  };
  const LockOwner* oldest_holder = nullptr;
  const auto visit_holder = [&](const LockOwner& owner, RowModeSet modes) {
    if ((modes & conflicting_modes) == 0 || owner.connection_id.load() == connection_id) return;
    if (IsAdvisoryKey(key) || (modes & conflicting_modes & kReservationFlag) != 0) {
      add_blocker(owner);
    } else if (!oldest_holder ||
               owner.first_row_lock_time.load() < oldest_holder->first_row_lock_time.load()) {
      oldest_holder = &owner;
    }
  };
  if (entry && entry->lock && prepared == PreparedBlockers::kAll) {
    for (const auto [owner, modes] : entry->lock->holders.List()) visit_holder(*owner, modes);
  } else if (entry && entry->lock) {
    entry->lock->holders.VisitConnectedAndOldestPrepared(visit_holder);
  }
  shard.VisitCompactHolders(hash, visit_holder);
  if (oldest_holder) add_blocker(*oldest_holder);
  return blockers;
}

void RowTable::VisitHolders(
    std::string_view key_prefix,
    absl::FunctionRef<void(std::string_view key, const LockOwner&, RowModeSet)> visit) {
  for (RowShard& shard : shards_) {
    const ShardGuard guard(shard);
    for (const RowEntry* entry : shard.cache.ListLockedEntries(key_prefix)) {
      for (const auto [owner, modes] : entry->lock->holders.List())
        visit(entry->GetKey(), *owner, modes);
    }
    for (const CompactLockSet& set : shard.compact_sets) {
      for (const std::string& key : set.advisory_keys) {
        const uint64_t hash = HashRowKey(key);
        RowModeSet modes = set.GetModes(hash);
        if (const RowEntry* entry = shard.cache.FindEntry(key, hash); entry && entry->lock)
          modes &= ~entry->lock->holders.GetModes(*set.owner);
        if (modes != 0 && key.starts_with(key_prefix)) visit(key, *set.owner, modes);
      }
    }
  }
}

void RowTable::EraseUnlockedEntries() {
  for (RowShard& shard : shards_) {
    const ShardGuard guard(shard);
    shard.cache.EraseUnlockedEntries();
  }
}

void RowTable::SetCapacity(size_t capacity_bytes) {
  for (RowShard& shard : shards_) {
    // The clock needs two revolutions to evict a recently used entry.
    for (size_t slot_count = 0;; slot_count += RowCache::kEvictionSlotCount) {
      const ShardGuard guard(shard);
      const size_t shard_capacity_bytes = capacity_bytes >> shard_bit_count_;
      const size_t previous_bytes = std::exchange(shard.capacity_bytes, shard_capacity_bytes);
      if ((slot_count == 0 && previous_bytes <= shard_capacity_bytes) ||
          shard.cache.GetSizeBytes() <= shard_capacity_bytes ||
          slot_count >= 2 * shard.cache.GetSlotCount()) {
        break;
      }
      shard.cache.EvictEntries(shard.publications->GetPublishedIndex(), shard_capacity_bytes);
    }
  }
}

size_t RowTable::GetSizeBytes() {
  size_t size_bytes = 0;
  for (RowShard& shard : shards_) {
    const ShardGuard guard(shard);
    size_bytes += shard.cache.GetSizeBytes();
  }
  return size_bytes;
}

}  // namespace tallydb
