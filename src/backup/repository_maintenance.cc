#include "backup/repository_maintenance.h"

#include <map>

#include "backup/history_check.h"
#include "backup/restore.h"
#include "backup/restore_point.h"

namespace tallydb::backup {

Result<RepositorySummary> VerifyRepository(const Repository& repository,
                                           const std::vector<Repository>& named_archives,
                                           EngineFactory& engine_factory,
                                           const ProgressCallback& report_progress) {
  ASSIGN_OR_RETURN(const std::vector<BackupDirectory> backups, repository.ListBackups());
  if (backups.empty()) return MakeNoBackupError(repository);
  std::map<LogIndex, EntryChecksum> end_checksums;
  for (const BackupDirectory& backup : backups) {
    report_progress("verifying backups",
                    static_cast<double>(end_checksums.size()) / backups.size());
    ASSIGN_OR_RETURN(const BackupDescription description, backup.ReadDescription());
    RETURN_IF_ERROR(VerifyBackup(backup, description, engine_factory));
    end_checksums[description.end_position.index] = description.end_checksum;
  }
  RETURN_IF_ERROR(PlanRestore(repository, {.archives = named_archives,
                                           .requires_voter_archives = false,
                                           .accepts_missing_commits = true})
                      .GetStatus());
  ASSIGN_OR_RETURN(const ArchiveSet archives,
                   ArchiveSet::Open(repository, backups, named_archives));
  RETURN_IF_ERROR(repository.ReadId().GetStatus());
  for (const Repository& archive : archives.GetRepositories())
    RETURN_IF_ERROR(archive.ReadId().GetStatus());
  ASSIGN_OR_RETURN(const BackupDescription newest, backups.back().ReadDescription());
  RETURN_IF_ERROR(archives.CheckCurrentHistory(newest));
  ASSIGN_OR_RETURN(const auto points, ListRestorePoints(archives.GetRepositories()));
  ASSIGN_OR_RETURN(const LogIndex end_index, archives.FindEndIndex());
  const LogIndex newest_index = end_checksums.rbegin()->first;
  LogIndex index = end_checksums.begin()->first;
  const LogIndex first_index = end_index < newest_index ? newest_index : index;
  EntryFiles files = archives.GetFiles();
  for (EntryChecksum checksum = end_checksums[index]; index < end_index;) {
    ASSIGN_OR_RETURN(const std::vector<LogEntry> entries, files.ReadEntries(index + 1, checksum));
    if (entries.empty()) {
      RETURN_IF_ERROR(archives.CheckAvailable());
      return MakeMissingEntryError(index + 1);
    }
    RETURN_IF_ERROR(
        CheckRestorePointFiles(archives.GetRepositories(), points, entries, first_index));
    for (const LogEntry& entry : entries) {
      index = entry.GetIndex();
      checksum = entry.GetChecksum();
      if (const auto end = end_checksums.find(index); end != end_checksums.end()) {
        RETURN_IF_ERROR(CheckSameHistory(index, checksum, end->second, "the archive and a backup"));
      }
    }
    report_progress("verifying the archive",
                    1 - static_cast<double>(end_index - std::min(index, end_index)) /
                            (end_index - end_checksums.begin()->first));
  }
  return RepositorySummary{backups.size(), first_index, std::max(index, newest_index)};
}

Result<std::multimap<LogIndex, std::string>> ListRestorablePoints(const Repository& repository,
                                                                  const ArchiveSet& archive) {
  ASSIGN_OR_RETURN(const std::vector<BackupDirectory> backups, repository.ListBackups());
  ASSIGN_OR_RETURN(const auto points, ListRestorePoints(archive.GetRepositories()));
  std::multimap<LogIndex, std::string> names;
  LogIndex end_index{};
  for (const BackupDirectory& backup : backups) {
    if (backup.GetEndIndex() <= end_index) continue;
    ASSIGN_OR_RETURN(end_index, archive.GetFiles().FindContiguousEnd(backup.GetEndIndex()));
    for (const auto& [name, index] : points) {
      if (index >= backup.GetEndIndex() && index <= end_index) names.emplace(index, name);
    }
  }
  return names;
}

Result<ExpiryReport> ExpireBackups(const Repository& repository,
                                   std::span<const Repository> archives, size_t kept_backup_count,
                                   EngineFactory& engine_factory) {
  CHECK(kept_backup_count > 0, "kept_backup_count={}", kept_backup_count);
  // LockBackups would create the directory.
  ASSIGN_OR_RETURN(const bool has_backups_directory,
                   GetPosixFileSystem().HasPath(repository.GetBackupsPath()));
  if (!has_backups_directory) return ExpiryReport();
  ASSIGN_OR_RETURN(const UniqueDescriptor lock, LockBackups(repository));
  ASSIGN_OR_RETURN(const std::vector<BackupDirectory> backups, repository.ListBackups());
  if (backups.empty()) return ExpiryReport();
  ExpiryReport report{backups.size() - std::min(backups.size(), kept_backup_count)};
  const BackupDirectory& oldest_kept = backups[report.backup_count];
  ASSIGN_OR_RETURN(const BackupDescription description, oldest_kept.ReadDescription());
  RETURN_IF_ERROR(VerifyBackup(oldest_kept, description, engine_factory));
  // A backup that is running in a separate archive needs the entries after it.
  std::vector<UniqueDescriptor> archive_locks;
  for (const Repository& archive : archives) {
    ASSIGN_OR_RETURN(const bool has_backups,
                     GetPosixFileSystem().HasPath(archive.GetBackupsPath()));
    if (!has_backups || archive.IsSameDirectory(repository)) continue;
    ASSIGN_OR_RETURN(UniqueDescriptor archive_lock, LockBackups(archive));
    archive_locks.push_back(std::move(archive_lock));
  }
  // The backups with the highest indexes can be those of an abandoned history.
  for (const Repository& archive : archives) {
    RETURN_IF_ERROR(archive.CheckGroupId(repository.GetGroupId()));
    RETURN_IF_ERROR(CheckFilesShareHistory(
        archive.GetArchive(), GetHistoryEnd(description),
        fmt::format("the archive in {} and backup {}", archive.GetPath(), oldest_kept.path)));
  }

  // The rename keeps a partly deleted backup from being listed.
  FileSystem& file_system = GetPosixFileSystem();
  const std::string expired_path = JoinPath(repository.GetBackupsPath(), "expired");
  RETURN_IF_ERROR(file_system.Remove(expired_path));
  for (const BackupDirectory& backup : std::span(backups).first(report.backup_count)) {
    RETURN_IF_ERROR(file_system.Rename(backup.path, expired_path));
    RETURN_IF_ERROR(file_system.SyncDirectory(repository.GetBackupsPath()));
    RETURN_IF_ERROR(file_system.Remove(expired_path));
  }
  for (const Repository& archive : archives) {
    // A separate archive can be a repository with older backups of its own.
    ASSIGN_OR_RETURN(const std::vector<BackupDirectory> archive_backups, archive.ListBackups());
    LogIndex first_needed_index = description.end_position.index;
    if (!archive_backups.empty())
      first_needed_index = std::min(first_needed_index, archive_backups.front().GetEndIndex());
    RETURN_IF_ERROR(RemoveRestorePointsBefore(archive, first_needed_index));
    ASSIGN_OR_RETURN(const size_t file_count,
                     archive.GetArchive().RemoveFilesBefore(first_needed_index));
    report.archive_file_count += file_count;
  }
  return report;
}

}  // namespace tallydb::backup
