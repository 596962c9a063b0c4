#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "engine/keyspace.h"
#include "transaction/connection.h"
#include "transaction/statement_waiter.h"

namespace tallydb {

// Iterates over a snapshot merged with the transaction's own writes. Must be destroyed before its
// StatementScope, and before the transaction ends or rolls back to a savepoint that precedes it.
// Writes after its creation are invisible to it. Yields the fiber and checks for interrupts.
class RowCursor {
 public:
  virtual ~RowCursor() = default;
  // Moves to the first or next row; returns false at the end of the range.
  virtual Result<bool> Advance() = 0;
  // Valid until the next Advance.
  std::string_view GetKey() const { return key_; }
  std::string_view GetValue() const { return value_; }
  // False if the row is that of the snapshot.
  virtual bool IsOwnWrite() const = 0;
  // Moves before the first row of another range of the same snapshot and own writes. If it returns
  // false, the caller needs a new cursor.
  virtual bool TryRestart(const KeyRange& range) = 0;

 protected:
  std::string_view key_;
  std::string_view value_;
};

enum class ReadScope : uint8_t {
  // The statement's snapshot, plus the writes of earlier statements of this transaction.
  kStatement,
  // A new snapshot that includes every commit whose locks this transaction has taken over, plus all
  // own writes, at any isolation level. For foreign key checks, DDL and the catalog.
  kLatest,
  // The statement's snapshot, plus all own writes. For the lookup of a foreign key's parent row,
  // which the caller then locks, so a Get that finds its key is no serializable read.
  kSnapshotAndAllWrites,
  // The statement's snapshot, without any own write.
  kSnapshotOnly,
  // As kSnapshotAndAllWrites, for a Scan that only selects a plan. It is no serializable read.
  kEstimate,
};

// Makes several kLatest reads see one state, such as those of an index entry and its row.
struct LatestState {
  std::shared_ptr<const ReadView> view;
  uint64_t write_limit = 0;
};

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

struct PrefetchedRow;
struct ReservationRequest;
class SequencedPrefix;

struct RowReservationRequest {
  std::string_view key;
  RemovalPosition read_position;  // As for LockAndFollowRow.
  const ReservationRequest* reservation = nullptr;
  bool expects_row = false;
  bool can_wait = true;
};

enum class ReserveOutcome : uint8_t {
  kReserved,
  kSkipped,  // The row fails the statement's conditions.
  kAbsent,
  kWrittenByStatement,
  kMustWait,            // Only without can_wait.
  kNeedsExclusiveLock,  // The caller must use LockRow and Put.
};

enum class NestedSnapshot : uint8_t {
  // For a volatile function or a trigger: sees every earlier write of the transaction and, at READ
  // COMMITTED, takes its own snapshot.
  kNewSnapshot,
  // For a stable function: sees exactly what the parent statement sees.
  kParentSnapshot,
};

// One statement of a connection: its snapshot, the own writes that it sees, and its timeouts. Every
// read, lock and write goes through one. Any number can be open, nested or interleaved, and an
// object can be reused after End. Methods that return a Status can suspend the calling fiber.
//
// Reads, row locks and writes require a Begin in the connection's open transaction. LockTable and
// advisory locks require only an open transaction. On a replica, locks and writes fail with
// kReadOnlySqlTransaction.
//
// The replies that are buffered while a statement is open, or before its End, wait for the reply
// barrier. EndSuccessfulWrite is the only exemption.
class StatementScope {
 public:
  explicit StatementScope(TransactionConnection& connection)
      : connection_(connection), waiter_(connection) {}
  StatementScope(const StatementScope&) = delete;
  ~StatementScope() { End(); }

  TransactionConnection& GetConnection() const { return connection_; }
  // Requires an open transaction.
  IsolationLevel GetIsolationLevel() const;

  // ---- Life cycle ----

