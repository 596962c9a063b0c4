#include "transaction/locks/row_table.h"

#include <algorithm>

#include "base/event_loop.h"
#include "transaction/locks/row_table_shard.h"

namespace tallydb {
namespace {

constexpr RowModeSet kKeyShareMode = ToModeSet(RowLockMode::kKeyShare);
constexpr RowModeSet kShareMode = ToModeSet(RowLockMode::kShare);
constexpr RowModeSet kUpdateMode = ToModeSet(RowLockMode::kUpdate);

// By the bit index of a mode.
constexpr std::array<RowModeSet, 6> kConflictingModes = {
    kUpdateMode,
    kWriteModes | kIncrementMode,
    kShareMode | kWriteModes | kIncrementMode,
    kKeyShareMode | kShareMode | kWriteModes | kIncrementMode,
    kShareMode | kWriteModes,
    kWriterFlag,
};

constexpr uint32_t kContendedCommitThreshold = 2;

// A handoff within one event loop needs no wakeup (journal/transaction-scheduling.md). Moves the
// first waiter of the calling loop to the front of a long queue, within limits that keep it fair.
void PreferLocalWaiter(RowLock& lock) {
  constexpr uint32_t kMinimumWaiterCount = 32;
  constexpr int kMaximumBypassCount = 16;
  constexpr int kMaximumSearchLength = 128;
  RowLockAttempt& first = lock.waiters.front();
  if (lock.waiter_counts[std::countr_zero(first.mode)] < kMinimumWaiterCount ||
      first.bypass_count == kMaximumBypassCount) {
    return;
  }
  const EventLoop* const loop = EventLoop::GetCurrent();
  int search_length = 0;
  for (RowLockAttempt& waiter : lock.waiters) {
    if (waiter.mode != first.mode || ++search_length > kMaximumSearchLength) return;
    if (waiter.loop != loop) continue;
    ++first.bypass_count;
    return lock.waiters.splice(lock.waiters.begin(), lock.waiters,
                               lock.waiters.iterator_to(waiter));
  }
}

void GrantAttempt(RowLock& lock, RowLockAttempt& attempt) {
  const RowModeSet modes = attempt.is_write ? attempt.mode | kWriterFlag : attempt.mode;
  if (RowLock::Holder* holder =
          attempt.previous_modes ? lock.FindHolder(*attempt.owner) : nullptr) {
    holder->modes |= modes;
  } else {
    lock.holders.push_back({attempt.owner, modes});
  }
}

void ReadVersion(const RowEntry& entry, RowLockAttempt& attempt) {
  attempt.version = entry.version;
  if (attempt.value && entry.version.presence == RowPresence::kPresent) {
    attempt.value->assign(entry.GetValue());
  }
}

void InstallVersion(RowCache& cache, RowLock& lock, std::optional<std::string_view> value,
                    LogIndex index) {
  lock.entry = &cache.SetValue(*lock.entry, value.value_or(std::string_view()));
  RowVersion& version = lock.entry->version;
  version.presence = value ? RowPresence::kPresent : RowPresence::kAbsent;
  version.write_index = index;
  version.is_write_index_exact = true;
  version.dependency_index = std::max(version.dependency_index, index);
  if (!lock.waiters.empty() || (lock.holders.size() > 1 && lock.HasIncrementHolder())) {
    lock.contended_commit_count = std::min(lock.contended_commit_count + 1, 1000U);
  }
}

// The waiters for a deleted row must skip it before an insertion of its key can delay them.
void PreferWaitersForRow(RowLock& lock) {
  if (lock.last_upgrade != nullptr) return;
  lock.waiters.sort([](const RowLockAttempt& left, const RowLockAttempt& right) {
    return !left.is_insertion && right.is_insertion;
  });
}

// True if a waiter that is not an upgrade is compatible with the holders.
bool HasGrantableMode(const RowLock& lock, bool includes_increments) {
  const RowModeSet held_modes = lock.GetHeldModes();
  for (size_t index = 0; index < kConflictingModes.size(); ++index) {
    if (1U << index == kIncrementMode && !includes_increments) continue;
    if (lock.waiter_counts[index] > 0 && (kConflictingModes[index] & held_modes) == 0) return true;
  }
  return false;
}

}  // namespace

bool RowTable::ShardGuard::IsBlocked(const RowLock& lock, const RowLockAttempt& attempt) const {
  const ConnectionId connection_id = attempt.owner->connection_id.load(std::memory_order_relaxed);
  return shard_.FindHolder(&lock, lock.hash, [&](const LockOwner& owner, RowModeSet modes) {
    return (modes & attempt.conflicting_modes) != 0 &&
           owner.connection_id.load(std::memory_order_relaxed) != connection_id;
  });
}

void RowTable::ShardGuard::AddWaiter(RowLock& lock, RowLockAttempt& attempt) {
  if (lock.waiters.empty()) shard_.locks_with_waiters.insert(&lock);
  if (!attempt.is_upgrade) {
    lock.waiters.push_back(attempt);
  } else if (lock.last_upgrade == nullptr || (attempt.previous_modes & kWriteModes) != 0) {
    lock.waiters.push_front(attempt);
    if (lock.last_upgrade == nullptr) lock.last_upgrade = &attempt;
  } else {
    lock.waiters.insert(std::next(lock.waiters.iterator_to(*lock.last_upgrade)), attempt);
    lock.last_upgrade = &attempt;
  }
  attempt.loop = EventLoop::GetCurrent();
  ++lock.waiter_counts[std::countr_zero(attempt.mode)];
}

void RowTable::ShardGuard::RemoveWaiter(RowLock& lock, RowLockAttempt& attempt) {
  const auto position = lock.waiters.iterator_to(attempt);
  if (lock.last_upgrade == &attempt) {
    lock.last_upgrade = position == lock.waiters.begin() ? nullptr : &*std::prev(position);
  }
  lock.waiters.erase(position);
  --lock.waiter_counts[std::countr_zero(attempt.mode)];
  if (lock.waiters.empty()) shard_.locks_with_waiters.erase(&lock);
}

void RowTable::ShardGuard::GrantWaiters(RowLock& lock) {
  if (!lock.waiters.empty() && lock.last_upgrade == nullptr &&
      (lock.GetHeldModes() & ~kKeyShareMode) == 0) {
    PreferLocalWaiter(lock);
  }
  // Increments are granted together: when the first of them reaches the front, or when the previous
  // ones have ended. A continuous stream of them would otherwise starve every other writer.
  bool is_granting_increments = !lock.HasIncrementHolder();
  for (auto iterator = lock.waiters.begin(); iterator != lock.waiters.end();) {
    const bool is_first = iterator == lock.waiters.begin();
    RowLockAttempt& attempt = *iterator++;
    const bool is_increment = attempt.mode == kIncrementMode;
    if ((is_increment && !is_first && !is_granting_increments) || IsBlocked(lock, attempt)) {
      // A writer blocks every upgrade but its own, which is first. Thousands can be queued.
      const bool can_grant_upgrade = attempt.is_upgrade && (lock.GetHeldModes() & kWriteModes) == 0;
      if (can_grant_upgrade || HasGrantableMode(lock, is_granting_increments)) continue;
      return;
    }
    is_granting_increments |= is_increment;
    RemoveWaiter(lock, attempt);
    GrantAttempt(lock, attempt);
    granted_connections_.push_back(*attempt.connection);
    attempt.is_granted.store(true, std::memory_order_release);
  }
}

RowTable::RowTable(const PublicationQueue& publications, size_t capacity_bytes)
    : publications_(publications),
      shard_bit_count_(std::clamp(static_cast<int>(std::bit_width(capacity_bytes >> 20)), 6, 12)),
      shard_capacity_bytes_(capacity_bytes >> shard_bit_count_),
      shards_(size_t{1} << shard_bit_count_) {
  for (Shard& shard : shards_) shard.cache.RaiseWriteBounds(publications.GetPublishedIndex());
}

RowTable::~RowTable() = default;

RowTable::Shard& RowTable::GetShard(uint64_t hash) {
  return shards_[hash >> (64 - shard_bit_count_)];
}

RowTable::Outcome RowTable::Acquire(RowLockAttempt& attempt) {
  const uint64_t hash = HashRowKey(attempt.key);
  Shard& shard = GetShard(hash);
  ShardGuard guard(shard);
  RowEntry* entry = shard.cache.FindEntry(attempt.key, hash);
  if (entry) {
    entry->is_worth_caching = entry->is_recently_used = true;
  } else {
    entry = &shard.cache.AddEntry(attempt.key, hash);
  }
  if (!entry->lock) entry->lock = new RowLock{.hash = hash, .entry = entry};
  RowLock& lock = *entry->lock;
  attempt.lock = &lock;
  ReadVersion(*entry, attempt);

  const ConnectionId connection_id = attempt.owner->connection_id.load(std::memory_order_relaxed);
  attempt.conflicting_modes = kConflictingModes[std::countr_zero(attempt.mode)];
  shard.FindHolder(&lock, hash, [&](const LockOwner& owner, RowModeSet modes) {
    attempt.was_held |= &owner == attempt.owner;
    attempt.is_upgrade |= (modes & attempt.conflicting_modes) != 0 &&
                          owner.connection_id.load(std::memory_order_relaxed) == connection_id;
    return false;
  });
  if (const RowLock::Holder* holder =
          attempt.was_held ? lock.FindHolder(*attempt.owner) : nullptr) {
    attempt.previous_modes = holder->modes;
    // The bit order of the four SQL modes is their order of strength.
    if ((holder->modes & (kIncrementMode - 1U)) >= attempt.mode &&
        (!attempt.is_write || (holder->modes & kWriterFlag) != 0)) {
      return Outcome::kGranted;
    }
  }
  // Holders of kIncrementMode that need the row exclusively take turns instead of deadlocking.
  if (attempt.previous_modes & kIncrementMode) attempt.conflicting_modes &= ~kIncrementMode;

  const RowPresence presence = entry->version.presence;
  const bool requires_row = attempt.requires_row && !attempt.was_held;
  Outcome outcome = Outcome::kBlocked;
  // A writer can be published before it installs its version.
  if (requires_row && presence == RowPresence::kAbsent && !shard.HasWriter(*entry)) {
    outcome = Outcome::kAbsent;
  } else if (!guard.IsBlocked(lock, attempt) &&
             (attempt.mode != kIncrementMode || attempt.is_upgrade || lock.waiters.empty() ||
              !lock.HasIncrementHolder())) {
    GrantAttempt(lock, attempt);
    attempt.owner->row_locks.push_back({&lock, attempt.previous_modes});
    return Outcome::kGranted;
  } else if (requires_row && presence != RowPresence::kPresent) {
    outcome = Outcome::kBlockedOnUnknownRow;
  } else if (attempt.can_wait) {
    guard.AddWaiter(lock, attempt);
    return Outcome::kQueued;
  }
  DeleteLockIfUnused(shard, lock);
  return outcome;
}

bool RowTable::FinishWait(RowLockAttempt& attempt) {
  RowLock& lock = *attempt.lock;
  ShardGuard guard(GetShard(lock.hash));
  if (attempt.is_granted.load()) {
    ReadVersion(*lock.entry, attempt);
    attempt.has_waiters = !lock.waiters.empty();
    attempt.owner->row_locks.push_back({&lock, attempt.previous_modes});
    return true;
  }
  guard.RemoveWaiter(lock, attempt);
  guard.GrantWaiters(lock);
  DeleteLockIfUnused(guard.GetShard(), lock);
  return false;
}

bool RowTable::HasWaiters(const LockOwner& owner) {
  constexpr size_t kMaximumLockCount = 16;
  const auto recent_locks =
      std::span(owner.row_locks).last(std::min(owner.row_locks.size(), kMaximumLockCount));
  return std::any_of(recent_locks.begin(), recent_locks.end(), [&](const HeldRowLock& held) {
    const ShardGuard guard(GetShard(held.lock->hash));
    return !held.lock->waiters.empty();
  });
}

void RowTable::FillVersion(RowLock& lock, LogIndex view_index,
                           std::optional<std::string_view> value) {
  Shard& shard = GetShard(lock.hash);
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
  Shard& shard = GetShard(hash);
  const ShardGuard guard(shard);
  RowEntry* entry = shard.cache.FindEntry(key, hash);
  // A writer can be published before it installs its version.
  // (CommitIncrement installs under the mutex that it sequences under.)
  if (!entry || entry->version.write_index > view_index || shard.HasWriter(*entry)) {
    return RowPresence::kUnknown;
  }
  entry->is_recently_used = true;
  if (entry->version.presence == RowPresence::kPresent) value.assign(entry->GetValue());
  return entry->version.presence;
}

void RowTable::CacheRow(std::string_view key, LogIndex view_index, std::string_view value) {
  const uint64_t hash = HashRowKey(key);
  Shard& shard = GetShard(hash);
  const ShardGuard guard(shard);
  if (shard.cache.GetWriteBound(key) > view_index || shard.cache.FindEntry(key, hash) ||
      shard.FindHolder(nullptr, hash, [](const LockOwner&, RowModeSet) { return true; })) {
    return;
  }
  RowEntry& entry = shard.cache.SetValue(shard.cache.AddEntry(key, hash, value.size()), value);
  entry.version.presence = RowPresence::kPresent;
  entry.is_worth_caching = true;
  shard.cache.RetireEntry(entry, publications_.GetPublishedIndex(), shard_capacity_bytes_);
}

void RowTable::SetHolderModes(ShardGuard& guard, RowLock& lock, LockOwner& owner,
                              RowModeSet modes) {
  RowLock::Holder* holder = lock.FindHolder(owner);
  holder->modes = modes;
  if (modes == 0) {
    *holder = lock.holders.back();
    lock.holders.pop_back();
  }
  if (!lock.waiters.empty()) guard.GrantWaiters(lock);
  DeleteLockIfUnused(guard.GetShard(), lock);
}

void RowTable::DeleteLockIfUnused(Shard& shard, RowLock& lock) {
  if (!lock.holders.empty() || !lock.waiters.empty()) return;
  RowEntry& entry = *lock.entry;
  delete std::exchange(entry.lock, nullptr);
  shard.cache.RetireEntry(entry, publications_.GetPublishedIndex(), shard_capacity_bytes_);
}

void RowTable::ReleaseLocks(LockOwner& owner, size_t retained_count, LogIndex dependency_index) {
  while (!owner.row_locks.empty() &&
         owner.compacted_lock_count + owner.row_locks.size() > retained_count) {
    const auto [lock, previous_modes] = owner.row_locks.back();
    owner.row_locks.pop_back();
    ShardGuard guard(GetShard(lock->hash));
    LogIndex& entry_dependency_index = lock->entry->version.dependency_index;
    entry_dependency_index = std::max(entry_dependency_index, dependency_index);
    SetHolderModes(guard, *lock, owner, previous_modes);
  }
}

void RowTable::UndoLastWriterFlag(LockOwner& owner) {
  const auto [lock, previous_modes] = owner.row_locks.back();
  ShardGuard guard(GetShard(lock->hash));
  SetHolderModes(guard, *lock, owner,
                 (lock->FindHolder(owner)->modes & ~kWriterFlag) | previous_modes);
}

void RowTable::CommitAndRelease(LockOwner& owner, std::span<const Mutation> mutations,
                                LogIndex index) {
  // Applications lock their busiest row last, so release in reverse order.
  for (auto held = owner.row_locks.rbegin(); held != owner.row_locks.rend(); ++held) {
    if (held->previous_modes != 0) continue;
    RowLock& lock = *held->lock;
    ShardGuard guard(GetShard(lock.hash));
    const std::string_view key = lock.entry->GetKey();
    const auto mutation = std::partition_point(
        mutations.begin(), mutations.end(), [&](const Mutation& other) { return other.key < key; });
    if (mutation != mutations.end() && mutation->key == key) {
      const bool is_put = mutation->type == MutationType::kPut;
      InstallVersion(guard.GetShard().cache, lock,
                     is_put ? std::optional(mutation->value) : std::nullopt, index);
      if (!is_put) PreferWaitersForRow(lock);
    } else {
      LogIndex& dependency_index = lock.entry->version.dependency_index;
      dependency_index = std::max(dependency_index, index);
    }
    SetHolderModes(guard, lock, owner, 0);
  }
  owner.row_locks.clear();
}

bool RowTable::IsContended(std::string_view key) {
  const uint64_t hash = HashRowKey(key);
  Shard& shard = GetShard(hash);
  const ShardGuard guard(shard);
  const RowEntry* entry = shard.cache.FindEntry(key, hash);
  return entry && entry->lock && entry->lock->contended_commit_count >= kContendedCommitThreshold &&
         entry->version.presence == RowPresence::kPresent;
}

void RowTable::CommitIncrement(LockOwner& owner, const std::string& new_value,
                               IncrementSequencer sequence) {
  RowLock& lock = *owner.row_locks.back().lock;
  Shard& shard = GetShard(lock.hash);
  ShardGuard guard(shard);
  const RowEntry& entry = *lock.entry;
  if (shard.HasWriter(entry) || entry.version.presence != RowPresence::kPresent) return;
  if (const auto index = sequence(entry.GetValue(), entry.version.dependency_index)) {
    InstallVersion(shard.cache, lock, new_value, *index);
    SetHolderModes(guard, lock, owner, owner.row_locks.back().previous_modes);
    owner.row_locks.pop_back();
  }
}

std::vector<ExportedRowLock> RowTable::ExportLocks(const LockOwner& owner) {
  std::vector<ExportedRowLock> locks;
  locks.reserve(owner.row_locks.size());
  for (const auto [lock, previous_modes] : owner.row_locks) {
    if (previous_modes != 0) continue;
    const ShardGuard guard(GetShard(lock->hash));
    locks.push_back(
        {std::string(lock->entry->GetKey()), GetStrongestMode(lock->FindHolder(owner)->modes)});
  }
  return locks;
}

std::vector<LockHolderInfo> RowTable::ListBlockers(ConnectionId connection_id, std::string_view key,
                                                   RowModeSet conflicting_modes) {
  const uint64_t hash = HashRowKey(key);
  Shard& shard = GetShard(hash);
  const ShardGuard guard(shard);
  const RowEntry* entry = shard.cache.FindEntry(key, hash);
  std::vector<LockHolderInfo> blockers;
  shard.FindHolder(
      entry ? entry->lock : nullptr, hash, [&](const LockOwner& owner, RowModeSet modes) {
        if ((modes & conflicting_modes) != 0 && owner.connection_id.load() != connection_id) {
          blockers.push_back(owner.GetInfo());
        }
        return false;
      });
  return blockers;
}

void RowTable::EraseUnlockedEntries() {
  for (Shard& shard : shards_) {
    const ShardGuard guard(shard);
    shard.cache.EraseUnlockedEntries();
  }
}

size_t RowTable::GetSizeBytes() {
  size_t size_bytes = 0;
  for (Shard& shard : shards_) {
    const ShardGuard guard(shard);
    size_bytes += shard.cache.GetSizeBytes();
  }
  return size_bytes;
}

}  // namespace tallydb
