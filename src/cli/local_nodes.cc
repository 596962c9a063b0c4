#include "cli/local_nodes.h"

#include <absl/cleanup/cleanup.h>
#include <absl/functional/function_ref.h>
#include <absl/strings/match.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <fstream>

#include "base/fiber.h"
#include "base/file_system.h"
#include "cli/admin_client.h"
#include "cli/client_environment.h"
#include "cli/founding_record.h"
#include "cli/ownership.h"
#include "cli/repository_creation.h"
#include "cli/systemd_units.h"
#include "server/component_options.h"
#include "server/node_directory.h"
#include "server/pid_file.h"
#include "server/toml_file.h"

namespace tallydb::cli {
namespace {

// A node that needs longer, for a seed or because it is isolated, does not delay the command.
constexpr auto kReplicaGracePeriod = std::chrono::seconds(5);
constexpr auto kProbeTimeout = std::chrono::milliseconds(500);
constexpr auto kProcessExitTimeout = std::chrono::seconds(60);

SettingTexts MakeNodeSettings(const GroupSpec& group, const NodeSpec& node) {
  std::vector<std::string> join_addresses;
  for (const NodeSpec& other : group.nodes) {
    if (&other != &node) join_addresses.push_back(other.GetPeerAddress());
  }
  SettingTexts settings = node.addresses;
  if (!node.zone.empty()) settings["zone"] = node.zone;
  if (node.is_log_only) settings["is_log_only"] = "true";
  settings["join_addresses"] = fmt::to_string(fmt::join(join_addresses, ","));
  for (const auto& [name, value] : group.settings) settings[name] = value;
  return settings;
}

// Returns group.settings, with the result of ResolveGroupArchive for the existing `node`.
Result<SettingTexts> ResolveGroupSettings(const GroupSpec& group, const NodeSpec& node) {
  SettingTexts settings = group.settings;
  const auto archive = settings.find("log_archive_directory");
  if (archive == settings.end() || archive->second.empty() || node.is_log_only) return settings;
  ASSIGN_OR_RETURN(const auto credentials, LoadGroupCredentials(group.credentials_path));
  const Result<NodeConfig> config = LoadNodeConfig(node.data_directory);
  NodeConfig current = config.IsOk() ? *config : NodeConfig();
  if (const auto key_file = settings.find("repository_key_file"); key_file != settings.end())
    current.repository_key_file = key_file->second;
  ASSIGN_OR_RETURN(
      archive->second,
      ResolveGroupArchive(node.data_directory, archive->second, current.log_archive_directory,
                          credentials, current.GetRepositoryKeyPath(node.data_directory)));
  return settings;
}

// Writes group.settings to the node's configuration, and removes those of an earlier call.
Status ReplaceGroupSettings(const GroupSpec& group, const NodeSpec& node) {
  const std::string path = JoinPath(node.data_directory, kConfigFileName);
  ASSIGN_OR_RETURN(const std::string old_text, ReadWholeFile(GetPosixFileSystem(), path));
  const SettingTexts initial_settings = MakeNodeSettings(group, node);
  ASSIGN_OR_RETURN(const SettingTexts group_settings, ResolveGroupSettings(group, node));
  SettingTexts settings = group_settings;
  std::vector<std::string> lines;
  for (const absl::string_view line : absl::StrSplit(old_text, '\n')) {
    if (absl::EndsWith(line, kGroupSettingComment)) {
      const auto setting = initial_settings.find(std::string(line.substr(0, line.find(' '))));
      if (setting == initial_settings.end()) continue;
      settings.insert(*setting);
    }
    lines.emplace_back(line);
  }
  ASSIGN_OR_RETURN(std::string text, UpdateConfigText(absl::StrJoin(lines, "\n"), path, settings));
  ASSIGN_OR_RETURN(const std::string group_text, UpdateConfigText("", path, group_settings));
  const std::set<std::string> group_lines = absl::StrSplit(group_text, '\n', absl::SkipEmpty());
  lines = absl::StrSplit(text, '\n');
  for (std::string& line : lines) {
    if (group_lines.contains(line)) line += kGroupSettingComment;
  }
  text = absl::StrJoin(lines, "\n");
  return text == old_text ? MakeOkStatus()
                          : ReplaceFileAtomically(GetPosixFileSystem(), path, text);
}

Status WriteGroupSettings(const GroupSpec& group, const NodeSpec& node) {
  return RunPreservingOwner(node.data_directory, [&] { return ReplaceGroupSettings(group, node); },
                            {std::string(kConfigFileName)});
}

// Such a line is the operator's, or was written by release 0.2.0 or earlier, which marked none.
Status PrintSettingsOutsideTopology(const GroupSpec& group, const NodeSpec& node) {
  const std::string path = JoinPath(node.data_directory, kConfigFileName);
  ASSIGN_OR_RETURN(const std::string text, ReadWholeFile(GetPosixFileSystem(), path));
  ASSIGN_OR_RETURN(const toml::table table, ParseToml(text, path));
  ASSIGN_OR_RETURN(SettingTexts settings, ParseSettingTable(table));
  for (const auto& [name, value] : MakeNodeSettings(group, node)) settings.erase(name);
  if (settings.empty()) return MakeOkStatus();
  std::vector<std::string> names;
  for (const auto& [name, value] : settings) names.push_back(name);
  fmt::print(stderr, "{} keeps settings that the topology lacks: {}\n", path,
             fmt::join(names, ", "));
  return MakeOkStatus();
}

// Validates the configuration file in `data_directory` for a node that does not answer.
Status ValidateConfigOffline(const std::string& data_directory,
                             const Result<NodeConfig>& old_config) {
  ASSIGN_OR_RETURN(const NodeConfig config, LoadNodeConfig(data_directory));
  ASSIGN_OR_RETURN(const ComponentOptions options,
                   MakeComponentOptions(config, data_directory, DetectMachineResources()));
  RETURN_IF_ERROR(sql::ValidateDefaultSettings(options.database));
  RETURN_IF_ERROR(ValidateChangedArchiveKey(old_config.IsOk() ? *old_config : NodeConfig(), config,
                                            data_directory));
  if (!old_config.IsOk()) return MakeOkStatus();
  for (const std::string& name : ListChangedSettings(*old_config, config)) {
    // The server's user can lack read access to a key file that this process can read.
    if (name.starts_with("tls_"))
      return MakeError(StatusCode::kConfigFileError, "only a running node can validate {}", name);
  }
  return MakeOkStatus();
}

// The nodes from before a restore would elect a second primary at the same addresses.
Status CheckNodeCredentials(const GroupSpec& group, const NodeSpec& node,
                            const GroupCredentials& expected_credentials) {
  const std::string path = JoinPath(node.data_directory, kCredentialsFileName);
  ASSIGN_OR_RETURN(const auto credentials, LoadGroupCredentials(path));
  ASSIGN_OR_RETURN(const std::string group_id, GetGroupId(credentials));
  ASSIGN_OR_RETURN(const std::string expected_group_id, GetGroupId(expected_credentials));
  if (group_id == expected_group_id) return MakeOkStatus();
  return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                   R"({} belongs to another replica group: "{}" differs from "{}")", node.name,
                   path, group.credentials_path)
      .WithHint(
          "Stop an outdated node and move its directory aside, or copy the credentials of a "
          "restored one over the second file.");
}

Result<pid_t> SpawnServer(const NodeSpec& node) {
  posix_spawn_file_actions_t actions;
  posix_spawnattr_t attributes;
  posix_spawn_file_actions_init(&actions);
  posix_spawnattr_init(&attributes);
  const absl::Cleanup cleanup = [&] {
    posix_spawn_file_actions_destroy(&actions);
    posix_spawnattr_destroy(&attributes);
  };
  const std::string log_path = node.GetLogPath();
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, log_path.c_str(),
                                   O_WRONLY | O_CREAT | O_APPEND, 0600);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawn_file_actions_addchdir_np(&actions, "/");
  // A shell makes its background jobs ignore SIGINT.
  sigset_t all_signals;
  sigfillset(&all_signals);
  posix_spawnattr_setsigdefault(&attributes, &all_signals);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGDEF);

  std::error_code error;
  const std::string program = std::filesystem::read_symlink("/proc/self/exe", error);
  const char* arguments[] = {program.c_str(), "server", "--data-dir", node.data_directory.c_str(),
                             nullptr};
  pid_t pid = 0;
  const int error_number = posix_spawn(&pid, program.c_str(), &actions, &attributes,
                                       const_cast<char**>(arguments), environ);
  if (error_number != 0) return MakeSystemError(error_number, "start a server with log", log_path);
  return pid;
}

