#pragma once

#include <vector>

#include "transaction/isolation/serializable_validator.h"

namespace tallydb {

// The reads of a serializable transaction that its locks protect instead of the validator, such as
// those of a foreign key check. A rollback to a savepoint releases the locks although the client
// has learned the result, so the reads since that savepoint then join the read set.
class LockedReads {
 public:
  size_t GetCount() const { return ranges_.size(); }

  void AddRange(KeyRange range) {
    if (ranges_.size() == kMaximumOrderedCount) return later_ranges_.AddRange(std::move(range));
    ranges_.push_back(std::move(range));
  }

  void AddKey(std::string_view key) { AddRange({std::string(key), std::string(key) + '\0'}); }

  // Moves to `reads` at least the ranges that were added since GetCount returned `retained_count`.
  void MoveToReadSet(size_t retained_count, KeySet& reads) {
    for (; ranges_.size() > retained_count; ranges_.pop_back())
      reads.AddRange(std::move(ranges_.back()));
    for (const auto& [begin, end] : later_ranges_.GetRanges()) reads.AddRange({begin, end});
    later_ranges_ = {};
  }

 private:
  static constexpr size_t kMaximumOrderedCount = 1024;

  std::vector<KeyRange> ranges_;
  KeySet later_ranges_;  // Has a bounded size, but no order.
};

}  // namespace tallydb
