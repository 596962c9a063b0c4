#include "backup/backup.h"
#include "base/coding.h"
#include "base/fiber.h"
#include "base/scram.h"
#include "cli/admin_target.h"
#include "cli/command.h"
#include "cli/ownership.h"
#include "cli/repository_creation.h"
#include "cli/repository_options.h"

namespace tallydb::cli {
namespace {

constexpr auto kPrimaryTimeout = std::chrono::seconds(10);
constexpr auto kArchiveRegistrationTimeout = std::chrono::seconds(3);
constexpr auto kArchiveRegistrationPollInterval = std::chrono::milliseconds(20);

struct BackupCommandOptions {
  TargetOptions target;
  std::string repository_path;
  std::string key_path;
  uint32_t rate_mb_per_second = 500;
  bool is_full = false;
  bool creates_repository = false;
  bool allows_local_repository = false;
  bool abandons_other_repositories = false;
  bool prints_json = false;
};

struct MemberRepositoryReport {
  NodeId node_id{};
  bool is_voter = false;
  bool is_backup_source = false;
  std::optional<RepositoryReport> report;  // Unset for the source, and without an answer.
};

struct ArchiveReports {
  RepositoryReport node;
  std::vector<MemberRepositoryReport> members;
};

// One volume can have different paths on the node and on this machine, and the reverse. A copy of
// the archive has the same id.
bool IsArchiveOfNode(const backup::Repository& repository, const std::string& repository_id,
                     const RepositoryReport& report) {
  if (report.is_archive_available) return report.has_probe;
  // A restore checks this guess against BackupArchives::minimum_end_index.
  return report.archive_path == repository.GetPath() &&
         (report.archive_id.empty() || report.archive_id == repository_id);
}

// Adds to `options` what the backup's node and the other members know about the repositories.
Status DescribeArchives(const backup::Repository& repository, const std::string& repository_id,
                        const RepositoryReport& node,
                        const std::vector<MemberRepositoryReport>& members,
                        backup::BackupOptions& options) {
  const bool is_node_archive = IsArchiveOfNode(repository, repository_id, node);
  if (!is_node_archive) {
    options.separate_archive_path = node.archive_path;
    if (node.is_archive_diverged) {
      return MakeError(StatusCode::kDataCorrupted,
                       "the node and its archive \"{}\" hold different histories",
                       node.archive_path)
          .WithHint("Move that archive aside, and run `tallydb repository create` for its path.");
    }
  }
  if (node.has_generation) options.source = {NodeId{node.node_id}, node.generation};
  options.archives.node_archive_id = node.archive_id;
  const bool is_unidentified = !node.archive_path.empty() && node.archive_id.empty();
  options.archives.minimum_end_index =
      LogIndex{std::max<uint64_t>(node.archived_index, is_unidentified ? 1 : 0)};
  for (const MemberRepositoryReport& member : members) {
    backup::MemberArchive record{member.node_id, member.is_voter};
    const auto report = member.is_backup_source ? node : member.report;
    if (report) {
      options.registered_index = std::max(options.registered_index.value_or(LogIndex{}),
                                          LogIndex{report->registered_index});
      record.is_known = report->archive_path.empty() ||
                        (!report->archive_id.empty() && !report->is_archive_diverged);
    }
    if (report && !report->archive_path.empty() && !report->is_archive_diverged) {
      record.archive = {report->archive_path, report->archive_id, report->archive_fingerprint};
      record.is_backup_repository = IsArchiveOfNode(repository, repository_id, *report);
    }
    options.archives.members.push_back(std::move(record));
  }
  return MakeOkStatus();
}

// True if a member has reported its archive, or none, but the registry still has its preceding one.
bool HasOutdatedRegistration(const backup::BackupArchives& archives,
                             const RepositoryReport& report) {
  return std::ranges::any_of(report.registered_archives, [&](const backup::MemberArchive& row) {
    const auto member =
        std::ranges::find(archives.members, row.node_id, &backup::MemberArchive::node_id);
    return member != archives.members.end() && member->is_known &&
           !member->archive.HasSamePathAndId(row.archive);
  });
}

// Adds the archives of the members that did not answer, and of those that have since changed.
void AddRegisteredArchives(const RepositoryReport& report,
                           const std::string& repository_fingerprint,
                           backup::BackupArchives& archives) {
  for (backup::MemberArchive row : report.registered_archives) {
    row.is_known = true;
    row.is_backup_repository = row.archive.fingerprint == repository_fingerprint;
    for (const backup::MemberArchive& member : archives.members) {
      const bool is_same_archive =
          member.archive.fingerprint == row.archive.fingerprint ||
          (member.node_id == row.node_id && member.archive.HasSamePathAndId(row.archive));
      row.is_backup_repository |= is_same_archive && member.is_backup_repository;
    }
    // A copy has replaced the archive at its path, so either the row or the report is outdated.
    row.is_backup_repository &=
        std::ranges::none_of(archives.members, [&](const backup::MemberArchive& member) {
          return member.node_id == row.node_id && member.archive.HasSamePathAndId(row.archive) &&
                 member.archive.fingerprint != row.archive.fingerprint;
        });
    std::erase_if(archives.members, [&](const backup::MemberArchive& member) {
      return member.node_id == row.node_id &&
             (member.archive.id.empty() || member.archive.HasSamePathAndId(row.archive));
    });
    archives.members.push_back(std::move(row));
  }
}

// Sends an idempotent request to `primary_address`, which it updates if the primary has changed.
template <typename Request, typename Response>
Result<Response> CallPrimary(const AdminTarget& target, std::string& primary_address,
                             AdminMethod<Request, Response> method, const Request& request) {
  const MonotonicTime deadline = GetSystemMonotonicTime() + kPrimaryTimeout;
  for (;; SleepFor(kPollInterval)) {
    Result<Response> response =
        target.client.Call(primary_address, method, request, kPrimaryTimeout);
    if (response.GetStatus().GetCode() != StatusCode::kConnectionFailure ||
        GetSystemMonotonicTime() >= deadline) {
      return response;
    }
    ASSIGN_OR_RETURN(const NodeReport primary,
                     target.client.WaitForPrimary(target.group_addresses, kPrimaryTimeout));
    primary_address = primary.peer_address;
  }
}

struct RegistrationResult {
  std::string primary_address;
  bool has_archive_registry = false;  // False before group format 4.
  Status repository_status;           // Of storing the group's archives in the backup.
};

Status StoreRegisteredArchives(const RepositoryReport& report, const backup::Repository& repository,
                               const backup::BackupReport& backup) {
  backup::BackupArchives archives = backup.description.archives;
  ASSIGN_OR_RETURN(const std::string fingerprint, repository.ReadFingerprint());
  AddRegisteredArchives(report, fingerprint, archives);
  archives.is_registered = true;
  archives.is_complete = report.lists_archives;
  return backup.directory.WriteArchives(archives);
}

// Reads the archive registry after the registration. A node that registers an archive later
// therefore finds this backup, and writes a successor file for it.
Result<RegistrationResult> RegisterBackup(const AdminTarget& target, BackupRequest request,
                                          const backup::Repository& repository,
                                          const backup::BackupReport& backup) {
  const backup::BackupArchives& archives = backup.description.archives;
  request.lists_archives = true;
  for (const backup::MemberArchive& member : archives.members) {
    if (!member.archive.fingerprint.empty())
      request.archive_fingerprints.push_back(backup::MakeListedFingerprint(member));
  }
  ASSIGN_OR_RETURN(NodeReport primary,
                   target.client.WaitForPrimary(target.group_addresses, kPrimaryTimeout));
  auto response = CallPrimary(target, primary.peer_address, kRegisterBackupMethod, request);
  if (response.GetStatus().GetCode() == StatusCode::kInsufficientPrivilege) {
    request.replaces_repository = true;  // Only the group's credentials permit it.
    response = CallPrimary(target, primary.peer_address, kRegisterBackupMethod, request);
  }
  RETURN_IF_ERROR(response.GetStatus());
  RepositoryReport report;
  const MonotonicTime deadline = GetSystemMonotonicTime() + kArchiveRegistrationTimeout;
  for (;; SleepFor(kArchiveRegistrationPollInterval)) {
    ASSIGN_OR_RETURN(report, target.client.Call(primary.peer_address, kDescribeRepositoryMethod,
                                                request, kPrimaryTimeout));
    if (!HasOutdatedRegistration(archives, report) || GetSystemMonotonicTime() >= deadline) break;
  }
  return RegistrationResult{primary.peer_address, report.lists_archives,
                            StoreRegisteredArchives(report, repository, backup)};
}

// Returns true if `member` writes no entry to its archive until another repository names it.
Result<bool> IsArchiveWaiting(const AdminTarget& target, std::string& primary_address,
                              const backup::MemberArchive& member) {
  // See ArchiveRegistration::IsQuery.
  const backup::ArchiveRegistration request{.node_id = member.node_id, .is_reachable = true};
  const auto result = CallPrimary(target, primary_address, kRegisterArchiveMethod, request);
  if (!result.IsOk()) {
    return MakeError(
               result.GetStatus().GetCode(),
               "the backup is complete, but it is unknown whether node {} archives to \"{}\": {}",
               member.node_id, member.archive.path, result.GetStatus().GetMessage())
        .WithHint("Repeat the backup.");
  }
  return !result->registration.is_reachable &&
         result->registration.archive.HasSamePathAndId(member.archive);
}

// Fails if a member still waits for another repository, unless the operator abandons those.
// `archives` are those of a registered backup.
Status ResolveWaitingArchives(const AdminTarget& target, std::string primary_address,
                              const backup::BackupArchives& archives,
                              bool abandons_other_repositories) {
  const MonotonicTime deadline = GetSystemMonotonicTime() + kArchiveRegistrationTimeout;
  for (const backup::MemberArchive& member : archives.members) {
    while (!member.archive.id.empty()) {
      ASSIGN_OR_RETURN(const bool is_waiting, IsArchiveWaiting(target, primary_address, member));
      if (!is_waiting) break;
      if (abandons_other_repositories) {
        const backup::ArchiveRegistration request{member.node_id, member.archive,
                                                  /*is_reachable=*/true};
        RETURN_IF_ERROR(
            CallPrimary(target, primary_address, kRegisterArchiveMethod, request).GetStatus());
      } else if (GetSystemMonotonicTime() < deadline) {
        SleepFor(kArchiveRegistrationPollInterval);
      } else {
        return MakeError(
                   StatusCode::kObjectNotInPrerequisiteState,
                   "the backup is complete, but node {} does not archive to \"{}\", because a "
                   "restore of another repository would omit those commits",
                   member.node_id, member.archive.path)
            .WithHint(
                "Mount the repository that the node's log names. If you will never restore it "
                "without a target, repeat the backup with --abandon-other-repositories.");
      }
    }
  }
  return MakeOkStatus();
}

// Lists all members, and asks each but the node at `peer_address`.
Result<std::vector<MemberRepositoryReport>> FetchMemberReports(const AdminTarget& target,
                                                               const std::string& peer_address,
                                                               const BackupRequest& request) {
  ASSIGN_OR_RETURN(const NodeReport node, target.client.GetReport(peer_address, kPrimaryTimeout));
  std::vector<MemberRepositoryReport> reports;
  for (const MemberReport& member : node.members) {
    if (member.is_log_only) continue;
    reports.push_back({.node_id = NodeId{member.node_id},
                       .is_voter = member.role != GetMemberRoleName(MemberRole::kNonVoter),
                       .is_backup_source = member.node_id == node.node_id});
    if (reports.back().is_backup_source) continue;
    const auto report =
        target.client.Call(member.peer_address, kDescribeRepositoryMethod, request, kStatusTimeout);
    if (report.IsOk()) reports.back().report = *report;
  }
  return reports;
}

// Also asks each member whether its archive has a file that this call creates in `repository`.
Result<ArchiveReports> ProbeArchives(const AdminTarget& target, const std::string& peer_address,
                                     const backup::Repository& repository, BackupRequest request) {
  request.probe_id = LoadBigEndian<uint64_t>(GenerateRandomBytes(sizeof(uint64_t)).data());
  const std::string path = repository.GetProbePath(request.probe_id);
  RETURN_IF_ERROR(WriteSyncedFile(GetPosixFileSystem(), path, ""));
  const auto node =
      target.client.Call(peer_address, kDescribeRepositoryMethod, request, kPrimaryTimeout);
  const Result<std::vector<MemberRepositoryReport>> members =
      node.IsOk() ? FetchMemberReports(target, peer_address, request) : node.GetStatus();
  RETURN_IF_ERROR(GetPosixFileSystem().Remove(path));
  RETURN_IF_ERROR(members.GetStatus());
  return ArchiveReports{*node, *members};
}

// A restore opens the backup and the archive with one key.
Status CheckKeyMatchesNode(const backup::RepositoryKey& key, const RepositoryReport& node) {
  if (node.requires_encryption && key.IsEmpty()) {
    return MakeError(StatusCode::kInvalidParameterValue,
                     "the node has a repository_key_file, so a backup needs --key-file");
  }
  if (node.archive_path.empty() || key.FormatFingerprint() == node.archive_key_fingerprint)
    return MakeOkStatus();
  return MakeError(StatusCode::kInvalidParameterValue,
                   "the node's archive \"{}\" does not have the key of --key-file, so no restore "
                   "could read both",
                   node.archive_path)
      .WithHint("Use one key for the backups and for repository_key_file.");
}

// Replaces `target` if its credentials file has changed, as by a key rotation during the copy.
// Returns whether it did.
bool ReloadCredentials(const TargetOptions& options, AdminTarget& target) {
  Result<AdminTarget> current = ResolveTarget(options);
  if (!current.IsOk() || current->client.GetGroupId() != target.client.GetGroupId() ||
      current->client.GetCredentials().pem_text == target.client.GetCredentials().pem_text)
    return false;
  target = *std::move(current);
  return true;
}

Status TakeBackup(const BackupCommandOptions& options, AdminTarget& target,
                  const backup::RepositoryKey& key) {
  std::string peer_address = target.node_address;
  if (peer_address.empty()) {
    ASSIGN_OR_RETURN(const NodeReport primary,
                     target.client.WaitForPrimary(target.group_addresses, kPrimaryTimeout));
    peer_address = primary.peer_address;
  }
  ASSIGN_OR_RETURN(const RepositoryReport usage,
                   target.client.Call(peer_address, kDescribeRepositoryMethod,
                                      BackupRequest{options.repository_path}, kPrimaryTimeout));
  RETURN_IF_ERROR(CheckKeyMatchesNode(key, usage));
  const bool can_create = options.creates_repository || !usage.was_used;
  if (can_create && !options.allows_local_repository) {
    RETURN_IF_ERROR(
        CheckRepositoryVolume(options.repository_path, options.target.GetLocalDirectory()));
  }
  ASSIGN_OR_RETURN(const auto repository,
                   backup::Repository::OpenForGroup(options.repository_path,
                                                    target.client.GetGroupId(), key, can_create));
  backup::BackupOptions backup_options{
      .peer_address = peer_address,
      .rate_limit_bytes_per_second = uint64_t{options.rate_mb_per_second} << 20,
      .is_incremental = !options.is_full,
      .report_progress = MakeProgressCallback()};
  // The repository can be the node's archive, and be newer than `usage`.
  BackupRequest request{options.repository_path};
  ASSIGN_OR_RETURN(request.repository_id, repository.ReadOrCreateId());
  ASSIGN_OR_RETURN(const ArchiveReports reports,
                   ProbeArchives(target, peer_address, repository, request));
  const auto& [node, members] = reports;
  RETURN_IF_ERROR(
      DescribeArchives(repository, request.repository_id, node, members, backup_options));
  ASSIGN_OR_RETURN(const backup::BackupReport report,
                   CreateBackup(repository, backup_options, target.client.GetTransport(),
                                *CreateRocksDbEngineFactory({})));
  const LogIndex end_index = report.description.end_position.index;
  request.end_index = ToInteger(end_index);
  request.node_id = node.node_id;
  request.archive_id = node.archive_id;
  ReloadCredentials(options.target, target);
  auto registration = RegisterBackup(target, request, repository, report);
  while (!registration.IsOk() && ReloadCredentials(options.target, target))
    registration = RegisterBackup(target, request, repository, report);
  if (!registration.IsOk()) {
    fmt::print(stderr,
               "The backup is complete, but the group has no record of it, so its restore needs "
               "--archive or a target: {}\n",
               registration.GetStatus().GetMessage());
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
  std::fflush(stdout);  // The report must precede an error of the following steps.
  if (options.abandons_other_repositories ||
      registration.GetStatus().GetCode() == StatusCode::kInsufficientPrivilege)
    RETURN_IF_ERROR(registration.GetStatus());
  if (!registration.IsOk()) {
    // The search for the primary reports only its timeout.
    if (Status status = target.client.GetReport(peer_address).GetStatus();
        status.GetCode() == StatusCode::kInvalidAuthorizationSpecification)
      return std::move(status).WithHint("Repeat the backup with current credentials.");
  }
  if (registration.IsOk() && !registration->repository_status.IsOk()) {
    return Status(registration->repository_status)
        .WithHint("Repeat the backup. A restore of this one needs --archive or a target.");
  }
  if (!registration.IsOk() || !registration->has_archive_registry) return MakeOkStatus();
  Status status;
  do {
    status =
        ResolveWaitingArchives(target, registration->primary_address, report.description.archives,
                               options.abandons_other_repositories);
  } while (!status.IsOk() && ReloadCredentials(options.target, target));
  return status;
}

Status RunBackup(const BackupCommandOptions& options) {
  ASSIGN_OR_RETURN(AdminTarget target, ResolveTargetWithTables(options.target));
  ASSIGN_OR_RETURN(const auto key, backup::RepositoryKey::Load(options.key_path));
  return RunAsOwner(options.repository_path, [&] { return TakeBackup(options, target, key); },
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
  command.add_flag("--abandon-other-repositories", options.abandons_other_repositories,
                   "Let nodes use a new archive that an unavailable repository does not name");
  AddLocalRepositoryFlag(command, options.allows_local_repository);
  AddJsonFlag(command, options.prints_json);
}

}  // namespace tallydb::cli
