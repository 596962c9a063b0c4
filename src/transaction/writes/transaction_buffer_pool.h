#pragma once

#include <array>
#include <memory>
#include <mutex>
#include <vector>

#include "base/adaptive_mutex.h"
#include "base/thread_index.h"
#include "transaction/writes/transaction_buffers.h"

namespace tallydb {

// The cleared TransactionBuffers of one node. A thread reuses those that it has added last, which
// are still in its CPU cache (journal/decisions/point-statements.md). Thread-safe.
class TransactionBufferPool {
 public:
  // Returns null if the calling thread has none.
  std::unique_ptr<TransactionBuffers> TakeBuffers() {
    Stripe& stripe = GetCurrentStripe();
    const std::lock_guard lock(stripe.mutex);
    if (stripe.idle_buffers.empty()) return nullptr;
    std::unique_ptr<TransactionBuffers> buffers = std::move(stripe.idle_buffers.back());
    stripe.idle_buffers.pop_back();
    return buffers;
  }

  void AddBuffers(std::unique_ptr<TransactionBuffers> buffers) {
    Stripe& stripe = GetCurrentStripe();
    const std::lock_guard lock(stripe.mutex);
    if (stripe.idle_buffers.size() < kMaximumIdleCount)
      stripe.idle_buffers.push_back(std::move(buffers));
  }

 private:
  static constexpr size_t kMaximumIdleCount = 64;

  struct alignas(64) Stripe {
    AdaptiveMutex mutex;
    std::vector<std::unique_ptr<TransactionBuffers>> idle_buffers;
  };

  Stripe& GetCurrentStripe() { return stripes_[GetThreadIndex() % stripes_.size()]; }

  std::array<Stripe, 64> stripes_;
};

}  // namespace tallydb