std::string ReadLastLines(const std::string& path) {
  constexpr std::streamoff kTailSizeBytes = 600;
  std::ifstream file(path, std::ios::ate);
  const std::streamoff offset = std::max<std::streamoff>(file.tellg() - kTailSizeBytes, 0);
  std::string line;
  if (file.seekg(offset); offset > 0) std::getline(file, line);
  std::string tail;
  while (std::getline(file, line)) tail += "\n  " + line;
  return tail;
}

Status CheckProcessesRun(const std::vector<StartedNode>& started_nodes) {
  for (const auto& [spec, pid] : started_nodes) {
    if (pid == 0 || waitpid(pid, nullptr, WNOHANG) == 0) continue;
    return MakeError(StatusCode::kObjectNotInPrerequisiteState, "{} has exited", spec->name)
        .WithDetail(
            fmt::format("{} ends with:{}", spec->GetLogPath(), ReadLastLines(spec->GetLogPath())));
  }
  return MakeOkStatus();
}

// True if the process has a pending signal that ends a server, or its main thread has exited.
bool IsProcessExiting(pid_t pid) {
  constexpr uint64_t kExitSignalMask =
      1U << (SIGKILL - 1) | 1U << (SIGTERM - 1) | 1U << (SIGINT - 1);
  std::ifstream file(fmt::format("/proc/{}/status", pid));
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with("State:\tZ")) return true;
    if (!line.starts_with("ShdPnd:")) continue;
    const uint64_t signal_mask = std::strtoull(&line[line.find(':') + 1], nullptr, 16);
    return (signal_mask & kExitSignalMask) != 0;
  }
  return false;
}

