#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <atomic>
#include <string>
#include <vector>

#include "base/mutex.h"
#include "transaction/escrow/reservation.h"
#include "transaction/locks/lock_transitions.h"
#include "transaction/locks/removal_history.h"
#include "transaction/types.h"

namespace tallydb {

struct RowLock;

// A set of row lock modes: one bit for each RowLockMode, and those below.
using RowModeSet = uint16_t;

constexpr RowModeSet ToModeSet(RowLockMode mode) { return 1U << static_cast<unsigned>(mode); }

// Held while a reservation is tested. Conflicts with the modes that kNoKeyUpdate conflicts with.
inline constexpr RowModeSet kIncrementMode = 1U << 4;
// Waits only for holders that have kWriterFlag, and blocks no other request.
inline constexpr RowModeSet kProbeMode = 1U << 5;
// Accompanies one of kWriteModes if its holder writes the key, and does not only lock it.
inline constexpr RowModeSet kWriterFlag = 1U << 6;
// Marks a holder with a reservation, and blocks the requests that kIncrementMode blocks.
inline constexpr RowModeSet kReservationFlag = 1U << 7;
// One of these accompanies kWriterFlag for each write. As in PostgreSQL, any write by a holder of
// kUpdate is a key write, whichever columns it changes.
inline constexpr RowModeSet kKeyWriteFlag = 1U << 8;
inline constexpr RowModeSet kNonKeyWriteFlag = 1U << 9;
inline constexpr RowModeSet kWriteFlags = kWriterFlag | kKeyWriteFlag | kNonKeyWriteFlag;
inline constexpr RowModeSet kWriteModes =
    ToModeSet(RowLockMode::kNoKeyUpdate) | ToModeSet(RowLockMode::kUpdate);

// Returns the modes of other holders that block a request for `mode`.
RowModeSet GetConflictingRowModes(RowModeSet mode);

// One acquisition or upgrade, in the order of acquisition.
struct HeldRowLock {
  RowLock* lock = nullptr;
  RowModeSet previous_modes = 0;
};

// The state of one row's reservation after one statement.
struct HeldReservation {
  std::string key;
  RowLock* lock = nullptr;
  Reservation reservation;
  uint64_t write_number = 0;                // Of its kReservationWrite in the write set.
  std::optional<size_t> previous_position;  // Of the row's previous state in the same list.
  size_t total_size_bytes = 0;              // Of the rows of this and the earlier reservations.
  bool is_final = false;                    // The commit writes it.
};

struct HeldTableLock {
  uint32_t table_id = 0;
  TableLockMode mode = TableLockMode::kAccessShare;
  bool survives_savepoint_rollback = false;
};

// Which prepared transactions a list of blockers contains. kSome means at least one, if there is
// any.
enum class PreparedBlockers : uint8_t { kNone, kSome, kAll };

// Holds locks for a transaction or a session. Owners of one connection never conflict. A prepare
// detaches the owner from its connection.
struct LockOwner {
  explicit LockOwner(ConnectionId id) : connection_id(id) {}

  // Requires that the caller keeps the owner alive, by holding the mutex of one of its locks.
  LockHolderInfo GetInfo() const {
    const ConnectionId id = connection_id.load();
    return {id, id == 0 ? gid : std::string()};
  }

  // Counts every acquisition and upgrade, compacted or not.
  size_t GetRowLockCount() const { return compacted_lock_count + row_locks.size(); }

  void DetachFromConnection(std::string_view prepared_gid) {
    gid = prepared_gid;
    connection_id.store(0);
  }

  std::atomic<ConnectionId> connection_id;
  // When its transaction began, or its session lock was requested. Restored owners are the oldest.
  std::atomic<MonotonicTime> start_time = MonotonicTime::min();
  // Orders the holders of a row, as the transaction id does in PostgreSQL.
  std::atomic<MonotonicTime> first_row_lock_time = MonotonicTime::min();
  std::string gid;  // Immutable once connection_id is 0.
  mutable LockTransitions transitions;

  // Accessed only by the owner's current user.
  std::vector<HeldRowLock> row_locks;
  size_t compacted_lock_count = 0;  // The acquisitions that have left row_locks.
  // Undoes the most recent of those acquisitions; see row_table_compact.cc.
  std::vector<uint64_t> compact_undo_log;
  bool has_savepoint = false;  // Otherwise no undo log is written.
  // It has written keys that no other transaction can reach before the commit is published.
  bool has_unlocked_writes = false;
  // The keyspaces in which a compact lock can cover a write of an existing row under kUpdate.
  absl::flat_hash_set<KeyspaceId> key_write_keyspace_ids;
  RemovalList removals;
  std::vector<HeldReservation> reservations;  // Ordered by write_number.
  bool has_unwritten_reservation = false;     // The last one is not yet in the write set.

  // Other threads read table_locks with table_lock_mutex; the owner's user writes it with the
  // mutex.
  Mutex table_lock_mutex;
  absl::InlinedVector<HeldTableLock, 4> table_locks;
};

}  // namespace tallydb
