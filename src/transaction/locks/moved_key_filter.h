#pragma once

#include <absl/container/node_hash_map.h>

#include <bitset>
#include <cstdint>
#include <mutex>
#include <string_view>

#include "engine/keyspace.h"
#include "transaction/locks/row_table.h"

namespace tallydb {

// The row keys that an update of the primary key may have vacated in this epoch. Such an update is
// stored as a deletion and an insertion, so a statement that waited for the row needs this filter
// to distinguish it from a deletion. It has no false negatives. Thread-safe.
class MovedKeyFilter {
 public:
  // Causes false positives only in the keyspace of `key`.
  void AddKey(std::string_view key) {
    const std::lock_guard lock(mutex_);
    keyspace_bitmaps_[GetKeyspace(key)].set(GetBitIndex(HashRowKey(key), kKeyspaceBitCount));
  }

  // A prepare record does not say which statements ran, so each of its kUpdate locks counts.
  // `key_hash` can be a compact lock, which has no keyspace.
  void AddRestoredLock(uint64_t key_hash) {
    const std::lock_guard lock(mutex_);
    restored_bitmap_.set(GetBitIndex(key_hash, kRestoredBitCount));
  }

  bool MayContainKey(std::string_view key) const {
    const uint64_t key_hash = HashRowKey(key);
    const std::lock_guard lock(mutex_);
    const auto entry = keyspace_bitmaps_.find(GetKeyspace(key));
    return restored_bitmap_.test(GetBitIndex(key_hash, kRestoredBitCount)) ||
           (entry != keyspace_bitmaps_.end() &&
            entry->second.test(GetBitIndex(key_hash, kKeyspaceBitCount)));
  }

 private:
  static constexpr size_t kKeyspaceBitCount = size_t{1} << 16;
  static constexpr size_t kRestoredBitCount = size_t{1} << 20;

  // A compact lock has its mode in the two low bits.
  static size_t GetBitIndex(uint64_t key_hash, size_t bit_count) {
    return (key_hash >> 2) % bit_count;
  }

  mutable std::mutex mutex_;
  absl::node_hash_map<KeyspaceId, std::bitset<kKeyspaceBitCount>> keyspace_bitmaps_;
  std::bitset<kRestoredBitCount> restored_bitmap_;
};

}  // namespace tallydb
