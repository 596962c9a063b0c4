#include "backup/archive_marker.h"

#include <absl/strings/str_split.h>

#include <set>

#include "backup/archive_progress.h"
#include "base/state_file.h"

namespace tallydb::backup {
namespace {

constexpr uint32_t kFormerListFormatVersion = 1;
constexpr Duration kFormerArchiveTimeout = std::chrono::seconds(2);

// Returns the group id and the path, or no line for a node that has never archived.
Result<std::vector<std::string>> ReadMarkerLines(const std::string& path) {
  const Result<std::string> content = ReadWholeFile(GetPosixFileSystem(), path);
  if (content.GetStatus().GetCode() == StatusCode::kUndefinedFile)
    return std::vector<std::string>();
  RETURN_IF_ERROR(content.GetStatus());
  std::vector<std::string> lines = absl::StrSplit(*content, '\n', absl::SkipEmpty());
  return lines;
}

Result<std::set<std::string>> ReadFormerPaths(const std::string& list_path) {
  ASSIGN_OR_RETURN(const std::optional<std::string> payload,
                   ReadStateFile(GetPosixFileSystem(), list_path, kFormerListFormatVersion));
  std::set<std::string> paths;
  if (!payload) return paths;
  for (ByteReader reader(*payload); !reader.IsAtEnd() && !reader.HasFailed();)
    paths.emplace(reader.ReadLengthPrefixed());
  return paths;
}

Status WriteFormerPaths(const std::string& list_path, const std::set<std::string>& paths) {
  if (paths.empty()) return GetPosixFileSystem().Remove(list_path);
  std::string payload;
  for (const std::string& path : paths) AppendLengthPrefixed(payload, path);
  return WriteStateFile(GetPosixFileSystem(), list_path, kFormerListFormatVersion, payload);
}

// Returns false if `former_path` is another name of `successor`.
Result<bool> RecordSuccessor(const std::string& former_path, const Repository& successor,
                             const std::string& successor_id, NodeId node_id,
                             LogIndex last_log_index) {
  ASSIGN_OR_RETURN(const Repository former, Repository::OpenWithoutKey(former_path));
  RETURN_IF_ERROR(former.CheckGroupId(successor.GetGroupId()));
  if (former.IsSameDirectory(successor)) return false;
  // After a return to an older state, the node's log ends before the archive and its backups.
  ASSIGN_OR_RETURN(const LogIndex last_index, former.GetArchive().FindLastIndex());
  ASSIGN_OR_RETURN(const std::vector<BackupDirectory> backups, former.ListBackups());
  const LogIndex change_index = std::max(
      {last_log_index, last_index, backups.empty() ? LogIndex{} : backups.back().GetEndIndex()});
  RETURN_IF_ERROR(
      WriteArchiveSuccessor(former, node_id, {successor.GetPath(), successor_id}, change_index));
  return true;
}

}  // namespace

Result<bool> ArchiveMarker::HasUsedRepository() const {
  ASSIGN_OR_RETURN(const std::vector<std::string> lines, ReadMarkerLines(marker_path_));
  return lines == std::vector{group_id_, repository_path_};
}

Status ArchiveMarker::RecordRepositoryUse() const {
  ASSIGN_OR_RETURN(const std::vector<std::string> lines, ReadMarkerLines(marker_path_));
  if (lines.size() == 2 && lines[0] == group_id_) {
    if (lines[1] == repository_path_) return MakeOkStatus();
    ASSIGN_OR_RETURN(std::set<std::string> paths, ReadFormerPaths(GetFormerListPath()));
    paths.insert(lines[1]);
    RETURN_IF_ERROR(WriteFormerPaths(GetFormerListPath(), paths));
  }
  return ReplaceFileAtomically(GetPosixFileSystem(), marker_path_,
                               fmt::format("{}\n{}\n", group_id_, repository_path_));
}

Status ArchiveMarker::UpdateFormerArchives(const Repository& successor,
                                           const std::string& successor_id, NodeId node_id,
                                           LogIndex last_log_index) {
  ASSIGN_OR_RETURN(std::set<std::string> paths, ReadFormerPaths(GetFormerListPath()));
  const size_t updated_count = std::erase_if(paths, [&](const std::string& path) {
    return task_runners_[path]
        .RunTask<bool>(
            kFormerArchiveTimeout,
            [=] { return RecordSuccessor(path, successor, successor_id, node_id, last_log_index); })
        .IsOk();
  });
  return updated_count == 0 ? MakeOkStatus() : WriteFormerPaths(GetFormerListPath(), paths);
}

}  // namespace tallydb::backup