  // Makes the earlier writes of the transaction visible to kStatement reads. READ COMMITTED takes a
  // new snapshot at the first snapshot read; the other levels use the transaction's. Can be called
  // again, also in a later transaction.
  Status Begin(const StatementOptions& options);
  // As Begin, with the timeouts of `parent`, which must live until this statement's End. A parent
  // that has no snapshot yet gets the first one that this statement takes.
  Status BeginNested(StatementScope& parent, NestedSnapshot snapshot);
  // Makes this statement, which has begun and read nothing, see what `other` sees.
  void CopyVisibility(const StatementScope& other) {
    progress_.snapshot = other.progress_.snapshot;
    progress_.prefix = other.progress_.prefix;
    // During a referential action, `other` also sees its own writes from before that action.
    const uint64_t limit = other.progress_.latest_write_limit;
    progress_.visible_write_count = limit != UINT64_MAX ? limit : other.GetVisibleWriteCount();
  }
  // Replaces the timeouts, for a portal that resumes or for a command that needs no Begin.
  void SetOptions(const StatementOptions& options) { waiter_.SetOptions(options); }
  const StatementOptions& GetOptions() const { return waiter_.GetOptions(); }
  // Releases the snapshot and clears the timeouts. Does nothing if the statement is not open.
  void End() {
    if (is_open_) Close(/*is_exempt=*/false);
  }
  // As End, for an INSERT, UPDATE or DELETE that has succeeded, or whose result columns were only
  // described. Its row count and RETURNING rows are tentative in any case, so they pass the reply
  // barrier if they reveal nothing else: the statement is not nested, has read no snapshot, and has
  // written every key that it tried to lock.
  void EndSuccessfulWrite();
  // Call for a read of anything but rows, which also denies that exemption.
  void RecordRevealedRead();

  // ---- Waits ----

  // Call once per row in loops that do not call a cursor. Costs about 2 ns; every 64th call checks
  // the deadline (kQueryCanceled) and yields the fiber if its time slice has expired.
  Status CheckInterrupts() { return waiter_.CheckInterrupts(); }
  StatementWaiter& GetWaiter() { return waiter_; }
  Status Sleep(Duration duration);
  // Waits until this node has published `index`, so that later statements see it. Fails with
  // kSerializationFailure if the transaction has a snapshot that lacks it.
  Status WaitForIndex(LogIndex index);

  // ---- Snapshot reads ----

  // Takes the snapshot now, if the statement has none. Instead of waiting for the publication of
  // its dependencies, a nested statement reads a SequencedPrefix if one is available.
  Status TakeSnapshot();
  // Returns null until the statement has a snapshot. Of a SequencedPrefix, returns the published
  // part.
  const ReadView* FindSnapshot() const { return progress_.snapshot.get(); }
  // Returns the log index of the statement's snapshot, which the call takes.
  Result<LogIndex> GetSnapshotIndex();
  // Returns what a kLatest read would see now.
  Result<LatestState> PinLatestState();
  // Returns whether the key exists, and replaces `value` if it does. With kLatest, these two read
  // `pinned_state` unless it is null.
  Result<bool> Get(std::string_view key, std::string& value,
                   ReadScope scope = ReadScope::kStatement,
                   const LatestState* pinned_state = nullptr);
  Result<std::unique_ptr<RowCursor>> Scan(KeyRange range, ScanDirection direction,
                                          ReadScope scope = ReadScope::kStatement,
                                          const LatestState* pinned_state = nullptr);
  // Does a kStatement Get for some of `rows`, in parallel. The caller reads the others itself.
  Status PrefetchRows(std::span<PrefetchedRow> rows);
  // Makes kLatest reads omit the writes that follow the first `write_count` of the transaction.
  void SetLatestWriteLimit(uint64_t write_count) { progress_.latest_write_limit = write_count; }
  // Returns the newest published state, for a read that is independent of the snapshot.
  Result<std::shared_ptr<const ReadView>> ReadLatestView();

  // On a primary, waits for one confirmation of its epoch that has started after this statement.
  Status ConfirmEpochOnce();

  // A key is reused if the transaction's snapshot has it, another transaction has deleted it since,
  // and this one has inserted it again. As in PostgreSQL, the row of the snapshot stays visible:
  // Scan returns it before the own row. Get returns only the own one. Insert marks its key itself.
  Status MarkKeyAsReused(std::string_view key);
  bool HasReusedKeys() const { return connection_.GetTransaction().HasReusedKeys(); }
  Result<bool> IsKeyReused(std::string_view key) const {
    return connection_.GetTransaction().IsKeyReused(key);
  }

  // ---- Catalog ----

