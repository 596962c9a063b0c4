#include <unistd.h>

#include <atomic>
#include <csignal>

#include "base/file_system.h"
#include "base/socket.h"
#include "cli/admin_client.h"
#include "cli/command.h"
#include "cli/fleet_groups.h"
#include "cli/fleet_reconciliation.h"
#include "cli/fleet_restore_point.h"
#include "cli/founding_record.h"
#include "cli/key_rotation.h"
#include "cli/local_nodes.h"
#include "cli/repository_creation.h"
#include "cli/status_output.h"
#include "cli/systemd_units.h"
#include "cli/topology.h"
#include "cli/zone_commands.h"
#include "server/node_directory.h"

namespace tallydb::cli {
namespace {

struct FleetOptions {
  std::string topology_path;
  std::string machine_name;
  bool creates_groups = false;
  FoundingOptions founding;
  std::string point_name;
  int hold_ms = 240;
  std::string matching_rule;
  std::optional<int64_t> maximum_age_seconds;
  ReconciliationOptions reconciliation;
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

// Returns the status of each group. Stop signals are deferred, because a repetition of the command
// cannot distinguish an incomplete node directory from a damaged one.
std::vector<Status> FoundLocalGroups(const Topology& topology, const FoundingOptions& options) {
  sigset_t signals;
  sigset_t original_signals;
  sigemptyset(&signals);
  for (const int signal_number : {SIGTERM, SIGINT, SIGHUP}) sigaddset(&signals, signal_number);
  pthread_sigmask(SIG_BLOCK, &signals, &original_signals);
  std::vector<Status> statuses(topology.groups.size());
  std::ignore = RunForEachGroup(topology, [&](size_t index) {
    const GroupSpec& group = topology.groups[index];
    if (std::ranges::any_of(group.nodes, &NodeSpec::IsLocal))
      statuses[index] = FoundLocalNodes(group, BootstrapMode::kHandshake, options);
    return MakeOkStatus();
  });
  pthread_sigmask(SIG_SETMASK, &original_signals, nullptr);
  return statuses;
}

Status StartFleet(const FleetOptions& options) {
  RaiseDescriptorLimit();
  ASSIGN_OR_RETURN(const Topology topology, LoadTopology(options));
  std::vector<Status> founding_statuses;
  if (options.creates_groups) founding_statuses = FoundLocalGroups(topology, options.founding);
  std::atomic<size_t> started_count = 0;
  std::atomic<size_t> supervised_count = 0;
  Status status = RunForEachGroup(topology, [&](size_t index) -> Status {
    const GroupSpec& group = topology.groups[index];
    if (std::ranges::none_of(group.nodes, &NodeSpec::IsLocal)) return MakeOkStatus();
    if (options.creates_groups) RETURN_IF_ERROR(std::move(founding_statuses[index]));
    ASSIGN_OR_RETURN(const std::vector<StartedNode> nodes,
                     StartLocalNodes(group, /*prefers_systemd=*/true));
    started_count += nodes.size();
    supervised_count += std::ranges::count(nodes, 0, &StartedNode::pid);
    // Also without --create, for a group that a restore or an earlier release has founded.
    if (group.nodes.front().IsLocal()) RETURN_IF_ERROR(RecordFounding(group));
    return WaitForProcesses(group, nodes, std::chrono::seconds(options.timeout_seconds));
  });
  fmt::print("Started {} nodes on {}.\n", started_count.load(), options.machine_name);
  if (supervised_count < started_count)
    fmt::print("They do not run under systemd, so nothing restarts them; see fleet.md.\n");
  return status;
}

Status ReloadFleet(const FleetOptions& options) {
  ASSIGN_OR_RETURN(const Topology topology, LoadTopology(options));
  return RunForEachGroup(topology, [&](size_t index) -> Status {
    const GroupSpec& group = topology.groups[index];
    if (std::ranges::none_of(group.nodes, &NodeSpec::IsLocal)) return MakeOkStatus();
    ASSIGN_OR_RETURN(const auto pending_names,
                     ReloadLocalNodes(group, std::chrono::seconds(options.timeout_seconds)));
    if (!pending_names.empty())
      fmt::print("{} needs a restart for: {}\n", group.name, fmt::join(pending_names, ", "));
    return MakeOkStatus();
  });
}

Status StopFleet(const FleetOptions& options) {
  ASSIGN_OR_RETURN(const Topology topology, LoadTopology(options));
  RETURN_IF_ERROR(RunForEachGroup(topology, [&](size_t index) {
    for (const NodeSpec& node : topology.groups[index].nodes) {
      if (node.IsLocal() && HasSystemdUnit(node)) RETURN_IF_ERROR(StopSystemdUnit(node));
    }
    return MakeOkStatus();
  }));
  ASSIGN_OR_RETURN(
      const size_t node_count,
      StopLocalNodes(topology.groups, SIGTERM, std::chrono::seconds(options.timeout_seconds)));
  fmt::print("Stopped {} nodes on {}.\n", node_count, options.machine_name);
  return MakeOkStatus();
}

// A node whose release the primary refuses receives no entries, but reports itself as a replica.
bool IsIgnoredByPrimary(const NodeReport& report, const NodeReport& primary) {
  return report.version != primary.version &&
         std::ranges::none_of(primary.members, [&](const MemberReport& member) {
           return member.node_id == report.node_id && member.is_active;
         });
}

TableRow SummarizeGroup(const GroupSpec& group, const std::vector<Result<NodeReport>>& reports) {
  const NodeReport* newest = FindNewestReport(reports);
  const auto members = newest != nullptr ? newest->members : std::vector<MemberReport>();
  const NodeReport* primary = FindPrimary(reports);
  size_t serving_count = 0;
  double lag_seconds = 0;
  bool is_lag_known = true;
  for (const MemberReport& member : members) {
    const auto report = std::ranges::find_if(reports, [&](const Result<NodeReport>& candidate) {
      return candidate.IsOk() && candidate->node_id == member.node_id &&
             candidate->role != kUnavailableRoleName;
    });
    if (report == reports.end()) continue;
    if (primary == nullptr || !IsIgnoredByPrimary(**report, *primary)) ++serving_count;
    lag_seconds = std::max(lag_seconds, (*report)->apply_lag_seconds);
    is_lag_known &= (*report)->is_apply_lag_known;
  }
  const std::string serving =
      fmt::format("{}/{}", serving_count, members.empty() ? reports.size() : members.size());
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

void PrintFleetOutput(const FleetOptions& options, const nlohmann::json& json,
                      const std::vector<TableRow>& rows) {
  if (options.prints_json) {
    fmt::print("{}\n", FormatJson(json, 2));
  } else {
    PrintTable(rows);
  }
}

// Clients have the address of such a node, and can commit to the wrong group there.
Status RejectNodesOfOtherGroups(const GroupReports& group) {
  for (size_t index = 0; index < group.reports.size(); ++index) {
    const Result<NodeReport>& report = group.reports[index];
    if (!report.IsOk() &&
        report.GetStatus().GetCode() == StatusCode::kInvalidAuthorizationSpecification) {
      return MakeError(StatusCode::kObjectNotInPrerequisiteState, "node {}: {}", group.names[index],
                       report.GetStatus().GetMessage());
    }
  }
  return MakeOkStatus();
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
  PrintFleetOutput(options, groups, rows);
  if (!options.prints_json) {
    for (const GroupReports& group : reports) PrintArchiveErrors(group.names, group.reports);
  }
  return RunForEachGroup(topology, [&](size_t index) {
    RETURN_IF_ERROR(RejectNodesOfOtherGroups(reports[index]));
    return RequirePrimary(reports[index].reports);
  });
}

Status CreateRestorePoint(const FleetOptions& options) {
  ASSIGN_OR_RETURN(const Topology topology, LoadTopology(options));
  ASSIGN_OR_RETURN(const std::vector<uint64_t> indexes,
                   CreateFleetRestorePoint(topology, options.point_name, options.hold_ms,
                                           std::chrono::seconds(options.timeout_seconds)));
  nlohmann::json groups = nlohmann::json::object();
  std::vector<TableRow> rows = {{"GROUP", "INDEX"}};
  for (size_t index = 0; index < indexes.size(); ++index) {
    groups[topology.groups[index].name] = indexes[index];
    rows.push_back({topology.groups[index].name, std::to_string(indexes[index])});
  }
  PrintFleetOutput(options, groups, rows);
  return MakeOkStatus();
}

std::string GetDecisionName(std::optional<Decision> decision, const char* undecided_name) {
  if (!decision) return undecided_name;
  return decision == Decision::kCommit ? "committed" : "rolled back";
}

Status ReconcilePayments(const FleetOptions& options) {
  static constexpr const char* kStateNames[] = {
      "undecided", "partly committed",          "partly rolled back",        "opposite decisions",
      "too old",   "committed by another role", "committed with another gid"};
  ASSIGN_OR_RETURN(const Topology topology, LoadTopology(options));
  ReconciliationOptions reconciliation = options.reconciliation;
  reconciliation.matches_xa_ids = options.matching_rule == "xa";
  if (reconciliation.matches_xa_ids && reconciliation.has_only_plain_gids)
    return MakeError(StatusCode::kInvalidParameterValue, "--no-xa-ids needs --match gid");
  reconciliation.commits_branches |= reconciliation.rolls_back_branches;
  if (options.maximum_age_seconds)
    reconciliation.maximum_age = std::chrono::seconds(*options.maximum_age_seconds);
  reconciliation.timeout = std::chrono::seconds(options.timeout_seconds);
  ASSIGN_OR_RETURN(const std::vector<PaymentReport> payments,
                   ReconcileFleet(topology, reconciliation));
  nlohmann::json output = nlohmann::json::array();
  std::vector<TableRow> rows = {{"GID", "GROUP", "BRANCH", "PAYMENT", "ACTION"}};
  for (const PaymentReport& payment : payments) {
    const std::string state = kStateNames[ToInteger(payment.state)];
    const std::string action = GetDecisionName(payment.applied_decision, "none");
    output.push_back({{"state", state}, {"action", action}});
    for (const PaymentBranch& branch : payment.branches) {
      const std::string& group_name = topology.groups[branch.group_index].name;
      const std::string branch_state = GetDecisionName(branch.decision, "prepared");
      output.back()["branches"].push_back(
          {{"gid", branch.gid}, {"group", group_name}, {"state", branch_state}});
      rows.push_back({FormatJson(nlohmann::json(branch.gid)), group_name, branch_state, state,
                      branch.decision ? "none" : action});
    }
  }
  PrintFleetOutput(options, output, rows);
  const auto opposite_count =
      std::ranges::count(payments, PaymentState::kOppositeDecisions, &PaymentReport::state);
  if (opposite_count > 0) {
    return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                     "{} payments have opposite decisions", opposite_count);
  }
  const auto open_count = std::ranges::count_if(payments, [&](const PaymentReport& payment) {
    const bool is_ambiguous = payment.state >= PaymentState::kCommittedByOtherRole;
    return !payment.applied_decision && (reconciliation.rolls_back_branches ||
                                         (reconciliation.commits_branches && is_ambiguous));
  });
  if (open_count == 0) return MakeOkStatus();
  return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                   "{} payments stay prepared, so a total over the groups can be wrong", open_count)
      .WithHint("fleet.md says for each state how to decide such a payment.");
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
  start
      .add_flag(
          "--allow-unarchived-group", start_options.founding.allows_unarchived_group,
          "With --create: also found a group of one node without an archive on another volume")
      ->envname("TALLYDB_ALLOW_UNARCHIVED_GROUP");
  AddLocalRepositoryFlag(start, start_options.founding.allows_local_repository);

