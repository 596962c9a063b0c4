#pragma once

#include <deque>
#include <memory>
#include <memory_resource>
#include <optional>
#include <string>
#include <vector>

#include "base/fiber.h"
#include "base/memory_budget.h"
#include "transaction/statement_scope.h"
#include "transaction/writes/spill_run.h"

namespace tallydb {

// Fills an empty keyspace, which no other transaction uses, from rows in any order: an external
// merge sort whose runs join the write set. It takes no row lock, and the transaction size limit
// does not apply. One buffer is sorted on the blocking pool while the caller fills the other.
class SortedLoad {
 public:
  struct Row {
    std::string key;
    std::string value;
  };

  // Without `detects_duplicates`, the keys must be distinct.
  SortedLoad(StatementScope& statement, KeyspaceId keyspace, bool detects_duplicates,
             MemoryBudget& budget);
  SortedLoad(const SortedLoad&) = delete;
  // Can suspend.
  ~SortedLoad();

  Status AddRow(std::string_view key, std::string_view value);
  // Makes the rows writes of the transaction, or returns a row whose key is not distinct.
  Result<std::optional<Row>> Finish();

 private:
  using RunList = std::vector<std::unique_ptr<SpillRun>>;
  struct Buffer {
    std::pmr::monotonic_buffer_resource arena;
    std::deque<Write> writes;
    size_t size_bytes = 0;
  };

  Status CreateFile();
  std::unique_ptr<SpillRun> CreateRun() const;
  void RecordDuplicate(const Mutation& mutation);
  Status StartSpill();
  Status WaitForSpill();
  // Sets duplicate_ if two of the returned writes have one key.
  std::vector<WriteReference> SortBuffer(const Buffer& buffer);
  Status SpillBuffer(const Buffer& buffer);
  // Replaces each kMergeWidth runs by one, in a new file.
  Status MergeRuns();
  Status CopyWrites(WriteIterator& source, SpillRun& destination);

  StatementScope& statement_;
  const KeyspaceId keyspace_;
  const bool detects_duplicates_;
  MemoryBudget& budget_;
  size_t buffer_capacity_bytes_;
  size_t reserved_bytes_ = 0;
  std::unique_ptr<Buffer> open_buffer_ = std::make_unique<Buffer>();
  std::unique_ptr<Buffer> spilled_buffer_;
  Waiter spill_completion_;

  // These belong to the pool's thread while spilled_buffer_ is set.
  Status spill_status_;
  int64_t spill_heap_bytes_ = 0;  // The growth of the block index in the last spill.
  std::shared_ptr<SpillFile> file_;
  RunList runs_;
  std::optional<Row> duplicate_;
};

}  // namespace tallydb
