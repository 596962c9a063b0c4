#pragma once

// Finds the archives that continue backups: those that the backups record, and their successors.

#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "backup/archive_progress.h"
#include "backup/repository.h"

namespace tallydb::backup {

class ArchiveSet {
 public:
  // Has only the archive of `repository`, and reads no file.
  explicit ArchiveSet(const Repository& repository) : repositories_{repository} {}
  // `backups` are of `repository`, oldest first. `named_archives`, if any, replace the separate
  // archives that they record.
  static Result<ArchiveSet> Open(const Repository& repository,
                                 std::span<const BackupDirectory> backups,
                                 std::span<const Repository> named_archives);

  // Never empty. Where the archives differ, an earlier one has precedence.
  std::span<const Repository> GetRepositories() const { return repositories_; }
  // The entries of all archives.
  EntryFiles GetFiles() const;
  const std::vector<ArchiveProgress>& GetProgressRecords() const { return records_; }
  // The paths of other members' own archives that are not available.
  const std::set<std::string>& GetUnreadPaths() const { return unread_paths_; }
  // Returns the highest index that an archive holds or once held.
  Result<LogIndex> FindEndIndex() const;

  // Fails if the archive of a backup's node, or a successor of it, is not available.
  Status CheckAvailable() const { return availability_; }
  // Fails if the archives end with the removal of their node, after which the group went on.
  Status CheckNodeIsMember() const;
  // Fails unless the set has the current archive of that voter, which can have outlived the other
  // nodes, or no member is known to have had one since the newest backup.
  Status CheckVoterArchive(NodeId node_id) const;
  // Fails if `force-new-group` has abandoned the entry at `index`.
  Status CheckNotForkedBefore(LogIndex index) const;
  // Fails unless the archives and `newest_backup` hold one history, which no node has abandoned.
  Status CheckCurrentHistory(const BackupDescription& newest_backup) const;

 private:
  ArchiveSet() = default;

  void AddRepository(const Repository& archive);
  void AddRequiredArchive(const Result<Repository>& archive);
  void AddMemberArchives(const Repository& repository,
                         const std::set<std::pair<std::string, std::string>>& paths_and_ids);
  // Adds the archives that members have got after the newest backup without a successor record.
  void AddObservedArchives(const Repository& repository);
  // Adds to `written_archives_`. `records` are those of one archive.
  void AddWrittenArchives(std::span<const ArchiveProgress> records);
  // True if the newest backup, or a later successor or progress record, names `archive` for
  // `node_id`.
  bool IsArchiveRecorded(NodeId node_id, const ArchiveReference& archive) const;
  bool HasObservedArchive(const ObservedArchive& observation) const;
  // Fails if the set lacks the archive that `node_id` last reported after the newest backup.
  Status CheckObservedArchive(NodeId node_id) const;
  // True if a member had an archive at the newest backup, or has archived a later entry.
  bool HasGroupArchive() const;
  bool HasRepositoryId(const std::string& id) const;
  // An equal id is not sufficient: archives that began as copies of one repository share it.
  bool HasMemberArchive(const MemberArchive& member) const;
  // True if the old group has removed the node of `fork` and completed a backup after that event.
  bool HasGroupContinued(const ArchiveProgress& fork) const;
  // Reads the records of the archives from `first_number` on, and adds the successors to which
  // nodes have changed at or after `first_index`.
  Status ReadRecords(size_t first_number, LogIndex first_index,
                     std::span<const Repository> candidates, bool are_successors_required);

  std::vector<Repository> repositories_;
  std::vector<ArchiveProgress> records_;
  BackupDescription newest_backup_;
  std::set<std::string> unread_paths_;
  // The recorded paths and ids of the opened archives, other than the backups' repository.
  std::set<std::pair<std::string, std::string>> opened_archives_;
  // The paths and ids under which nodes have written to the set's archives after the newest backup.
  // For a copy they name the original, which a restore must not read.
  std::vector<std::pair<NodeId, ArchiveReference>> written_archives_;
  Status availability_;
  // The latest change of each node to an archive that the set lacks.
  std::map<NodeId, LogIndex> unread_change_indexes_;
  Status record_error_;  // A record is damaged, or reports a divergence.
};

}  // namespace tallydb::backup
