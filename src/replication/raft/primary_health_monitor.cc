#include "replication/raft/primary_health_monitor.h"

#include <utility>

#include "replication/raft/engine_progress.h"

namespace tallydb {

void PrimaryHealthMonitor::HandleResponse() {
  if (DelayMeter& round_trip = context_.health.quorum_round_trip;
      round_trip.IsRunning() && replicas_.GetQuorumRound() >= measured_round_) {
    round_trip.FinishOperation(context_.now);
  }
}

void PrimaryHealthMonitor::HandleHeartbeat(MonotonicTime due_time) {
  const LogIndex previous_commit_index =
      std::exchange(commit_index_at_heartbeat_, context_.log.GetCommitIndex());
  if (replicas_.IsEmpty()) return;
  if (DelayMeter& round_trip = context_.health.quorum_round_trip; !round_trip.IsRunning()) {
    // The wait for a CPU that this process has used up itself is no fault.
    round_trip.StartOperation(context_.health.load.is_cpu_saturated ? context_.now : due_time);
    measured_round_ = context_.last_round + 1;
  }
  requests_commit_delays_ =
      std::exchange(has_pipeline_stalled_, false) || handover_policy_.IsSlow();
  if (requests_commit_delays_) context_.ProbeIdleDisk();
  if (context_.log.GetMembership().group_format >= GroupFormat::kVersion5)
    bandwidth_monitor_.HandleHeartbeat();
  // The first commit of this epoch can need the voter whose seed is deferred.
  for (const ReplicaProgress& lagging : replicas_) {
    if (lagging.last_response_time <= context_.now - context_.options.election_timeout)
      context_.log_only_catch_up.SuspendAttempt(lagging.member.id);
    const ReplicaProgress* successor = FindVoterThatAvoidsSeed(context_, replicas_, lagging);
    if (successor == nullptr || !replicas_.IsActive(lagging)) continue;
    const bool uses_log_donor = UsesLogDonors(context_);
    const bool is_committing = context_.log.GetCommitIndex() > previous_commit_index ||
                               context_.log.GetCommitIndex() == context_.log.GetLastIndex();
    context_.log_only_catch_up.RecordDeferral(lagging, context_.log.GetBasePosition().index,
                                              /*pauses_commits=*/!uses_log_donor || !is_committing,
                                              context_.now);
    if (uses_log_donor || !replicas_.IsActive(*successor) ||
        successor->durable_position.index < previous_commit_index)
      continue;
    context_.log_only_catch_up.RecordHandoverToFullVoter(lagging.member.id, successor->member.id,
                                                         context_.GetEpoch());
    context_.output.handover = {
        .successor_id = successor->member.id,
        .drain_timeout = context_.options.election_timeout,
        .reason = fmt::format("its log continues the engine of node {}, which would need a seed",
                              lagging.member.id)};
    return;
  }
  if (!replicas_.HasCommittedOwnEntry()) return;
  context_.output.handover = handover_policy_.FindHandover(
      replicas_, previous_commit_index,
      ComputeRequiredApplyProgress(context_, replicas_).applied_index);
}

}  // namespace tallydb
