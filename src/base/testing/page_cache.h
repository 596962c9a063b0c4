#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <string>

#include "base/direct_descriptor.h"

namespace tallydb {

// Returns zero counts if `path` does not exist.
inline PageCounts CountPagesOfFile(const std::string& path) {
  const UniqueDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  return CountCachedPages(file.Get(), 0, 0).value_or(PageCounts{});
}

// False for tmpfs, and before Linux 6.5.
inline bool CanObserveWriteback(const std::string& directory) {
  const UniqueDescriptor file(open(directory.c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, 0600));
  return file.IsOpen() && write(file.Get(), "x", 1) == 1 &&
         CountCachedPages(file.Get(), 0, 0).value_or(PageCounts{}).dirty_count > 0 &&
         ReopenForDirectReads(file.Get()).file != nullptr;
}

}  // namespace tallydb
