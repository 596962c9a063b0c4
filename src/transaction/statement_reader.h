#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "engine/keyspace.h"
#include "transaction/connection.h"
#include "transaction/statement_waiter.h"

namespace tallydb {

struct PrefetchedRow;
class SequencedPrefix;
class StatementScope;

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
  // As kStatement, for a Scan that only selects a plan. It is no serializable read.
  kEstimate,
};

// Makes several kLatest reads see one state, such as those of an index entry and its row.
struct LatestState {
  std::shared_ptr<const ReadView> view;
  uint64_t write_limit = 0;
};

// The snapshot of a StatementScope, and its reads without locks.
class StatementReader {
 public:
  StatementReader(StatementScope& statement, TransactionConnection& connection,
                  StatementWaiter& waiter)
      : statement_(statement), connection_(connection), waiter_(waiter) {}
  StatementReader(const StatementReader&) = delete;

  // Releases the snapshot and the write limit, at the end of the statement.
  void Reset() {
    // Cheaper than the assignment of a temporary.
    std::destroy_at(&progress_);
    new (&progress_) Progress;
  }
  void SetSnapshot(std::shared_ptr<const ReadView> snapshot) {
    progress_.snapshot = std::move(snapshot);
  }
  void CopySnapshot(const StatementReader& other) {
    progress_.snapshot = other.progress_.snapshot;
    progress_.prefix = other.progress_.prefix;
  }

  // Takes the snapshot now, if the statement has none. Instead of waiting for the publication of
  // its dependencies, a nested statement reads a SequencedPrefix if one is available.
  Status TakeSnapshot(bool allows_prefix = true);
  // Returns null until the statement has a snapshot. Of a SequencedPrefix, returns the published
  // part.
  const ReadView* FindSnapshot() const { return progress_.snapshot.get(); }
  // Returns the log index of the statement's snapshot, which the call takes.
  Result<LogIndex> GetSnapshotIndex();
  // Takes the snapshot, and returns its name; see Transaction::ExportSnapshot.
  Result<std::string> ExportSnapshot();
  // Returns what a kLatest read would see now.
  Result<LatestState> PinLatestState();
  // Returns whether the key exists, and replaces `value` if it does. With kLatest, Get and Scan
  // read `pinned_state` unless it is null.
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
  uint64_t GetLatestWriteLimit() const { return progress_.latest_write_limit; }
  // Returns the newest published state, for a read that is independent of the snapshot.
  Result<std::shared_ptr<const ReadView>> ReadLatestView();

  // On a primary, waits for one confirmation of its epoch that has started after this statement.
  Status ConfirmEpochOnce();

  // Returns the position of the statement's snapshot, which the call takes.
  Result<RemovalPosition> GetSnapshotPosition();
  // Returns the position that a snapshot would have at least, for a LockAndFollowRow without one.
  RemovalPosition GetNewestKnownPosition() const;

  // Returns a value that changes whenever the published content of kCatalogKeyspace does. On a
  // primary at READ COMMITTED, it describes the newest state until the statement has a snapshot.
  // Otherwise it describes that snapshot, which the call takes.
  Result<LogIndex> GetCatalogVersion();
  // Scans the committed rows of kCatalogKeyspace in the state that GetCatalogVersion (kStatement)
  // or the connection's GetLatestCatalogVersion (kLatest, which needs no transaction) describes,
  // and sets `version` to the version that it scans. Records no serializable read.
  Result<std::unique_ptr<RowCursor>> ScanCatalog(ReadScope scope, LogIndex& version);

  // Reads `view` through the row cache, without own writes.
  Result<bool> ReadCommittedRow(const ReadView& view, std::string_view key, std::string& value);

 private:
  void CacheCommittedRow(const ReadView& view, std::string_view key, std::string_view value);
  Result<bool> ReadSnapshotRow(std::string_view key, std::string& value);
  Result<bool> ReadLatestRow(std::string_view key, std::string& value,
                             const LatestState* pinned_state);
  uint64_t GetWriteLimit(ReadScope scope) const;

  StatementScope& statement_;
  TransactionConnection& connection_;
  StatementWaiter& waiter_;

  struct Progress {
    std::shared_ptr<const ReadView> snapshot;
    std::shared_ptr<const SequencedPrefix> prefix;  // Extends `snapshot`, or is null.
    uint64_t latest_write_limit = UINT64_MAX;
    uint64_t engine_read_count = 0;
    bool is_epoch_confirmed = false;
  };
  Progress progress_;
};

}  // namespace tallydb
