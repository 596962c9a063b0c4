#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <string_view>

#include "base/fiber_memory.h"
#include "base/ids.h"
#include "base/statement_admission.h"
#include "base/status.h"
#include "transaction/types.h"

namespace tallydb {

class TransactionConnection;

// Ends the waits and loops of one statement at its deadline, at an interrupt of its connection or
// at a step-down.
class StatementWaiter {
 public:
  explicit StatementWaiter(TransactionConnection& connection, const StatementOptions& options = {})
      : connection_(connection), options_(options) {}

  const StatementOptions& GetOptions() const { return options_; }
  void SetOptions(const StatementOptions& options) { options_ = options; }

  // Only every 64th call, or one after large allocations, checks. It also yields the fiber if its
  // time slice has expired.
  Status CheckInterrupts() {
    return ++call_count_ % 64 != 0 && !IsMemoryCheckDue() ? Status() : CheckInterruptsNow();
  }
  Status CheckInterruptsNow();
  // As CheckInterruptsNow, but leaves a cancellation pending and ignores a step-down.
  Status PollInterrupts();
  // Suspends until `is_done`, which is tested after each signal of the connection, or `end_time`.
  Status WaitUntil(absl::FunctionRef<bool()> is_done, MonotonicTime end_time = kNoDeadline);
  // Suspends until this node has published `index`, in any role.
  Status WaitForIndex(LogIndex index);
  Status Sleep(Duration duration);

  // See StatementAdmission::Admit. The lock timeout ends a wait behind lock waiters.
  Status AdmitStatement(const StatementAdmission::Request& request);
  StatementAdmission& GetStatementAdmission();
  // See MemoryAccount. CheckInterrupts includes AdmitMemoryGrowth.
  Status AdmitMemoryGrowth();
  Status AdmitRetainedObject(size_t held_count);
  void RecordRowSize(size_t size_bytes) {
    if (size_bytes >= 1 << 20) [[unlikely]] {
      RecordWideRowSize(size_bytes);
    }
  }

 private:
  Status CheckNotCanceled();
  Status CheckDeadline() const;
  void RecordWideRowSize(size_t size_bytes);

  TransactionConnection& connection_;
  StatementOptions options_;
  uint32_t call_count_ = 0;
};

}  // namespace tallydb
