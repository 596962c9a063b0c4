#include "cli/migration_side.h"

#include <absl/strings/str_join.h>

#include "sql/types/text_format.h"

namespace tallydb::cli {
namespace {

constexpr int kLockAttemptCount = 3;
constexpr Duration kCancellationTimeout = std::chrono::seconds(5);

// Another role's comment is no record: the steps run the SQL text of a record as a superuser.
constexpr std::string_view kSchemaCommentQuery =
    "SELECT nspname, CASE WHEN rolsuper THEN obj_description(n.oid, 'pg_namespace') END "
    "FROM pg_namespace n JOIN pg_roles r ON r.oid = nspowner";

bool IsLockConflict(const Status& status) {
  return status.GetCode() == StatusCode::kLockNotAvailable ||
         status.GetCode() == StatusCode::kDeadlockDetected;
}

}  // namespace

Result<MigrationSide> MigrationSide::Connect(std::string label, std::string connection_string,
                                             std::string name) {
  MigrationSide side;
  side.label_ = std::move(label);
  side.connection_string_ = std::move(connection_string);
  side.name_ = std::move(name);
  RETURN_IF_ERROR(side.AnnotateError([&]() -> Status {
    ASSIGN_OR_RETURN(side.server_,
                     sql::SourceServer::Create(side.connection_string_, "tallydb migrate"));
    ASSIGN_OR_RETURN(side.connection_, side.server_.OpenConnection());
    return {};
  }()));
  ASSIGN_OR_RETURN(const bool is_replica, side.HasRow("SELECT WHERE pg_is_in_recovery()"));
  if (is_replica)
    return MakeError(StatusCode::kReadOnlySqlTransaction,
                     "the {} is a replica; add target_session_attrs=primary", side.label_);
  RETURN_IF_ERROR(side.RunQuery("SET default_transaction_read_only = off"));
  if (!side.IsTallyDb()) RETURN_IF_ERROR(side.ConfigurePostgresqlSession());
  RETURN_IF_ERROR(side.FetchDatabaseId());
  RETURN_IF_ERROR(side.LoadRecord());
  return side;
}

Status MigrationSide::ConfigurePostgresqlSession() {
  // The TCP timeouts release the session's locks if the host of the command fails. The replica
  // role disables event triggers, which could write to a fenced table.
  RETURN_IF_ERROR(RunQuery(fmt::format("SET deadlock_timeout = {}", kDeadlockTimeout.count())));
  ASSIGN_OR_RETURN(
      const auto rows,
      QueryRows("SET synchronous_commit = on; SET password_encryption = 'scram-sha-256'; "
                "SET client_connection_check_interval = '1s'; SET jit = off; "
                "SET session_replication_role = replica; "
                "SET tcp_user_timeout = '20s'; "
                "SELECT extract(epoch FROM pg_postmaster_start_time()), "
                "current_setting('synchronous_standby_names') <> ''",
                2));
  server_start_time_ = rows.at(0)[0];
  has_synchronous_standby_ = rows[0][1] == "t";
  return {};
}

Status MigrationSide::FetchDatabaseId() {
  ASSIGN_OR_RETURN(const std::string oid,
                   QueryList("SELECT oid FROM pg_database WHERE datname = current_database()"));
  database_oid_ = std::stoul(oid);
  const Result<std::string> system_id = [&]() -> Result<std::string> {
    if (!IsTallyDb())
      return connection_->QueryValue("SELECT system_identifier FROM pg_control_system()");
    ASSIGN_OR_RETURN(const auto connection, server_.OpenConnection(/*is_replication=*/true));
    ASSIGN_OR_RETURN(const sql::SourceIdentity identity, sql::IdentifySource(*connection));
    return identity.system_id;
  }();
  RETURN_IF_ERROR(AnnotateError(system_id.GetStatus()));
  database_id_ = *system_id + '/' + oid;
  return {};
}

Result<std::string> MigrationSide::FormatAddress() const {
  ASSIGN_OR_RETURN(auto keywords, client::ParseConnectionString(connection_string_));
  return fmt::format("host={} port={} dbname={}", keywords["host"], keywords["port"],
                     keywords["dbname"]);
}

std::string MigrationSide::FormatLockKey() const {
  return fmt::format("pg_catalog.hashtext('tallydb migrate'), pg_catalog.hashtext('{}')", name_);
}

Status MigrationSide::LockMigration() {
  // The session of an interrupted command ends after its statement.
  Status status =
      RunQuery(fmt::format("BEGIN; SET LOCAL lock_timeout = '5s'; SELECT "
                           "pg_advisory_lock({}); COMMIT",
                           FormatLockKey()));
  if (status.IsOk()) return LoadRecord();
  if (status.GetCode() != StatusCode::kLockNotAvailable) return status;
  status = AnnotateLockHolders(
      MakeError(status.GetCode(), "another command is changing migration \"{}\" on the {}", name_,
                label_),
      "locktype = 'advisory' AND classid = hashtext('tallydb migrate')::oid");
  return {StatusCode::kObjectInUse, std::string(status.GetMessage())};
}

Status MigrationSide::AnnotateLockHolders(Status status, std::string_view condition) {
  if (!IsLockConflict(status)) return status;
  const Result<std::string> process_ids = QueryList(
      fmt::format("SELECT DISTINCT pid FROM pg_locks WHERE granted AND pid <> pg_backend_pid() AND "
                  "database = {} AND {} ORDER BY 1",
                  database_oid_, condition));
  if (!process_ids.IsOk() || process_ids->empty()) return status;
  return MakeError(status.GetCode(), "{} (the lock is held by process id {})", status.GetMessage(),
                   *process_ids);
}

Status MigrationSide::AnnotateError(Status status) {
  if (status.IsOk()) return status;
  if (connection_ && connection_->IsOpen() && connection_->IsInTransactionBlock())
    std::ignore = connection_->RunQuery("ROLLBACK");
  return MakeError(status.GetCode(), "{}: {}", label_, status.GetMessage());
}

Status MigrationSide::RunQuery(std::string_view query) {
  return AnnotateError(connection_->RunQuery(query));
}

Result<std::vector<std::vector<std::string>>> MigrationSide::QueryRows(std::string_view query,
                                                                       size_t column_count) {
  auto rows = sql::QueryTextRows(*connection_, query, column_count);
  RETURN_IF_ERROR(AnnotateError(rows.GetStatus()));
  return rows;
}

Result<std::string> MigrationSide::QueryList(std::string_view query) {
  ASSIGN_OR_RETURN(const auto rows, QueryRows(query, 1));
  return absl::StrJoin(rows, ", ", [](std::string* output, const auto& row) { *output += row[0]; });
}

Result<bool> MigrationSide::HasRow(std::string_view query) {
  RETURN_IF_ERROR(RunQuery(query));
  return !connection_->GetRows().empty();
}

Status MigrationSide::RefuseListedObjects(std::string_view query, std::string_view description) {
  ASSIGN_OR_RETURN(const std::string names, QueryList(query));
  if (names.empty()) return {};
  return MakeError(StatusCode::kFeatureNotSupported, "the {} has {}: {}", label_, description,
                   names);
}

Status MigrationSide::SetStatementTimeout(Duration timeout) {
  RETURN_IF_ERROR(
      RunQuery(fmt::format("SET statement_timeout = {}", timeout / std::chrono::milliseconds(1))));
  connection_->SetResponseTimeout(timeout == Duration::zero() ? sql::kUnlimitedResponseTimeout
                                                              : timeout + kCancellationTimeout);
  return {};
}

Status MigrationSide::BeginTransaction() {
  return RunQuery(fmt::format("BEGIN; SET LOCAL lock_timeout = {}", kFenceLockTimeout.count()));
}

Status MigrationSide::RunTableScripts(const std::vector<std::string>& scripts) {
  const auto run_script = [&](const std::string& script) -> Status {
    RETURN_IF_ERROR(BeginTransaction());
    return RunQuery(script + "COMMIT");
  };
  if (scripts.empty()) return {};
  if (Status status = run_script(absl::StrJoin(scripts, "")); !IsLockConflict(status))
    return status;
  for (const std::string& script : scripts) {
    Status status = run_script(script);
    for (int count = 1; count < kLockAttemptCount && IsLockConflict(status); ++count)
      status = run_script(script);
    if (IsLockConflict(status))
      return MakeError(status.GetCode(), "{}; end the long transactions that delay: {}",
                       status.GetMessage(), script);
    RETURN_IF_ERROR(status);
  }
  return {};
}

Status MigrationSide::LoadRecord() {
  ASSIGN_OR_RETURN(
      const auto rows,
      QueryRows(fmt::format("{} WHERE nspname = '{}'", kSchemaCommentQuery, name_), 2));
  const auto record = rows.empty() ? MigrationRecord() : DecodeMigrationRecord(rows[0][1]);
  if (!record)
    return MakeError(StatusCode::kDuplicateObject,
                     "the {} has another schema \"{}\"; choose another --name", label_, name_);
  record_ = *record;
  return {};
}

Result<std::map<std::string, MigrationRecord>> MigrationSide::ListMigrations() {
  ASSIGN_OR_RETURN(const auto rows,
                   QueryRows(fmt::format("{} WHERE n.oid IN (SELECT pronamespace FROM pg_proc "
                                         "WHERE proname IN ('fence', 'is_refused'))",
                                         kSchemaCommentQuery),
                             2));
  std::map<std::string, MigrationRecord> records;
  for (const std::vector<std::string>& row : rows) {
    if (auto record = DecodeMigrationRecord(row[1])) records[row[0]] = *std::move(record);
  }
  // Release 0.4.0 has stored no tables, and no row filters. Its triggers show the former.
  for (auto& [name, record] : records) {
    if (!record.id.empty()) continue;
    ASSIGN_OR_RETURN(
        const auto tables,
        QueryRows("SELECT DISTINCT n.nspname, relname FROM pg_trigger JOIN pg_proc p ON p.oid = "
                  "tgfoid JOIN pg_namespace f ON f.oid = pronamespace JOIN pg_class c ON c.oid = "
                  "tgrelid JOIN pg_namespace n ON n.oid = relnamespace WHERE f.nspname = " +
                      sql::QuoteLiteral(name),
                  2));
    record.tables.clear();
    for (const std::vector<std::string>& row : tables) record.tables.push_back({row[0], row[1]});
  }
  return records;
}

std::string_view MigrationSide::FormatApplierCondition() const {
  // A group's subscriptions fire no triggers. Any PostgreSQL session of a superuser can set
  // session_replication_role, so the triggers there fire always.
  return IsTallyDb() ? "false" : "pg_catalog.pg_replication_origin_session_is_setup()";
}

std::string MigrationSide::FormatRecord(const MigrationRecord& record) const {
  const std::string_view condition =
      record.state == MigrationState::kActive || record.are_rows_deleted ? "false"
      : record.state == MigrationState::kFinished                        ? "operation <> 'DELETE'"
                                                                         : "true";
  return fmt::format(
      R"(CREATE SCHEMA IF NOT EXISTS "{0}"; COMMENT ON SCHEMA "{0}" IS {1}; )"
      R"(CREATE OR REPLACE FUNCTION "{0}".is_refused(operation text) RETURNS boolean )"
      "LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$BEGIN RETURN "
      "{2} AND NOT {3}; END$$;",
      name_, sql::QuoteLiteral(EncodeMigrationRecord(record)), condition, FormatApplierCondition());
}

Status MigrationSide::CommitRecord(MigrationRecord record) {
  RETURN_IF_ERROR(RunQuery(FormatRecord(record) + "COMMIT"));
  record_ = std::move(record);
  return {};
}

Status MigrationSide::StoreRecord(MigrationRecord record, std::string_view script) {
  RETURN_IF_ERROR(BeginTransaction());
  if (!script.empty()) RETURN_IF_ERROR(RunQuery(script));
  return CommitRecord(std::move(record));
}

Status MigrationSide::StoreState(MigrationState state) {
  MigrationRecord record = record_;
  record.state = state;
  return StoreRecord(std::move(record));
}

}  // namespace tallydb::cli
