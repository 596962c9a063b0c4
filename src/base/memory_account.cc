#include "base/memory_account.h"

#include <algorithm>
#include <atomic>
#include <utility>

#include "base/memory_governor.h"
#include "base/statement_admission.h"

namespace tallydb {
namespace {

constexpr Duration kMemoryPollInterval = std::chrono::milliseconds(5);
// A waiter is refused after this many exhausted adjustments, even if others were refused for each.
constexpr uint64_t kMaximumExhaustionCount = 100;
constexpr int64_t kRowCopyCount = 8;

// Lets a new session prepare its usual statements while others have exhausted the memory.
constexpr int64_t kSmallObjectReserveBytes = 8 << 20;
constexpr size_t kMaximumSmallObjectCount = 32;
constexpr int64_t kUncountedObjectSizeBytes = 2 << 10;

std::atomic<int64_t> oversized_row_bytes = 0;

}  // namespace

size_t MemoryAccount::GetOversizedRowMemoryBytes() { return kRowCopyCount * oversized_row_bytes; }

void MemoryAccount::SetMaximumRowSize(int64_t size_bytes) {
  if (governor_ == nullptr) return;
  const int64_t old_size_bytes = std::exchange(maximum_row_size_bytes_, size_bytes);
  if (old_size_bytes > governor_->row_size_limit_bytes_) oversized_row_bytes -= old_size_bytes;
  if (size_bytes > governor_->row_size_limit_bytes_) oversized_row_bytes += size_bytes;
}

Status MemoryAccount::CheckWideRowSize(size_t size_bytes) const {
  if (governor_ == nullptr || std::cmp_less_equal(size_bytes, governor_->row_size_limit_bytes_))
    return {};
  // Only a row that is stored above the limit can grow, so that no series of writes passes it.
  if (maximum_row_size_bytes_ > governor_->row_size_limit_bytes_ &&
      std::cmp_less_equal(size_bytes - kWideRowSizeBytes, maximum_row_size_bytes_))
    return {};
  return MakeError(StatusCode::kProgramLimitExceeded,
                   "row of {} bytes exceeds the limit of {} for the memory of this machine",
                   size_bytes, governor_->row_size_limit_bytes_)
      .WithHint("Set memory_budget_mb or max_message_size_mb to remove this limit.");
}

void MemoryAccount::SetCharge(int64_t size_bytes) {
  size_bytes = std::max<int64_t>(size_bytes, 0) / kStepBytes * kStepBytes;
  if (size_bytes == charged_bytes_) return;
  if (size_bytes == 0) --governor_->charged_account_count_;
  if (charged_bytes_ == 0) ++governor_->charged_account_count_;
  governor_->charged_bytes_ += size_bytes - std::exchange(charged_bytes_, size_bytes);
}

Status MemoryAccount::AdmitGrowth(SleepFunction sleep) {
  const int64_t admitted_bytes = charged_bytes_;
  SetCharge(GetSizeBytes());
  if (charged_bytes_ <= admitted_bytes) return {};
  governor_->RecordGrowth(charged_bytes_ - admitted_bytes);
  const auto is_within_guarantee = [&] {
    // The many accounts of a pile-up leave an equal share too small for the query that examines it.
    if (current_statement_admission != nullptr && current_statement_admission->IsBesidePileup() &&
        charged_bytes_ <= governor_->guaranteed_bytes_ / 4 &&
        !governor_->IsAboveLimit(governor_->guaranteed_bytes_))
      return true;
    return std::min(governor_->charged_bytes_.load(),
                    charged_bytes_ * governor_->charged_account_count_) <=
           governor_->guaranteed_bytes_ + kRowCopyCount * maximum_row_size_bytes_;
  };
  Status status = WaitForMemory(is_within_guarantee, sleep);
  // Otherwise a client that catches the error would gain a step with each one.
  if (!status.IsOk()) SetCharge(admitted_bytes);
  return status;
}

Status MemoryAccount::AdmitObject(size_t held_count, SleepFunction sleep) {
  if (!is_measuring_) return {};
  const int64_t end_bytes = GetSizeBytes();
  const int64_t size_bytes = std::max<int64_t>(
      end_bytes - std::exchange(last_object_end_bytes_, end_bytes) - kUncountedObjectSizeBytes, 0);
  if (size_bytes > 0) governor_->RecordGrowth(size_bytes);
  const auto try_use_reserve = [&] {
    if (held_count >= kMaximumSmallObjectCount || size_bytes > 4 * kStepBytes) return false;
    if (size_bytes > 0 && governor_->reserve_usage_bytes_ >= kSmallObjectReserveBytes) return false;
    governor_->reserve_usage_bytes_ += size_bytes;
    return true;
  };
  return WaitForMemory(try_use_reserve, sleep);
}

Status MemoryAccount::WaitForMemory(absl::FunctionRef<bool()> is_exempt, SleepFunction sleep) {
  MemoryGovernor& governor = *governor_;
  if (!governor.IsAboveLimit()) return {};
  const uint64_t initial_count = governor.exhaustion_count_;
  while (governor.IsAboveLimit() && !is_exempt()) {
    const uint64_t count = governor.exhaustion_count_;
    if (count > initial_count && (governor.refused_exhaustion_count_.exchange(count) != count ||
                                  count > initial_count + kMaximumExhaustionCount)) {
      return governor.RecordRefusal().WithDetail(
          fmt::format("This transaction holds {} KiB, and all open ones {} KiB.",
                      charged_bytes_ >> 10, governor.charged_bytes_ >> 10));
    }
    governor.RequestAdjustment();
    RETURN_IF_ERROR(sleep(kMemoryPollInterval));
  }
  return {};
}

}  // namespace tallydb
