#include "backup/backup_registry.h"

#include <algorithm>
#include <climits>

#include "backup/group_state_rows.h"
#include "base/format_version.h"

namespace tallydb::backup {
namespace {

constexpr uint8_t kRegistryFormatVersion = 1;
constexpr size_t kMaximumRepositoryCount = 1000;
constexpr size_t kMaximumIdSizeBytes = 64;

std::string MakeRepositoryIdPrefix(const std::string& group_id) {
  return MakeKey(kGroupStateKeyspace, fmt::format("repository:{}:", group_id));
}

Result<std::map<std::string, BackupRegistration>> ReadRegistrations(const CommitNode& node,
                                                                    const std::string& prefix) {
  ASSIGN_OR_RETURN(const auto rows, ReadGroupStateRows(node, prefix));
  std::map<std::string, BackupRegistration> registrations;
  for (const auto& [name, row] : rows) {
    ByteReader value(row);
    RETURN_IF_ERROR(CheckFormatVersion("backup record", value.ReadBigEndian<uint8_t>(),
                                       kRegistryFormatVersion));
    BackupRegistration& registration = registrations[name];
    registration.end_index = LogIndex{value.ReadVarint()};
    if (value.IsAtEnd()) continue;
    registration.node_id = NodeId{value.ReadVarint()};
    registration.archive_id = value.ReadLengthPrefixed();
    registration.lists_archives = !value.IsAtEnd() && value.ReadVarint() != 0;
    while (!value.IsAtEnd() && !value.HasFailed())
      registration.archive_fingerprints.emplace_back(value.ReadLengthPrefixed());
  }
  return registrations;
}

Status CommitRegistration(CommitNode& node, Epoch epoch, const std::string& prefix,
                          const std::string& name, const BackupRegistration& registration) {
  ASSIGN_OR_RETURN(const auto registrations, ReadRegistrations(node, prefix));
  std::map<std::string, LogIndex> end_indexes;
  for (const auto& [other_name, other] : registrations) end_indexes[other_name] = other.end_index;
  RETURN_IF_ERROR(
      CheckRegistration(end_indexes, node.GetStatus().commit_index, name, registration.end_index));
  std::string value = {kRegistryFormatVersion};
  AppendVarint(value, ToInteger(registration.end_index));
  AppendVarint(value, ToInteger(registration.node_id));
  AppendLengthPrefixed(value, registration.archive_id);
  if (registration.lists_archives && node.GetGroupFormat() >= GroupFormat::kVersion4) {
    AppendVarint(value, 1);
    for (const std::string& fingerprint : registration.archive_fingerprints)
      AppendLengthPrefixed(value, fingerprint);
  }
  return CommitGroupStateRow(node, epoch, prefix + name, value);
}

}  // namespace

// A restored group has the rows of its origin, but another id.
std::string MakeBackupRowPrefix(const std::string& group_id) {
  return MakeKey(kGroupStateKeyspace, fmt::format("backup:{}:", group_id));
}

Status CheckRegistration(const std::map<std::string, LogIndex>& registered_backups,
                         LogIndex commit_index, const std::string& repository_path,
                         LogIndex end_index) {
  if (end_index > commit_index) {
    return MakeError(StatusCode::kInvalidParameterValue,
                     "the backup ends at index {}, but the log is committed up to {}", end_index,
                     commit_index);
  }
  if (repository_path.size() < PATH_MAX && (registered_backups.size() < kMaximumRepositoryCount ||
                                            registered_backups.contains(repository_path)))
    return MakeOkStatus();
  return MakeError(StatusCode::kProgramLimitExceeded,
                   "a group records at most {} repositories, with paths below {} bytes",
                   kMaximumRepositoryCount, PATH_MAX);
}

Status CommitBackupRows(CommitNode& node, const std::string& group_id,
                        const std::string& repository_path, const std::string& repository_id,
                        const BackupRegistration& registration) {
  const auto is_too_long = [](const std::string& id) { return id.size() > kMaximumIdSizeBytes; };
  if (is_too_long(repository_id) || is_too_long(registration.archive_id) ||
      std::ranges::any_of(registration.archive_fingerprints, is_too_long) ||
      registration.archive_fingerprints.size() > kMaximumMemberCount) {
    return MakeError(StatusCode::kInvalidParameterValue,
                     "a repository id has at most {} bytes, and a backup at most {} archives",
                     kMaximumIdSizeBytes, kMaximumMemberCount);
  }
  const Epoch epoch = node.GetStatus().epoch;
  RETURN_IF_ERROR(CommitRegistration(node, epoch, MakeBackupRowPrefix(group_id), repository_path,
                                     registration));
  return CommitRegistration(node, epoch, MakeRepositoryIdPrefix(group_id), repository_id,
                            registration);
}

Result<std::map<std::string, BackupRegistration>> ListBackupsByRepositoryPath(
    const CommitNode& node, const std::string& group_id) {
  return ReadRegistrations(node, MakeBackupRowPrefix(group_id));
}

Result<std::map<std::string, BackupRegistration>> ListBackupsByRepositoryId(
    const CommitNode& node, const std::string& group_id) {
  return ReadRegistrations(node, MakeRepositoryIdPrefix(group_id));
}

}  // namespace tallydb::backup
