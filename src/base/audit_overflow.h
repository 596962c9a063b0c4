#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/file_system.h"

namespace tallydb {

// A queue of the audit lines that do not fit in memory, in a file that is not synced. After a
// restart it returns all of its lines again. Not thread-safe.
class AuditOverflow {
 public:
  AuditOverflow(FileSystem& file_system, std::string path)
      : file_system_(file_system), path_(std::move(path)) {}

  // Call first. Adopts the lines of an earlier process.
  Status RecoverLines();
  // `line` ends with a newline.
  Status AppendLine(std::string_view line);
  // Returns the next lines, about 1 MiB of them. Call only after the previous ones are delivered:
  // if no line remains, it empties the file and returns nothing.
  Result<std::string> ReadNextLines();

  uint64_t GetFileSizeBytes() const { return file_size_bytes_; }
  bool HasUnreadLines() const { return read_offset_ < file_size_bytes_; }

 private:
  FileSystem& file_system_;
  const std::string path_;
  uint64_t file_size_bytes_ = 0;
  uint64_t read_offset_ = 0;
};

}  // namespace tallydb
