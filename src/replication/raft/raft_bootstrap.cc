#include "replication/raft/raft_bootstrap.h"

#include <utility>

#include "replication/membership/failure_tolerance.h"

namespace tallydb {

void RaftBootstrap::HandleTimer() {
  if (context_.now < GetDeadline()) return;
  request_time_ = context_.now + context_.GetHeartbeatInterval();
  wire::Message message;
  for (const std::string& address : context_.options.join_addresses) {
    message.mutable_bootstrap_request()->set_join_address(address);
    context_.SendMessage(NodeId{}, address, message);
  }
}

void RaftBootstrap::HandleRequest(const wire::Message& message) {
  if (!HasEmptyLog() || context_.GetState().has_lost_entries) return;
  wire::Message reply;
  wire::BootstrapResponse& response = *reply.mutable_bootstrap_response();
  EncodeMember(context_.options.self, *response.mutable_member());
  response.set_sender_boot_nonce(message.sender_boot_nonce());
  response.set_join_address(message.bootstrap_request().join_address());
  context_.SendReply(message, reply);
}

Status RaftBootstrap::HandleResponse(const wire::Message& message) {
  const wire::BootstrapResponse& response = message.bootstrap_response();
  if (!IsBootstrapping() || response.sender_boot_nonce() != context_.boot_nonce)
    return MakeOkStatus();
  ASSIGN_OR_RETURN(const Member member, DecodeMember(response.member()));
  empty_nodes_[response.join_address().empty() ? member.peer_address : response.join_address()] =
      member;

  Membership membership{{context_.options.self}};
  for (const std::string& address : context_.options.join_addresses) {
    if (address == context_.options.self.peer_address) continue;
    const auto node = empty_nodes_.find(address);
    if (node == empty_nodes_.end()) return MakeOkStatus();
    if (membership.FindMember(node->second.id) != nullptr) {
      return MakeError(StatusCode::kDuplicateObject,
                       "cannot found the group: join_addresses names the node at {} twice",
                       node->second.peer_address);
    }
    // A non-voter joins later: as the only holder of the entry, it would block a second attempt.
    if (node->second.IsVoter()) membership.members.push_back(node->second);
  }
  if (Status status = CheckFullVoterCount(membership); !status.IsOk()) {
    refusal_ = fmt::format("cannot found the group: {}", status.GetMessage());
    return status;
  }
  if (const Status status = CheckZoneLayout(membership);
      !status.IsOk() && context_.options.founding_check == ToleranceCheck::kRequired) {
    refusal_ = fmt::format(
        "cannot found the group: {}. Change the zones, or set accept_reduced_tolerance on this "
        "node",
        status.GetMessage());
    return {status.GetCode(), refusal_};
  }
  // The epoch exceeds that of every response, so the position differs from that of an entry which
  // an earlier founder at this address has sent.
  context_.SetVote(Epoch{ToInteger(context_.GetEpoch()) + 1}, NodeId{}, 0);
  return context_.log.AppendEntry(LogEntry::Create({context_.GetEpoch(), LogIndex{1}},
                                                   EntryType::kMembership, WallTime(),
                                                   EncodeMembership(membership)));
}

}  // namespace tallydb
