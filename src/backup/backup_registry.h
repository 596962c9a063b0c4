#pragma once

// The replicated record of a group's repositories: rows of kGroupStateKeyspace, one for each path
// and one for each repository id. It returns to an older state together with the group.

#include <map>
#include <string>

#include "commit/commit_node.h"

namespace tallydb::backup {

// The latest backup of one repository.
struct BackupRegistration {
  LogIndex end_index{};
  NodeId node_id{};        // The source of the backup.
  std::string archive_id;  // Of that node's archive; empty if it had none, or if unknown.
};

// A reader can register backups. It must neither grow the registry without limit, nor suppress the
// alert for later gaps in the archive with a future `end_index`.
Status CheckRegistration(const std::map<std::string, LogIndex>& registered_backups,
                         LogIndex commit_index, const std::string& repository_path,
                         LogIndex end_index);

// Commits the fact that a repository has a new backup. `repository_id` is empty for a command of
// release 0.2.0. Needs the primary. Blocks.
Status RegisterBackup(CommitNode& node, const std::string& group_id,
                      const std::string& repository_path, const std::string& repository_id,
                      const BackupRegistration& registration);

// Returns the latest backup of each repository id. Blocks.
Result<std::map<std::string, BackupRegistration>> ListBackupsByRepositoryId(
    const CommitNode& node, const std::string& group_id);

// Returns the end index of the latest backup of each repository path. Blocks.
Result<std::map<std::string, LogIndex>> ListRegisteredBackups(const CommitNode& node,
                                                              const std::string& group_id);

}  // namespace tallydb::backup
