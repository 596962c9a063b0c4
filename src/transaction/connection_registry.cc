#include "transaction/connection_registry.h"

namespace tallydb {

void SharedConnection::Interrupt(Status error) {
  {
    const MutexLock lock(mutex_);
    // A routine can catch a cancellation, which therefore must not replace a termination.
    if (interrupt_.GetCode() != StatusCode::kAdminShutdown) interrupt_ = std::move(error);
    has_interrupt_.store(true);
  }
  waiter_.Signal();
}

Status SharedConnection::PeekInterrupt() const {
  if (!has_interrupt_.load(std::memory_order_relaxed)) return {};
  const MutexLock lock(mutex_);
  return interrupt_;
}

void SharedConnection::AcknowledgeCancellation(const Status& error) {
  if (error.GetCode() != StatusCode::kQueryCanceled) return;
  const MutexLock lock(mutex_);
  if (interrupt_.GetCode() != error.GetCode() || interrupt_.GetMessage() != error.GetMessage())
    return;
  has_interrupt_.store(false);
  interrupt_ = Status();
}

Status SharedConnection::TakePendingInterrupt() {
  const MutexLock lock(mutex_);
  has_interrupt_.store(false);
  return std::exchange(interrupt_, Status());
}

void SharedConnection::BeginLockWait(LockWait wait) {
  const MutexLock lock(mutex_);
  wait.wait_number = ++lock_wait_count_;
  lock_wait_ = std::move(wait);
}

void SharedConnection::EndLockWait() {
  const MutexLock lock(mutex_);
  lock_wait_.reset();
}

std::optional<LockWait> SharedConnection::GetLockWait() const {
  const MutexLock lock(mutex_);
  return lock_wait_;
}

ConnectionId ConnectionRegistry::AllocateConnectionId() {
  const MutexLock lock(mutex_);
  while (true) {
    const ConnectionId id = next_id_++ & INT32_MAX;
    if (id != 0 && !connections_.contains(id)) return id;
  }
}

// NOLINTNEXTLINE(performance-unnecessary-value-param): the check misses the move into emplace.
void ConnectionRegistry::AddConnection(std::shared_ptr<SharedConnection> connection) {
  const ConnectionId id = connection->GetId();
  const MutexLock lock(mutex_);
  const bool is_new = connections_.emplace(id, std::move(connection)).second;
  CHECK(id != 0 && is_new, "connection_id={} is zero or in use", id);
}

void ConnectionRegistry::RemoveConnection(const SharedConnection& connection) {
  const MutexLock lock(mutex_);
  connections_.erase(connection.GetId());
}

std::shared_ptr<SharedConnection> ConnectionRegistry::FindConnection(ConnectionId id) const {
  const MutexLock lock(mutex_);
  const auto iterator = connections_.find(id);
  return iterator == connections_.end() ? nullptr : iterator->second;
}

std::vector<std::shared_ptr<SharedConnection>> ConnectionRegistry::ListConnections() const {
  const MutexLock lock(mutex_);
  std::vector<std::shared_ptr<SharedConnection>> connections;
  connections.reserve(connections_.size());
  for (const auto& [id, connection] : connections_) connections.push_back(connection);
  return connections;
}

}  // namespace tallydb
