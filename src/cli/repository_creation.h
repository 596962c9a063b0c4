#pragma once

#include <string>

#include "base/status.h"
#include "cli/command.h"
#include "replication/transport/group_credentials.h"

namespace tallydb::cli {

// Adds --allow-local-repository, which omits CheckRepositoryVolume.
void AddLocalRepositoryFlag(CLI::App& command, bool& allows_local_repository);

// Fails if `path` holds no repository, and is indistinguishable from one below an unmounted volume:
// on a file system of the operating system or of `data_directory`, which can be empty, or directly
// in or below an empty local directory.
Status CheckRepositoryVolume(const std::string& path, const std::string& data_directory);

// The directory inside the old archive to which a group of `force-new-group` archives by default.
std::string MakeForcedArchiveName(const std::string& group_id);

// Returns the log_archive_directory for a node that has `current_value`, if its group's settings
// have `value`: that one, or the forced group's directory inside it. Creates that directory, with
// the key at `key_path`, inside a repository of the group that `force-new-group` has continued.
// Fails if `value` names the repository of any other group.
Result<std::string> ResolveGroupArchive(const std::string& data_directory, const std::string& value,
                                        const std::string& current_value,
                                        const GroupCredentials& credentials,
                                        const std::string& key_path);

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

// Prints a warning if the node in `data_directory` has a log_archive_directory that it cannot use.
Status WarnIfArchiveIsMissing(const std::string& data_directory);

}  // namespace tallydb::cli
