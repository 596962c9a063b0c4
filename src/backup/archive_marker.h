#pragma once

#include <string>

#include "backup/repository.h"
#include "backup/timed_task_runner.h"

namespace tallydb::backup {

// A node's record, in its data directory, of the archive that it uses and of former ones that do
// not name their successor yet.
class ArchiveMarker {
 public:
  ArchiveMarker(std::string marker_path, std::string group_id, std::string repository_path)
      : marker_path_(std::move(marker_path)),
        group_id_(std::move(group_id)),
        repository_path_(std::move(repository_path)) {}

  // Thread-safe, unlike the other methods.
  Result<bool> HasUsedRepository() const;
  // Call before the first write to the repository.
  Status RecordRepositoryUse() const;
  // Writes `successor` into each former archive, so that no restore
  // takes the end of that archive for the group's. Later calls retry the unavailable ones.
  Status UpdateFormerArchives(const Repository& successor, const std::string& successor_id,
                              NodeId node_id, LogIndex last_log_index);

 private:
  std::string GetFormerListPath() const { return marker_path_ + ".former"; }

  const std::string marker_path_;
  const std::string group_id_;
  const std::string repository_path_;
  std::map<std::string, TimedTaskRunner> task_runners_;  // By the path of a former archive.
};

}  // namespace tallydb::backup
