#pragma once

#include <optional>
#include <string>

#include "backup/backup.h"
#include "backup/repository.h"
#include "backup/target_time.h"
#include "engine/engine.h"
#include "log/log.h"

namespace tallydb::backup {

struct RestoreOptions {
  std::optional<Repository> archive;  // Default: the one that the group used at the backup.
  // At most one of these. Without any, the restore ends at the last archived entry.
  std::optional<LogIndex> target_index;
  std::optional<WallTime> target_time;     // See ResolveTargetTime.
  std::optional<std::string> target_name;  // Of a restore point.
  const Log* node_log = nullptr;           // Supplies committed entries that are not archived yet.
  ProgressCallback report_progress;
};

struct RestoreReport {
  BackupDirectory backup;
  LogPosition position;  // The engine holds exactly the entries up to it.
  WallTime time{};
};

Result<Repository> SelectArchive(const Repository& repository, const RestoreOptions& options);
// Returns the highest index that `archive` holds or once held.
Result<LogIndex> FindArchiveEnd(const Repository& archive, const RestoreOptions& options);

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
