#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/spill_file.h"
#include "sql/executor/execution_environment.h"
#include "sql/executor/records/memory_reservation.h"
#include "sql/types/errors.h"

namespace tallydb::sql {

struct Record {
  std::string_view key;
  std::string_view payload;
};

// A sequence of records, in memory up to its share of the budget and in a spill file after that.
class RecordStore {
 public:
  static constexpr size_t kDefaultBlockSizeBytes = 64 << 10;

  // Reads from the first record. The store must not change while a reader is in use.
  class Reader {
   public:
    explicit Reader(const RecordStore& store) : store_(&store) {}

    // Returns false at the end. `record` is valid until the next call.
    Result<bool> ReadNext(Record& record);
    void Rewind();
    // Requires records in key order. Moves to a position not after the first record with `key`.
    void SeekNear(std::string_view key);

   private:
    const RecordStore* store_;
    size_t next_block_index_ = 0;
    std::string_view remaining_;
    std::string buffer_;
    size_t buffered_block_index_ = SIZE_MAX;
  };

  struct Position {
    size_t block_index = 0;
    size_t offset_bytes = 0;  // In that block.
  };

  // Reads from `start`, and allows Append calls between its own.
  class GrowingReader {
   public:
    explicit GrowingReader(const RecordStore& store, Position start = {0, 0})
        : store_(&store), block_index_(start.block_index), copied_size_bytes_(start.offset_bytes) {}

    // Requires a further record. The result is valid until the next call.
    Result<std::string_view> ReadNextPayload();

   private:
    const RecordStore* store_;
    size_t block_index_ = 0;
    size_t copied_size_bytes_ = 0;  // Of that block.
    std::string buffer_;
    size_t buffer_offset_ = 0;
  };

  // `environment` outlives the store. If `is_on_disk`, every full block is spilled.
  explicit RecordStore(const ExecutionEnvironment& environment, bool is_on_disk = false,
                       size_t block_size_bytes = kDefaultBlockSizeBytes)
      : environment_(environment), is_on_disk_(is_on_disk), block_size_bytes_(block_size_bytes) {}

  Status Append(Record record);
  // Returns the position of the next appended record. It is valid until Clear.
  Position GetEndPosition() const { return {blocks_.size(), open_block_.bytes.size()}; }
  bool IsEmpty() const { return blocks_.empty() && open_block_.bytes.empty(); }
  void Clear();

 private:
  struct Block {
    std::string first_key;
    std::string bytes;  // Empty if the block is spilled.
    SpillFile::BlockHandle handle;
  };

  Status CloseBlock();

  const ExecutionEnvironment& environment_;
  const bool is_on_disk_;
  const size_t block_size_bytes_;
  std::vector<Block> blocks_;
  Block open_block_;
  size_t memory_size_bytes_ = 0;
  MemoryReservation reservation_;
  std::unique_ptr<SpillFile> file_;
};

}  // namespace tallydb::sql
