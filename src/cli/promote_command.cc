#include "cli/admin_target.h"
#include "cli/command.h"

namespace tallydb::cli {
namespace {

// Writes wait while the successor catches up, so the primary gives up soon.
constexpr auto kTransferTimeout = std::chrono::milliseconds(3000);

struct PromoteOptions {
  TargetOptions target;
  std::string member_name;
  int timeout_seconds = 10;
  bool prints_json = false;
};

Status RunPromote(const PromoteOptions& options) {
  ASSIGN_OR_RETURN(const AdminTarget target, ResolveTarget(options.target));
  const std::chrono::seconds timeout(options.timeout_seconds);
  ASSIGN_OR_RETURN(NodeReport primary,
                   target.client.WaitForPrimary(target.group_addresses, timeout));
  MemberRequest request{.timeout_ms = kTransferTimeout.count()};
  if (!options.member_name.empty() || !target.node_address.empty()) {
    ASSIGN_OR_RETURN(const MemberReport member, SelectMember(target, primary, options.member_name));
    request.node_id = member.node_id;
    // The primary would hand over to a successor that has died since its last heartbeat.
    RETURN_IF_ERROR(
        target.client
            .GetReport(options.member_name.empty() ? target.node_address : member.peer_address)
            .GetStatus());
  }
  if (request.node_id != primary.node_id) {
    RETURN_IF_ERROR(
        target.client
            .Call(primary.peer_address, kPromoteMethod, request, kTransferTimeout + timeout)
            .GetStatus());
    ASSIGN_OR_RETURN(primary, target.client.WaitForPrimary(target.group_addresses, timeout));
  }
  if (request.node_id != 0 && request.node_id != primary.node_id) {
    return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                     "node {} won the election instead of node {}", primary.node_id,
                     request.node_id);
  }
  if (options.prints_json) {
    fmt::print("{}\n", EncodeAdminMessage(primary));
  } else {
    fmt::print("The node at {} is the primary of epoch {}.\n", primary.sql_address, primary.epoch);
  }
  return MakeOkStatus();
}

}  // namespace

void RegisterPromoteCommand(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("promote", "Make a node the primary, without losing a commit");
  command.footer("With --dir alone, the most advanced voter becomes the primary.");
  PromoteOptions& options = BindCommand(command, RunPromote);
  AddTargetOptions(command, options.target);
  command.add_option("--member", options.member_name,
                     "The id or address of the successor; default: the target node");
  AddTimeoutOption(command, options.timeout_seconds);
  AddJsonFlag(command, options.prints_json);
}

}  // namespace tallydb::cli
