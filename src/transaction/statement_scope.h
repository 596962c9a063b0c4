#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "engine/keyspace.h"
#include "transaction/connection.h"
#include "transaction/statement_reader.h"
#include "transaction/statement_row_locker.h"
#include "transaction/statement_waiter.h"

namespace tallydb {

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
  StatementReader& GetReader() { return reader_; }
  const StatementReader& GetReader() const { return reader_; }
  StatementRowLocker& GetRowLocker() { return row_locker_; }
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
    reader_.CopySnapshot(other.reader_);
    // During a referential action, `other` also sees its own writes from before that action.
    const uint64_t limit = other.reader_.GetLatestWriteLimit();
    progress_.visible_write_count = limit != UINT64_MAX ? limit : other.GetVisibleWriteCount();
  }
  // Starts a step of the statement: returns the transaction in which it began.
  Result<Transaction*> EnterTransaction();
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

  // ---- Rows ----

  Result<bool> Get(std::string_view key, std::string& value,
                   ReadScope scope = ReadScope::kStatement,
                   const LatestState* pinned_state = nullptr) {
    return reader_.Get(key, value, scope, pinned_state);
  }
  Result<std::unique_ptr<RowCursor>> Scan(KeyRange range, ScanDirection direction,
                                          ReadScope scope = ReadScope::kStatement,
                                          const LatestState* pinned_state = nullptr) {
    return reader_.Scan(std::move(range), direction, scope, pinned_state);
  }

  // Locks `key` and writes it if it is absent. Returns false, without the lock, for a duplicate
  // key. `is_primary_key` is true in a keyspace for which RecordRowRemoval is called.
  Result<bool> Insert(std::string_view key, std::string_view value, bool is_primary_key = false);
  // These require a kNoKeyUpdate or kUpdate lock on `key`, except in a keyspace whose keys are
  // never passed to Get, LockRow or Insert (a non-unique index, which the row's lock protects).
  Status Put(std::string_view key, std::string_view value);
  Status Delete(std::string_view key);
  // The general form of Put and Delete. The transaction size limit applies if `is_limited`.
  Status AddWrite(const Mutation& mutation, bool is_limited = true);
  // Declares that `keyspace` has no committed row, and that no other transaction uses it before
  // this one ends. Insert then takes no lock in it, and the transaction size limit excludes it.
  Status DeclarePrivateKeyspace(KeyspaceId keyspace);
  // As Put, without a lock and outside the size limit, for a new key that other transactions can
  // find only by a scan of their snapshot. The transaction then commits as a large write.
  Status PutUnreachableRow(std::string_view key, std::string_view value);
  // Deletes the keyspace at commit, own writes to it included. Requires kAccessExclusive on its
  // table.
  Status DropKeyspace(KeyspaceId keyspace);

  // Call when a row leaves its primary key `key`. `new_key` is empty if it is deleted.
  void RecordRowRemoval(std::string_view key, std::string_view new_key);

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

  // A key is reused if the transaction's snapshot has it, another transaction has deleted it since,
  // and this one has inserted it again. As in PostgreSQL, the row of the snapshot stays visible:
  // Scan returns it before the own row. Get returns only the own one. Insert marks its key itself.
  Status MarkKeyAsReused(std::string_view key);
  bool HasReusedKeys() const { return connection_.GetTransaction().HasReusedKeys(); }
  Result<bool> IsKeyReused(std::string_view key) const {
    return connection_.GetTransaction().IsKeyReused(key);
  }

  // ---- Table locks and advisory locks ----

  // Modes up to kRowExclusive touch no shared cache line. A stronger mode returns after every
  // earlier commit is published, lasts until publication, and while it waits delays other requests
  // only briefly. On a replica kAccessShare succeeds without a lock.
  Status LockTable(uint32_t table_id, TableLockMode mode,
                   WaitPolicy wait_policy = WaitPolicy::kWait);
  // Both methods require a primary. ReleaseUnusedTableLocks releases the table locks that were
  // acquired since GetTableLockCount returned `retained_count`, none of which may have been used.
  size_t GetTableLockCount() const;
  void ReleaseUnusedTableLocks(size_t retained_count);
  // Waits until the transactions whose locks on the table conflict with `mode` have ended, with
  // their commits published. Unlike a lock request, it neither delays nor awaits those that begin
  // later. It stops waiting for a prepared transaction once `try_exempt` has returned true for its
  // gid, and awaits none if that is nullopt. Waits for several tables can share a `cutoff_time`, so
  // that they do not add up: a transaction that begins after it is not awaited.
  Status WaitForEarlierHolders(
      uint32_t table_id, TableLockMode mode,
      std::optional<absl::FunctionRef<Result<bool>(std::string_view gid)>> try_exempt,
      MonotonicTime cutoff_time = kNoDeadline);

  // Returns false if `wait_policy` is not kWait and the lock is held. `name` is any byte string.
  Result<bool> AcquireAdvisoryLock(std::string_view name, bool is_shared, bool is_session_level,
                                   WaitPolicy wait_policy);

  // KeyspaceChecks::RunCheckOnce for the primary's epoch.
  Result<bool> CheckKeyspaceOnce(KeyspaceId keyspace, absl::FunctionRef<Result<bool>()> check);

  // For rows without a primary key.
  Result<uint64_t> GenerateUniqueId() { return connection_.GenerateUniqueId(); }

 private:
  friend class StatementReader;
  friend class StatementRowLocker;

  struct WriteRange {
    uint64_t begin;
    uint64_t end;
  };

  void RegisterWithReplyBarrier();
  // Denies the exemption of EndSuccessfulWrite unless the statement writes `key`.
  void RecordLockedKey(std::string_view key);
  void Close(bool is_exempt);

  TransactionConnection& connection_;
  StatementWaiter waiter_;
  StatementReader reader_{*this, connection_, waiter_};
  StatementRowLocker row_locker_{*this, connection_, waiter_};
  bool is_open_ = false;
  ReplyBarrier::Ticket barrier_ticket_ = 0;

  // Replaced by Begin and End.
  struct Progress {
    uint64_t transaction_number = 0;  // Zero unless the statement has begun.
    StatementScope* parent = nullptr;
    uint64_t visible_write_count = 0;               // The writes that kStatement reads see.
    absl::InlinedVector<WriteRange, 1> own_writes;  // Write numbers; ascending.
    // has_revealed_read and unwritten_key_hashes decide whether EndSuccessfulWrite exempts the
    // statement.
    bool has_revealed_read = false;
    absl::InlinedVector<uint64_t, 8> unwritten_key_hashes;
  };
  Progress progress_;
};

}  // namespace tallydb
