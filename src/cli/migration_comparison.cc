#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>

#include <future>
#include <numeric>

#include "cli/migration_checks.h"
#include "cli/migration_replication.h"
#include "cli/migration_steps.h"
#include "cli/migration_table_access.h"
#include "sql/types/text_format.h"

namespace tallydb::cli {
namespace {

constexpr uint64_t kRangeRowCount = 250'000;
constexpr size_t kMaximumPrintedDifferenceCount = 20;
constexpr size_t kMaximumLockAttemptCount = 50;
constexpr Duration kWriterBlockingTimeout = std::chrono::seconds(2);
constexpr Duration kMaximumLagBeforeBlocking = std::chrono::milliseconds(1500);
constexpr int kPinnedAttemptCount = 5;
// A waiting TRUNCATE queues one worker behind the lock of another, which no server detects.
constexpr auto kTableLockTimeout = std::chrono::milliseconds(10'000);
constexpr int kCutoverJobCount = 4;
constexpr Duration kFencedReadTimeout = std::chrono::seconds(30);
constexpr const char* kBeginRead = "SAVEPOINT reader;";
constexpr const char* kEndRead = "ROLLBACK TO reader; RELEASE reader";

using Connections = std::vector<sql::SourceConnection>;

// Both lists have the same commits of the publisher.
struct SnapshotPair {
  Connections publisher;
  Connections subscriber;
};

// With the generated columns.
struct ComparedTable : sql::SourceTable {
  const SideTable* definition = nullptr;
};

// One table as each side defines it.
struct TablePair {
  ComparedTable published;
  ComparedTable subscribed;
  bool has_equal_types = false;
};

Result<Connections> OpenConnections(MigrationSide& side, int connection_count) {
  Connections connections;
  while (std::ssize(connections) < connection_count) {
    ASSIGN_OR_RETURN(connections.emplace_back(), side.GetServer().OpenConnection());
  }
  return connections;
}

// On PostgreSQL the transaction is not read-only, because FormatReaderFunction defines a function.
std::string FormatTransactionStart(const MigrationSide& side) {
  return fmt::format("BEGIN ISOLATION LEVEL REPEATABLE READ READ {}; SET LOCAL lock_timeout = {};",
                     side.IsTallyDb() ? "ONLY" : "WRITE", kTableLockTimeout.count());
}

// Begins a transaction with the same snapshot on each connection: that of `exporter`, or a new one.
Status BeginSnapshot(const MigrationSide& side, const Connections& connections,
                     client::TargetConnection* exporter = nullptr) {
  const std::string begin_statement = FormatTransactionStart(side);
  const bool is_new = exporter == nullptr;
  if (is_new) exporter = &*connections.front();
  ASSIGN_OR_RETURN(const std::string name, exporter->QueryValue((is_new ? begin_statement : "") +
                                                                "SELECT pg_export_snapshot()"));
  for (const sql::SourceConnection& connection : connections) {
    if (&*connection != exporter)
      RETURN_IF_ERROR(connection->RunQuery(begin_statement + "SET TRANSACTION SNAPSHOT " +
                                           sql::QuoteLiteral(name)));
    connection->SetResponseTimeout(sql::kUnlimitedResponseTimeout);
  }
  return {};
}

Result<Connections> OpenSnapshot(MigrationSide& side, int connection_count) {
  ASSIGN_OR_RETURN(Connections connections, OpenConnections(side, connection_count));
  RETURN_IF_ERROR(BeginSnapshot(side, connections));
  return connections;
}

// Waits up to `timeout` for the open transactions of `side`.
Result<sql::SourceServer::Snapshot> TakeSlotSnapshot(MigrationSide& side, Duration timeout) {
  std::stop_source stop_source;
  auto snapshot = std::async(std::launch::async, [&] {
    return side.GetServer()
        .CopyWithStopToken(stop_source.get_token())
        .TakeSnapshot(/*connection_count=*/1);
  });
  if (snapshot.wait_for(timeout) == std::future_status::ready) return snapshot.get();
  stop_source.request_stop();
  return MakeError(StatusCode::kObjectInUse,
                   "the {} has not created a snapshot within {} ms; end its open and prepared "
                   "transactions",
                   side.GetLabel(), timeout / std::chrono::milliseconds(1));
}

// Stops the subscription at the position of a snapshot. The publisher's writers continue.
Result<SnapshotPair> TakeSnapshotsWhilePaused(MigrationSide& publisher, MigrationSide& subscriber,
                                              int job_count, Duration timeout) {
  const auto set_pause = [&](std::string_view lsn) {
    return RunSubscriptionDdl(subscriber,
                              fmt::format(R"(ALTER SUBSCRIPTION "{}" SET (pause_lsn = '{}'))",
                                          subscriber.GetName(), lsn));
  };
  SnapshotPair pair;
  const Status status = [&]() -> Status {
    RETURN_IF_ERROR(set_pause("0/1"));
    ASSIGN_OR_RETURN(const auto snapshot, TakeSlotSnapshot(publisher, timeout));
    ASSIGN_OR_RETURN(pair.publisher, OpenConnections(publisher, job_count));
    RETURN_IF_ERROR(BeginSnapshot(publisher, pair.publisher, &*snapshot.connections.front()));
    const std::string lsn = sql::FormatLsn(snapshot.lsn);
    RETURN_IF_ERROR(set_pause(lsn));
    RETURN_IF_ERROR(WaitForPosition(subscriber, lsn, std::chrono::seconds(60)));
    ASSIGN_OR_RETURN(pair.subscriber, OpenSnapshot(subscriber, job_count));
    ASSIGN_OR_RETURN(
        const bool is_at_snapshot,
        subscriber.HasRow(fmt::format(
            "SELECT FROM tallydb_subscriptions WHERE name = '{}' AND applied_lsn = '{}'",
            subscriber.GetName(), lsn)));
    if (is_at_snapshot) return {};
    return MakeError(
        StatusCode::kQueryCanceled,
        "the pause of the subscription has expired; end the long transactions of the {}",
        publisher.GetLabel());
  }();
  const Status resume_status = ResumeSubscription(subscriber);
  RETURN_IF_ERROR(status);
  RETURN_IF_ERROR(resume_status);
  return pair;
}

// Returns a value for a timeout setting, for which zero would mean no limit.
int64_t GetRemainingMilliseconds(MonotonicTime deadline) {
  return std::max<int64_t>(1, (deadline - GetSystemMonotonicTime()) / std::chrono::milliseconds(1));
}

// Opens a transaction that blocks the writers of `tables`, and returns the time at which the server
// ends its session. After a deadlock, it requests that table first, and so adopts the order of the
// writers.
Result<MonotonicTime> BlockWriters(MigrationSide& side, const std::vector<TablePair>& tables) {
  std::vector<std::string> names;
  names.reserve(tables.size());
  for (const TablePair& table : tables) names.push_back(table.published.FormatName());
  for (size_t attempt_count = 1;; ++attempt_count) {
    const MonotonicTime deadline = GetSystemMonotonicTime() + kWriterBlockingTimeout;
    // One statement, so that the number of round trips does not depend on that of the tables.
    std::string block = "DECLARE table_index int; BEGIN BEGIN ";
    for (size_t index = 0; index < names.size(); ++index)
      block += fmt::format("table_index := {}; LOCK TABLE {} IN SHARE MODE;", index, names[index]);
    const int64_t timeout_ms = kWriterBlockingTimeout / std::chrono::milliseconds(1);
    block += fmt::format(
        "EXCEPTION WHEN deadlock_detected THEN RAISE deadlock_detected USING MESSAGE = 'deadlock "
        "detected: table_index=' || table_index; END; "
        "PERFORM set_config('idle_in_transaction_session_timeout', greatest(1, {} - 1000 * "
        "extract(epoch FROM clock_timestamp() - now()))::int::text, true); END",
        timeout_ms);
    RETURN_IF_ERROR(side.BeginTransaction());
    RETURN_IF_ERROR(side.RunQuery(fmt::format("SET LOCAL statement_timeout = {}", timeout_ms)));
    const Status status = side.RunQuery("DO " + sql::QuoteLiteral(block));
    if (status.IsOk()) return deadline;
    if (status.GetCode() == StatusCode::kQueryCanceled)
      return MakeError(StatusCode::kLockNotAvailable,
                       "{}; end the long transactions that write the migrated tables",
                       status.GetMessage());
    const std::string_view message = status.GetMessage();
    size_t index = 0;
    if (status.GetCode() != StatusCode::kDeadlockDetected ||
        attempt_count == kMaximumLockAttemptCount)
      return status;
    if (absl::SimpleAtoi(std::string(message.substr(message.rfind('=') + 1)), &index) &&
        index < names.size())
      std::rotate(names.begin(), names.begin() + index, names.begin() + index + 1);
  }
}

// Returns once `subscriber` is near enough to catch up while the writers are blocked.
Status WaitForShortLag(MigrationSide& subscriber, MigrationSide& publisher, Duration timeout) {
  const MonotonicTime deadline = GetSystemMonotonicTime() + timeout;
  for (;;) {
    const MonotonicTime start_time = GetSystemMonotonicTime();
    RETURN_IF_ERROR(WaitForCommits(subscriber, publisher,
                                   std::max(deadline - start_time, kMaximumLagBeforeBlocking)));
    if (GetSystemMonotonicTime() <= start_time + kMaximumLagBeforeBlocking) return {};
  }
}

// PostgreSQL shows such a commit before its flush. Only a transaction that writes WAL forces that,
// and this one leaves no object and no change for a stream.
Status FlushAsynchronousCommits(MigrationSide& side) {
  if (side.IsTallyDb()) return {};
  return side.RunQuery(
      "BEGIN; SET LOCAL synchronous_commit = local; SELECT lo_unlink(lo_create(0)); COMMIT");
}

// PostgreSQL cannot stop at a position, so the publisher's writers wait until it has caught up.
// With `pins_table`, the only worker locks the only table before its snapshot, which a TRUNCATE
// then cannot invalidate.
Result<SnapshotPair> TakeSnapshotsWhileLocked(MigrationSide& publisher, MigrationSide& subscriber,
                                              const std::vector<TablePair>& tables, int job_count,
                                              Duration timeout, bool pins_table = false) {
  SnapshotPair pair;
  ASSIGN_OR_RETURN(pair.publisher, OpenConnections(publisher, job_count));
  ASSIGN_OR_RETURN(pair.subscriber, OpenConnections(subscriber, job_count));
  // The server ends this session at the deadline, even if the subscriber or this command hangs.
  ASSIGN_OR_RETURN(MigrationSide locker,
                   MigrationSide::Connect(publisher.GetLabel(), publisher.GetConnectionString(),
                                          publisher.GetName()));
  RETURN_IF_ERROR(WaitForShortLag(subscriber, publisher, timeout));
  client::TargetConnection* const exporter = pins_table ? &*pair.publisher.front() : nullptr;
  if (pins_table)
    RETURN_IF_ERROR(exporter->RunQuery(
        fmt::format("{} LOCK TABLE {} IN ACCESS SHARE MODE", FormatTransactionStart(publisher),
                    tables.front().published.definition->FormatScan())));
  ASSIGN_OR_RETURN(const MonotonicTime deadline, BlockWriters(locker, tables));
  RETURN_IF_ERROR(BeginSnapshot(publisher, pair.publisher, exporter));
  RETURN_IF_ERROR(FlushAsynchronousCommits(publisher));
  RETURN_IF_ERROR(WaitForCommits(subscriber, publisher,
                                 std::chrono::milliseconds(GetRemainingMilliseconds(deadline))));
  RETURN_IF_ERROR(BeginSnapshot(subscriber, pair.subscriber));
  // Success proves that the locks have lasted until both snapshots.
  if (const Status status = locker.RunQuery("ROLLBACK"); !status.IsOk())
    return MakeError(status.GetCode(),
                     "the writers were released before both sides had a snapshot; repeat the "
                     "command ({})",
                     status.GetMessage());
  return pair;
}

// Independent of the order of the rows.
struct RowDigest {
  bool operator==(const RowDigest&) const = default;

  uint64_t row_count = 0;
  uint64_t hash_sum = 0;
};

// Locks `table` with no query of it, which is not safe yet.
Status LockComparedTable(const sql::SourceServer& server, client::TargetConnection& connection,
                         const ComparedTable& table) {
  RETURN_IF_ERROR(connection.RunQuery(
      fmt::format("LOCK TABLE {} IN ACCESS SHARE MODE", table.definition->FormatScan())));
  return sql::CheckSourceTableIsUnchanged(server, connection, table);
}

// Returns nullopt for the last range of `table`, which must be locked.
Result<std::optional<std::string>> FetchUpperBound(const sql::SourceServer& server,
                                                   client::Connection& connection,
                                                   ComparedTable table,
                                                   const std::string& column_name,
                                                   const sql::CopyRange& range) {
  if (server.IsTallyDb())
    return sql::FetchRangeEnd(connection, table, column_name, range.lower_bound, kRangeRowCount);
  table.row_filter.clear();
  const std::string query =
      FormatReaderQuery(/*is_tallydb=*/false, {table.definition},
                        fmt::format("SELECT {} FROM {} ORDER BY 1 OFFSET {} LIMIT 1",
                                    sql::QuoteRemoteName(column_name),
                                    table.FormatRows(column_name, range), kRangeRowCount - 1),
                        1);
  ASSIGN_OR_RETURN(
      const auto rows,
      sql::QueryTextRows(connection, fmt::format("{}{};{}", kBeginRead, query, kEndRead), 1));
  return rows.empty() ? std::nullopt : std::optional(rows[0][0]);
}

// `table` must be locked.
Result<RowDigest> ReadDigest(const sql::SourceServer& server, client::Connection& connection,
                             const ComparedTable& table, const std::string& column_name,
                             const sql::CopyRange& range) {
  std::string command = table.FormatCopyCommand(column_name, range);
  if (!server.IsTallyDb()) {
    RETURN_IF_ERROR(connection.RunQuery(
        kBeginRead +
        FormatReaderFunction({table.definition}, "SETOF " + table.FormatName(),
                             "SELECT * FROM " + table.FormatRows(column_name, range))));
    // In a select list, the function returns each row without storing all.
    command = fmt::format(
        "COPY (SELECT {} FROM (SELECT pg_temp.read_rows() AS fields OFFSET 0) result) TO STDOUT",
        absl::StrJoin(table.column_names, ", ", [](std::string* output, const std::string& name) {
          *output += "(fields)." + sql::QuoteRemoteName(name);
        }));
  }
  RETURN_IF_ERROR(connection.RunQuery(command));
  RowDigest digest;
  for (;; ++digest.row_count) {
    ASSIGN_OR_RETURN(const std::string_view row, connection.ReadCopyData());
    if (row.empty()) break;
    digest.hash_sum += std::hash<std::string_view>()(row);
  }
  if (!server.IsTallyDb()) RETURN_IF_ERROR(connection.RunQuery(kEndRead));
  return digest;
}

// Returns the first key column if its type has one order on every server, or an empty string. Both
// sides must have that type.
Result<std::string> FindRangeColumn(client::Connection& connection, const sql::SourceTable& table) {
  ASSIGN_OR_RETURN(const sql::SourceKey key, sql::FetchSourceKey(connection, table));
  if (key.column_names.empty()) return std::string();
  RETURN_IF_ERROR(connection.RunQuery(
      fmt::format("SELECT FROM pg_attribute JOIN pg_type t ON t.oid = atttypid WHERE attrelid = {} "
                  "AND attname = {} AND typname IN ('int2', 'int4', 'int8', 'numeric', 'uuid', "
                  "'date', 'timestamp', 'timestamptz', 'bytea')",
                  table.oid, sql::QuoteLiteral(key.column_names.front()))));
  return connection.GetRows().empty() ? std::string() : key.column_names.front();
}

enum class ComparisonMode {
  kEqual,
  kEqualWithoutOutput,  // Leaves stdout to the cleanup script.
};

// Each worker compares one range at a time.
class RangeComparison {
 public:
  RangeComparison(const sql::SourceServer& publisher, const sql::SourceServer& subscriber,
                  const std::vector<TablePair>& tables, ComparisonMode mode)
      : publisher_(publisher), subscriber_(subscriber), tables_(tables), mode_(mode) {}

  Status CompareTables(const SnapshotPair& pair) {
    std::vector<std::future<Status>> workers;
    workers.reserve(pair.publisher.size());
    for (size_t index = 0; index < pair.publisher.size(); ++index) {
      workers.push_back(std::async(std::launch::async, [&, index] {
        Status status = RunWorker(*pair.publisher[index], *pair.subscriber[index]);
        if (const std::lock_guard lock(mutex_); !status.IsOk()) table_index_ = tables_.size();
        return status;
      }));
    }
    for (std::future<Status>& worker : workers) {
      while (worker.wait_for(std::chrono::seconds(1)) != std::future_status::ready) {
        const std::lock_guard lock(mutex_);
        fmt::print(stderr, "comparing: {} of {} tables, {} rows\n", table_index_, tables_.size(),
                   row_count_);
      }
      RETURN_IF_ERROR(worker.get());
    }
    if (difference_count_ > 0)
      return MakeError(StatusCode::kDataCorrupted,
                       "the sides differ: range_count={}, first in table {}", difference_count_,
                       first_different_name_);
    if (mode_ == ComparisonMode::kEqual)
      fmt::print("{} rows of {} tables are equal.\n", row_count_, tables_.size());
    return {};
  }

 private:
  Status RunWorker(client::TargetConnection& publisher, client::TargetConnection& subscriber) {
    // `finish` compares a truncated table again, so it keeps no lock after a range. A TRUNCATE of
    // two tables would wait for that lock while it blocks the worker that has the mutex.
    const auto run_savepoint_command = [&](std::string_view command) -> Status {
      if (mode_ == ComparisonMode::kEqual) return {};
      RETURN_IF_ERROR(publisher.RunQuery(command));
      return subscriber.RunQuery(command);
    };
    RETURN_IF_ERROR(run_savepoint_command("SAVEPOINT without_locks"));
    for (std::unique_lock lock(mutex_); table_index_ < tables_.size();) {
      const TablePair& pair = tables_[table_index_];
      const ComparedTable& table = pair.published;
      RETURN_IF_ERROR(LockComparedTable(publisher_, publisher, table));
      sql::CopyRange range{.lower_bound = next_lower_bound_};
      if (!range.lower_bound) {
        ASSIGN_OR_RETURN(column_name_, FindRangeColumn(publisher, table));
      }
      if (!pair.has_equal_types) column_name_.clear();
      if (!column_name_.empty()) {
        ASSIGN_OR_RETURN(range.upper_bound,
                         FetchUpperBound(publisher_, publisher, table, column_name_, range));
      }
      next_lower_bound_ = range.upper_bound;
      if (!range.upper_bound) ++table_index_;
      const std::string column_name = column_name_;
      lock.unlock();
      RETURN_IF_ERROR(LockComparedTable(subscriber_, subscriber, pair.subscribed));
      ASSIGN_OR_RETURN(const RowDigest expected,
                       ReadDigest(publisher_, publisher, table, column_name, range));
      ASSIGN_OR_RETURN(const RowDigest actual,
                       ReadDigest(subscriber_, subscriber, pair.subscribed, column_name, range));
      const bool is_match = actual == expected;
      RETURN_IF_ERROR(run_savepoint_command("ROLLBACK TO without_locks"));
      lock.lock();
      row_count_ += expected.row_count;
      if (!is_match && difference_count_ == 0) first_different_name_ = table.FormatName();
      if (is_match || ++difference_count_ > kMaximumPrintedDifferenceCount) continue;
      fmt::print(mode_ == ComparisonMode::kEqual ? stdout : stderr,
                 "The publisher has {} rows and the subscriber {}, which differ, in: {}\n",
                 expected.row_count, actual.row_count, table.FormatCopyCommand(column_name, range));
    }
    return {};
  }

  const sql::SourceServer& publisher_;
  const sql::SourceServer& subscriber_;
  const std::vector<TablePair>& tables_;
  const ComparisonMode mode_;
  std::mutex mutex_;
  size_t table_index_ = 0;  // Of the next range, as are the two members below.
  std::string column_name_;
  std::optional<std::string> next_lower_bound_;
  uint64_t row_count_ = 0;
  size_t difference_count_ = 0;
  std::string first_different_name_;
};

ComparedTable DescribeComparedTable(const MigratedTable& migrated) {
  sql::SourceTable table{.oid = migrated.table->oid,
                         .schema_name = migrated.table->schema_name,
                         .name = migrated.table->name,
                         .is_partitioned = migrated.table->is_partitioned,
                         .row_filter = migrated.row_filter};
  for (const SideColumn& column : migrated.table->columns)
    table.column_names.push_back(column.name);
  return {std::move(table), migrated.table};
}

std::vector<size_t> ListTableIndexes(const SideSchema& schema) {
  std::vector<size_t> indexes(schema.GetMigratedTables().size());
  std::iota(indexes.begin(), indexes.end(), 0);
  return indexes;
}

std::vector<TablePair> PairTables(const SideSchema& published, const SideSchema& subscribed,
                                  const std::vector<size_t>& indexes) {
  std::vector<TablePair> tables;
  for (const size_t index : indexes) {
    const MigratedTable& left = published.GetMigratedTables()[index];
    const MigratedTable& right = subscribed.GetMigratedTables()[index];
    tables.push_back({DescribeComparedTable(left), DescribeComparedTable(right),
                      std::ranges::equal(left.table->columns, right.table->columns, {},
                                         &SideColumn::type, &SideColumn::type)});
  }
  return tables;
}

// Returns snapshots at one position of the stream.
Result<SnapshotPair> TakeStreamSnapshots(MigrationSide& publisher, MigrationSide& subscriber,
                                         const std::vector<TablePair>& tables, int job_count,
                                         Duration timeout) {
  return subscriber.IsTallyDb()
             ? TakeSnapshotsWhilePaused(publisher, subscriber, job_count, timeout)
             : TakeSnapshotsWhileLocked(publisher, subscriber, tables, job_count, timeout);
}

// Returns the current snapshots. That of `publisher` is the later one.
Result<SnapshotPair> TakeCurrentSnapshots(MigrationSide& publisher, MigrationSide& subscriber,
                                          int job_count) {
  SnapshotPair pair;
  ASSIGN_OR_RETURN(pair.subscriber, OpenSnapshot(subscriber, job_count));
  ASSIGN_OR_RETURN(pair.publisher, OpenSnapshot(publisher, job_count));
  return pair;
}

// False if the subscription cannot continue, is disabled or is still copying.
Result<bool> WaitForStream(const SideSchema& published, MigrationSide& subscriber,
                           Duration timeout) {
  MigrationSide& publisher = published.GetSide();
  ASSIGN_OR_RETURN(const bool can_continue, CanStreamContinue(publisher, subscriber));
  if (!can_continue) return false;
  Result<bool> result = [&]() -> Result<bool> {
    RETURN_IF_ERROR(ResumeSubscription(subscriber));
    RETURN_IF_ERROR(CompleteCopy(published, subscriber));
    ASSIGN_OR_RETURN(const bool is_refused, IsStreamRefused(publisher, subscriber, timeout));
    if (!is_refused) RETURN_IF_ERROR(WaitForCommits(subscriber, publisher, timeout));
    return !is_refused;
  }();
  if (result.GetStatus().GetCode() == StatusCode::kObjectNotInPrerequisiteState) return false;
  return result;
}

Status VerifyTables(MigrationSide& publisher, MigrationSide& subscriber,
                    const std::vector<TablePair>& tables, const Result<SnapshotPair>& pair) {
  RETURN_IF_ERROR(pair.GetStatus());
  return RangeComparison(publisher.GetServer(), subscriber.GetServer(), tables,
                         ComparisonMode::kEqualWithoutOutput)
      .CompareTables(*pair);
}

// A TRUNCATE that arrives between the two lock requests of an attempt makes that fail.
Status VerifyPinnedTable(MigrationSide& publisher, MigrationSide& subscriber,
                         const TablePair& table, Duration timeout) {
  for (int attempt_count = 1;; ++attempt_count) {
    Status status =
        VerifyTables(publisher, subscriber, {table},
                     TakeSnapshotsWhileLocked(publisher, subscriber, {table}, /*job_count=*/1,
                                              timeout, /*pins_table=*/true));
    if (status.GetCode() != StatusCode::kLockNotAvailable || attempt_count == kPinnedAttemptCount)
      return status;
  }
}

// Compares at positions of the stream, at which the publisher's later updates are no difference.
// A table that is truncated meanwhile gets its own position.
Status VerifyStreamedTables(const SideSchema& published, MigrationSide& subscriber,
                            std::vector<TablePair> tables, int job_count, Duration timeout) {
  MigrationSide& publisher = published.GetSide();
  while (!tables.empty()) {
    Status status =
        VerifyTables(publisher, subscriber, tables,
                     TakeStreamSnapshots(publisher, subscriber, tables, job_count, timeout));
    if (status.GetCode() != StatusCode::kSerializationFailure) return status;
    ASSIGN_OR_RETURN(const SideSchema current, SideSchema::Fetch(publisher));
    const auto rewritten_tables = std::ranges::stable_partition(tables, [&](const TablePair& pair) {
      const SideTable& table = *pair.published.definition;
      const auto entry = current.GetTables().find(table.oid);
      return entry == current.GetTables().end() ||
             current.FormatVersion(entry->second) == published.FormatVersion(table);
    });
    if (rewritten_tables.empty()) return status;
    for (const TablePair& table : rewritten_tables)
      RETURN_IF_ERROR(VerifyPinnedTable(publisher, subscriber, table, timeout));
    tables.erase(rewritten_tables.begin(), tables.end());
  }
  return {};
}

Result<bool> HasMigratedRow(const SideSchema& schema) {
  for (const MigratedTable& migrated : schema.GetMigratedTables()) {
    Result<bool> has_row = HasUserRow(schema.GetSide(), {migrated.table},
                                      fmt::format("SELECT FROM {} LIMIT 1", migrated.FormatRows()));
    if (!has_row.IsOk() || *has_row) return has_row;
  }
  return false;
}

// Tables are paired by name, but the application reads a partition through its ancestors.
Status CheckPartitionsAreAttached(const SideSchema& published, const SideSchema& subscribed,
                                  const std::vector<TablePair>& tables) {
  std::map<std::string, const SideTable*> tables_by_name;
  for (const auto& [oid, table] : published.GetTables())
    tables_by_name[table.FormatName()] = &table;
  for (const TablePair& pair : tables) {
    const auto ancestors = published.ListAncestors(*pair.published.definition);
    for (const SideTable* expected : subscribed.ListAncestors(*pair.subscribed.definition)) {
      const auto entry = tables_by_name.find(expected->FormatName());
      if (entry != tables_by_name.end() && std::ranges::count(ancestors, entry->second) == 0)
        return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                         "table {} is a partition of {} on the {}, but not on the {}",
                         pair.published.FormatName(), entry->first, subscribed.GetSide().GetLabel(),
                         published.GetSide().GetLabel());
    }
  }
  return {};
}

// Compares the migrated tables at `indexes`, and then records the versions of all. The versions
// precede the snapshots, so later DDL is still detected.
Status CompareAndRecordTables(const SideSchema& published, const SideSchema& subscribed,
                              const std::vector<size_t>& indexes, bool is_fenced, int job_count,
                              Duration timeout) {
  MigrationSide& publisher = published.GetSide();
  MigrationSide& subscriber = subscribed.GetSide();
  const std::vector<TablePair> tables = PairTables(published, subscribed, indexes);
  SnapshotPair pair;
  if (is_fenced) {
    ASSIGN_OR_RETURN(pair, TakeCurrentSnapshots(publisher, subscriber, job_count));
    // A server that hangs must not keep the fence closed.
    for (const Connections* connections : {&pair.publisher, &pair.subscriber}) {
      for (const auto& connection : *connections)
        connection->SetResponseTimeout(kFencedReadTimeout);
    }
  } else {
    ASSIGN_OR_RETURN(pair, TakeStreamSnapshots(publisher, subscriber, tables, job_count, timeout));
  }
  RETURN_IF_ERROR(
      RangeComparison(publisher.GetServer(), subscriber.GetServer(), tables, ComparisonMode::kEqual)
          .CompareTables(pair));
  for (const SideSchema* schema : {&published, &subscribed}) {
    MigrationRecord record = schema->GetSide().GetRecord();
    record.tables = schema->RecordTables();
    RETURN_IF_ERROR(schema->GetSide().StoreRecord(std::move(record)));
  }
  return {};
}

}  // namespace

Status CompareSides(MigrationSide& publisher, MigrationSide& subscriber, int job_count,
                    Duration timeout) {
  RETURN_IF_ERROR(ResumeSubscription(subscriber));
  ASSIGN_OR_RETURN(const SideSchema published, SideSchema::FetchMigrated(publisher));
  RETURN_IF_ERROR(CompleteCopy(published, subscriber));
  ASSIGN_OR_RETURN(const SideSchema subscribed, SideSchema::FetchMigrated(subscriber));
  RETURN_IF_ERROR(CheckTableSets({publisher, published}, {subscriber, subscribed}));
  RETURN_IF_ERROR(WaitForCommits(subscriber, publisher, timeout));
  return CompareAndRecordTables(published, subscribed, ListTableIndexes(published),
                                /*is_fenced=*/false, job_count, timeout);
}

Status VerifyFollowerRows(MigrationSide& publisher, MigrationSide& follower, int job_count,
                          Duration timeout) {
  // The publisher can have no record, and the cleanup deletes the tables of this one.
  const MigrationRecord& record = follower.GetRecord();
  ASSIGN_OR_RETURN(SideSchema subscribed, SideSchema::Fetch(follower));
  subscribed.SelectTables(record.are_all_tables, record.tables);
  if (subscribed.GetMigratedTables().empty()) return {};
  ASSIGN_OR_RETURN(SideSchema published, SideSchema::Fetch(publisher));
  published.SelectTables(record.are_all_tables, subscribed.RecordTables());
  RETURN_IF_ERROR(CheckTableSets({publisher, published}, {follower, subscribed}));
  const std::vector<TablePair> tables =
      PairTables(published, subscribed, ListTableIndexes(published));
  RETURN_IF_ERROR(CheckPartitionsAreAttached(published, subscribed, tables));
  ASSIGN_OR_RETURN(const bool is_streaming, WaitForStream(published, follower, timeout));
  if (is_streaming) return VerifyStreamedTables(published, follower, tables, job_count, timeout);
  if (!record.is_origin && record.cutover_count == 0) {  // `start` can have copied nothing.
    const Result<bool> has_row = HasMigratedRow(subscribed);
    if (!has_row.IsOk() || !*has_row) return has_row.GetStatus();
  }
  return VerifyTables(publisher, follower, tables,
                      TakeCurrentSnapshots(publisher, follower, job_count));
}

Status CompareChangedTables(const SideSchema& published, const SideSchema& subscribed,
                            bool is_fenced, Duration timeout) {
  std::set<size_t> indexes;
  for (const SideSchema* schema : {&published, &subscribed}) {
    std::map<std::string, std::string> versions;
    for (const RecordedTable& table : schema->GetSide().GetRecord().tables)
      versions[table.FormatName()] = table.version;
    const std::vector<RecordedTable> tables = schema->RecordTables();
    for (size_t index = 0; index < tables.size(); ++index) {
      if (tables[index].version != versions[tables[index].FormatName()] ||
          (is_fenced && CanRowsDiverge(published, subscribed, index)))
        indexes.insert(index);
    }
  }
  if (indexes.empty()) return {};
  return CompareAndRecordTables(published, subscribed, {indexes.begin(), indexes.end()}, is_fenced,
                                kCutoverJobCount, timeout);
}

}  // namespace tallydb::cli
