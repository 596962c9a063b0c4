#include "cli/command.h"
#include "cli/migration_steps.h"

namespace tallydb::cli {
namespace {

constexpr int kMaximumJobCount = 32;

struct MigrateOptions {
  std::string source;
  std::string target;
  std::string name = "migration";
  MigrationStartOptions start;
  int timeout_seconds = 30;

  Duration GetTimeout() const { return std::chrono::seconds(timeout_seconds); }
};

struct MigrationSides {
  MigrationSide source;
  MigrationSide target;
};

// The name is that of a slot, and has room for the suffix of a trigger.
std::string CheckMigrationName(const std::string& name) {
  if (name.size() <= 40 &&
      name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789_") == std::string::npos)
    return "";
  return "expected at most 40 lower case letters, digits and underscores";
}

Result<MigrationSides> ConnectSides(const MigrateOptions& options, bool takes_locks = true) {
  MigrationSides sides;
  ASSIGN_OR_RETURN(sides.source, MigrationSide::Connect("source", options.source, options.name));
  ASSIGN_OR_RETURN(sides.target, MigrationSide::Connect("target", options.target, options.name));
  if (takes_locks) {
    RETURN_IF_ERROR(sides.source.LockMigration());
    RETURN_IF_ERROR(sides.target.LockMigration());
  }
  return sides;
}

// Makes `sides.target` the side that receives the changes.
Status OrientSides(MigrationSides& sides) {
  ASSIGN_OR_RETURN(const MigrationState source_state, sides.source.FetchState());
  ASSIGN_OR_RETURN(const MigrationState target_state, sides.target.FetchState());
  if (source_state == MigrationState::kSynchronized ||
      target_state == MigrationState::kSynchronized)
    return {StatusCode::kObjectNotInPrerequisiteState, "a cutover is incomplete; repeat it"};
  ASSIGN_OR_RETURN(const bool is_reversed, sides.source.IsSubscribedTo(sides.target));
  const bool is_source_fenced =
      source_state == MigrationState::kPassive || source_state == MigrationState::kFinished;
  if (is_reversed || source_state == MigrationState::kFinished ||
      (is_source_fenced &&
       (target_state == MigrationState::kActive || target_state == MigrationState::kNone)))
    std::swap(sides.source, sides.target);
  return {};
}

Result<MigrationSides> ConnectToRunningMigration(const MigrateOptions& options, bool takes_locks) {
  ASSIGN_OR_RETURN(MigrationSides sides, ConnectSides(options, takes_locks));
  RETURN_IF_ERROR(OrientSides(sides));
  ASSIGN_OR_RETURN(const bool is_subscribed, sides.target.IsSubscribedTo(sides.source));
  if (is_subscribed) return sides;
  return MakeError(StatusCode::kUndefinedObject, "neither side has the subscription \"{}\"",
                   options.name);
}

Status RunMigrateStart(const MigrateOptions& options) {
  ASSIGN_OR_RETURN(MigrationSides sides, ConnectSides(options));
  return StartMigration(sides.source, sides.target, options.start);
}

Status RunMigrateStatus(const MigrateOptions& options) {
  ASSIGN_OR_RETURN(MigrationSides sides, ConnectToRunningMigration(options, /*takes_locks=*/false));
  fmt::print("The {} follows the {}.\n", sides.target.GetLabel(), sides.source.GetLabel());
  return PrintProgress(sides.target);
}

Status RunMigrateCompare(const MigrateOptions& options) {
  ASSIGN_OR_RETURN(MigrationSides sides, ConnectToRunningMigration(options, /*takes_locks=*/true));
  return CompareSides(sides.source, sides.target, options.start.job_count, options.GetTimeout());
}

Status RunMigrateCutover(const MigrateOptions& options) {
  ASSIGN_OR_RETURN(MigrationSides sides, ConnectSides(options));
  return CutOver(sides.source, sides.target, options.GetTimeout());
}

Status RunMigrateFinish(const MigrateOptions& options) {
  ASSIGN_OR_RETURN(MigrationSides sides, ConnectSides(options));
  RETURN_IF_ERROR(OrientSides(sides));
  return FinishMigration(sides.source, sides.target);
}

}  // namespace

void RegisterMigrateCommand(CLI::App& app) {
  CLI::App& migrate = *app.add_subcommand(
      "migrate", "Move a live database from or to PostgreSQL, or between groups");
  migrate.require_subcommand(1);
  const auto add_step = [&](const char* name, const char* description, auto run) {
    CLI::App& command = *migrate.add_subcommand(name, description);
    MigrateOptions& options = BindCommand(command, run);
    command
        .add_option("--source", options.source,
                    "A superuser's connection string, which the target also uses")
        ->envname("TALLYDB_MIGRATE_SOURCE")
        ->required();
    command
        .add_option("--target", options.target,
                    "A superuser's connection string, which the source also uses")
        ->envname("TALLYDB_MIGRATE_TARGET")
        ->required();
    command
        .add_option("--name", options.name,
                    "Name of the publications, subscriptions, slots and schemas")
        ->check(CheckMigrationName);
    return std::pair<CLI::App&, MigrateOptions&>(command, options);
  };
  const auto add_job_option = [](CLI::App& command, MigrateOptions& options) {
    command.add_option("--jobs", options.start.job_count, "Parallel key ranges")
        ->check(CLI::Range(1, kMaximumJobCount));
  };
  const auto [start, start_options] =
      add_step("start", "Copy the schema and the rows, and follow the source", RunMigrateStart);
  start
      .add_option("--table", start_options.start.table_clauses,
                  "Move only this table, or 'TABLE WHERE (CONDITION)'; repeatable")
      ->allow_extra_args(false);
  start.add_flag("--existing-schema", start_options.start.has_schema,
                 "The target already has the tables");
  start.add_flag("--accept-byte-order", start_options.start.accepts_byte_order,
                 "No query depends on the collation of the source");
  add_job_option(start, start_options);
  add_step("status", "Print the direction, the progress and the lag", RunMigrateStatus);
  const auto [compare, compare_options] =
      add_step("compare", "Check online that both sides have equal rows", RunMigrateCompare);
  add_job_option(compare, compare_options);
  AddTimeoutOption(compare, compare_options.timeout_seconds);
  const auto [cutover, cutover_options] = add_step(
      "cutover", "Move the writes to the target, and let the source follow it", RunMigrateCutover);
  AddTimeoutOption(cutover, cutover_options.timeout_seconds);
  add_step("finish", "End the replication, before or after a cutover", RunMigrateFinish);
}

}  // namespace tallydb::cli
