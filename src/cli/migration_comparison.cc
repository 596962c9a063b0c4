#include <future>
#include <numeric>

#include "cli/migration_checks.h"
#include "cli/migration_replication.h"
#include "cli/migration_steps.h"
#include "sql/types/text_format.h"

namespace tallydb::cli {
namespace {

constexpr uint64_t kRangeRowCount = 250'000;
constexpr size_t kMaximumPrintedDifferenceCount = 20;
constexpr size_t kMaximumLockAttemptCount = 50;
constexpr Duration kWriterBlockingTimeout = std::chrono::seconds(2);
constexpr int kCutoverJobCount = 4;
constexpr Duration kFencedReadTimeout = std::chrono::seconds(30);

using Connections = std::vector<sql::SourceConnection>;

// Both lists have the same commits of the publisher.
struct SnapshotPair {
  Connections publisher;
  Connections subscriber;
};

// One table as each side defines it, with the generated columns.
struct TablePair {
  sql::SourceTable published;
  sql::SourceTable subscribed;
  bool has_equal_types = false;
};

Result<Connections> OpenConnections(MigrationSide& side, int connection_count) {
  Connections connections;
  while (std::ssize(connections) < connection_count) {
    ASSIGN_OR_RETURN(connections.emplace_back(), side.GetServer().OpenConnection());
  }
  return connections;
}

// Begins a transaction with the same snapshot on each connection.
Status BeginSnapshot(const Connections& connections) {
  std::string statement = "SELECT pg_export_snapshot()";
  for (const sql::SourceConnection& connection : connections) {
    RETURN_IF_ERROR(
        connection->RunQuery("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY;" + statement));
    if (connection == connections.front())
      statement = "SET TRANSACTION SNAPSHOT " +
                  sql::QuoteLiteral(connection->GetRows().at(0).at(0).value_or(""));
    connection->SetResponseTimeout(sql::kUnlimitedResponseTimeout);
  }
  return {};
}

Result<Connections> OpenSnapshot(MigrationSide& side, int connection_count) {
  ASSIGN_OR_RETURN(Connections connections, OpenConnections(side, connection_count));
  RETURN_IF_ERROR(BeginSnapshot(connections));
  return connections;
}

// Waits up to `timeout` for the open transactions of `side`.
Result<sql::SourceServer::Snapshot> TakeSlotSnapshot(MigrationSide& side, int connection_count,
                                                     Duration timeout) {
  std::stop_source stop_source;
  auto snapshot = std::async(std::launch::async, [&] {
    return side.GetServer()
        .CopyWithStopToken(stop_source.get_token())
        .TakeSnapshot(connection_count);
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
    return subscriber.RunQuery(fmt::format(R"(ALTER SUBSCRIPTION "{}" SET (pause_lsn = '{}'))",
                                           subscriber.GetName(), lsn));
  };
  SnapshotPair pair;
  const Status status = [&]() -> Status {
    RETURN_IF_ERROR(set_pause("0/1"));
    ASSIGN_OR_RETURN(auto snapshot, TakeSlotSnapshot(publisher, job_count, timeout));
    pair.publisher = std::move(snapshot.connections);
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
    const auto format_idle_timeout = [&] {
      return fmt::format("SET LOCAL idle_in_transaction_session_timeout = {};",
                         GetRemainingMilliseconds(deadline));
    };
    Status status = side.BeginTransaction();
    auto name = names.begin();
    while (status.IsOk() && name != names.end())
      status = side.RunQuery(fmt::format(
          "{}SET LOCAL lock_timeout = {}; LOCK TABLE {} IN SHARE MODE", format_idle_timeout(),
          std::min<int64_t>(kFenceLockTimeout.count(), GetRemainingMilliseconds(deadline)),
          *name++));
    if (status.IsOk()) status = side.RunQuery(format_idle_timeout());
    if (status.IsOk()) return deadline;
    if (status.GetCode() != StatusCode::kDeadlockDetected ||
        attempt_count == kMaximumLockAttemptCount)
      return status;
    std::rotate(names.begin(), name - 1, name);
  }
}

// PostgreSQL cannot stop at a position, so the publisher's writers wait until it has caught up.
Result<SnapshotPair> TakeSnapshotsWhileLocked(MigrationSide& publisher, MigrationSide& subscriber,
                                              const std::vector<TablePair>& tables, int job_count) {
  SnapshotPair pair;
  ASSIGN_OR_RETURN(pair.publisher, OpenConnections(publisher, job_count));
  ASSIGN_OR_RETURN(pair.subscriber, OpenConnections(subscriber, job_count));
  // The server ends this session at the deadline, even if the subscriber or this command hangs.
  ASSIGN_OR_RETURN(MigrationSide locker,
                   MigrationSide::Connect(publisher.GetLabel(), publisher.GetConnectionString(),
                                          publisher.GetName()));
  ASSIGN_OR_RETURN(const MonotonicTime deadline, BlockWriters(locker, tables));
  RETURN_IF_ERROR(BeginSnapshot(pair.publisher));
  RETURN_IF_ERROR(WaitForCommits(subscriber, publisher,
                                 std::chrono::milliseconds(GetRemainingMilliseconds(deadline))));
  RETURN_IF_ERROR(BeginSnapshot(pair.subscriber));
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

Result<RowDigest> ReadDigest(client::Connection& connection, std::string_view copy_command) {
  RETURN_IF_ERROR(connection.RunQuery(copy_command));
  for (RowDigest digest;; ++digest.row_count) {
    ASSIGN_OR_RETURN(const std::string_view row, connection.ReadCopyData());
    if (row.empty()) return digest;
    digest.hash_sum += std::hash<std::string_view>()(row);
  }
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

// Each worker compares one range at a time.
class RangeComparison {
 public:
  RangeComparison(const sql::SourceServer& publisher, const sql::SourceServer& subscriber,
                  const std::vector<TablePair>& tables)
      : publisher_(publisher), subscriber_(subscriber), tables_(tables) {}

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
    fmt::print("{} rows of {} tables are equal.\n", row_count_, tables_.size());
    return {};
  }

 private:
  Status RunWorker(client::TargetConnection& publisher, client::TargetConnection& subscriber) {
    for (std::unique_lock lock(mutex_); table_index_ < tables_.size();) {
      const TablePair& pair = tables_[table_index_];
      const sql::SourceTable& table = pair.published;
      sql::CopyRange range{.lower_bound = next_lower_bound_};
      if (!range.lower_bound) {
        ASSIGN_OR_RETURN(column_name_, FindRangeColumn(publisher, table));
      }
      if (!pair.has_equal_types) column_name_.clear();
      if (!column_name_.empty()) {
        ASSIGN_OR_RETURN(range.upper_bound, sql::FetchRangeEnd(publisher, table, column_name_,
                                                               range.lower_bound, kRangeRowCount));
      }
      next_lower_bound_ = range.upper_bound;
      if (!range.upper_bound) ++table_index_;
      const std::string command = table.FormatCopyCommand(column_name_, range);
      const std::string subscriber_command = pair.subscribed.FormatCopyCommand(column_name_, range);
      lock.unlock();
      RETURN_IF_ERROR(sql::LockSourceTable(publisher_, publisher, table));
      RETURN_IF_ERROR(sql::LockSourceTable(subscriber_, subscriber, pair.subscribed));
      ASSIGN_OR_RETURN(const RowDigest expected, ReadDigest(publisher, command));
      ASSIGN_OR_RETURN(const RowDigest actual, ReadDigest(subscriber, subscriber_command));
      lock.lock();
      row_count_ += expected.row_count;
      if (actual != expected && difference_count_ == 0) first_different_name_ = table.FormatName();
      if (actual == expected || ++difference_count_ > kMaximumPrintedDifferenceCount) continue;
      fmt::print("The publisher has {} rows and the subscriber {}, which differ, in: {}\n",
                 expected.row_count, actual.row_count, command);
    }
    return {};
  }

  const sql::SourceServer& publisher_;
  const sql::SourceServer& subscriber_;
  const std::vector<TablePair>& tables_;
  std::mutex mutex_;
  size_t table_index_ = 0;  // Of the next range, as are the two members below.
  std::string column_name_;
  std::optional<std::string> next_lower_bound_;
  uint64_t row_count_ = 0;
  size_t difference_count_ = 0;
  std::string first_different_name_;
};

sql::SourceTable DescribeComparedTable(const MigratedTable& migrated) {
  sql::SourceTable table{.oid = migrated.table->oid,
                         .schema_name = migrated.table->schema_name,
                         .name = migrated.table->name,
                         .is_partitioned = migrated.table->is_partitioned,
                         .row_filter = migrated.row_filter};
  for (const SideColumn& column : migrated.table->columns)
    table.column_names.push_back(column.name);
  return table;
}

// Compares the migrated tables at `indexes`, and then records the versions of all. The versions
// precede the snapshots, so later DDL is still detected.
Status CompareAndRecordTables(const SideSchema& published, const SideSchema& subscribed,
                              const std::vector<size_t>& indexes, bool is_fenced, int job_count,
                              Duration timeout) {
  MigrationSide& publisher = published.GetSide();
  MigrationSide& subscriber = subscribed.GetSide();
  std::vector<TablePair> tables;
  for (const size_t index : indexes) {
    const MigratedTable& left = published.GetMigratedTables()[index];
    const MigratedTable& right = subscribed.GetMigratedTables()[index];
    tables.push_back({DescribeComparedTable(left), DescribeComparedTable(right),
                      std::ranges::equal(left.table->columns, right.table->columns, {},
                                         &SideColumn::type, &SideColumn::type)});
  }
  SnapshotPair pair;
  if (is_fenced) {
    ASSIGN_OR_RETURN(pair.publisher, OpenSnapshot(publisher, job_count));
    ASSIGN_OR_RETURN(pair.subscriber, OpenSnapshot(subscriber, job_count));
    // A server that hangs must not keep the fence closed.
    for (const Connections* connections : {&pair.publisher, &pair.subscriber}) {
      for (const auto& connection : *connections)
        connection->SetResponseTimeout(kFencedReadTimeout);
    }
  } else {
    ASSIGN_OR_RETURN(pair,
                     subscriber.IsTallyDb()
                         ? TakeSnapshotsWhilePaused(publisher, subscriber, job_count, timeout)
                         : TakeSnapshotsWhileLocked(publisher, subscriber, tables, job_count));
  }
  RETURN_IF_ERROR(
      RangeComparison(publisher.GetServer(), subscriber.GetServer(), tables).CompareTables(pair));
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
  std::vector<size_t> indexes(published.GetMigratedTables().size());
  std::iota(indexes.begin(), indexes.end(), 0);
  return CompareAndRecordTables(published, subscribed, indexes, /*is_fenced=*/false, job_count,
                                timeout);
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
