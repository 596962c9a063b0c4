#include "cli/command.h"
#include "cli/migration_pairing.h"
#include "cli/migration_replication.h"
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
  bool skips_comparison = false;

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

Status LockSides(MigrationSide& source, MigrationSide& target) {
  if (source.GetDatabaseId() == target.GetDatabaseId())
    return {StatusCode::kInvalidParameterValue,
            "the source and the target are one database, or physical copies of one"};
  RETURN_IF_ERROR(source.LockMigration());
  RETURN_IF_ERROR(target.LockMigration());
  DetectRestoredSide(source, target);
  return AdoptLegacyMigration(source, target);
}

Result<MigrationSides> ConnectSides(const MigrateOptions& options, bool takes_locks = true) {
  MigrationSides sides;
  ASSIGN_OR_RETURN(sides.source, MigrationSide::Connect("source", options.source, options.name));
  ASSIGN_OR_RETURN(sides.target, MigrationSide::Connect("target", options.target, options.name));
  if (takes_locks || IsLegacyMigration(sides.source, sides.target))
    RETURN_IF_ERROR(LockSides(sides.source, sides.target));
  return sides;
}

// Makes `sides.target` the side that receives the changes.
Result<MigrationSides> ConnectToRunningMigration(const MigrateOptions& options, bool takes_locks) {
  ASSIGN_OR_RETURN(MigrationSides sides, ConnectSides(options, takes_locks));
  RETURN_IF_ERROR(CheckSidesArePaired(sides.source, sides.target));
  if (sides.target.GetState() == MigrationState::kActive) std::swap(sides.source, sides.target);
  if (sides.source.GetState() != MigrationState::kActive)
    return Status(StatusCode::kObjectNotInPrerequisiteState,
                  "a cutover is incomplete, and both sides refuse writes; repeat it");
  ASSIGN_OR_RETURN(const bool is_subscribed, IsSubscribedTo(sides.target, sides.source));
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
  ASSIGN_OR_RETURN(MigrationSide source,
                   MigrationSide::Connect("source", options.source, options.name));
  RETURN_IF_ERROR(source.LockMigration());
  // The source alone can cancel an interrupted cutover.
  auto target = MigrationSide::Connect("target", options.target, options.name);
  const Status status = target.IsOk() ? LockSides(source, *target) : target.GetStatus();
  if (!status.IsOk()) return HandleCutoverFailure(source, status);
  return CutOver(source, *target, {options.GetTimeout(), options.start.assumes_disjoint_filters});
}

Status RunMigrateFinish(const MigrateOptions& options) {
  // The old side can be either one, and its script is revoked even if the other does not answer.
  const auto connect_side = [&](std::string label,
                                const std::string& connection_string) -> Result<MigrationSide> {
    ASSIGN_OR_RETURN(MigrationSide side,
                     MigrationSide::Connect(std::move(label), connection_string, options.name));
    RETURN_IF_ERROR(RevokeCleanupScript(side));
    return side;
  };
  Result<MigrationSide> source = connect_side("source", options.source);
  Result<MigrationSide> target = connect_side("target", options.target);
  RETURN_IF_ERROR(source.GetStatus());
  RETURN_IF_ERROR(target.GetStatus());
  RETURN_IF_ERROR(LockSides(*source, *target));
  return FinishMigration(*source, *target,
                         {options.start.job_count, options.GetTimeout(), options.skips_comparison});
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
                    "A superuser's connection string, whose address the target also uses")
        ->envname("TALLYDB_MIGRATE_SOURCE")
        ->required();
    command
        .add_option("--target", options.target,
                    "A superuser's connection string, whose address the source also uses")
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
  for (const auto& [command, options] :
       {std::pair(&start, &start_options), {&cutover, &cutover_options}})
    command->add_flag("--assume-disjoint-filters", options->start.assumes_disjoint_filters,
                      "No row can satisfy the filters of both this and another migration");
  const auto [finish, finish_options] =
      add_step("finish", "End the replication, before or after a cutover", RunMigrateFinish);
  add_job_option(finish, finish_options);
  AddTimeoutOption(finish, finish_options.timeout_seconds);
  finish.add_flag("--skip-comparison", finish_options.skips_comparison,
                  "Do not compare the rows; the cleanup script then needs a confirmation");
}

}  // namespace tallydb::cli
