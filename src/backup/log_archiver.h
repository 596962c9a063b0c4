#pragma once

#include <functional>
#include <future>
#include <memory>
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
  // Returns an index that covers every commit that the group acknowledged before the call.
  std::function<Result<LogIndex>()> fetch_read_index;
  RepositoryKey key;
};

// Copies committed entries to a repository on its own thread, and lets `node` purge only what the
// repository holds. The primary copies at each interval. A replica copies only entries that stay
// missing, so nodes can share one repository or have one each. Thread-safe.
class LogArchiver {
 public:
  // `node` must have been opened with an initial_purge_limit of 0.
  LogArchiver(LogArchiverOptions options, CommitNode& node);
  // Copies the remaining entries. If the repository hangs, abandons the thread after a timeout.
  ~LogArchiver();

  const std::string& GetRepositoryPath() const;
  // Reads the marker file.
  bool HasUsedRepository() const;
  // The repository holds every entry of this node's log up to this index.
  LogIndex GetArchivedIndex() const;
  // The size of the first gap in the archive after the group's newest backup, or 0.
  uint64_t GetGapEntryCount() const;

 private:
  class Worker;

  const std::shared_ptr<Worker> worker_;
  std::future<void> completion_;
  std::jthread thread_;
};

}  // namespace tallydb::backup
