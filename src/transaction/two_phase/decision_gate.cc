#include "transaction/two_phase/decision_gate.h"

#include "base/fiber.h"
#include "base/wait_event.h"

namespace tallydb {
namespace {

constexpr Duration kHoldPollInterval = std::chrono::milliseconds(2);
constexpr Duration kSequencingPollInterval = std::chrono::microseconds(50);

}  // namespace

Result<LogIndex> DecisionGate::SequenceCommit(const Clock& clock, StatementWaiter& waiter,
                                              absl::FunctionRef<Result<LogIndex>()> sequence) {
  while (!TryEnter(clock)) {
    const WaitEventScope wait_event(WaitEvent::kRestorePoint);
    RETURN_IF_ERROR(
        waiter.WaitUntil([] { return false; }, clock.GetMonotonicTime() + kHoldPollInterval));
  }
  Result<LogIndex> index = sequence();
  const MutexLock lock(mutex_);
  --sequencing_count_;
  return index;
}

// The commit that passes an expired hold ends it, so the result of EndHold depends on no clock.
bool DecisionGate::TryEnter(const Clock& clock) {
  const MutexLock lock(mutex_);
  if (attempt_id_ != 0 && clock.GetMonotonicTime() < expiry_) return false;
  attempt_id_ = 0;
  ++sequencing_count_;
  return true;
}

Status DecisionGate::BeginHold(uint64_t attempt_id, MonotonicTime now, MonotonicTime expiry) {
  {
    const MutexLock lock(mutex_);
    if (attempt_id_ != 0 && now < expiry_) {
      return MakeError(StatusCode::kObjectInUse, "another restore point is being created");
    }
    attempt_id_ = attempt_id;
    expiry_ = expiry;
  }
  for (;; SleepFor(kSequencingPollInterval)) {
    const MutexLock lock(mutex_);
    if (sequencing_count_ == 0) return {};
  }
}

bool DecisionGate::EndHold(uint64_t attempt_id) {
  const MutexLock lock(mutex_);
  if (attempt_id_ != attempt_id) return false;
  attempt_id_ = 0;
  return true;
}

}  // namespace tallydb
