#include "replication/raft/health_probe.h"

namespace tallydb {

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
  ping_time_ = context_.now + context_.GetHeartbeatInterval();
  wire::Message message;
  message.mutable_ping()->set_round(round_);
  context_.SendToVoters(message);
}

void HealthProbe::HandlePing(const wire::Message& message) {
  const wire::Ping& ping = message.ping();
  if (!ping.is_response()) {
    wire::Message reply;
    reply.mutable_ping()->set_round(ping.round());
    reply.mutable_ping()->set_is_response(true);
    return context_.SendReply(message, reply);
  }
  if (!IsActive() || ping.round() != round_) return;
  respondent_ids_.insert(NodeId{message.sender_id()});
  if (context_.log.GetQuorum().HasMajority(
          [this](NodeId id) { return respondent_ids_.contains(id); })) {
    context_.health.quorum_round_trip.FinishOperation(context_.now);
  }
}

}  // namespace tallydb
