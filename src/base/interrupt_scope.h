#pragma once

// Lets code that does not know its statement, such as the analyzer or an engine cursor, observe the
// statement's cancellation, timeout and memory admission. The state belongs to the running fiber,
// and follows it into RunBlocking. Every check can suspend the fiber.

#include <cstdint>
#include <utility>

#include "base/fiber_memory.h"
#include "base/status.h"

namespace tallydb {

class InterruptSource {
 public:
  // Does not consume a cancellation, so a caller that discards the error does not lose it.
  virtual Status PollInterrupts() = 0;

 protected:
  ~InterruptSource() = default;
};

struct FiberInterruptState {
  InterruptSource* source = nullptr;
  Status* scope_error = nullptr;  // Of the innermost InterruptScope.
  uint32_t check_count = 0;
};

inline constinit thread_local FiberInterruptState fiber_interrupt_state;

// Enables CheckScopedInterrupts. Code inside the scope may treat any error as "no match" and
// continue, so the owner must discard the scope's result unless GetError returns OK.
class InterruptScope {
 public:
  InterruptScope() : outer_error_(std::exchange(fiber_interrupt_state.scope_error, &error_)) {}
  InterruptScope(const InterruptScope&) = delete;
  ~InterruptScope() {
    fiber_interrupt_state.scope_error = outer_error_;
    if (outer_error_ != nullptr && outer_error_->IsOk()) *outer_error_ = std::move(error_);
  }

  // Returns the first error of a check inside this scope.
  Status GetError() const { return error_; }

 private:
  mutable Status error_;  // Set through fiber_interrupt_state.
  Status* const outer_error_;
};

// Checks with or without a scope.
inline Status CheckFiberInterruptsNow() {
  const FiberInterruptState state = fiber_interrupt_state;
  if (state.source == nullptr) return {};
  if (state.scope_error == nullptr) return state.source->PollInterrupts();
  if (state.scope_error->IsOk()) *state.scope_error = state.source->PollInterrupts();
  return *state.scope_error;
}

// Only every 64th call, or one after large allocations, checks.
inline Status CheckFiberInterrupts() {
  if (++fiber_interrupt_state.check_count % 64 != 0 && !IsMemoryCheckDue()) return {};
  return CheckFiberInterruptsNow();
}

inline bool HasInterruptScope() { return fiber_interrupt_state.scope_error != nullptr; }

// Never fails or suspends outside an InterruptScope.
inline Status CheckScopedInterrupts() {
  if (!HasInterruptScope()) return {};
  const Status& error = *fiber_interrupt_state.scope_error;
  return error.IsOk() ? CheckFiberInterrupts() : error;
}

}  // namespace tallydb
