#include "sql/types/arena.h"

#include <algorithm>

namespace tallydb::sql {
namespace {

constexpr size_t kMinimumBlockSizeBytes = 1024;
constexpr size_t kMaximumBlockSizeBytes = 64 * 1024;
constexpr size_t kMaximumSpareSizeBytes = 8 * 1024;

}  // namespace

void Arena::AddBlock(size_t minimum_size_bytes) {
  if (spare_block_.data != nullptr && spare_block_.size_bytes >= minimum_size_bytes) {
    blocks_.push_back(std::exchange(spare_block_, {}));
  } else {
    const size_t size_bytes =
        std::max(minimum_size_bytes,
                 std::clamp(size_bytes_, kMinimumBlockSizeBytes, kMaximumBlockSizeBytes));
    blocks_.push_back({std::make_unique_for_overwrite<char[]>(size_bytes), size_bytes,
                       LargeValueCharge(size_bytes)});
  }
  size_bytes_ += blocks_.back().size_bytes;
  used_bytes_ = 0;
  PoisonUnusedBytes();
}

void Arena::PoisonUnusedBytes() const {
  PoisonMemory(spare_block_.data.get(), spare_block_.data ? spare_block_.size_bytes : 0);
  if (blocks_.empty()) return;
  PoisonMemory(blocks_.back().data.get() + used_bytes_, blocks_.back().size_bytes - used_bytes_);
}

void Arena::ReleaseBlocksAfter(size_t block_count) {
  for (; blocks_.size() > block_count; blocks_.pop_back()) {
    Block& block = blocks_.back();
    size_bytes_ -= block.size_bytes;
    if (block.size_bytes > spare_block_.size_bytes && block.size_bytes <= kMaximumSpareSizeBytes) {
      spare_block_ = std::move(block);
    }
  }
}

}  // namespace tallydb::sql
