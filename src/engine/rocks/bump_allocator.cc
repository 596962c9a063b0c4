#include "engine/rocks/bump_allocator.h"

#include <sys/mman.h>

#include <algorithm>
#include <bit>

#include "engine/rocks/huge_page_pool.h"

namespace tallydb::rocks {
namespace {

constexpr size_t kMinimumChunkSizeBytes = 16 << 10;

}  // namespace

BumpAllocator::~BumpAllocator() {
  for (const Chunk& chunk : chunks_) {
    if (chunk.size_bytes == kHugePageSizeBytes) {
      HugePagePool::GetInstance().ReleasePage(chunk.memory);
    } else {
      munmap(chunk.memory, chunk.size_bytes);
    }
  }
}

BumpAllocator::Chunk& BumpAllocator::MapChunk(size_t size_bytes) {
  Chunk& chunk = chunks_.emplace_back();
  chunk.memory = size_bytes == kHugePageSizeBytes ? HugePagePool::GetInstance().AcquirePage()
                                                  : MapMemory(size_bytes);
  chunk.size_bytes = size_bytes;
  mapped_bytes_ += size_bytes;
  return chunk;
}

char* BumpAllocator::AllocateFromNewChunk(size_t size_bytes) {
  const std::lock_guard lock(mutex_);
  if (Chunk* const current = current_chunk_.load(); current != nullptr) {
    if (char* const memory = current->TryAllocate(size_bytes)) return memory;
  }
  // Each chunk doubles the total, until chunks are huge pages.
  const size_t chunk_size_bytes =
      std::clamp(std::bit_floor(GetMappedBytes()), kMinimumChunkSizeBytes, kHugePageSizeBytes);
  Chunk& chunk = MapChunk(std::max(chunk_size_bytes, size_bytes));
  char* const memory = chunk.TryAllocate(size_bytes);
  current_chunk_.store(&chunk, std::memory_order_release);
  return memory;
}

}  // namespace tallydb::rocks
