#include "transaction/locks/row_cache.h"

#include <xxhash.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <new>
#include <utility>

#include "engine/keyspace.h"
#include "transaction/types.h"

namespace tallydb {
namespace {

// Rounds up to the allocator's size classes: multiples of 16 bytes, and four for each doubling.
size_t GetAllocationSize(size_t key_size, size_t value_size) {
  const size_t size_bytes = sizeof(RowEntry) + key_size + value_size;
  const size_t step_bytes = std::max<size_t>(16, std::bit_floor(size_bytes) / 4);
  return (size_bytes + step_bytes - 1) & ~(step_bytes - 1);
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

void RowCache::VisitEntries(const auto& visit) const {
  for (size_t index = 0; index < table_.GetSlotCount(); ++index) {
    if (RowEntry* entry = table_.GetEntry(index)) visit(*entry);
  }
}

RowCache::~RowCache() {
  VisitEntries([](RowEntry& entry) { ::operator delete(&entry); });
}

RowEntry* RowCache::FindEntry(std::string_view key, uint64_t hash) const {
  const size_t index = table_.FindSlot(hash, [&](const RowEntry& entry) {
    PrefetchLines(&entry, 3);  // The key and the value follow the header.
    return entry.GetKey() == key;
  });
  return index == RowEntryTable::kNoSlot ? nullptr : table_.GetEntry(index);
}

RowEntry& RowCache::AddEntry(std::string_view key, uint64_t hash, size_t value_capacity) {
  RowEntry& entry = *AllocateEntry({}, key, value_capacity);
  entry.version.deletion_index = entry.version.write_index = std::min(
      GetWriteBound(key), std::max(raised_write_bound_, erased_writes_->GetWriteBound(hash)));
  entry.version.key_write_index = key_write_bounds_[GetBoundIndex(key)];
  table_.Insert(hash, entry);
  size_bytes_ += GetEntrySize(entry);
  return entry;
}

RowEntry& RowCache::SetValue(RowEntry& entry, std::string_view value) {
  RowEntry* target = &entry;
  if (value.size() > entry.value_capacity) {
    target = AllocateEntry(entry, entry.GetKey(), value.size());
    table_.Replace(FindSlot(entry), *target);
    size_bytes_ += GetEntrySize(*target) - GetEntrySize(entry);
    ::operator delete(&entry);
  }
  std::copy(value.begin(), value.end(), reinterpret_cast<char*>(target + 1) + target->key_size);
  target->value_size = static_cast<uint32_t>(value.size());
  return *target;
}

void RowCache::RetireEntry(RowEntry& entry, LogIndex published_index, size_t capacity_bytes) {
  constexpr size_t kErasureBatchSizeBytes = 3072;
  retired_size_bytes_ += GetEntrySize(entry);
  if (IsTransient(entry)) {
    if (IsErasable(entry, published_index)) {
      EraseEntry(FindSlot(entry));
    } else {
      transient_entries_.push_back({HashRowKey(entry.GetKey()), entry.version.dependency_index});
    }
  }
  if (retired_size_bytes_ >= std::min(kErasureBatchSizeBytes, capacity_bytes / 64))
    EraseTransientEntries(published_index);
  if (GetSizeBytes() > capacity_bytes) EvictEntries(published_index, capacity_bytes);
}

void RowCache::InvalidateEntries(uint64_t compact_lock, KeyspaceFilter key_write_keyspaces,
                                 LogIndex index) {
  const bool is_write_under_update = (compact_lock & kCompactModeMask) == kCompactModeMask;
  // Another key with this hash has no later version, because the compact lock covers it too,
  // unless it was reserved before.
  const auto invalidate_entry = [&](RowEntry& entry) {
    if ((HashRowKey(entry.GetKey()) ^ compact_lock) > kCompactModeMask || entry.has_reservations)
      return false;
    const bool is_key_write =
        is_write_under_update && key_write_keyspaces[GetBoundIndex(entry.GetKey())];
    entry.version = {.write_index = index,
                     .dependency_index = std::max(index, entry.version.dependency_index),
                     .deletion_index = index,
                     .key_write_index = is_key_write ? index : entry.version.key_write_index};
    return IsErasable(entry, index);
  };
  while (true) {
    const size_t slot_index = table_.FindSlot(compact_lock, invalidate_entry);
    if (slot_index == RowEntryTable::kNoSlot) return;
    EraseEntry(slot_index);
  }
}

void RowCache::RaiseWriteBounds(LogIndex index) {
  raised_write_bound_ = std::max(raised_write_bound_, index);
  for (LogIndex& bound : write_bounds_) bound = std::max(bound, index);
}

void RowCache::RaiseKeyWriteBounds(KeyspaceFilter keyspaces, LogIndex index) {
  for (size_t bound_index = 0; bound_index < kBoundCount; ++bound_index) {
    LogIndex& bound = key_write_bounds_[bound_index];
    if (keyspaces[bound_index]) bound = std::max(bound, index);
  }
}

void RowCache::EraseUnlockedEntries() {
  for (size_t index = 0; index < table_.GetSlotCount(); ++index) {
    while (table_.GetEntry(index) && !table_.GetEntry(index)->lock) EraseEntry(index);
  }
}

std::vector<const RowEntry*> RowCache::ListLockedEntries(std::string_view key_prefix) const {
  std::vector<const RowEntry*> entries;
  VisitEntries([&](const RowEntry& entry) {
    if (entry.lock && entry.GetKey().starts_with(key_prefix)) entries.push_back(&entry);
  });
  return entries;
}

size_t RowCache::FindSlot(const RowEntry& entry) const {
  return table_.FindSlot(HashRowKey(entry.GetKey()),
                         [&](const RowEntry& other) { return &other == &entry; });
}

size_t RowCache::GetBoundIndex(std::string_view key) {
  return ToInteger(GetKeyspace(key)) % kBoundCount;
}

LogIndex& RowCache::GetWriteBound(std::string_view key) {
  return write_bounds_[GetBoundIndex(key)];
}

void RowCache::EraseEntry(size_t slot_index) {
  RowEntry* entry = table_.GetEntry(slot_index);
  table_.Erase(slot_index);
  const size_t index = GetBoundIndex(entry->GetKey());
  write_bounds_[index] = std::max(write_bounds_[index], entry->version.write_index);
  erased_writes_->AddWrite(HashRowKey(entry->GetKey()), entry->version.write_index);
  key_write_bounds_[index] = std::max(key_write_bounds_[index], entry->version.key_write_index);
  size_bytes_ -= GetEntrySize(*entry);
  std::allocator<char>().deallocate(reinterpret_cast<char*>(entry), GetEntrySize(*entry));
}

// Each entry needs two dependent cache misses. The separate loops overlap those of a batch.
void RowCache::EraseTransientEntries(LogIndex published_index) {
  retired_size_bytes_ = 0;
  const auto begin = transient_entries_.begin();
  auto end = begin;
  for (; end != transient_entries_.end() && end->dependency_index <= published_index; ++end)
    table_.GetSlotLocator().PrefetchSlot(end->hash);
  for (auto transient = begin; transient != end; ++transient) {
    table_.FindSlot(transient->hash, [](const RowEntry& entry) {
      PrefetchLines(&entry, 2);
      return true;
    });
  }
  for (auto transient = begin; transient != end; ++transient) {
    const size_t index = table_.FindSlot(transient->hash, [&](const RowEntry& entry) {
      return IsTransient(entry) && IsErasable(entry, published_index);
    });
    if (index != RowEntryTable::kNoSlot) EraseEntry(index);
  }
  transient_entries_.erase(begin, end);
}

void RowCache::EvictEntries(LogIndex published_index, size_t capacity_bytes) {
  // A clock that visited adjacent slots would leave long probe sequences ahead of it.
  const size_t stride = table_.GetSlotCount() * 618 / 1000 | 1;
  for (int count = 0; count < kEvictionSlotCount && GetSizeBytes() > capacity_bytes; ++count) {
    clock_slot_index_ = (clock_slot_index_ + stride) & (table_.GetSlotCount() - 1);
    RowEntry* entry = table_.GetEntry(clock_slot_index_);
    if (entry && !std::exchange(entry->is_recently_used, false) &&
        IsErasable(*entry, published_index)) {
      EraseEntry(clock_slot_index_);
    }
  }
}

}  // namespace tallydb
