#include "backup/archive_progress.h"

#include <cstdlib>

#include "base/checksum.h"
#include "base/state_file.h"

namespace tallydb::backup {
namespace {

constexpr uint32_t kProgressFormatVersion = 1;
constexpr std::string_view kProgressSuffix = ".progress";
constexpr std::string_view kSuccessorSuffix = ".successor";
// The node ids of the list elements that hold `fork_time` and `interval`.
constexpr uint64_t kForkTimeElementId = 1;
constexpr uint64_t kIntervalElementId = 2;

std::string GetProgressPath(const Repository& repository, NodeId node_id) {
  return JoinPath(repository.GetArchivePath(), fmt::format("node-{}{}", node_id, kProgressSuffix));
}

Result<ArchiveProgress> ReadProgressFile(FileSystem& file_system, const std::string& path) {
  ASSIGN_OR_RETURN(const std::optional<std::string> payload,
                   ReadStateFile(file_system, path, kProgressFormatVersion));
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
  // Release 0.3.0 stores a list of voters here, and then the archives of other members before the
  // node's own archive, which has the node id 0.
  while (!reader.IsAtEnd() && reader.ReadVarint() != 0) {
  }
  while (!reader.IsAtEnd() && !reader.HasFailed()) {
    const uint64_t element_id = reader.ReadVarint();
    ArchiveReference archive{std::string(reader.ReadLengthPrefixed()),
                             std::string(reader.ReadLengthPrefixed())};
    const uint64_t value = reader.ReadVarint();
    if (element_id == 0) progress.own_archive = std::move(archive);
    if (element_id == kForkTimeElementId) progress.fork_time = WallTime(WallTime::duration(value));
    if (element_id == kIntervalElementId) progress.interval = std::chrono::milliseconds(value);
  }
  return progress;
}

Status WriteProgressFile(const Repository& repository, FileSystem& file_system,
                         const std::string& path, const ArchiveProgress& progress) {
  std::string payload;
  AppendVarint(payload, ToInteger(progress.archived_index));
  AppendVarint(payload, ToInteger(progress.confirmed_index));
  AppendBigEndian<int64_t>(payload, progress.confirmed_time.time_since_epoch().count());
  AppendVarint(payload, ToInteger(progress.diverged_index));
  AppendVarint(payload, ToInteger(progress.end_reason));
  AppendLengthPrefixed(payload, progress.successor.path);
  AppendLengthPrefixed(payload, progress.successor.id);
  AppendVarint(payload, ToInteger(progress.change_index));
  payload.append(2, '\0');  // See ReadProgressFile for the zeros.
  AppendLengthPrefixed(payload, progress.own_archive.path);
  AppendLengthPrefixed(payload, progress.own_archive.id);
  payload.push_back('\0');
  const auto append_element = [&](uint64_t element_id, uint64_t value) {
    if (value == 0) return;
    AppendVarint(payload, element_id);
    payload.append(2, '\0');
    AppendVarint(payload, value);
  };
  append_element(kForkTimeElementId, progress.fork_time.time_since_epoch().count());
  append_element(kIntervalElementId, progress.interval / std::chrono::milliseconds(1));
  RETURN_IF_ERROR(CreateDurableDirectory(file_system, repository.GetArchivePath()));
  return WriteStateFile(file_system, path, kProgressFormatVersion, payload);
}

ArchiveProgress MakeSuccessorRecord(const ArchiveReference& successor, LogIndex change_index) {
  return {.end_reason = ArchiveEndReason::kSettingChanged,
          .successor = successor,
          .change_index = change_index};
}

}  // namespace

Status WriteArchiveProgress(const Repository& repository, NodeId node_id,
                            const ArchiveProgress& progress) {
  return WriteProgressFile(repository, repository.GetKey().GetFileSystem(),
                           GetProgressPath(repository, node_id), progress);
}

Status WriteArchiveSuccessor(const Repository& repository, NodeId node_id,
                             const ArchiveReference& successor, LogIndex change_index,
                             NodeId writer_id) {
  const std::string name =
      fmt::format("node-{}-{:016x}-{}{}", node_id, ComputeChecksum(successor.id + successor.path),
                  writer_id, kSuccessorSuffix);
  return WriteProgressFile(repository, GetPosixFileSystem(),
                           JoinPath(repository.GetArchivePath(), name),
                           MakeSuccessorRecord(successor, change_index));
}

Result<ArchiveProgress> ReadArchiveProgress(const Repository& repository, NodeId node_id) {
  return ReadProgressFile(repository.GetKey().GetFileSystem(),
                          GetProgressPath(repository, node_id));
}

Result<std::vector<Result<ArchiveProgress>>> ListArchiveProgress(const Repository& repository) {
  const std::string directory = repository.GetArchivePath();
  ASSIGN_OR_RETURN(const auto names, ListIfPresent(GetPosixFileSystem(), directory));
  std::vector<Result<ArchiveProgress>> records;
  for (const std::string& name : names) {
    const bool is_successor = name.ends_with(kSuccessorSuffix);
    if (!is_successor && !name.ends_with(kProgressSuffix)) continue;
    Result<ArchiveProgress>& record = records.emplace_back(
        ReadProgressFile(is_successor ? GetPosixFileSystem() : repository.GetKey().GetFileSystem(),
                         JoinPath(directory, name)));
    if (!record.IsOk()) continue;
    // That file is not authenticated, so it must not confirm a time or an index.
    if (is_successor) *record = MakeSuccessorRecord(record->successor, record->change_index);
    record->node_id = NodeId{std::strtoull(&name[name.find('-') + 1], nullptr, 10)};
  }
  return records;
}

}  // namespace tallydb::backup
