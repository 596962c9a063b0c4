#include "replication/raft/health_probe.h"

namespace tallydb {
namespace {

// Multiples of the heartbeat interval.
constexpr int kPingIntervalFactor = 2;
constexpr int kRetransmissionFactor = 5;

}  // namespace

void HealthProbe::Activate() {
  if (!IsActive()) {
    ping_time_ = context_.now;
    context_.health.quorum_round_trip = {};
  }
  end_time_ = context_.now + context_.options.election_timeout;
}

void HealthProbe::HandleTimer() {
  if (context_.now < GetDeadline()) return;
  context_.ProbeIdleDisk();
  // An unanswered round is repeated, so a lost message lengthens it.
  if (DelayMeter& round_trip = context_.health.quorum_round_trip; !round_trip.IsRunning()) {
    round_trip.StartOperation(ping_time_);
    ++round_;
    respondent_ids_ = {context_.GetSelfId()};
  }
  ping_time_ = context_.now + kPingIntervalFactor * context_.GetHeartbeatInterval();
  SendPings();
}

// A voter that has not answered its last ping gets no new one before the retransmission time.
// Otherwise pings accumulate in the queue of a slow voter, ahead of entries and vote requests.
void HealthProbe::SendPings() {
  wire::Message message;
  message.mutable_ping()->set_round(round_);
  for (const Member& member : context_.log.ListMembers()) {
    if (!context_.log.GetQuorum().IsVoter(member.id) || respondent_ids_.contains(member.id))
      continue;
    const auto pending = pending_pings_.find(member.id);
    if (pending != pending_pings_.end() && context_.now < pending->second.retransmission_time)
      continue;
    pending_pings_[member.id] = {
        round_, context_.now + kRetransmissionFactor * context_.GetHeartbeatInterval()};
    context_.SendMessage(member.id, member.peer_address, message);
  }
}

void HealthProbe::HandlePing(const wire::Message& message) {
  const wire::Ping& ping = message.ping();
  if (!ping.is_response()) {
    wire::Message reply;
    reply.mutable_ping()->set_round(ping.round());
    reply.mutable_ping()->set_transfer_number(ping.transfer_number());
    reply.mutable_ping()->set_is_response(true);
    return context_.SendReply(message, reply);
  }
  const NodeId sender_id{message.sender_id()};
  if (const auto pending = pending_pings_.find(sender_id);
      pending != pending_pings_.end() && pending->second.round == ping.round()) {
    pending_pings_.erase(pending);
  }
  if (!IsActive() || ping.round() != round_) return;
  respondent_ids_.insert(sender_id);
  if (context_.log.GetQuorum().HasMajority(
          [this](NodeId id) { return respondent_ids_.contains(id); })) {
    context_.health.quorum_round_trip.FinishOperation(context_.now);
  }
}

}  // namespace tallydb
