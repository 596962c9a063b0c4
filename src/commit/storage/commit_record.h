#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/clock.h"
#include "base/file_system.h"
#include "base/ids.h"

namespace tallydb {

inline constexpr std::string_view kGenerationFileName = "generation";

// Returns the path of the commit record for one group and data directory, in the user's XDG state
// directory. Logs a warning and returns an empty string if the user has none.
std::string PrepareCommitRecordPath(std::string_view group_id, const std::string& data_directory);

// Returns the HistoryPoint::generation of `data_directory`.
Result<uint64_t> ReadDirectoryGeneration(FileSystem& file_system,
                                         const std::string& data_directory);

// A point in the history of a data directory.
struct HistoryPoint {
  // Grows whenever the directory replaces the recorded history. Zero until then.
  uint64_t generation = 0;
  LogIndex index{};
  WallTime time{};  // No entry up to `index` is later.
};

// Keeps the newest committed HistoryPoint of an only voter outside its data directory, to detect a
// block-level snapshot. A missing, damaged or outdated record shows nothing. The file is accessed
// on a thread of its own, so no method waits for it without a timeout. With an empty `path`, there
// is no thread and no I/O. Not thread-safe.
class CommitRecord {
 public:
  // Reads the record, and the generation in `data_directory`.
  CommitRecord(FileSystem& file_system, const Clock& clock, std::string path,
               const std::string& data_directory, NodeId node_id);
  ~CommitRecord();
  CommitRecord(const CommitRecord&) = delete;
  CommitRecord& operator=(const CommitRecord&) = delete;

  const std::optional<HistoryPoint>& GetPoint() const { return point_; }
  // Whether the directory lacks the recorded commit, if its log ends at `last_index`.
  bool IsAheadOfDirectory(LogIndex last_index) const;
  // The history of the directory replaces the recorded one. Update repeats a failed write.
  void StartGeneration();
  // Requires a log that is durable up to `commit_index`. Does not wait for the record's file.
  void Update(LogIndex commit_index, WallTime newest_entry_time);
  // Waits for the last Update, or for a timeout.
  void Flush();

 private:
  class File;

  Status StoreGeneration();

  FileSystem& file_system_;
  const Clock& clock_;
  const std::string generation_path_;
  std::shared_ptr<File> file_;  // Shared with its thread, which can outlive this object.
  std::optional<HistoryPoint> point_;
  uint64_t generation_ = 0;  // Of the directory.
  bool is_generation_stored_ = true;
};

}  // namespace tallydb
