#pragma once

#include <atomic>
#include <string>
#include <thread>

#include "backup/repository.h"
#include "base/clock.h"
#include "commit/commit_node.h"

namespace tallydb::backup {

struct LogArchiverOptions {
  std::string repository_path;
  std::string group_id;
  // A file in which the node records that it has used the repository.
  std::string marker_path;
  Duration interval = std::chrono::seconds(1);
};

// Copies committed entries to a repository on its own thread, and lets `node` purge only what the
// repository holds. The primary copies at each interval. A replica copies only if the archive has
// stopped growing, so nodes can share one repository or have one each.
class LogArchiver {
 public:
  // `node` must have been opened with an initial_purge_limit of 0.
  LogArchiver(LogArchiverOptions options, CommitNode& node);
  // Copies the remaining entries.
  ~LogArchiver() = default;

  // The highest index that the repository is known to hold. Thread-safe.
  LogIndex GetArchivedIndex() const { return archived_index_; }

 private:
  void Run(const std::stop_token& stop_token);
  Result<Repository> OpenRepository() const;
  Status ArchiveEntries(bool is_stopping);
  void SetArchivedIndex(LogIndex index);

  const LogArchiverOptions options_;
  CommitNode& node_;
  std::atomic<LogIndex> archived_index_{};
  int rounds_without_other_writer_ = 0;
  std::jthread thread_;
};

}  // namespace tallydb::backup
