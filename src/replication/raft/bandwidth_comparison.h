#pragma once

// Tells a network that the load saturates from a slow link of the primary. While entries wait for
// the network, the primary compares the rate at which it sends them with the rate at which each
// replica can send to another voter. See journal/decisions/load-or-fault.md.

#include "replication/raft/replica_set.h"

namespace tallydb {

// The replica's part: times a padded ping, for at most a tenth of the time.
class BandwidthProbe {
 public:
  explicit BandwidthProbe(RaftContext& context) : context_(context) {}

  // Call for each request of the primary. Starts a transfer if one is due.
  void HandleRequest(NodeId primary_id);
  void HandleResponse(const wire::Ping& ping);
  // Of the last transfer, or of the running one if that is longer. Zero without a recent request.
  Duration GetTransferDuration() const;

 private:
  RaftContext& context_;
  DelayMeter transfer_;
  uint64_t transfer_count_ = 0;
  MonotonicTime request_end_time_;
  MonotonicTime next_transfer_time_;
};

// The primary's part. It updates NodeHealth::saturated_network_progress_time.
class BandwidthMonitor {
 public:
  BandwidthMonitor(RaftContext& context, const ReplicaSet& replicas)
      : context_(context), replicas_(replicas) {}

  void HandleHeartbeat();
  bool RequestsProbes() const { return context_.now < backlog_end_time_; }

 private:
  bool HasFasterReplicaOrNoMeasurement(double own_bytes_per_second) const;

  RaftContext& context_;
  const ReplicaSet& replicas_;
  // An entry that a quorum has not received, and when it was the last one.
  LogIndex awaited_index_{};
  MonotonicTime awaited_time_;
  MonotonicTime backlog_end_time_;
  // The send rate is measured from the quorum's receipt of this entry.
  LogIndex received_index_{};
  MonotonicTime received_time_;
};

}  // namespace tallydb
