#include <absl/cleanup/cleanup.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <set>

#include "base/fiber.h"
#include "cli/migration_steps.h"
#include "sql/types/text_format.h"

namespace tallydb::cli {
namespace {

constexpr Duration kCopyPollInterval = std::chrono::milliseconds(100);
constexpr int kPollCountPerReport = 10;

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

// Also sets the state of `target`, in the same transaction.
Status CopySchema(const MigrationSide& source, const MigrationSide& target) {
  const int descriptor = memfd_create("schema", 0);
  if (descriptor < 0)
    return MakeError(StatusCode::kIoError, "cannot create a file for the schema: {}",
                     std::generic_category().message(errno));
  const absl::Cleanup close_file = [&] { close(descriptor); };
  const std::string file_option = fmt::format("--file=/proc/self/fd/{}", descriptor);
  fmt::print(stderr, "Copying the schema\n");
  RETURN_IF_ERROR(RunClientProgram(source, {"pg_dump", "--schema-only", "--no-publications",
                                            "--no-subscriptions", "--no-tablespaces", "--no-sync",
                                            "--exclude-schema=" + source.GetName(), file_option}));
  return RunClientProgram(
      target, {"psql", "--no-psqlrc", "--quiet", "--output=/dev/null", "--single-transaction",
               "--set=ON_ERROR_STOP=1", file_option,
               "--command=" + target.FormatStateChange(MigrationState::kPassive)});
}

// Fails if `query` returns a row.
Status RefuseListedObjects(MigrationSide& side, std::string_view query,
                           std::string_view description) {
  ASSIGN_OR_RETURN(const std::string names, side.QueryList(query));
  if (names.empty()) return {};
  return MakeError(StatusCode::kFeatureNotSupported, "the {} has {}: {}", side.GetLabel(),
                   description, names);
}

Status CheckPostgresqlSource(MigrationSide& source, const MigrationStartOptions& options) {
  RETURN_IF_ERROR(RefuseListedObjects(
      source, "SELECT setting FROM pg_settings WHERE name = 'wal_level' AND setting <> 'logical'",
      "another wal_level than logical"));
  if (options.table_clauses.empty()) {
    RETURN_IF_ERROR(RefuseListedObjects(
        source, "SELECT oid::regclass FROM pg_class WHERE relkind = 'r' AND relpersistence = 'u'",
        "unlogged tables, which it cannot publish"));
    RETURN_IF_ERROR(RefuseListedObjects(source, "SELECT oid FROM pg_largeobject_metadata LIMIT 10",
                                        "large objects, which it cannot publish"));
  }
  if (options.accepts_byte_order) return {};
  return RefuseListedObjects(
      source,
      "SELECT table_name || '.' || column_name FROM information_schema.columns WHERE table_schema "
      "NOT IN ('pg_catalog', 'information_schema') "
      "AND udt_name ~ '^_?(text|varchar|bpchar|citext)$' AND (udt_name ~ 'citext' OR "
      "coalesce(collation_name NOT IN ('C', 'POSIX', 'ucs_basic'), 'a' < 'B')) ORDER BY 1",
      "text columns that TallyDB compares in byte order instead (see --accept-byte-order)");
}

Status Subscribe(MigrationSide& source, MigrationSide& target, const MigrationStartOptions& options,
                 MigrationState target_state) {
  if (!source.GetServer().IsTallyDb()) RETURN_IF_ERROR(CheckPostgresqlSource(source, options));
  RETURN_IF_ERROR(source.CreatePublication(options.table_clauses));
  if (target_state == MigrationState::kNone && !options.has_schema)
    RETURN_IF_ERROR(CopySchema(source, target));
  ASSIGN_OR_RETURN(const MigratedTables migrated, source.FetchTables());
  for (const sql::SourceTable& table : migrated.tables) {
    RETURN_IF_ERROR(RefuseListedObjects(
        target,
        fmt::format("SELECT {} FROM {} LIMIT 1", sql::QuoteLiteral(table.FormatName()),
                    FormatMigratedRows(table)),
        "migrated rows of its own in table"));
  }
  ASSIGN_OR_RETURN(const MigratedTables target_tables, target.FindTables(migrated));
  RETURN_IF_ERROR(target.SetFence(target_tables, MigrationState::kPassive));
  fmt::print(
      stderr,
      "Creating the replication slot, which waits for the open transactions of the source\n");
  target.GetConnection().SetResponseTimeout(sql::kUnlimitedResponseTimeout);
  return target.RunQuery(target.FormatSubscription(
      source, target.GetServer().IsTallyDb() ? fmt::format("copy_workers = {}", options.job_count)
                                             : "disable_on_error"));
}

// Returns the names of the subscribed tables that are not copied.
Result<std::string> ListUnfinishedTables(MigrationSide& subscriber) {
  RETURN_IF_ERROR(subscriber.CheckSubscription());
  return subscriber.QueryList(
      fmt::format("SELECT srrelid::regclass FROM pg_subscription_rel JOIN pg_subscription s ON "
                  "s.oid = srsubid WHERE subname = '{}' AND srsubstate <> 'r' LIMIT 5",
                  subscriber.GetName()));
}

}  // namespace

Status PrintProgress(MigrationSide& subscriber) {
  ASSIGN_OR_RETURN(
      const std::string text,
      subscriber.QueryList(fmt::format(
          subscriber.GetServer().IsTallyDb()
              ? fmt::runtime(
                    "SELECT format('%s: %s of %s tables, %s rows copied, %s transactions applied, "
                    "lag %s s%s', state, ready_table_count, table_count, copied_row_count, "
                    "transaction_count, round(lag_seconds::numeric, 1), ', ' || error_message) "
                    "FROM tallydb_subscriptions WHERE name = '{}'")
              : fmt::runtime(
                    "SELECT format('%s of %s tables, position %s', count(*) FILTER (WHERE "
                    "srsubstate = 'r'), count(*), max(latest_end_lsn)) "
                    "FROM pg_subscription_rel JOIN pg_stat_subscription ON subid = srsubid AND "
                    "relid IS NULL AND latest_end_lsn IS NOT NULL WHERE subname = '{}'"),
          subscriber.GetName())));
  fmt::print("{}\n", text);
  std::fflush(stdout);
  return subscriber.CheckSubscription();
}

Status CheckTablesAreCopied(MigrationSide& subscriber, const MigratedTables& migrated) {
  RETURN_IF_ERROR(subscriber.CheckSubscription());
  ASSIGN_OR_RETURN(
      const auto rows,
      subscriber.QueryRows(
          fmt::format("SELECT nspname, relname FROM pg_subscription_rel JOIN pg_subscription s ON "
                      "s.oid = srsubid JOIN pg_class c ON c.oid = srrelid "
                      "JOIN pg_namespace n ON n.oid = relnamespace WHERE subname = '{}' AND "
                      "srsubstate = 'r'",
                      subscriber.GetName()),
          2));
  const std::set<std::vector<std::string>> copied_names(rows.begin(), rows.end());
  for (const sql::SourceTable& table : migrated.tables) {
    if (copied_names.contains({table.schema_name, table.name})) continue;
    return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                     "the {} has not copied table {}; a new table needs ALTER SUBSCRIPTION {} "
                     "REFRESH PUBLICATION",
                     subscriber.GetLabel(), table.FormatName(), subscriber.GetName());
  }
  return {};
}

