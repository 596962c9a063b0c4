#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>
#include <vector>

#include "sql/executor/record_sorter.h"

namespace tallydb::sql {

// A multimap of records: a hash table while it fits its share of the memory budget, and otherwise
// a sorted spill file with one index entry per block.
class RecordIndex {
 public:
  // `environment` outlives the index.
  explicit RecordIndex(const ExecutionEnvironment& environment)
      : environment_(environment), sorter_(environment) {}

  Status Add(Record record);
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
  void Clear();

 private:
  static constexpr uint32_t kNoEntry = UINT32_MAX;

  struct Entry {
    std::string_view payload;
    uint32_t next_index = kNoEntry;  // The next entry with the same key.
  };
  struct Chain {
    uint32_t first_index;
    uint32_t last_index;
  };

  Status MoveEntriesToSorter();
  void ClearEntries();

  const ExecutionEnvironment& environment_;
  Arena arena_;
  std::vector<Entry> entries_;
  absl::flat_hash_map<std::string_view, Chain> chains_;
  MemoryReservation reservation_;
  bool is_full_ = false;

  RecordSorter sorter_;
  std::unique_ptr<RecordStore> spilled_records_;
  std::optional<RecordStore::Reader> reader_;

  std::optional<std::string_view> selected_key_;
  uint32_t next_index_ = kNoEntry;
};

}  // namespace tallydb::sql
