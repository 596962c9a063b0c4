#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/spill_file.h"
#include "engine/mutation.h"

namespace tallydb {

// Occurs only in write sets. Its value is the transaction's encoded Reservation of the row, which
// a reader applies to the committed version.
inline constexpr MutationType kReservationWrite{0xFF};

// One version in a write set. Writes are ordered by key, then from newest to oldest.
struct Write {
  Mutation mutation;
  uint64_t number = 0;  // The count of earlier writes of the transaction.

  friend bool operator<(const Write& left, const Write& right) {
    const int order = left.mutation.key.compare(right.mutation.key);
    return order != 0 ? order < 0 : left.number > right.number;
  }
};

// Iterates over sorted writes in one direction.
class WriteIterator {
 public:
  virtual ~WriteIterator() = default;
  // Returns the next write, which is valid until the next call, or nullptr at the end.
  virtual Result<const Write*> ReadWrite() = 0;
};

// Sorted writes in a spill file, with a Bloom filter and a block index in memory.
class SpillRun {
 public:
  // `file` must outlive the run. `write_count` sizes the filter and the blocks.
  SpillRun(SpillFile& file, size_t write_count);

  // Call in ascending order, then call Finish.
  Status AddWrite(const Write& write);
  Status Finish();

  bool MayContain(std::string_view key, uint64_t key_hash) const;
  // Forward, starts at the first write with a key at or after `boundary_key`; backward, at the last
  // write with a key before it.
  std::unique_ptr<WriteIterator> OpenIterator(std::string_view boundary_key,
                                              ScanDirection direction) const;

 private:
  class Iterator;
  struct Block {
    std::string bytes;
    std::vector<Write> writes;
  };
  struct BlockIndexEntry {
    std::string last_key;
    SpillFile::BlockHandle handle;
  };

  Result<std::shared_ptr<const Block>> LoadBlock(size_t block_index) const;

  SpillFile& file_;
  const size_t block_size_bytes_;
  std::vector<uint64_t> filter_words_;
  std::vector<BlockIndexEntry> block_index_;
  std::string first_key_;
  std::string open_block_bytes_;
  std::string last_key_;
  mutable std::shared_ptr<const Block> cached_block_;
  mutable size_t cached_block_index_ = 0;
};

}  // namespace tallydb
