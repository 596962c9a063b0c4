#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstdint>

#include "base/clock.h"
#include "base/mutex.h"
#include "transaction/statement_waiter.h"

namespace tallydb {

// Holds back COMMIT PREPARED during one epoch, for a restore point of several groups. Thread-safe.
class DecisionGate {
 public:
  // Waits for the end of a hold, and then calls `sequence`.
  Result<LogIndex> SequenceCommit(const Clock& clock, StatementWaiter& waiter,
                                  absl::FunctionRef<Result<LogIndex>()> sequence);

  // From its return, no commit passes the gate until EndHold or `expiry`. One that has passed is
  // harmless: all its branches were prepared before. `attempt_id` is not zero. Fails with
  // kObjectInUse during another hold.
  Status BeginHold(uint64_t attempt_id, MonotonicTime now, MonotonicTime expiry);
  // Returns whether the hold has lasted until this call.
  bool EndHold(uint64_t attempt_id);

 private:
  bool TryEnter(const Clock& clock);

  Mutex mutex_;
  std::atomic<uint64_t> attempt_id_ = 0;  // Zero without a hold. Written with mutex_.
  MonotonicTime expiry_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace tallydb
