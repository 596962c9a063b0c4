#include "engine/rocks/bump_allocator.h"

#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <cstdint>

#include "base/check.h"

namespace tallydb::rocks {
namespace {

constexpr size_t kMinimumChunkSizeBytes = 16 << 10;
constexpr size_t kHugePageSizeBytes = 2 << 20;

char* MapMemory(size_t size_bytes) {
  void* const memory =
      mmap(nullptr, size_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  CHECK(memory != MAP_FAILED, "cannot map size_bytes={}", size_bytes);
  return static_cast<char*>(memory);
}

char* MapHugePage() {
  char* const region = MapMemory(2 * kHugePageSizeBytes);
  const size_t padding_bytes = -reinterpret_cast<uintptr_t>(region) % kHugePageSizeBytes;
  char* const page = region + padding_bytes;
  if (padding_bytes > 0) munmap(region, padding_bytes);
  munmap(page + kHugePageSizeBytes, kHugePageSizeBytes - padding_bytes);
  madvise(page, kHugePageSizeBytes, MADV_HUGEPAGE);
  return page;
}

}  // namespace

BumpAllocator::~BumpAllocator() {
  for (const Chunk& chunk : chunks_) munmap(chunk.memory, chunk.size_bytes);
}

BumpAllocator::Chunk& BumpAllocator::MapChunk(size_t size_bytes) {
  Chunk& chunk = chunks_.emplace_back();
  chunk.memory = size_bytes == kHugePageSizeBytes ? MapHugePage() : MapMemory(size_bytes);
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
