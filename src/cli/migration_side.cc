#include "cli/migration_side.h"

#include <absl/strings/str_join.h>

#include "base/fiber.h"
#include "sql/types/text_format.h"

namespace tallydb::cli {
namespace {

using sql::QuoteLiteral;
using sql::QuoteRemoteName;

constexpr std::array<std::string_view, 5> kStateNames = {"", "passive", "synchronized", "active",
                                                         "finished"};
constexpr Duration kAppliedPollInterval = std::chrono::milliseconds(5);

// Selects the table `oid` and its partitions as `tree`.
std::string FormatPartitionTree(sql::Oid oid) {
  return fmt::format(
      "WITH RECURSIVE tree (oid) AS (SELECT {}::oid UNION SELECT inhrelid FROM pg_inherits, tree "
      "WHERE inhparent = oid)",
      oid);
}

}  // namespace

std::string FormatMigratedRows(const sql::SourceTable& table) {
  return fmt::format("{}{} WHERE {}", table.is_partitioned ? "" : "ONLY ", table.FormatName(),
                     table.row_filter.empty() ? "true" : table.row_filter);
}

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
  if (!side.server_.IsTallyDb()) RETURN_IF_ERROR(side.RunQuery("SET synchronous_commit = on"));
  return side;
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

Status MigrationSide::LockMigration() {
  // The session of an interrupted command ends after its statement.
  Status status =
      RunQuery(fmt::format("BEGIN; SET LOCAL lock_timeout = '5s'; SELECT "
                           "pg_advisory_lock(hashtext('tallydb migrate'), hashtext('{}')); COMMIT",
                           name_));
  if (status.GetCode() != StatusCode::kLockNotAvailable) return status;
  return MakeError(StatusCode::kObjectInUse,
                   "another command is changing migration \"{}\" on the {}", name_, label_);
}

Result<MigrationState> MigrationSide::FetchState() {
  ASSIGN_OR_RETURN(
      const auto rows,
      QueryRows(
          fmt::format(
              "SELECT obj_description(oid, 'pg_namespace') FROM pg_namespace WHERE nspname = '{}'",
              name_),
          1));
  if (rows.empty()) return MigrationState::kNone;
  const auto* const state =
      std::ranges::find(kStateNames.begin() + 1, kStateNames.end(), rows[0][0]);
  if (state != kStateNames.end()) return static_cast<MigrationState>(state - kStateNames.begin());
  return MakeError(StatusCode::kDuplicateObject,
                   "the {} has another schema \"{}\"; choose another --name", label_, name_);
}

std::string MigrationSide::FormatStateChange(MigrationState state) const {
  return fmt::format(R"(CREATE SCHEMA IF NOT EXISTS "{0}"; COMMENT ON SCHEMA "{0}" IS '{1}';)",
                     name_, kStateNames[ToInteger(state)]);
}

Result<std::vector<std::string>> MigrationSide::FetchIdentityColumns(
    const sql::SourceTable& table) {
  ASSIGN_OR_RETURN(
      const bool is_full,
      HasRow(fmt::format("SELECT FROM pg_class WHERE oid = {} AND relreplident = 'f'", table.oid)));
  std::vector<std::string> names = table.column_names;
  if (!is_full) {
    ASSIGN_OR_RETURN(sql::SourceKey key, sql::FetchSourceKey(*connection_, table));
    names = std::move(key.column_names);
  }
  for (std::string& name : names) name = QuoteRemoteName(name);
  return names;
}

Result<std::string> MigrationSide::FormatFenceFunction(const sql::SourceTable& table,
                                                       std::string_view function_name) {
  std::string condition = "true";
  if (!table.row_filter.empty()) {
    ASSIGN_OR_RETURN(const auto column_names, FetchIdentityColumns(table));
    const auto format_test = [&](std::string_view row_name) {
      return fmt::format("EXISTS (SELECT FROM (SELECT {0}.{1}) AS fenced ({2}) WHERE {3})",
                         row_name, absl::StrJoin(column_names, fmt::format(", {}.", row_name)),
                         absl::StrJoin(column_names, ", "), table.row_filter);
    };
    condition =
        fmt::format("TG_OP = 'TRUNCATE' OR TG_OP <> 'INSERT' AND {} OR TG_OP <> 'DELETE' AND {}",
                    format_test("OLD"), format_test("NEW"));
  }
  return fmt::format(
      "CREATE OR REPLACE FUNCTION {} RETURNS trigger LANGUAGE plpgsql AS {};", function_name,
      QuoteLiteral(fmt::format("BEGIN IF {} THEN RAISE 'migration \"{}\" refuses this write of "
                               "table \"%\": the rows belong to the other server', "
                               "TG_TABLE_NAME USING ERRCODE = '25006'; END IF; RETURN NULL; END",
                               condition, name_)));
}

Status MigrationSide::SetFence(const MigratedTables& migrated, MigrationState state) {
  const std::string write_events =
      state == MigrationState::kFinished ? "INSERT OR UPDATE" : "INSERT OR UPDATE OR DELETE";
  std::string script = FormatStateChange(state);
  // Unlike DROP TRIGGER, these statements do not wait for readers.
  const auto add_trigger = [&](std::string_view suffix, std::string_view events,
                               std::string_view table_name, std::string_view level,
                               std::string_view function_name) {
    script += fmt::format(
        R"(CREATE OR REPLACE TRIGGER "{0}{1}" {2} ON {3} FOR EACH {4} EXECUTE FUNCTION {5}; ALTER TABLE {3} {6} TRIGGER "{0}{1}";)",
        name_, suffix, events, table_name, level, function_name,
        state == MigrationState::kActive ? "DISABLE" : "ENABLE");
  };
  const std::string common_function_name = fmt::format("\"{}\".fence()", name_);
  ASSIGN_OR_RETURN(const std::string common_function,
                   FormatFenceFunction({}, common_function_name));
  script += common_function;
  // A statement fires the statement triggers only of the table that it names. Those of a
  // partitioned table come first, because its writers lock it before the partitions.
  std::string partition_query = migrated.are_all_tables
                                    ? "SELECT oid::regclass FROM pg_class WHERE relkind = 'p' AND "
                                      "relpersistence <> 't' ORDER BY relispartition;"
                                    : "";
  for (const sql::SourceTable& table : migrated.tables) {
    if (migrated.are_all_tables) break;
    const std::string function_name = fmt::format("\"{}\".fence_{}()", name_, table.oid);
    ASSIGN_OR_RETURN(const std::string function, FormatFenceFunction(table, function_name));
    script += function;
    add_trigger("_row", "AFTER " + write_events, table.FormatName(), "ROW", function_name);
    if (table.is_partitioned)
      partition_query += FormatPartitionTree(table.oid) + "SELECT oid::regclass FROM tree;";
  }
  ASSIGN_OR_RETURN(auto table_names, QueryRows(partition_query, 1));
  for (const sql::SourceTable& table : migrated.tables) table_names.push_back({table.FormatName()});
  for (const std::vector<std::string>& row : table_names) {
    add_trigger("",
                migrated.are_all_tables ? "BEFORE TRUNCATE OR " + write_events : "BEFORE TRUNCATE",
                row[0], "STATEMENT", common_function_name);
  }
  return RunQuery(fmt::format("BEGIN; SET LOCAL lock_timeout = {}; {} COMMIT",
                              kFenceLockTimeout.count(), script));
}

Status MigrationSide::DropFence() {
  return RunQuery(fmt::format(
      R"(BEGIN; SET LOCAL lock_timeout = '1s'; DROP SCHEMA IF EXISTS "{}" CASCADE; COMMIT)",
      name_));
}

Result<bool> MigrationSide::HasPublication() {
  return HasRow(fmt::format("SELECT FROM pg_publication WHERE pubname = '{}'", name_));
}

Result<MigratedTables> MigrationSide::FetchTables() {
  auto tables = sql::FetchSourceTables(server_, *connection_, {&name_, 1});
  RETURN_IF_ERROR(AnnotateError(tables.GetStatus()));
  MigratedTables migrated{.tables = *std::move(tables)};
  std::ranges::sort(migrated.tables, {}, &sql::SourceTable::FormatName);
  ASSIGN_OR_RETURN(migrated.are_all_tables,
                   HasRow(fmt::format(
                       "SELECT FROM pg_publication WHERE pubname = '{}' AND puballtables", name_)));
  return migrated;
}

Result<MigratedTables> MigrationSide::FindTables(const MigratedTables& migrated) {
  MigratedTables found{migrated.are_all_tables};
  for (sql::SourceTable table : migrated.tables) {
    ASSIGN_OR_RETURN(
        const auto rows,
        QueryRows(fmt::format("SELECT oid, relkind FROM pg_class WHERE oid = to_regclass({})",
                              QuoteLiteral(table.FormatName())),
                  2));
    if (rows.empty()) continue;
    table.oid = std::stoul(rows[0][0]);
    table.is_partitioned = rows[0][1] == "p";
    found.tables.push_back(std::move(table));
  }
  return found;
}

Status MigrationSide::CheckTableCanBePublished(const sql::SourceTable& table) {
  const auto refuse_table = [&](std::string_view cause) {
    return AnnotateError(MakeError(StatusCode::kObjectNotInPrerequisiteState, "table {} {}",
                                   table.FormatName(), cause));
  };
  ASSIGN_OR_RETURN(const auto columns,
                   QueryRows(fmt::format("SELECT attname FROM pg_attribute WHERE attrelid = {} AND "
                                         "attnum > 0 AND NOT attisdropped AND attgenerated = ''",
                                         table.oid),
                             1));
  if (columns.size() != table.column_names.size())
    return refuse_table("has a column list, but a migration moves whole rows");
  ASSIGN_OR_RETURN(
      const auto leaves,
      QueryRows(FormatPartitionTree(table.oid) +
                    "SELECT oid FROM tree JOIN pg_class USING (oid) WHERE relkind = 'r'",
                1));
  std::vector<sql::SourceTable> members = {table};
  for (size_t index = 0; table.is_partitioned && index < leaves.size(); ++index)
    members.emplace_back(table).oid = std::stoul(leaves[index][0]);
  for (const sql::SourceTable& member : members) {
    ASSIGN_OR_RETURN(const auto names, FetchIdentityColumns(member));
    const Status status =
        names.empty() ? Status(StatusCode::kUndefinedColumn, "")
        : table.row_filter.empty()
            ? Status()
            : connection_->RunQuery(
                  fmt::format("SELECT FROM (SELECT {} FROM {}) AS identities WHERE {} LIMIT 0",
                              absl::StrJoin(names, ", "), table.FormatName(), table.row_filter));
    if (status.GetCode() == StatusCode::kUndefinedColumn)
      return refuse_table(
          names.empty() ? "has no replica identity; add a primary key, or set REPLICA IDENTITY FULL"
                        : "has a row filter on columns outside its key; set REPLICA IDENTITY FULL, "
                          "also in its partitions");
    RETURN_IF_ERROR(AnnotateError(status));
  }
  return {};
}

Status MigrationSide::CreatePublication(const std::vector<std::string>& table_clauses) {
  ASSIGN_OR_RETURN(const bool exists, HasPublication());
  if (exists) return {};
  // The row filter of a partitioned table needs the option.
  RETURN_IF_ERROR(RunQuery(fmt::format(
      R"(BEGIN; SET LOCAL search_path TO DEFAULT; CREATE PUBLICATION "{}" FOR {}; SET LOCAL search_path = '')",
      name_,
      table_clauses.empty() ? "ALL TABLES"
                            : fmt::format("TABLE {} WITH (publish_via_partition_root)",
                                          absl::StrJoin(table_clauses, ", ")))));
  ASSIGN_OR_RETURN(const MigratedTables migrated, FetchTables());
  for (const sql::SourceTable& table : migrated.tables)
    RETURN_IF_ERROR(CheckTableCanBePublished(table));
  return RunQuery("COMMIT");
}

Result<bool> MigrationSide::IsSubscribedTo(const MigrationSide& publisher) {
  ASSIGN_OR_RETURN(
      const auto rows,
      QueryRows(fmt::format("SELECT subconninfo FROM pg_subscription JOIN pg_database d ON d.oid = "
                            "subdbid WHERE subname = '{}' AND datname = current_database()",
                            name_),
                1));
  if (rows.empty()) return false;
  ASSIGN_OR_RETURN(auto actual, client::ParseConnectionString(rows[0][0]));
  ASSIGN_OR_RETURN(auto expected, client::ParseConnectionString(publisher.connection_string_));
  for (const char* keyword : {"host", "port", "dbname"}) {
    if (actual[keyword] == expected[keyword]) continue;
    return MakeError(StatusCode::kInvalidParameterValue,
                     "the {} follows {}={}, but the {} has {}={}", label_, keyword, actual[keyword],
                     publisher.label_, keyword, expected[keyword]);
  }
  return true;
}

std::string MigrationSide::FormatSubscription(const MigrationSide& publisher,
                                              std::string_view options) const {
  return fmt::format(R"(CREATE SUBSCRIPTION "{0}" CONNECTION {1} PUBLICATION "{0}" WITH ({2}))",
                     name_, QuoteLiteral(publisher.connection_string_), options);
}

Status MigrationSide::CheckSubscription() {
  ASSIGN_OR_RETURN(
      const auto rows,
      QueryRows(
          fmt::format(
              server_.IsTallyDb()
                  ? fmt::runtime(
                        "SELECT coalesce(error_message, 'by a command') FROM tallydb_subscriptions "
                        "WHERE name = '{}' AND state IN ('failed', 'disabled')")
                  : fmt::runtime("SELECT 'see the server log' FROM pg_subscription WHERE subname = "
                                 "'{}' AND NOT subenabled"),
              name_),
          1));
  if (rows.empty()) return {};
  return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                   "subscription \"{}\" of the {} is disabled: {}", name_, label_, rows[0][0]);
}

Status MigrationSide::WaitForCommits(MigrationSide& publisher, Duration timeout) {
  ASSIGN_OR_RETURN(const std::string lsn, publisher.QueryList("SELECT pg_current_wal_flush_lsn()"));
  return WaitForPosition(lsn, timeout);
}

Status MigrationSide::WaitForPosition(std::string_view lsn, Duration timeout) {
  const MonotonicTime deadline = GetSystemMonotonicTime() + timeout;
  for (;; SleepFor(kAppliedPollInterval)) {
    ASSIGN_OR_RETURN(const bool is_applied,
                     HasRow(fmt::format("SELECT FROM pg_stat_subscription WHERE subname = '{}' AND "
                                        "relid IS NULL AND latest_end_lsn >= {}",
                                        name_, QuoteLiteral(lsn))));
    if (is_applied) return {};
    RETURN_IF_ERROR(CheckSubscription());
    if (GetSystemMonotonicTime() >= deadline) {
      return MakeError(StatusCode::kQueryCanceled,
                       "the {} has not applied position {} within {} ms", label_, lsn,
                       timeout / std::chrono::milliseconds(1));
    }
  }
}

}  // namespace tallydb::cli
