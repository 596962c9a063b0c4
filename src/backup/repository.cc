#include "backup/repository.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <filesystem>

#include "backup/mount_check.h"
#include "base/checksum.h"
#include "base/coding.h"
#include "base/scram.h"
#include "base/state_file.h"
#include "commit/storage/disk_confirmation.h"

namespace tallydb::backup {
namespace {

constexpr uint32_t kGroupFileFormatVersion = 1;
constexpr size_t kGroupIdSizeBytes = 16;  // The fingerprint of the key follows it.
constexpr std::string_view kGroupFileName = "group";
constexpr std::string_view kDescriptionFileName = "description";
// Beside a description of version 1, release 0.3.0 wrote the same one in version 2.
constexpr std::string_view kFullDescriptionFileName = "description.2";
// Releases up to 0.2.0 ignore these files.
constexpr std::string_view kIdFileName = "id";
constexpr std::string_view kArchivesFileName = "archives";
constexpr uint32_t kIdFileFormatVersion = 1;
constexpr uint32_t kFingerprintFileFormatVersion = 1;
constexpr uint32_t kArchivesFileFormatVersion = 1;
constexpr size_t kRepositoryIdSizeBytes = 16;

// Nodes on several machines can create one repository at the same time, so each writes its own
// temporary file, and link() lets only the first one through.
Status CreateFileOnce(const std::string& directory, std::string_view name, uint32_t format_version,
                      const std::string& content) {
  FileSystem& file_system = GetPosixFileSystem();
  const std::string path = JoinPath(directory, name);
  const std::string temporary_path = fmt::format(
      "{}.{}.{}.tmp", path, getpid(), GetSystemMonotonicTime().time_since_epoch().count());
  Status link_status =
      WriteSyncedFile(file_system, temporary_path, EncodeState(format_version, content));
  if (link_status.IsOk()) link_status = CreateHardLink(temporary_path, path);
  RETURN_IF_ERROR(file_system.Remove(temporary_path));
  if (link_status.GetCode() != StatusCode::kDuplicateFile) RETURN_IF_ERROR(link_status);
  return file_system.SyncDirectory(directory);
}

Status WriteDescriptionFile(FileSystem& file_system, const std::string& path,
                            const BackupDescription& description, GroupFormat format) {
  std::string payload;
  AppendVarint(payload, ToInteger(description.checkpoint_index));
  AppendVarint(payload, ToInteger(description.end_position.epoch));
  AppendVarint(payload, ToInteger(description.end_position.index));
  AppendBigEndian<int64_t>(payload, description.end_time.time_since_epoch().count());
  if (format >= GroupFormat::kVersion2) {
    AppendBigEndian(payload, description.end_checksum);
    AppendLengthPrefixed(payload, description.separate_archive_path);
  }
  if (format >= GroupFormat::kVersion5) {
    AppendVarint(payload, ToInteger(description.source.node_id));
    AppendVarint(payload, description.source.generation);
  }
  for (const auto& [name, fingerprint] : description.engine_files) {
    AppendLengthPrefixed(payload, name);
    AppendVarint(payload, fingerprint.size_bytes);
    AppendBigEndian(payload, fingerprint.tail_checksum);
  }
  return WriteStateFile(file_system, path, ToInteger(format), payload);
}

Result<BackupArchives> ReadArchivesFile(const BackupDirectory& backup) {
  ASSIGN_OR_RETURN(
      const std::optional<std::string> payload,
      ReadStateFile(backup.key.GetFileSystem(), JoinPath(backup.path, kArchivesFileName),
                    kArchivesFileFormatVersion));
  if (!payload) return BackupArchives();
  ByteReader reader(*payload);
  BackupArchives archives{.node_archive_id = std::string(reader.ReadLengthPrefixed()),
                          .minimum_end_index = LogIndex{reader.ReadVarint()}};
  const uint64_t registration_state = reader.ReadVarint();
  archives.is_registered = registration_state >= 1;
  archives.is_complete = registration_state >= 2;
  while (!reader.IsAtEnd() && !reader.HasFailed()) {
    archives.members.push_back({.node_id = NodeId{reader.ReadVarint()},
                                .is_voter = reader.ReadVarint() != 0,
                                .is_known = reader.ReadVarint() != 0,
                                .archive = {std::string(reader.ReadLengthPrefixed()),
                                            std::string(reader.ReadLengthPrefixed())},
                                .is_backup_repository = reader.ReadVarint() != 0});
  }
  return archives;
}

Result<std::string> ReadGroupFile(const std::string& path) {
  ASSIGN_OR_RETURN(
      const std::optional<std::string> content,
      ReadStateFile(GetPosixFileSystem(), JoinPath(path, kGroupFileName), kGroupFileFormatVersion));
  if (content) return *content;
  return MakeError(StatusCode::kUndefinedFile, "\"{}\" is not a backup repository", path);
}

}  // namespace

std::string NormalizeArchivePath(const std::string& path) {
  std::error_code error;
  return (std::filesystem::absolute(path, error) / "").lexically_normal().parent_path();
}

Status MakeNoBackupError(const Repository& repository) {
  return MakeError(StatusCode::kUndefinedFile, "\"{}\" holds no backup", repository.GetPath());
}

Status MakeMissingEntryError(LogIndex index) {
  return MakeError(StatusCode::kDataCorrupted, "log entry {} is missing from the repository", index)
      .WithHint(fmt::format("--to-index {} restores the state before it.", index - 1));
}

LogIndex BackupDirectory::GetEndIndex() const {
  return LogIndex{std::strtoull(&path[path.rfind('/') + 1], nullptr, 10)};
}

Status BackupDirectory::WriteDescription(const BackupDescription& description) const {
  RETURN_IF_ERROR(WriteArchives(description.archives));
  return WriteDescriptionFile(key.GetFileSystem(), JoinPath(path, kDescriptionFileName),
                              description, description.group_format);
}

Result<BackupDescription> BackupDirectory::ReadDescription() const {
  std::string file_path = JoinPath(path, kFullDescriptionFileName);
  ASSIGN_OR_RETURN(const bool has_full_description, GetPosixFileSystem().HasPath(file_path));
  if (!has_full_description) file_path = JoinPath(path, kDescriptionFileName);
  ASSIGN_OR_RETURN(const std::string content, ReadWholeFile(key.GetFileSystem(), file_path));
  ASSIGN_OR_RETURN(const auto payload, DecodeState(file_path, kLatestBackupFormatVersion, content));
  ByteReader reader(payload);
  BackupDescription description{
      .checkpoint_index = LogIndex{reader.ReadVarint()},
      .end_position = {Epoch{reader.ReadVarint()}, LogIndex{reader.ReadVarint()}},
      .end_time = WallTime(WallTime::duration(reader.ReadBigEndian<int64_t>())),
      .group_format = GroupFormat{LoadBigEndian<uint32_t>(content.data())}};
  const bool has_version2_fields = description.group_format >= GroupFormat::kVersion2;
  if (has_full_description) description.group_format = GroupFormat::kVersion1;
  if (has_version2_fields) {
    description.end_checksum = reader.ReadBigEndian<uint64_t>();
    description.separate_archive_path = reader.ReadLengthPrefixed();
  }
  if (description.group_format >= GroupFormat::kVersion5)
    description.source = {NodeId{reader.ReadVarint()}, reader.ReadVarint()};
  while (!reader.IsAtEnd()) {
    const std::string name(reader.ReadLengthPrefixed());
    if (name.find('/') != std::string::npos) reader.MarkFailed();
    description.engine_files[name] = {reader.ReadVarint(), reader.ReadBigEndian<uint64_t>()};
  }
  if (reader.HasFailed())
    return MakeError(StatusCode::kDataCorrupted, "{} is malformed", file_path);
  ASSIGN_OR_RETURN(description.archives, ReadArchivesFile(*this));
  if (description.end_position.index == GetEndIndex()) return description;
  return MakeError(StatusCode::kDataCorrupted, "backup {} was renamed: it ends at index {}", path,
                   description.end_position.index);
}

Status BackupDirectory::WriteArchives(const BackupArchives& archives) const {
  std::string payload;
  AppendLengthPrefixed(payload, archives.node_archive_id);
  AppendVarint(payload, ToInteger(archives.minimum_end_index));
  AppendVarint(payload, archives.is_complete ? 2 : archives.is_registered ? 1 : 0);
  for (const MemberArchive& member : archives.members) {
    AppendVarint(payload, ToInteger(member.node_id));
    AppendVarint(payload, member.is_voter ? 1 : 0);
    AppendVarint(payload, member.is_known ? 1 : 0);
    AppendLengthPrefixed(payload, member.archive.path);
    AppendLengthPrefixed(payload, member.archive.id);
    AppendVarint(payload, member.is_backup_repository ? 1 : 0);
  }
  return WriteStateFile(key.GetFileSystem(), JoinPath(path, kArchivesFileName),
                        kArchivesFileFormatVersion, payload);
}

Result<Repository> Repository::OpenWithoutKey(const std::string& path) {
  ASSIGN_OR_RETURN(const std::string content, ReadGroupFile(path));
  return Repository(path, content.substr(0, kGroupIdSizeBytes), RepositoryKey());
}

Result<Repository> Repository::OpenExisting(const std::string& path, const RepositoryKey& key) {
  ASSIGN_OR_RETURN(const std::string content, ReadGroupFile(path));
  const std::string group_id = content.substr(0, kGroupIdSizeBytes);
  if (content == group_id + key.GetFingerprint())
    return Repository(path, group_id, key.BindToGroup(group_id));
  return MakeError(StatusCode::kInvalidParameterValue, "repository \"{}\" {}", path,
                   key.IsEmpty()
                       ? "is encrypted: it needs --key-file, or repository_key_file on a node"
                   : content == group_id ? "is not encrypted, but a key was given"
                                         : "is encrypted with another key");
}

Result<Repository> Repository::OpenForGroup(const std::string& path, const std::string& group_id,
                                            const RepositoryKey& key, bool can_create) {
  Result<Repository> repository = OpenExisting(path, key);
  if (repository.GetStatus().GetCode() == StatusCode::kUndefinedFile) {
    if (!can_create) {
      return MakeError(
          StatusCode::kUndefinedFile,
          "repository \"{}\" is missing: mount it, or create it with `tallydb repository create`",
          path);
    }
    RETURN_IF_ERROR(CheckVolumeIsMounted(path));
    RETURN_IF_ERROR(CreateDurableDirectory(GetPosixFileSystem(), path));
    RETURN_IF_ERROR(Repository(path, group_id, key).ReadOrCreateId().GetStatus());
    RETURN_IF_ERROR(CreateFileOnce(path, kGroupFileName, kGroupFileFormatVersion,
                                   group_id + key.GetFingerprint()));
    repository = OpenExisting(path, key);
  }
  if (repository.IsOk()) RETURN_IF_ERROR(repository->CheckGroupId(group_id));
  return repository;
}

Result<std::string> Repository::ReadId() const {
  ASSIGN_OR_RETURN(
      const std::optional<std::string> id,
      ReadStateFile(GetPosixFileSystem(), JoinPath(path_, kIdFileName), kIdFileFormatVersion));
  return id.value_or("");
}

Result<std::string> Repository::ReadOrCreateId() const {
  ASSIGN_OR_RETURN(std::string id, ReadId());
  if (!id.empty()) return id;
  RETURN_IF_ERROR(
      CreateFileOnce(path_, kIdFileName, kIdFileFormatVersion,
                     absl::BytesToHexString(GenerateRandomBytes(kRepositoryIdSizeBytes))));
  return ReadId();
}

// The registry has the values that release 0.4.0 computes from the change time of the id file,
// which `chown` alters too. So the first value is stored, under a name that a copy does not look
// for.
Result<std::string> Repository::ReadFingerprint(bool is_node) const {
  ASSIGN_OR_RETURN(const std::string id, ReadOrCreateId());
  const std::string id_path = JoinPath(path_, kIdFileName);
  std::string identity = id;
  // Without creation times, as on NFS, one inode number could recur in a copy on a new volume.
  for (const std::string& path : {id_path, JoinPath(path_, kGroupFileName), path_ + "/."}) {
    ASSIGN_OR_RETURN(const std::string file_identity, GetPosixFileIdentity(path));
    identity += file_identity;
  }
  const std::string name = fmt::format("fingerprint-{:016x}", ComputeChecksum(identity));
  const auto stored =
      ReadStateFile(GetPosixFileSystem(), JoinPath(path_, name), kFingerprintFileFormatVersion);
  if (stored.IsOk() && stored->has_value()) return **stored;
  struct stat status {};
  if (stat(id_path.c_str(), &status) != 0) return MakeSystemError(errno, "stat", id_path);
  std::string fingerprint = fmt::format(
      "{:016x}", ComputeChecksum(fmt::format("{} {} {} {}", id, status.st_ino,
                                             status.st_ctim.tv_sec, status.st_ctim.tv_nsec)));
  // The caller can lack write access. A file of another user would be unreadable for the nodes.
  if (stored.IsOk() && (is_node || status.st_uid == geteuid()))
    std::ignore = CreateFileOnce(path_, name, kFingerprintFileFormatVersion, fingerprint);
  return fingerprint;
}

bool Repository::IsSameDirectory(const Repository& other) const {
  std::error_code error;
  return path_ == other.path_ || std::filesystem::equivalent(path_, other.path_, error);
}

std::string Repository::GetProbePath(uint64_t probe_id) const {
  return JoinPath(path_, fmt::format("probe-{}.tmp", probe_id));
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
  return BackupDirectory{path, key_};
}

Result<std::vector<BackupDirectory>> Repository::ListBackups() const {
  std::vector<BackupDirectory> backups;
  const auto names = GetPosixFileSystem().ListDirectory(GetBackupsPath());
  if (names.GetStatus().GetCode() == StatusCode::kUndefinedFile) return backups;
  RETURN_IF_ERROR(names.GetStatus());
  for (const std::string& name : *names) {
    if (name.find_first_not_of("0123456789.") == std::string::npos) {
      backups.push_back({JoinPath(GetBackupsPath(), name), key_});
    }
  }
  return backups;
}

}  // namespace tallydb::backup
