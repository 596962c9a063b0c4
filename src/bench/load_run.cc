#include "bench/load_run.h"

#include <algorithm>
#include <ctime>
#include <deque>
#include <thread>

#include "bench/worker.h"

namespace tallydb::bench {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPollInterval = 10ms;

class LoadRun {
 public:
  LoadRun(RunContext& context, const std::atomic<bool>& is_interrupted, BenchmarkReport& report)
      : context_(context),
        options_(context.options),
        is_interrupted_(is_interrupted),
        report_(report) {}

  Status Run(int64_t merchant_count) {
    CreateWorkers(merchant_count);
    WaitForWorkers(&Worker::IsConnected, "not every connection was accepted");
    for (Worker& worker : workers_) worker.Start();
    const MonotonicTime start_time = GetSystemMonotonicTime();
    SleepUntil(start_time + ConvertSecondsToDuration(options_.warmup_seconds));
    CollectInterval(start_time, report_.total);
    Measure();

    const MonotonicTime end_time = GetSystemMonotonicTime();
    context_.is_stopping = true;
    WaitForWorkers(&Worker::IsFinished, "the outcome of some transfers is still unknown");
    while (!AreAllWorkers(&Worker::IsFinished)) SleepFor(kPollInterval);
    for (Worker& worker : workers_) worker.DrainStatistics(report_.measured);
    // Without the backlog, a stall at the end would count only once for each connection.
    LatencyHistogram latencies = report_.measured.commit_latency;
    for (const Worker& worker : workers_) worker.RecordBacklog(end_time, latencies);
    report_.summary.SetLatencies(latencies);
    report_.total.Merge(report_.measured);
    RETURN_IF_ERROR(context_.history.Flush());
    return context_.GetStatus();
  }

 private:
  using WorkerCondition = bool (Worker::*)() const;

  void CreateWorkers(int64_t merchant_count) {
    const int default_thread_count =
        std::max(static_cast<int>(std::thread::hardware_concurrency()) / 3, 1);
    const int thread_count =
        std::min(options_.thread_count > 0 ? options_.thread_count : default_thread_count,
                 options_.connection_count);
    std::random_device entropy;
    for (int index = 0; index < thread_count; ++index) {
      const uint64_t seed = uint64_t{entropy()} << 32 | entropy();
      workers_.emplace_back(
          context_,
          TransferGenerator(context_.workload, report_.account_count, merchant_count, seed),
          (options_.connection_count + index) / thread_count);
    }
  }

  bool AreAllWorkers(WorkerCondition condition) const {
    return std::ranges::all_of(workers_, condition);
  }

  // Aborts the run with `failure` if `condition` does not hold within the failover timeout.
  void WaitForWorkers(WorkerCondition condition, std::string_view failure) {
    const MonotonicTime deadline =
        GetSystemMonotonicTime() + ConvertSecondsToDuration(options_.failover_timeout_seconds);
    for (; !context_.IsAborted() && !AreAllWorkers(condition); SleepFor(kPollInterval)) {
      if (GetSystemMonotonicTime() > deadline) {
        context_.Abort(MakeError(StatusCode::kConnectionFailure, "after {} s, {}",
                                 options_.failover_timeout_seconds, failure));
      }
    }
  }

  bool IsEndingEarly() const { return is_interrupted_ || context_.IsAborted(); }

  void SleepUntil(MonotonicTime time) const {
    for (Duration remaining;
         !IsEndingEarly() && (remaining = time - GetSystemMonotonicTime()) > 0s;) {
      SleepFor(std::min(remaining, kPollInterval));
    }
  }

  // Summarizes the time since `start_time`, and adds its statistics to `total`.
  IntervalSummary CollectInterval(MonotonicTime start_time, Statistics& total) {
    Statistics statistics;
    for (Worker& worker : workers_) worker.DrainStatistics(statistics);
    total.Merge(statistics);
    IntervalSummary interval{
        .commits_per_second = static_cast<double>(statistics.commit_latency.GetCount()) /
                              ConvertToSeconds(GetSystemMonotonicTime() - start_time),
        .replica_lag_ms = 1000 * ConvertToSeconds(context_.monitor.TakeMaximumLag()),
        .longest_commit_gap_ms = 1000 * ConvertToSeconds(context_.TakeLongestCommitGap())};
    interval.SetLatencies(statistics.commit_latency);
    return interval;
  }

  void Measure() {
    const std::clock_t start_cpu_time = std::clock();
    const MonotonicTime start_time = GetSystemMonotonicTime();
    const MonotonicTime end_time = start_time + ConvertSecondsToDuration(options_.duration_seconds);
    IntervalSummary& summary = report_.summary;
    for (MonotonicTime time = start_time; time < end_time && !IsEndingEarly();) {
      const double next_seconds =
          options_.progress_interval_seconds * static_cast<double>(report_.intervals.size() + 1);
      SleepUntil(std::min(end_time, start_time + ConvertSecondsToDuration(next_seconds)));
      IntervalSummary interval = CollectInterval(time, report_.measured);
      time = GetSystemMonotonicTime();
      summary.end_seconds = interval.end_seconds = ConvertToSeconds(time - start_time);
      summary.replica_lag_ms = std::max(summary.replica_lag_ms, interval.replica_lag_ms);
      summary.longest_commit_gap_ms =
          std::max(summary.longest_commit_gap_ms, interval.longest_commit_gap_ms);
      fmt::print(stderr, "{:6.1f} s: {}\n", interval.end_seconds, interval.ToString());
      report_.intervals.push_back(interval);
    }
    const auto commit_count = static_cast<double>(report_.measured.commit_latency.GetCount());
    if (commit_count == 0) return;
    summary.commits_per_second = commit_count / summary.end_seconds;
    report_.client_cpu_us_per_commit =
        1e6 * static_cast<double>(std::clock() - start_cpu_time) / CLOCKS_PER_SEC / commit_count;
  }

  RunContext& context_;
  const BenchmarkOptions& options_;
  const std::atomic<bool>& is_interrupted_;
  BenchmarkReport& report_;
  std::deque<Worker> workers_;
};

}  // namespace

Status RunLoad(RunContext& context, int64_t merchant_count, const std::atomic<bool>& is_interrupted,
               BenchmarkReport& report) {
  return LoadRun(context, is_interrupted, report).Run(merchant_count);
}

}  // namespace tallydb::bench
