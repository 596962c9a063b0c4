#include "replication/wire_format.h"

#include <string>
#include <utility>

#include "replication/raft/raft_types.h"

namespace tallydb {

void EncodeMember(const Member& member, wire::Member& output) {
  output.set_id(ToInteger(member.id));
  output.set_peer_address(member.peer_address);
  output.set_sql_address(member.sql_address);
  output.set_is_log_only(member.is_log_only);
  output.set_successor_id(ToInteger(member.successor_id));
  output.set_role(ToInteger(member.role));
  output.set_predecessor_id(ToInteger(member.predecessor_id));
  output.set_only_voter_end_index(ToInteger(member.only_voter_end_index));
  output.set_are_only_voter_copies_deleted(member.are_only_voter_copies_deleted);
  output.set_is_address_reassigned(member.is_address_reassigned);
  output.set_zone(member.zone);
}

Result<Member> DecodeMember(const wire::Member& member) {
  if (member.id() == 0 || member.role() < ToInteger(MemberRole::kVoter) ||
      member.role() > ToInteger(MemberRole::kLeavingVoter) ||
      member.predecessor_id() == member.id()) {
    return MakeError(StatusCode::kDataCorrupted, "malformed member: id={}, role={}", member.id(),
                     member.role());
  }
  return Member{.id = NodeId{member.id()},
                .peer_address = member.peer_address(),
                .sql_address = member.sql_address(),
                .role = static_cast<MemberRole>(member.role()),
                .predecessor_id = NodeId{member.predecessor_id()},
                .only_voter_end_index = LogIndex{member.only_voter_end_index()},
                .are_only_voter_copies_deleted = member.are_only_voter_copies_deleted(),
                .is_address_reassigned = member.is_address_reassigned(),
                .zone = member.zone(),
                .is_log_only = member.is_log_only(),
                .successor_id = NodeId{member.successor_id()}};
}

std::string EncodeMembership(const Membership& membership) {
  wire::Membership message;
  message.set_format_version(ToInteger(membership.group_format));
  for (const Member& member : membership.members) EncodeMember(member, *message.add_members());
  for (const NodeId id : membership.former_voter_ids) message.add_former_voter_ids(ToInteger(id));
  for (const Member& member : membership.history.removed_only_voters)
    EncodeMember(member, *message.add_removed_only_voters());
  message.set_has_complete_voter_records(!membership.history.is_incomplete);
  message.set_has_address_change(membership.has_address_change);
  for (const VoterHistory::Removal& removal : membership.history.removals) {
    message.add_removed_ids(ToInteger(removal.id));
    message.add_removed_peer_addresses(removal.peer_address);
  }
  return message.SerializeAsString();
}

Result<Membership> DecodeMembership(std::string_view bytes) {
  wire::Membership message;
  RETURN_IF_ERROR(
      ParseVersionedMessage(bytes, "membership", message, ToInteger(kLatestGroupFormat)));
  Membership membership{.group_format = GroupFormat{message.format_version()}};
  for (const wire::Member& encoded_member : message.members()) {
    ASSIGN_OR_RETURN(Member member, DecodeMember(encoded_member));
    if (membership.FindMember(member.id) != nullptr ||
        membership.members.size() == kMaximumMemberCount) {
      return MakeError(StatusCode::kDataCorrupted,
                       "membership repeats node {} or exceeds {} members", member.id,
                       kMaximumMemberCount);
    }
    membership.members.push_back(std::move(member));
  }
  for (const uint64_t id : message.former_voter_ids()) {
    if (membership.FindMember(NodeId{id}) == nullptr ||
        (membership.IsJoint() && membership.former_voter_ids.back() >= NodeId{id})) {
      return MakeError(StatusCode::kDataCorrupted,
                       "former voter {} is not a member or is out of order", id);
    }
    membership.former_voter_ids.push_back(NodeId{id});
  }
  for (const wire::Member& encoded_member : message.removed_only_voters()) {
    ASSIGN_OR_RETURN(Member member, DecodeMember(encoded_member));
    membership.history.removed_only_voters.push_back(std::move(member));
  }
  membership.history.is_incomplete =
      !message.has_complete_voter_records() || !message.former_voter_sets().empty();
  membership.has_address_change = message.has_address_change();
  for (int index = 0; index < message.removed_ids_size(); ++index) {
    membership.history.removals.push_back(
        {NodeId{message.removed_ids(index)}, index < message.removed_peer_addresses_size()
                                                 ? message.removed_peer_addresses(index)
                                                 : ""});
  }
  if (!membership.members.empty() && membership.GetVoterCount() == 0) {
    return MakeError(StatusCode::kDataCorrupted, "membership has no voter");
  }
  return membership;
}

std::string EncodeRaftState(const RaftPersistentState& state) {
  wire::RaftState message;
  message.set_format_version(kReplicationFormatVersion);
  message.set_epoch(ToInteger(state.epoch));
  message.set_voted_for(ToInteger(state.voted_for));
  message.set_voted_for_boot_nonce(state.voted_for_boot_nonce);
  message.set_has_lost_entries(state.has_lost_entries);
  message.set_has_lost_vote(state.has_lost_vote);
  const LogLoss& loss = state.loss;
  if (loss.position_bound)
    EncodePosition(*loss.position_bound, *message.mutable_lost_position_bound());
  message.set_excludes_other_old_disks(loss.excludes_other_old_disks);
  message.set_applied_index(ToInteger(loss.applied_entry.index));
  message.set_applied_minimum_epoch(ToInteger(loss.applied_entry.minimum_epoch));
  message.set_applied_maximum_epoch(ToInteger(loss.applied_entry.maximum_epoch));
  message.set_primary_epoch(ToInteger(state.primary_epoch));
  message.set_has_joined(state.has_joined);
  message.set_is_bootstrap_node(state.is_bootstrap_node);
  EncodePosition(state.removal_position, *message.mutable_removal_position());
  if (state.diverged_position)
    EncodePosition(*state.diverged_position, *message.mutable_diverged_position());
  return message.SerializeAsString();
}

Result<RaftPersistentState> DecodeRaftState(std::string_view bytes) {
  wire::RaftState message;
  RETURN_IF_ERROR(ParseVersionedMessage(bytes, "Raft state", message));
  LogLoss loss{
      .excludes_other_old_disks = message.excludes_other_old_disks(),
      .applied_entry = {LogIndex{message.applied_index()}, Epoch{message.applied_minimum_epoch()},
                        Epoch{message.applied_maximum_epoch()}}};
  if (message.has_lost_position_bound())
    loss.position_bound = DecodePosition(message.lost_position_bound());
  std::optional<LogPosition> diverged_position;
  if (message.has_diverged_position())
    diverged_position = DecodePosition(message.diverged_position());
  return RaftPersistentState{.epoch = Epoch{message.epoch()},
                             .voted_for = NodeId{message.voted_for()},
                             .voted_for_boot_nonce = message.voted_for_boot_nonce(),
                             .has_lost_entries = message.has_lost_entries(),
                             .has_lost_vote = message.has_lost_vote(),
                             .loss = loss,
                             .has_joined = message.has_joined(),
                             .is_bootstrap_node = message.is_bootstrap_node(),
                             .removal_position = DecodePosition(message.removal_position()),
                             .diverged_position = diverged_position,
                             .primary_epoch = Epoch{message.primary_epoch()}};
}

}  // namespace tallydb
