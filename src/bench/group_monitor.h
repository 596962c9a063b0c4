#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "base/event_loop.h"
#include "bench/options.h"
#include "client/connection.h"

namespace tallydb::bench {

// Polls every node, to find the primary and to measure the replicas' lag. Workers therefore do not
// search for a primary with thousands of connections during an election.
//
// The lag is the age of the oldest acknowledged heartbeat, a row update, that a replica does not
// show yet. This needs only SQL, so it means the same on every server. Thread-safe.
class GroupMonitor {
 public:
  // `options` must outlive the monitor.
  explicit GroupMonitor(const BenchmarkOptions& options);
  ~GroupMonitor();

  // Returns the index in options.endpoints of the node that last became primary, if it still is.
  std::optional<size_t> GetPrimaryIndex() const;
  // Fails after the failover timeout, or at once if a node rejects the credentials.
  Result<std::unique_ptr<client::Connection>> ConnectToPrimary() const;

  // Creates the heartbeat row through `primary`.
  Status StartHeartbeats(client::Connection& primary);
  // Returns the largest lag since the previous call.
  Duration TakeMaximumLag();
  // Waits until the node shows a heartbeat that was sent after this call began. Returns false at
  // once if the node is down, and an error if it is up but does not catch up.
  Result<bool> WaitUntilCaughtUp(size_t node_index) const;

 private:
  struct NodeState {
    std::optional<client::Connection> connection;  // Only the loop's thread uses it.
    Status last_error;
    bool is_primary = false;
    int64_t visible_heartbeat = 0;
  };

  void MonitorNode(size_t node_index);
  Status PollNode(size_t node_index);
  Status WriteHeartbeat(size_t node_index);
  Status ReadHeartbeat(size_t node_index);
  void SetRole(size_t node_index, bool is_primary);

  static constexpr size_t kNoPrimary = SIZE_MAX;

  const BenchmarkOptions& options_;
  const int64_t heartbeat_row_id_;  // Random, so that several clients can run at once.
  std::atomic<size_t> primary_index_ = kNoPrimary;
  std::atomic<bool> are_heartbeats_started_ = false;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<size_t> running_fiber_count_;

  mutable std::mutex mutex_;
  std::vector<NodeState> nodes_;
  int64_t last_sent_heartbeat_ = 0;
  std::map<int64_t, MonotonicTime> acknowledgement_times_;  // By heartbeat number.
  Duration maximum_lag_{0};

  EventLoop loop_{"bench-monitor"};
};

}  // namespace tallydb::bench
