#pragma once

#include <string>
#include <vector>

#include "base/file_system.h"
#include "log/log_manifest.h"

namespace tallydb {

// Creates, recycles and removes the segment files of one log. Only GetPath is thread-safe.
class SegmentDirectory {
 public:
  SegmentDirectory(FileSystem& file_system, std::string directory)
      : file_system_(file_system), directory_(std::move(directory)) {}

  std::string GetPath(uint64_t segment_number) const;
  // Returns whether any segment file has content.
  Result<bool> HasData();
  // Returns the highest number of any segment file, or 0 if there is none.
  Result<uint64_t> FindHighestNumber();
  // Durably provides the file of a new segment: a spare file if there is one, else an empty file.
  Status CreateFile(uint64_t segment_number);
  // Keeps a few of the files that the durable `manifest` does not list as spares, and removes the
  // others.
  Status ReleaseUnlistedFiles(const LogManifest& manifest);

 private:
  FileSystem& file_system_;
  const std::string directory_;
  std::vector<std::string> spare_paths_;
};

}  // namespace tallydb
