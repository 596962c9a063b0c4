#pragma once

#include "base/clock.h"
#include "commit/commit_node.h"

namespace tallydb {

// Tells the commit layer whether statements can run on this node. A statement that hangs before its
// commit leaves the commit pipeline idle, so the pipeline's own timers cannot detect it.
class ServiceMonitor {
 public:
  // `node` must outlive the monitor.
  ServiceMonitor(CommitNode& node, Duration disk_timeout)
      : node_(node), disk_timeout_(disk_timeout) {}

  // Call once per pgwire::kBlockedLoopPollInterval, on one thread.
  void UpdateHealth(bool has_blocked_loop);

 private:
  CommitNode& node_;
  const Duration disk_timeout_;
  std::string_view failure_reason_;
};

}  // namespace tallydb
