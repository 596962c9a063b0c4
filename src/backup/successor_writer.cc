#include "backup/successor_writer.h"

#include <algorithm>

#include "backup/archive_progress.h"

namespace tallydb::backup {
namespace {

constexpr Duration kSuccessorWriteTimeout = std::chrono::seconds(2);

// The repository at `target.path` must have `target.id` and a backup that ends at
// `backup_end_index`, as far as they are set.
Status WriteSuccessorFile(const ArchiveReference& target, std::optional<LogIndex> backup_end_index,
                          const std::string& group_id, const ArchiveRegistrationResult& result) {
  ASSIGN_OR_RETURN(const Repository repository, Repository::OpenWithoutKey(target.path));
  RETURN_IF_ERROR(repository.CheckGroupId(group_id));
  ASSIGN_OR_RETURN(const std::string id, repository.ReadId());
  ASSIGN_OR_RETURN(const std::vector<BackupDirectory> backups, repository.ListBackups());
  if ((!target.id.empty() && id != target.id) ||
      (backup_end_index &&
       std::ranges::count(backups, *backup_end_index, &BackupDirectory::GetEndIndex) == 0)) {
    return MakeError(StatusCode::kUndefinedFile, "\"{}\" is not the registered repository",
                     target.path);
  }
  // After a return to an older state, the group's log ends before the archive and its backups.
  ASSIGN_OR_RETURN(const LogIndex last_index, repository.GetArchive().FindLastIndex());
  const LogIndex change_index =
      std::max({result.applied_index, last_index,
                backups.empty() ? LogIndex{} : backups.back().GetEndIndex()});
  const ArchiveRegistration& row = result.registration;
  return WriteArchiveSuccessor(repository, row.node_id, row.archive, change_index,
                               /*writer_id=*/row.node_id);
}

}  // namespace

Status SuccessorWriter::WriteToFormerArchive(const ArchiveRegistrationResult& result) const {
  const ArchiveReference& former = result.registration.former_archive;
  if (former.path.empty()) return MakeError(StatusCode::kUndefinedFile, "it has no former archive");
  if (former.fingerprint == result.registration.archive.fingerprint) return MakeOkStatus();
  const auto write_file = [former, group_id = group_id_, result]() -> Result<bool> {
    RETURN_IF_ERROR(WriteSuccessorFile(former, std::nullopt, group_id, result));
    return true;
  };
  return former_archive_runner_.RunTask<bool>(kSuccessorWriteTimeout, write_file).GetStatus();
}

Status SuccessorWriter::WriteToBackupRepositories(const ArchiveRegistrationResult& result) const {
  const auto write_files = [group_id = group_id_, result]() -> Result<bool> {
    for (const auto& [path, end_index] : result.backup_end_indexes)
      RETURN_IF_ERROR(WriteSuccessorFile({.path = path}, end_index, group_id, result));
    return true;
  };
  return repository_runner_.RunTask<bool>(kSuccessorWriteTimeout, write_files).GetStatus();
}

}  // namespace tallydb::backup
