#pragma once

#include <memory>
#include <string>

#include "base/test_thresholds.h"
#include "sql/executor/execution.h"

namespace tallydb::sql {

// Serves the lookups in one keyspace from one cursor while their keys ascend in small steps, as in
// a merge join. It measures what that saves, and declines lookups for longer after each loss.
// It reads ReadScope::kStatement, and passes rows that were not requested.
class SequentialReader {
 public:
  SequentialReader(Execution& execution, KeyspaceId keyspace)
      : execution_(execution), keyspace_(keyspace) {}

  // Moves to the first entry at or after `key`, or returns false if the caller should instead make
  // its own read, which costs `lookup_cost`.
  Result<bool> TrySeek(std::string_view key, int lookup_cost) {
    if (declined_count_ == 0) return SeekOrDecline(key, lookup_cost);
    --declined_count_;
    return false;
  }
  bool IsDeclining() const { return cursor_ == nullptr; }
  // Counts lookups that the caller has made without TrySeek.
  void SkipLookups(int lookup_count) {
    declined_count_ = std::max(0, declined_count_ - lookup_count);
    distant_key_count_ = std::min(distant_key_count_ + lookup_count, INT16_MAX);
  }
  // These require that the last TrySeek has returned true. The cursor is null after the last entry.
  const RowCursor* FindEntry() const { return has_entry_ ? cursor_.get() : nullptr; }
  // Moves past the current entry, which must exist.
  Status Advance();
  // Returns false, like TrySeek, unless it can append the few entries of `range` to `entries`.
  Result<bool> TryReadRange(const KeyRange& range, Arena& arena, std::vector<Record>& entries);
  void Close();

 private:
  // A short statement never opens the cursor.
  static inline const int kInitialDeclinedCount = SelectThreshold(32, 5);

  Result<bool> SeekOrDecline(std::string_view key, int lookup_cost);
  // Without a cursor: returns true if one seems worth its seek.
  bool ShouldOpenCursor(std::string_view key);
  void DeclineNextLookups();
  Status AdvanceCursor();

  Execution& execution_;
  const KeyspaceId keyspace_;
  std::unique_ptr<RowCursor> cursor_;
  bool has_entry_ = false;
  std::string lower_bound_;  // The cursor is at the first entry at or after this key.
  int saved_cost_ = 0;       // Of the recent lookups.
  int declined_count_ = kInitialDeclinedCount;  // Of the next lookups.
  int backoff_count_ = kInitialDeclinedCount;
  int distant_key_count_ = 0;  // Ascending ones, since the last cursor.
};

}  // namespace tallydb::sql
