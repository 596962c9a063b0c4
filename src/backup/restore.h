#pragma once

#include <map>
#include <optional>
#include <string>

#include "backup/backup.h"
#include "backup/repository.h"
#include "backup/repository_search.h"
#include "backup/target_time.h"
#include "engine/engine.h"
#include "log/log.h"

namespace tallydb::backup {

struct RestoreOptions {
  std::vector<Repository> archives;  // Default: those that the group used at the backup.
  // At most one of these. Without any, the restore ends at the last archived entry.
  std::optional<LogIndex> target_index;
  std::optional<WallTime> target_time;     // See ResolveTargetTime.
  std::optional<std::string> target_name;  // Of a restore point.
  const Log* node_log = nullptr;           // Supplies committed entries that are not archived yet.
  bool requires_voter_archives = true;     // Without a target; see ArchiveSet::CheckVoterArchive.
  // Omits the comparison with the repositories of FindGroupRepositories.
  bool accepts_missing_commits = false;
  ProgressCallback report_progress;
};

struct RestoreReport {
  BackupDirectory backup;
  LogPosition position;  // The engine holds exactly the entries up to it.
  WallTime time{};
  // Without a target: archives of other members that can hold later entries.
  std::set<std::string> unread_archive_paths;
  GroupFormat group_format = GroupFormat::kVersion1;  // At `position`.
  // The members in the membership entries after the backup, and whether each was ever a voter
  // there.
  std::map<NodeId, bool> is_voter_by_node_id;
};

struct RestorePlan {
  ArchiveSet archives;
  LogIndex end_index{};
  HistoryEnd history_end;  // Without a target: the last entry that a file holds.
  std::vector<FoundRepository> checked_repositories;
};

// Finds the last entry to restore, and the archives that lead to it. Without a target, fails unless
// that is the newest entry of the group's current history in any readable repository.
Result<RestorePlan> PlanRestore(const Repository& repository, const RestoreOptions& options);

// Fails if a readable repository of the group records a fork, or has later commits and a restore
// point that `archives` lack. The newest point of `archives` would pass for that of the group.
Status CheckNoLaterRestorePoint(const Repository& repository, const ArchiveSet& archives);

// Creates an engine at `engine_path` from the newest backup at or before the target, and the
// archived entries after it. Fails if the target cannot be reached exactly. Changes no file of a
// repository. Blocks.
Result<RestoreReport> RestoreEngine(const Repository& repository, const RestoreOptions& options,
                                    EngineFactory& engine_factory, const std::string& engine_path);

// Restores to the last applied entry of the cleanly stopped node in `data_directory`, below
// `scratch_path`, and compares every row with that node. Returns the row count.
Result<uint64_t> CompareWithBackup(const Repository& repository, RestoreOptions options,
                                   EngineFactory& engine_factory, const std::string& data_directory,
                                   const std::string& scratch_path);

}  // namespace tallydb::backup
