#pragma once

#include <cstdint>
#include <memory>
#include <memory_resource>
#include <optional>
#include <span>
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

inline Mutation CopyMutation(const Mutation& mutation, std::pmr::memory_resource& arena) {
  const auto& [type, key, value] = mutation;
  auto* bytes = static_cast<char*>(arena.allocate(key.size() + value.size(), 1));
  std::copy(value.begin(), value.end(), std::copy(key.begin(), key.end(), bytes));
  return {type, {bytes, key.size()}, {bytes + key.size(), value.size()}};
}

// Iterates over sorted writes in one direction.
class WriteIterator {
 public:
  virtual ~WriteIterator() = default;
  // Returns the next write, which is valid until the next call, or nullptr at the end.
  virtual Result<const Write*> ReadWrite() = 0;
};

// A write with the first bytes of its key after the keyspace, which decide most comparisons.
struct WriteReference {
  explicit WriteReference(const Write& target);

  uint64_t high_prefix;
  uint64_t low_prefix;
  const Write* write;
};

// Requires writes of one keyspace.
void SortWrites(std::vector<WriteReference>& writes);

// Sorted writes in a spill file, with a block index and an optional Bloom filter in memory.
class SpillRun {
 public:
  // `write_count` sizes the filter and the blocks.
  SpillRun(std::shared_ptr<SpillFile> file, size_t write_count, bool has_filter);

  // Call in ascending order, then call Finish. A run without a filter can be extended afterwards.
  Status AddWrite(const Write& write);
  Status Finish();
  // Adds `writes`, and calls Finish.
  Status AddWrites(std::span<const WriteReference> writes);
  // Adds `offset` to the number of every write.
  void SetNumberOffset(uint64_t offset) {
    number_offset_ = offset;
    cached_block_.reset();
  }

  bool HasFilter() const { return !filter_words_.empty(); }
  std::string_view GetLastKey() const { return last_key_; }
  bool Overlaps(const KeyRange& range) const {
    return first_key_ < range.end && last_key_ >= range.begin;
  }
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

  const std::shared_ptr<SpillFile> file_;
  uint64_t number_offset_ = 0;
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
