#pragma once

#include <limits>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/memory_budget.h"
#include "transaction/writes/write_merger.h"

namespace tallydb {

class MemoryTable;
struct TransactionManagerOptions;
class WriteCursor;

inline KeyRange MakeUnboundedRange() {
  return {"", std::string(kKeyspacePrefixSizeBytes + 1, '\xFF')};
}

// The writes of one transaction, every version of each key: in memory, and past a threshold in
// sorted runs on disk. Readers pass a `write_limit` and see the writes with a smaller number.
class WriteSet {
 public:
  static constexpr uint64_t kAllWrites = std::numeric_limits<uint64_t>::max();

  WriteSet(const TransactionManagerOptions& options, MemoryBudget& budget);
  ~WriteSet();
  std::unique_ptr<WriteSet> CreateEmptyCopy() const {
    return std::make_unique<WriteSet>(options_, budget_);
  }

  uint64_t GetWriteCount() const { return write_count_; }
  // The sum of the key and value sizes of every version.
  size_t GetSizeBytes() const { return size_bytes_; }
  bool HasSpilled() const { return !runs_.empty(); }

  // Fails with kProgramLimitExceeded if the writes with `is_limited` exceed the maximum transaction
  // size.
  Status AddWrite(const Mutation& mutation, bool is_limited = true);
  // Adds a run of one keyspace, whose writes have the number 0. None of its keys may have a write.
  void AddRun(std::unique_ptr<SpillRun> run);
  // Returns the newest visible write of `key`, whose value is valid until the next call.
  Result<std::optional<Write>> FindWrite(std::string_view key, uint64_t write_limit);
  // The cursor must be destroyed before Clear.
  std::unique_ptr<WriteCursor> OpenCursor(KeyRange range, ScanDirection direction,
                                          uint64_t write_limit) const;
  // Appends the newest write of each key, in key order. Requires !HasSpilled().
  void ListMutations(std::vector<Mutation>& mutations) const;
  // Call before reading every write. Faster than the sort that a cursor would cause.
  void SortMemoryTable();

  // Discards the writes whose number is at least `write_count`.
  void DiscardWrites(uint64_t write_count);
  void Clear();

 private:
  friend class WriteCursor;
  struct KeyspaceState {
    std::string last_key;  // No write has a higher key.
    SpillRun* newest_run = nullptr;
    std::vector<const SpillRun*> runs;  // Oldest first.
  };
  struct NumberRange {
    uint64_t begin;
    uint64_t end;
  };

  bool IsDiscarded(uint64_t number) const;
  void RecordKey(std::string_view key);
  void TrackKeyspaces();
  Status SpillMemoryTable();
  Status SpillWrites(KeyspaceState& keyspace, std::vector<WriteReference>& writes);
  void ResetMemoryTable();

  const TransactionManagerOptions& options_;
  MemoryBudget& budget_;
  size_t reserved_bytes_ = 0;
  uint64_t write_count_ = 0;
  size_t size_bytes_ = 0;
  size_t limited_size_bytes_ = 0;
  // Empty in a short transaction; otherwise it has every written keyspace.
  std::map<KeyspaceId, KeyspaceState> keyspaces_;
  std::shared_ptr<MemoryTable> memory_table_;  // Shared with cursors, which outlive a spill.
  std::vector<NumberRange> discarded_ranges_;  // Ascending and disjoint.
  std::shared_ptr<SpillFile> spill_file_;
  std::vector<std::unique_ptr<SpillRun>> runs_;  // Oldest first.
  std::string found_value_;
};

// Returns the newest visible write of each key of a range, deletions included.
class WriteCursor {
 public:
  WriteCursor(const WriteSet& write_set, KeyRange range, ScanDirection direction,
              uint64_t write_limit);

  // Returns the next mutation, which is valid until the next call, or nullptr at the end.
  Result<const Mutation*> ReadMutation();

 private:
  bool IsVisible(const Write& write) const {
    return write.number < write_limit_ && !write_set_.IsDiscarded(write.number);
  }
  Result<const Mutation*> ReadNextMutation();
  Result<const Mutation*> ReadPreviousMutation();

  const WriteSet& write_set_;
  const KeyRange range_;
  const bool is_forward_;
  const uint64_t write_limit_;
  WriteMerger merger_;
  // Moving backward, the first write of the next key.
  std::optional<const Write*> unread_write_;
  std::string key_;
  std::string value_;
  Mutation mutation_;
};

}  // namespace tallydb
