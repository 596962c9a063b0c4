#pragma once

#include <string>

#include "sql/executor/execution.h"

namespace tallydb::sql {

// The rows of one partition of a window, which can spill. Rows and peer groups count from 0.
class WindowPartition {
 public:
  // Reads the rows in any order, and fastest in ascending order.
  class Cursor {
   public:
    explicit Cursor(const WindowPartition& partition)
        : partition_(partition), reader_(partition.rows_) {}

    // Call after the partition has changed.
    void Reset();
    // These require 0 <= row_index < GetRowCount().
    Result<int64_t> ReadGroupIndex(int64_t row_index);
    // Stores the row in its slots. Its data is valid until this cursor reads another row.
    Status LoadRow(int64_t row_index);

   private:
    Status MoveTo(int64_t row_index);

    const WindowPartition& partition_;
    RecordStore::Reader reader_;
    int64_t row_index_ = -1;
    Record record_;
  };

  // Both arguments outlive the partition's use.
  WindowPartition(Execution& execution, std::span<const SlotIndex> slots);

  // `payload` is the result of Execution::EncodeSlots.
  Status AppendRow(std::string_view payload, bool starts_group);
  int64_t GetRowCount() const { return row_count_; }
  void Clear();

 private:
  Execution& execution_;
  const std::span<const SlotIndex> slots_;
  RecordStore rows_;  // A key is the row index and the group index, both big-endian.
  int64_t row_count_ = 0;
  int64_t group_count_ = 0;
};

}  // namespace tallydb::sql
