#pragma once

#include <cstdint>
#include <memory>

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

// True if the page cache lacks a part of the range. Unlike a read with RWF_NOWAIT, this starts no
// disk read. Always false before Linux 6.5.
bool IsMissingFromPageCache(int descriptor, uint64_t offset, uint64_t size_bytes);

}  // namespace tallydb
