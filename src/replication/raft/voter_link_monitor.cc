#include "replication/raft/voter_link_monitor.h"

#include <utility>

namespace tallydb {
namespace {

// The response to the last of these pings can be on its way.
constexpr uint64_t kMaximumUnansweredPingCount = 2;

}  // namespace

void VoterLinkMonitor::HandlePrimaryContact(NodeId primary_id) {
  if (context_.now < ping_time_) return;
  ping_time_ = context_.now + context_.options.election_timeout;
  auto previous_counts = std::exchange(unanswered_ping_counts_, {});
  const Quorum& quorum = context_.log.GetQuorum();
  if (!quorum.IsVoter(context_.GetSelfId()) ||
      context_.log.GetMembership().group_format < GroupFormat::kVersion5)
    return;
  wire::Message message;
  message.mutable_ping();  // No HealthProbe uses round zero.
  for (const Member& member : context_.log.ListMembers()) {
    if (!quorum.IsVoter(member.id) || member.id == context_.GetSelfId() || member.id == primary_id)
      continue;
    unanswered_ping_counts_[member.id] = previous_counts[member.id] + 1;
    context_.SendMessage(member.id, member.peer_address, message);
  }
}

void VoterLinkMonitor::AddUnreachableVoters(wire::AppendResponse& response) const {
  for (const auto& [id, count] : unanswered_ping_counts_) {
    if (count > kMaximumUnansweredPingCount) response.add_unreachable_voter_ids(ToInteger(id));
  }
}

}  // namespace tallydb
