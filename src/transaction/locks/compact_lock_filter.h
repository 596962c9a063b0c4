#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <vector>

namespace tallydb {

// A Bloom filter of the key hashes of compact locks, with one word for each lookup. It ignores the
// low bits of a hash, which hold a lock's mode, and the high bits, which select its shard. A
// default-constructed filter is disabled, and can contain every hash.
class CompactLockFilter {
 public:
  CompactLockFilter() = default;
  // Has the capacity for at least twice `lock_count` calls of Add.
  explicit CompactLockFilter(size_t lock_count)
      : words_(std::bit_ceil(2 * lock_count / kMaximumLocksPerWord + 1)) {}

  bool IsEnabled() const { return !words_.empty(); }
  bool IsFull() const { return added_count_ >= words_.size() * kMaximumLocksPerWord; }
  bool CanContain(uint64_t hash) const {
    return !IsEnabled() || (~words_[GetWordIndex(hash)] & GetBits(hash)) == 0;
  }
  // Requires IsEnabled.
  void Add(uint64_t hash) {
    words_[GetWordIndex(hash)] |= GetBits(hash);
    ++added_count_;
  }

 private:
  static constexpr size_t kMaximumLocksPerWord = 8;  // About 3% of false positives.

  size_t GetWordIndex(uint64_t hash) const { return hash >> 27 & (words_.size() - 1); }
  static uint64_t GetBits(uint64_t hash) {
    uint64_t bits = 0;
    for (const int shift : {3, 9, 15, 21}) bits |= uint64_t{1} << (hash >> shift & 63);
    return bits;
  }

  std::vector<uint64_t> words_;
  size_t added_count_ = 0;
};

}  // namespace tallydb
