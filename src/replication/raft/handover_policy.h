#pragma once

#include <optional>
#include <span>

#include "replication/raft/raft_context.h"
#include "replication/raft/replica_progress.h"

namespace tallydb {

// Decides when a primary that is alive gives its role to a healthier replica. The reasons for its
// constants are in journal/decisions/degraded-primary.md and load-or-fault.md.
class HandoverPolicy {
 public:
  explicit HandoverPolicy(RaftContext& context);

  // True if this node's commit delay or CPU steal is high enough to compare it with the replicas'.
  bool IsSlow() const;
  // The commit delay at the last Handover, or zero.
  Duration GetHandoverDelay() const { return handover_delay_; }
  // True if the predecessor handed over for its delay, and this node has not been healthy for a
  // whole recovery period since.
  bool HasInheritedDelay() const { return slow_predecessor_id_ != NodeId{}; }

  // True if `candidate` is measuring its commit delay, and would not hand over for it.
  bool HasAcceptableDelay(const ReplicaProgress& candidate,
                          std::span<const ReplicaProgress> replicas) const;

  // Call at each heartbeat. A successor must hold `durable_index` and have applied `applied_index`.
  std::optional<Handover> FindHandover(std::span<ReplicaProgress> replicas, LogIndex durable_index,
                                       LogIndex applied_index);

 private:
  void UpdateEvidence(std::span<ReplicaProgress> replicas, Duration own_delay);
  double ComputeEvidenceWeight(const ReplicaProgress& replica, Duration own_delay) const;
  void AddEvidence(Duration& evidence, Duration elapsed, double weight) const;
  void UpdateFastSampleTimes(Duration elapsed);
  void UpdateHoldDown();
  Duration GetDelayLimit() const;
  bool HasBetterHost(const ReplicaProgress& replica) const;

  RaftContext& context_;
  const MonotonicTime start_time_ = context_.now;
  NodeId slow_predecessor_id_{};
  Duration predecessor_delay_{};                // Zero outside the hold-down.
  MonotonicTime unblocked_time_ = start_time_;  // When the service was last not blocked.
  MonotonicTime evaluation_time_ = start_time_;
  MonotonicTime slow_time_ = start_time_;  // When IsSlow was last true.
  MonotonicTime fast_time_ = start_time_;  // When IsSlow was last false.
  // When a disk write and a round trip last took no longer than a wait for the CPU can explain.
  MonotonicTime fast_write_time_ = start_time_;
  MonotonicTime fast_round_trip_time_ = start_time_;
  // The evidence of disk writes that are longer than the waits for the CPU can explain.
  Duration disk_stall_evidence_{};
  Duration handover_delay_{};
};

}  // namespace tallydb
