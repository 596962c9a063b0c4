#include <fcntl.h>
#include <sys/file.h>

#include <csignal>

#include "base/file_system.h"
#include "base/socket.h"
#include "cli/admin_client.h"
#include "cli/client_environment.h"
#include "cli/cluster_directory.h"
#include "cli/command.h"
#include "cli/local_nodes.h"
#include "cli/repository_creation.h"
#include "cli/status_output.h"
#include "server/node_directory.h"

namespace tallydb::cli {
namespace {

struct ClusterOptions {
  std::string directory;
  std::optional<int> node_count;
  std::optional<int> zone_count;
  std::optional<int> base_port;
  std::vector<std::string> assignments;
  bool allows_local_repository = false;
  int timeout_seconds = 60;
  bool prints_json = false;
};

// Creates `path`, and waits for any other `cluster start` in it.
Result<UniqueDescriptor> LockDirectory(const std::string& path) {
  RETURN_IF_ERROR(CreateMissingDirectories(path));
  UniqueDescriptor descriptor(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!descriptor.IsOpen() || flock(descriptor.Get(), LOCK_EX) != 0) {
    return MakeSystemError(errno, "lock", path);
  }
  return descriptor;
}

Status FoundCluster(const ClusterOptions& options, const ClusterConfig& config) {
  const GroupSpec group = MakeClusterSpec(options.directory, config);
  for (const NodeSpec& node : group.nodes) {
    ASSIGN_OR_RETURN(const bool exists, HasNodeConfig(node.data_directory));
    if (!exists) continue;
    return MakeError(StatusCode::kDuplicateFile, "\"{}\" holds a node, but cluster.toml is missing",
                     node.data_directory)
        .WithHint("Restore cluster.toml, or delete the nodes of a creation that was interrupted.");
  }
  RETURN_IF_ERROR(CreateGroupSecrets(group));
  return FoundLocalNodes(group, BootstrapMode::kAllNodesAtOnce,
                         {.allows_local_repository = options.allows_local_repository});
}

std::string GetArchiveSetting(const ClusterConfig& config) {
  const auto setting = config.settings.find("log_archive_directory");
  return setting == config.settings.end() ? "" : setting->second;
}

Status CreateClusterArchives(const GroupSpec& group, const std::string& archive_path,
                             bool allows_local_repository) {
  for (const NodeSpec& node : group.nodes) {
    ASSIGN_OR_RETURN(const bool exists, HasNodeConfig(node.data_directory));
    if (!exists) continue;
    RETURN_IF_ERROR(
        UpdateNodeConfig(node.data_directory, {{"log_archive_directory", archive_path}}));
    RETURN_IF_ERROR(CreateNodeArchive(node.data_directory, allows_local_repository));
  }
  return MakeOkStatus();
}

// Returns the stored configuration with the changes of `options`, after founding the group if there
// is none.
Result<ClusterConfig> PrepareCluster(const ClusterOptions& options, const SettingTexts& settings) {
  const Result<ClusterConfig> stored = ReadClusterConfig(options.directory);
  if (stored.GetStatus().GetCode() != StatusCode::kUndefinedFile)
    RETURN_IF_ERROR(stored.GetStatus());
  ClusterConfig config = stored.IsOk() ? *stored : ClusterConfig();
  if (options.zone_count && config.zone_count == 0) {
    if (stored.IsOk()) {
      return MakeError(StatusCode::kInvalidParameterValue,
                       "the group in \"{}\" was created without --zones", options.directory);
    }
    config.zone_count = *options.zone_count;
    config.node_count = 2 * config.zone_count;
  }
  config.node_count = options.node_count.value_or(config.node_count);
  config.base_port = options.base_port.value_or(config.base_port);
  for (const auto& [name, value] : settings) config.settings[name] = value;
  if (!stored.IsOk()) {
    RETURN_IF_ERROR(FoundCluster(options, config));
  } else if (config.base_port != stored->base_port || config.node_count < stored->node_count) {
    return MakeError(
        StatusCode::kInvalidParameterValue,
        "the group in \"{}\" has --nodes {} --base-port {}; only more nodes are possible",
        options.directory, stored->node_count, stored->base_port);
  } else if (config.node_count == stored->node_count && config.settings == stored->settings) {
    return config;
  }
  if (GetArchiveSetting(config) != (stored.IsOk() ? GetArchiveSetting(*stored) : "")) {
    RETURN_IF_ERROR(CreateClusterArchives(MakeClusterSpec(options.directory, config),
                                          GetArchiveSetting(config),
                                          options.allows_local_repository));
  }
  RETURN_IF_ERROR(WriteGroupEnvironment(MakeClusterSpec(options.directory, config),
                                        JoinPath(options.directory, kClientEnvironmentFileName)));
  RETURN_IF_ERROR(WriteClusterConfig(options.directory, config));
  return config;
}

Status StartCluster(const ClusterOptions& options) {
  ASSIGN_OR_RETURN(const SettingTexts settings, ParseSettingAssignments(options.assignments));
  for (const auto& [name, value] : MakeAddressSettings("", 0)) {
    if (!settings.contains(name) || (name == "http_address" && settings.at(name).empty())) continue;
    return MakeError(StatusCode::kInvalidParameterValue, "--base-port determines {}", name);
  }
  ASSIGN_OR_RETURN(const UniqueDescriptor lock, LockDirectory(options.directory));
  ASSIGN_OR_RETURN(const ClusterConfig config, PrepareCluster(options, settings));
  const GroupSpec group = MakeClusterSpec(options.directory, config);
  ASSIGN_OR_RETURN(const std::vector<StartedNode> started_nodes, StartLocalNodes(group));
  RETURN_IF_ERROR(
      WaitForGroup(group, started_nodes, std::chrono::seconds(options.timeout_seconds)));
  fmt::print("Started {} of {} nodes; the primary accepts commits. To connect:\n  . {} && psql\n",
             started_nodes.size(), group.nodes.size(),
             JoinPath(options.directory, kClientEnvironmentFileName));
  if (!settings.empty() && started_nodes.size() < group.nodes.size()) {
    fmt::print(
        "A node that was running takes a changed setting when this command next starts it.\n");
  }
  return MakeOkStatus();
}

Status PrintClusterStatus(const ClusterOptions& options) {
  ASSIGN_OR_RETURN(const GroupSpec group, LoadCluster(options.directory));
  ASSIGN_OR_RETURN(const auto credentials, LoadGroupCredentials(group.credentials_path));
  ASSIGN_OR_RETURN(const AdminClient client, AdminClient::Create(credentials));
  PrintGroupStatus(group.ListNodeNames(), client.GetReports(ListContactAddresses(group)),
                   options.prints_json);
  return MakeOkStatus();
}

Status StopCluster(const ClusterOptions& options) {
  ASSIGN_OR_RETURN(const GroupSpec group, LoadCluster(options.directory));
  ASSIGN_OR_RETURN(const size_t node_count,
                   StopLocalNodes({group}, SIGINT, std::chrono::seconds(options.timeout_seconds)));
  fmt::print("Stopped {} of {} nodes.\n", node_count, group.nodes.size());
  return MakeOkStatus();
}

ClusterOptions& BindClusterCommand(CLI::App& command, Status (*run)(const ClusterOptions&)) {
  ClusterOptions& options = BindCommand(command, run);
  AddPathOption(command, "--dir", options.directory, "The group's directory")->required();
  return options;
}

}  // namespace

void RegisterClusterCommand(CLI::App& app) {
  CLI::App& cluster = *app.add_subcommand("cluster", "Manage a replica group on this machine");
  cluster.require_subcommand(1);

  CLI::App& start = *cluster.add_subcommand(
      "start", "Create the group if there is none, and start each node that is down");
  ClusterOptions& options = BindClusterCommand(start, StartCluster);
  start.add_option("--nodes", options.node_count, "The number of nodes; 4 for a new group")
      ->check(CLI::Range(1, kMaximumClusterNodeCount));
  start
      .add_option("--zones", options.zone_count,
                  "Create four full and two log-only voters in this many zones")
      ->check(CLI::IsMember({kClusterZoneCount}))
      ->excludes("--nodes");
  start
      .add_option("--base-port", options.base_port,
                  fmt::format("The first of 30 ports; {} for a new group", kDefaultBasePort))
      ->check(CLI::Range(1, kMaximumBasePort));
  AddLocalRepositoryFlag(start, options.allows_local_repository);
  AddSettingOption(start, options.assignments);
  AddTimeoutOption(start, options.timeout_seconds);

  CLI::App& status = *cluster.add_subcommand("status", "Print the state of each node");
  AddJsonFlag(status, BindClusterCommand(status, PrintClusterStatus).prints_json);

  CLI::App& stop = *cluster.add_subcommand("stop", "Shut down every node");
  AddTimeoutOption(stop, BindClusterCommand(stop, StopCluster).timeout_seconds);
}

}  // namespace tallydb::cli
