#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <cstdio>
#include <set>

#include "backup/repository.h"
#include "cli/admin_target.h"
#include "cli/command.h"
#include "cli/ownership.h"
#include "cli/repository_creation.h"
#include "cli/repository_options.h"
#include "cli/survivor_repositories.h"
#include "commit/storage/data_directory.h"
#include "commit/storage/offline_log.h"
#include "log/log.h"
#include "replication/membership/quorum.h"
#include "server/forced_group.h"
#include "server/node_directory.h"
#include "server/pid_file.h"

namespace tallydb::cli {
namespace {

struct ForceOptions {
  std::string data_directory;
  bool is_confirmed = false;
  bool accepts_damaged_engine = false;
  bool accepts_missing_end_marker = false;
  bool accepts_missing_commits = false;
  bool accepts_running_group = false;
  bool accepts_unverified_archive = false;
  bool allows_local_repository = false;
  std::string archive_path;
  std::vector<std::string> log_source_directories;
};

// A node that refuses the survivor's credentials can have a later key of its group, or belong to a
// group that another survivor has founded.
Status CheckNoNodeRefusesCredentials(const std::vector<std::string>& addresses,
                                     const std::vector<Result<NodeReport>>& reports) {
  for (size_t index = 0; index < reports.size(); ++index) {
    if (reports[index].GetStatus().GetCode() != StatusCode::kInvalidAuthorizationSpecification)
      continue;
    return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                     "the group can still be running: the node at {} has other credentials, as "
                     "after a key rotation or `force-new-group` that this node has missed",
                     addresses[index]);
  }
  return MakeOkStatus();
}

// The survivor counts as available, because starting it is the remedy.
Status CheckMajorityIsLost(const ForceOptions& options, const SurvivorState& state,
                           const SurvivorRepositories& repositories) {
  ASSIGN_OR_RETURN(const AdminTarget target,
                   ResolveTarget({.data_directory = options.data_directory}));
  std::vector<std::string> addresses = target.group_addresses;
  for (const Member& member : state.membership.members) addresses.push_back(member.peer_address);
  const std::vector<Result<NodeReport>> reports = target.client.GetReports(addresses);
  const Quorum quorum(state.membership);
  std::set<uint64_t> voter_ids;
  bool has_primary = false;
  for (const Result<NodeReport>& report : reports) {
    if (!report.IsOk()) continue;
    if (quorum.IsVoter(NodeId{report->node_id})) voter_ids.insert(report->node_id);
    // The survivor's membership can be out of date.
    has_primary = has_primary || target.client
                                     .Call(report->peer_address, kFetchReadIndexMethod,
                                           EmptyMessage{}, kStatusTimeout)
                                     .IsOk();
  }
  const bool has_majority = quorum.HasMajority(
      [&](NodeId id) { return id == state.node_id || voter_ids.contains(ToInteger(id)); });
  if (has_primary || (!voter_ids.empty() && has_majority)) {
    return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                     "the group has not lost its majority: {} other voters answer",
                     voter_ids.size())
        .WithHint("Start this node instead.");
  }
  if (options.accepts_running_group) return MakeOkStatus();
  Status status = CheckNoNodeRefusesCredentials(addresses, reports);
  if (status.IsOk()) status = repositories.CheckNoOtherGroupRuns(state.membership);
  if (status.IsOk()) {
    return options.accepts_unverified_archive
               ? status
               : repositories.CheckArchivesAreObservable(state.membership);
  }
  return std::move(status).WithHint(
      "Let this node join that group instead. If no client can reach that group, pass "
      "--accept-running-group.");
}

// Appended entries can register further archives, and name further members, which must not show a
// running group either. `checked_membership` is the last one that CheckMajorityIsLost has accepted.
Status AppendFromArchives(const ForceOptions& options, SurvivorRepositories& repositories,
                          Membership& checked_membership) {
  while (true) {
    RETURN_IF_ERROR(repositories.AppendArchivedEntries());
    const bool has_new_path = repositories.FindNewlyRegistered();
    ASSIGN_OR_RETURN(const SurvivorState state, ReadSurvivorState(options.data_directory));
    if (has_new_path || state.membership != checked_membership)
      RETURN_IF_ERROR(CheckMajorityIsLost(options, state, repositories));
    checked_membership = state.membership;
    if (!has_new_path) return MakeOkStatus();
  }
}

// From the oldest log to the newest, so that each can bridge the gap to the next.
std::vector<std::string> SortLogSources(const ForceOptions& options) {
  std::vector<std::pair<LogPosition, std::string>> sources;
  for (const std::string& directory : options.log_source_directories) {
    // AppendSurvivorLog can read some logs that are damaged, and reports the others.
    const auto log = OpenLogReadOnly(GetPosixFileSystem(), directory);
    sources.emplace_back(log.IsOk() ? (*log)->GetLastPosition() : LogPosition{Epoch{UINT64_MAX}},
                         directory);
  }
  std::ranges::sort(sources);
  std::vector<std::string> directories;
  directories.reserve(sources.size());
  for (auto& [position, directory] : sources) directories.push_back(std::move(directory));
  return directories;
}

