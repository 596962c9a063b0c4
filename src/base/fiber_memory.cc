#include "base/fiber_memory.h"

// Weak, because unit tests and sanitizer builds have another allocator.
// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" [[gnu::weak]] int mallctl(const char* name, void* old_value, size_t* old_size_bytes,
                                     void* new_value, size_t new_size_bytes);

namespace tallydb {
namespace {

const uint64_t* FindAllocatorCounter(const char* name) {
  const uint64_t* counter = &ThreadMemoryCounters::kAbsentCounter;
  size_t size_bytes = sizeof(counter);
  if (HasJemalloc()) mallctl(name, &counter, &size_bytes, nullptr, 0);
  return counter;
}

}  // namespace

void EnableThreadMemoryCounters() {
  ThreadMemoryCounters& counters = thread_memory_counters;
  if (counters.allocated_bytes != &ThreadMemoryCounters::kAbsentCounter) return;
  counters.allocated_bytes = FindAllocatorCounter("thread.allocatedp");
  counters.freed_bytes = FindAllocatorCounter("thread.deallocatedp");
}

bool HasJemalloc() { return mallctl != nullptr; }

void ReleaseFreeMemory() {
  // 4096 is MALLCTL_ARENAS_ALL.
  if (HasJemalloc()) mallctl("arena.4096.purge", nullptr, nullptr, nullptr, 0);
}

}  // namespace tallydb
