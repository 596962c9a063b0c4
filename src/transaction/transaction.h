#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "commit/commit_service.h"
#include "engine/keyspace.h"
#include "transaction/types.h"

namespace tallydb {

class TransactionManager;
struct TransactionState;

// Iterates over a snapshot merged with the transaction's own writes. Must be destroyed before the
// transaction ends or rolls back to a savepoint that precedes it. Writes after its creation are
// invisible to it. Yields the fiber and checks for interrupts as it advances.
class RowCursor {
 public:
  virtual ~RowCursor() = default;
  // Moves to the first or next row; returns false at the end of the range.
  virtual Result<bool> Advance() = 0;
  // Valid until the next Advance.
  virtual std::string_view GetKey() const = 0;
  virtual std::string_view GetValue() const = 0;
};

enum class ReadScope : uint8_t {
  // The statement's snapshot, plus the writes of earlier statements of this transaction.
  kStatement,
  // A new snapshot that includes every commit whose locks this transaction has taken over, plus all
  // own writes, at any isolation level. For foreign key checks, DDL and the catalog.
  kLatest,
};

struct RowLockRequest {
  RowLockMode mode = RowLockMode::kNoKeyUpdate;
  WaitPolicy wait_policy = WaitPolicy::kWait;
  // False: an absent row is neither waited for nor left locked (UPDATE, DELETE, FOR UPDATE).
  // True: the key is locked in any case (INSERT, ON CONFLICT).
  bool lock_absent_key = false;
  // Above READ COMMITTED, fail with kSerializationFailure if the row has changed since the snapshot
  // (for kKeyShare: if it was deleted), and treat a row that the snapshot lacks as absent unless
  // lock_absent_key is set. False returns the newest version at every isolation level.
  bool check_snapshot = true;
  // The row as a kStatement read of this statement has returned it. Saves reading it again if it
  // has not changed.
  std::optional<std::string_view> snapshot_value;
};

enum class LockedRowState : uint8_t {
  kPresent,
  kAbsent,
  kSkipped,  // Only with kSkipLocked.
  // The current statement has already written or deleted this key; `value` is set for kWritten.
  kWrittenByStatement,
  kDeletedByStatement,
};

// Computes a row's new value from its newest value; see Transaction::TryDeferUpdate.
class DeferredUpdate {
 public:
  virtual ~DeferredUpdate() = default;
  // Neither method may suspend or call the transaction.

  // Returns whether the update is so far from an overflow or a constraint violation on
  // `current_value` that concurrent updates with the same property cannot make it fail.
  virtual bool HasMargin(std::string_view current_value) = 0;
  virtual Status ComputeValue(std::string_view current_value, std::string& new_value) = 0;
};

struct StatementOptions {
  Duration lock_timeout{};  // Zero is unlimited.
  MonotonicTime deadline = kNoDeadline;
};

struct Savepoint {
  uint64_t write_count = 0;
  size_t row_lock_count = 0;
  size_t table_lock_count = 0;
  size_t dropped_keyspace_count = 0;
};

struct DecisionRequest {
  std::string_view gid;
  Decision decision = Decision::kCommit;
  std::string_view user;
  bool is_administrator = false;
};

enum class DecisionResult : uint8_t {
  kDecided,
  kAlreadyDecided,      // The same decision was made earlier; nothing was logged.
  kUnknownGidRejected,  // A rollback of an unknown gid stored an outcome; send a notice.
};

// The transactions of one connection, one after another. Methods that return a Status can suspend
// the calling fiber. Only Interrupt is thread-safe.
//
// After a step-down every operation of an open transaction fails with kConnectionFailure, and the
// connection must be closed. On a replica, locks and writes fail with kReadOnlySqlTransaction.
class Transaction {
 public:
  Transaction(TransactionManager& manager, ConnectionId connection_id);
  // Rolls back, and releases the session's advisory locks. Does not suspend.
  ~Transaction();

  TransactionManager& GetManager() const;

  // ---- Life cycle ----

