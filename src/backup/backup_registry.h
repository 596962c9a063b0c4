#pragma once

// The replicated record of a group's repositories: one row of kGroupStateKeyspace for each.

#include <map>
#include <string>

#include "commit/commit_node.h"

namespace tallydb::backup {

// A reader can register backups. It must neither grow the registry without limit, nor suppress the
// alert for later gaps in the archive with a future `end_index`.
Status CheckRegistration(const std::map<std::string, LogIndex>& registered_backups,
                         LogIndex commit_index, const std::string& repository_path,
                         LogIndex end_index);

// Commits the fact that `repository_path` has a backup up to `end_index`. Needs the primary.
// Blocks.
Status RegisterBackup(CommitNode& node, const std::string& group_id,
                      const std::string& repository_path, LogIndex end_index);

// Returns the end index of the latest backup of each repository path. Blocks.
Result<std::map<std::string, LogIndex>> ListRegisteredBackups(const CommitNode& node,
                                                              const std::string& group_id);

}  // namespace tallydb::backup