  // Returns a value that changes whenever the published content of kCatalogKeyspace does. On a
  // primary at READ COMMITTED, it describes the newest state until the statement has a snapshot.
  // Otherwise it describes that snapshot, which the call takes.
  Result<LogIndex> GetCatalogVersion();
  // Scans the committed rows of kCatalogKeyspace in the state that GetCatalogVersion (kStatement)
  // or the connection's GetLatestCatalogVersion (kLatest, which needs no transaction) describes,
  // and sets `version` to the version that it scans. Records no serializable read.
  Result<std::unique_ptr<RowCursor>> ScanCatalog(ReadScope scope, LogIndex& version);

  // ---- Locks and writes ----

  // Modes up to kRowExclusive touch no shared cache line. A stronger mode returns after every
  // earlier commit is published, lasts until publication, and while it waits delays other requests
  // only briefly. On a replica kAccessShare succeeds without a lock.
  Status LockTable(uint32_t table_id, TableLockMode mode,
                   WaitPolicy wait_policy = WaitPolicy::kWait);
  // These two require a primary. The second releases the table locks that were acquired since the
  // first returned `retained_count`, none of which may have been used.
  size_t GetTableLockCount() const;
  void ReleaseUnusedTableLocks(size_t retained_count);
  // Waits until the transactions whose locks on the table conflict with `mode` have ended, with
  // their commits published. Unlike a lock request, it neither delays nor awaits those that begin
  // later. It stops waiting for a prepared transaction once `try_exempt` has returned true for its
  // gid.
  Status WaitForEarlierHolders(uint32_t table_id, TableLockMode mode,
                               absl::FunctionRef<Result<bool>(std::string_view gid)> try_exempt);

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
  // Returns the position of the statement's snapshot, which the call takes.
  Result<RemovalPosition> GetSnapshotPosition();
  // Returns the position that a snapshot would have at least, for a LockAndFollowRow without one.
  RemovalPosition GetNewestKnownPosition() const;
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
  // Counts and returns the kSerializationFailure for a row that has changed since the snapshot.
  Status ReportConcurrentWrite(bool is_present);

  // The number of writes of the transaction.
  uint64_t GetWriteCount() const;
  uint64_t GetVisibleWriteCount() const { return progress_.visible_write_count; }
  // True if the transaction has written `key` since GetWriteCount returned `write_count`.
  Result<bool> IsWrittenSince(std::string_view key, uint64_t write_count);
  // The same for a deletion, even if an insertion of `key` has followed it.
  Result<bool> IsDeletedSince(std::string_view key, uint64_t write_count);
  // After kWrittenByStatement or kDeletedByStatement: true if the newest write of `key` is that of
  // a nested or later statement.
  Result<bool> IsWrittenByLaterStatement(std::string_view key);
  // Releases the lock that the immediately preceding request acquired, if it acquired one on `key`,
  // for a row that fails the statement's filter. Does nothing if the transaction has locked or
  // written since.
  void UndoLastRowLock(std::string_view key);
  // See RowLockRequest::is_tentative.
  void EndTentativeLock();
  // Under the same conditions, keeps that lock as if it had been requested with is_lock_only.
  void KeepLastRowLockWithoutWrite(std::string_view key);
  // Raises the lock on `key` to kUpdate if that needs no wait. Otherwise acts as UndoLastRowLock,
  // and returns false.
  Result<bool> UpgradeOrUndoLastRowLock(std::string_view key);
  size_t GetRowLockCount() const;
  // Releases the row locks that were acquired since GetRowLockCount returned `retained_count`.
  // Requires that the transaction has written nothing since.
  void ReleaseUnwrittenRowLocks(size_t retained_count);
  // Call when a row leaves its primary key `key`. `new_key` is empty if it is deleted.
  void RecordRowRemoval(std::string_view key, std::string_view new_key);

