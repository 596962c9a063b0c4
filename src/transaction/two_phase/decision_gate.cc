#include "transaction/two_phase/decision_gate.h"

#include "base/wait_event.h"

namespace tallydb {
namespace {

constexpr Duration kHoldPollInterval = std::chrono::milliseconds(2);

}  // namespace

Result<LogIndex> DecisionGate::SequenceCommit(const Clock& clock, StatementWaiter& waiter,
                                              absl::FunctionRef<Result<LogIndex>()> sequence) {
  while (!TryEnter(clock)) {
    const WaitEventScope wait_event(WaitEvent::kRestorePoint);
    RETURN_IF_ERROR(
        waiter.WaitUntil([] { return false; }, clock.GetMonotonicTime() + kHoldPollInterval));
  }
  return sequence();
}

// The commit that passes an expired hold ends it, so the result of EndHold depends on no clock.
bool DecisionGate::TryEnter(const Clock& clock) {
  if (attempt_id_ == 0) return true;
  const MutexLock lock(mutex_);
  if (attempt_id_ != 0 && clock.GetMonotonicTime() < expiry_) return false;
  attempt_id_ = 0;
  return true;
}

Status DecisionGate::BeginHold(uint64_t attempt_id, MonotonicTime now, MonotonicTime expiry) {
  const MutexLock lock(mutex_);
  if (attempt_id_ != 0 && now < expiry_) {
    return MakeError(StatusCode::kObjectInUse, "another restore point is being created");
  }
  attempt_id_ = attempt_id;
  expiry_ = expiry;
  return {};
}

bool DecisionGate::EndHold(uint64_t attempt_id) {
  const MutexLock lock(mutex_);
  if (attempt_id_ != attempt_id) return false;
  attempt_id_ = 0;
  return true;
}

}  // namespace tallydb
