#pragma once

#include <atomic>
#include <cstddef>
#include <deque>
#include <mutex>

namespace tallydb::rocks {

// Memory that is freed all at once. Large allocators use transparent huge pages, because a
// random access to 4 KiB pages usually misses the TLB as well as the cache. Thread-safe.
class BumpAllocator {
 public:
  BumpAllocator() = default;
  BumpAllocator(const BumpAllocator&) = delete;
  ~BumpAllocator();

  // The result has any alignment up to the page size that divides every requested size.
  char* Allocate(size_t size_bytes) {
    Chunk* const chunk = current_chunk_.load(std::memory_order_acquire);
    char* const memory = chunk == nullptr ? nullptr : chunk->TryAllocate(size_bytes);
    return memory != nullptr ? memory : AllocateFromNewChunk(size_bytes);
  }

  size_t GetMappedBytes() const { return mapped_bytes_.load(std::memory_order_relaxed); }

 private:
  struct Chunk {
    char* TryAllocate(size_t request_bytes) {
      const size_t offset = used_bytes.fetch_add(request_bytes, std::memory_order_relaxed);
      return offset + request_bytes <= size_bytes ? memory + offset : nullptr;
    }

    char* memory = nullptr;
    size_t size_bytes = 0;
    std::atomic<size_t> used_bytes = 0;
  };

  char* AllocateFromNewChunk(size_t size_bytes);
  Chunk& MapChunk(size_t size_bytes);

  std::atomic<Chunk*> current_chunk_ = nullptr;
  std::atomic<size_t> mapped_bytes_ = 0;
  std::mutex mutex_;
  std::deque<Chunk> chunks_;
};

}  // namespace tallydb::rocks
