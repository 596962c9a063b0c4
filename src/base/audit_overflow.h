#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/file_system.h"

namespace tallydb {

// A queue of the audit lines that do not fit in memory, in two files that are not synced. Lines are
// appended to one, which replaces the other when that has been read. After a restart it returns all
// lines of both again. Not thread-safe.
class AuditOverflow {
 public:
  // No line is stored unless the volume has `reserved_space_bytes` free.
  AuditOverflow(FileSystem& file_system, const std::string& path, uint64_t reserved_space_bytes)
      : file_system_(file_system),
        tail_path_(path),
        head_path_(path + "-head"),
        reserved_space_bytes_(reserved_space_bytes) {}

  // Call first. Adopts the lines of an earlier process.
  Status RecoverLines();
  // `line` ends with a newline.
  Status AppendLine(std::string_view line);
  // Returns the next lines, about 1 MiB of them, or nothing if none remains. Call only after the
  // previous ones are delivered, because it can delete them.
  Result<std::string> ReadNextLines();

  uint64_t GetUnreadSizeBytes() const { return head_size_bytes_ - read_offset_ + tail_size_bytes_; }

 private:
  Result<uint64_t> RecoverFile(const std::string& path);

  FileSystem& file_system_;
  const std::string tail_path_;
  const std::string head_path_;
  const uint64_t reserved_space_bytes_;
  uint64_t tail_size_bytes_ = 0;
  uint64_t head_size_bytes_ = 0;
  uint64_t read_offset_ = 0;  // In the head.
};

}  // namespace tallydb
