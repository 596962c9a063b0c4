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
  // A lookup reads and decodes one block, so a run for lookups has blocks of this many writes.
  static constexpr size_t kLookupBlockWriteCount = 48;

  // `write_count` sizes the filter and the blocks.
  SpillRun(std::shared_ptr<SpillFile> file, size_t write_count, bool has_filter,
           size_t block_write_count = SIZE_MAX);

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
  // Inline, so that the cache misses in the filters of many runs overlap.
  bool MayContain(std::string_view key, uint64_t key_hash) const {
    const uint64_t mask = GetFilterMask(key_hash);
    return (!HasFilter() ||
            (filter_words_[GetFilterWordIndex(key_hash, filter_words_.size())] & mask) == mask) &&
           key >= first_key_ && key <= last_key_;
  }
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

  // A key sets five bits of one word.
  static uint64_t GetFilterMask(uint64_t hash) {
    uint64_t mask = 0;
    for (int shift = 34; shift < 64; shift += 6) mask |= uint64_t{1} << (hash >> shift & 63);
    return mask;
  }

  static size_t GetFilterWordIndex(uint64_t hash, size_t word_count) {
    return (hash & 0xFFFFFFFF) * word_count >> 32;
  }

  Status FinishBlock();
  Result<std::shared_ptr<const Block>> LoadBlock(size_t block_index) const;

  const std::shared_ptr<SpillFile> file_;
  uint64_t number_offset_ = 0;
  const size_t block_size_bytes_;
  const size_t block_write_count_;
  std::vector<uint64_t> filter_words_;
  std::vector<BlockIndexEntry> block_index_;
  std::string first_key_;
  std::string open_block_bytes_;
  size_t open_block_write_count_ = 0;
  std::string last_key_;
  mutable std::shared_ptr<Block> cached_block_;
  mutable size_t cached_block_index_ = 0;
};

}  // namespace tallydb
