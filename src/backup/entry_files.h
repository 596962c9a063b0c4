#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/file_system.h"
#include "base/group_format.h"
#include "log/log_entry.h"

namespace tallydb::backup {

// The version of a file with rows or entries is their group's format, so that an older release
// refuses to restore what it would misread.
inline constexpr uint32_t kLatestBackupFormatVersion = ToInteger(kLatestGroupFormat);
// The usual upper size of one file, and of one read from a node.
inline constexpr size_t kEntryFileSizeBytes = size_t{4} << 20;

// An entry's checksum covers its position, content and time of creation, so it identifies the whole
// history up to that entry.
using EntryChecksum = uint64_t;
inline constexpr EntryChecksum kUnknownChecksum = 0;

Status MakeHistoryError(LogIndex index, std::string_view subject);
// Fails with kDataCorrupted if both checksums of the entry at `index` are known and differ.
// `subject` names the two holders.
Status CheckSameHistory(LogIndex index, EntryChecksum left, EntryChecksum right,
                        std::string_view subject);

// True if `status` shows that one file is corrupted, unreadable or missing.
bool IsFileDamage(const Status& status);

// Consecutive entries.
struct EntryTimeRange {
  LogIndex first_index{};
  LogIndex last_index{};
  WallTime minimum_time{};
  WallTime maximum_time{};
};

// A directory of immutable files of committed log entries. Committed entries are equal on all
// nodes, so several nodes can write to one directory and the files can overlap.
class EntryFiles {
 public:
  EntryFiles(FileSystem& file_system, std::string path)
      : file_system_(file_system), paths_{std::move(path)} {}

  // Reads also see the files in `path`, and prefer those of the earlier directories.
  void AddReadPath(std::string path) { paths_.push_back(std::move(path)); }

  // Durably adds the consecutive `entries`, which follow the entry with `previous_checksum`.
  // Concurrent writers must differ in `writer_id`.
  Status AddFile(std::span<const LogEntry> entries, EntryChecksum previous_checksum,
                 NodeId writer_id, GroupFormat format) const;

  // Makes the names of the files from `first_index` to `last_index` durable.
  Status SyncFileNames(LogIndex first_index, LogIndex last_index) const;

  // Removes the files that end before `index`, but never the last one. Returns their count.
  Result<size_t> RemoveFilesBefore(LogIndex index) const;

  // Returns 0 if there is no file.
  Result<LogIndex> FindLastIndex() const;
  // Returns the lowest index after `index` that a file holds, or 0.
  Result<LogIndex> FindNextIndex(LogIndex index) const;
  // Returns the highest index such that files hold every entry after `index` up to it.
  // Lists no further directory once the result has reached `limit_index`.
  Result<LogIndex> FindContiguousEnd(LogIndex index,
                                     LogIndex limit_index = LogIndex{UINT64_MAX}) const;
  // As FindContiguousEnd, but reads the files, and stops after the one that holds `limit_index`.
  Result<LogIndex> FindIntactEnd(LogIndex index, LogIndex limit_index);
  // Returns kUnknownChecksum if no file holds `index`.
  Result<EntryChecksum> FindChecksum(LogIndex index) const;
  // Calls `visit` for ranges that together cover every entry. Each has times on only one side of
  // `split_time`, which belongs to the earlier side.
  Status VisitTimeRanges(WallTime split_time,
                         absl::FunctionRef<void(const EntryTimeRange&)> visit) const;

  // Returns consecutive entries from `first_index` that follow the entry with `previous_checksum`,
  // or none if no file holds that index.
  Result<std::vector<LogEntry>> ReadEntries(LogIndex first_index, EntryChecksum previous_checksum);

 private:
  struct FileSummary : EntryTimeRange {
    std::string path;
    EntryChecksum previous_checksum = kUnknownChecksum;
    // Unknown, as are the times, for a file of release 0.1.0.
    EntryChecksum last_checksum = kUnknownChecksum;
    size_t path_number = 0;  // In `paths_`.
  };

  Result<std::vector<uint64_t>> ListBuckets() const;
  Result<std::vector<FileSummary>> ListFiles(uint64_t bucket) const;
  std::string GetBucketPath(uint64_t bucket, size_t path_number = 0) const;
  Result<std::vector<LogEntry>> ReadFile(const FileSummary& file, LogIndex first_index,
                                         EntryChecksum previous_checksum = kUnknownChecksum) const;
  Result<std::vector<LogEntry>> ReadAnyFile(std::span<const FileSummary> files,
                                            LogIndex first_index,
                                            EntryChecksum previous_checksum) const;

  FileSystem& file_system_;
  std::vector<std::string> paths_;         // Only the first one is written.
  std::vector<FileSummary> listed_files_;  // The bucket of the last ReadEntries call.
};

// As FileSystem::ListDirectory, but a missing directory is empty.
Result<std::vector<std::string>> ListIfPresent(FileSystem& file_system, const std::string& path);

}  // namespace tallydb::backup
