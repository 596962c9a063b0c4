#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "transaction/connection.h"
#include "transaction/statement_waiter.h"

namespace tallydb {

class StatementScope;

struct RowLockRequest {
  RowLockMode mode = RowLockMode::kNoKeyUpdate;
  WaitPolicy wait_policy = WaitPolicy::kWait;
  // False: an absent row is neither waited for nor left locked (UPDATE, DELETE, FOR UPDATE).
  // True: the key is locked in any case (INSERT, ON CONFLICT).
  bool lock_absent_key = false;
  // Above READ COMMITTED, fail with kSerializationFailure if a row of the snapshot has been updated
  // or deleted, and treat a row that the snapshot lacks as absent. False returns the newest version
  // at every isolation level.
  bool check_snapshot = true;
  // With check_snapshot, fail instead if the newest version is a row that the snapshot lacks, and
  // accept a deletion. lock_absent_key implies it.
  bool rejects_new_row = false;
  // The caller has seen the row, so the holder of the key is waited for even if it seems absent.
  bool expects_row = false;
  // The caller will not write the row, so that ProbeRow need not wait for it.
  bool is_lock_only = false;
  // The presence of the key only lets the statement proceed to another read; see
  // EndSuccessfulWrite.
  bool is_precondition = false;
  // The caller tests the row, undoes the lock if it fails, and then calls EndTentativeLock. Until
  // then, the lock makes no other request skip the row or fail.
  bool is_tentative = false;
  // The caller can still call ReleaseUnwrittenRowLocks for earlier locks, so this request does not
  // compact them.
  bool keeps_locks_releasable = false;
  // Only for ReserveRow: the increment lock replaces `mode`.
  bool is_increment = false;
  // The row as a kStatement read of this statement has returned it. Saves reading it again if it
  // has not changed.
  std::optional<std::string_view> snapshot_value;
};

enum class LockedRowState : uint8_t {
  kPresent,
  kAbsent,
  kSkipped,  // Only with kSkipLocked. `value` is unchanged, or a version that can be outdated.
  // The key was written or deleted since this statement began; `value` is set for kWritten.
  kWrittenByStatement,
  kDeletedByStatement,
};

inline bool HasValue(LockedRowState state) {
  return state == LockedRowState::kPresent || state == LockedRowState::kWrittenByStatement;
}

// What other transactions have done to a row since a statement has read it.
struct RowChanges {
  bool is_rewritten = false;  // A commit is known to have written it, even with the same value.
  // A commit can have written it under a kUpdate lock. Exact while the row stays in the row cache.
  bool can_have_key_write = false;
  // With kSkipped: a holder has written it without a kUpdate lock.
  bool has_uncommitted_non_key_write = false;
};

// The row locks of a StatementScope, and the reads of the newest versions that they protect.
class StatementRowLocker {
 public:
  StatementRowLocker(StatementScope& statement, TransactionConnection& connection,
                     StatementWaiter& waiter)
      : statement_(statement), connection_(connection), waiter_(waiter) {}
  StatementRowLocker(const StatementRowLocker&) = delete;

  // Forgets the lock that can be undone, at the end of the statement.
  void Reset() { undoable_operation_number_ = undoable_key_hash_ = 0; }

  // Locks `key` and reads its newest version: an own write, a pending version or the engine's. At
  // READ COMMITTED it needs no snapshot. A lock failure is kLockNotAvailable or kDeadlockDetected.
  Result<LockedRowState> LockRow(std::string_view key, const RowLockRequest& request,
                                 std::string& value);
  // As LockRow, for the row that had `key` at `read_position`. Returns kAbsent if it has been
  // deleted, even if another row has the key now. If it has another key, READ COMMITTED locks it
  // there and sets `moved_key`, which is otherwise cleared. Fails with kSerializationFailure if
  // RemovalHistory cannot tell. `changes` is an optional output.
  Result<LockedRowState> LockAndFollowRow(std::string_view key, RemovalPosition read_position,
                                          RowLockRequest request, std::string& value,
                                          std::string& moved_key, RowChanges* changes = nullptr);
  // Reads the newest committed or own version of an index entry, and sets `read_position` to a
  // position at which it is current. Waits for no lock, and for a publication only if the key has a
  // writer.
  Result<bool> ReadNewestVersion(std::string_view key, std::string& value,
                                 RemovalPosition& read_position);
  // As LockRow, but waits only for a transaction that writes the key, and keeps no lock.
  Result<LockedRowState> ProbeRow(std::string_view key, const RowLockRequest& request,
                                  std::string& value);
  // Locks `key` for an insertion if it is absent. Otherwise it acts as ProbeRow.
  Result<LockedRowState> LockKeyIfAbsent(std::string_view key, const RowLockRequest& request,
                                         std::string& value);
  // The lock and the isolation checks of StatementScope::Insert. Returns false for a duplicate key.
  Result<bool> LockKeyForInsertion(const Transaction& transaction, std::string_view key,
                                   bool is_primary_key);
  // Counts and returns the kSerializationFailure for a row that has changed since the snapshot.
  Status ReportConcurrentWrite(bool is_present);

  // Releases the lock that the immediately preceding request acquired, if it acquired one on `key`,
  // for a row that fails the statement's filter. Does nothing if the transaction has locked or
  // written since.
  void UndoLastRowLock(std::string_view key);
  // See RowLockRequest::is_tentative.
  void EndTentativeLock();
  // Under the conditions of UndoLastRowLock, keeps that lock as if it had been requested with
  // is_lock_only.
  void KeepLastRowLockWithoutWrite(std::string_view key);
  // Raises the lock on `key` to kUpdate if that needs no wait. Otherwise acts as UndoLastRowLock,
  // and returns false.
  Result<bool> UpgradeOrUndoLastRowLock(std::string_view key);
  size_t GetRowLockCount() const;
  // Releases the row locks that were acquired since GetRowLockCount returned `retained_count`.
  // Requires that the transaction has written nothing since.
  void ReleaseUnwrittenRowLocks(size_t retained_count);

 private:
  struct RowRead;

  Result<LockedRowState> LockRowVersion(std::string_view key, const RowLockRequest& request,
                                        std::string& value, RowRead& read);
  Result<LockedRowState> AcquireAndReadRow(Transaction& transaction, std::string_view key,
                                           const RowLockRequest& request, std::string& value,
                                           RowRead& read);
  Result<LockedRowState> LockKeyIfAbsent(std::string_view key, RowLockRequest request,
                                         std::string& value, RowRead& read);
  bool CanUndoLastRowLock(std::string_view key) const;

  StatementScope& statement_;
  TransactionConnection& connection_;
  StatementWaiter& waiter_;
  // The transaction's operation that acquired a row lock for this statement most recently.
  uint64_t undoable_operation_number_ = 0;
  uint64_t undoable_key_hash_ = 0;
};

}  // namespace tallydb
