#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "replication/raft/raft_context.h"

namespace tallydb {

// Keeps a replica's NodeHealth current while the primary asks for it: pings the other voters, and
// writes to the disk if it is idle. In a healthy group it does nothing.
class HealthProbe {
 public:
  explicit HealthProbe(RaftContext& context) : context_(context) {}

  bool IsActive() const { return context_.now < end_time_; }
  MonotonicTime GetDeadline() const { return IsActive() ? ping_time_ : kNoDeadline; }

  // Probes for one election timeout from now.
  void Activate();
  void HandleTimer();
  void HandlePing(const wire::Message& message);

 private:
  struct PendingPing {
    uint64_t round = 0;
    MonotonicTime retransmission_time;
  };

  void SendPings();

  RaftContext& context_;
  MonotonicTime end_time_;
  MonotonicTime ping_time_;
  uint64_t round_ = 0;
  absl::btree_set<NodeId> respondent_ids_;
  absl::btree_map<NodeId, PendingPing> pending_pings_;  // The last ping to a voter, until answered.
};

}  // namespace tallydb
