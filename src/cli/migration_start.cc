#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include "base/fiber.h"
#include "base/file_system.h"
#include "cli/migration_checks.h"
#include "cli/migration_fence.h"
#include "cli/migration_foreign_keys.h"
#include "cli/migration_pairing.h"
#include "cli/migration_replication.h"
#include "cli/migration_sequences.h"
#include "cli/migration_steps.h"
#include "cli/migration_table_access.h"
#include "sql/types/text_format.h"

namespace tallydb::cli {
namespace {

constexpr Duration kCopyPollInterval = std::chrono::milliseconds(100);
constexpr int kPollCountPerReport = 10;
constexpr int kMaximumWorkerErrorCount = 3;
constexpr Duration kWorkerErrorDuration = std::chrono::seconds(10);

// Runs a client program of PostgreSQL. The password is not among its arguments, which others can
// read.
Status RunClientProgram(const MigrationSide& side, std::vector<std::string> arguments) {
  ASSIGN_OR_RETURN(auto keywords, client::ParseConnectionString(side.GetConnectionString()));
  std::string password_variable = "PGPASSWORD=" + keywords["password"];
  keywords.erase("password");
  arguments.push_back("--dbname=" + client::FormatConnectionString(keywords));
  arguments.emplace_back("--no-password");
  std::vector<char*> argument_pointers;
  argument_pointers.reserve(arguments.size() + 1);
  for (std::string& argument : arguments) argument_pointers.push_back(argument.data());
  argument_pointers.push_back(nullptr);
  // Other libpq variables could select another server than the connection string alone.
  std::vector<char*> variables = {password_variable.data()};
  for (char** variable = environ; *variable != nullptr; ++variable) {
    if (!std::string_view(*variable).starts_with("PG")) variables.push_back(*variable);
  }
  variables.push_back(nullptr);
  pid_t process_id = 0;
  if (const int error = posix_spawnp(&process_id, argument_pointers[0], nullptr, nullptr,
                                     argument_pointers.data(), variables.data()))
    return MakeError(StatusCode::kIoError, "cannot run {}: {}", arguments[0],
                     std::generic_category().message(error));
  int exit_status = 0;
  if (waitpid(process_id, &exit_status, 0) == process_id && exit_status == 0) return {};
  return MakeError(StatusCode::kIoError,
                   "{} has failed on the {}; to create the tables yourself, use --existing-schema",
                   arguments[0], side.GetLabel());
}

// Removes from the dump at `path` the statements that need a role of RestrictSubscription, or the
// owner of its event trigger.
Status RemoveApplierStatements(const std::string& path,
                               const std::vector<std::string>& role_names) {
  ASSIGN_OR_RETURN(const std::string dump, ReadWholeFile(GetPosixFileSystem(), path));
  std::vector<std::string> lines = absl::StrSplit(dump, '\n');
  for (const std::string& name : role_names) {
    std::erase_if(lines, [&](const std::string& line) {
      return (line.starts_with("GRANT ") && line.ends_with(" TO " + name + ';')) ||
             line.starts_with("ALTER EVENT TRIGGER " + name + ' ');
    });
  }
  return WriteSyncedFile(GetPosixFileSystem(), path, absl::StrJoin(lines, "\n"));
}

// Also stores `record` on the target, in the same transaction.
Status CopySchema(MigrationSide& source, MigrationSide& target, const MigrationRecord& record) {
  // The dump has the records and the fences of the source's migrations.
  ASSIGN_OR_RETURN(const auto records, source.ListMigrations());
  std::string script = "SET client_min_messages = warning;";
  std::vector<std::string> role_names;
  for (const auto& [name, other_record] : records) {
    role_names.push_back(FormatApplierRoleName(source, name));
    ASSIGN_OR_RETURN(const std::string definitions,
                     FormatSequenceDefinitions(source, other_record));
    script += fmt::format("DROP SCHEMA {} CASCADE; {}", sql::QuoteRemoteName(name), definitions);
  }
  const int descriptor = memfd_create("schema", 0);
  if (descriptor < 0)
    return MakeError(StatusCode::kIoError, "cannot create a file for the schema: {}",
                     std::generic_category().message(errno));
  const absl::Cleanup close_file = [&] { close(descriptor); };
  const std::string path = fmt::format("/proc/self/fd/{}", descriptor);
  const std::string file_option = "--file=" + path;
  fmt::print(stderr, "Copying the schema\n");
  RETURN_IF_ERROR(RunClientProgram(
      source, {"pg_dump", "--schema-only", "--no-publications", "--no-subscriptions",
               "--no-tablespaces", "--no-sync", file_option}));
  RETURN_IF_ERROR(RemoveApplierStatements(path, role_names));
  const DdlGuard guard = FormatDdlGuard(target);
  RETURN_IF_ERROR(RunClientProgram(
      target, {"psql", "--no-psqlrc", "--quiet", "--output=/dev/null", "--single-transaction",
               "--set=ON_ERROR_STOP=1", "--command=" + guard.prologue, file_option,
               "--command=" + guard.epilogue + script + target.FormatRecord(record)}));
  return target.LoadRecord();
}

Status CheckPostgresqlSource(MigrationSide& source, const MigrationStartOptions& options) {
  if (options.table_clauses.empty())
    RETURN_IF_ERROR(source.RefuseListedObjects("SELECT oid FROM pg_largeobject_metadata LIMIT 10",
                                               "large objects, which it cannot publish"));
  if (options.accepts_byte_order) return {};
  return source.RefuseListedObjects(
      "SELECT table_name || '.' || column_name FROM information_schema.columns WHERE table_schema "
      "NOT IN ('pg_catalog', 'information_schema') "
      "AND udt_name ~ '^_?(text|varchar|bpchar|citext)$' AND (udt_name ~ 'citext' OR "
      "coalesce(collation_name NOT IN ('C', 'POSIX', 'ucs_basic'), 'a' < 'B')) ORDER BY 1",
      "text columns that TallyDB compares in byte order instead (see --accept-byte-order)");
}

// Fails unless all objects with the name of the migration can be replaced.
Status CheckNameIsAvailable(MigrationSide& source, MigrationSide& target) {
  for (MigrationSide* side : {&source, &target}) {
    if (side->GetState() == MigrationState::kNone) RETURN_IF_ERROR(CheckReplicationNames(*side));
  }
  // Without its slot, an earlier migration of the source cannot continue.
  ASSIGN_OR_RETURN(const bool has_slot, HasSlot(source));
  const bool is_source_used =
      has_slot && source.GetRecord().peer_database_id != target.GetDatabaseId();
  if (!is_source_used && (target.GetState() == MigrationState::kNone ||
                          target.GetRecord().peer_database_id == source.GetDatabaseId()))
    return {};
  return MakeError(StatusCode::kDuplicateObject,
                   "the {} has a migration \"{}\" with another database; finish it, or choose "
                   "another --name",
                   (is_source_used ? source : target).GetLabel(), source.GetName());
}

// Returns a query for `columns` of the NOT VALID checks of the migrated tables.
std::string FormatInvalidCheckQuery(const SideSchema& schema, std::string_view columns) {
  return fmt::format(
      "SELECT {} FROM pg_constraint WHERE contype = 'c' AND NOT convalidated AND coninhcount = 0 "
      "AND conrelid IN ({})",
      columns, FormatOidList(schema.ListMigratedOids(/*includes_ancestors=*/true)));
}

Status CheckTargetHasNoMigratedRow(const SideSchema& schema) {
  for (const MigratedTable& migrated : schema.GetMigratedTables()) {
    ASSIGN_OR_RETURN(const bool has_row,
                     HasUserRow(schema.GetSide(), {migrated.table},
                                fmt::format("SELECT FROM {} LIMIT 1", migrated.FormatRows())));
    if (has_row)
      return MakeError(StatusCode::kFeatureNotSupported,
                       "the {} has migrated rows of its own in table: {}",
                       schema.GetSide().GetLabel(), migrated.table->FormatName());
  }
  return {};
}

// `target.schema` is that of the source if the schema will be copied.
Status CheckStart(const SideSchema& source, const CheckedSide& target,
                  bool assumes_disjoint_filters) {
  RETURN_IF_ERROR(CheckTables({source.GetSide(), source}, target));
  // The source can still follow another side, as the middle of a chain does.
  RETURN_IF_ERROR(CheckOtherMigrations(
      source.GetSide(), source,
      [](const MigrationRecord& record) { return record.state == MigrationState::kFinished; },
      assumes_disjoint_filters));
  RETURN_IF_ERROR(CheckOtherMigrations(target.server, source, &MigrationRecord::IsFenced,
                                       assumes_disjoint_filters));
  MigrationSide& definer = target.schema.GetSide();
  RETURN_IF_ERROR(definer.RefuseListedObjects(
      "SELECT conname FROM pg_constraint WHERE contypid <> 0 AND NOT convalidated",
      "NOT VALID constraints of domains, which can refuse copied rows (validate or drop them)"));
  if (&target.schema != &source) {
    RETURN_IF_ERROR(CheckTargetHasNoMigratedRow(target.schema));
    for (const MigratedTable& migrated : target.schema.GetMigratedTables()) {
      if (migrated.row_filter.empty()) continue;
      ASSIGN_OR_RETURN(const bool has_row, HasUserRow(definer, {migrated.table},
                                                      fmt::format("SELECT FROM {} LIMIT 1",
                                                                  migrated.table->FormatScan())));
      if (!has_row) continue;
      RETURN_IF_ERROR(definer.RefuseListedObjects(
          fmt::format("{} AND conrelid = {}", FormatInvalidCheckQuery(target.schema, "conname"),
                      migrated.table->oid),
          "NOT VALID checks on a table with its own rows, which can refuse copied rows (validate "
          "them, or add them after the copy)"));
    }
    RETURN_IF_ERROR(MatchSequences(source, target.schema).GetStatus());
  }
  return CheckForeignKeys(source, target.schema, /*has_rows=*/false);
}

// Old rows can violate a NOT VALID check, which the copy would apply to them.
Status DeferInvalidChecks(const SideSchema& schema) {
  MigrationSide& side = schema.GetSide();
  ASSIGN_OR_RETURN(
      const auto rows,
      side.QueryRows(
          FormatInvalidCheckQuery(
              schema,
              "format('ALTER TABLE %s DROP CONSTRAINT %I;', conrelid::regclass, conname), "
              "format('ALTER TABLE %1$s ADD CONSTRAINT %2$I %3$s; COMMENT ON CONSTRAINT %2$I ON "
              "%1$s "
              "IS %4$L;', conrelid::regclass, conname, pg_get_constraintdef(oid), "
              "obj_description(oid, 'pg_constraint'))"),
          2));
  if (rows.empty()) return {};
  MigrationRecord record = side.GetRecord();
  std::string script;
  for (const std::vector<std::string>& row : rows) {
    script += row[0];
    record.deferred_statements.push_back(row[1]);
  }
  return side.StoreRecord(std::move(record), script);
}

MigrationRecord MakeInitialRecord(const MigrationSide& side, const MigrationSide& other,
                                  std::string id, bool is_origin) {
  return {.state = is_origin ? MigrationState::kActive : MigrationState::kPassive,
          .id = std::move(id),
          .database_id = side.GetDatabaseId(),
          .peer_database_id = other.GetDatabaseId(),
          .is_origin = is_origin};
}

Status StoreInitialRecord(const SideSchema& schema, MigrationRecord record) {
  record.are_all_tables = schema.AreAllTables();
  record.tables = schema.RecordTables();
  // The target computes generated columns again, so the first cutover compares their tables.
  for (size_t index = 0; index < record.tables.size(); ++index) {
    if (std::ranges::any_of(schema.GetMigratedTables()[index].table->columns,
                            &SideColumn::is_generated))
      record.tables[index].version.clear();
  }
  return schema.GetSide().StoreRecord(std::move(record));
}

// Removes all but the record, and the schema that it marks as copied.
Status UndoEarlierStart(MigrationSide& side) {
  if (side.GetState() == MigrationState::kNone) return {};
  RETURN_IF_ERROR(DropSlotAndRole(side));
  RETURN_IF_ERROR(DropPublication(side));
  RETURN_IF_ERROR(DropMigrationTriggers(side));
  RETURN_IF_ERROR(RestoreDeferredChecks(side));
  return RestoreSequences(side, side.GetState());
}

Result<SideSchema> FetchSelectedTables(MigrationSide& side, bool are_all_tables,
                                       const std::vector<RecordedTable>& tables) {
  ASSIGN_OR_RETURN(SideSchema schema, SideSchema::Fetch(side));
  schema.SelectTables(are_all_tables, are_all_tables ? schema.ListLeafTables() : tables);
  return schema;
}

Status Subscribe(MigrationSide& source, MigrationSide& target, const MigrationStartOptions& options,
                 const std::vector<RecordedTable>& tables) {
  const bool are_all_tables = options.table_clauses.empty();
  const bool has_schema = options.has_schema || target.GetState() != MigrationState::kNone;
  RETURN_IF_ERROR(CheckNameIsAvailable(source, target));
  RETURN_IF_ERROR(CheckSettings(source, target));
  if (!source.IsTallyDb()) RETURN_IF_ERROR(CheckPostgresqlSource(source, options));
  ASSIGN_OR_RETURN(const SideSchema published, FetchSelectedTables(source, are_all_tables, tables));
  ASSIGN_OR_RETURN(SideSchema subscribed, FetchSelectedTables(target, are_all_tables, tables));
  if (!has_schema && are_all_tables && !subscribed.GetMigratedTables().empty())
    return MakeError(StatusCode::kDuplicateObject,
                     "the target already has table {}; add --existing-schema, or name the moved "
                     "tables with --table",
                     subscribed.GetMigratedTables().front().table->FormatName());
  RETURN_IF_ERROR(CheckStart(published, {target, has_schema ? subscribed : published},
                             options.assumes_disjoint_filters));
  for (MigrationSide* side : {&source, &target}) {
    RETURN_IF_ERROR(side->RefuseListedObjects(
        "SELECT setting FROM pg_settings WHERE name = 'max_replication_slots' AND setting::int - 2 "
        "< (SELECT count(*) FROM pg_replication_slots WHERE NOT temporary AND (database IS "
        "DISTINCT "
        "FROM current_database() OR slot_name <> " +
            sql::QuoteLiteral(side->GetName()) + "))",
        "fewer than two free replication slots under its max_replication_slots"));
    RETURN_IF_ERROR(DropSubscription(*side));
  }
  RETURN_IF_ERROR(ProbeConnection(target, source));
  RETURN_IF_ERROR(ProbeConnection(source, target));

  const std::string id = GenerateMigrationId();
  const MigrationRecord target_record = MakeInitialRecord(target, source, id, /*is_origin=*/false);
  RETURN_IF_ERROR(has_schema ? UndoEarlierStart(target)
                             : CopySchema(source, target, target_record));
  if (!has_schema) {
    ASSIGN_OR_RETURN(subscribed, FetchSelectedTables(target, are_all_tables, tables));
    RETURN_IF_ERROR(CheckTables({source, published}, {target, subscribed}));
  }
  RETURN_IF_ERROR(UndoEarlierStart(source));
  RETURN_IF_ERROR(StoreInitialRecord(subscribed, target_record));
  RETURN_IF_ERROR(
      StoreInitialRecord(published, MakeInitialRecord(source, target, id, /*is_origin=*/true)));
  RETURN_IF_ERROR(CreateFence(subscribed));
  // A client can have written before the fence, which would keep the operator from deleting that.
  if (Status status = CheckTargetHasNoMigratedRow(subscribed); !status.IsOk()) {
    RETURN_IF_ERROR(DropMigrationTriggers(target));
    return status;
  }
  ASSIGN_OR_RETURN(const auto sequences, MatchSequences(published, subscribed));
  RETURN_IF_ERROR(FenceSequences(target, sequences, &SequencePair::target));
  RETURN_IF_ERROR(DeferInvalidChecks(subscribed));
  RETURN_IF_ERROR(CreateTruncationGuards(subscribed));
  RETURN_IF_ERROR(CreateTruncationGuards(published));
  RETURN_IF_ERROR(PreparePublication(published));
  RETURN_IF_ERROR(CreateSubscription(target, published, options.job_count));
  fmt::print(
      stderr,
      "Creating the replication slot, which waits for the open transactions of the source\n");
  RETURN_IF_ERROR(CreateSlot(source));
  return EnableSubscription(target, source);
}

// Returns once the target has every row and has caught up.
Status WaitForCopy(MigrationSide& source, MigrationSide& target) {
  const std::string unfinished_query =
      "SELECT FROM pg_subscription_rel WHERE srsubstate <> 'r' AND srsubid = " +
      FormatSubscriptionOid(target);
  // A worker of PostgreSQL that finds no free replication origin or slot fails, and starts again.
  // So errors count only since the last table has become ready.
  const std::string ready_query =
      "SELECT count(*) FROM pg_subscription_rel WHERE srsubstate = 'r' AND srsubid = " +
      FormatSubscriptionOid(target);
  std::string last_ready_count;
  MonotonicTime progress_time = GetSystemMonotonicTime();
  ASSIGN_OR_RETURN(int64_t first_error_count, CountSubscriptionErrors(target));
  int64_t last_error_count = first_error_count;
  for (int poll_count = 1;; ++poll_count) {
    RETURN_IF_ERROR(CheckSubscription(target));
    ASSIGN_OR_RETURN(const bool is_copying, target.HasRow(unfinished_query));
    if (!is_copying) {
      Status status = WaitForCommits(target, source, kPollCountPerReport * kCopyPollInterval);
      if (status.GetCode() != StatusCode::kQueryCanceled) return status;
    }
    if (!is_copying || poll_count % kPollCountPerReport == 0) {
      RETURN_IF_ERROR(PrintProgress(target));
      ASSIGN_OR_RETURN(const int64_t error_count, CountSubscriptionErrors(target));
      ASSIGN_OR_RETURN(const std::string ready_count, target.QueryList(ready_query));
      if (std::exchange(last_ready_count, ready_count) != ready_count) {
        first_error_count = error_count;
        progress_time = GetSystemMonotonicTime();
      }
      if (std::exchange(last_error_count, error_count) < error_count &&
          error_count - first_error_count >= kMaximumWorkerErrorCount &&
          GetSystemMonotonicTime() >= progress_time + kWorkerErrorDuration)
        return MakeError(
            StatusCode::kObjectNotInPrerequisiteState,
            "subscription \"{}\" of the target has failed {} times; see the server log",
            target.GetName(), error_count - first_error_count);
    }
    SleepFor(kCopyPollInterval);
  }
}

}  // namespace

Status PrintProgress(MigrationSide& subscriber) {
  ASSIGN_OR_RETURN(
      const std::string text,
      subscriber.QueryList(
          subscriber.IsTallyDb()
              ? fmt::format(
                    "SELECT format('%s: %s of %s tables, %s rows copied, %s transactions applied, "
                    "lag %s s%s', state, ready_table_count, table_count, copied_row_count, "
                    "transaction_count, round(lag_seconds::numeric, 1), ', ' || error_message) "
                    "FROM tallydb_subscriptions WHERE name = '{}'",
                    subscriber.GetName())
              : fmt::format(
                    "SELECT format('%s of %s tables, position %s', count(*) FILTER (WHERE "
                    "srsubstate = 'r'), count(*), (SELECT coalesce(max(latest_end_lsn)::text, "
                    "'unknown') FROM pg_stat_subscription WHERE subid = {0} AND relid IS NULL)) "
                    "FROM pg_subscription_rel WHERE srsubid = {0}",
                    FormatSubscriptionOid(subscriber))));
  ASSIGN_OR_RETURN(const int64_t error_count, CountSubscriptionErrors(subscriber));
  fmt::print("{}{}\n", text,
             error_count > 0 ? fmt::format(", {} errors in the server log", error_count) : "");
  std::fflush(stdout);
  return CheckSubscription(subscriber);
}

Status RestoreDeferredChecks(MigrationSide& subscriber) {
  MigrationRecord record = subscriber.GetRecord();
  if (record.deferred_statements.empty()) return {};
  const std::string script = absl::StrJoin(std::exchange(record.deferred_statements, {}), "");
  const DdlGuard guard = FormatDdlGuard(subscriber);
  return subscriber.StoreRecord(std::move(record), guard.prologue + script + guard.epilogue);
}

Status CompleteCopy(const SideSchema& published, MigrationSide& subscriber) {
  RETURN_IF_ERROR(CheckSubscription(subscriber));
  ASSIGN_OR_RETURN(
      const auto rows,
      subscriber.QueryRows("SELECT nspname, relname FROM pg_subscription_rel JOIN pg_class c ON "
                           "c.oid = srrelid JOIN pg_namespace n ON n.oid = relnamespace WHERE "
                           "srsubstate = 'r' AND srsubid = " +
                               FormatSubscriptionOid(subscriber),
                           2));
  const std::set<std::vector<std::string>> copied_names(rows.begin(), rows.end());
  for (const MigratedTable& migrated : published.GetMigratedTables()) {
    if (copied_names.contains({migrated.table->schema_name, migrated.table->name})) continue;
    return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                     "the {} has not copied table {}; a new table needs ALTER SUBSCRIPTION {} "
                     "REFRESH PUBLICATION",
                     subscriber.GetLabel(), migrated.table->FormatName(), subscriber.GetName());
  }
  RETURN_IF_ERROR(RestrictRole(published.GetSide()));
  return RestoreDeferredChecks(subscriber);
}