  // Fails with kCannotConnectNow if the node is unavailable. Takes no snapshot.
  Status Begin(IsolationLevel isolation_level);
  bool IsActive() const;
  bool IsOnPrimary() const;
  // As IsOnPrimary, but between transactions it first attaches to a primary as Begin does. Call it
  // before a client learns the role: after true, this object never reads as a replica.
  bool TryAttachToPrimary();
  // Returns the primary's epoch, or 0 on a replica.
  Epoch GetEpoch() const;
  bool HasWrites() const;
  IsolationLevel GetIsolationLevel() const;
  // Fails with kActiveSqlTransaction once the transaction has a snapshot, a row lock or a write.
  Status SetIsolationLevel(IsolationLevel isolation_level);

  // Call before every statement that reads, writes or locks (not before transaction control or
  // SET). Makes earlier writes visible to kStatement reads. READ COMMITTED takes a new snapshot at
  // the statement's first snapshot read; the other levels take theirs in the first call.
  Status BeginStatement(const StatementOptions& options);
  // Replaces the timeouts without starting a statement.
  void SetStatementOptions(const StatementOptions& options);
  // Releases a READ COMMITTED snapshot. Open cursors keep their own.
  void EndStatement();

  // Returns once the transaction is sequenced and its locks are released; the reply barrier then
  // covers the commit. With DDL or a spilled write set, it returns after publication. In every case
  // the transaction has ended. An error means rollback, except kTransactionResolutionUnknown.
  Status Commit();
  // Does nothing if no transaction is active. Does not suspend.
  void Rollback();

  Result<Savepoint> CreateSavepoint();
  // Discards later writes and releases later locks. The savepoint stays valid.
  void RollbackToSavepoint(const Savepoint& savepoint);

  // ---- Reply barrier ----
  // Locks are released before a commit is durable, so a locking read can return a pending version.

  // Call after every statement, successful or not, except a successful write that skipped no row:
  // the replies produced so far then wait for the versions that this connection has read, and for
  // a confirmation of the epoch. Commit, Rollback and the two-phase methods call it themselves.
  void RaiseReplyBarrier();
  // No buffered reply may be written to the socket while this returns false.
  bool IsReplyBarrierPassed();
  // An error means that the outcome is unknown: discard the buffered replies and close the
  // connection. The callback runs on the calling event loop, never inline; until then the object
  // must be neither used nor destroyed.
  Status WaitForReplyBarrier();
  void NotifyAtReplyBarrier(StatusCallback callback);

  // ---- Interrupts ----

  // Thread-safe. The next CheckInterrupts or the current lock wait fails once with `error`.
  void Interrupt(Status error);
  // Discards an interrupt that arrived while the connection was idle.
  void ClearInterrupt();
  // Call once per row in loops that do not call a cursor. Costs about 2 ns; every 64th call checks
  // the statement deadline (kQueryCanceled) and yields the fiber if its time slice has expired.
  Status CheckInterrupts();
  Status Sleep(Duration duration);

  // ---- Snapshot reads ----

  // Returns whether the key exists, and replaces `value` if it does.
  Result<bool> Get(std::string_view key, std::string& value,
                   ReadScope scope = ReadScope::kStatement);
  Result<std::unique_ptr<RowCursor>> Scan(KeyRange range, ScanDirection direction,
                                          ReadScope scope = ReadScope::kStatement);
  // Returns the log index of the statement's snapshot.
  Result<LogIndex> GetSnapshotIndex();
  // Returns the log index of the newest published state.
  Result<LogIndex> GetPublishedIndex() const;
  // Returns the index of this connection's last commit, prepare or decision, or 0.
  LogIndex GetLastCommitIndex() const;
  // Waits until this node has published `index`; a later READ COMMITTED snapshot includes it.
  Status WaitForIndex(LogIndex index);

  // ---- Catalog ----

  // Returns a value that changes whenever the published content of kCatalogKeyspace does. Costs one
  // atomic load on a primary at READ COMMITTED, where it describes the newest state: check it after
  // LockTable. Otherwise it describes the statement's snapshot, which the call takes.
  Result<LogIndex> GetCatalogVersion();
  // Describes the newest published state, in any role, even if no transaction is active.
  LogIndex GetLatestCatalogVersion() const;
  // Scans kCatalogKeyspace, own writes included, in the state that GetCatalogVersion (kStatement)
  // or GetLatestCatalogVersion (kLatest, or no active transaction) describes, and sets `version` to
  // the version that it scans. Never waits for a commit and records no serializable read.
  Result<std::unique_ptr<RowCursor>> ScanCatalog(ReadScope scope, LogIndex& version);

