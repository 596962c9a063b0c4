#include "base/disk_read_limiter.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

namespace tallydb {
namespace {

constexpr Duration kTargetLatency = std::chrono::milliseconds(25);
// A log write passes through the disk's queue about six times.
constexpr Duration kSlowLogTargetLatency = std::chrono::milliseconds(4);
constexpr Duration kSlowLogPeriod = std::chrono::seconds(1);
constexpr size_t kSlowLogMinimumLimit = 4;
// A disk that needs longer for each read of a queue is slow by itself. The limit must not hide that
// from the log, whose delay causes the handover.
constexpr Duration kSlowDiskReadInterval = std::chrono::milliseconds(6);
constexpr size_t kMaximumSampleCount = 32;
constexpr size_t kGrowthDivisor = 8;

}  // namespace

void ReadLimitController::RecordRead(MonotonicTime now, Duration latency, size_t running_count,
                                     bool has_waiters) {
  if (now - latency < decision_time_) return;
  total_latency_ += latency;
  if (++read_count_ < std::min(limit_, kMaximumSampleCount)) return;
  const bool protects_log =
      now < slow_log_end_time_ &&
      total_latency_ < kSlowDiskReadInterval *
                           static_cast<int64_t>(read_count_ * std::max(limit_, running_count));
  const double ratio = (protects_log ? kSlowLogTargetLatency : kTargetLatency) *
                       static_cast<double>(read_count_) / std::max(total_latency_, Duration(1));
  if (ratio < 1) {
    limit_ = static_cast<size_t>(static_cast<double>(std::min(limit_, running_count)) * ratio);
    const auto peak_rate_limit = static_cast<size_t>(
        peak_reads_per_second_ * std::chrono::duration<double>(kSlowLogTargetLatency).count());
    limit_ = std::max(limit_, protects_log
                                  ? std::clamp(peak_rate_limit, kSlowLogMinimumLimit, kDefaultLimit)
                                  : kDefaultLimit);
  } else if (has_waiters) {
    limit_ += limit_ / kGrowthDivisor + 1;
  }
  decision_time_ = now;
  read_count_ = 0;
  total_latency_ = {};
}

void ReadLimitController::ProtectLog(MonotonicTime now) {
  slow_log_end_time_ = now + kSlowLogPeriod;
}

void ReadLimitController::RecordReadRate(double reads_per_second) {
  peak_reads_per_second_ = std::max(peak_reads_per_second_, reads_per_second);
}

DiskReadLimiter::Permit::Permit(DiskReadLimiter& limiter) : limiter_(limiter) {
  std::unique_lock lock(limiter.mutex_);
  if (limiter.is_saturated_) {
    Request request;
    limiter.requests_.push_back(&request);
    lock.unlock();
    request.grant.Wait();
    generation_ = request.generation;
  } else {
    generation_ = limiter.generation_;
    ++limiter.running_counts_[generation_ % 2];
    limiter.GrantRequestsAndUnlock(lock);
  }
  start_time_ = GetSystemMonotonicTime();
}

DiskReadLimiter::Permit::~Permit() {
  const MonotonicTime now = GetSystemMonotonicTime();
  std::unique_lock lock(limiter_.mutex_);
  limiter_.controller_.RecordRead(now, now - start_time_, limiter_.GetRunningCount(),
                                  !limiter_.requests_.empty());
  ++limiter_.completed_read_count_;
  if (generation_ + 1 >= limiter_.generation_) --limiter_.running_counts_[generation_ % 2];
  limiter_.GrantRequestsAndUnlock(lock);
}

void DiskReadLimiter::ExpirePermits() {
  std::unique_lock lock(mutex_);
  running_counts_[++generation_ % 2] = 0;
  GrantRequestsAndUnlock(lock);
}

void DiskReadLimiter::GrantRequestsAndUnlock(std::unique_lock<std::mutex>& lock) {
  absl::InlinedVector<Request*, 4> granted_requests;
  for (; GetRunningCount() < controller_.GetLimit() && !requests_.empty(); requests_.pop_front()) {
    ++running_counts_[generation_ % 2];
    requests_.front()->generation = generation_;
    granted_requests.push_back(requests_.front());
  }
  is_saturated_.store(GetRunningCount() >= controller_.GetLimit(), std::memory_order_relaxed);
  lock.unlock();
  for (Request* request : granted_requests) request->grant.Signal();
}

DiskReadLimiter::ReadCounts DiskReadLimiter::GetReadCounts() {
  const std::lock_guard lock(mutex_);
  return {completed_read_count_, GetRunningCount()};
}

void DiskReadLimiter::ProtectLog() {
  const std::lock_guard lock(mutex_);
  controller_.ProtectLog(GetSystemMonotonicTime());
}

void DiskReadLimiter::RecordReadRate(double reads_per_second) {
  const std::lock_guard lock(mutex_);
  controller_.RecordReadRate(reads_per_second);
}

void DiskReadLimiter::ResetPeakReadRate() {
  const std::lock_guard lock(mutex_);
  controller_.ResetPeakReadRate();
}

// Never destroyed, because detached threads can use it.
DiskReadLimiter& GetDiskReadLimiter() {
  static auto* const limiter = new DiskReadLimiter();
  return *limiter;
}

}  // namespace tallydb
