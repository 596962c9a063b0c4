#pragma once

#include <cstddef>
#include <memory>
#include <mutex>
#include <vector>

#include "base/executor.h"

namespace tallydb::rocks {

inline constexpr size_t kHugePageSizeBytes = 2 << 20;

// Returns page-aligned anonymous memory; release it with munmap.
char* MapMemory(size_t size_bytes);

// Reuses transparent huge pages, and touches new ones on a background thread. On a virtual machine
// the first touch of one can take 10 ms, which would otherwise delay a commit. Thread-safe.
class HugePagePool {
 public:
  static HugePagePool& GetInstance();

  // The content of the page is arbitrary.
  char* AcquirePage();
  void ReleasePage(char* page);

 private:
  void RefillPool();

  std::mutex mutex_;
  std::vector<char*> free_pages_;
  const std::unique_ptr<Executor> executor_ =
      GetThreadExecutorFactory().CreateExecutor("huge-pages");
};

}  // namespace tallydb::rocks
