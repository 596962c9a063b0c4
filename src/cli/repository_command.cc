#include "backup/repository_maintenance.h"
#include "cli/admin_target.h"
#include "cli/command.h"
#include "cli/ownership.h"
#include "cli/repository_creation.h"
#include "cli/repository_options.h"
#include "cli/status_output.h"
#include "server/admin_protocol.h"

namespace tallydb::cli {
namespace {

struct RepositoryCommandOptions {
  RepositoryOptions source;
  size_t kept_backup_count = 0;
  bool accepts_missing_commits = false;
  bool prints_json = false;
};

struct RepositoryCreationOptions {
  TargetOptions target;
  std::string repository_path;
  std::string key_path;
  bool allows_local_repository = false;
};

Status RunRepositoryCreate(const RepositoryCreationOptions& options) {
  ASSIGN_OR_RETURN(const AdminTarget target, ResolveTarget(options.target));
  if (!options.allows_local_repository)
    RETURN_IF_ERROR(
        CheckRepositoryVolume(options.repository_path, options.target.GetLocalDirectory()));
  RETURN_IF_ERROR(
      CreateRepository(options.repository_path, target.client.GetGroupId(), options.key_path));
  fmt::print("{} is a repository of group {}.\n", options.repository_path,
             target.client.GetGroupId());
  return MakeOkStatus();
}

Status RunRepositoryList(const RepositoryCommandOptions& options) {
  ASSIGN_OR_RETURN(const auto repositories, OpenRepositories(options.source));
  if (!options.accepts_missing_commits) {
    if (Status status = CheckNoLaterRestorePoint(repositories.first, repositories.second);
        !status.IsOk())
      return std::move(status).WithHint("List that repository, or pass --accept-missing-commits.");
  }
  ASSIGN_OR_RETURN(const auto backups, repositories.first.ListBackups());
  ASSIGN_OR_RETURN(const auto points,
                   ListRestorablePoints(repositories.first, repositories.second));
  nlohmann::json output{{"backups", nlohmann::json::array()}, {"points", nlohmann::json::array()}};
  std::vector<TableRow> rows = {{"KIND", "INDEX", "TIME OR NAME"}};
  for (const backup::BackupDirectory& directory : backups) {
    ASSIGN_OR_RETURN(const backup::BackupDescription description, directory.ReadDescription());
    const std::string time = backup::FormatUtcTime(description.end_time);
    output["backups"].push_back(
        {{"index", directory.GetEndIndex()}, {"time", time}, {"path", directory.path}});
    rows.push_back({"backup", fmt::format("{}", directory.GetEndIndex()), time});
  }
  for (const auto& [index, name] : points) {
    output["points"].push_back({{"index", index}, {"name", name}});
    rows.push_back({"point", fmt::format("{}", index), FormatJson(nlohmann::json(name))});
  }
  if (options.prints_json) {
    fmt::print("{}\n", FormatJson(output));
  } else {
    PrintTable(rows);
  }
  return MakeOkStatus();
}

Status RunRepositoryVerify(const RepositoryCommandOptions& options) {
  ASSIGN_OR_RETURN(const auto repository,
                   OpenRepository(options.source.repository_path, options.source.key_path));
  ASSIGN_OR_RETURN(const backup::RestoreOptions source, MakeRestoreOptions(options.source));
  ASSIGN_OR_RETURN(const backup::RepositorySummary summary,
                   VerifyRepository(repository, source.archives, *CreateRocksDbEngineFactory({}),
                                    MakeProgressCallback()));
  if (options.prints_json) {
    fmt::print("{}\n", FormatJson(nlohmann::json{{"backup_count", summary.backup_count},
                                                 {"first_index", summary.first_index},
                                                 {"last_index", summary.last_index}}));
  } else {
    fmt::print("OK: {} backups are intact, and a restore can end at any index from {} to {}.\n",
               summary.backup_count, summary.first_index, summary.last_index);
  }
  return MakeOkStatus();
}

Status RunRepositoryExpire(const RepositoryCommandOptions& options) {
  ASSIGN_OR_RETURN(const auto repository,
                   OpenRepository(options.source.repository_path, options.source.key_path));
  ASSIGN_OR_RETURN(backup::RestoreOptions source, MakeRestoreOptions(options.source));
  // The backups of another repository can need a separate archive, so it must be named.
  if (source.archives.empty()) source.archives.push_back(repository);
  backup::ExpiryReport report;
  const auto expire_backups = [&]() -> Status {
    ASSIGN_OR_RETURN(report, ExpireBackups(repository, source.archives, options.kept_backup_count,
                                           *CreateRocksDbEngineFactory({})));
    return MakeOkStatus();
  };
  RETURN_IF_ERROR(
      RunPreservingOwner(repository.GetPath(), expire_backups, /*modified_names=*/{"backups"}));
  if (options.prints_json) {
    fmt::print("{}\n",
               FormatJson(nlohmann::json{{"backup_count", report.backup_count},
                                         {"archive_file_count", report.archive_file_count}}));
  } else {
    fmt::print("Deleted {} backups and {} archive files.\n", report.backup_count,
               report.archive_file_count);
  }
  return MakeOkStatus();
}

RepositoryCommandOptions& BindRepositoryCommand(CLI::App& command,
                                                Status (*run)(const RepositoryCommandOptions&)) {
  RepositoryCommandOptions& options = BindCommand(command, run);
  AddRepositoryOptions(command, options.source)->required();
  AddJsonFlag(command, options.prints_json);
  return options;
}

}  // namespace

void RegisterRepositoryCommand(CLI::App& app) {
  CLI::App& repository = *app.add_subcommand("repository", "Maintain a backup repository");
  repository.require_subcommand(1);
  CLI::App& create = *repository.add_subcommand("create", "Create an empty repository of a group");
  RepositoryCreationOptions& creation = BindCommand(create, RunRepositoryCreate);
  AddTargetOptions(create, creation.target);
  AddLocalRepositoryFlag(create, creation.allows_local_repository);
  AddKeyFileOption(create, creation.key_path);
  AddPathOption(create, "--repository", creation.repository_path, "A directory on a mounted volume")
      ->required();
  CLI::App& list = *repository.add_subcommand("list", "Print the backups and the restore points");
  list.add_flag("--accept-missing-commits",
                BindRepositoryCommand(list, RunRepositoryList).accepts_missing_commits,
                "List a repository whose group has continued in another one");
  BindRepositoryCommand(*repository.add_subcommand("verify", "Read every backup and the archive"),
                        RunRepositoryVerify);
  CLI::App& expire = *repository.add_subcommand("expire", "Delete old backups and their archive");
  expire
      .add_option("--keep", BindRepositoryCommand(expire, RunRepositoryExpire).kept_backup_count,
                  "The number of backups to keep")
      ->required()
      ->check(CheckPositiveInteger);
}

}  // namespace tallydb::cli
