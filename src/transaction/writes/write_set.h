#pragma once

#include <limits>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/memory_budget.h"
#include "transaction/writes/spill_run.h"

namespace tallydb {

struct TransactionManagerOptions;
class WriteCursor;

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

  // Fails with kProgramLimitExceeded above the maximum transaction size.
  Status AddWrite(const Mutation& mutation);
  // Returns the newest visible write of `key`, whose value is valid until the next call.
  Result<std::optional<Write>> FindWrite(std::string_view key, uint64_t write_limit);
  // The cursor must be destroyed before Clear.
  std::unique_ptr<WriteCursor> OpenCursor(KeyRange range, ScanDirection direction,
                                          uint64_t write_limit) const;
  // Appends the newest write of each key, in key order. Requires !HasSpilled().
  void ListMutations(std::vector<Mutation>& mutations) const;

  // Discards the writes whose number is at least `write_count`.
  void DiscardWrites(uint64_t write_count);
  void Clear();

 private:
  friend class WriteCursor;
  class MemoryIterator;
  struct MemoryTable;
  struct NumberRange {
    uint64_t begin;
    uint64_t end;
  };

  bool IsDiscarded(uint64_t number) const;
  Status SpillMemoryTable();
  void ResetMemoryTable();

  const TransactionManagerOptions& options_;
  MemoryBudget& budget_;
  size_t reserved_bytes_ = 0;
  uint64_t write_count_ = 0;
  size_t size_bytes_ = 0;
  std::shared_ptr<MemoryTable> memory_table_;  // Shared with cursors, which outlive a spill.
  std::vector<NumberRange> discarded_ranges_;  // Ascending and disjoint.
  std::unique_ptr<SpillFile> spill_file_;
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
  struct Source {
    std::unique_ptr<WriteIterator> iterator;
    const Write* write = nullptr;
  };

  bool IsLater(const Source& left, const Source& right) const;
  Status AdvanceLastSource();

  const WriteSet& write_set_;
  const KeyRange range_;
  const bool is_forward_;
  const uint64_t write_limit_;
  std::vector<Source> unstarted_sources_;
  std::vector<Source> source_heap_;
  std::string key_;
  std::string value_;
  Mutation mutation_;
};

}  // namespace tallydb
