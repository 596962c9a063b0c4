#pragma once

#include <atomic>
#include <mutex>

#include "base/status.h"

namespace tallydb::rocks {

// Keeps the first error of an engine. Thread-safe.
class ErrorLatch {
 public:
  // Records `status` if it is the first error, and returns the first error or OK.
  Status Update(Status status) {
    if (!status.IsOk()) [[unlikely]] {
      std::call_once(once_, [&] {
        error_ = std::move(status);
        has_error_.store(true, std::memory_order_release);
      });
    }
    return GetStatus();
  }

  bool HasError() const { return has_error_.load(std::memory_order_acquire); }
  Status GetStatus() const { return HasError() ? error_ : MakeOkStatus(); }

 private:
  std::once_flag once_;
  std::atomic<bool> has_error_ = false;
  Status error_;
};

}  // namespace tallydb::rocks
