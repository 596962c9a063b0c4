#include "base/fiber.h"
#include "cli/admin_target.h"
#include "cli/command.h"
#include "cli/progress.h"
#include "replication/membership/membership.h"

namespace tallydb::cli {
namespace {

constexpr auto kChangeTimeout = std::chrono::milliseconds(20'000);

struct MemberOptions {
  TargetOptions target;
  std::string member_name;
  bool is_non_voter = false;
  int timeout_seconds = 60;
  bool prints_json = false;
};

// Returns the primary's entry for the node once it has `role`, serves reads and has replaced any
// earlier member at its address. The timeout starts
// again whenever the node makes progress.
Result<MemberReport> WaitForMember(const AdminTarget& target, MemberRole role, Duration timeout) {
  ProgressPrinter progress;
  uint64_t last_progress = 0;
  for (MonotonicTime deadline = GetSystemMonotonicTime() + timeout;
       GetSystemMonotonicTime() < deadline; SleepFor(5 * kPollInterval)) {
    const Result<NodeReport> node = target.client.GetReport(target.node_address);
    if (!node.IsOk()) continue;
    ASSIGN_OR_RETURN(const NodeReport primary,
                     target.client.WaitForPrimary(target.group_addresses, timeout));
    Result<MemberReport> member = SelectMember(target, primary, std::to_string(node->node_id));
    const bool has_predecessor =
        std::ranges::count(primary.members, node->peer_address, &MemberReport::peer_address) > 1;
    if (member.IsOk() && !has_predecessor && member->role == GetMemberRoleName(role) &&
        node->role != kUnavailableRoleName) {
      return member;
    }
    if (node->seed_total_bytes > 0) {
      progress.ReportProgress("seeding", 1.0 * node->seed_received_bytes / node->seed_total_bytes);
    } else {
      progress.ReportProgress("catching up", 1.0 * node->applied_index / primary.applied_index);
    }
    const uint64_t new_progress = node->seed_received_bytes + node->applied_index;
    if (std::exchange(last_progress, new_progress) != new_progress) {
      deadline = GetSystemMonotonicTime() + timeout;
    }
  }
  return MakeError(StatusCode::kConnectionFailure, "the node at {} makes no progress",
                   target.node_address);
}

Status PrintMember(const MemberOptions& options, const MemberReport& member,
                   std::string_view state) {
  if (options.prints_json) {
    fmt::print("{}\n", EncodeAdminMessage(member));
  } else {
    fmt::print("Node {} at {} is {}.\n", member.node_id, member.peer_address, state);
  }
  return MakeOkStatus();
}

Status AddMember(const MemberOptions& options) {
  ASSIGN_OR_RETURN(const AdminTarget target, ResolveTarget(options.target));
  RETURN_IF_ERROR(CheckTargetIsNode(target));
  const std::chrono::seconds timeout(options.timeout_seconds);
  ASSIGN_OR_RETURN(const NodeReport node,
                   target.client.WaitForReport(target.node_address, timeout));
  ASSIGN_OR_RETURN(const auto primary,
                   target.client.WaitForPrimary(target.group_addresses, timeout));
  const MemberRequest request{node.node_id, kChangeTimeout.count(), node.peer_address,
                              node.sql_address, !options.is_non_voter};
  RETURN_IF_ERROR(
      target.client.Call(primary.peer_address, kSetMemberMethod, request, kChangeTimeout + timeout)
          .GetStatus());
  ASSIGN_OR_RETURN(
      const MemberReport member,
      WaitForMember(target, request.is_voter ? MemberRole::kVoter : MemberRole::kNonVoter,
                    timeout));
  return PrintMember(options, member, "a " + member.role);
}

Status RemoveMember(const MemberOptions& options) {
  ASSIGN_OR_RETURN(const AdminTarget target, ResolveTarget(options.target));
  const std::chrono::seconds timeout(options.timeout_seconds);
  ASSIGN_OR_RETURN(const auto primary,
                   target.client.WaitForPrimary(target.group_addresses, timeout));
  ASSIGN_OR_RETURN(const MemberReport member, SelectMember(target, primary, options.member_name));
  const MemberRequest request{member.node_id, kChangeTimeout.count()};
  RETURN_IF_ERROR(
      target.client
          .Call(primary.peer_address, kRemoveMemberMethod, request, kChangeTimeout + timeout)
          .GetStatus());
  return PrintMember(options, member, "no longer a member");
}

MemberOptions& BindMemberCommand(CLI::App& command, Status (*run)(const MemberOptions&)) {
  MemberOptions& options = BindCommand(command, run);
  AddTargetOptions(command, options.target);
  AddTimeoutOption(command, options.timeout_seconds);
  AddJsonFlag(command, options.prints_json);
  return options;
}

}  // namespace

void RegisterMemberCommand(CLI::App& app) {
  CLI::App& member = *app.add_subcommand("member", "Change the members of a group");
  member.require_subcommand(1);

  CLI::App& add = *member.add_subcommand(
      "add", "Make the running target node a member, and wait until it has caught up");
  add.add_flag("--non-voter", BindMemberCommand(add, AddMember).is_non_voter,
               "The node replicates and serves reads, but does not vote");

  CLI::App& remove = *member.add_subcommand("remove", "Remove a member, which can be down");
  remove.add_option("--member", BindMemberCommand(remove, RemoveMember).member_name,
                    "The id or address of the member; default: the target node");
}

}  // namespace tallydb::cli