// The archive can bridge a gap between two logs too. So can a log that ends later, so a refused log
// is tried again after each other one. Every log must be accepted in the end.
Status AppendLaterEntries(const ForceOptions& options, SurvivorRepositories& repositories,
                          Membership checked_membership) {
  std::vector<std::string> directories = SortLogSources(options);
  while (!directories.empty()) {
    RETURN_IF_ERROR(AppendFromArchives(options, repositories, checked_membership));
    Status first_refusal;
    auto directory = directories.begin();
    for (; directory != directories.end(); ++directory) {
      ASSIGN_OR_RETURN(const SurvivorState state, ReadSurvivorState(options.data_directory));
      Status status = AppendSurvivorLog(options.data_directory, state, *directory,
                                        options.accepts_missing_end_marker);
      if (status.IsOk()) break;
      if (status.GetCode() != StatusCode::kObjectNotInPrerequisiteState) return status;
      if (first_refusal.IsOk()) first_refusal = std::move(status);
    }
    if (directory == directories.end()) return first_refusal;
    directories.erase(directory);
  }
  return AppendFromArchives(options, repositories, checked_membership);
}

// A repository belongs to one group, so the new group's archive is a repository inside the old one.
// Returns an empty path for a node without an archive. New members inherit a relative path.
Result<std::string> ChooseArchivePath(const ForceOptions& options, const NodeConfig& config,
                                      const std::string& group_id) {
  if (!options.archive_path.empty() || config.log_archive_directory.empty())
    return options.archive_path;
  const std::string old_path = JoinPath(options.data_directory, config.log_archive_directory);
  if (Status status =
          OpenRepository(old_path, config.GetRepositoryKeyPath(options.data_directory)).GetStatus();
      !status.IsOk()) {
    return std::move(status).WithHint("Mount it, or name the new group's archive with --archive.");
  }
  return JoinPath(config.log_archive_directory, MakeForcedArchiveName(group_id));
}

Status FoundForcedGroup(const ForceOptions& options, const SurvivorRepositories& repositories) {
  ASSIGN_OR_RETURN(const GroupCredentials credentials,
                   GenerateForcedGroupCredentials(repositories.GetOldGroupId()));
  ASSIGN_OR_RETURN(const std::string group_id, GetGroupId(credentials));
  ASSIGN_OR_RETURN(const NodeConfig config, LoadNodeConfig(options.data_directory));
  ASSIGN_OR_RETURN(const std::string archive_path, ChooseArchivePath(options, config, group_id));
  if (!options.archive_path.empty() && !options.allows_local_repository)
    RETURN_IF_ERROR(CheckRepositoryVolume(JoinPath(options.data_directory, archive_path),
                                          options.data_directory));
  SettingTexts settings = {{"is_voter", "true"}};
  if (!archive_path.empty()) {
    RETURN_IF_ERROR(CreateRepository(JoinPath(options.data_directory, archive_path), group_id,
                                     config.GetRepositoryKeyPath(options.data_directory)));
    settings["log_archive_directory"] = archive_path;
  }
  ASSIGN_OR_RETURN(const LogPosition position, ReadLastLogPosition(options.data_directory));
  // The record would make `restore` refuse the repositories of a group that still runs.
  if (options.accepts_running_group) {
    fmt::print(stderr,
               "With --accept-running-group, the old group's repositories do not record the new "
               "group, so `restore` still returns the old group's history.\n");
  } else {
    repositories.RecordForcedGroup(
        position.index, archive_path.empty() ? "" : JoinPath(options.data_directory, archive_path));
  }
  RETURN_IF_ERROR(ForceNewGroup(options.data_directory, credentials, settings));
  if (!archive_path.empty())
    fmt::print("The new group archives to {}. Take a backup into it.\n",
               JoinPath(options.data_directory, archive_path));
  return MakeOkStatus();
}

// Without the marker, a damaged last batch is indistinguishable from a torn write.
void ReportLostEndMarker(const std::string& data_directory) {
  FileSystem& file_system = GetPosixFileSystem();
  const std::string log_path = DataDirectory(file_system, data_directory).GetLogPath();
  if (Log::HasUsableEndMarker(file_system, log_path)) return;
  const Status status = Log::VerifyEndMarker(file_system, log_path);
  fmt::print(
      "The log in {} has no usable end marker ({}), so it can have reached a later position. "
      "Acknowledged commits that no other survivor holds can be lost.\n",
      data_directory,
      status.IsOk() ? std::string("releases before 0.3.0 write none")
                    : std::string(status.GetMessage()));
}

