#include "server/load_monitor.h"

#include <absl/strings/numbers.h>
#include <sched.h>

#include <algorithm>
#include <array>
#include <ctime>
#include <fstream>
#include <limits>
#include <numeric>
#include <string>

#include "server/machine_resources.h"

namespace tallydb {
namespace {

using Seconds = std::chrono::duration<double>;

// No multiple of the usual period of a CPU quota (100 ms), or the timer would never be late.
constexpr Duration kSampleInterval = std::chrono::milliseconds(250);
constexpr size_t kSampleCount = 9;
// Covers five periods of a CPU quota, and is shorter than the evidence for a handover.
constexpr size_t kCpuIntervalCount = 2;
// Shorter than the time to a handover, so that no later rate includes reads from before the fault.
constexpr size_t kReadRateIntervalCount = 4;
constexpr uint64_t kMinimumDiskReadBytes = 4096;
constexpr double kSaturatedCpuShare = 0.75;
constexpr double kIdleDiskBytesPerSecond = 1 << 20;
constexpr double kBusyDiskBytesPerSecond = 4 << 20;

void ReadDiskCounters(LoadSample& sample) {
  std::ifstream file("/proc/self/io");
  std::string name;
  for (uint64_t value = 0; file >> name >> value;) {
    if (name == "read_bytes:") sample.disk_read_bytes = value;
    if (name == "read_bytes:" || name == "write_bytes:")
      sample.disk_bytes = sample.disk_bytes.value_or(0) + value;
  }
}

void ReadCoreCounters(LoadSample& sample) {
  cpu_set_t cores;
  if (sched_getaffinity(0, sizeof(cores), &cores) != 0) return;
  std::ifstream file("/proc/stat");
  for (std::string name; file >> name && name.starts_with("cpu");) {
    std::array<uint64_t, 8> ticks{};  // user, nice, system, idle, iowait, irq, softirq, steal
    for (uint64_t& value : ticks) file >> value;
    file.ignore(std::numeric_limits<std::streamsize>::max(), '\n');
    if (size_t core = 0; !absl::SimpleAtoi(name.substr(3), &core) || !CPU_ISSET(core, &cores))
      continue;
    sample.total_ticks += std::reduce(ticks.begin(), ticks.end());
    sample.idle_ticks += ticks[3] + ticks[4];
    sample.stolen_ticks += ticks[7];
  }
}

LoadSample ReadLoadSample() {
  timespec cpu_time{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &cpu_time);
  LoadSample sample{.time = GetSystemMonotonicTime(),
                    .cpu_time = std::chrono::seconds(cpu_time.tv_sec) + Duration(cpu_time.tv_nsec),
                    .reads = GetDiskReadLimiter().GetReadCounts()};
  ReadDiskCounters(sample);
  ReadCoreCounters(sample);
  return sample;
}

}  // namespace

NodeLoad ComputeNodeLoad(const std::deque<LoadSample>& samples, double core_count) {
  const LoadSample& first = samples.front();
  const LoadSample& last = samples.back();
  NodeLoad load{.core_count = core_count};
  // A saturation counts soon after its start, and until the end of the samples' period.
  for (size_t index = kCpuIntervalCount; index < samples.size(); ++index) {
    const LoadSample& start = samples[index - kCpuIntervalCount];
    load.is_cpu_saturated |= samples[index].cpu_time - start.cpu_time >=
                             kSaturatedCpuShare * core_count * (samples[index].time - start.time);
  }
  for (size_t index = 1; index < samples.size(); ++index) {
    load.cpu_wait =
        std::max(load.cpu_wait, samples[index].time - samples[index - 1].time - kSampleInterval);
  }
  if (first.disk_bytes && last.disk_bytes) {
    const double bytes_per_second = static_cast<double>(*last.disk_bytes - *first.disk_bytes) /
                                    Seconds(last.time - first.time).count();
    // Random reads saturate a small volume with few bytes.
    const bool has_queued_reads = std::ranges::any_of(
        samples, [](const LoadSample& sample) { return sample.reads.running_count > 1; });
    load.is_disk_idle = bytes_per_second < kIdleDiskBytesPerSecond && !has_queued_reads;
    load.is_disk_busy = bytes_per_second >= kBusyDiskBytesPerSecond;
  }
  // The counters can decrease, as after a change of the affinity.
  if (first.total_ticks > 0 && last.total_ticks > first.total_ticks) {
    const auto compute_share = [&](uint64_t LoadSample::*ticks) {
      return std::clamp((static_cast<double>(last.*ticks) - static_cast<double>(first.*ticks)) /
                            static_cast<double>(last.total_ticks - first.total_ticks),
                        0.0, 1.0);
    };
    load.stolen_share = compute_share(&LoadSample::stolen_ticks);
    load.runnable_share = 1 - compute_share(&LoadSample::idle_ticks);
  }
  return load;
}

// The page cache can serve a read that has a permit, so the kernel's counter bounds the result.
double ComputeReadRate(const LoadSample& first, const LoadSample& last) {
  if (!first.disk_bytes || !last.disk_bytes) return 0;
  const uint64_t read_count =
      std::min(last.reads.completed_count - first.reads.completed_count,
               (last.disk_read_bytes - first.disk_read_bytes) / kMinimumDiskReadBytes);
  return static_cast<double>(read_count) / Seconds(last.time - first.time).count();
}

LoadMonitor::LoadMonitor(CommitNode& node) : node_(node) {
  executor_->Post([this] { UpdateLoad(); });
}

void LoadMonitor::UpdateLoad() {
  GetDiskReadLimiter().ExpirePermits();
  if (samples_.size() == kSampleCount) samples_.pop_front();
  samples_.push_back(ReadLoadSample());
  if (samples_.size() > 1) node_.SetLoad(ComputeNodeLoad(samples_, DetectUsableCoreCount()));
  if (samples_.size() > kReadRateIntervalCount) {
    GetDiskReadLimiter().RecordReadRate(
        ComputeReadRate(samples_[samples_.size() - 1 - kReadRateIntervalCount], samples_.back()));
  }
  executor_->PostAfter(kSampleInterval, [this] { UpdateLoad(); });
}

}  // namespace tallydb
