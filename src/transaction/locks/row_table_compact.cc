// The compact locks of RowTable: 9 to 20 bytes per locked key, for transactions with many locks.
// A hash collision makes a writer wait for a key that is not locked; it never admits one.

#include <algorithm>
#include <iterator>

#include "base/fiber.h"
#include "transaction/locks/row_shard.h"

namespace tallydb {
namespace {

// From this count on, a shard has a filter. It keeps it down to half of that.
constexpr size_t kFilteredSetCount = 8;

// The sets of running transactions follow those of long prepares.
auto FindCompactSet(std::vector<CompactLockSet>& sets, const LockOwner& owner) {
  const auto set = std::find_if(sets.rbegin(), sets.rend(),
                                [&](const CompactLockSet& other) { return other.owner == &owner; });
  return set == sets.rend() ? sets.end() : std::prev(set.base());
}

// Each lock enters a set here. Released ones stay in the filter until it is full.
auto AddCompactLock(RowShard& shard, CompactLockSet& set, uint64_t compact_lock)
    ABSL_EXCLUSIVE_LOCKS_REQUIRED(shard.mutex) {
  const auto result = set.locks.insert(compact_lock);
  CompactLockFilter& filter = shard.compact_filter;
  if (!result.second || (!filter.IsEnabled() && shard.compact_sets.size() < kFilteredSetCount))
    return result;
  if (!filter.IsFull()) {
    filter.Add(compact_lock);
    return result;
  }
  size_t lock_count = 0;
  for (const CompactLockSet& other : shard.compact_sets) lock_count += other.locks.size();
  filter = CompactLockFilter(lock_count);
  for (const CompactLockSet& other : shard.compact_sets) {
    for (const uint64_t other_lock : other.locks) filter.Add(other_lock);
  }
  return result;
}

void EraseCompactSet(RowShard& shard, std::vector<CompactLockSet>::iterator set)
    ABSL_EXCLUSIVE_LOCKS_REQUIRED(shard.mutex) {
  shard.compact_sets.erase(set);
  if (shard.compact_sets.size() < kFilteredSetCount / 2) shard.compact_filter = {};
}

// An entry of LockOwner::compact_undo_log is the previous compact lock. If there was none, it has
// these low bits, which no lock has: a holder of kKeyShare does not write.
constexpr uint64_t kUnlockedBits = CompactLockSet::kWriterBit;

uint64_t MakeCompactLock(uint64_t hash, RowModeSet modes) {
  hash &= ~kCompactModeMask;
  if ((modes & (kIncrementMode - 1U)) == 0) return hash | kUnlockedBits;
  return hash | ToInteger(GetStrongestMode(modes)) |
         ((modes & kWriterFlag) != 0 ? CompactLockSet::kWriterBit : 0);
}

bool HasWriteMode(uint64_t compact_lock) {
  return (1U << (compact_lock & CompactLockSet::kStrengthMask) & kWriteModes) != 0;
}

bool IsKeyWrite(uint64_t compact_lock) {
  return (compact_lock & kCompactModeMask) ==
         (ToInteger(RowLockMode::kUpdate) | CompactLockSet::kWriterBit);
}

CompactLockSet& FindOrAddCompactSet(std::vector<CompactLockSet>& sets, const LockOwner& owner) {
  const auto set = FindCompactSet(sets, owner);
  return set != sets.end() ? *set : *sets.insert(set, {.owner = &owner});
}

// Returns the lock that `set` now has for that hash.
uint64_t MergeCompactLock(RowShard& shard, CompactLockSet& set, uint64_t compact_lock)
    ABSL_EXCLUSIVE_LOCKS_REQUIRED(shard.mutex) {
  const auto [existing, is_new] = AddCompactLock(shard, set, compact_lock);
  if (is_new) return compact_lock;
  const uint64_t strength = std::max(*existing & CompactLockSet::kStrengthMask,
                                     compact_lock & CompactLockSet::kStrengthMask);
  compact_lock = ((compact_lock | *existing) & ~CompactLockSet::kStrengthMask) | strength;
  set.locks.erase(existing);
  AddCompactLock(shard, set, compact_lock);
  return compact_lock;
}

// `entry` is that of the locked key, or nullptr if only the hash is known.
void InsertCompactLock(RowShard& shard, LockOwner& owner, uint64_t compact_lock,
                       const RowEntry* entry = nullptr) ABSL_EXCLUSIVE_LOCKS_REQUIRED(shard.mutex) {
  CompactLockSet& set = FindOrAddCompactSet(shard.compact_sets, owner);
  if (!IsKeyWrite(MergeCompactLock(shard, set, compact_lock))) return;
  if (entry == nullptr) {
    set.key_write_keyspaces.set();
  } else if (entry->version.presence != RowPresence::kAbsent) {
    set.key_write_keyspaces.set(RowCache::GetBoundIndex(entry->GetKey()));
    owner.key_write_keyspace_ids.insert(GetKeyspace(entry->GetKey()));
  }
}

}  // namespace

void RowTable::CompactLocks(LockOwner& owner) {
  for (size_t index = 0; owner.has_savepoint && index < owner.row_locks.size(); ++index) {
    auto [lock, previous_modes] = owner.row_locks[index];
    RowShard& shard = GetShard(lock->hash);
    const ShardGuard guard(shard);
    const auto set = FindCompactSet(shard.compact_sets, owner);
    if (set != shard.compact_sets.end()) previous_modes |= set->GetModes(lock->hash);
    owner.compact_undo_log.push_back(MakeCompactLock(lock->hash, previous_modes));
  }
  for (const auto [lock, previous_modes] : owner.row_locks) {
    if (previous_modes != 0) continue;
    {
      RowShard& shard = GetShard(lock->hash);
      const ShardGuard guard(shard);
      InsertCompactLock(shard, owner, MakeCompactLock(lock->hash, lock->holders.GetModes(owner)),
                        lock->entry);
      if (const std::string_view key = lock->entry->GetKey(); IsAdvisoryKey(key))
        FindCompactSet(shard.compact_sets, owner)->advisory_keys.emplace(key);
      // A bulk operation must not displace the rows that other transactions use.
      if (!lock->entry->is_recently_used) lock->entry->is_worth_caching = false;
      shard.ReduceModes(*lock, owner, 0);
    }
    if (++owner.compacted_lock_count % 64 == 0) YieldIfTimeSliceExpired();
  }
  owner.compacted_lock_count +=
      std::count_if(owner.row_locks.begin(), owner.row_locks.end(),
                    [](const HeldRowLock& held) { return held.previous_modes != 0; });
  owner.row_locks.clear();
}

bool RowTable::HasCompactKeyWrite(const LockOwner& owner, std::string_view key) {
  const uint64_t hash = HashRowKey(key);
  RowShard& shard = GetShard(hash);
  const ShardGuard guard(shard);
  const auto set = FindCompactSet(shard.compact_sets, owner);
  return set != shard.compact_sets.end() && IsKeyWrite(MakeCompactLock(hash, set->GetModes(hash)));
}

void RowTable::RestrictKeyWrites(const LockOwner& owner, RowCache::KeyspaceFilter keyspaces) {
  for (RowShard& shard : shards_) {
    const ShardGuard guard(shard);
    const auto set = FindCompactSet(shard.compact_sets, owner);
    if (set != shard.compact_sets.end()) set->key_write_keyspaces &= keyspaces;
  }
}

void RowTable::UndoCompactLocks(LockOwner& owner, size_t retained_count) {
  while (owner.compacted_lock_count > retained_count && !owner.compact_undo_log.empty()) {
    const uint64_t entry = owner.compact_undo_log.back();
    owner.compact_undo_log.pop_back();
    --owner.compacted_lock_count;
    RowShard& shard = GetShard(entry);
    const ShardGuard guard(shard);
    const auto set = FindCompactSet(shard.compact_sets, owner);
    if (set == shard.compact_sets.end()) continue;  // Two keys had the same hash.
    set->locks.erase(entry);
    if ((entry & kCompactModeMask) != kUnlockedBits) AddCompactLock(shard, *set, entry);
    if (set->locks.empty()) EraseCompactSet(shard, set);
    std::vector<RowLock*> locks;
    std::ranges::copy_if(
        shard.locks_with_waiters, std::back_inserter(locks),
        [&](const RowLock* lock) { return CompactLockSet::Equal()(lock->hash, entry); });
    for (RowLock* lock : locks) shard.GrantWaiters(*lock);
  }
}

// No write is accepted meanwhile. The locks are stored by shard, so each set is allocated once.
void RowTable::RestoreCompactLocks(LockOwner& owner, std::span<const uint64_t> compact_locks,
                                   GroupFormat format) {
  while (!compact_locks.empty()) {
    RowShard& shard = GetShard(compact_locks.front());
    const size_t count =
        std::ranges::find_if(compact_locks,
                             [&](uint64_t lock) { return &GetShard(lock) != &shard; }) -
        compact_locks.begin();
    const ShardGuard guard(shard);
    CompactLockSet& set = FindOrAddCompactSet(shard.compact_sets, owner);
    set.locks.reserve(set.locks.size() + count);
    bool has_key_write = false;
    for (uint64_t compact_lock : compact_locks.first(count)) {
      if (format < GroupFormat::kVersion2) {
        compact_lock &= ~CompactLockSet::kWriterBit;
        if (HasWriteMode(compact_lock)) compact_lock |= CompactLockSet::kWriterBit;
      }
      has_key_write |= IsKeyWrite(MergeCompactLock(shard, set, compact_lock));
    }
    if (has_key_write) set.key_write_keyspaces.set();
    compact_locks = compact_locks.subspan(count);
  }
}

void RowTable::RestoreCompactAdvisoryLock(LockOwner& owner, const ExportedRowLock& lock) {
  const uint64_t hash = HashRowKey(lock.key);
  RowShard& shard = GetShard(hash);
  const ShardGuard guard(shard);
  InsertCompactLock(shard, owner, MakeCompactLock(hash, ToModeSet(lock.mode)));
  FindCompactSet(shard.compact_sets, owner)->advisory_keys.emplace(lock.key);
  ++owner.compacted_lock_count;
}

void RowTable::ReleaseCompactLocks(LockOwner& owner, std::optional<LogIndex> written_index) {
  if (std::exchange(owner.compacted_lock_count, 0) == 0) return;
  owner.key_write_keyspace_ids.clear();
  owner.compact_undo_log = std::vector<uint64_t>();
  for (RowShard& shard : shards_) {
    if (written_index) YieldIfTimeSliceExpired();
    const ShardGuard guard(shard);
    const auto set = FindCompactSet(shard.compact_sets, owner);
    if (set == shard.compact_sets.end()) continue;
    const std::vector<RowLock*> locks(shard.locks_with_waiters.begin(),
                                      shard.locks_with_waiters.end());
    if (written_index) {
      CHECK(*written_index <= shard.publications->GetPublishedIndex(),
            "compact locks end before entry {} is published", *written_index);
      shard.cache.RaiseWriteBounds(*written_index);
      shard.cache.RaiseKeyWriteBounds(set->key_write_keyspaces, *written_index);
      for (const uint64_t compact_lock : set->locks) {
        if (!HasWriteMode(compact_lock)) continue;
        shard.cache.InvalidateEntries(compact_lock, set->key_write_keyspaces, *written_index);
      }
      for (RowLock* lock : locks) {
        if ((set->GetModes(lock->hash) & kWriterFlag) == 0) continue;
        shard.RejectWaiters(*lock);
        lock->MarkFollowersTentative();
      }
    }
    EraseCompactSet(shard, set);
    for (RowLock* lock : locks) {
      shard.GrantWaiters(*lock);
      shard.DeleteLockIfUnused(*lock);
    }
  }
}

void RowTable::RaiseWriteBounds(LogIndex index) {
  for (RowShard& shard : shards_) {
    const ShardGuard guard(shard);
    shard.cache.RaiseWriteBounds(index);
  }
}

Status RowTable::ExportCompactLocks(const LockOwner& owner,
                                    absl::FunctionRef<Status(std::span<const uint64_t>)> consume) {
  std::vector<uint64_t> locks;
  for (RowShard& shard : shards_) {
    {
      const ShardGuard guard(shard);
      const auto set = FindCompactSet(shard.compact_sets, owner);
      if (set == shard.compact_sets.end()) continue;
      locks.assign(set->locks.begin(), set->locks.end());
    }
    RETURN_IF_ERROR(consume(locks));
    YieldIfTimeSliceExpired();
  }
  return {};
}

void RowTable::ExportCompactAdvisoryLocks(const LockOwner& owner,
                                          std::vector<ExportedRowLock>& locks) {
  for (RowShard& shard : shards_) {
    YieldIfTimeSliceExpired();
    const ShardGuard guard(shard);
    const auto set = FindCompactSet(shard.compact_sets, owner);
    if (set == shard.compact_sets.end()) continue;
    for (const std::string& key : set->advisory_keys) {
      if (const RowModeSet modes = set->GetModes(HashRowKey(key)); modes != 0)
        locks.push_back({key, GetStrongestMode(modes)});
    }
  }
}

}  // namespace tallydb
