#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "base/socket.h"

namespace tallydb {

// A second descriptor of an open file, whose reads bypass the page cache.
struct DirectDescriptor {
  std::shared_ptr<const UniqueDescriptor> file;
  uint32_t alignment_bytes = 0;  // Of the offset, the size and the buffer of a read.
};

// `file` is null if the file system has no direct I/O, or if such descriptors already take a
// sixteenth of the descriptor limit. Does not read from the disk.
DirectDescriptor ReopenForDirectReads(int descriptor);

struct PageCounts {
  uint64_t cached_count = 0;
  uint64_t dirty_count = 0;
};

// Of the range; a `size_bytes` of 0 means up to the end of the file. Empty before Linux 6.5.
std::optional<PageCounts> CountCachedPages(int descriptor, uint64_t offset, uint64_t size_bytes);

// True if the page cache holds the whole range. Unlike a read with RWF_NOWAIT, this starts no disk
// read. Empty before Linux 6.5.
std::optional<bool> IsInPageCache(int descriptor, uint64_t offset, uint64_t size_bytes);

inline bool IsMissingFromPageCache(int descriptor, uint64_t offset, uint64_t size_bytes) {
  return !IsInPageCache(descriptor, offset, size_bytes).value_or(true);
}

}  // namespace tallydb
