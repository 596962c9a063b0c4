// The reservations of RowTable: their grant, release and commit.

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "transaction/locks/row_shard.h"
#include "transaction/writes/change_list.h"

namespace tallydb {

bool RowTable::Reserve(ReservationAttempt& attempt, bool can_wait) {
  LockOwner& owner = *attempt.owner;
  const auto [lock, previous_modes] = owner.row_locks.back();
  owner.row_locks.pop_back();
  attempt.lock = lock;
  attempt.key_hash = lock->hash;
  RowShard& shard = GetShard(lock->hash);
  const ShardGuard guard(shard);
  const bool is_queued = !shard.TryDecide(*lock, attempt) && can_wait;
  if (is_queued) shard.AddUndecided(*lock, attempt);
  // A waiter that kept the increment lock would deadlock with a holder that needs an exclusive one.
  shard.ReduceModes(*lock, owner, previous_modes);
  return is_queued;
}

bool RowTable::PollReservation(ReservationAttempt& attempt, bool ends_wait) {
  if (attempt.is_decided.load(std::memory_order_acquire)) return true;
  RowShard& shard = GetShard(attempt.key_hash);
  const ShardGuard guard(shard);
  if (attempt.is_decided.load()) return true;
  RowLock& lock = *attempt.lock;
  if (!ends_wait && !shard.TryDecide(lock, attempt)) return false;
  attempt.is_decided.store(true);
  shard.RemoveUndecided(lock, attempt);
  shard.GrantWaiters(lock);
  shard.DeleteLockIfUnused(lock);
  return true;
}

void RowTable::RestoreReservation(LockOwner& owner, std::string key, Reservation reservation,
                                  size_t reserved_row_count, bool has_reduced_limit) {
  const uint64_t hash = HashRowKey(key);
  RowShard& shard = GetShard(hash);
  const ShardGuard guard(shard);
  RowLock& lock = shard.FindOrAddLock(key, hash);
  lock.GetSharedState().reservations.AddRestored(reservation, reserved_row_count,
                                                 has_reduced_limit);
  RowShard::SetReservationFlag(lock, owner, true);
  owner.reservations.push_back({std::move(key), &lock, std::move(reservation)});
}

void RowTable::ReplaceReservation(const LockOwner& owner, const HeldReservation& held,
                                  const Reservation* replacement, LogIndex dependency_index) {
  RowLock& lock = *held.lock;
  RowShard& shard = GetShard(lock.hash);
  const ShardGuard guard(shard);
  lock.entry->version.AddDependency(dependency_index);
  shard.ReplaceReservation(lock, owner, held.reservation, replacement);
}

void RowTable::ReleaseReservations(LockOwner& owner, size_t retained_count,
                                   LogIndex dependency_index) {
  auto& reservations = owner.reservations;
  for (; reservations.size() > retained_count; reservations.pop_back()) {
    const HeldReservation& held = reservations.back();
    ReplaceReservation(
        owner, held,
        held.previous_position ? &reservations[*held.previous_position].reservation : nullptr,
        dependency_index);
  }
}

void RowTable::RetainFinalReservations(LockOwner& owner) {
  for (HeldReservation& held : owner.reservations) {
    if (held.previous_position) owner.reservations[*held.previous_position].lock = nullptr;
    held.previous_position.reset();
  }
  std::erase_if(owner.reservations, [&](const HeldReservation& held) {
    if (held.lock && !held.is_final) ReplaceReservation(owner, held, nullptr, {});
    return !held.is_final;
  });
}

// The analysis cannot follow a set of mutexes that is chosen at run time.
Result<LogIndex> RowTable::CommitReservations(LockOwner& owner, const ColumnCodec& codec,
                                              std::string& mutation_list, std::string& change_list,
                                              absl::FunctionRef<Result<LogIndex>()> sequence)
    ABSL_NO_THREAD_SAFETY_ANALYSIS {
  absl::InlinedVector<RowShard*, 4> shards;
  for (const HeldReservation& held : owner.reservations)
    shards.push_back(&GetShard(held.lock->hash));
  std::ranges::sort(shards);
  shards.erase(std::unique(shards.begin(), shards.end()), shards.end());
  for (RowShard* shard : shards) shard->mutex.Lock();
  const absl::Cleanup unlock_shards = [&]() ABSL_NO_THREAD_SAFETY_ANALYSIS {
    for (RowShard* shard : shards) shard->UnlockAndSignal();
  };

  const size_t images_offset = mutation_list.size();
  const size_t listed_size_bytes = change_list.size();
  thread_local std::string image;
  for (const HeldReservation& held : owner.reservations) {
    const RowEntry& entry = *held.lock->entry;
    CHECK(entry.version.presence == RowPresence::kPresent, "a reserved row has presence {}",
          ToInteger(entry.version.presence));
    RETURN_IF_ERROR(ApplyReservation(codec, held.reservation, entry.GetValue(), image));
    AppendMutation(mutation_list, {MutationType::kPut, held.key, image});
    if (!change_list.empty())
      AppendReservedUpdate(change_list, GetKeyspace(held.key), entry.GetValue(), image);
  }
  // ReserveRow prevents this, unless the reservations precede the publication or release 0.4.0 has
  // prepared them. The commit must succeed, so its senders fail instead.
  constexpr size_t kMaximumListedRecordSizeBytes = 120 << 20;
  if (change_list.size() > listed_size_bytes &&
      mutation_list.size() + change_list.size() > kMaximumListedRecordSizeBytes)
    OmitReservedUpdates(change_list, listed_size_bytes);
  ASSIGN_OR_RETURN(const LogIndex index, sequence());

  ByteReader images(std::string_view(mutation_list).substr(images_offset));
  for (const HeldReservation& held : owner.reservations) {
    RowLock& lock = *held.lock;
    RowShard& shard = GetShard(lock.hash);
    shard.InstallVersion(lock, ReadMutation(images)->value, index);
    shard.ReplaceReservation(lock, owner, held.reservation, nullptr);
  }
  owner.reservations.clear();
  return index;
}

}  // namespace tallydb
