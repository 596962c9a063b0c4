#include "transaction/locks/contention_tracker.h"

#include <algorithm>

#include "engine/keyspace.h"
#include "transaction/locks/row_cache.h"

namespace tallydb {

void ContentionTracker::Partition::Add(uint64_t hash, std::string_view key, uint32_t table_id,
                                       Duration duration) {
  constexpr size_t kMaximumEntryCount = 16;
  const MutexLock lock(mutex);
  auto entry = std::ranges::find(entries, hash, &Entry::hash);
  if (entry == entries.end()) {
    entry = entries.size() < kMaximumEntryCount
                ? entries.emplace(entries.end())
                : std::ranges::min_element(entries, {}, &Entry::rank);
    entry->hash = hash;
    entry->info = {std::string(key), table_id};
  }
  entry->rank += duration;
  entry->info.wait_duration += duration;
  ++entry->info.wait_count;
}

void ContentionTracker::RecordWait(std::string_view key, uint32_t table_id, Duration duration) {
  if (key.empty())
    return relations_[table_id % relations_.size()].Add(table_id, {}, table_id, duration);
  const uint64_t key_hash = HashRowKey(key);
  keys_[key_hash % keys_.size()].Add(key_hash, key, 0, duration);
  const std::string_view prefix = key.substr(0, kKeyspacePrefixSizeBytes);
  const uint64_t prefix_hash = HashRowKey(prefix);
  relations_[prefix_hash % relations_.size()].Add(prefix_hash, prefix, 0, duration);
}

std::vector<LockContentionInfo> ContentionTracker::ListEntries() {
  std::vector<LockContentionInfo> infos;
  for (auto* partitions : {&relations_, &keys_}) {
    for (Partition& partition : *partitions) {
      const MutexLock lock(partition.mutex);
      for (const Entry& entry : partition.entries) infos.push_back(entry.info);
    }
  }
  std::ranges::stable_sort(infos, std::greater(), &LockContentionInfo::wait_duration);
  return infos;
}

}  // namespace tallydb