Status InspectAndForce(const ForceOptions& options) {
  ASSIGN_OR_RETURN(const PidFile pid_file, PidFile::Acquire(options.data_directory));
  const absl::Cleanup remove_pid_file = [&] { pid_file.Remove(); };
  // The operator must learn the position of a survivor that is refused below, too.
  ASSIGN_OR_RETURN(const LogPosition position, ReadLastLogPosition(options.data_directory));
  fmt::print("The log ends at epoch {}, index {}.\n", position.epoch, position.index);
  ASSIGN_OR_RETURN(const SurvivorLoss loss, ReadSurvivorLoss(options.data_directory, position));
  if (loss.lost_position) {
    fmt::print(
        "Before it was damaged, it reached epoch {}, index {}. Unless a survivor reaches that "
        "position, acknowledged commits can be lost.\n",
        loss.lost_position->epoch, loss.lost_position->index);
  }
  if (loss.has_unbounded_loss) {
    fmt::print(
        "It was damaged, and can have reached a later position. Acknowledged commits that no "
        "other survivor holds can be lost.\n");
  } else {
    ReportLostEndMarker(options.data_directory);
  }
  ASSIGN_OR_RETURN(const bool has_retained_copy,
                   DataDirectory(GetPosixFileSystem(), options.data_directory).HasRetainedCopy());
  if (has_retained_copy && options.is_confirmed) {
    RETURN_IF_ERROR(RestoreRetainedEngine(options.data_directory, SortLogSources(options),
                                          options.accepts_missing_end_marker));
    fmt::print("The engine from before the seed is restored, and the log continues it.\n");
  }
  std::fflush(stdout);
  ASSIGN_OR_RETURN(const SurvivorState state, ReadSurvivorState(options.data_directory));
  for (const std::string& directory : options.log_source_directories)
    ReportLostEndMarker(directory);
  ASSIGN_OR_RETURN(auto repositories, SurvivorRepositories::Find(options.data_directory, state));
  RETURN_IF_ERROR(repositories.PrintLaterCommits());
  if (state.engine_damage) {
    fmt::print(
        "The engine of this node is damaged: {}\nPass a copy of this directory to "
        "--append-log on a survivor with an intact engine.\n",
        *state.engine_damage);
  }
  if (!options.is_confirmed) {
    fmt::print(
        "Nothing was changed. Repeat with --confirm on the survivor with the highest epoch, "
        "then the highest index.\n");
    return MakeOkStatus();
  }
  RETURN_IF_ERROR(CheckMajorityIsLost(options, state, repositories));
  if (!options.accepts_damaged_engine)
    RETURN_IF_ERROR(VerifySurvivorEngine(options.data_directory));
  RETURN_IF_ERROR(
      CheckLogHasEndMarker(options.data_directory, position, options.accepts_missing_end_marker));
  RETURN_IF_ERROR(AppendLaterEntries(options, repositories, state.membership));
  if (!options.accepts_missing_commits) RETURN_IF_ERROR(repositories.CheckLogIsNewest());
  RETURN_IF_ERROR(FoundForcedGroup(options, repositories));
  fmt::print("The node is now the only member of a new group. Other nodes join it with {}.\n",
             JoinPath(options.data_directory, kCredentialsFileName));
  fmt::print(
      "The new group can lack commits that its replication peers have seen, so each subscription "
      "is "
      "disabled and each replication slot is lost. runbooks.md says how to resume them.\n");
  return MakeOkStatus();
}

Status RunForceNewGroup(const ForceOptions& options) {
  // Every entry of a node's directory belongs to its service.
  RETURN_IF_ERROR(LoadNodeConfig(options.data_directory).GetStatus());
  ASSIGN_OR_RETURN(const auto names, GetPosixFileSystem().ListDirectory(options.data_directory));
  std::set<std::string> node_names(names.begin(), names.end());
  node_names.erase("lost+found");
  return RunPreservingOwner(
      options.data_directory, [&] { return InspectAndForce(options); }, node_names);
}

}  // namespace

void RegisterForceNewGroupCommand(CLI::App& app) {
  CLI::App& command = *app.add_subcommand(
      "force-new-group", "After the permanent loss of a majority, restart a group from one node");
  command.footer("Commits that only the lost nodes held are lost. Read runbooks.md first.");
  ForceOptions& options = BindCommand(command, RunForceNewGroup);
  AddPathOption(command, "--data-dir", options.data_directory, "A stopped survivor")->required();
  AddPathOption(command, "--archive", options.archive_path,
                "The new log_archive_directory; default: a directory in the old one");
  command
      .add_option("--append-log", options.log_source_directories,
                  "The directory of a refused survivor with a more recent log; can be repeated")
      ->type_name("PATH")
      ->default_str("")
      ->allow_extra_args(false);
  command.add_flag("--accept-damaged-engine", options.accepts_damaged_engine,
                   "Do not verify the table files; damaged rows stay unreadable");
  command.add_flag("--accept-missing-end-marker", options.accepts_missing_end_marker,
                   "Accept a log that can have lost its last write");
  command.add_flag("--accept-missing-commits", options.accepts_missing_commits,
                   "Continue although a repository has commits that cannot be appended");
  command.add_flag(
      "--accept-running-group", options.accepts_running_group,
      "For a drill: ignore signs of a running group, and record nothing in its repositories");
  command.add_flag("--accept-unverified-archive", options.accepts_unverified_archive,
                   "Continue although an archive cannot show whether a primary still runs");
  AddLocalRepositoryFlag(command, options.allows_local_repository);
  command.add_flag("--confirm", options.is_confirmed,
                   "Make the change; without it, only print where the log ends");
}

}  // namespace tallydb::cli