  CLI::App& stop = *fleet.add_subcommand("stop", "Hand over and stop the nodes of this machine");
  AddMachineOptions(stop, BindFleetCommand(stop, StopFleet));

  CLI::App& reload =
      *fleet.add_subcommand("reload", "Apply the topology's settings to the nodes of this machine");
  AddMachineOptions(reload, BindFleetCommand(reload, ReloadFleet));

  RegisterFleetSetZonesCommand(fleet);
  RegisterFleetRotateKeyCommand(fleet);

  CLI::App& status = *fleet.add_subcommand("status", "Print the state of every group");
  status.footer("The exit code is 1 if a group has no primary, or lists a node of another group.");
  AddJsonFlag(status, BindFleetCommand(status, PrintFleetStatus).prints_json);

  CLI::App& point = *fleet.add_subcommand(
      "restore-point", "Log a point to which all groups can be restored together");
  FleetOptions& point_options = BindFleetCommand(point, CreateRestorePoint);
  point.add_option("--name", point_options.point_name, "A name that was not used before")
      ->required();
  point.add_option("--hold-ms", point_options.hold_ms, "The longest delay of COMMIT PREPARED")
      ->check(CLI::Range(0, 60'000));
  AddTimeoutOption(point, point_options.timeout_seconds);
  AddJsonFlag(point, point_options.prints_json);

  CLI::App& reconcile =
      *fleet.add_subcommand("reconcile", "Match the prepares and outcomes of all groups");
  reconcile.footer(
      "The exit code is 1 if a payment has opposite decisions, or if --after-restore leaves it "
      "prepared.");
  FleetOptions& options = BindFleetCommand(reconcile, ReconcilePayments);
  reconcile
      .add_option("--match", options.matching_rule,
                  "The branches of a payment share their gid, or their XA global id")
      ->required()
      ->check(CLI::IsMember({"gid", "xa"}));
  reconcile.add_flag("--no-xa-ids", options.reconciliation.has_only_plain_gids,
                     "With --match gid: no coordinator uses XA, even if a gid has that form");
  reconcile.add_flag("--only-open", options.reconciliation.checks_only_open_payments,
                     "Read only the outcomes of payments with a prepared branch");
  reconcile.add_flag("--commit", options.reconciliation.commits_branches,
                     "Commit the branches of payments that a group has committed");
  reconcile.add_flag("--after-restore", options.reconciliation.rolls_back_branches,
                     "As --commit, and roll back all others. No coordinator may be connected");
  reconcile
      .add_option("--maximum-age-seconds", options.maximum_age_seconds,
                  "Only report a payment with an older prepare; default: no limit")
      ->check(CLI::Range(0, 1'000'000'000));
  reconcile.add_flag("--never-ran-first-release", options.reconciliation.trusts_upgraded_groups,
                     "No group has ever run release 0.1.0, which deleted outcomes without a trace");
  reconcile.add_option("--coordinator-role", options.reconciliation.coordinator_roles,
                       "Every role that coordinators use, in any group");
  AddTimeoutOption(reconcile, options.timeout_seconds);
  AddJsonFlag(reconcile, options.prints_json);
}

}  // namespace tallydb::cli
