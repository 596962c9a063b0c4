#pragma once

#include "sql/subscription/source_tables.h"

namespace tallydb::cli {

// Other writers queue behind a lock request, so it must end soon.
inline constexpr auto kFenceLockTimeout = std::chrono::milliseconds(1000);

// Stored as the comment of the migration's schema, in the transaction that changes the fence.
enum class MigrationState {
  kNone,
  kPassive,       // The fence refuses writes.
  kSynchronized,  // As kPassive, and the side has every write of the other, which is fenced.
  kActive,        // Writes are allowed.
  kFinished,      // The fence allows only deletes.
};

// The published tables of one side.
struct MigratedTables {
  bool are_all_tables = false;
  std::vector<sql::SourceTable> tables;
};

// One of the two servers of a migration. Its publication, subscription, slot and schema have the
// name of the migration. The schema has the functions of the *fence*: triggers that refuse writes
// of the migrated rows. A subscription does not fire them.
class MigrationSide {
 public:
  // `label` names the side in messages.
  static Result<MigrationSide> Connect(std::string label, std::string connection_string,
                                       std::string name);

  const std::string& GetLabel() const { return label_; }
  const std::string& GetName() const { return name_; }
  const std::string& GetConnectionString() const { return connection_string_; }
  sql::SourceServer& GetServer() { return server_; }
  client::TargetConnection& GetConnection() { return *connection_; }

  // These add the label to an error, and roll back an open transaction after it.
  Status RunQuery(std::string_view query);
  Result<std::vector<std::vector<std::string>>> QueryRows(std::string_view query,
                                                          size_t column_count);
  // Returns the values of the only column, separated by commas.
  Result<std::string> QueryList(std::string_view query);
  Result<bool> HasRow(std::string_view query);

  // Excludes other commands that change the migration, until the process exits.
  Status LockMigration();
  Result<MigrationState> FetchState();
  std::string FormatStateChange(MigrationState state) const;
  // Changes the fence and the state. Fails if a writer holds a table for kFenceLockTimeout.
  Status SetFence(const MigratedTables& migrated, MigrationState state);
  Status DropFence();

  Result<bool> HasPublication();
  Result<MigratedTables> FetchTables();
  // Returns the other side's tables with the OIDs of this side. Omits those that it lacks.
  Result<MigratedTables> FindTables(const MigratedTables& migrated);
  // Does nothing if it exists. `table_clauses` are as in FOR TABLE, or empty for all tables. Fails
  // if the publication would make an UPDATE or DELETE fail, or omit a column.
  Status CreatePublication(const std::vector<std::string>& table_clauses);

  // Fails if the subscription has another publisher.
  Result<bool> IsSubscribedTo(const MigrationSide& publisher);
  // Returns the statement that subscribes to `publisher`.
  std::string FormatSubscription(const MigrationSide& publisher, std::string_view options) const;
  // Fails if the subscription is disabled.
  Status CheckSubscription();
  // Waits until this side has applied the earlier commits of `publisher`.
  Status WaitForCommits(MigrationSide& publisher, Duration timeout);
  Status WaitForPosition(std::string_view lsn, Duration timeout);

 private:
  Status AnnotateError(Status status);
  // Returns the quoted columns of the replica identity.
  Result<std::vector<std::string>> FetchIdentityColumns(const sql::SourceTable& table);
  Status CheckTableCanBePublished(const sql::SourceTable& table);
  Result<std::string> FormatFenceFunction(const sql::SourceTable& table,
                                          std::string_view function_name);

  std::string label_;
  std::string connection_string_;
  std::string name_;
  sql::SourceServer server_;
  sql::SourceConnection connection_;
};

// Returns the name of `table` without its inheritance children, and a condition for its migrated
// rows.
std::string FormatMigratedRows(const sql::SourceTable& table);

}  // namespace tallydb::cli
