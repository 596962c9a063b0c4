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
constexpr Duration kRegistrationPollInterval = std::chrono::milliseconds(5);

// A restored group has the rows of its origin, but another id.
std::string MakeRegistryPrefix(const std::string& group_id) {
  return MakeKey(kGroupStateKeyspace, fmt::format("backup:{}:", group_id));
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
                      const std::string& repository_path, LogIndex end_index) {
  ASSIGN_OR_RETURN(const auto backups, ListRegisteredBackups(node, group_id));
  RETURN_IF_ERROR(
      CheckRegistration(backups, node.GetStatus().commit_index, repository_path, end_index));
  std::string value = {kRegistryFormatVersion};
  AppendVarint(value, ToInteger(end_index));
  std::string mutation_list;
  AppendMutation(mutation_list,
                 {MutationType::kPut, MakeRegistryPrefix(group_id) + repository_path, value});
  const Epoch epoch = node.GetStatus().epoch;
  ASSIGN_OR_RETURN(const LogIndex index, node.Sequence(epoch, {.mutation_list = mutation_list}));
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
  const std::shared_ptr<const ReadView> view = node.GetReadView();
  if (!view) return MakeUnavailableError();
  const std::string prefix = MakeRegistryPrefix(group_id);
  const auto cursor = view->snapshot->OpenCursor(MakePrefixRange(prefix), ScanDirection::kForward);
  std::map<std::string, LogIndex> end_indexes;
  while (true) {
    ASSIGN_OR_RETURN(const ReadOutcome outcome, cursor->Advance(ReadTier::kAllowDisk));
    if (outcome != ReadOutcome::kFound) return end_indexes;
    ByteReader value(cursor->GetValue());
    RETURN_IF_ERROR(CheckFormatVersion("backup record", value.ReadBigEndian<uint8_t>(),
                                       kRegistryFormatVersion));
    end_indexes.emplace(cursor->GetKey().substr(prefix.size()), LogIndex{value.ReadVarint()});
  }
}

}  // namespace tallydb::backup
