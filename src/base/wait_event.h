#pragma once

// What a session waits for, as pg_stat_activity shows it.

#include <atomic>
#include <cstdint>

namespace tallydb {

enum class WaitEvent : uint8_t {
  kNone,
  kClientRead,
  kClientWrite,
  kDataFileRead,
  kTemporaryFile,
  kReplication,
  kCommitThrottle,
  kRestorePoint,
  kLogApply,
  kSleep,
  kStatementAdmission,
};

// Receives the waits of the running fiber, which keeps it across suspensions. Can be null.
inline constinit thread_local std::atomic<WaitEvent>* current_wait_event = nullptr;

class WaitEventScope {
 public:
  explicit WaitEventScope(WaitEvent event) {
    if (target_ != nullptr) target_->store(event, std::memory_order_relaxed);
  }
  WaitEventScope(const WaitEventScope&) = delete;
  ~WaitEventScope() {
    if (target_ != nullptr) target_->store(WaitEvent::kNone, std::memory_order_relaxed);
  }

 private:
  std::atomic<WaitEvent>* const target_ = current_wait_event;
};

}  // namespace tallydb
