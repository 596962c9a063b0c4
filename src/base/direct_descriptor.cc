#include "base/direct_descriptor.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>

namespace tallydb {
namespace {

// The headers of Debian 12 precede cachestat(2).
constexpr int kCachestatSystemCall = 451;
struct CachestatRange {
  uint64_t offset;
  uint64_t size_bytes;
};
struct CachestatResult {
  uint64_t cached_page_count;
  uint64_t dirty_page_count;
  uint64_t other_page_counts[3];
};

std::atomic<uint64_t> direct_descriptor_count = 0;

}  // namespace

DirectDescriptor ReopenForDirectReads(int descriptor) {
  rlimit limit{};
  struct statx attributes {};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0 || direct_descriptor_count >= limit.rlim_cur / 16 ||
      statx(descriptor, "", AT_EMPTY_PATH, STATX_DIOALIGN, &attributes) != 0 ||
      attributes.stx_dio_offset_align == 0) {
    return {};
  }
  const int direct_descriptor =
      open(fmt::format("/proc/self/fd/{}", descriptor).c_str(), O_RDONLY | O_DIRECT | O_CLOEXEC);
  if (direct_descriptor < 0) return {};
  ++direct_descriptor_count;
  return {{new UniqueDescriptor(direct_descriptor),
           [](const UniqueDescriptor* file) {
             delete file;
             --direct_descriptor_count;
           }},
          std::max(attributes.stx_dio_offset_align, attributes.stx_dio_mem_align)};
}

std::optional<PageCounts> CountCachedPages(int descriptor, uint64_t offset, uint64_t size_bytes) {
  static std::atomic<bool> is_supported = true;
  if (!is_supported.load(std::memory_order_relaxed)) return std::nullopt;
  const CachestatRange range{offset, size_bytes};
  CachestatResult result{};
  if (syscall(kCachestatSystemCall, descriptor, &range, &result, 0) != 0) {
    if (errno == ENOSYS) is_supported = false;
    return std::nullopt;
  }
  return PageCounts{result.cached_page_count, result.dirty_page_count};
}

std::optional<bool> IsInPageCache(int descriptor, uint64_t offset, uint64_t size_bytes) {
  static const auto page_size_bytes = static_cast<uint64_t>(sysconf(_SC_PAGESIZE));
  if (size_bytes == 0) return true;
  const std::optional<PageCounts> counts = CountCachedPages(descriptor, offset, size_bytes);
  if (!counts) return std::nullopt;
  return counts->cached_count >
         (offset + size_bytes - 1) / page_size_bytes - offset / page_size_bytes;
}

}  // namespace tallydb
