#pragma once

#include <string>
#include <string_view>

#include "base/file_system.h"

namespace tallydb {

// Reads any range of a file that was opened with kDirectReadOnly. Such a read shows what the disk
// holds, and evicts nothing from the page cache. Not thread-safe.
class DirectReader {
 public:
  // The result is short only at the end of the file, and is valid until the next call.
  Result<std::string_view> ReadRange(File& file, uint64_t offset, size_t size_bytes);

 private:
  std::string buffer_;
};

// Reads the whole file at `path` from the disk.
Status CheckFileIsReadable(FileSystem& file_system, const std::string& path);

}  // namespace tallydb
