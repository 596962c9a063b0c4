#include "backup/restore_point.h"

#include <absl/strings/escaping.h>

#include "base/format_version.h"
#include "base/state_file.h"
#include "commit/pipeline/commit_group.h"

namespace tallydb::backup {
namespace {

constexpr uint8_t kRestorePointFormatVersion = 1;
constexpr size_t kMaximumPointNameSizeBytes = 100;

std::string MakeRestorePointPrefix() { return MakeKey(kGroupStateKeyspace, "point:"); }

std::string GetRestorePointsPath(const Repository& archive) {
  return JoinPath(archive.GetPath(), "restore-points");
}

std::string MakePointFilePrefix(std::string_view name) {
  return absl::BytesToHexString(std::string(name)) + "-";
}

Result<LogIndex> DecodeMarkerIndex(std::string_view value) {
  ByteReader reader(value);
  RETURN_IF_ERROR(CheckFormatVersion("restore point", reader.ReadBigEndian<uint8_t>(),
                                     kRestorePointFormatVersion));
  return LogIndex{reader.ReadVarint()};
}

}  // namespace

Result<std::string> MakeRestorePointKey(std::string_view name) {
  if (!name.empty() && name.size() <= kMaximumPointNameSizeBytes)
    return MakeRestorePointPrefix().append(name);
  return MakeError(StatusCode::kInvalidParameterValue,
                   "the name of a restore point needs 1 to {} bytes", kMaximumPointNameSizeBytes);
}

std::string EncodeRestorePoint(uint64_t attempt_id, LogIndex marker_index) {
  std::string value = {kRestorePointFormatVersion};
  AppendVarint(value, ToInteger(marker_index));
  AppendBigEndian(value, attempt_id);
  return value;
}

Status ArchiveRestorePoints(const Repository& archive, std::span<const LogEntry> entries,
                            NodeId writer_id) {
  const std::string prefix = MakeRestorePointPrefix();
  const auto archive_point = [&](const GroupRecord& record) -> Status {
    ByteReader reader(record.mutation_list);
    const std::optional<Mutation> row = ReadMutation(reader);
    if (!row || !row->key.starts_with(prefix)) return MakeOkStatus();
    ASSIGN_OR_RETURN(const LogIndex marker_index, DecodeMarkerIndex(row->value));
    if (marker_index == LogIndex{}) return MakeOkStatus();
    const std::string directory = GetRestorePointsPath(archive);
    const std::string name =
        fmt::format("{}{}.point", MakePointFilePrefix(row->key.substr(prefix.size())), writer_id);
    RETURN_IF_ERROR(CreateDurableDirectory(GetPosixFileSystem(), directory));
    return WriteStateFile(GetPosixFileSystem(), JoinPath(directory, name),
                          kRestorePointFormatVersion, row->value);
  };
  for (const LogEntry& entry : entries) RETURN_IF_ERROR(VisitRecords(entry, archive_point));
  return MakeOkStatus();
}

Result<LogIndex> FindRestorePoint(const Repository& archive, std::string_view name) {
  const std::string directory = GetRestorePointsPath(archive);
  ASSIGN_OR_RETURN(const auto file_names, ListIfPresent(GetPosixFileSystem(), directory));
  for (const std::string& file_name : file_names) {
    if (!file_name.starts_with(MakePointFilePrefix(name)) || !file_name.ends_with(".point"))
      continue;
    ASSIGN_OR_RETURN(const auto value,
                     ReadStateFile(GetPosixFileSystem(), JoinPath(directory, file_name),
                                   kRestorePointFormatVersion));
    if (value) return DecodeMarkerIndex(*value);
  }
  return MakeError(StatusCode::kUndefinedObject, "\"{}\" holds no valid restore point \"{}\"",
                   archive.GetPath(), name);
}

}  // namespace tallydb::backup
