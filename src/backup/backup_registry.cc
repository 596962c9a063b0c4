#include "backup/backup_registry.h"

#include <climits>
#include <thread>

#include "base/format_version.h"
#include "commit/pipeline/publisher.h"
#include "engine/mutation.h"

namespace tallydb::backup {
namespace {

constexpr uint8_t kRegistryFormatVersion = 1;
constexpr size_t kMaximumRepositoryCount = 1000;
constexpr size_t kMaximumIdSizeBytes = 64;
constexpr Duration kRegistrationPollInterval = std::chrono::milliseconds(5);

// A restored group has the rows of its origin, but another id.
std::string MakeRegistryPrefix(const std::string& group_id) {
  return MakeKey(kGroupStateKeyspace, fmt::format("backup:{}:", group_id));
}

// Releases up to 0.2.0 ignore these rows.
std::string MakeRepositoryIdPrefix(const std::string& group_id) {
  return MakeKey(kGroupStateKeyspace, fmt::format("repository:{}:", group_id));
}

Result<std::map<std::string, BackupRegistration>> ReadRegistrations(const CommitNode& node,
                                                                    const std::string& prefix) {
  const std::shared_ptr<const ReadView> view = node.GetReadView();
  if (!view) return MakeUnavailableError();
  const auto cursor = view->snapshot->OpenCursor(MakePrefixRange(prefix), ScanDirection::kForward);
  std::map<std::string, BackupRegistration> registrations;
  while (true) {
    ASSIGN_OR_RETURN(const ReadOutcome outcome, cursor->Advance(ReadTier::kAllowDisk));
    if (outcome != ReadOutcome::kFound) return registrations;
    ByteReader value(cursor->GetValue());
    RETURN_IF_ERROR(CheckFormatVersion("backup record", value.ReadBigEndian<uint8_t>(),
                                       kRegistryFormatVersion));
    BackupRegistration& registration =
        registrations[std::string(cursor->GetKey().substr(prefix.size()))];
    registration.end_index = LogIndex{value.ReadVarint()};
    if (value.IsAtEnd()) continue;
    registration.node_id = NodeId{value.ReadVarint()};
    registration.archive_id = value.ReadLengthPrefixed();
  }
}

Result<std::map<std::string, LogIndex>> ReadEndIndexes(const CommitNode& node,
                                                       const std::string& prefix) {
  ASSIGN_OR_RETURN(const auto registrations, ReadRegistrations(node, prefix));
  std::map<std::string, LogIndex> end_indexes;
  for (const auto& [name, registration] : registrations) end_indexes[name] = registration.end_index;
  return end_indexes;
}

Result<LogIndex> SequenceRegistration(CommitNode& node, Epoch epoch, const std::string& prefix,
                                      const std::string& name,
                                      const BackupRegistration& registration) {
  ASSIGN_OR_RETURN(const auto end_indexes, ReadEndIndexes(node, prefix));
  RETURN_IF_ERROR(
      CheckRegistration(end_indexes, node.GetStatus().commit_index, name, registration.end_index));
  std::string value = {kRegistryFormatVersion};
  AppendVarint(value, ToInteger(registration.end_index));
  AppendVarint(value, ToInteger(registration.node_id));
  AppendLengthPrefixed(value, registration.archive_id);
  std::string mutation_list;
  AppendMutation(mutation_list, {MutationType::kPut, prefix + name, value});
  return node.Sequence(epoch, {.mutation_list = mutation_list});
}

}  // namespace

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

Status RegisterBackup(CommitNode& node, const std::string& group_id,
                      const std::string& repository_path, const std::string& repository_id,
                      const BackupRegistration& registration) {
  if (std::max(repository_id.size(), registration.archive_id.size()) > kMaximumIdSizeBytes) {
    return MakeError(StatusCode::kInvalidParameterValue, "a repository id has at most {} bytes",
                     kMaximumIdSizeBytes);
  }
  const Epoch epoch = node.GetStatus().epoch;
  // The change stream omits only records with one row of kGroupStateKeyspace.
  ASSIGN_OR_RETURN(LogIndex index, SequenceRegistration(node, epoch, MakeRegistryPrefix(group_id),
                                                        repository_path, registration));
  if (!repository_id.empty()) {
    ASSIGN_OR_RETURN(index, SequenceRegistration(node, epoch, MakeRepositoryIdPrefix(group_id),
                                                 repository_id, registration));
  }
  // A primary that cannot commit steps down.
  for (;; std::this_thread::sleep_for(kRegistrationPollInterval)) {
    const CommitNodeStatus status = node.GetStatus();
    if (status.role != NodeRole::kPrimary || status.epoch != epoch)
      return MakeNotPrimaryError(epoch);
    if (status.applied_index >= index) return MakeOkStatus();
  }
}

Result<std::map<std::string, LogIndex>> ListRegisteredBackups(const CommitNode& node,
                                                              const std::string& group_id) {
  return ReadEndIndexes(node, MakeRegistryPrefix(group_id));
}

Result<std::map<std::string, BackupRegistration>> ListBackupsByRepositoryId(
    const CommitNode& node, const std::string& group_id) {
  return ReadRegistrations(node, MakeRepositoryIdPrefix(group_id));
}

}  // namespace tallydb::backup