  // ---- Locks and writes ----

  // Modes up to kRowExclusive touch no shared cache line. A stronger mode returns after every
  // earlier commit is published, lasts until publication, and while it waits delays other requests
  // only briefly. On a replica kAccessShare succeeds without a lock.
  Status LockTable(uint32_t table_id, TableLockMode mode,
                   WaitPolicy wait_policy = WaitPolicy::kWait);

  // Locks `key` and reads its newest version: an own write, a pending version or the engine's. At
  // READ COMMITTED it needs no snapshot. A lock failure is kLockNotAvailable or kDeadlockDetected.
  Result<LockedRowState> LockRow(std::string_view key, const RowLockRequest& request,
                                 std::string& value);
  // True if the transaction holds a row lock that others were waiting for when it was granted.
  bool HoldsContendedLock() const;
  // Records that the row at `key`, which this transaction has locked, gets another key.
  void MarkKeyAsMoved(std::string_view key);
  // False if no transaction for which this one can have waited has given the row another key.
  bool MayKeyHaveMoved(std::string_view key) const;
  // Releases the lock that the immediately preceding LockRow acquired, if it acquired one, for a
  // row that fails the statement's filter.
  void UndoLastRowLock();

  // Locks `key` and writes it if it is absent. Returns false, without the lock, for a duplicate
  // key.
  Result<bool> Insert(std::string_view key, std::string_view value);
  // These require a kNoKeyUpdate or kUpdate lock on `key`, except in a keyspace whose keys are
  // never passed to Get, LockRow or Insert (a non-unique index, which the row's lock protects).
  Status Put(std::string_view key, std::string_view value);
  Status Delete(std::string_view key);
  // Deletes the keyspace at commit, own writes to it included. Requires kAccessExclusive on its
  // table.
  Status DropKeyspace(KeyspaceId keyspace);

  // For `UPDATE ... SET c = c + value WHERE key = value` without RETURNING or index changes. If the
  // row is contended, takes a lock that only such updates share and returns true. The update is
  // then applied in Commit or, under an exclusive lock, at the start of the next statement.
  // False means that the caller must use LockRow and Put. `create_update` runs only for a contended
  // row.
  Result<bool> TryDeferUpdate(std::string_view key,
                              absl::FunctionRef<std::unique_ptr<DeferredUpdate>()> create_update);

  // Returns false if `wait_policy` is not kWait and the lock is held. `name` is any byte string.
  Result<bool> AcquireAdvisoryLock(std::string_view name, bool is_shared, bool is_session_level,
                                   WaitPolicy wait_policy);
  // Returns false if the session does not hold the lock.
  bool ReleaseSessionAdvisoryLock(std::string_view name, bool is_shared);
  void ReleaseSessionAdvisoryLocks();

  // Returns a positive 63-bit value that is never returned again in this replica group and that
  // increases on each connection. For rows without a primary key.
  Result<uint64_t> GenerateUniqueId();

  // ---- External two-phase commit ----

  // Returns after the prepare is committed. In every case the transaction has ended.
  Status Prepare(std::string_view gid, std::string_view owner, std::string_view database);
  // Requires that no transaction is active. Every transient failure is kConnectionFailure.
  Result<DecisionResult> DecidePrepared(const DecisionRequest& request);
  // A recovery scan: a primary confirms its epoch first.
  Result<std::vector<PreparedTransactionInfo>> ListPreparedTransactions();
  Result<std::optional<OutcomeInfo>> FindOutcome(std::string_view gid);
  // Decodes a row of kOutcomeKeyspace.
  static Result<OutcomeInfo> DecodeOutcome(std::string_view key, std::string_view value);

 private:
  const std::unique_ptr<TransactionState> state_;
};

}  // namespace tallydb
