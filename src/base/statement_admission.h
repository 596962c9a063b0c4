#pragma once

// Bounds the memory of suspended statements; see journal/decisions/statement-admission.md.
//
// Statements with the same text form a class. If the suspended statements of an event loop exceed
// their share of a scarce memory, a new statement of a large class waits in a queue until others of
// that class end. All state belongs to the loop's thread.

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>
#include <string_view>

#include "base/clock.h"
#include "base/fiber.h"
#include "base/status.h"

namespace tallydb {

class MemoryGovernor;
struct StatementClass;

// The admission of one session's current statement. Not thread-safe.
class StatementAdmission {
 public:
  struct Request {
    std::string_view text;
    bool is_superuser = false;  // Shares no class with other roles.
    bool holds_locks = false;   // Never waits.
  };
  // Suspends until `is_done`, which it tests after each signal, or `end_time`. Its error, such as a
  // cancellation, ends the admission.
  using WaitFunction =
      absl::FunctionRef<Status(absl::FunctionRef<bool()> is_done, MonotonicTime end_time)>;

  // Without a `governor`, and outside a fiber, everything is admitted. The WaitFunction waits on
  // `waiter`.
  StatementAdmission(MemoryGovernor* governor, Waiter& waiter)
      : governor_(governor), waiter_(waiter) {}
  StatementAdmission(const StatementAdmission&) = delete;
  ~StatementAdmission() { EndStatement(); }

  // Ends the previous statement. Returns true if the next one is admitted without a call of Admit.
  bool TryAdmitUnclassified();
  // Can wait. Fails with kOutOfMemory if the class has exhausted the memory without waiting.
  Status Admit(const Request& request, WaitFunction wait);
  // Call before a long lock wait of the admitted statement. Fails as Admit, but at a lower usage.
  Status AdmitLockWait();
  // True if a statement of the same class has called AdmitLockWait, and has not ended.
  bool HasLockWaiterInClass() const;
  // True if other classes than that of the admitted statement exceed the share of the event loop.
  bool IsBesidePileup() const;
  void EndStatement() {
    if (is_admitted_) ReleaseStatement();
  }

  // The fiber calls these around each suspension while current_statement_admission is this object.
  void RecordSuspension(int64_t stack_size_bytes);
  void RecordResumption();

 private:
  friend struct StatementClass;

  void BeginStatement();
  void ReleaseStatement();
  bool IsClassAboveShare() const;
  bool MustWait() const;
  Status WaitInQueue(WaitFunction wait);
  void ReleaseStackIfNeeded() const;

  MemoryGovernor* const governor_;
  Waiter& waiter_;
  bool is_admitted_ = false;
  bool has_queued_ = false;
  bool has_lock_wait_ = false;
  bool has_probe_token_ = false;
  StatementClass* class_ = nullptr;
  int64_t initial_heap_bytes_ = 0;
  int64_t suspended_size_bytes_ = 0;
};

// Is charged for the suspensions of the running fiber, which keeps it across them. Can be null.
inline constinit thread_local StatementAdmission* current_statement_admission = nullptr;

}  // namespace tallydb
