#include "cli/admin_target.h"

#include "base/file_system.h"
#include "cli/cluster_directory.h"
#include "cli/command.h"
#include "server/node_directory.h"

namespace tallydb::cli {
namespace {

Result<AdminTarget> MakeTarget(const std::string& credentials_path, std::string node_address,
                               std::vector<std::string> group_addresses) {
  ASSIGN_OR_RETURN(const GroupCredentials credentials, LoadGroupCredentials(credentials_path));
  ASSIGN_OR_RETURN(AdminClient client, AdminClient::Create(credentials));
  if (!node_address.empty()) group_addresses.insert(group_addresses.begin(), node_address);
  return AdminTarget{std::move(client), std::move(node_address), std::move(group_addresses),
                     credentials_path};
}

}  // namespace

void AddTargetOptions(CLI::App& command, TargetOptions& options) {
  CLI::App& target = *command.add_option_group("Target", "The node or group to contact");
  target.require_option(1);
  AddPathOption(target, "--data-dir", options.data_directory, "A node on this machine");
  CLI::Option* cluster =
      AddPathOption(target, "--dir", options.cluster_directory, "A group of `cluster start`");
  CLI::Option* peer = target.add_option("--peer", options.peer_address, "A node's peer address")
                          ->type_name("HOST:PORT");
  command.add_option("--node", options.node_index, "With --dir: the node's number, from 0")
      ->needs(cluster);
  CLI::Option* credentials = AddPathOption(command, "--credentials", options.credentials_path,
                                           "With --peer: a copy of the group's group.pem");
  peer->needs(credentials);
  credentials->needs(peer);
}

Result<AdminTarget> ResolveTarget(const TargetOptions& options) {
  if (!options.peer_address.empty()) {
    return MakeTarget(options.credentials_path, options.peer_address, {});
  }
  if (!options.data_directory.empty()) {
    ASSIGN_OR_RETURN(const NodeConfig config, LoadNodeConfig(options.data_directory));
    return MakeTarget(JoinPath(options.data_directory, kCredentialsFileName),
                      config.GetPeerListenAddress(), config.join_addresses);
  }
  if (options.cluster_directory.empty())
    return MakeError(StatusCode::kInvalidParameterValue,
                     "one of --data-dir, --dir and --peer is required");
  ASSIGN_OR_RETURN(const GroupSpec group, LoadCluster(options.cluster_directory));
  std::vector<std::string> addresses = ListContactAddresses(group);
  std::string node_address;
  if (options.node_index) {
    if (*options.node_index >= addresses.size()) {
      return MakeError(StatusCode::kInvalidParameterValue, "--node {}: the nodes are 0 to {}",
                       *options.node_index, addresses.size() - 1);
    }
    node_address = addresses[*options.node_index];
    std::erase(addresses, node_address);
  }
  return MakeTarget(group.credentials_path, std::move(node_address), std::move(addresses));
}

Result<MemberReport> SelectMember(const AdminTarget& target, const NodeReport& primary,
                                  const std::string& name) {
  std::string key = name;
  if (key.empty()) {
    RETURN_IF_ERROR(CheckTargetIsNode(target));
    const Result<NodeReport> report = target.client.GetReport(target.node_address);
    key = report.IsOk() ? std::to_string(report->node_id) : target.node_address;
  }
  const MemberReport* selected = nullptr;
  for (const MemberReport& member : primary.members) {
    if (key != std::to_string(member.node_id) && key != member.peer_address &&
        key != member.sql_address)
      continue;
    // Of the successive identities of an erased node, the address selects the oldest.
    if (selected == nullptr) {
      selected = &member;
    } else if (selected->is_address_reassigned || member.is_address_reassigned ||
               selected->peer_address != member.peer_address) {
      return MakeError(StatusCode::kInvalidParameterValue,
                       "the address \"{}\" is ambiguous: it matches node {} ({}) and node {} ({})",
                       key, selected->node_id, selected->role, member.node_id, member.role)
          .WithHint("Pass a node id to --member.");
    }
  }
  if (selected != nullptr) return *selected;
  return MakeError(StatusCode::kUndefinedObject, "\"{}\" is not a member of the group", key)
      .WithHint("`tallydb status` lists the members.");
}

Result<AdminTarget> ResolveTargetWithTables(const TargetOptions& options) {
  ASSIGN_OR_RETURN(AdminTarget target, ResolveTarget(options));
  if (target.node_address.empty()) return target;
  const Result<NodeReport> report = target.client.GetReport(target.node_address);
  if (report.IsOk() && report->is_log_only) return MakeLogOnlyNodeError();
  return target;
}

Status MakeLogOnlyNodeError() {
  return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                   "the node is log-only, and has no tables")
      .WithHint("Run this command on a full node.");
}

Status CheckTargetIsNode(const AdminTarget& target) {
  if (!target.node_address.empty()) return MakeOkStatus();
  return MakeError(StatusCode::kInvalidParameterValue, "--dir needs --node for this command");
}

}  // namespace tallydb::cli
