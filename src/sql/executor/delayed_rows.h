#pragma once

#include <span>
#include <vector>

#include "base/test_thresholds.h"
#include "sql/types/value.h"

namespace tallydb::sql {

// A bounded queue for the first rows of a result, which are withheld while its plan can change.
class DelayedRows {
 public:
  // Returns false, and adds nothing, if `row` does not fit.
  bool TryPush(std::span<const Value> row) {
    size_bytes_ += (row.size() + 1) * sizeof(Value);
    for (const Value& value : row) size_bytes_ += value.HasBytes() ? value.GetBytes().size() : 0;
    if (size_bytes_ > kMaximumSizeBytes) return false;
    for (const Value& value : row) values_.push_back(value.CopyTo(arena_));
    column_count_ = row.size();
    ++row_count_;
    return true;
  }

  bool IsEmpty() const { return next_row_index_ == row_count_; }
  // Requires !IsEmpty(). The result is valid until TryPush or Clear.
  std::span<const Value> Pop() {
    return std::span(values_).subspan(next_row_index_++ * column_count_, column_count_);
  }

  void Clear() {
    values_.clear();
    if (values_.capacity() > kMaximumRetainedValueCount) values_.shrink_to_fit();
    arena_.Reset();
    size_bytes_ = row_count_ = next_row_index_ = 0;
  }

 private:
  static inline const size_t kMaximumSizeBytes = SelectThreshold(128 << 10, 1 << 10);
  static constexpr size_t kMaximumRetainedValueCount = 256;

  std::vector<Value> values_;
  Arena arena_;
  size_t size_bytes_ = 0;
  size_t column_count_ = 0;
  size_t row_count_ = 0;
  size_t next_row_index_ = 0;
};

}  // namespace tallydb::sql