// Waits for an exiting process, which holds its lock until the kernel has freed its memory.
Result<bool> IsNodeRunning(const NodeSpec& node) {
  ASSIGN_OR_RETURN(const PidFile pid_file, PidFile::OpenForObservation(node.data_directory));
  const MonotonicTime deadline = GetSystemMonotonicTime() + kProcessExitTimeout;
  while (const std::optional<pid_t> pid = pid_file.FindOwner()) {
    if (!IsProcessExiting(*pid)) return pid_file.FindOwner().has_value();
    if (GetSystemMonotonicTime() >= deadline) {
      return MakeError(StatusCode::kObjectInUse, "timeout waiting for {} (process {}) to exit",
                       node.name, *pid);
    }
    SleepFor(kPollInterval);
  }
  return false;
}

// Such a node answers only after a member has sent it the settings.
bool IsWaitingForGroupSettings(const NodeSpec& node) {
  const Result<bool> is_pending =
      GetPosixFileSystem().HasPath(JoinPath(node.data_directory, kPendingSettingsFileName));
  const Result<bool> is_running = IsNodeRunning(node);
  return is_pending.IsOk() && *is_pending && is_running.IsOk() && *is_running;
}

using Reports = std::vector<Result<NodeReport>>;

// Polls the nodes of `group` until `is_done` accepts their reports.
Status PollGroup(const GroupSpec& group, const std::vector<StartedNode>& started_nodes,
                 Duration timeout, std::string_view goal,
                 absl::FunctionRef<bool(const Reports&)> is_done) {
  std::optional<AdminClient> client;
  const std::vector<std::string> addresses = ListContactAddresses(group);
  const MonotonicTime start_time = GetSystemMonotonicTime();
  while (true) {
    // A key rotation can end as soon as the started nodes answer.
    ASSIGN_OR_RETURN(const auto credentials, LoadGroupCredentials(group.credentials_path));
    if (!client || client->GetCredentials().pem_text != credentials.pem_text) {
      ASSIGN_OR_RETURN(client, AdminClient::Create(credentials));
    }
    const Duration elapsed = GetSystemMonotonicTime() - start_time;
    const Reports reports = client->GetReports(addresses, kProbeTimeout + elapsed / 10);
    RETURN_IF_ERROR(CheckProcessesRun(started_nodes));
    if (is_done(reports)) return MakeOkStatus();
    if (reports.size() == 1 && reports.front().IsOk() && reports.front()->needs_confirmation)
      return {StatusCode::kObjectNotInPrerequisiteState, reports.front()->log_loss};
    if (elapsed >= timeout) {
      std::string detail;
      for (size_t index = 0; index < reports.size(); ++index) {
        const Result<NodeReport>& report = reports[index];
        detail += fmt::format(
            "\n  {}: {} {}", group.nodes[index].name, report.IsOk() ? report->role : "no answer:",
            report.IsOk() ? report->error + report->log_loss : report.GetStatus().GetMessage());
      }
      return MakeError(StatusCode::kConnectionFailure, "timeout waiting for {}", goal)
          .WithDetail(std::move(detail));
    }
    SleepFor(kPollInterval + elapsed / 100);
  }
}

