#pragma once

// Finds the readable repositories of a group in the file system, whether or not the archive
// registry or a successor file names them. `restore` and `force-new-group` compare their result
// with these, so that a fault of the registry causes a refusal instead of a loss.

#include <absl/functional/function_ref.h>

#include <set>
#include <string>
#include <vector>

#include "backup/archive_progress.h"
#include "backup/history_check.h"

namespace tallydb::backup {

struct FoundRepository {
  // Returns the highest index here that shows commits which the history up to `own_end` lacks, or
  // 0. A history that the group has abandoned before `own_end` shows none. `find_own_checksum`
  // can return kUnknownChecksum. `only_voter` is set only if `own_end` ends the log of a group's
  // only voter: any other node can return to an earlier generation and catch up.
  LogIndex FindLaterIndex(const HistoryEnd& own_end,
                          absl::FunctionRef<EntryChecksum(LogIndex)> find_own_checksum,
                          const NodeGeneration& only_voter = {}) const;

  LogIndex GetEndIndex() const;  // The highest of `ends`, or 0.
  // True if a node has recorded that its history differs from this one.
  bool HasDivergenceRecord() const;

  Repository repository;  // Without a key if it has another one than the search.
  // Of the archive and the newest backup. That of an unreadable or lost file has only an index.
  std::vector<HistoryEnd> ends;
  std::vector<ArchiveProgress> records;  // The readable ones.
  bool has_unreadable_record = false;
};

// Examines `paths`, each path that the newest backup or a record of a found repository names, and
// the other entries of the parent directories of those paths. Omits a directory that is unreadable
// or hangs. Blocks.
std::vector<FoundRepository> FindGroupRepositories(const std::set<std::string>& paths,
                                                   const std::string& group_id,
                                                   const RepositoryKey& key);

// Omits the records that cannot be read, and then sets `has_unreadable_record` unless it is null.
std::vector<ArchiveProgress> ListReadableProgress(const Repository& repository,
                                                  bool* has_unreadable_record = nullptr);

}  // namespace tallydb::backup