Status StartMigration(MigrationSide& source, MigrationSide& target,
                      const MigrationStartOptions& options) {
  ASSIGN_OR_RETURN(const MigrationState source_state, source.FetchState());
  ASSIGN_OR_RETURN(const MigrationState target_state, target.FetchState());
  if ((source_state != MigrationState::kNone && source_state != MigrationState::kActive) ||
      (target_state != MigrationState::kNone && target_state != MigrationState::kPassive)) {
    return MakeError(StatusCode::kDuplicateObject,
                     "migration \"{}\" has been cut over or finished; choose another --name",
                     source.GetName());
  }
  ASSIGN_OR_RETURN(const bool is_subscribed, target.IsSubscribedTo(source));
  if (!is_subscribed) RETURN_IF_ERROR(Subscribe(source, target, options, target_state));
  for (int poll_count = 1;; ++poll_count) {
    ASSIGN_OR_RETURN(const std::string unfinished_names, ListUnfinishedTables(target));
    if (unfinished_names.empty()) {
      Status status = target.WaitForCommits(source, kPollCountPerReport * kCopyPollInterval);
      if (status.IsOk()) return PrintProgress(target);
      if (status.GetCode() != StatusCode::kQueryCanceled) return status;
    }
    if (unfinished_names.empty() || poll_count % kPollCountPerReport == 0)
      RETURN_IF_ERROR(PrintProgress(target));
    SleepFor(kCopyPollInterval);
  }
}

}  // namespace tallydb::cli
