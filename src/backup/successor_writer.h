#pragma once

#include "backup/archive_registry.h"
#include "backup/timed_task_runner.h"

namespace tallydb::backup {

// Makes a node's new archive reachable, by a successor file where a restore looks for one. Each
// method blocks for a bounded time, even if a volume hangs.
class SuccessorWriter {
 public:
  explicit SuccessorWriter(std::string group_id) : group_id_(std::move(group_id)) {}

  Status WriteToFormerArchive(const ArchiveRegistrationResult& result) const;
  // Fails unless every repository of `result.backup_end_indexes` is available on this machine.
  Status WriteToBackupRepositories(const ArchiveRegistrationResult& result) const;

 private:
  const std::string group_id_;
  const TimedTaskRunner former_archive_runner_{};
  const TimedTaskRunner repository_runner_{};
};

}  // namespace tallydb::backup
