#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <boost/intrusive/list_hook.hpp>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/group_format.h"
#include "engine/mutation.h"
#include "transaction/barrier/publication_queue.h"
#include "transaction/connection_registry.h"
#include "transaction/escrow/row_reservations.h"
#include "transaction/locks/lock_owner.h"
#include "transaction/locks/row_cache.h"

namespace tallydb {

class RowShard;

// One request for a row lock. Lives on the requester's stack.
struct RowLockAttempt : boost::intrusive::list_base_hook<> {
  enum class Outcome : uint8_t {
    kGranted,
    kQueued,
    kBlocked,
    kAbsent,
    kBlockedOnUnknownRow,
    kRejected,
    kHolderInTransition,  // Repeat the request after `transition` has arrived.
  };

  bool IsUpgrade() const { return (connection_modes & conflicting_modes) != 0; }
  // Returns the flags that the grant adds to `mode`.
  RowModeSet GetWriteFlags() const {
    if (!is_write) return 0;
    const bool has_update_lock = ((connection_modes | mode) & ToModeSet(RowLockMode::kUpdate)) != 0;
    return kWriterFlag | (has_update_lock ? kKeyWriteFlag : kNonKeyWriteFlag);
  }

  // Inputs.
  LockOwner* owner = nullptr;
  const std::shared_ptr<SharedConnection>* connection = nullptr;  // Signaled at the grant.
  std::span<const LockOwner* const> other_owners;  // Of the connection, for an advisory lock.
  std::string_view key;
  RowModeSet mode = 0;        // Exactly one bit.
  bool is_write = false;      // The grant includes kWriterFlag.
  bool is_insertion = false;  // The owner keeps the lock if the key is absent.
  bool is_tentative = false;  // See LockTransitions.
  bool follows_row = false;   // The owner undoes the lock if another row has taken the key.
  bool can_wait = true;
  LogIndex observed_index{};  // The connection cannot have observed a later log entry.
  // Return kAbsent for a row known to be absent, and kBlockedOnUnknownRow instead of waiting for a
  // row that may be absent.
  bool requires_row = false;
  std::string* value = nullptr;  // Optional; receives the newest value.
  bool is_rejectable = false;    // The commit of a new version ends the wait with kRejected.
  // Return kRejected instead of waiting for a row that a later entry is known to have written.
  LogIndex maximum_write_index{UINT64_MAX};

  // Outputs.
  RowLock* lock = nullptr;
  RowVersion version;
  std::shared_ptr<TransitionNotification> transition;
  RowModeSet conflicting_modes = 0;
  RowModeSet previous_modes = 0;
  RowModeSet connection_modes = 0;  // Of `owner` and `other_owners`, before the request.
  RowModeSet other_modes = 0;       // Of the other holders, after kBlocked.
  bool was_held = false;     // The owner already had a lock on the key, so it may have written it.
  bool has_waiters = false;  // Set by FinishWait.
  std::atomic<bool> is_granted = false;
  std::atomic<bool> is_rejected = false;  // If so, `lock` can have been deleted.

  // While queued.
  using LoopHook = boost::intrusive::list_member_hook<
      boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
  LoopHook loop_hook;
  uint64_t key_hash = 0;
  int bypass_count = 0;  // The grants to later waiters while this was the first.
};

// One request for a reservation. Lives on the requester's stack.
struct ReservationAttempt : boost::intrusive::list_base_hook<> {
  // Inputs.
  LockOwner* owner = nullptr;
  const std::shared_ptr<SharedConnection>* connection = nullptr;  // Signaled at the decision.
  const ColumnCodec* codec = nullptr;
  const ReservationRequest* request = nullptr;
  const Reservation* held = nullptr;  // The owner's earlier reservation of the row, if any.
  size_t growth_limit_bytes = kRowGrowthLimitBytes;

  // Outputs.
  ReservationDecision decision = ReservationDecision::kUndecided;
  RowLock* lock = nullptr;
  Reservation* combined = nullptr;  // With kGranted, it has replaced `held`.
  std::string* value = nullptr;     // The version that the decision is based on.
  LogIndex dependency_index{};

  // While queued.
  uint64_t key_hash = 0;
  MonotonicTime start_time;
  std::atomic<bool> is_decided = false;
};

struct ExportedRowLock {
  std::string key;
  RowLockMode mode;
};

// The row locks of a primary, with the newest version of each recently locked key. Thread-safe; a
// given owner is used by one thread at a time.
//
// A request is granted as soon as no holder conflicts with it, except during a PriorityWindow. A
// release hands the lock to the first waiter or, in a long queue, to one near the front.
class RowTable {
 public:
  using Outcome = RowLockAttempt::Outcome;
  static constexpr size_t kMaximumCachedRowSizeBytes = 2048;  // For callers of CacheRow.

  RowTable(const PublicationQueue& publications, const Clock& clock, size_t capacity_bytes);
  ~RowTable();

  // After kGranted, attempt.version is set. A new or stronger lock is appended to owner.row_locks.
  Outcome Acquire(RowLockAttempt& attempt);
  // Ends the wait of a queued attempt. Returns whether it was granted, with Acquire's effects.
  bool FinishWait(RowLockAttempt& attempt);
  // Returns whether a queued attempt is granted, which it can be after a PriorityWindow.
  // Requires that it is not rejectable.
  bool PollWait(RowLockAttempt& attempt);
  // True if a request waits for one of the most recent row locks of `owner`.
  bool HasWaiters(const LockOwner& owner);
  // Caches what the engine held at `view_index` for a locked key of unknown presence.
  void FillVersion(RowLock& lock, LogIndex view_index, std::optional<std::string_view> value);

