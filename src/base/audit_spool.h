#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/file_system.h"

namespace tallydb {

// A file with a copy of the audit lines that stderr has not accepted yet. It can also have lines
// that were released since it was last empty. It is not synced. Not thread-safe.
class AuditSpool {
 public:
  // The file has at most this many bytes of released lines.
  static constexpr uint64_t kMaximumReleasedBytes = 1 << 20;

  AuditSpool(FileSystem& file_system, std::string path)
      : file_system_(file_system), path_(std::move(path)) {}

  // Call first. Returns the complete lines of an earlier process, which count as appended.
  Result<std::vector<std::string>> RecoverLines();
  // `line` ends with a newline. It counts as appended even after an error.
  Status AppendLine(std::string_view line);
  // Releases the oldest unreleased line, which has `size_bytes`.
  Status ReleaseLine(size_t size_bytes);

 private:
  FileSystem& file_system_;
  const std::string path_;
  uint64_t file_size_bytes_ = 0;
  uint64_t unreleased_bytes_ = 0;
};

}  // namespace tallydb
