#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <string_view>

#include "sql/executor/records/record_store.h"
#include "sql/types/arena.h"

namespace tallydb::sql {

// A hash table of records by their keys. A slot is one pointer, and an entry is contiguous, so a
// lookup in a large table has two cache misses.
class RecordTable {
 public:
  // Its key and its payload follow it.
  struct Entry {
    std::string_view GetKey() const {
      return {reinterpret_cast<const char*>(this + 1), key_size_bytes};
    }
    std::string_view GetPayload() const {
      return {GetKey().data() + key_size_bytes, payload_size_bytes};
    }

    union {  // For the owner of the table.
      Entry* next;
      size_t index;
    };
    uint32_t key_size_bytes;
    uint32_t payload_size_bytes;
  };
  struct Slot {
    mutable Entry* entry;  // Can be replaced by one with the same key.
  };

 private:
  struct Hash {
    using is_transparent = void;  // NOLINT(readability-identifier-naming)
    using is_avalanching = void;  // NOLINT(readability-identifier-naming)
    size_t operator()(std::string_view key) const;
    size_t operator()(Slot slot) const { return (*this)(slot.entry->GetKey()); }
  };
  struct Equality {
    using is_transparent = void;  // NOLINT(readability-identifier-naming)
    bool operator()(std::string_view key, Slot slot) const { return key == slot.entry->GetKey(); }
    bool operator()(Slot left, Slot right) const { return (*this)(left.entry->GetKey(), right); }
  };

 public:
  using SlotSet = boost::unordered_flat_set<Slot, Hash, Equality>;

  // Returns null if no entry has `key`. The result is valid until the next Insert.
  const Slot* Find(std::string_view key) const;
  // Returns a copy of `record` that lasts until Clear, and is not yet in a slot.
  Entry* CreateEntry(Record record);
  // Requires that no slot has its key. Can suspend.
  void Insert(Entry* entry);
  const SlotSet& GetSlots() const { return slots_; }
  size_t GetSizeBytes() const {
    return arena_.GetSizeBytes() + slots_.bucket_count() * (sizeof(Slot) + 1);
  }
  void Clear();

 private:
  SlotSet slots_;
  Arena arena_;
};

}  // namespace tallydb::sql
