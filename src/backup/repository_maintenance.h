#pragma once

// Work on a repository that needs no node. All functions block.

#include <cstddef>

#include "backup/archive_set.h"
#include "backup/backup.h"

namespace tallydb::backup {

struct RepositorySummary {
  size_t backup_count = 0;
  // A restore can end at every index in this range.
  LogIndex first_index{};
  LogIndex last_index{};
};

// Reads every backup and restore point, and every archived entry after the oldest backup.
Result<RepositorySummary> VerifyRepository(const Repository& repository,
                                           const std::vector<Repository>& named_archives,
                                           EngineFactory& engine_factory,
                                           const ProgressCallback& report_progress);

// Returns the names of the restore points that a backup and the archive after it reach, by index.
Result<std::multimap<LogIndex, std::string>> ListRestorablePoints(const Repository& repository,
                                                                  const ArchiveSet& archive);

struct ExpiryReport {
  size_t backup_count = 0;
  size_t archive_file_count = 0;
};

// Deletes all but the newest `kept_backup_count` backups, and the archive files that none of these
// needs. Deletes nothing unless the oldest kept backup is intact, and of the history of `archives`.
Result<ExpiryReport> ExpireBackups(const Repository& repository,
                                   std::span<const Repository> archives, size_t kept_backup_count,
                                   EngineFactory& engine_factory);

}  // namespace tallydb::backup
