#pragma once

#include <algorithm>
#include <array>
#include <bitset>
#include <cstdint>
#include <deque>
#include <memory>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "transaction/locks/erased_writes.h"
#include "transaction/locks/row_entry_table.h"

namespace tallydb {

struct RowLock;

// Stored in prepare records, so it is part of the data format.
uint64_t HashRowKey(std::string_view key);

// Hashes that differ only in these bits identify the same compact lock.
inline constexpr uint64_t kCompactModeMask = 7;

enum class RowPresence : uint8_t { kUnknown, kAbsent, kPresent };

// What is known about the newest sequenced version of a key.
struct RowVersion {
  void AddDependency(LogIndex index) { dependency_index = std::max(dependency_index, index); }

  // The entry that wrote the version or, unless is_write_index_exact, an upper bound of it.
  LogIndex write_index{};
  // The last commit that wrote or locked the key. The next locker depends on its publication.
  LogIndex dependency_index{};
  // No later entry has deleted the key.
  LogIndex deletion_index{};
  // No later entry has updated the row with kKeyWriteFlag.
  LogIndex key_write_index{};
  RowPresence presence = RowPresence::kUnknown;
  bool is_write_index_exact = false;
};

// One allocation: this header, the key and the value.
struct RowEntry {
  std::string_view GetKey() const { return {reinterpret_cast<const char*>(this + 1), key_size}; }
  std::string_view GetValue() const { return {GetKey().end(), value_size}; }

  RowLock* lock = nullptr;                   // Null if the key has no holder and no waiter.
  [[no_unique_address]] RowVersion version;  // The next fields use its padding.
  uint16_t key_size = 0;
  uint32_t value_size = 0;
  uint32_t value_capacity = 0;
  // False for a key that was absent at its first lookup and has not been used since, such as a new
  // ledger row. Such an entry is erased soon after it is published.
  bool is_worth_caching = false;
  bool is_recently_used = false;
  bool has_reservations = false;
};

// One shard of the newest row versions: the locked keys and the pending versions, which stay, and a
// cache of published versions with clock eviction. Not thread-safe.
class RowCache {
 public:
  static constexpr int kEvictionSlotCount = 64;
  static constexpr size_t kBoundCount = 7;
  // A superset of some keyspaces, indexed by GetBoundIndex.
  using KeyspaceFilter = std::bitset<kBoundCount>;

  static size_t GetBoundIndex(std::string_view key);

  RowCache() = default;
  RowCache(const RowCache&) = delete;
  ~RowCache();

  RowEntry* FindEntry(std::string_view key, uint64_t hash) const;
  // Adds an entry with unknown presence. The key must have none.
  RowEntry& AddEntry(std::string_view key, uint64_t hash, size_t value_capacity = 0);
  // Can move the entry; returns its new address.
  RowEntry& SetValue(RowEntry& entry, std::string_view value);
  // Call after `entry` has lost its lock. Can erase it and other entries.
  void RetireEntry(RowEntry& entry, LogIndex published_index, size_t capacity_bytes);
  // Advances the clock by at most kEvictionSlotCount slots.
  void EvictEntries(LogIndex published_index, size_t capacity_bytes);
  RowEntryTable::SlotLocator GetSlotLocator() const { return table_.GetSlotLocator(); }
  size_t GetSlotCount() const { return table_.GetSlotCount(); }

  // Records that the entry at `index` wrote the keys of `compact_lock` without installing versions.
  // It has updated rows under kUpdate only in `key_write_keyspaces`.
  void InvalidateEntries(uint64_t compact_lock, KeyspaceFilter key_write_keyspaces, LogIndex index);
  // Records that keys without an entry can have been written as late as `index`.
  void RaiseWriteBounds(LogIndex index);
  // The same for RowVersion::key_write_index, in `keyspaces` only.
  void RaiseKeyWriteBounds(KeyspaceFilter keyspaces, LogIndex index);
  // If `key` has no entry, it was not written after this index.
  LogIndex& GetWriteBound(std::string_view key);
  void EraseUnlockedEntries();

  std::vector<const RowEntry*> ListLockedEntries(std::string_view key_prefix) const;

  size_t GetSizeBytes() const { return size_bytes_ + table_.GetSizeBytes(); }

 private:
  size_t FindSlot(const RowEntry& entry) const;
  void VisitEntries(const auto& visit) const;
  void EraseEntry(size_t slot_index);
  void EraseTransientEntries(LogIndex published_index);

  struct TransientEntry {
    uint64_t hash;
    LogIndex dependency_index;
  };

  RowEntryTable table_;
  size_t size_bytes_ = 0;
  size_t clock_slot_index_ = 0;
  size_t retired_size_bytes_ = 0;  // Since the last EraseTransientEntries.
  std::deque<TransientEntry> transient_entries_;
  // By keyspace: no key without an entry was written after this index.
  std::array<LogIndex, kBoundCount> write_bounds_{};
  decltype(write_bounds_) key_write_bounds_{};  // The same for RowVersion::key_write_index.
  LogIndex raised_write_bound_{};               // Of RaiseWriteBounds, which omits erased_writes_.
  // Gives lower bounds than write_bounds_ in a busy keyspace.
  const std::unique_ptr<ErasedWrites> erased_writes_ = std::make_unique<ErasedWrites>();
};

}  // namespace tallydb
