#pragma once

#include <atomic>
#include <list>
#include <optional>
#include <string>

#include "base/mutex.h"
#include "transaction/locks/lock_owner.h"

namespace tallydb {

// Lists the keys that commits write in selected keyspaces, up to a size limit. Thread-safe.
class WriteWatches {
 public:
  struct Watch {
    uint32_t table_id;  // Each writer locks it with kRowExclusive, or more than kShare.
    KeyspaceId keyspace;
    std::optional<std::string> keys = "";  // Length-prefixed; nullopt if incomplete.
  };
  using Handle = std::list<Watch>::iterator;

  Handle AddWatch(uint32_t table_id, KeyspaceId keyspace);
  Watch RemoveWatch(Handle watch);

  bool IsActive() const { return is_active_.load(); }
  // Call both after a commit is sequenced, and before it releases a lock.
  void RecordMutations(std::string_view mutation_list);
  void RecordLargeCommit(const LockOwner& owner);

 private:
  void MarkIncomplete(Watch& watch) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  alignas(64) std::atomic<bool> is_active_ = false;
  Mutex mutex_;
  std::list<Watch> watches_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace tallydb
