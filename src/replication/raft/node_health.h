#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "base/clock.h"
#include "replication/raft/node_load.h"
#include "replication/raft/raft_types.h"

namespace tallydb {

// Times a recurring operation, also while it hangs.
class DelayMeter {
 public:
  bool IsRunning() const { return start_time_.has_value(); }
  // StartOperation does nothing if IsRunning, and FinishOperation does nothing unless IsRunning.
  void StartOperation(MonotonicTime time) { start_time_ = start_time_.value_or(time); }
  void FinishOperation(MonotonicTime now) {
    if (!start_time_) return;
    last_duration_ = now - *start_time_;
    shortest_duration_ = std::min(shortest_duration_, last_duration_);
    finish_time_ = now;
    start_time_.reset();
  }

  MonotonicTime GetFinishTime() const { return finish_time_; }
  // The duration of the last operation, or of the running one if that is longer already.
  Duration GetDelay(MonotonicTime now) const {
    return std::max(last_duration_, now - start_time_.value_or(now));
  }
  // Of the operations that have finished since the last call, or Duration::max().
  Duration TakeShortestDuration() { return std::exchange(shortest_duration_, Duration::max()); }

 private:
  std::optional<MonotonicTime> start_time_;
  MonotonicTime finish_time_;
  Duration last_duration_{};
  Duration shortest_duration_ = Duration::max();
};

// What a node measures of itself, in the same way in every role, so that the values are comparable.
struct NodeHealth {
  // About what this node as the primary adds to a commit.
  Duration GetCommitDelay(MonotonicTime now) const {
    return disk_write.GetDelay(now) + quorum_round_trip.GetDelay(now);
  }

  NodeFitness fitness = NodeFitness::kFit;
  bool is_service_blocked = false;
  bool is_disk_stalled = false;  // As in ReplicaStatus.
  DiskSpaceLevel disk_space_level = DiskSpaceLevel::kSufficient;
  DelayMeter disk_write;  // Of log entries or the Raft state.
  // From the time at which a round was due, so it includes the wait for a CPU.
  DelayMeter quorum_round_trip;
  NodeLoad load;
  // When a quorum last received entries from a backlog that no replica could send much faster.
  MonotonicTime saturated_network_progress_time = MonotonicTime::min();
  // The commit delay for which a primary last gave up its role, and its epoch.
  Duration handover_delay{};
  Epoch handover_epoch{};
  NodeId handover_node_id{};
  bool is_first_handover = false;  // As in wire::Resignation.
};

}  // namespace tallydb
