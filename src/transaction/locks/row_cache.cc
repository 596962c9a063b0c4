#include "transaction/locks/row_cache.h"

#include <xxhash.h>

#include <algorithm>
#include <cstring>
#include <new>
#include <utility>

#include "engine/keyspace.h"
#include "transaction/types.h"

namespace tallydb {
namespace {

// Rounds up to the allocator's size classes, and leaves room for a value that grows slightly.
size_t GetAllocationSize(size_t key_size, size_t value_size) {
  return (sizeof(RowEntry) + key_size + value_size + 19) / 16 * 16;
}

size_t GetEntrySize(const RowEntry& entry) {
  return sizeof(RowEntry) + entry.key_size + entry.value_capacity;
}

RowEntry* AllocateEntry(const RowEntry& header, std::string_view key, size_t value_size) {
  const size_t size_bytes = GetAllocationSize(key.size(), value_size);
  auto* entry = new (::operator new(size_bytes)) RowEntry(header);
  entry->key_size = static_cast<uint16_t>(key.size());
  entry->value_capacity = static_cast<uint32_t>(size_bytes - sizeof(RowEntry) - key.size());
  std::copy(key.begin(), key.end(), reinterpret_cast<char*>(entry + 1));
  return entry;
}

bool IsErasable(const RowEntry& entry, LogIndex published_index) {
  return entry.lock == nullptr && entry.version.dependency_index <= published_index;
}

bool IsTransient(const RowEntry& entry) {
  return !entry.is_worth_caching || entry.version.presence != RowPresence::kPresent;
}

}  // namespace

uint64_t HashRowKey(std::string_view key) { return XXH3_64bits(key.data(), key.size()); }

RowCache::~RowCache() {
  for (RowEntry*& head : buckets_) {
    while (head) EraseEntry(&head);
  }
}

RowEntry* RowCache::FindEntry(std::string_view key, uint64_t hash) const {
  RowEntry* entry = buckets_[GetBucketIndex(hash)];
  while (entry && (entry->hash != hash || entry->GetKey() != key)) entry = entry->next;
  return entry;
}

RowEntry& RowCache::AddEntry(std::string_view key, uint64_t hash, size_t value_capacity) {
  if (++entry_count_ > buckets_.size()) GrowBuckets();
  RowEntry*& head = buckets_[GetBucketIndex(hash)];
  head = AllocateEntry({.next = head, .hash = hash, .version = {.write_index = GetWriteBound(key)}},
                       key, value_capacity);
  head->version.deletion_index = head->version.write_index;
  head->version.key_write_index = key_write_bounds_[GetBoundIndex(key)];
  size_bytes_ += GetEntrySize(*head);
  return *head;
}

RowEntry& RowCache::SetValue(RowEntry& entry, std::string_view value) {
  RowEntry* target = &entry;
  if (value.size() > entry.value_capacity) {
    target = AllocateEntry(entry, entry.GetKey(), value.size());
    *FindLink(entry) = target;
    size_bytes_ += GetEntrySize(*target) - GetEntrySize(entry);
    ::operator delete(&entry);
  }
  std::copy(value.begin(), value.end(), reinterpret_cast<char*>(target + 1) + target->key_size);
  target->value_size = static_cast<uint32_t>(value.size());
  return *target;
}

void RowCache::RetireEntry(RowEntry& entry, LogIndex published_index, size_t capacity_bytes) {
  if (IsTransient(entry)) {
    if (IsErasable(entry, published_index)) {
      EraseEntry(FindLink(entry));
    } else {
      transient_entries_.push_back({entry.hash, entry.version.dependency_index});
    }
  }
  EraseTransientEntries(published_index);
  if (GetSizeBytes() > capacity_bytes) EvictEntries(published_index, capacity_bytes);
}

void RowCache::InvalidateEntries(uint64_t compact_lock, LogIndex index) {
  const bool is_key_write =
      (compact_lock & kCompactModeMask) == kCompactModeMask;  // A write under kUpdate.
  if (is_key_write) {
    for (LogIndex& bound : key_write_bounds_) bound = std::max(bound, index);
  }
  for (RowEntry** link = &buckets_[GetBucketIndex(compact_lock)]; *link;) {
    RowEntry& entry = **link;
    // Another key with this hash has no later version, because the compact lock covers it too,
    // unless it was reserved before.
    if ((entry.hash ^ compact_lock) <= kCompactModeMask && !entry.has_reservations) {
      entry.version = {.write_index = index,
                       .dependency_index = std::max(index, entry.version.dependency_index),
                       .deletion_index = index,
                       .key_write_index = is_key_write ? index : entry.version.key_write_index};
      if (IsErasable(entry, index)) {
        EraseEntry(link);
        continue;
      }
    }
    link = &entry.next;
  }
}

void RowCache::RaiseWriteBounds(LogIndex index) {
  for (LogIndex& bound : write_bounds_) bound = std::max(bound, index);
}

void RowCache::EraseUnlockedEntries() {
  for (RowEntry*& head : buckets_) {
    for (RowEntry** link = &head; *link;) {
      if ((*link)->lock) {
        link = &(*link)->next;
      } else {
        EraseEntry(link);
      }
    }
  }
}

std::vector<const RowEntry*> RowCache::ListLockedEntries(std::string_view key_prefix) const {
  std::vector<const RowEntry*> entries;
  for (const RowEntry* entry : buckets_) {
    for (; entry != nullptr; entry = entry->next) {
      if (entry->lock && entry->GetKey().starts_with(key_prefix)) entries.push_back(entry);
    }
  }
  return entries;
}

RowEntry** RowCache::FindLink(const RowEntry& entry) {
  RowEntry** link = &buckets_[GetBucketIndex(entry.hash)];
  while (*link != &entry) link = &(*link)->next;
  return link;
}

size_t RowCache::GetBoundIndex(std::string_view key) const {
  return ToInteger(GetKeyspace(key)) % write_bounds_.size();
}

LogIndex& RowCache::GetWriteBound(std::string_view key) {
  return write_bounds_[GetBoundIndex(key)];
}

void RowCache::EraseEntry(RowEntry** link) {
  RowEntry* entry = *link;
  *link = entry->next;
  const size_t index = GetBoundIndex(entry->GetKey());
  write_bounds_[index] = std::max(write_bounds_[index], entry->version.write_index);
  key_write_bounds_[index] = std::max(key_write_bounds_[index], entry->version.key_write_index);
  size_bytes_ -= GetEntrySize(*entry);
  --entry_count_;
  ::operator delete(entry);
}

void RowCache::EraseTransientEntries(LogIndex published_index) {
  while (!transient_entries_.empty() &&
         transient_entries_.front().dependency_index <= published_index) {
    const uint64_t hash = transient_entries_.front().hash;
    transient_entries_.pop_front();
    RowEntry** link = &buckets_[GetBucketIndex(hash)];
    while (*link && (*link)->hash != hash) link = &(*link)->next;
    if (*link && IsTransient(**link) && IsErasable(**link, published_index)) EraseEntry(link);
  }
}

void RowCache::EvictEntries(LogIndex published_index, size_t capacity_bytes) {
  for (int count = 0; count < kEvictionBucketCount && GetSizeBytes() > capacity_bytes; ++count) {
    clock_bucket_index_ = (clock_bucket_index_ + 1) & (buckets_.size() - 1);
    for (RowEntry** link = &buckets_[clock_bucket_index_]; *link;) {
      RowEntry& entry = **link;
      if (!std::exchange(entry.is_recently_used, false) && IsErasable(entry, published_index)) {
        EraseEntry(link);
      } else {
        link = &entry.next;
      }
    }
  }
}

void RowCache::GrowBuckets() {
  std::vector<RowEntry*> old_buckets(buckets_.size() * 2);
  old_buckets.swap(buckets_);
  for (RowEntry* entry : old_buckets) {
    while (entry) {
      RowEntry*& head = buckets_[GetBucketIndex(entry->hash)];
      RowEntry* next = std::exchange(entry->next, head);
      head = std::exchange(entry, next);
    }
  }
}

}  // namespace tallydb
