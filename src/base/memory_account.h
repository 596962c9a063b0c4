#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <utility>

#include "base/clock.h"
#include "base/fiber_memory.h"
#include "base/status.h"

namespace tallydb {

class MemoryGovernor;

// The memory that one session has allocated, and not freed, since it was last idle outside a
// transaction. It includes the cache entries that the session has added, so it only selects whom
// to refuse; the governor's measurement decides whether anyone is refused. Not thread-safe.
class MemoryAccount {
 public:
  // Suspends for the duration. Its error, such as a cancellation, ends the admission.
  using SleepFunction = absl::FunctionRef<Status(Duration)>;

  // A smaller account is never refused, and touches no shared counter.
  static constexpr int64_t kStepBytes = 64 << 10;

  static constexpr size_t kWideRowSizeBytes = 1 << 20;

  // Without a `governor`, everything is admitted.
  explicit MemoryAccount(MemoryGovernor* governor) : governor_(governor) {}
  MemoryAccount(const MemoryAccount&) = delete;
  ~MemoryAccount() { Reset(); }

  // Between these calls, the calling fiber works for the session.
  void StartMeasuring() {
    is_measuring_ = governor_ != nullptr;
    heap_bytes_ -= GetFiberHeapBytes();
  }
  void StopMeasuring() {
    is_measuring_ = false;
    heap_bytes_ += GetFiberHeapBytes();
    if (charged_bytes_ > 0 && heap_bytes_ < charged_bytes_) SetCharge(heap_bytes_);
  }
  // Call after StopMeasuring.
  void Reset() {
    heap_bytes_ = last_object_end_bytes_ = 0;
    if (maximum_row_size_bytes_ > 0) SetMaximumRowSize(0);
    if (charged_bytes_ > 0) SetCharge(0);
  }

  // For a step whose memory no longer grows, and whose refusal would waste its work.
  void SetExempt(bool is_exempt) { is_exempt_ = is_exempt; }

  // Extends the guarantee by the copies of the widest row, so that any stored row can be read.
  void RecordRowSize(size_t size_bytes) {
    if (size_bytes >= kWideRowSizeBytes && std::cmp_greater(size_bytes, maximum_row_size_bytes_))
      SetMaximumRowSize(static_cast<int64_t>(size_bytes));
  }
  // Call before RecordRowSize for a written row. Fails with kProgramLimitExceeded if it exceeds
  // the governor's row size limit, unless a recorded row does too and is at most 1 MiB narrower.
  Status AdmitRowWrite(size_t size_bytes) const {
    return size_bytes < kWideRowSizeBytes ? Status() : CheckWideRowSize(size_bytes);
  }
  // The memory for the copies of the rows above that limit that all open transactions have read.
  static size_t GetOversizedRowMemoryBytes();

  bool IsCharged() const { return charged_bytes_ > 0; }
  bool NeedsAdmission() const {
    return is_measuring_ && (charged_bytes_ > 0 || GetSizeBytes() >= kStepBytes) && !is_exempt_;
  }

  // AdmitGrowth and AdmitObject can wait for the eviction of caches, and fail with kOutOfMemory.

  // Admits what the account holds now. Requires NeedsAdmission.
  Status AdmitGrowth(SleepFunction sleep);
  // Admits an object that can outlive the transaction, beside `held_count` others of its kind.
  // With SIZE_MAX, it cannot use the reserve for the first small objects of a session.
  Status AdmitObject(size_t held_count, SleepFunction sleep);

 private:
  int64_t GetSizeBytes() const {
    return heap_bytes_ + GetFiberHeapBytes() + thread_memory_counters.deep_stack_bytes;
  }
  void SetCharge(int64_t size_bytes);
  void SetMaximumRowSize(int64_t size_bytes);
  Status CheckWideRowSize(size_t size_bytes) const;
  Status WaitForMemory(absl::FunctionRef<bool()> is_exempt, SleepFunction sleep);

  MemoryGovernor* const governor_;
  bool is_measuring_ = false;
  bool is_exempt_ = false;
  int64_t heap_bytes_ = 0;     // While it is measured, less GetFiberHeapBytes.
  int64_t charged_bytes_ = 0;  // The multiple of kStepBytes that the governor knows.
  int64_t last_object_end_bytes_ = 0;
  int64_t maximum_row_size_bytes_ = 0;
};

}  // namespace tallydb
