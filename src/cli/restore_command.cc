#include <absl/cleanup/cleanup.h>

#include "backup/restore.h"
#include "cli/command.h"
#include "cli/group_spec.h"
#include "cli/ownership.h"
#include "cli/repository_creation.h"
#include "cli/repository_options.h"
#include "commit/storage/data_directory.h"
#include "server/admin_protocol.h"
#include "server/node_directory.h"
#include "sql/executor/index_builds/table_verification.h"
#include "transaction/two_phase/outcome_expiry.h"

namespace tallydb::cli {
namespace {

struct RestoreCommandOptions {
  RepositoryOptions source;
  std::string data_directory;
  std::optional<uint64_t> target_index;
  std::optional<std::string> target_time;
  std::optional<std::string> target_name;
  std::string host = "127.0.0.1";
  int sql_port = kDefaultBasePort;
  std::vector<std::string> assignments;
  bool allows_local_repository = false;
  bool accepts_missing_commits = false;
  bool prints_json = false;
};

// True if the catalog at `engine_path` would have another origin at kLatestGroupFormat than at
// `format`, or if its outcomes would pass for complete. Only the conversion of a running group
// records both.
Result<bool> NeedsFinalization(EngineFactory& engine_factory, const std::string& engine_path,
                               GroupFormat format) {
  if (format != GroupFormat::kVersion2) return format == GroupFormat::kVersion1;
  ASSIGN_OR_RETURN(const auto engine,
                   engine_factory.OpenEngine(engine_path, EngineOpenMode::kReadOnly));
  ASSIGN_OR_RETURN(const sql::Catalog catalog,
                   sql::ReadSnapshotCatalog(*engine->TakeSnapshot(), kLatestGroupFormat));
  if (catalog.GetDatabase().has_version1_origin) return true;
  return HasEveryCommitOutcome(*engine->TakeSnapshot());
}

Result<backup::RestoreReport> RestoreNode(const RestoreCommandOptions& options) {
  ASSIGN_OR_RETURN(SettingTexts settings, ParseSettingAssignments(options.assignments));
  settings.merge(MakeAddressSettings(options.host, options.sql_port));
  ASSIGN_OR_RETURN(const auto repository,
                   OpenRepository(options.source.repository_path, options.source.key_path));
  ASSIGN_OR_RETURN(backup::RestoreOptions restore_options, MakeRestoreOptions(options.source));
  if (options.target_index) restore_options.target_index = LogIndex{*options.target_index};
  restore_options.accepts_missing_commits = options.accepts_missing_commits;
  restore_options.target_name = options.target_name;
  if (options.target_time) {
    ASSIGN_OR_RETURN(restore_options.target_time, backup::ParseTargetTime(*options.target_time));
  }
  RETURN_IF_ERROR(ClaimEmptyDirectory(options.data_directory));

  const DataDirectory directory(GetPosixFileSystem(), options.data_directory);
  const std::unique_ptr<EngineFactory> engine_factory = CreateRestoreEngineFactory();
  absl::Cleanup remove_engine = [&] {
    std::ignore = GetPosixFileSystem().Remove(directory.GetEnginePath());
  };
  ASSIGN_OR_RETURN(
      backup::RestoreReport report,
      RestoreEngine(repository, restore_options, *engine_factory, directory.GetEnginePath()));
  std::move(remove_engine).Cancel();

  // New credentials and a membership of one node: the old group refuses the copy and vice versa.
  ASSIGN_OR_RETURN(const GroupCredentials credentials,
                   GenerateGroupCredentials(GroupOrigin::kFork));
  const Member self{GenerateNodeId(), settings.at("peer_address"), settings.at("sql_address")};
  Membership membership{{self}};
  ASSIGN_OR_RETURN(
      const bool needs_finalization,
      NeedsFinalization(*engine_factory, directory.GetEnginePath(), report.group_format));
  if (needs_finalization) {
    membership.group_format = report.group_format;
    fmt::print(
        stderr,
        "The data has the format of release 0.{}.0. Run `tallydb upgrade finalize` after the "
        "start.\n",
        ToInteger(report.group_format));
  }
  RETURN_IF_ERROR(directory.Initialize(*engine_factory, self.id, membership, report.position));
  RETURN_IF_ERROR(WriteNodeFiles(options.data_directory, settings, credentials));
  RETURN_IF_ERROR(CreateNodeArchive(options.data_directory, options.allows_local_repository));
  return report;
}

Status RestoreAndReport(const RestoreCommandOptions& options) {
  ASSIGN_OR_RETURN(const backup::RestoreReport report, RestoreNode(options));
  const std::string time = backup::FormatUtcTime(report.time);
  for (const std::string& path : report.unread_archive_paths) {
    fmt::print(stderr,
               "Another member's archive {} is not available here. If that member ran longer, "
               "restore again and name all archives with --archive.\n",
               path);
  }
  if (options.prints_json) {
    fmt::print("{}\n", FormatJson(nlohmann::ordered_json{{"backup", report.backup.path},
                                                         {"index", report.position.index},
                                                         {"time", time}}));
  } else {
    fmt::print(
        "Restored the state at index {}, {}, from {}.\n"
        "It is the first node of a new group, with the roles and passwords of the old one:\n"
        "  tallydb server --data-dir {}\n",
        report.position.index, time, report.backup.path, options.data_directory);
  }
  return MakeOkStatus();
}

Status RunRestore(const RestoreCommandOptions& options) {
  return RunPreservingOwner(options.data_directory, [&] { return RestoreAndReport(options); });
}

}  // namespace

void RegisterRestoreCommand(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("restore", "Create a new group from a backup and the archived log");
  RestoreCommandOptions& options = BindCommand(command, RunRestore);
  AddRepositoryOptions(command, options.source)->required();
  AddPathOption(command, "--data-dir", options.data_directory, "A new or empty directory")
      ->required();
  CLI::Option* index =
      command.add_option("--to-index", options.target_index,
                         "The last entry to apply; default: the last archived one");
  CLI::Option* time =
      command.add_option("--to-time", options.target_time, "Such as \"2027-01-06 09:30:00+01\"")
          ->excludes(index);
  command.add_option("--to-point", options.target_name, "The name of a `fleet restore-point`")
      ->excludes(index)
      ->excludes(time);
  command.add_flag("--accept-missing-commits", options.accepts_missing_commits,
                   "Restore although another repository of the group has later commits");
  AddAddressOptions(command, options.host, options.sql_port);
  AddLocalRepositoryFlag(command, options.allows_local_repository);
  AddSettingOption(command, options.assignments);
  AddJsonFlag(command, options.prints_json);
}

}  // namespace tallydb::cli
