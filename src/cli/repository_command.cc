#include "backup/repository_maintenance.h"
#include "cli/admin_target.h"
#include "cli/command.h"
#include "cli/repository_creation.h"
#include "cli/repository_options.h"
#include "server/admin_protocol.h"

namespace tallydb::cli {
namespace {

struct RepositoryCommandOptions {
  RepositoryOptions source;
  size_t kept_backup_count = 0;
  bool prints_json = false;
};

struct RepositoryCreationOptions {
  TargetOptions target;
  std::string repository_path;
};

Status RunRepositoryCreate(const RepositoryCreationOptions& options) {
  ASSIGN_OR_RETURN(const AdminTarget target, ResolveTarget(options.target));
  RETURN_IF_ERROR(CreateRepository(options.repository_path, target.client.GetGroupId()));
  fmt::print("{} is a repository of group {}.\n", options.repository_path,
             target.client.GetGroupId());
  return MakeOkStatus();
}

// Returns the repository of the backups and that of the archive.
Result<std::pair<backup::Repository, backup::Repository>> OpenRepositories(
    const RepositoryOptions& options) {
  ASSIGN_OR_RETURN(const auto repository,
                   backup::Repository::OpenExisting(options.repository_path));
  ASSIGN_OR_RETURN(const backup::RestoreOptions restore_options, MakeRestoreOptions(options));
  ASSIGN_OR_RETURN(const auto archive, backup::SelectArchive(repository, restore_options));
  RETURN_IF_ERROR(archive.CheckGroupId(repository.GetGroupId()));
  return std::pair(repository, archive);
}

Status RunRepositoryVerify(const RepositoryCommandOptions& options) {
  ASSIGN_OR_RETURN(const auto repositories, OpenRepositories(options.source));
  ASSIGN_OR_RETURN(const backup::RepositorySummary summary,
                   VerifyRepository(repositories.first, repositories.second,
                                    *CreateRocksDbEngineFactory({}), MakeProgressCallback()));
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
  // The backups of another repository can need a separate archive, so it must be named.
  RepositoryOptions source = options.source;
  if (source.archive_path.empty()) source.archive_path = source.repository_path;
  ASSIGN_OR_RETURN(const auto repositories, OpenRepositories(source));
  ASSIGN_OR_RETURN(const backup::ExpiryReport report,
                   ExpireBackups(repositories.first, repositories.second, options.kept_backup_count,
                                 *CreateRocksDbEngineFactory({})));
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
  AddPathOption(create, "--repository", creation.repository_path, "A directory on a mounted volume")
      ->required();
  BindRepositoryCommand(*repository.add_subcommand("verify", "Read every backup and the archive"),
                        RunRepositoryVerify);
  CLI::App& expire = *repository.add_subcommand("expire", "Delete old backups and their archive");
  expire
      .add_option("--keep", BindRepositoryCommand(expire, RunRepositoryExpire).kept_backup_count,
                  "The number of backups to keep")
      ->required()
      ->check(CLI::PositiveNumber.description(""));
}

}  // namespace tallydb::cli
