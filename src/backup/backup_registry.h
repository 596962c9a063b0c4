#pragma once

// The replicated record of a group's repositories: rows of kGroupStateKeyspace, one for each path
// and one for each repository id. It returns to an older state together with the group.

#include <map>
#include <string>
#include <vector>

#include "commit/commit_node.h"

namespace tallydb::backup {

// The latest backup of one repository.
struct BackupRegistration {
  LogIndex end_index{};
  NodeId node_id{};        // The source of the backup.
  std::string archive_id;  // Of that node's archive; empty if it had none, or if unknown.
  // The command adds the rows of archive_registry.h to the backup after this registration.
  bool lists_archives = false;
  std::vector<std::string> archive_fingerprints;  // Of those that the backup lists already.
};

// The path of a repository follows this prefix in the key of its row.
std::string MakeBackupRowPrefix(const std::string& group_id);

// A reader can register backups. It must neither grow the registry without limit, nor suppress the
// alert for later gaps in the archive with a future `end_index`.
Status CheckRegistration(const std::map<std::string, LogIndex>& registered_backups,
                         LogIndex commit_index, const std::string& repository_path,
                         LogIndex end_index);

// Commits the fact that a repository has a new backup. Needs the primary. Blocks.
Status CommitBackupRows(CommitNode& node, const std::string& group_id,
                        const std::string& repository_path, const std::string& repository_id,
                        const BackupRegistration& registration);

// Returns the latest backup of each repository id. Blocks.
Result<std::map<std::string, BackupRegistration>> ListBackupsByRepositoryId(
    const CommitNode& node, const std::string& group_id);

// Returns the latest backup of each repository path. Blocks.
Result<std::map<std::string, BackupRegistration>> ListBackupsByRepositoryPath(
    const CommitNode& node, const std::string& group_id);

}  // namespace tallydb::backup