Status MakeMissingOnlyNodeError(const NodeSpec& node) {
  return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                   R"("{}" holds no node, and its group has no other node to copy the data from)",
                   node.data_directory)
      .WithHint(
          "Mount its volume, or restore a backup there. Only the first start of a fleet's group "
          "needs --create.");
}

// False if the group has been founded before, so that a first node without data can only join it.
Result<bool> CanFoundGroup(const GroupSpec& group) {
  ASSIGN_OR_RETURN(const std::vector<std::string> paths, ListFoundingRecords(group));
  if (paths.empty()) return true;
  const std::string message = fmt::format(
      "Group {} has been founded before. To found it again without data, move {} aside.",
      group.name, fmt::join(paths, " and "));
  if (group.nodes.size() == 1)
    return MakeMissingOnlyNodeError(group.nodes.front()).WithDetail(message);
  fmt::print(stderr, "{} joins its group. {}\n", group.nodes.front().name, message);
  return false;
}

}  // namespace

Status FoundLocalNodes(const GroupSpec& group, BootstrapMode mode, const FoundingOptions& options) {
  ASSIGN_OR_RETURN(const auto credentials, LoadGroupCredentials(group.credentials_path));
  ASSIGN_OR_RETURN(const std::string password, ReadPasswordFile(group.password_path));
  GroupBootstrap bootstrap{.administrator_verifier = MakeAdministratorVerifier(password)};
  const bool needs_handshake = mode == BootstrapMode::kHandshake && group.nodes.size() > 1;
  if (!needs_handshake) {
    for (const NodeSpec& node : group.nodes) {
      bootstrap.membership.members.push_back({.id = GenerateNodeId(),
                                              .peer_address = node.GetPeerAddress(),
                                              .sql_address = node.GetSqlAddress(),
                                              .zone = node.zone,
                                              .is_log_only = node.is_log_only});
    }
  }
  for (const NodeSpec& node : group.nodes) {
    if (!node.IsLocal()) continue;
    ASSIGN_OR_RETURN(const bool exists, HasNodeConfig(node.data_directory));
    if (exists) continue;
    if (mode == BootstrapMode::kHandshake && &node == &group.nodes.front()) {
      ASSIGN_OR_RETURN(const bool can_found_group, CanFoundGroup(group));
      if (!can_found_group) continue;
      if (!options.allows_unarchived_group) RETURN_IF_ERROR(CheckFoundingIsDetectable(group));
    }
    bootstrap.is_bootstrap_node = needs_handshake && &node == &group.nodes.front();
    RETURN_IF_ERROR(RunPreservingOwner(node.data_directory, [&] {
      return CreateNodeDirectory(node.data_directory, MakeNodeSettings(group, node), credentials,
                                 bootstrap);
    }));
    RETURN_IF_ERROR(CreateNodeArchive(node.data_directory, options.allows_local_repository));
  }
  return MakeOkStatus();
}

