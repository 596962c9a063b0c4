#pragma once

#include <absl/container/node_hash_map.h>

#include <bitset>
#include <mutex>
#include <string_view>

#include "engine/keyspace.h"

namespace tallydb::sql {

// Records the row keys that an UPDATE of the primary key has vacated since the node started. Such
// an update is stored as a deletion and an insertion, so a statement that waited for the row needs
// this filter to distinguish it from a DELETE. False positives occur only in a table whose primary
// keys are updated. Thread-safe.
class MovedKeyFilter {
 public:
  void AddKey(std::string_view row_key) {
    const std::lock_guard lock(mutex_);
    bitmaps_[GetKeyspace(row_key)].set(GetBitIndex(row_key));
  }

  bool MayContainKey(std::string_view row_key) const {
    const std::lock_guard lock(mutex_);
    const auto entry = bitmaps_.find(GetKeyspace(row_key));
    return entry != bitmaps_.end() && entry->second.test(GetBitIndex(row_key));
  }

 private:
  static constexpr size_t kBitCount = 65536;

  static size_t GetBitIndex(std::string_view row_key) {
    return std::hash<std::string_view>()(row_key) % kBitCount;
  }

  mutable std::mutex mutex_;
  absl::node_hash_map<KeyspaceId, std::bitset<kBitCount>> bitmaps_;
};

}  // namespace tallydb::sql
