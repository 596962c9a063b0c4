#pragma once

#include "replication/raft/bandwidth_comparison.h"
#include "replication/raft/handover_policy.h"
#include "replication/raft/replica_set.h"

namespace tallydb {

// Measures the primary's round trip to a quorum, and outputs the handovers of HandoverPolicy.
class PrimaryHealthMonitor {
 public:
  PrimaryHealthMonitor(RaftContext& context, ReplicaSet& replicas)
      : context_(context), replicas_(replicas) {
    context.health.quorum_round_trip = {};
  }

  void HandlePipelineStall() { has_pipeline_stalled_ = true; }
  void HandleResponse();
  // Precedes the round of the heartbeat that was due at `due_time`.
  void HandleHeartbeat(MonotonicTime due_time);

  bool RequestsCommitDelays() const { return requests_commit_delays_; }
  bool RequestsBandwidthProbes() const { return bandwidth_monitor_.RequestsProbes(); }
  const HandoverPolicy& GetHandoverPolicy() const { return handover_policy_; }

 private:
  RaftContext& context_;
  ReplicaSet& replicas_;
  HandoverPolicy handover_policy_{context_};
  BandwidthMonitor bandwidth_monitor_{context_, replicas_};
  LogIndex commit_index_at_heartbeat_{};
  uint64_t measured_round_ = 0;        // The round that NodeHealth::quorum_round_trip times.
  bool has_pipeline_stalled_ = false;  // Since the last heartbeat.
  bool requests_commit_delays_ = false;
};

}  // namespace tallydb