Result<std::vector<StartedNode>> StartLocalNodes(const GroupSpec& group, bool prefers_systemd) {
  ASSIGN_OR_RETURN(const auto credentials, LoadGroupCredentials(group.credentials_path));
  std::vector<StartedNode> started_nodes;
  for (const NodeSpec& node : group.nodes) {
    if (!node.IsLocal()) continue;
    ASSIGN_OR_RETURN(const bool exists, HasNodeConfig(node.data_directory));
    if (exists) RETURN_IF_ERROR(CheckNodeCredentials(group, node, credentials));
    ASSIGN_OR_RETURN(const bool is_running, IsNodeRunning(node));
    if (is_running) continue;
    if (exists) {
      RETURN_IF_ERROR(WriteGroupSettings(group, node));
    } else if (MakeNodeSettings(group, node).at("join_addresses").empty()) {
      return MakeMissingOnlyNodeError(node);
    } else {
      RETURN_IF_ERROR(RunPreservingOwner(node.data_directory, [&] {
        return CreateNodeDirectory(node.data_directory, MakeNodeSettings(group, node), credentials,
                                   /*bootstrap=*/std::nullopt);
      }));
      RETURN_IF_ERROR(WriteGroupSettings(group, node));
      RETURN_IF_ERROR(CreateArchiveIfInsideNode(node.data_directory));
    }
    if (prefers_systemd && HasSystemdUnit(node)) {
      RETURN_IF_ERROR(StartSystemdUnit(node));
      started_nodes.push_back({&node, 0});
      continue;
    }
    ASSIGN_OR_RETURN(const pid_t pid, SpawnServer(node));
    started_nodes.push_back({&node, pid});
  }
  return started_nodes;
}

Result<std::vector<std::string>> ReloadLocalNodes(const GroupSpec& group, Duration timeout) {
  ASSIGN_OR_RETURN(const auto credentials, LoadGroupCredentials(group.credentials_path));
  ASSIGN_OR_RETURN(const AdminClient client, AdminClient::Create(credentials));
  const std::vector<std::string> addresses = ListContactAddresses(group);
  std::vector<std::string> pending_names;
  for (size_t index = 0; index < addresses.size(); ++index) {
    if (!group.nodes[index].IsLocal()) continue;
    const NodeSpec& node = group.nodes[index];
    const std::string path = JoinPath(node.data_directory, kConfigFileName);
    ASSIGN_OR_RETURN(const std::string old_text, ReadWholeFile(GetPosixFileSystem(), path));
    const Result<NodeConfig> old_config = LoadNodeConfig(node.data_directory);
    RETURN_IF_ERROR(WriteGroupSettings(group, node));
    const auto names = client.Call(addresses[index], kReloadMethod, EmptyMessage{}, timeout);
    if (!names.IsOk()) {
      Status status = names.GetStatus();
      if (status.GetCode() == StatusCode::kConnectionFailure ||
          status.GetCode() == StatusCode::kCannotConnectNow) {
        const Status validation_status = ValidateConfigOffline(node.data_directory, old_config);
        if (validation_status.IsOk()) {
          return std::move(status).WithDetail(
              fmt::format("{} has the new settings for the node's next start.", path));
        }
        status = std::move(status).WithDetail(
            fmt::format("{} is unchanged: {}", path, validation_status.GetMessage()));
      }
      // A value that has not passed validation can prevent the next start.
      RETURN_IF_ERROR(RunPreservingOwner(
          node.data_directory,
          [&] { return ReplaceFileAtomically(GetPosixFileSystem(), path, old_text); },
          {std::string(kConfigFileName)}));
      return status;
    }
    RETURN_IF_ERROR(PrintSettingsOutsideTopology(group, node));
    pending_names.insert(pending_names.end(), names->begin(), names->end());
  }
  return pending_names;
}

