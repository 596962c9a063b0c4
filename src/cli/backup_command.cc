#include "backup/backup.h"
#include "cli/admin_target.h"
#include "cli/command.h"
#include "cli/ownership.h"
#include "cli/repository_options.h"

namespace tallydb::cli {
namespace {

constexpr auto kPrimaryTimeout = std::chrono::seconds(10);

struct BackupCommandOptions {
  TargetOptions target;
  std::string repository_path;
  std::string key_path;
  uint32_t rate_mb_per_second = 200;
  bool is_full = false;
  bool creates_repository = false;
  bool prints_json = false;
};

// One volume can have different paths on the node and on this machine.
Result<std::string> FindSeparateArchive(const backup::Repository& repository,
                                        const RepositoryReport& report) {
  if (report.archive_path == repository.GetPath()) return std::string();
  ASSIGN_OR_RETURN(const LogIndex last_index, repository.GetArchive().FindLastIndex());
  return report.archived_index != 0 && last_index >= LogIndex{report.archived_index}
             ? std::string()
             : report.archive_path;
}

Status RegisterBackup(const AdminTarget& target, const BackupRequest& request) {
  ASSIGN_OR_RETURN(const NodeReport primary,
                   target.client.WaitForPrimary(target.group_addresses, kPrimaryTimeout));
  return target.client.Call(primary.peer_address, kRegisterBackupMethod, request, kPrimaryTimeout)
      .GetStatus();
}

// A new node has not used the archive yet, and release 0.1.0 registered no backups.
bool HasAnyMemberUsed(const AdminTarget& target, const std::string& peer_address,
                      const std::string& repository_path) {
  const Result<NodeReport> report = target.client.GetReport(peer_address, kPrimaryTimeout);
  return !report.IsOk() || std::ranges::any_of(report->members, [&](const MemberReport& member) {
    const auto usage = target.client.Call(member.peer_address, kDescribeRepositoryMethod,
                                          BackupRequest{repository_path}, kStatusTimeout);
    return usage.IsOk() && usage->was_used;
  });
}

Status TakeBackup(const BackupCommandOptions& options) {
  ASSIGN_OR_RETURN(const AdminTarget target, ResolveTarget(options.target));
  std::string peer_address = target.node_address;
  if (peer_address.empty()) {
    ASSIGN_OR_RETURN(const NodeReport primary,
                     target.client.WaitForPrimary(target.group_addresses, kPrimaryTimeout));
    peer_address = primary.peer_address;
  }
  ASSIGN_OR_RETURN(const RepositoryReport usage,
                   target.client.Call(peer_address, kDescribeRepositoryMethod,
                                      BackupRequest{options.repository_path}, kPrimaryTimeout));
  ASSIGN_OR_RETURN(const auto key, backup::RepositoryKey::Load(options.key_path));
  if (usage.requires_encryption && key.IsEmpty())
    return MakeError(StatusCode::kInvalidParameterValue,
                     "the node has a repository_key_file, so a backup needs --key-file");
  const bool can_create =
      options.creates_repository ||
      (!usage.was_used && !backup::Repository::OpenExisting(options.repository_path, key).IsOk() &&
       !HasAnyMemberUsed(target, peer_address, options.repository_path));
  ASSIGN_OR_RETURN(const auto repository,
                   backup::Repository::OpenForGroup(options.repository_path,
                                                    target.client.GetGroupId(), key, can_create));
  ASSIGN_OR_RETURN(const std::string separate_archive_path, FindSeparateArchive(repository, usage));
  const backup::BackupOptions backup_options{
      .peer_address = peer_address,
      .rate_limit_bytes_per_second = uint64_t{options.rate_mb_per_second} << 20,
      .is_incremental = !options.is_full,
      .separate_archive_path = separate_archive_path,
      .report_progress = MakeProgressCallback()};
  ASSIGN_OR_RETURN(const backup::BackupReport report,
                   CreateBackup(repository, backup_options, target.client.GetTransport(),
                                *CreateRocksDbEngineFactory({})));
  const LogIndex end_index = report.description.end_position.index;
  if (const Status status = RegisterBackup(target, {options.repository_path, ToInteger(end_index)});
      !status.IsOk()) {
    fmt::print(stderr, "The backup is complete, but the group has no record of it: {}\n",
               status.GetMessage());
  }
  const std::string end_time = backup::FormatUtcTime(report.description.end_time);
  if (options.prints_json) {
    fmt::print("{}\n", FormatJson(nlohmann::ordered_json{{"path", report.directory.path},
                                                         {"index", end_index},
                                                         {"time", end_time},
                                                         {"copied_bytes", report.copied_bytes},
                                                         {"reused_bytes", report.reused_bytes}}));
  } else {
    fmt::print("Created and verified {}: index {}, {}; {} bytes copied, {} bytes reused.\n",
               report.directory.path, end_index, end_time, report.copied_bytes,
               report.reused_bytes);
  }
  return MakeOkStatus();
}

Status RunBackup(const BackupCommandOptions& options) {
  return RunPreservingOwner(options.repository_path, [&] { return TakeBackup(options); },
                            /*modified_names=*/{"backups"});
}

}  // namespace

void RegisterBackupCommand(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("backup", "Copy a running node into a repository");
  BackupCommandOptions& options = BindCommand(command, RunBackup);
  AddTargetOptions(command, options.target);
  AddPathOption(command, "--repository", options.repository_path,
                "Holds this group's backups; created at its first use")
      ->required();
  command.add_option("--rate-mb-per-second", options.rate_mb_per_second, "0 is unlimited");
  AddKeyFileOption(command, options.key_path);
  command.add_flag("--full", options.is_full, "Share no file with the previous backup");
  command.add_flag("--create", options.creates_repository,
                   "Create the repository although the group has had one at this path");
  AddJsonFlag(command, options.prints_json);
}

}  // namespace tallydb::cli
