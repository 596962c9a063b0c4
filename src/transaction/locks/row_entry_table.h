#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "base/prefetch_list.h"

namespace tallydb {

struct RowEntry;

// A hash table of pointers, with linear probing. Each slot also holds bits 3 to 22 of the hash, so
// a lookup of an absent key, a removal and a resize read no entry
// (journal/decisions/row-table-memory.md). It does not own the entries. Insert and Erase can move
// other entries to different slots.
class RowEntryTable {
 public:
  static constexpr size_t kNoSlot = SIZE_MAX;

  // The address and size of the slot array in one word. It stays safe to use after a resize.
  struct SlotLocator {
    bool operator==(const SlotLocator&) const = default;
    void PrefetchSlot(uint64_t hash) const {
      const uint64_t index = GetTag(hash) << index_bit_count >> kTagBitCount;
      // NOLINTNEXTLINE(performance-no-int-to-ptr)
      PrefetchLines(reinterpret_cast<const void*>(uintptr_t{address} + index * sizeof(Slot)), 1);
    }

    uint64_t address : 56;
    uint64_t index_bit_count : 8;
  };

  SlotLocator GetSlotLocator() const {
    return {reinterpret_cast<uintptr_t>(slots_.data()),
            static_cast<uint64_t>(std::countr_zero(slots_.size()))};
  }
  size_t GetSlotCount() const { return slots_.size(); }  // A power of two.
  size_t GetSizeBytes() const { return slots_.size() * sizeof(Slot); }

  // Returns nullptr if the slot is empty.
  RowEntry* GetEntry(size_t slot_index) const {
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    return reinterpret_cast<RowEntry*>(uintptr_t{slots_[slot_index].address} << kAlignmentBitCount);
  }

  // Returns the first slot that can have `hash` and whose entry `matches`, or kNoSlot.
  size_t FindSlot(uint64_t hash, const auto& matches) const {
    const uint64_t tag = GetTag(hash);
    for (size_t index = GetHomeIndex(tag); slots_[index].address != 0;
         index = GetNextIndex(index)) {
      if (slots_[index].tag == tag && matches(*GetEntry(index))) return index;
    }
    return kNoSlot;
  }

  void Insert(uint64_t hash, RowEntry& entry);
  void Replace(size_t slot_index, RowEntry& entry);
  void Erase(size_t slot_index);

 private:
  static constexpr int kTagBitCount = 20;
  static constexpr int kAlignmentBitCount = 4;

  struct Slot {
    uint64_t tag : kTagBitCount = 0;
    uint64_t address : 64 - kTagBitCount = 0;
  };

  static uint64_t GetTag(uint64_t hash) { return hash >> 3 & ((1U << kTagBitCount) - 1); }
  size_t GetHomeIndex(uint64_t tag) const { return tag * slots_.size() >> kTagBitCount; }
  size_t GetNextIndex(size_t index) const { return (index + 1) & (slots_.size() - 1); }
  size_t FindEmptySlot(uint64_t tag) const;

  std::vector<Slot> slots_ = std::vector<Slot>(8);
  size_t entry_count_ = 0;
};

}  // namespace tallydb
