#include "transaction/writes/write_watches.h"

#include <algorithm>

#include "engine/mutation.h"

namespace tallydb {

WriteWatches::Handle WriteWatches::AddWatch(uint32_t table_id, KeyspaceId keyspace) {
  const MutexLock lock(mutex_);
  is_active_ = true;
  return watches_.insert(watches_.end(), {table_id, keyspace});
}

WriteWatches::Watch WriteWatches::RemoveWatch(Handle watch) {
  const MutexLock lock(mutex_);
  Watch removed = std::move(*watch);
  MarkIncomplete(*watch);
  watches_.erase(watch);
  return removed;
}

void WriteWatches::RecordMutations(std::string_view mutation_list) {
  constexpr size_t kMaximumWatchSizeBytes = 4 << 20;
  const MutexLock lock(mutex_);
  for (ByteReader reader(mutation_list); const auto mutation = ReadMutation(reader);) {
    for (Watch& watch : watches_) {
      if (!watch.keys || GetKeyspace(mutation->key) != watch.keyspace) continue;
      AppendLengthPrefixed(*watch.keys, mutation->key);
      if (watch.keys->size() > kMaximumWatchSizeBytes) MarkIncomplete(watch);
    }
  }
}

void WriteWatches::RecordLargeCommit(const LockOwner& owner) {
  const MutexLock lock(mutex_);
  for (Watch& watch : watches_) {
    for (const HeldTableLock& held : owner.table_locks) {
      const bool can_write =
          held.mode == TableLockMode::kRowExclusive || held.mode > TableLockMode::kShare;
      if (held.table_id == watch.table_id && can_write) MarkIncomplete(watch);
    }
  }
}

void WriteWatches::MarkIncomplete(Watch& watch) {
  watch.keys.reset();
  is_active_ =
      std::ranges::any_of(watches_, [](const Watch& other) { return other.keys.has_value(); });
}

}  // namespace tallydb
