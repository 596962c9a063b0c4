#pragma once

// Bounds the memory of suspended statements; see journal/decisions/statement-admission.md.
//
// A statement belongs to two classes. If a class exceeds its share of a scarce memory, its new
// statements wait in a queue until others of that class end.
// - The statements with the same text and the same arguments, which request the same locks.
// - The statements with the same text. This class is not charged for lock waits, because a queue
//   behind them would not advance, and would delay statements that need other locks.
// A lock wait that no queue has prevented is refused if the memory is exhausted. All state belongs
// to the event loop's thread.

#include <absl/functional/function_ref.h>

#include <cstdint>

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
    uint64_t text_id = 0;           // Ignores comments, literals and parameter values.
    uint64_t call_id = 0;           // Ignores comments only.
    bool is_administrator = false;  // Shares no class with other roles or other texts.
    bool holds_locks = false;       // Never waits.
    bool ends_transaction = false;  // Never waits, and is refused only at a lock wait.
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
  // Can wait. Fails with kOutOfMemory if a class of the statement has exhausted the memory.
  Status Admit(const Request& request, WaitFunction wait);
  // Call around each lock wait, whatever the result. Fails if lock waits have exhausted the memory.
  Status BeginLockWait();
  void EndLockWait() { is_in_lock_wait_ = false; }
  // Call if the lock wait is long. Fails as BeginLockWait, but at a lower usage.
  Status AdmitLongLockWait();
  // True if the statement is queued behind one that has waited for a lock, and has not ended.
  bool IsQueuedBehindLockWaiter() const;
  // True if other statements than those of the admitted one's classes exceed the loop's share.
  bool IsBesidePileup() const;
  void EndStatement() {
    if (is_admitted_) ReleaseStatement();
  }

  // The fiber calls these around each suspension while current_statement_admission is this object.
  void RecordSuspension(int64_t stack_size_bytes);
  void RecordResumption();

 private:
  struct Membership {
    StatementClass* statement_class = nullptr;
    bool has_probe_token = false;
    MonotonicTime start_time;  // The end of the last wait in the queue.
  };

  void BeginStatement();
  void ReleaseStatement();
  void LeaveClass(Membership& membership);
  Status AdmitToClass(const Request& request, Membership& membership, WaitFunction wait);
  Status WaitInQueue(Membership& membership, WaitFunction wait);
  bool IsAboveShare(const StatementClass& statement_class) const;
  bool MustWait(const StatementClass& statement_class) const;
  bool AreLockWaitsAboveShare() const;
  bool IsFarAboveLimit() const;
  Status RefuseStatement();
  void AddSuspension(int count);
  void ReleaseStackIfNeeded() const;

  MemoryGovernor* const governor_;
  Waiter& waiter_;
  bool is_admitted_ = false;
  bool has_queued_ = false;
  bool is_in_lock_wait_ = false;
  bool has_lock_wait_ = false;
  // Both have a class, or neither has.
  Membership call_;
  Membership text_;
  int64_t initial_heap_bytes_ = 0;
  int64_t suspended_size_bytes_ = 0;
};

// Is charged for the suspensions of the running fiber, which keeps it across them. Can be null.
inline constinit thread_local StatementAdmission* current_statement_admission = nullptr;

}  // namespace tallydb
