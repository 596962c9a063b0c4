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

Result<LogIndex> DecodePointIndex(std::string_view value) {
  ByteReader reader(value);
  RETURN_IF_ERROR(CheckFormatVersion("restore point", reader.ReadBigEndian<uint8_t>(),
                                     kRestorePointFormatVersion));
  return LogIndex{reader.ReadVarint()};
}

// Returns the point index of each file whose name starts with `prefix`.
Result<std::map<std::string, LogIndex>> ReadPointFiles(const Repository& archive,
                                                       std::string_view prefix) {
  const std::string directory = GetRestorePointsPath(archive);
  ASSIGN_OR_RETURN(const auto file_names, ListIfPresent(GetPosixFileSystem(), directory));
  std::map<std::string, LogIndex> indexes;
  for (const std::string& file_name : file_names) {
    if (!file_name.starts_with(prefix) || !file_name.ends_with(".point")) continue;
    ASSIGN_OR_RETURN(const auto value,
                     ReadStateFile(archive.GetKey().GetFileSystem(), JoinPath(directory, file_name),
                                   kRestorePointFormatVersion));
    if (!value) continue;
    ASSIGN_OR_RETURN(indexes[file_name], DecodePointIndex(*value));
  }
  return indexes;
}

std::string MakePointFileName(std::string_view name, NodeId writer_id) {
  return fmt::format("{}{}.point", MakePointFilePrefix(name), writer_id);
}

Status WritePointFile(const Repository& archive, const std::string& file_name,
                      std::string_view value) {
  const std::string directory = GetRestorePointsPath(archive);
  RETURN_IF_ERROR(CreateDurableDirectory(GetPosixFileSystem(), directory));
  return WriteStateFile(archive.GetKey().GetFileSystem(), JoinPath(directory, file_name),
                        kRestorePointFormatVersion, value);
}

// Calls `visit` with the name, index and row value of each point that `entries` declare valid.
Status VisitValidPoints(
    std::span<const LogEntry> entries,
    absl::FunctionRef<Status(std::string_view, LogIndex, std::string_view)> visit) {
  const std::string prefix = MakeRestorePointPrefix();
  const auto visit_record = [&](const GroupRecord& record) -> Status {
    ByteReader reader(record.mutation_list);
    const std::optional<Mutation> row = ReadMutation(reader);
    if (!row || !row->key.starts_with(prefix)) return MakeOkStatus();
    ASSIGN_OR_RETURN(const LogIndex point_index, DecodePointIndex(row->value));
    if (point_index == LogIndex{}) return MakeOkStatus();
    return visit(row->key.substr(prefix.size()), point_index, row->value);
  };
  for (const LogEntry& entry : entries) RETURN_IF_ERROR(VisitRecords(entry, visit_record));
  return MakeOkStatus();
}

}  // namespace

Result<std::string> MakeRestorePointKey(std::string_view name) {
  if (!name.empty() && name.size() <= kMaximumPointNameSizeBytes)
    return MakeRestorePointPrefix().append(name);
  return MakeError(StatusCode::kInvalidParameterValue,
                   "the name of a restore point needs 1 to {} bytes", kMaximumPointNameSizeBytes);
}

std::string EncodeRestorePoint(uint64_t attempt_id, LogIndex point_index) {
  std::string value = {kRestorePointFormatVersion};
  AppendVarint(value, ToInteger(point_index));
  AppendBigEndian(value, attempt_id);
  return value;
}

Status ArchiveRestorePoints(const Repository& archive, std::span<const LogEntry> entries,
                            NodeId writer_id) {
  return VisitValidPoints(entries, [&](std::string_view name, LogIndex, std::string_view value) {
    return WritePointFile(archive, MakePointFileName(name, writer_id), value);
  });
}

Result<std::set<std::string>> ListRestorePointFiles(const Repository& archive) {
  ASSIGN_OR_RETURN(const auto names,
                   ListIfPresent(GetPosixFileSystem(), GetRestorePointsPath(archive)));
  return std::set<std::string>(names.begin(), names.end());
}

Status RepairRestorePoints(const Repository& archive, const std::set<std::string>& file_names,
                           std::span<const LogEntry> entries, NodeId writer_id) {
  return VisitValidPoints(entries, [&](std::string_view name, LogIndex, std::string_view value) {
    const std::string prefix = MakePointFilePrefix(name);
    bool has_file = false;
    for (auto file_name = file_names.lower_bound(prefix);
         file_name != file_names.end() && file_name->starts_with(prefix); ++file_name) {
      if (!file_name->ends_with(".point")) continue;
      const std::string path = JoinPath(GetRestorePointsPath(archive), *file_name);
      const auto stored =
          ReadStateFile(archive.GetKey().GetFileSystem(), path, kRestorePointFormatVersion);
      has_file |= stored.IsOk() && stored->has_value();
      // Only its writer may replace a file, because the temporary file has the same name.
      if (IsFileDamage(stored.GetStatus())) RETURN_IF_ERROR(GetPosixFileSystem().Remove(path));
    }
    return has_file ? MakeOkStatus()
                    : WritePointFile(archive, MakePointFileName(name, writer_id), value);
  });
}

Status CheckRestorePointFiles(std::span<const Repository> archives,
                              const std::map<std::string, LogIndex>& known_points,
                              std::span<const LogEntry> entries, LogIndex first_index) {
  return VisitValidPoints(entries, [&](std::string_view name, LogIndex index, std::string_view) {
    // A node can have archived the point after `known_points` was read.
    if (index < first_index || known_points.contains(std::string(name)) ||
        FindRestorePoint(archives, name).IsOk())
      return MakeOkStatus();
    return MakeError(StatusCode::kDataCorrupted, "the file of restore point \"{}\" is missing",
                     name)
        .WithHint(fmt::format("--to-index {} restores that point.", index));
  });
}

Result<std::map<std::string, LogIndex>> ListRestorePoints(std::span<const Repository> archives) {
  std::map<std::string, LogIndex> points;
  for (const Repository& archive : archives) {
    ASSIGN_OR_RETURN(const auto files, ReadPointFiles(archive, ""));
    for (const auto& [file_name, index] : files)
      points.emplace(absl::HexStringToBytes(file_name.substr(0, file_name.find('-'))), index);
  }
  return points;
}

Status RemoveRestorePointsBefore(const Repository& archive, LogIndex index) {
  ASSIGN_OR_RETURN(const auto files, ReadPointFiles(archive, ""));
  for (const auto& [file_name, point_index] : files) {
    if (point_index < index)
      RETURN_IF_ERROR(
          GetPosixFileSystem().Remove(JoinPath(GetRestorePointsPath(archive), file_name)));
  }
  return MakeOkStatus();
}

Result<LogIndex> FindRestorePoint(std::span<const Repository> archives, std::string_view name) {
  for (const Repository& archive : archives) {
    ASSIGN_OR_RETURN(const auto files, ReadPointFiles(archive, MakePointFilePrefix(name)));
    if (!files.empty()) return files.begin()->second;
  }
  return MakeError(StatusCode::kUndefinedObject, "\"{}\" holds no valid restore point \"{}\"",
                   archives.front().GetPath(), name);
}

}  // namespace tallydb::backup
