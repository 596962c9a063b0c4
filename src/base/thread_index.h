#pragma once

#include <atomic>
#include <cstddef>

namespace tallydb {

// Numbers the calling threads consecutively, so that they can select different stripes of a shared
// structure.
inline size_t GetThreadIndex() {
  static std::atomic<size_t> thread_count = 0;
  thread_local const size_t thread_index = thread_count++;
  return thread_index;
}

}  // namespace tallydb