Status WaitForGroup(const GroupSpec& group, const std::vector<StartedNode>& started_nodes,
                    Duration timeout) {
  MonotonicTime grace_deadline = kNoDeadline;
  return PollGroup(group, started_nodes, timeout, "a primary", [&](const Reports& reports) {
    if (FindPrimary(reports) == nullptr) return false;
    const MonotonicTime now = GetSystemMonotonicTime();
    grace_deadline =
        std::min(grace_deadline, now + std::min<Duration>(kReplicaGracePeriod, timeout / 2));
    return now >= grace_deadline || std::ranges::all_of(started_nodes, [&](const auto& node) {
             const Result<NodeReport>& report = reports[node.spec - group.nodes.data()];
             return report.IsOk() && report->role != kUnavailableRoleName;
           });
  });
}

Status WaitForProcesses(const GroupSpec& group, const std::vector<StartedNode>& started_nodes,
                        Duration timeout) {
  return PollGroup(group, started_nodes, timeout, "the nodes", [&](const Reports& reports) {
    const bool has_answer = std::ranges::any_of(reports, &Result<NodeReport>::IsOk);
    return std::ranges::all_of(started_nodes, [&](const StartedNode& node) {
      return reports[node.spec - group.nodes.data()].IsOk() ||
             (!has_answer && IsWaitingForGroupSettings(*node.spec));
    });
  });
}

Result<size_t> StopLocalNodes(const std::vector<GroupSpec>& groups, int signal_number,
                              Duration timeout) {
  RaiseDescriptorLimit();
  struct RunningNode {
    const NodeSpec* spec;
    PidFile pid_file;
    UniqueDescriptor process;  // Readable after the exit; not open if the kernel lacks pidfd_open.
  };
  std::vector<RunningNode> running_nodes;
  for (const GroupSpec& group : groups) {
    for (const NodeSpec& node : group.nodes) {
      if (!node.IsLocal()) continue;
      ASSIGN_OR_RETURN(PidFile pid_file, PidFile::OpenForObservation(node.data_directory));
      const std::optional<pid_t> pid = pid_file.FindOwner();
      if (!pid) continue;
      UniqueDescriptor process(static_cast<int>(syscall(SYS_pidfd_open, *pid, 0)));
      // The kernel reports 0 for a process of another PID namespace.
      if (*pid <= 0 || (kill(*pid, signal_number) != 0 && errno != ESRCH)) {
        return MakeError(StatusCode::kInsufficientPrivilege, "cannot signal process {} of {}", *pid,
                         node.name);
      }
      kill(*pid, SIGCONT);
      running_nodes.push_back({&node, std::move(pid_file), std::move(process)});
    }
  }
  const MonotonicTime deadline = GetSystemMonotonicTime() + timeout;
  for (const auto& [node, pid_file, process] : running_nodes) {
    while (const std::optional<pid_t> pid = pid_file.FindOwner()) {
      if (GetSystemMonotonicTime() >= deadline) {
        return MakeError(StatusCode::kObjectInUse, "timeout waiting for {} (process {}) to stop",
                         node->name, *pid);
      }
      SleepFor(kPollInterval);
    }
    // The process releases its directory shortly before it exits.
    pollfd request{.fd = process.Get(), .events = POLLIN};
    if (process.IsOpen())
      poll(&request, 1, static_cast<int>(timeout / std::chrono::milliseconds(1)));
  }
  return running_nodes.size();
}

}  // namespace tallydb::cli
