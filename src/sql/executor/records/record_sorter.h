#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "sql/executor/records/record_store.h"
#include "sql/types/arena.h"

namespace tallydb::sql {

// A stable external merge sort of records by the bytes of their keys.
class RecordSorter {
 public:
  // `environment` outlives the sorter.
  explicit RecordSorter(const ExecutionEnvironment& environment);
  ~RecordSorter();

  // Promises that at most `record_count` records will be read. Call it before Add.
  void SetReadLimit(uint64_t record_count) { read_limit_ = record_count; }
  // Returns false if a record with `key` cannot be within the read limit.
  bool IsCandidate(std::string_view key) const { return !has_cutoff_ || key < cutoff_key_; }
  Status Add(Record record);
  // Call once, between the last Add and the first ReadNext.
  Status Finish();
  // Returns false at the end. `record` is valid until the next call.
  Result<bool> ReadNext(Record& record);
  void Clear();

 private:
  class RunMerger;

  struct Entry {
    uint64_t key_prefix[2];  // Big-endian and zero-padded; decides most comparisons.
    const char* data;
    uint32_t key_size_bytes;
    uint32_t payload_size_bytes;

    Record GetRecord() const {
      return {{data, key_size_bytes}, {data + key_size_bytes, payload_size_bytes}};
    }
  };

  struct Run {
    std::unique_ptr<RecordStore> records;
    int merge_count = 0;
  };

  void StoreEntry(Record record);
  void SortEntries();
  void DiscardEntriesPastLimit();
  Status SpillEntries();
  Status MergeLastRuns();

  const ExecutionEnvironment& environment_;
  Arena arena_;
  std::vector<Entry> entries_;
  MemoryReservation reservation_;
  std::vector<Run> runs_;  // In input order.
  std::unique_ptr<RunMerger> merger_;
  size_t next_entry_index_ = 0;
  uint64_t read_limit_ = UINT64_MAX;
  bool has_cutoff_ = false;
  std::string cutoff_key_;
};

}  // namespace tallydb::sql
