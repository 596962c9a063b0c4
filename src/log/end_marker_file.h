#pragma once

// The file that records how far the log is synced, so that damage cannot pass for a torn write.

#include <memory>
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

// A tagged salt records that the segment has an end marker. Releases before 0.3.0 accept any salt,
// but no further field in the manifest.
uint64_t AddEndMarkerTag(uint64_t salt);
bool HasEndMarkerTag(uint64_t salt);

std::string GetEndMarkerPath(const std::string& directory);
// The file has several copies of the marker. Unless all are intact, first replaces it durably with
// one that holds an intact copy, or else `marker`.
Result<std::unique_ptr<File>> OpenEndMarkerFile(FileSystem& file_system,
                                                const std::string& directory,
                                                const StoredEndMarker& marker);
// Overwrites all copies, and syncs them.
Status WriteEndMarkerFile(File& file, const StoredEndMarker& marker);
// Returns the first copy, or else the last. Damage to both, or a missing file, is kDataCorrupted.
Result<StoredEndMarker> ReadEndMarkerFile(FileSystem& file_system, const std::string& directory);
// Fails unless all copies are intact.
Status VerifyEndMarkerFile(FileSystem& file_system, const std::string& directory);

}  // namespace tallydb
