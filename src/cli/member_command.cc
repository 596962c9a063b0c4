#include "base/fiber.h"
#include "cli/admin_target.h"
#include "cli/command.h"
#include "cli/member_confirm_command.h"
#include "cli/progress.h"
#include "cli/status_output.h"
#include "cli/zone_commands.h"
#include "replication/membership/membership.h"

namespace tallydb::cli {
namespace {

constexpr auto kChangeTimeout = std::chrono::milliseconds(20'000);

struct MemberOptions {
  TargetOptions target;
  std::string member_name;
  bool is_non_voter = false;
  bool are_only_voter_copies_deleted = false;
  bool accepts_reduced_tolerance = false;
  int timeout_seconds = 60;
  bool prints_json = false;
};

// Returns the primary's entry for the node once it has `role`, serves reads and has replaced its
// predecessor. The timeout starts again whenever the node makes progress.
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
        std::ranges::any_of(primary.members, [&](const MemberReport& other) {
          return other.successor_id == node->node_id ||
                 (other.node_id != node->node_id && other.peer_address == node->peer_address &&
                  !other.is_address_reassigned);
        });
    if (member.IsOk() && !has_predecessor && !primary.is_membership_changing &&
        member->role == GetMemberRoleName(role) && node->role != kUnavailableRoleName) {
      return member;
    }
    if (member.IsOk() && role == MemberRole::kVoter && !primary.is_membership_changing &&
        member->role == GetMemberRoleName(MemberRole::kNonVoter)) {
      return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                       "another membership change has made the node at {} a non-voter",
                       target.node_address);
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

// Commits `request` on `primary`. If that leaves an even number of voters in place of one more,
// also waits for the tolerance of an old disk, which the operator expects of such a group.
Status ChangeMembership(const AdminTarget& target, const NodeReport& primary,
                        AdminMethod<MemberRequest, EmptyMessage> method, MemberRequest request,
                        std::chrono::milliseconds timeout) {
  request.timeout_ms = std::min(timeout, kChangeTimeout).count();
  RETURN_IF_ERROR(
      target.client.Call(primary.peer_address, method, request, kChangeTimeout + timeout)
          .GetStatus());
  for (const MonotonicTime deadline = GetSystemMonotonicTime() + timeout;;
       SleepFor(kPollInterval)) {
    ASSIGN_OR_RETURN(const NodeReport report,
                     target.client.WaitForPrimary({primary.peer_address}, timeout));
    const size_t voter_count = CountVoters(report);
    if (voter_count % 2 == 1 || voter_count >= CountVoters(primary) || report.tolerates_old_disk ||
        report.has_only_voter_copy_risk) {
      return MakeOkStatus();
    }
    if (GetSystemMonotonicTime() < deadline) continue;
    return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                     "node {} no longer votes, but the remaining {} voters do not tolerate an old "
                     "disk yet: {}",
                     request.node_id, voter_count, report.old_disk_risk)
        .WithHint(
            "Start or replace a voter that is down. `tallydb status` shows when the tolerance has "
            "returned.");
  }
}

Status AddMember(const MemberOptions& options) {
  ASSIGN_OR_RETURN(const AdminTarget target, ResolveTarget(options.target));
  RETURN_IF_ERROR(CheckTargetIsNode(target));
  const std::chrono::seconds timeout(options.timeout_seconds);
  ASSIGN_OR_RETURN(const NodeReport node,
                   target.client.WaitForReport(target.node_address, timeout));
  ASSIGN_OR_RETURN(const auto primary,
                   target.client.WaitForPrimary(target.group_addresses, timeout));
  MemberRequest request{.node_id = node.node_id,
                        .peer_address = node.peer_address,
                        .sql_address = node.sql_address,
                        .is_voter = !options.is_non_voter,
                        .are_only_voter_copies_deleted = options.are_only_voter_copies_deleted,
                        .accepts_reduced_tolerance = options.accepts_reduced_tolerance,
                        .is_log_only = node.is_log_only,
                        .zone = node.configured_zone};
  if (node.is_log_only) {
    RETURN_IF_ERROR(RequireGroupFormat(GroupFormat{primary.group_format}, GroupFormat::kVersion4,
                                       "a log-only member"));
  }
  bool has_predecessor_address = false;
  if (!options.member_name.empty()) {
    // A primary of release 0.1.0 would ignore predecessor_id, and add a voter.
    RETURN_IF_ERROR(RequireGroupFormat(GroupFormat{primary.group_format}, GroupFormat::kVersion2,
                                       "`member replace`"));
    ASSIGN_OR_RETURN(const MemberReport predecessor,
                     SelectMember(target, primary, options.member_name));
    if (options.member_name == std::to_string(node.node_id)) {
      return MakeError(StatusCode::kInvalidParameterValue, "node {} cannot replace itself",
                       node.node_id)
          .WithHint("The target of `member replace` is the new node.");
    }
    // A node that joins at the peer address of a voter replaces it by itself, at any moment.
    has_predecessor_address = predecessor.peer_address == node.peer_address &&
                              predecessor.role != GetMemberRoleName(MemberRole::kNonVoter);
    if (has_predecessor_address && predecessor.node_id == node.node_id) {
      ASSIGN_OR_RETURN(const MemberReport member,
                       WaitForMember(target, MemberRole::kVoter, timeout));
      return PrintMember(options, member, "a voter");
    }
    request.predecessor_id = predecessor.node_id;
  }
  Status status = ChangeMembership(target, primary, kSetMemberMethod, request, timeout);
  if (!has_predecessor_address || status.GetCode() != StatusCode::kUndefinedObject)
    RETURN_IF_ERROR(std::move(status));
  ASSIGN_OR_RETURN(
      const MemberReport member,
      WaitForMember(target, request.is_voter ? MemberRole::kVoter : MemberRole::kNonVoter,
                    timeout));
  return PrintMember(options, member,
                     request.predecessor_id == 0
                         ? "a " + member.role
                         : fmt::format("a voter in place of node {}", request.predecessor_id));
}

Status RemoveMember(const MemberOptions& options) {
  ASSIGN_OR_RETURN(const AdminTarget target, ResolveTarget(options.target));
  const std::chrono::seconds timeout(options.timeout_seconds);
  ASSIGN_OR_RETURN(const auto primary,
                   target.client.WaitForPrimary(target.group_addresses, timeout));
  ASSIGN_OR_RETURN(const MemberReport member, SelectMember(target, primary, options.member_name));
  const MemberRequest request{.node_id = member.node_id,
                              .accepts_reduced_tolerance = options.accepts_reduced_tolerance};
  RETURN_IF_ERROR(ChangeMembership(target, primary, kRemoveMemberMethod, request, timeout));
  return PrintMember(options, member, "no longer a member");
}

MemberOptions& BindMemberCommand(CLI::App& command, Status (*run)(const MemberOptions&)) {
  MemberOptions& options = BindCommand(command, run);
  AddTargetOptions(command, options.target);
  AddReducedToleranceFlag(command, options.accepts_reduced_tolerance);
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
  MemberOptions& add_options = BindMemberCommand(add, AddMember);
  add.add_flag("--non-voter", add_options.is_non_voter,
               "The node replicates and serves reads, but does not vote");
  add.add_flag("--old-copies-deleted", add_options.are_only_voter_copies_deleted,
               "Assert that every removed voter is erased, and that no copy of any node's disk "
               "remains from when it was the only voter");

  CLI::App& replace = *member.add_subcommand(
      "replace", "Make the running target node a voter in place of another, once it has caught up");
  replace.footer("Create the target node with `tallydb init --non-voter`.");
  replace
      .add_option("--member", BindMemberCommand(replace, AddMember).member_name,
                  "The id or address of the voter to replace, which can be down")
      ->required();

  CLI::App& remove = *member.add_subcommand("remove", "Remove a member, which can be down");
  remove.add_option("--member", BindMemberCommand(remove, RemoveMember).member_name,
                    "The id or address of the member; default: the target node");

  RegisterMemberConfirmCommand(member);
  RegisterMemberSetZonesCommand(member);
}

}  // namespace tallydb::cli
