#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "base/disk_read_limiter.h"
#include "base/executor.h"
#include "commit/commit_node.h"

namespace tallydb {

// Counters of this process and of its cores.
struct LoadSample {
  MonotonicTime time;
  Duration cpu_time{};
  std::optional<uint64_t> disk_bytes;  // Read and written. Empty if the kernel does not count them.
  uint64_t disk_read_bytes = 0;
  DiskReadLimiter::ReadCounts reads;
  uint64_t total_ticks = 0;
  uint64_t idle_ticks = 0;
  uint64_t stolen_ticks = 0;
};

// `samples` are in ascending order of time, and at least two.
NodeLoad ComputeNodeLoad(const std::deque<LoadSample>& samples, double core_count);

// The disk reads of statements per second between the two samples.
double ComputeReadRate(const LoadSample& first, const LoadSample& last);

// Measures the NodeLoad for the commit layer and the read rate for DiskReadLimiter, and expires the
// permits of the latter.
class LoadMonitor {
 public:
  explicit LoadMonitor(CommitNode& node);  // `node` must outlive the monitor.

 private:
  void UpdateLoad();

  CommitNode& node_;
  std::deque<LoadSample> samples_;
  const std::unique_ptr<Executor> executor_ =
      GetThreadExecutorFactory().CreateExecutor("load-monitor");
};

}  // namespace tallydb
