#include <absl/functional/function_ref.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <thread>

#include "base/file_system.h"
#include "base/socket.h"
#include "cli/admin_client.h"
#include "cli/command.h"
#include "cli/local_nodes.h"
#include "cli/status_output.h"
#include "cli/topology.h"
#include "server/node_directory.h"

namespace tallydb::cli {
namespace {

constexpr size_t kParallelGroupCount = 32;

struct FleetOptions {
  std::string topology_path;
  std::string machine_name;
  bool creates_groups = false;
  int timeout_seconds = 120;
  bool prints_json = false;
};

// The nodes of the topology, then the members that it does not list. The vectors are parallel.
struct GroupReports {
  std::vector<std::string> names;
  std::vector<Result<NodeReport>> reports;
};

Result<Topology> LoadTopology(const FleetOptions& options) {
  ASSIGN_OR_RETURN(const auto text, ReadWholeFile(GetPosixFileSystem(), options.topology_path));
  return ParseTopology(text, options.topology_path, options.machine_name);
}

// Runs `function` for the index of every group, prints each failure, and fails if there was one.
Status RunForEachGroup(const Topology& topology, absl::FunctionRef<Status(size_t)> function) {
  std::atomic<size_t> next_index = 0;
  std::atomic<size_t> failure_count = 0;
  std::vector<std::jthread> threads(std::min(kParallelGroupCount, topology.groups.size()));
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (size_t index; (index = next_index++) < topology.groups.size();) {
        const Status status = function(index);
        if (status.IsOk()) continue;
        ++failure_count;
        fmt::print(stderr, "{}: {} {}\n", topology.groups[index].name, status.GetMessage(),
                   status.GetFields().detail);
      }
    });
  }
  threads.clear();
  if (failure_count == 0) return MakeOkStatus();
  return MakeError(StatusCode::kObjectNotInPrerequisiteState, "{} of {} groups failed",
                   failure_count.load(), topology.groups.size());
}

Result<GroupReports> GetGroupReports(const GroupSpec& group) {
  ASSIGN_OR_RETURN(const auto credentials, LoadGroupCredentials(group.credentials_path));
  ASSIGN_OR_RETURN(const AdminClient client, AdminClient::Create(credentials));
  const std::vector<std::string> listed_addresses = ListContactAddresses(group);
  GroupReports result{group.ListNodeNames(), client.GetReports(listed_addresses)};
  const NodeReport* newest = FindNewestReport(result.reports);
  if (newest == nullptr) return result;
  std::vector<std::string> other_addresses;
  for (const MemberReport& member : newest->members) {
    if (std::ranges::count(listed_addresses, member.peer_address) == 0)
      other_addresses.push_back(member.peer_address);
  }
  std::ranges::copy(other_addresses, std::back_inserter(result.names));
  std::ranges::move(client.GetReports(other_addresses), std::back_inserter(result.reports));
  return result;
}

Status InitializeFleet(const FleetOptions& options) {
  ASSIGN_OR_RETURN(const Topology topology, LoadTopology(options));
  RETURN_IF_ERROR(CreatePrivateDirectory(topology.secrets_directory));
  RETURN_IF_ERROR(RunForEachGroup(topology, [&](size_t index) {
    const GroupSpec& group = topology.groups[index];
    RETURN_IF_ERROR(CreateGroupSecrets(group));
    return WriteGroupEnvironment(group, JoinPath(topology.secrets_directory, group.name + ".env"));
  }));
  fmt::print("{} holds the secrets of {} groups. Copy it to each machine.\n",
             topology.secrets_directory, topology.groups.size());
  return MakeOkStatus();
}

Status StartFleet(const FleetOptions& options) {
  RaiseDescriptorLimit();
  ASSIGN_OR_RETURN(const Topology topology, LoadTopology(options));
  std::atomic<size_t> started_count = 0;
  Status status = RunForEachGroup(topology, [&](size_t index) -> Status {
    const GroupSpec& group = topology.groups[index];
    if (std::ranges::none_of(group.nodes, &NodeSpec::IsLocal)) return MakeOkStatus();
    if (options.creates_groups) RETURN_IF_ERROR(FoundLocalNodes(group, FoundingMode::kHandshake));
    ASSIGN_OR_RETURN(const std::vector<StartedNode> nodes, StartLocalNodes(group));
    started_count += nodes.size();
    return WaitForProcesses(group, nodes, std::chrono::seconds(options.timeout_seconds));
  });
  fmt::print("Started {} nodes on {}.\n", started_count.load(), options.machine_name);
  return status;
}

