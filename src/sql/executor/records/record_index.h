#pragma once

#include <memory>
#include <optional>
#include <string>

#include "sql/executor/records/record_sorter.h"
#include "sql/executor/records/record_table.h"

namespace tallydb::sql {

// A multimap of records: a hash table while it fits its share of the memory budget, and otherwise
// a sorted spill file with one index entry per block.
class RecordIndex {
 public:
  // `environment` outlives the index.
  explicit RecordIndex(const ExecutionEnvironment& environment)
      : environment_(environment), sorter_(environment) {}

  // Makes an empty index use no hash table until Clear.
  void UseSortedStore() { is_full_ = true; }
  Status Add(Record record);
  // Can return false for a spilled record.
  bool HasKey(std::string_view key) const { return table_.Find(key) != nullptr; }
  // Call once, between the last Add and the first Seek.
  Status Finish();
  // Selects the records with `key`, in the order of their addition, or every record if `key` is
  // missing. `key` must stay valid while they are read.
  void Seek(std::optional<std::string_view> key);
  // Returns false at the end of the selection. `payload` is valid until the next call.
  Result<bool> ReadNext(std::string_view& payload);
  // True if the next Add would spill, or an earlier one has.
  bool IsFull() const { return is_full_; }
  bool IsSpilled() const { return spilled_records_ != nullptr; }
  // Adds every record to `target`, and clears this index, which is empty, or spilled and finished.
  Status MoveSpilledRecords(RecordIndex& target);
  void Clear();

 private:
  using Entry = RecordTable::Entry;

  Status MoveEntriesToSorter();
  void SelectList(const RecordTable::Slot& slot) {
    last_entry_ = slot.entry;
    next_entry_ = last_entry_->next;
  }
  void ClearEntries();

  const ExecutionEnvironment& environment_;
  RecordTable table_;  // A slot has the last entry of a circular list of those with its key.
  MemoryReservation reservation_;
  bool is_full_ = false;

  RecordSorter sorter_;
  std::unique_ptr<RecordStore> spilled_records_;
  std::optional<RecordStore::Reader> reader_;

  std::optional<std::string_view> selected_key_;
  const Entry* next_entry_ = nullptr;
  const Entry* last_entry_ = nullptr;
  RecordTable::SlotSet::const_iterator next_slot_;  // Without a selected key.
};

}  // namespace tallydb::sql
