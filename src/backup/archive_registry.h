#pragma once

// The replicated record of each node's archive: one row of kGroupStateKeyspace per node, from group
// format 4. A node writes entries only to an archive that its row marks as reachable.

#include <map>
#include <set>
#include <string>

#include "backup/backup_registry.h"
#include "backup/repository.h"
#include "commit/commit_node.h"
#include "log/log.h"

namespace tallydb::backup {

struct ArchiveRegistration {
  // True for a request that only reads the node's row, which a reader may send.
  bool IsQuery() const { return is_reachable && archive.path.empty(); }

  NodeId node_id{};
  ArchiveReference archive;  // The path is empty if the node has no archive.
  // A restore of the newest backup finds `archive`, through that backup or through successor files.
  bool is_reachable = false;
  // The preceding reachable archive, until it has a successor file.
  ArchiveReference former_archive;
  // Some repository does not find `archive`, which is reachable only while the node has no vote.
  // From group format 5. Only the primary sets it.
  bool is_exempt_as_non_voter = false;
};

struct ArchiveRegistrationResult {
  ArchiveRegistration registration;
  LogIndex applied_index{};  // Includes the registration.
  // The end of the latest backup at each repository path, if that backup lists the archives.
  std::map<std::string, LogIndex> backup_end_indexes;
};

// Without `request.is_reachable`, replaces the node's archive, and marks it reachable if the
// replicated state shows that it is. Otherwise reports that a successor file or a backup names the
// archive, and that `request.former_archive`, if set, has a successor file. If the node has
// registered another archive, such a report only returns its row. Needs the primary. Blocks.
Result<ArchiveRegistrationResult> RegisterArchive(CommitNode& node, const std::string& group_id,
                                                  const ArchiveRegistration& request);

// Commits the rows of a new backup, and updates which archives are reachable. Needs the primary.
// Blocks. Without `replaces_repository`, fails with kInsufficientPrivilege if a new repository has
// the path of one that does not list its archives, which would abandon that one.
Status RegisterBackup(CommitNode& node, const std::string& group_id,
                      const std::string& repository_path, const std::string& repository_id,
                      const BackupRegistration& registration, bool replaces_repository);

// Returns the element of BackupRegistration::archive_fingerprints for `member`. A restore can omit
// the archive of a non-voter, so that element matches only the same node.
std::string MakeListedFingerprint(const MemberArchive& member);

// Includes the rows of former members. Blocks.
Result<std::map<NodeId, ArchiveRegistration>> ListArchiveRegistrations(const CommitNode& node,
                                                                       const std::string& group_id);

// As above, from an engine without a running node.
Result<std::map<NodeId, ArchiveRegistration>> ReadArchiveRegistrations(
    const EngineSnapshot& snapshot, const std::string& group_id);

// Returns the paths of the archives and repositories that `snapshot` records, or the entries of
// `log` after `index`. `log` can be null.
Result<std::set<std::string>> ListRegisteredPaths(const EngineSnapshot& snapshot, const Log* log,
                                                  LogIndex index, const std::string& group_id);

}  // namespace tallydb::backup