Status StartMigration(MigrationSide& source, MigrationSide& target,
                      const MigrationStartOptions& options) {
  if ((source.GetState() != MigrationState::kNone &&
       source.GetState() != MigrationState::kActive) ||
      (target.GetState() != MigrationState::kNone && !target.GetRecord().IsFollower())) {
    return MakeError(StatusCode::kDuplicateObject,
                     "migration \"{}\" has been cut over or finished; run the script that "
                     "`finish` prints, or choose another --name for other rows",
                     source.GetName());
  }
  RETURN_IF_ERROR(source.SetStatementTimeout(Duration::zero()));
  const bool are_all_tables = options.table_clauses.empty();
  std::vector<RecordedTable> tables;
  if (!are_all_tables) {
    ASSIGN_OR_RETURN(tables, ResolveTableClauses(source, options.table_clauses));
  }
  ASSIGN_OR_RETURN(const bool is_subscribed, IsSubscribedTo(target, source));
  if (is_subscribed && target.GetState() != MigrationState::kNone) {
    RETURN_IF_ERROR(CheckSidesArePaired(source, target));
    if (FormatTableSelection(are_all_tables, tables) != source.GetRecord().publication)
      return MakeError(StatusCode::kDuplicateObject,
                       "migration \"{}\" is already moving {}; repeat those --table options, or "
                       "finish it",
                       source.GetName(), source.GetRecord().publication);
    RETURN_IF_ERROR(ResumeSubscription(target));
  } else {
    RETURN_IF_ERROR(Subscribe(source, target, options, tables));
  }
  RETURN_IF_ERROR(source.SetStatementTimeout(std::chrono::seconds(60)));
  RETURN_IF_ERROR(WaitForCopy(source, target));
  ASSIGN_OR_RETURN(const SideSchema published, SideSchema::FetchMigrated(source));
  RETURN_IF_ERROR(CompleteCopy(published, target));
  return PrintProgress(target);
}

}  // namespace tallydb::cli
