#pragma once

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
  RaftContext& context_;
  MonotonicTime end_time_;
  MonotonicTime ping_time_;
  uint64_t round_ = 0;
  absl::btree_set<NodeId> respondent_ids_;
};

}  // namespace tallydb
