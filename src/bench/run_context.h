#pragma once

#include <atomic>
#include <mutex>

#include "bench/group_monitor.h"
#include "bench/history_writer.h"
#include "bench/options.h"
#include "bench/workload.h"

namespace tallydb::bench {

// The state that all connections of a run share. Thread-safe.
class RunContext {
 public:
  RunContext(const BenchmarkOptions& options, const Workload& workload, GroupMonitor& monitor)
      : options(options), workload(workload), monitor(monitor) {}

  // Ends the run with `error`, unless it has an error already.
  void Abort(Status error);
  bool IsAborted() const { return is_aborted_; }
  Status GetStatus() const;

  void RecordCommitTime(MonotonicTime time);
  // Returns the longest time between two commits, to a millisecond, since the previous call.
  Duration TakeLongestCommitGap() { return longest_commit_gap_.exchange(Duration(0)); }

  const BenchmarkOptions& options;
  const Workload& workload;
  GroupMonitor& monitor;
  HistoryWriter history;
  // No new transfer starts; those with an unknown outcome continue until it is known.
  std::atomic<bool> is_stopping = false;

 private:
  mutable std::mutex mutex_;
  Status status_;
  std::atomic<bool> is_aborted_ = false;
  std::atomic<MonotonicTime> last_commit_time_{};
  std::atomic<Duration> longest_commit_gap_{};
};

}  // namespace tallydb::bench
