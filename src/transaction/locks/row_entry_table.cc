#include "transaction/locks/row_entry_table.h"

#include <utility>

#include "base/status.h"

namespace tallydb {

size_t RowEntryTable::FindEmptySlot(uint64_t tag) const {
  size_t index = GetHomeIndex(tag);
  while (slots_[index].address != 0) index = GetNextIndex(index);
  return index;
}

void RowEntryTable::Insert(uint64_t hash, RowEntry& entry) {
  if (++entry_count_ > slots_.size() / 4 * 3) {
    for (const Slot slot : std::exchange(slots_, std::vector<Slot>(slots_.size() * 2))) {
      if (slot.address != 0) slots_[FindEmptySlot(slot.tag)] = slot;
    }
  }
  const size_t index = FindEmptySlot(GetTag(hash));
  slots_[index].tag = GetTag(hash);
  Replace(index, entry);
}

void RowEntryTable::Replace(size_t slot_index, RowEntry& entry) {
  slots_[slot_index].address = reinterpret_cast<uintptr_t>(&entry) >> kAlignmentBitCount;
  CHECK(GetEntry(slot_index) == &entry, "address {} does not fit a slot", fmt::ptr(&entry));
}

// Moves later entries back, so that no empty slot lies between an entry and its home.
void RowEntryTable::Erase(size_t slot_index) {
  const size_t mask = slots_.size() - 1;
  for (size_t index = GetNextIndex(slot_index); slots_[index].address != 0;
       index = GetNextIndex(index)) {
    if (((index - GetHomeIndex(slots_[index].tag)) & mask) >= ((index - slot_index) & mask)) {
      slots_[slot_index] = slots_[index];
      slot_index = index;
    }
  }
  slots_[slot_index] = {};
  --entry_count_;
}

}  // namespace tallydb
