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
    if (kind == RowRemoval::Kind::kDeleted) return;
    kind = RowRemoval::Kind::kUnknown;
    key = key.substr(0, kKeyspacePrefixSizeBytes);
    new_key = {};
  }
  for (const RowRemoval& removal : removals_ | std::views::reverse) {
    if (!removal.CoversKeyspace()) break;
    if (removal.key == key) return;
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

void RemovalHistory::AddCommit(const RemovalList& removals, LogIndex index) {
  if (removals.GetRemovals().empty()) return;
  const bool has_replacement =
      std::ranges::count(removals.GetRemovals(), RowRemoval::Kind::kReplaced, &RowRemoval::kind) >
      0;
  Position position{index, removals.GetPrecedingCount()};
  for (const RowRemoval& removal : removals.GetRemovals()) {
    ++position.sequence;
    if (removal.kind == RowRemoval::Kind::kReplaced) continue;
    if (removal.CoversKeyspace()) {
      MarkIncomplete(removal.key, index);
      continue;
    }
    Shard& shard = GetShard(removal.key);
    const MutexLock lock(shard.mutex);
    const bool is_plain_deletion = removal.kind == RowRemoval::Kind::kDeleted && !has_replacement;
    const Entry& entry = shard.entries.emplace_back(Entry{removal, position, is_plain_deletion});
    shard.removals_by_key[{entry.removal.key, position}] = &entry.removal;
    shard.size_bytes += GetRemovalSizeBytes(removal);
    for (; shard.size_bytes > shard_capacity_bytes_; shard.entries.pop_front()) {
      const Entry& oldest = shard.entries.front();
      if (!oldest.is_plain_deletion) {
        MarkIncomplete(oldest.removal.key, oldest.position.index);
      }
      shard.removals_by_key.erase({oldest.removal.key, oldest.position});
      shard.size_bytes -= GetRemovalSizeBytes(oldest.removal);
    }
  }
  RaiseAtomicIndex(last_index_, index);
}

std::optional<RowRemoval> RemovalHistory::SearchShard(std::string_view key, Position& position) {
  Shard& shard = GetShard(key);
  const MutexLock lock(shard.mutex);
  const auto entry = shard.removals_by_key.upper_bound({key, position});
  if (entry == shard.removals_by_key.end() || entry->first.first != key) return std::nullopt;
  position = entry->first.second;
  return *entry->second;
}

void RemovalHistory::MarkIncomplete(std::string_view key, LogIndex index) {
  const MutexLock lock(incomplete_mutex_);
  LogIndex& incomplete_index = incomplete_indexes_[GetKeyspace(key)];
  incomplete_index = std::max(incomplete_index, index);
  RaiseAtomicIndex(last_incomplete_index_, index);
}

bool RemovalHistory::IsIncomplete(std::string_view key, LogIndex index) {
  if (last_incomplete_index_.load() <= index) return false;
  const MutexLock lock(incomplete_mutex_);
  for (const KeyspaceId keyspace : {GetKeyspace(key), kEveryKeyspace}) {
    const auto entry = incomplete_indexes_.find(keyspace);
    if (entry != incomplete_indexes_.end() && entry->second > index) return true;
  }
  return false;
}

}  // namespace tallydb
