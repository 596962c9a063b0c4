#include "cli/zone_commands.h"

#include "base/file_system.h"
#include "base/socket.h"
#include "cli/admin_target.h"
#include "cli/fleet_groups.h"
#include "server/node_directory.h"

namespace tallydb::cli {
namespace {

struct ZoneOptions {
  TargetOptions target;
  std::vector<std::string> assignments;
  std::string topology_path;
  bool accepts_reduced_tolerance = false;
  int timeout_seconds = 60;
};

using NamedZones = std::vector<std::pair<std::string, std::string>>;  // Member name and zone.

Status CommitZones(const AdminTarget& target, const NamedZones& zones, const ZoneOptions& options) {
  const std::chrono::milliseconds timeout = std::chrono::seconds(options.timeout_seconds);
  ASSIGN_OR_RETURN(const NodeReport primary,
                   target.client.WaitForPrimary(target.group_addresses, timeout));
  ZonesRequest request{.accepts_reduced_tolerance = options.accepts_reduced_tolerance,
                       .timeout_ms = timeout.count()};
  for (const auto& [name, zone] : zones) {
    ASSIGN_OR_RETURN(const MemberReport member, SelectMember(target, primary, name));
    if (request.zones.emplace(member.node_id, zone).second) continue;
    return MakeError(StatusCode::kInvalidParameterValue, "the member at {} is named twice",
                     member.peer_address);
  }
  return target.client
      .Call(primary.peer_address, kSetZonesMethod, request, timeout + kStatusTimeout)
      .GetStatus();
}

Status SetMemberZones(const ZoneOptions& options) {
  NamedZones zones;
  for (const std::string& assignment : options.assignments) {
    const size_t equals_index = assignment.find('=');
    if (equals_index == 0 || equals_index == std::string::npos) {
      return MakeError(StatusCode::kInvalidParameterValue,
                       "invalid argument \"{}\": expected MEMBER=ZONE", assignment);
    }
    zones.emplace_back(assignment.substr(0, equals_index), assignment.substr(equals_index + 1));
  }
  ASSIGN_OR_RETURN(const AdminTarget target, ResolveTarget(options.target));
  RETURN_IF_ERROR(CommitZones(target, zones, options));
  fmt::print("The group has recorded the zones.\n");
  return MakeOkStatus();
}

Status SetFleetZones(const ZoneOptions& options) {
  RaiseDescriptorLimit();
  ASSIGN_OR_RETURN(const auto text, ReadWholeFile(GetPosixFileSystem(), options.topology_path));
  ASSIGN_OR_RETURN(const Topology topology, ParseTopology(text, options.topology_path, ""));
  if (!topology.has_zones) {
    return MakeError(StatusCode::kConfigFileError, "{} has no table [zones]",
                     options.topology_path);
  }
  RETURN_IF_ERROR(RunForEachGroup(topology, [&](size_t index) -> Status {
    const GroupSpec& group = topology.groups[index];
    ASSIGN_OR_RETURN(const auto credentials, LoadGroupCredentials(group.credentials_path));
    ASSIGN_OR_RETURN(AdminClient client, AdminClient::Create(credentials));
    NamedZones zones;
    for (const NodeSpec& node : group.nodes) zones.emplace_back(node.GetPeerAddress(), node.zone);
    return CommitZones({std::move(client), "", ListContactAddresses(group)}, zones, options);
  }));
  fmt::print("{} groups have recorded their zones.\n", topology.groups.size());
  return MakeOkStatus();
}

}  // namespace

void AddReducedToleranceFlag(CLI::App& command, bool& accepts_reduced_tolerance) {
  command.add_flag("--accept-reduced-tolerance", accepts_reduced_tolerance,
                   "Allow voters that do not survive the loss of a zone, or survive fewer "
                   "failures than before");
}

void RegisterMemberSetZonesCommand(CLI::App& member) {
  CLI::App& command = *member.add_subcommand("set-zones", "Record the zones of members at once");
  ZoneOptions& options = BindCommand(command, SetMemberZones);
  AddTargetOptions(command, options.target);
  command
      .add_option("assignments", options.assignments,
                  "A member's id or address, and its zone; an empty zone removes it")
      ->type_name("MEMBER=ZONE")
      ->default_str("")
      ->required();
  AddReducedToleranceFlag(command, options.accepts_reduced_tolerance);
  AddTimeoutOption(command, options.timeout_seconds);
}

void RegisterFleetSetZonesCommand(CLI::App& fleet) {
  CLI::App& command =
      *fleet.add_subcommand("set-zones", "Record the topology's zones in every running group");
  ZoneOptions& options = BindCommand(command, SetFleetZones);
  AddPathOption(command, "--topology", options.topology_path, "The topology file")->required();
  AddReducedToleranceFlag(command, options.accepts_reduced_tolerance);
  AddTimeoutOption(command, options.timeout_seconds);
}

}  // namespace tallydb::cli
