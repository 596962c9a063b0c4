#pragma once

#include <cstddef>
#include <cstring>
#include <memory>
#include <span>
#include <string_view>
#include <type_traits>
#include <utility>
#include <vector>

#include "base/memory_poisoning.h"
#include "sql/types/large_values.h"

namespace tallydb::sql {

// A bump allocator for the variable-length data of values. An unused arena owns no memory.
// Moving an arena keeps its allocations valid. Not thread-safe.
class Arena {
 public:
  // A state that Rewind can restore.
  struct Mark {
    size_t block_count = 0;
    size_t used_bytes = 0;
  };

  // Returns `size_bytes` uninitialized bytes without any alignment.
  char* AllocateBytes(size_t size_bytes) {
    if (blocks_.empty() || size_bytes > blocks_.back().size_bytes - used_bytes_) [[unlikely]] {
      AddBlock(size_bytes);
    }
    char* bytes = blocks_.back().data.get() + std::exchange(used_bytes_, used_bytes_ + size_bytes);
    UnpoisonMemory(bytes, size_bytes);
    return bytes;
  }

  // Returns `count` value-initialized objects.
  template <typename T>
    requires std::is_trivially_destructible_v<T>
  std::span<T> AllocateArray(size_t count) {
    const size_t array_size_bytes = count * sizeof(T);  // NOLINT(bugprone-sizeof-expression)
    size_t size_bytes = array_size_bytes + alignof(T) - 1;
    void* bytes = AllocateBytes(size_bytes);
    T* objects = static_cast<T*>(std::align(alignof(T), array_size_bytes, bytes, size_bytes));
    std::uninitialized_value_construct_n(objects, count);
    return {objects, count};
  }

  std::string_view CopyBytes(std::string_view bytes) {
    if (bytes.empty()) return {};
    char* copy = AllocateBytes(bytes.size());
    std::memcpy(copy, bytes.data(), bytes.size());
    return {copy, bytes.size()};
  }

  Mark GetMark() const { return {blocks_.size(), used_bytes_}; }

  // Frees everything allocated after `mark` was taken, for example once per row.
  void Rewind(Mark mark) {
    if (blocks_.size() != mark.block_count) ReleaseBlocksAfter(mark.block_count);
    used_bytes_ = mark.used_bytes;
    if (kHasAddressSanitizer) PoisonUnusedBytes();
  }

  // Frees every allocation. Keeps one small block for reuse.
  void Reset() { Rewind({}); }

  // Returns the total size of the blocks in use, for memory accounting.
  size_t GetSizeBytes() const { return size_bytes_; }

 private:
  struct Block {
    std::unique_ptr<char[]> data;
    size_t size_bytes = 0;
    LargeValueCharge charge;
  };

  void AddBlock(size_t minimum_size_bytes);
  void ReleaseBlocksAfter(size_t block_count);
  void PoisonUnusedBytes() const;

  std::vector<Block> blocks_;
  Block spare_block_;      // Avoids a malloc per row when Rewind crosses a block boundary.
  size_t used_bytes_ = 0;  // Of the last block.
  size_t size_bytes_ = 0;
};

}  // namespace tallydb::sql
