#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/fiber.h"
#include "base/mutex.h"
#include "base/status.h"
#include "transaction/types.h"

namespace tallydb {

// The lock that a connection is waiting for.
struct LockWait {
  std::string key;  // Empty for a table lock.
  uint32_t table_id = 0;
  uint16_t conflicting_modes = 0;
  bool is_schema_change = false;  // It requests a strong table lock, and polls.
  MonotonicTime start_time;
  MonotonicTime cutoff_time = kNoDeadline;  // Table holders that began later are not awaited.
  uint64_t wait_number = 0;                 // Distinguishes the waits of one connection.
};

// The part of a connection that other threads access.
class SharedConnection {
 public:
  explicit SharedConnection(ConnectionId id) : id_(id) {}

  ConnectionId GetId() const { return id_; }
  // Signals can be spurious.
  Waiter& GetWaiter() { return waiter_; }

  void Interrupt(Status error);
  Status PeekInterrupt() const;
  // Consumes the pending interrupt if it is the cancellation that `error` reports.
  void AcknowledgeCancellation(const Status& error);
  Status TakeInterrupt() {
    return has_interrupt_.load(std::memory_order_relaxed) ? TakePendingInterrupt() : Status();
  }

  void BeginLockWait(LockWait wait);
  void EndLockWait();
  std::optional<LockWait> GetLockWait() const;
  // True from the rejection of a queued request until after its EndLockWait. Also after the grant
  // of a probe and the decision of a reservation, which conflicting holders can outlast.
  bool IsLockRejected() const { return is_lock_rejected_.load(); }
  void SetLockRejected(bool is_rejected) { is_lock_rejected_.store(is_rejected); }
  void RequestDeadlockSearch() { needs_deadlock_search_.store(true); }
  bool TakeDeadlockSearchRequest() { return needs_deadlock_search_.exchange(false); }

 private:
  Status TakePendingInterrupt();

  const ConnectionId id_;
  Waiter waiter_;
  std::atomic<bool> has_interrupt_ = false;
  std::atomic<bool> is_lock_rejected_ = false;
  std::atomic<bool> needs_deadlock_search_ = false;
  mutable Mutex mutex_;
  Status interrupt_ ABSL_GUARDED_BY(mutex_);
  std::optional<LockWait> lock_wait_ ABSL_GUARDED_BY(mutex_);
  uint64_t lock_wait_count_ ABSL_GUARDED_BY(mutex_) = 0;
};

// Every connection of a node. Thread-safe.
class ConnectionRegistry {
 public:
  ConnectionRegistry() = default;
  explicit ConnectionRegistry(ConnectionId next_id) : next_id_(next_id) {}

  // Returns an identifier from 1 to INT32_MAX that no connection has, also after a wraparound.
  ConnectionId AllocateConnectionId();
  void AddConnection(std::shared_ptr<SharedConnection> connection);
  void RemoveConnection(const SharedConnection& connection);
  std::shared_ptr<SharedConnection> FindConnection(ConnectionId id) const;
  std::vector<std::shared_ptr<SharedConnection>> ListConnections() const;

 private:
  mutable Mutex mutex_;
  absl::flat_hash_map<ConnectionId, std::shared_ptr<SharedConnection>> connections_
      ABSL_GUARDED_BY(mutex_);
  ConnectionId next_id_ ABSL_GUARDED_BY(mutex_) = 1;
};

}  // namespace tallydb
