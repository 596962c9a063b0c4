#pragma once

#include <string>

#include "base/ids.h"
#include "base/status.h"
#include "cli/command.h"

namespace tallydb::cli {

// Adds --allow-local-repository, which omits CheckRepositoryVolume.
void AddLocalRepositoryFlag(CLI::App& command, bool& allows_local_repository);

// Fails if `path` holds no repository, and is on the file system of "/" or of `data_directory`,
// which can be empty. Such a path is indistinguishable from one below an unmounted volume.
Status CheckRepositoryVolume(const std::string& path, const std::string& data_directory);

// True if that value of log_archive_directory names a directory inside the node's own.
bool IsArchiveInsideNode(const std::string& log_archive_directory);

// Creates a repository of the group at `path`, unless it has one there.
Status CreateRepository(const std::string& path, const std::string& group_id,
                        const std::string& key_path);

// Creates the repository at the log_archive_directory of the node in `data_directory`, if it has
// that setting. Call it only if the group cannot have archived to that path yet.
Status CreateNodeArchive(const std::string& data_directory, bool allows_local_repository);

// For a new member: creates its archive if that is inside `data_directory`, and so is new too.
Status CreateArchiveIfInsideNode(const std::string& data_directory);

// Before `force-new-group`: records in the node's archive, if that is available, that a new group
// continues after `last_index` and archives to `new_path`.
Status RecordForcedGroup(const std::string& data_directory, NodeId node_id, LogIndex last_index,
                         const std::string& new_path);

// Prints a warning if the node in `data_directory` has a log_archive_directory that it cannot use.
Status WarnIfArchiveIsMissing(const std::string& data_directory);

}  // namespace tallydb::cli
