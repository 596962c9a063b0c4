#include "engine/rocks/huge_page_pool.h"

#include <sys/mman.h>

#include <cstdint>

#include "base/check.h"

namespace tallydb::rocks {
namespace {

constexpr size_t kMinimumFreePageCount = 2;
constexpr size_t kMaximumFreePageCount = 288;  // More than those of the largest memtable.

char* MapHugePage() {
  char* const region = MapMemory(2 * kHugePageSizeBytes);
  const size_t padding_bytes = -reinterpret_cast<uintptr_t>(region) % kHugePageSizeBytes;
  char* const page = region + padding_bytes;
  if (padding_bytes > 0) munmap(region, padding_bytes);
  munmap(page + kHugePageSizeBytes, kHugePageSizeBytes - padding_bytes);
  madvise(page, kHugePageSizeBytes, MADV_HUGEPAGE);
  *page = 0;
  return page;
}

}  // namespace

char* MapMemory(size_t size_bytes) {
  void* const memory =
      mmap(nullptr, size_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  CHECK(memory != MAP_FAILED, "cannot map size_bytes={}", size_bytes);
  return static_cast<char*>(memory);
}

HugePagePool& HugePagePool::GetInstance() {
  static auto* const pool = new HugePagePool;
  return *pool;
}

char* HugePagePool::AcquirePage() {
  std::unique_lock lock(mutex_);
  if (free_pages_.size() <= kMinimumFreePageCount) executor_->Post([this] { RefillPool(); });
  if (free_pages_.empty()) {
    lock.unlock();
    return MapHugePage();
  }
  char* const page = free_pages_.back();
  free_pages_.pop_back();
  return page;
}

void HugePagePool::ReleasePage(char* page) {
  std::unique_lock lock(mutex_);
  if (free_pages_.size() < kMaximumFreePageCount) return free_pages_.push_back(page);
  lock.unlock();
  munmap(page, kHugePageSizeBytes);
}

void HugePagePool::RefillPool() {
  for (std::unique_lock lock(mutex_); free_pages_.size() < kMinimumFreePageCount;) {
    lock.unlock();
    char* const page = MapHugePage();
    lock.lock();
    free_pages_.push_back(page);
  }
}

}  // namespace tallydb::rocks
