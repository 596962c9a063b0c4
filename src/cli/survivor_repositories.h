#pragma once

// What `force-new-group` reads from, and writes to, the repositories of the old group.

#include <map>
#include <set>
#include <string>
#include <vector>

#include "backup/repository_search.h"
#include "server/forced_group.h"

namespace tallydb::cli {

class SurvivorRepositories {
 public:
  // Searches from the archive of the stopped node in `data_directory`, and from the archives and
  // repositories that its engine and log record.
  static Result<SurvivorRepositories> Find(const std::string& data_directory,
                                           const SurvivorState& state);

  const std::string& GetOldGroupId() const { return group_id_; }
  // Searches again if appended entries have registered another path, and returns whether it did.
  bool FindNewlyRegistered();

  // Prints each repository that has commits which the node's log lacks.
  Status PrintLaterCommits() const;
  // Fails if a primary still writes to an archive, or if another node has been forced. Waits for
  // one round of the archivers.
  Status CheckNoOtherGroupRuns(const Membership& membership) const;
  // Fails if a running primary or a forced group could be invisible to CheckNoOtherGroupRuns.
  Status CheckArchivesAreObservable(const Membership& membership) const;
  // Appends the archived entries that continue the node's log, or replace its uncommitted tail.
  // Stops while the volume has enough space for the node to replay the log and to commit.
  Status AppendArchivedEntries();
  // Fails if a repository has commits that the node's log lacks.
  Status CheckLogIsNewest() const;
  // Records that a new group continues after `last_index` and archives to `new_path`, which can be
  // empty. Prints a warning for each registered directory that does not get the record.
  void RecordForcedGroup(LogIndex last_index, const std::string& new_path) const;

 private:
  // Returns whether the node's engine or log has a path that `registered_paths_` lacked.
  bool AddRegisteredPaths();
  Status CheckNoNodeWasForced() const;
  // Returns the records in `found` of the nodes that can be a running primary.
  Result<std::vector<backup::ArchiveProgress>> ListActiveRecords(
      const backup::FoundRepository& found, const Membership& membership) const;
  // Returns the index of FoundRepository::FindLaterIndex by path, where it is not 0.
  Result<std::map<std::string, LogIndex>> ListLaterIndexes() const;

  std::string data_directory_;
  std::string group_id_;
  NodeId node_id_{};
  LogIndex applied_index_{};
  // Set for an only voter, which abandons the commits that it lacks when it starts a generation.
  backup::NodeGeneration generation_;
  Duration archive_interval_{};
  uint64_t minimum_free_space_bytes_ = 0;
  bool lacks_disk_space_ = false;  // AppendArchivedEntries has stopped for that reason.
  backup::RepositoryKey key_;
  std::set<std::string> registered_paths_;
  std::vector<backup::FoundRepository> repositories_;
};

}  // namespace tallydb::cli
