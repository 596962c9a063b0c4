#pragma once

#include <map>
#include <memory>

#include "base/executor.h"
#include "commit/commit_node.h"
#include "server/config_reloader.h"

namespace tallydb {

// Makes a primary that is not in preferred_primaries hand over to a healthy voter that is. Each
// attempt doubles the time for which the next one must have been healthy, on every member, so roles
// do not oscillate.
class PreferredPrimaryMonitor {
 public:
  // The arguments must outlive the monitor.
  PreferredPrimaryMonitor(CommitNode& node, Transport& transport, const ConfigReloader& reloader);
  ~PreferredPrimaryMonitor();

 private:
  void PollReplicas();
  void StartAttempt(const CommitNodeStatus& status, NodeId candidate_id);
  void RecordAttempt(int attempt_count);

  CommitNode& node_;
  Transport& transport_;
  const ConfigReloader& reloader_;
  const Duration poll_interval_;
  LogIndex previous_commit_index_{};
  std::map<NodeId, int> healthy_poll_counts_;  // Consecutive polls, for each preferred voter.
  int attempt_count_ = 0;
  MonotonicTime last_attempt_time_{};
  const std::unique_ptr<Executor> executor_;
};

}  // namespace tallydb
