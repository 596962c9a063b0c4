#include "replication/raft/membership_proposer.h"

#include <algorithm>
#include <utility>

#include "replication/membership/membership_change.h"
#include "replication/membership/old_disk_tolerance.h"

namespace tallydb {

Status MembershipProposer::ProposeMembership(Membership target) {
  if (IsMembershipChanging()) {
    return MakeError(StatusCode::kObjectInUse, "another membership change is in progress");
  }
  if (target == context_.log.GetMembership()) return MakeOkStatus();
  return AppendNextMembership(std::move(target));
}

void MembershipProposer::HandleMembershipQuery(const wire::Message& message) {
  const RaftLog& log = context_.log;
  const Member sender{NodeId{message.sender_id()}, message.sender_address(),
                      message.membership_query().sql_address()};
  if (log.FindMember(sender.id) != nullptr) {
    // After a refusal, the sender repeats its query.
    return static_cast<void>(
        ProposeMembership(MakeMembershipWithAddresses(log.GetMembership(), sender)));
  }
  wire::Message reply;
  EncodePosition(log.GetPosition(log.GetCommitIndex()),
                 *reply.mutable_removal_notice()->mutable_position());
  context_.SendReply(message, reply);
}

void MembershipProposer::HandleMembershipAppended() {
  CHECK(has_unappended_membership_, "membership entry {} was not proposed",
        context_.log.GetLastIndex());
  has_unappended_membership_ = false;
  replicas_.UpdateMembers();
}

void MembershipProposer::HandleCommit() {
  replicas_.UpdateMembers();
  if (context_.log.GetMembership().has_address_change) AppendAutomaticMembership();
}

bool MembershipProposer::IsMembershipChanging() const {
  return !CanAppendMembership() || context_.log.GetMembership().IsJoint();
}

bool MembershipProposer::CanAppendMembership() const {
  return replicas_.HasCommittedOwnEntry() && !has_unappended_membership_ &&
         !context_.log.HasUncommittedMembership() && context_.log.CanBeVoter(context_.GetSelfId());
}

void MembershipProposer::AppendAutomaticMembership() {
  if (!CanAppendMembership()) return;
  std::optional<Membership> membership =
      FindAutomaticMembershipChange(context_, replicas_, replicas_.GetCommitIndexBeforeTimeout());
  // A refused change is found again at a later heartbeat.
  if (membership) static_cast<void>(AppendNextMembership(*std::move(membership)));
}

Status MembershipProposer::AppendNextMembership(Membership target) {
  const auto is_active = replicas_.MakeVoterGetter(
      true, [this](const auto& replica) { return replicas_.IsActive(replica); });
  if (!Quorum(target).HasMajority(is_active)) {
    return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                     "the change would leave {} responding voters of {}, which is not a majority",
                     std::ranges::count_if(target.ListVoterIds(), is_active),
                     target.GetVoterCount());
  }
  if (!replicas_.HasActiveQuorumOf(target)) {
    return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                     "the change would leave {} voters whose responding majority includes an "
                     "unconfirmed one; start or remove a missing voter first",
                     target.GetVoterCount());
  }
  target.history.is_incomplete &= IsVoterHistoryUnknown(context_.log);
  ASSIGN_OR_RETURN(context_.output.membership_to_append,
                   MakeNextMembership(context_.log.GetMembership(), std::move(target),
                                      context_.log.GetLastIndex() + 1));
  has_unappended_membership_ = true;
  return MakeOkStatus();
}

}  // namespace tallydb
