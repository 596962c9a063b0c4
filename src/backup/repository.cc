#include "backup/repository.h"

#include <absl/strings/numbers.h>
#include <unistd.h>

#include <cerrno>

#include "base/coding.h"
#include "base/state_file.h"

namespace tallydb::backup {
namespace {

constexpr std::string_view kGroupFileName = "group";
constexpr std::string_view kDescriptionFileName = "description";

// Nodes on several machines can create one repository at the same time, so each writes its own
// temporary file, and link() lets only the first one through.
Status CreateGroupFile(const std::string& directory, const std::string& group_id) {
  FileSystem& file_system = GetPosixFileSystem();
  RETURN_IF_ERROR(CreateDurableDirectory(file_system, directory));
  const std::string path = JoinPath(directory, kGroupFileName);
  const std::string temporary_path = fmt::format(
      "{}.{}.{}.tmp", path, getpid(), GetSystemMonotonicTime().time_since_epoch().count());
  RETURN_IF_ERROR(
      WriteSyncedFile(file_system, temporary_path, EncodeState(kBackupFormatVersion, group_id)));
  const Status link_status = CreateHardLink(temporary_path, path);
  RETURN_IF_ERROR(file_system.Remove(temporary_path));
  if (link_status.GetCode() != StatusCode::kDuplicateFile) RETURN_IF_ERROR(link_status);
  return file_system.SyncDirectory(directory);
}

}  // namespace

Status BackupDirectory::WriteDescription(const BackupDescription& description) const {
  std::string payload;
  AppendVarint(payload, ToInteger(description.checkpoint_index));
  AppendVarint(payload, ToInteger(description.end_position.epoch));
  AppendVarint(payload, ToInteger(description.end_position.index));
  AppendBigEndian<int64_t>(payload, description.end_time.time_since_epoch().count());
  for (const auto& [name, fingerprint] : description.engine_files) {
    AppendLengthPrefixed(payload, name);
    AppendVarint(payload, fingerprint.size_bytes);
    AppendBigEndian(payload, fingerprint.tail_checksum);
  }
  return WriteStateFile(GetPosixFileSystem(), JoinPath(path, kDescriptionFileName),
                        kBackupFormatVersion, payload);
}

Result<BackupDescription> BackupDirectory::ReadDescription() const {
  const std::string file_path = JoinPath(path, kDescriptionFileName);
  ASSIGN_OR_RETURN(const std::optional<std::string> payload,
                   ReadStateFile(GetPosixFileSystem(), file_path, kBackupFormatVersion));
  if (!payload) return MakeSystemError(ENOENT, "open", file_path);
  ByteReader reader(*payload);
  BackupDescription description{
      .checkpoint_index = LogIndex{reader.ReadVarint()},
      .end_position = {Epoch{reader.ReadVarint()}, LogIndex{reader.ReadVarint()}},
      .end_time = WallTime(WallTime::duration(reader.ReadBigEndian<int64_t>()))};
  while (!reader.IsAtEnd()) {
    const std::string name(reader.ReadLengthPrefixed());
    if (name.find('/') != std::string::npos) reader.MarkFailed();
    description.engine_files[name] = {reader.ReadVarint(), reader.ReadBigEndian<uint64_t>()};
  }
  if (!reader.HasFailed()) return description;
  return MakeError(StatusCode::kDataCorrupted, "{} is malformed", file_path);
}

Result<Repository> Repository::OpenExisting(const std::string& path) {
  ASSIGN_OR_RETURN(
      std::optional<std::string> group_id,
      ReadStateFile(GetPosixFileSystem(), JoinPath(path, kGroupFileName), kBackupFormatVersion));
  if (group_id) return Repository(path, *std::move(group_id));
  return MakeError(StatusCode::kUndefinedFile, "\"{}\" is not a backup repository", path);
}

Result<Repository> Repository::OpenForGroup(const std::string& path, const std::string& group_id) {
  Result<Repository> repository = OpenExisting(path);
  if (repository.GetStatus().GetCode() == StatusCode::kUndefinedFile) {
    RETURN_IF_ERROR(CreateGroupFile(path, group_id));
    repository = OpenExisting(path);
  }
  if (repository.IsOk()) RETURN_IF_ERROR(repository->CheckGroupId(group_id));
  return repository;
}

Status Repository::CheckGroupId(const std::string& group_id) const {
  if (group_id == group_id_) return MakeOkStatus();
  return MakeError(StatusCode::kInvalidParameterValue,
                   "repository \"{}\" belongs to group {}, not to group {}", path_, group_id_,
                   group_id)
      .WithHint("Use one directory for each group. A restored copy is a new group.");
}

// A backup never replaces another, because NFS cannot exchange two directories atomically.
Result<BackupDirectory> Repository::ChooseBackupDirectory(LogIndex end_index) const {
  const std::string base_path = JoinPath(GetBackupsPath(), fmt::format("{:014}", end_index));
  ASSIGN_OR_RETURN(const std::vector<BackupDirectory> backups, ListBackups());
  std::string path = base_path;
  for (const BackupDirectory& backup : backups) {
    if (!backup.path.starts_with(base_path)) continue;
    int number = 0;
    if (backup.path != base_path)
      std::ignore = absl::SimpleAtoi(backup.path.substr(base_path.size() + 1), &number);
    path = fmt::format("{}.{:06}", base_path, number + 1);
  }
  return BackupDirectory{path};
}

Result<std::vector<BackupDirectory>> Repository::ListBackups() const {
  std::vector<BackupDirectory> backups;
  const auto names = GetPosixFileSystem().ListDirectory(GetBackupsPath());
  if (names.GetStatus().GetCode() == StatusCode::kUndefinedFile) return backups;
  RETURN_IF_ERROR(names.GetStatus());
  for (const std::string& name : *names) {
    if (name.find_first_not_of("0123456789.") == std::string::npos) {
      backups.push_back({JoinPath(GetBackupsPath(), name)});
    }
  }
  return backups;
}

}  // namespace tallydb::backup
