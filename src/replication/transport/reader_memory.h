#pragma once

#include <atomic>
#include <memory>
#include <utility>

#include "base/status.h"

namespace tallydb {

// The memory of all connections that have reader credentials. Thread-safe.
struct ReaderMemoryBudget {
  const size_t limit_bytes;
  std::atomic<size_t> used_bytes = 0;
};

// A part of a ReaderMemoryBudget, which the destructor releases. Not thread-safe.
class ReaderMemoryCharge {
 public:
  ReaderMemoryCharge() = default;
  // A null `budget` has no limit.
  explicit ReaderMemoryCharge(std::shared_ptr<ReaderMemoryBudget> budget)
      : budget_(std::move(budget)) {}
  ReaderMemoryCharge(ReaderMemoryCharge&& other) noexcept { *this = std::move(other); }
  ReaderMemoryCharge& operator=(ReaderMemoryCharge&& other) noexcept {
    std::swap(budget_, other.budget_);
    std::swap(size_bytes_, other.size_bytes_);
    return *this;
  }
  ~ReaderMemoryCharge() {
    if (budget_) budget_->used_bytes -= size_bytes_;
  }

  // Fails, without a change, if an increase exceeds the limit.
  Status SetSize(size_t size_bytes) {
    if (!budget_) return MakeOkStatus();
    if (size_bytes <= size_bytes_) {
      budget_->used_bytes -= size_bytes_ - size_bytes;
    } else if (const size_t added_bytes = size_bytes - size_bytes_;
               budget_->used_bytes.fetch_add(added_bytes) + added_bytes > budget_->limit_bytes) {
      budget_->used_bytes -= added_bytes;
      return MakeError(StatusCode::kOutOfMemory,
                       "the connections of readers exceed their memory limit of {} bytes",
                       budget_->limit_bytes);
    }
    size_bytes_ = size_bytes;
    return MakeOkStatus();
  }

 private:
  std::shared_ptr<ReaderMemoryBudget> budget_;
  size_t size_bytes_ = 0;
};

}  // namespace tallydb
