#pragma once

#include <deque>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/spill_file.h"
#include "sql/types/value.h"

namespace tallydb::sql {

// Holds the rows of a portal that the client has not fetched yet. Keeps one block in memory and the
// others in a temporary file. Every Push precedes the first Pop.
class RowQueue {
 public:
  explicit RowQueue(std::string_view spill_directory) : spill_directory_(spill_directory) {}

  Status Push(std::span<const Value> row);
  // Returns false if the queue is empty.
  Result<bool> Pop();
  // Valid until the next Pop.
  std::span<const Value> GetRow() const { return row_; }
  size_t GetRowSizeBytes() const { return row_size_bytes_; }

 private:
  const std::string spill_directory_;
  std::unique_ptr<SpillFile> file_;
  std::deque<SpillFile::BlockHandle> spilled_blocks_;
  std::string write_block_;
  std::string read_block_;
  std::string_view unread_bytes_;
  size_t row_count_ = 0;
  size_t row_size_bytes_ = 0;
  std::vector<Value> row_;
};

}  // namespace tallydb::sql
