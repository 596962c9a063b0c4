#pragma once

#include "cli/migration_record.h"

namespace tallydb::cli {

// Other writers queue behind a lock request, so it must end soon.
inline constexpr auto kFenceLockTimeout = std::chrono::milliseconds(1000);
// PostgreSQL cancels an autovacuum that blocks a lock request only after this duration.
inline constexpr auto kDeadlockTimeout = std::chrono::milliseconds(50);

// The connection to one of the two databases of a migration, and its record. The publication, the
// subscription and the schema there have the name of the migration.
class MigrationSide {
 public:
  // `label` names the side in messages.
  static Result<MigrationSide> Connect(std::string label, std::string connection_string,
                                       std::string name);
  // Excludes other commands that change the migration, until the process exits or prints the
  // cleanup script. Loads the record.
  Status LockMigration();
  // Returns the arguments of that advisory lock.
  std::string FormatLockKey() const;

  const std::string& GetLabel() const { return label_; }
  const std::string& GetName() const { return name_; }
  const std::string& GetConnectionString() const { return connection_string_; }
  // Returns the hosts, the ports and the database of the connection string.
  Result<std::string> FormatAddress() const;
  // The system identifier and the OID of the database. A restored group has a new one.
  const std::string& GetDatabaseId() const { return database_id_; }
  sql::Oid GetDatabaseOid() const { return database_oid_; }
  // Empty for a group. Changes with each restart, and so with a failover or a restore, after which
  // PostgreSQL can lack changes that it has confirmed.
  const std::string& GetServerStartTime() const { return server_start_time_; }
  bool HasSynchronousStandby() const { return has_synchronous_standby_; }
  // Whether the database has been restored from the one that stored the record.
  bool IsCopy() const { return record_.database_id != database_id_ || is_outdated_; }
  // Whether the record precedes a cutover that the other side has recorded.
  bool IsOutdated() const { return is_outdated_; }
  void MarkOutdated() { is_outdated_ = true; }
  bool IsConnected() const { return connection_->IsOpen(); }
  bool IsTallyDb() const { return server_.IsTallyDb(); }
  sql::SourceServer& GetServer() { return server_; }

  // These add the label to an error, and roll back an open transaction after it.
  Status RunQuery(std::string_view query);
  Result<std::vector<std::vector<std::string>>> QueryRows(std::string_view query,
                                                          size_t column_count);
  // Returns the values of the only column, separated by commas.
  Result<std::string> QueryList(std::string_view query);
  Result<bool> HasRow(std::string_view query);
  // Fails, and names the values, if `query` returns a row.
  Status RefuseListedObjects(std::string_view query, std::string_view description);
  Status AnnotateError(Status status);

  // Limits each later statement. Zero removes the limit.
  Status SetStatementTimeout(Duration timeout);
  // Begins a transaction whose lock requests wait for kFenceLockTimeout.
  Status BeginTransaction();
  // Runs the scripts in one transaction. If that cannot get its locks, runs each in its own.
  Status RunTableScripts(const std::vector<std::string>& scripts);

  // The result of the last LoadRecord, StoreRecord or CommitRecord.
  const MigrationRecord& GetRecord() const { return record_; }
  MigrationState GetState() const { return record_.state; }
  Status LoadRecord();
  // Returns the statements that store `record`. They also define the function `is_refused`, through
  // which the fence follows the state, so a change of the state needs no lock on a table.
  std::string FormatRecord(const MigrationRecord& record) const;
  // Stores `record` in the open transaction, and commits that.
  Status CommitRecord(MigrationRecord record);
  // Stores `record` in one transaction with `script`.
  Status StoreRecord(MigrationRecord record, std::string_view script = "");
  Status StoreState(MigrationState state);
  // Returns the records of all migrations of the database, by name.
  Result<std::map<std::string, MigrationRecord>> ListMigrations();
  // Adds to a lock timeout the process ids of the other holders of the locks with `condition`.
  Status AnnotateLockHolders(Status status, std::string_view condition);

  // Returns a condition that holds in the sessions of subscriptions. It needs a superuser.
  std::string_view FormatApplierCondition() const;

 private:
  Status ConfigurePostgresqlSession();
  Status FetchDatabaseId();

  std::string label_;
  std::string connection_string_;
  std::string name_;
  std::string database_id_;
  sql::Oid database_oid_ = 0;
  std::string server_start_time_;
  bool has_synchronous_standby_ = false;
  bool is_outdated_ = false;
  sql::SourceServer server_;
  sql::SourceConnection connection_;
  MigrationRecord record_;
};

}  // namespace tallydb::cli
