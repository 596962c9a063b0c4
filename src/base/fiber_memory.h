#pragma once

// Measures the memory of a fiber from jemalloc's per-thread counters, so that no allocation site
// needs code of its own. In a program without jemalloc, the heap size is constant.

#include <cstddef>
#include <cstdint>

namespace tallydb {

struct ThreadMemoryCounters {
  static constexpr uint64_t kAbsentCounter = 0;

  const volatile uint64_t* allocated_bytes = &kAbsentCounter;
  const volatile uint64_t* freed_bytes = &kAbsentCounter;
  uint64_t next_check_allocated_bytes = 1;
  // heap_offset_bytes and deep_stack_bytes belong to the running fiber.
  uint64_t heap_offset_bytes = 0;
  int64_t deep_stack_bytes = 0;  // The stack that recursion has used beyond the usual depth.
};

inline constinit thread_local ThreadMemoryCounters thread_memory_counters;

// Connects the counters of the calling thread to jemalloc. Can be repeated.
void EnableThreadMemoryCounters();

// The difference of two results is what the calling fiber has allocated between the calls, less
// what it has freed. That includes its RunBlocking calls.
inline int64_t GetFiberHeapBytes() {
  const ThreadMemoryCounters& counters = thread_memory_counters;
  return static_cast<int64_t>(counters.heap_offset_bytes + *counters.allocated_bytes -
                              *counters.freed_bytes);
}

// For memory that the calling fiber takes over from another thread or, if negative, passes to one.
inline void AddFiberHeapBytes(int64_t size_bytes) {
  thread_memory_counters.heap_offset_bytes += static_cast<uint64_t>(size_bytes);
}

// True once for each 64 KiB that the calling thread allocates.
inline bool IsMemoryCheckDue() {
  ThreadMemoryCounters& counters = thread_memory_counters;
  if (*counters.allocated_bytes < counters.next_check_allocated_bytes) return false;
  counters.next_check_allocated_bytes = *counters.allocated_bytes + (64 << 10);
  return true;
}

bool HasJemalloc();
// Returns jemalloc's unused pages to the kernel.
void ReleaseFreeMemory();

}  // namespace tallydb