  // Returns the cached state of `key` if it is the state at `view_index`, and otherwise kUnknown.
  RowPresence ReadAtIndex(std::string_view key, LogIndex view_index, std::string& value);
  // Caches the row that a snapshot read has found at `view_index`, unless `key` has an entry or can
  // have a later version. Every writer of `key` must lock it.
  void CacheRow(std::string_view key, LogIndex view_index, std::string_view value);
  // True if more rows would soon cause evictions. Keys are hashed, so one shard stands for all.
  bool IsNearlyFull();

  // Undoes the acquisitions of `owner` after its first `retained_count`, except compacted ones.
  // Later lockers of those keys depend on `dependency_index`.
  void ReleaseLocks(LockOwner& owner, size_t retained_count, LogIndex dependency_index = {});
  // Removes the kWriterFlag that the last acquisition of `owner` has added, if any.
  void UndoLastWriterFlag(LockOwner& owner);
  // Installs `mutations` (ordered by key), sequenced at `index`, as pending versions and releases
  // every lock of `owner`, which must have no compact lock.
  void CommitAndRelease(LockOwner& owner, std::span<const Mutation> mutations, LogIndex index);

  // Undoes the owner's last acquisition, which must be kIncrementMode, and tests the reservation on
  // that row. Returns true if the attempt is queued. After kGranted, the caller appends it to
  // owner.reservations.
  bool Reserve(ReservationAttempt& attempt, bool can_wait);
  // Returns true if a queued attempt has left the queue, which `ends_wait` forces.
  bool PollReservation(ReservationAttempt& attempt, bool ends_wait);
  void RestoreReservation(LockOwner& owner, std::string key, Reservation reservation,
                          size_t reserved_row_count, bool has_reduced_limit);
  // Undoes the reservations of `owner` after its first `retained_count`.
  void ReleaseReservations(LockOwner& owner, size_t retained_count, LogIndex dependency_index = {});
  // Keeps the reservations with is_final, which must be the last of their rows, and releases the
  // other rows. No savepoint is valid afterwards.
  void RetainFinalReservations(LockOwner& owner);
  // Appends the images of the reserved rows to `mutation_list` and calls `sequence`, while no other
  // transaction can change them. On success, installs the images and releases the reservations.
  Result<LogIndex> CommitReservations(LockOwner& owner, const ColumnCodec& codec,
                                      std::string& mutation_list, std::string& change_list,
                                      absl::FunctionRef<Result<LogIndex>()> sequence);

  // Replaces owner.row_locks by compact locks: a key's hash with the mode in its low bits.
  void CompactLocks(LockOwner& owner);
  // Returns true if a compact lock of `owner` covers a write of `key` under kUpdate.
  bool HasCompactKeyWrite(const LockOwner& owner, std::string_view key);
  // Declares that outside `keyspaces`, each such write of an existing row is a deletion.
  void RestrictKeyWrites(const LockOwner& owner, RowCache::KeyspaceFilter keyspaces);
  // Undoes the compacted acquisitions of `owner` after its first `retained_count`, which it had at
  // a savepoint. Call it after ReleaseLocks.
  void UndoCompactLocks(LockOwner& owner, size_t retained_count);
  // `written_index` is the published entry that applied the owner's writes, if it committed; the
  // call then yields the fiber between shards.
  void ReleaseCompactLocks(LockOwner& owner, std::optional<LogIndex> written_index);
  // Declares that any key without an entry can have been written at the published `index`.
  void RaiseWriteBounds(LogIndex index);
  // Calls `consume` with the compact locks of one shard after another, without a mutex held.
  Status ExportCompactLocks(const LockOwner& owner,
                            absl::FunctionRef<Status(std::span<const uint64_t>)> consume);
  // Can run concurrently for one owner. The caller adds to LockOwner::compacted_lock_count.
  void RestoreCompactLocks(LockOwner& owner, std::span<const uint64_t> compact_locks,
                           GroupFormat format);
  void RestoreCompactAdvisoryLock(LockOwner& owner, const ExportedRowLock& lock);
  // A key that occurs twice was written under its first mode.
  std::vector<ExportedRowLock> ExportLocks(const LockOwner& owner);
  // Adds the compact advisory locks of `owner`, whose keys ExportCompactLocks omits, to `locks`.
  void ExportCompactAdvisoryLocks(const LockOwner& owner, std::vector<ExportedRowLock>& locks);

  // Returns the holders that a request waits for now. As in PostgreSQL, it waits for the holders of
  // a row in turn. It waits at once for all reservations, and all holders of an advisory lock.
  std::vector<LockHolderInfo> ListBlockers(ConnectionId connection_id, std::string_view key,
                                           RowModeSet conflicting_modes, PreparedBlockers prepared);
  // Reads every entry of one shard after another. Of the compact locks, visits only advisory ones.
  void VisitHolders(
      std::string_view key_prefix,
      absl::FunctionRef<void(std::string_view key, const LockOwner&, RowModeSet)> visit);

  void EraseUnlockedEntries();
  // Evicts the published, unlocked rows that exceed `capacity_bytes`.
  void SetCapacity(size_t capacity_bytes);
  size_t GetSizeBytes();

 private:
  RowShard& GetShard(uint64_t hash);
  void ReplaceReservation(const LockOwner& owner, const HeldReservation& held,
                          const Reservation* replacement, LogIndex dependency_index);

  const int shard_bit_count_;
  std::vector<RowShard> shards_;
  // By shard. Read without its mutex, so that the cache misses of a shard and a slot overlap.
  std::vector<std::atomic<RowEntryTable::SlotLocator>> slot_locators_;
};

}  // namespace tallydb