Status StopFleet(const FleetOptions& options) {
  ASSIGN_OR_RETURN(const Topology topology, LoadTopology(options));
  ASSIGN_OR_RETURN(
      const size_t node_count,
      StopLocalNodes(topology.groups, SIGTERM, std::chrono::seconds(options.timeout_seconds)));
  fmt::print("Stopped {} nodes on {}.\n", node_count, options.machine_name);
  return MakeOkStatus();
}

TableRow SummarizeGroup(const GroupSpec& group, const std::vector<Result<NodeReport>>& reports) {
  const NodeReport* newest = FindNewestReport(reports);
  const auto members = newest != nullptr ? newest->members : std::vector<MemberReport>();
  size_t serving_count = 0;
  double lag_seconds = 0;
  bool is_lag_known = true;
  for (const MemberReport& member : members) {
    const auto report = std::ranges::find_if(reports, [&](const Result<NodeReport>& candidate) {
      return candidate.IsOk() && candidate->node_id == member.node_id &&
             candidate->role != kUnavailableRoleName;
    });
    if (report == reports.end()) continue;
    ++serving_count;
    lag_seconds = std::max(lag_seconds, (*report)->apply_lag_seconds);
    is_lag_known &= (*report)->is_apply_lag_known;
  }
  const std::string serving =
      fmt::format("{}/{}", serving_count, members.empty() ? reports.size() : members.size());
  const NodeReport* primary = FindPrimary(reports);
  if (primary == nullptr) return {group.name, "none", serving, "-", "-", "-", "-", "-"};
  return {group.name,
          primary->sql_address,
          serving,
          std::to_string(primary->epoch),
          std::to_string(primary->commit_index),
          FormatLag(lag_seconds, is_lag_known),
          std::to_string(primary->open_prepare_count),
          FormatOldestPrepare(*primary)};
}

Status PrintFleetStatus(const FleetOptions& options) {
  RaiseDescriptorLimit();
  ASSIGN_OR_RETURN(const Topology topology, LoadTopology(options));
  std::vector<GroupReports> reports(topology.groups.size());
  RETURN_IF_ERROR(RunForEachGroup(topology, [&](size_t index) -> Status {
    ASSIGN_OR_RETURN(reports[index], GetGroupReports(topology.groups[index]));
    return MakeOkStatus();
  }));
  nlohmann::json groups = nlohmann::json::object();
  std::vector<TableRow> rows = {
      {"GROUP", "PRIMARY", "SERVING", "EPOCH", "COMMITTED", "LAG", "PREPARES", "OLDEST PREPARE"}};
  for (size_t index = 0; index < reports.size(); ++index) {
    const GroupSpec& group = topology.groups[index];
    groups[group.name] = MakeGroupStatusJson(reports[index].names, reports[index].reports);
    rows.push_back(SummarizeGroup(group, reports[index].reports));
  }
  if (options.prints_json) {
    fmt::print("{}\n", FormatJson(groups, 2));
  } else {
    PrintTable(rows);
  }
  return RunForEachGroup(topology,
                         [&](size_t index) { return RequirePrimary(reports[index].reports); });
}

FleetOptions& BindFleetCommand(CLI::App& command, Status (*run)(const FleetOptions&)) {
  FleetOptions& options = BindCommand(command, run);
  AddPathOption(command, "--topology", options.topology_path, "The topology file")->required();
  return options;
}

void AddMachineOptions(CLI::App& command, FleetOptions& options) {
  char host_name[HOST_NAME_MAX + 1] = "";
  gethostname(host_name, HOST_NAME_MAX);
  options.machine_name = host_name;
  command.add_option("--machine", options.machine_name, "This machine's name in the topology");
  AddTimeoutOption(command, options.timeout_seconds);
}

}  // namespace

void RegisterFleetCommand(CLI::App& app) {
  CLI::App& fleet = *app.add_subcommand("fleet", "Manage the groups of a topology file");
  fleet.require_subcommand(1);
  BindFleetCommand(*fleet.add_subcommand("init", "Generate the secrets that are missing"),
                   InitializeFleet);

  CLI::App& start = *fleet.add_subcommand("start", "Start each node of this machine that is down");
  FleetOptions& start_options = BindFleetCommand(start, StartFleet);
  AddMachineOptions(start, start_options);
  start.add_flag("--create", start_options.creates_groups,
                 "Found each group whose nodes are all new, once all of them run");

  CLI::App& stop = *fleet.add_subcommand("stop", "Hand over and stop the nodes of this machine");
  AddMachineOptions(stop, BindFleetCommand(stop, StopFleet));

  CLI::App& status = *fleet.add_subcommand("status", "Print the state of every group");
  status.footer("The exit code is 1 if a group has no primary.");
  AddJsonFlag(status, BindFleetCommand(status, PrintFleetStatus).prints_json);
}

}  // namespace tallydb::cli
