#pragma once

// The file that records how far the log is synced, so that damage cannot pass for a torn write.

#include <memory>
#include <optional>
#include <string>

#include "base/file_system.h"
#include "log/log.h"
#include "log/log_manifest.h"

namespace tallydb {

struct StoredEndMarker {
  // Releases before 0.3.0 leave the file as it is, but start a new segment.
  bool DescribesSegment(const Segment& segment) const {
    return segment_number == segment.number && salt == segment.salt;
  }

  uint64_t segment_number = 0;
  uint64_t salt = 0;
  LogEndMarker end;
};

// Creates the file unless it is intact. The caller syncs `directory`.
Result<std::unique_ptr<File>> OpenEndMarkerFile(FileSystem& file_system,
                                                const std::string& directory);
// Replaces the file's only sector, and syncs it.
Status WriteEndMarkerFile(File& file, const StoredEndMarker& marker);
// Returns nullopt unless the file is intact.
std::optional<StoredEndMarker> ReadEndMarkerFile(FileSystem& file_system,
                                                 const std::string& directory);

}  // namespace tallydb
