#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <array>
#include <atomic>
#include <list>
#include <optional>
#include <string>
#include <vector>

#include "base/mutex.h"
#include "engine/keyspace.h"
#include "transaction/types.h"

namespace tallydb {

inline void RaiseAtomicIndex(std::atomic<LogIndex>& maximum, LogIndex index) {
  LogIndex current = maximum.load();
  while (current < index && !maximum.compare_exchange_weak(current, index)) {
  }
}

// A row has left `key`. Rows are stored by primary key, so without this record a statement that
// waited for the row could neither find it again nor distinguish it from a new row with its key.
struct RowRemoval {
  enum class Kind : uint8_t {
    kDeleted,   // If `key` is only a keyspace, any of its rows can have been deleted.
    kMoved,     // To `new_key`.
    kReplaced,  // Follows the removal if the same transaction inserts the key again.
    // The row can have been moved or replaced. If `key` is only a keyspace, any of its rows can.
    kUnknown,
  };

  Kind kind = Kind::kDeleted;
  std::string key;
  std::string new_key;

  bool CoversKeyspace() const { return key.size() == kKeyspacePrefixSizeBytes; }
};

// As the keyspace of a kUnknown removal, it stands for all of them.
inline constexpr KeyspaceId kEveryKeyspace{0};

// The removals of one transaction, in order. Its size is bounded: further deletions become one
// kDeleted entry per keyspace, and other removals one kUnknown entry.
class RemovalList {
 public:
  void Add(RowRemoval::Kind kind, std::string_view key, std::string_view new_key = {});
  void Truncate(size_t count);
  const std::vector<RowRemoval>& GetRemovals() const { return removals_; }
  // The number of removals that the primary has sequenced before these.
  uint64_t GetPrecedingCount() const { return preceding_count_; }
  void SetPrecedingCount(uint64_t count) { preceding_count_ = count; }

 private:
  std::vector<RowRemoval> removals_;
  size_t size_bytes_ = 0;
  uint64_t preceding_count_ = 0;
};

// The most recent committed removals of a primary. Thread-safe.
class RemovalHistory {
 public:
  explicit RemovalHistory(size_t capacity_bytes = 16 << 20)
      : shard_capacity_bytes_(capacity_bytes / kShardCount) {}

  // Call after the commit is sequenced at `index`, and before its locks are released. If it
  // `is_published`, only a later entry can insert one of its keys again.
  void AddCommit(const RemovalList& removals, LogIndex index, bool is_published = false);

  // Returns the first removal from `key` after `position`, and advances `position` to it.
  std::optional<RowRemoval> FindNextRemoval(std::string_view key, RemovalPosition& position) {
    if (RemovalPosition{last_index_.load()} <= position) return std::nullopt;
    return SearchShard(key, position);
  }
  // True if a move or a replacement of the row at `key` after `index` can be missing or, with
  // `includes_deletions`, any removal. The key has a row that was written by `write_bound`.
  bool IsIncomplete(std::string_view key, LogIndex index, bool includes_deletions = false,
                    LogIndex write_bound = LogIndex{UINT64_MAX});

 private:
  static constexpr size_t kShardCount = 32;
  using EntryKey = std::pair<std::string_view, RemovalPosition>;
  struct Entry {
    RowRemoval removal;
    RemovalPosition position;
    bool is_plain_deletion;  // Its transaction has not inserted the key again.
  };
  struct alignas(64) Shard {
    Mutex mutex;
    std::list<Entry> entries ABSL_GUARDED_BY(mutex);  // In the order of eviction.
    absl::flat_hash_map<KeyspaceId, size_t> entry_counts ABSL_GUARDED_BY(mutex);
    absl::btree_map<EntryKey, const RowRemoval*> removals_by_key ABSL_GUARDED_BY(mutex);
    size_t size_bytes ABSL_GUARDED_BY(mutex) = 0;
  };

  // The last log entries whose removals from one keyspace can be missing.
  struct Omissions {
    LogIndex deletion_index{};
    LogIndex other_index{};
    // Replaces deletion_index for the last commit with `is_published`.
    LogIndex published_deletion_index{};
  };

  Shard& GetShard(std::string_view key);
  std::optional<RowRemoval> SearchShard(std::string_view key, RemovalPosition& position);
  void EvictEntries(Shard& shard) ABSL_EXCLUSIVE_LOCKS_REQUIRED(shard.mutex);
  void MarkIncomplete(std::string_view key, LogIndex index, bool is_plain_deletion,
                      bool is_published = false);

  const size_t shard_capacity_bytes_;
  std::array<Shard, kShardCount> shards_;
  std::atomic<LogIndex> last_index_{};
  std::atomic<LogIndex> last_incomplete_index_{};
  Mutex incomplete_mutex_;
  absl::flat_hash_map<KeyspaceId, Omissions> omissions_ ABSL_GUARDED_BY(incomplete_mutex_);
};

}  // namespace tallydb
