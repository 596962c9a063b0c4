#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "base/mutex.h"
#include "transaction/types.h"

namespace tallydb {

class SharedConnection;

// Tells one request that a holder has left the state in which Subscribe found it.
struct TransitionNotification {
  std::shared_ptr<SharedConnection> connection;
  std::atomic<bool> has_arrived = false;
};

// The two states in which the row locks of an owner do not describe its transaction. A request
// whose result would depend on such a lock waits for the end of the state, whatever its WaitPolicy.
// The owner waits for no lock in either state, so these waits form no deadlock. Thread-safe.
//
// - *Releasing*: it has committed or rolled back, and installs and releases one key after another.
// - *Tentative*: it keeps its newest lock only if the row passes a test.
class LockTransitions {
 public:
  // Call before a commit is sequenced, or a rollback releases its first lock.
  void BeginRelease() { release_index_ = LogIndex{}; }
  // Limits the releasing state to the requests that can have observed the log entry `index`.
  void SetReleaseIndex(LogIndex index) {
    release_index_ = index;
    if (has_subscribers_) NotifySubscribers();
  }
  void EndRelease() { SetReleaseIndex(kNotReleasing); }

  // Requires the mutex of the key's shard.
  void BeginTentativeLock(uint64_t key_hash) { tentative_key_hash_ = key_hash; }
  // Call after the tentative lock, if any, is released, or to keep it.
  void EndTentativeLock() {
    if (tentative_key_hash_ == kNoKeyHash) return;
    tentative_key_hash_ = kNoKeyHash;
    if (has_subscribers_) NotifySubscribers();
  }

  // Returns null unless the owner is releasing for a request that can have observed the entries up
  // to `observed_index`, or has a tentative lock on `key_hash`, which can be kNoKeyHash.
  std::shared_ptr<TransitionNotification> Subscribe(
      LogIndex observed_index, uint64_t key_hash,
      const std::shared_ptr<SharedConnection>& connection);

  static constexpr uint64_t kNoKeyHash = 0;

 private:
  static constexpr LogIndex kNotReleasing{UINT64_MAX};

  void NotifySubscribers();

  std::atomic<LogIndex> release_index_ = kNotReleasing;
  std::atomic<uint64_t> tentative_key_hash_ = kNoKeyHash;
  std::atomic<bool> has_subscribers_ = false;
  Mutex mutex_;
  std::vector<std::shared_ptr<TransitionNotification>> subscribers_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace tallydb
