#pragma once

// Finds the archives that continue backups: those that the backups list, and those that
// successor files name. archive_registry.h ensures that a node uses no other.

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
  std::set<std::string> ListUnreadPaths() const;
  std::set<NodeId> ListNodesWithUnreadArchive() const;
  // True if the set lacks a successor that its node has left again. Other nodes can still use that
  // archive, or one that only it names.
  bool HasOmittedSuccessor() const { return has_omitted_successor_; }
  // Counts `archive`, which `node_id` has registered, as unread unless it is in the set.
  void AddRegisteredArchive(NodeId node_id, const ArchiveReference& archive);
  // Returns the highest index that an archive holds or once held.
  Result<LogIndex> FindEndIndex() const;

  // Fails if the archive of a backup's node, or a successor of it, is not available.
  Status CheckAvailable() const { return availability_; }
  // Fails if the archives end with the removal of their node, after which the group went on.
  Status CheckNodeIsMember() const;
  // Fails if the set lacks an archive of that voter, which can have outlived the other nodes.
  Status CheckVoterArchive(NodeId node_id) const;
  // Fails if `force-new-group` has abandoned the entry at `index`.
  Status CheckNotForkedBefore(LogIndex index) const;
  // As above, for the `records` of any repository of the group.
  Status CheckNotForkedBefore(LogIndex index, std::span<const ArchiveProgress> records) const;
  // Fails unless the archives and `newest_backup` hold one history, which no node has abandoned.
  Status CheckCurrentHistory(const BackupDescription& newest_backup) const;

 private:
  struct SuccessorSearch {
    const Repository& repository;
    std::span<const Repository> named_archives;
    LogIndex first_index{};  // Earlier changes precede every backup.
  };

  ArchiveSet() = default;

  bool HasRepository(const Repository& archive) const;
  void AddRepository(const Repository& archive);
  void AddRequiredArchive(const Result<Repository>& archive);
  void AddMemberArchive(const Repository& repository, const MemberArchive& member);
  // True if the node has written to `archive` as `reference` after the newest backup. Then
  // `archive` is that directory under another path, or a copy, whose original a restore must not
  // read.
  bool HasNodeWritten(const Repository& archive, NodeId node_id,
                      const ArchiveReference& reference) const;
  // True if the old group has registered a backup after `fork`.
  bool HasGroupContinued(const ArchiveProgress& fork) const;
  // Reads the records of the archives from `first_number` on, and adds their successors.
  Status ReadRecords(size_t first_number, const SuccessorSearch& search,
                     bool are_successors_required);
  // `records` are those of `referrer`.
  void AddSuccessors(const Repository& referrer, std::span<const ArchiveProgress> records,
                     const SuccessorSearch& search, bool are_successors_required);

  std::vector<Repository> repositories_;
  std::vector<ArchiveProgress> records_;
  std::vector<ArchiveProgress> repository_records_;  // Of the backups' own repository.
  BackupDescription newest_backup_;
  std::vector<std::pair<NodeId, ArchiveReference>> unread_archives_;
  bool has_omitted_successor_ = false;
  Status availability_;
  Status record_error_;  // A record is damaged, or reports a divergence.
};

}  // namespace tallydb::backup
