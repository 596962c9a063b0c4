#include "backup/archive_progress.h"

#include <cstdlib>

#include "base/state_file.h"

namespace tallydb::backup {
namespace {

constexpr uint32_t kProgressFormatVersion = 1;
constexpr std::string_view kProgressSuffix = ".progress";
constexpr std::string_view kSuccessorSuffix = ".successor";
// The file stores `own_archive` as an observation with this id, which no node has.
constexpr NodeId kOwnArchiveNodeId{};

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
  while (!reader.IsAtEnd() && !reader.HasFailed()) {
    const NodeId voter_id{reader.ReadVarint()};
    if (voter_id == NodeId{}) break;
    progress.voter_ids.push_back(voter_id);
  }
  while (!reader.IsAtEnd() && !reader.HasFailed()) {
    ObservedArchive observation;
    observation.node_id = NodeId{reader.ReadVarint()};
    observation.archive.path = reader.ReadLengthPrefixed();
    observation.archive.id = reader.ReadLengthPrefixed();
    observation.applied_index = LogIndex{reader.ReadVarint()};
    if (observation.node_id == kOwnArchiveNodeId) {
      progress.own_archive = std::move(observation.archive);
    } else {
      progress.observed_archives.push_back(std::move(observation));
    }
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
  // Release 0.2.0 ignores these fields.
  AppendVarint(payload, ToInteger(progress.end_reason));
  AppendLengthPrefixed(payload, progress.successor.path);
  AppendLengthPrefixed(payload, progress.successor.id);
  AppendVarint(payload, ToInteger(progress.change_index));
  for (const NodeId voter_id : progress.voter_ids) AppendVarint(payload, ToInteger(voter_id));
  AppendVarint(payload, 0);
  std::vector<ObservedArchive> observations = progress.observed_archives;
  if (!progress.own_archive.path.empty())
    observations.push_back({kOwnArchiveNodeId, progress.own_archive});
  for (const ObservedArchive& observation : observations) {
    AppendVarint(payload, ToInteger(observation.node_id));
    AppendLengthPrefixed(payload, observation.archive.path);
    AppendLengthPrefixed(payload, observation.archive.id);
    AppendVarint(payload, ToInteger(observation.applied_index));
  }
  RETURN_IF_ERROR(CreateDurableDirectory(file_system, repository.GetArchivePath()));
  return WriteStateFile(file_system, path, kProgressFormatVersion, payload);
}

ArchiveProgress MakeSuccessorRecord(const ArchiveReference& successor, LogIndex change_index) {
  return {.end_reason = ArchiveEndReason::kSettingChanged,
          .successor = successor,
          .change_index = change_index};
}

}  // namespace

std::vector<NodeId> ListVoterIds(const std::vector<Member>& members) {
  std::vector<NodeId> voter_ids;
  for (const Member& member : members) {
    if (member.role != MemberRole::kNonVoter) voter_ids.push_back(member.id);
  }
  return voter_ids;
}

Status WriteArchiveProgress(const Repository& repository, NodeId node_id,
                            const ArchiveProgress& progress) {
  return WriteProgressFile(repository, repository.GetKey().GetFileSystem(),
                           GetProgressPath(repository, node_id), progress);
}

Status WriteArchiveSuccessor(const Repository& repository, NodeId node_id,
                             const ArchiveReference& successor, LogIndex change_index) {
  const std::string name = fmt::format("node-{}-{}{}", node_id, successor.id, kSuccessorSuffix);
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
