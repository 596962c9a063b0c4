#include "backup/backup.h"
#include "cli/admin_target.h"
#include "cli/command.h"
#include "cli/repository_options.h"

namespace tallydb::cli {
namespace {

constexpr auto kPrimaryTimeout = std::chrono::seconds(10);

struct BackupCommandOptions {
  TargetOptions target;
  std::string repository_path;
  uint32_t rate_mb_per_second = 200;
  bool is_full = false;
  bool prints_json = false;
};

Status RunBackup(const BackupCommandOptions& options) {
  ASSIGN_OR_RETURN(const AdminTarget target, ResolveTarget(options.target));
  std::string peer_address = target.node_address;
  if (peer_address.empty()) {
    ASSIGN_OR_RETURN(const NodeReport primary,
                     target.client.WaitForPrimary(target.group_addresses, kPrimaryTimeout));
    peer_address = primary.peer_address;
  }
  ASSIGN_OR_RETURN(const auto repository, backup::Repository::OpenForGroup(
                                              options.repository_path, target.client.GetGroupId()));
  const backup::BackupOptions backup_options{
      .peer_address = peer_address,
      .rate_limit_bytes_per_second = uint64_t{options.rate_mb_per_second} << 20,
      .is_incremental = !options.is_full,
      .report_progress = MakeProgressCallback()};
  ASSIGN_OR_RETURN(const backup::BackupReport report,
                   CreateBackup(repository, backup_options, target.client.GetTransport(),
                                *CreateRocksDbEngineFactory({})));
  const LogIndex end_index = report.description.end_position.index;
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

}  // namespace

void RegisterBackupCommand(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("backup", "Copy a running node into a repository");
  BackupCommandOptions& options = BindCommand(command, RunBackup);
  AddTargetOptions(command, options.target);
  AddPathOption(command, "--repository", options.repository_path,
                "Holds this group's backups; created if missing")
      ->required();
  command.add_option("--rate-mb-per-second", options.rate_mb_per_second, "0 is unlimited");
  command.add_flag("--full", options.is_full, "Share no file with the previous backup");
  AddJsonFlag(command, options.prints_json);
}

}  // namespace tallydb::cli
