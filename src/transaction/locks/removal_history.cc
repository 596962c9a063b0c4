#include "transaction/locks/removal_history.h"

#include <algorithm>
#include <ranges>

#include "transaction/locks/row_cache.h"

namespace tallydb {
namespace {

constexpr size_t kMaximumRemovalListSizeBytes = 1 << 20;

size_t GetRemovalSizeBytes(const RowRemoval& removal) {
  constexpr size_t kIndexOverheadBytes = 64;
  return sizeof(removal) + kIndexOverheadBytes + removal.key.size() + removal.new_key.size();
}

}  // namespace

void RemovalList::Add(RowRemoval::Kind kind, std::string_view key, std::string_view new_key) {
  if (size_bytes_ >= kMaximumRemovalListSizeBytes) {
    if (kind != RowRemoval::Kind::kDeleted) kind = RowRemoval::Kind::kUnknown;
    key = key.substr(0, kKeyspacePrefixSizeBytes);
    new_key = {};
  }
  for (const RowRemoval& removal : removals_ | std::views::reverse) {
    if (!removal.CoversKeyspace()) break;
    if (removal.key == key && removal.kind == kind) return;
  }
  removals_.push_back({kind, std::string(key), std::string(new_key)});
  size_bytes_ += GetRemovalSizeBytes(removals_.back());
}

void RemovalList::Truncate(size_t count) {
  for (; removals_.size() > count; removals_.pop_back()) {
    size_bytes_ -= GetRemovalSizeBytes(removals_.back());
  }
  if (removals_.empty()) removals_.shrink_to_fit();
}

RemovalHistory::Shard& RemovalHistory::GetShard(std::string_view key) {
  return shards_[HashRowKey(key) % kShardCount];
}

void RemovalHistory::AddCommit(const RemovalList& removals, LogIndex index, bool is_published) {
  if (removals.GetRemovals().empty()) return;
  const bool has_replacement =
      std::ranges::count(removals.GetRemovals(), RowRemoval::Kind::kReplaced, &RowRemoval::kind) >
      0;
  RemovalPosition position{index, removals.GetPrecedingCount()};
  for (const RowRemoval& removal : removals.GetRemovals()) {
    ++position.sequence;
    if (removal.kind == RowRemoval::Kind::kReplaced) continue;
    if (removal.CoversKeyspace()) {
      MarkIncomplete(removal.key, index, removal.kind == RowRemoval::Kind::kDeleted, is_published);
      continue;
    }
    Shard& shard = GetShard(removal.key);
    const MutexLock lock(shard.mutex);
    const bool is_plain_deletion = removal.kind == RowRemoval::Kind::kDeleted && !has_replacement;
    const Entry& entry = shard.entries.emplace_back(Entry{removal, position, is_plain_deletion});
    shard.removals_by_key[{entry.removal.key, position}] = &entry.removal;
    shard.size_bytes += GetRemovalSizeBytes(removal);
    ++shard.entry_counts[GetKeyspace(removal.key)];
    EvictEntries(shard);
  }
  RaiseAtomicIndex(last_index_, index);
}

// The deletions from a queue table must not make the history of every other table incomplete.
void RemovalHistory::EvictEntries(Shard& shard) {
  constexpr size_t kProtectedEntryCount = 64;  // Per keyspace.
  size_t remaining_skip_count = 4 * kProtectedEntryCount;
  while (shard.size_bytes > shard_capacity_bytes_) {
    const Entry& oldest = shard.entries.front();
    const auto count = shard.entry_counts.find(GetKeyspace(oldest.removal.key));
    if (count->second <= kProtectedEntryCount && remaining_skip_count > 0) {
      --remaining_skip_count;
      shard.entries.splice(shard.entries.end(), shard.entries, shard.entries.begin());
      continue;
    }
    if (--count->second == 0) shard.entry_counts.erase(count);
    MarkIncomplete(oldest.removal.key, oldest.position.index, oldest.is_plain_deletion);
    shard.removals_by_key.erase({oldest.removal.key, oldest.position});
    shard.size_bytes -= GetRemovalSizeBytes(oldest.removal);
    shard.entries.pop_front();
  }
}

std::optional<RowRemoval> RemovalHistory::SearchShard(std::string_view key,
                                                      RemovalPosition& position) {
  Shard& shard = GetShard(key);
  const MutexLock lock(shard.mutex);
  const auto entry = shard.removals_by_key.upper_bound({key, position});
  if (entry == shard.removals_by_key.end() || entry->first.first != key) return std::nullopt;
  position = entry->first.second;
  return *entry->second;
}

void RemovalHistory::MarkIncomplete(std::string_view key, LogIndex index, bool is_plain_deletion,
                                    bool is_published) {
  const MutexLock lock(incomplete_mutex_);
  Omissions& omissions = omissions_[GetKeyspace(key)];
  LogIndex& incomplete_index = is_plain_deletion ? omissions.deletion_index : omissions.other_index;
  RaiseAtomicIndex(last_incomplete_index_, index);
  if (is_plain_deletion && is_published && index > omissions.published_deletion_index)
    std::swap(index, omissions.published_deletion_index);
  incomplete_index = std::max(incomplete_index, index);
}

bool RemovalHistory::IsIncomplete(std::string_view key, LogIndex index, bool includes_deletions,
                                  LogIndex write_bound) {
  if (last_incomplete_index_.load() <= index) return false;
  const MutexLock lock(incomplete_mutex_);
  for (const KeyspaceId keyspace : {GetKeyspace(key), kEveryKeyspace}) {
    const auto entry = omissions_.find(keyspace);
    if (entry == omissions_.end()) continue;
    const Omissions& omissions = entry->second;
    LogIndex deletion_index = omissions.deletion_index;
    if (write_bound > omissions.published_deletion_index)
      deletion_index = std::max(deletion_index, omissions.published_deletion_index);
    if (omissions.other_index > index || (includes_deletions && deletion_index > index))
      return true;
  }
  return false;
}

}  // namespace tallydb
