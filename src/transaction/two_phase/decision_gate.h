#pragma once

#include <absl/functional/function_ref.h>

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

  // From its return, no commit is sequenced until EndHold or `expiry`. `attempt_id` is not zero.
  // Fails with kObjectInUse during another hold. Blocks briefly.
  Status BeginHold(uint64_t attempt_id, MonotonicTime now, MonotonicTime expiry);
  // Returns whether the hold has lasted until this call.
  bool EndHold(uint64_t attempt_id);

 private:
  bool TryEnter(const Clock& clock);

  Mutex mutex_;
  uint64_t attempt_id_ ABSL_GUARDED_BY(mutex_) = 0;  // Zero without a hold.
  MonotonicTime expiry_ ABSL_GUARDED_BY(mutex_);
  size_t sequencing_count_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace tallydb
