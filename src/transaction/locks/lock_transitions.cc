#include "transaction/locks/lock_transitions.h"

#include "transaction/connection_registry.h"

namespace tallydb {

std::shared_ptr<TransitionNotification> LockTransitions::Subscribe(
    LogIndex observed_index, uint64_t key_hash,
    const std::shared_ptr<SharedConnection>& connection) {
  const auto is_in_transition = [&] {
    return release_index_.load() <= observed_index ||
           (key_hash != kNoKeyHash && tentative_key_hash_ == key_hash);
  };
  if (!is_in_transition()) return nullptr;
  const MutexLock lock(mutex_);
  // Either the owner sees this flag, or the second test sees its new state.
  has_subscribers_ = true;
  if (!is_in_transition()) return nullptr;
  subscribers_.push_back(std::make_shared<TransitionNotification>());
  subscribers_.back()->connection = connection;
  return subscribers_.back();
}

void LockTransitions::NotifySubscribers() {
  MutexLock lock(mutex_);
  has_subscribers_ = false;
  const auto subscribers = std::exchange(subscribers_, {});
  lock.Unlock();
  for (const auto& subscriber : subscribers) {
    subscriber->has_arrived = true;
    subscriber->connection->GetWaiter().Signal();
  }
}

}  // namespace tallydb
