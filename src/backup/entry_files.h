#pragma once

#include <absl/functional/function_ref.h>

#include <span>
#include <string>
#include <vector>

#include "base/file_system.h"
#include "log/log_entry.h"

namespace tallydb::backup {

inline constexpr uint32_t kBackupFormatVersion = 1;
// The usual upper size of one file, and of one read from a node.
inline constexpr size_t kEntryFileSizeBytes = size_t{4} << 20;

// A directory of immutable files of committed log entries. Committed entries are equal on all
// nodes, so several nodes can write to one directory and the files can overlap.
class EntryFiles {
 public:
  EntryFiles(FileSystem& file_system, std::string path)
      : file_system_(file_system), path_(std::move(path)) {}

  // Durably adds the consecutive `entries`. Concurrent writers must differ in `writer_id`.
  Status AddFile(std::span<const LogEntry> entries, NodeId writer_id) const;
  // Returns 0 if there is no file.
  Result<LogIndex> FindLastIndex() const;
  // Returns consecutive entries from `first_index`, or none if no file holds that index.
  Result<std::vector<LogEntry>> ReadEntries(LogIndex first_index);

 private:
  struct FileRange {
    LogIndex first_index{};
    LogIndex last_index{};
    std::string path;
  };

  Result<std::vector<uint64_t>> ListBuckets() const;
  Result<std::vector<FileRange>> ListFiles(uint64_t bucket) const;
  std::string GetBucketPath(uint64_t bucket) const;
  Result<std::vector<LogEntry>> ReadFile(const FileRange& range, LogIndex first_index) const;

  FileSystem& file_system_;
  const std::string path_;
  std::vector<FileRange> listed_files_;  // The bucket of the last ReadEntries call.
};

}  // namespace tallydb::backup
