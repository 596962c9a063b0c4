#include "backup/archive_progress.h"

#include "base/state_file.h"

namespace tallydb::backup {
namespace {

constexpr uint32_t kProgressFormatVersion = 1;
constexpr std::string_view kProgressSuffix = ".progress";

std::string GetProgressPath(const Repository& repository, NodeId node_id) {
  return JoinPath(repository.GetArchivePath(), fmt::format("node-{}{}", node_id, kProgressSuffix));
}

Result<ArchiveProgress> ReadProgressFile(const Repository& repository, const std::string& path) {
  ASSIGN_OR_RETURN(
      const std::optional<std::string> payload,
      ReadStateFile(repository.GetKey().GetFileSystem(), path, kProgressFormatVersion));
  if (!payload) return ArchiveProgress();
  ByteReader reader(*payload);
  ArchiveProgress progress{
      .archived_index = LogIndex{reader.ReadVarint()},
      .confirmed_index = LogIndex{reader.ReadVarint()},
      .confirmed_time = WallTime(WallTime::duration(reader.ReadBigEndian<int64_t>())),
      .diverged_index = LogIndex{reader.ReadVarint()}};
  if (reader.IsAtEnd()) return progress;
  progress.end_reason = static_cast<ArchiveEndReason>(reader.ReadVarint());
  progress.successor.path = reader.ReadLengthPrefixed();
  progress.successor.id = reader.ReadLengthPrefixed();
  progress.change_index = LogIndex{reader.ReadVarint()};
  return progress;
}

}  // namespace

Status WriteArchiveProgress(const Repository& repository, NodeId node_id,
                            const ArchiveProgress& progress) {
  std::string payload;
  AppendVarint(payload, ToInteger(progress.archived_index));
  AppendVarint(payload, ToInteger(progress.confirmed_index));
  AppendBigEndian<int64_t>(payload, progress.confirmed_time.time_since_epoch().count());
  AppendVarint(payload, ToInteger(progress.diverged_index));
  // Release 0.2.0 ignores these fields.
  AppendVarint(payload, ToInteger(progress.end_reason));
  AppendLengthPrefixed(payload, progress.successor.path);
  AppendLengthPrefixed(payload, progress.successor.id);
  AppendVarint(payload, ToInteger(progress.change_index));
  FileSystem& file_system = repository.GetKey().GetFileSystem();
  RETURN_IF_ERROR(CreateDurableDirectory(file_system, repository.GetArchivePath()));
  return WriteStateFile(file_system, GetProgressPath(repository, node_id), kProgressFormatVersion,
                        payload);
}

Result<ArchiveProgress> ReadArchiveProgress(const Repository& repository, NodeId node_id) {
  return ReadProgressFile(repository, GetProgressPath(repository, node_id));
}

Result<std::vector<Result<ArchiveProgress>>> ListArchiveProgress(const Repository& repository) {
  const std::string directory = repository.GetArchivePath();
  ASSIGN_OR_RETURN(const auto names, ListIfPresent(GetPosixFileSystem(), directory));
  std::vector<Result<ArchiveProgress>> records;
  for (const std::string& name : names) {
    if (name.ends_with(kProgressSuffix))
      records.push_back(ReadProgressFile(repository, JoinPath(directory, name)));
  }
  return records;
}

}  // namespace tallydb::backup
