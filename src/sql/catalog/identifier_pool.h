#pragma once

#include <mutex>
#include <optional>
#include <set>
#include <vector>

#include "sql/catalog/schema_objects.h"

namespace tallydb::sql {

// The identifiers that a node has allocated, and that no catalog contains. Thread-safe.
class IdentifierPool {
 public:
  // A session keeps the identifier of its temporary schema while that schema does not exist. Either
  // argument can be kNoObjectId.
  void ReplaceSessionId(ObjectId old_id, ObjectId new_id) {
    if (old_id == new_id) return;
    const std::lock_guard lock(mutex_);
    session_ids_.erase(old_id);
    if (new_id != kNoObjectId) session_ids_.insert(new_id);
  }

  bool HasSessionId(ObjectId id) {
    const std::lock_guard lock(mutex_);
    return session_ids_.contains(id);
  }

  // Requires that no commit or prepare has named `keyspace`, which was allocated in `epoch`.
  void AddUnusedKeyspace(KeyspaceId keyspace, Epoch epoch) {
    const std::lock_guard lock(mutex_);
    unused_keyspaces_.emplace_back(keyspace, epoch);
  }

  std::optional<KeyspaceId> TakeUnusedKeyspace(Epoch epoch) {
    const std::lock_guard lock(mutex_);
    while (!unused_keyspaces_.empty()) {
      const auto [keyspace, allocation_epoch] = unused_keyspaces_.back();
      unused_keyspaces_.pop_back();
      if (allocation_epoch == epoch) return keyspace;
    }
    return std::nullopt;
  }

 private:
  std::mutex mutex_;
  std::set<ObjectId> session_ids_;
  std::vector<std::pair<KeyspaceId, Epoch>> unused_keyspaces_;
};

}  // namespace tallydb::sql