  // Locks `key` and writes it if it is absent. Returns false, without the lock, for a duplicate
  // key. `is_primary_key` is true in a keyspace for which RecordRowRemoval is called.
  Result<bool> Insert(std::string_view key, std::string_view value, bool is_primary_key = false);
  // These require a kNoKeyUpdate or kUpdate lock on `key`, except in a keyspace whose keys are
  // never passed to Get, LockRow or Insert (a non-unique index, which the row's lock protects).
  Status Put(std::string_view key, std::string_view value);
  Status Delete(std::string_view key);
  // Declares that `keyspace` has no committed row, and that no other transaction uses it before
  // this one ends. Insert then takes no lock in it, and the transaction size limit excludes it.
  Status DeclarePrivateKeyspace(KeyspaceId keyspace);
  // As Put, without a lock and outside the size limit, for a new key that other transactions can
  // find only by a scan of their snapshot. The transaction then commits as a large write.
  Status PutUnreachableRow(std::string_view key, std::string_view value);
  // Deletes the keyspace at commit, own writes to it included. Requires kAccessExclusive on its
  // table.
  Status DropKeyspace(KeyspaceId keyspace);

  // Writes a row by a reservation, which does not exclude other reservations. It waits until the
  // statement's outcome does not depend on the other holders. Then it sets `value` to the newest
  // version plus the own deltas, on which `run_statement` tests the conditions and constraints.
  Result<ReserveOutcome> ReserveRow(const RowReservationRequest& request, std::string& value,
                                    absl::FunctionRef<Result<bool>()> run_statement);

  // Returns false if `wait_policy` is not kWait and the lock is held. `name` is any byte string.
  Result<bool> AcquireAdvisoryLock(std::string_view name, bool is_shared, bool is_session_level,
                                   WaitPolicy wait_policy);

  // KeyspaceChecks::RunCheckOnce for the primary's epoch.
  Result<bool> CheckKeyspaceOnce(KeyspaceId keyspace, absl::FunctionRef<Result<bool>()> check);

  // For rows without a primary key.
  Result<uint64_t> GenerateUniqueId() { return connection_.GenerateUniqueId(); }

 private:
  struct RowRead;
  struct WriteRange {
    uint64_t begin;
    uint64_t end;
  };

  void RegisterWithReplyBarrier();
  void Close(bool is_exempt);
  // Starts a step of the statement: returns the transaction in which it began.
  Result<Transaction*> EnterTransaction();
  Result<bool> ReadCommittedRow(const ReadView& view, std::string_view key, std::string& value);
  void CacheCommittedRow(const ReadView& view, std::string_view key, std::string_view value);
  Result<bool> ReadSnapshotRow(std::string_view key, std::string& value);
  Result<bool> ReadLatestRow(std::string_view key, std::string& value,
                             const LatestState* pinned_state);
  Result<LockedRowState> LockRowVersion(std::string_view key, const RowLockRequest& request,
                                        std::string& value, RowRead& read);
  Result<LockedRowState> AcquireAndReadRow(Transaction& transaction, std::string_view key,
                                           const RowLockRequest& request, std::string& value,
                                           RowRead& read);
  Result<LockedRowState> LockKeyIfAbsent(std::string_view key, RowLockRequest request,
                                         std::string& value, RowRead& read);
  bool CanUndoLastRowLock(std::string_view key) const;
  uint64_t GetWriteLimit(ReadScope scope) const;
  Status AddWrite(const Mutation& mutation, bool is_limited = true);

  TransactionConnection& connection_;
  StatementWaiter waiter_;
  bool is_open_ = false;
  ReplyBarrier::Ticket barrier_ticket_ = 0;

  // Replaced by Begin and End.
  struct Progress {
    uint64_t transaction_number = 0;  // Zero unless the statement has begun.
    StatementScope* parent = nullptr;
    std::shared_ptr<const ReadView> snapshot;
    std::shared_ptr<const SequencedPrefix> prefix;  // Extends `snapshot`, or is null.
    uint64_t visible_write_count = 0;               // The writes that kStatement reads see.
    absl::InlinedVector<WriteRange, 1> own_writes;  // Write numbers; ascending.
    uint64_t latest_write_limit = UINT64_MAX;
    uint64_t engine_read_count = 0;
    bool is_epoch_confirmed = false;
    // The transaction's operation that acquired a row lock for this statement most recently.
    uint64_t undoable_operation_number = 0;
    uint64_t undoable_key_hash = 0;
    // These two decide whether EndSuccessfulWrite exempts the statement.
    bool has_revealed_read = false;
    absl::InlinedVector<uint64_t, 8> unwritten_key_hashes;
  };
  Progress progress_;
};

}  // namespace tallydb
