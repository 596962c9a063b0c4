#pragma once

#include <atomic>
#include <deque>
#include <mutex>
#include <vector>

#include "base/event_loop.h"
#include "bench/run_context.h"
#include "bench/statistics.h"
#include "bench/transfer_client.h"

namespace tallydb::bench {

// One thread with a share of the connections and of the arrival rate. Each connection is a fiber.
// In an open loop, a free connection takes the next arrival of the thread's schedule.
// Destroy it only after IsFinished.
class Worker {
 public:
  // Opens the connections. They wait for Start.
  Worker(RunContext& context, TransferGenerator generator, int connection_count);

  bool IsConnected() const { return connected_count_ == clients_.size(); }
  void Start() { is_started_ = true; }
  // Becomes true after the context has begun to stop.
  bool IsFinished() const { return running_fiber_count_ == 0; }

  // Adds the statistics since the previous call to `total`.
  void DrainStatistics(Statistics& total);
  // Records the age at `end_time` of each arrival that has got no answer. Requires IsFinished.
  void RecordBacklog(MonotonicTime end_time, LatencyHistogram& ages) const;

 private:
  Status RunConnection(TransferClient& client);
  // Returns the scheduled start of the next transfer, once that time has come.
  MonotonicTime WaitForArrival();
  void RecordTransfer(const Transfer& transfer, const TransferReport& report,
                      MonotonicTime scheduled_time);
  // Interrupts obsolete connections until all others have finished.
  void SuperviseConnections();

  RunContext& context_;
  TransferGenerator generator_;
  std::deque<std::optional<TransferClient>> clients_;
  const double rate_per_second_;
  std::optional<MonotonicTime> last_arrival_time_;
  std::vector<MonotonicTime> abandoned_arrival_times_;
  std::atomic<size_t> connected_count_ = 0;
  std::atomic<size_t> running_fiber_count_;
  std::atomic<bool> is_started_ = false;

  std::mutex statistics_mutex_;
  Statistics statistics_;

  // On loopback, the server would pay for each wakeup of this thread
  // (journal/decisions/cache-misses.md).
  static constexpr Duration kBusyPollDuration = std::chrono::microseconds(100);
  EventLoop loop_{"bench-worker",
                  kBusyPollDuration,
                  {},
                  std::chrono::microseconds(context_.options.event_batch_interval_us)};
};

}  // namespace tallydb::bench
