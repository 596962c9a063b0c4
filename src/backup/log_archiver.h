#pragma once

#include <functional>
#include <future>
#include <memory>
#include <string>
#include <thread>

#include "backup/archive_registry.h"
#include "backup/repository.h"
#include "base/clock.h"
#include "commit/commit_node.h"
#include "replication/transport/transport.h"

namespace tallydb::backup {

struct LogArchiverOptions {
  std::string repository_path;
  std::string group_id;
  // Calls RegisterArchive on the primary.
  std::function<Result<ArchiveRegistrationResult>(const ArchiveRegistration&)> register_archive;
  Duration interval = std::chrono::seconds(1);
  // Returns an index that covers every commit that the group acknowledged before the call.
  std::function<Result<LogIndex>()> fetch_read_index;
  RepositoryKey key;
  Duration scrub_interval = std::chrono::hours(1);  // At most one hour takes effect.
};

struct ArchiveState {
  ArchiveReference archive;       // The id and the fingerprint are empty if unknown.
  LogIndex archived_index{};      // In the repository with that id.
  bool is_diverged = false;       // The repository holds another history than the node.
  std::optional<bool> has_probe;  // Unset if the repository is not available.
};

// Since the start of the process. A time is zero if there was no such event.
struct ArchiveActivity {
  WallTime last_advance_time;
  WallTime last_failure_time;
  uint64_t failure_count = 0;
};

// Copies committed entries to a repository on its own thread, and lets `node` purge only what the
// repository holds. The primary copies at each interval. A replica copies only entries that stay
// missing, so nodes can share one repository or have one each. Thread-safe.
class LogArchiver {
 public:
  // `node` must have been opened with an initial_purge_limit of 0.
  LogArchiver(LogArchiverOptions options, CommitNode& node, Transport& transport);
  // Copies the remaining entries. If the repository hangs, abandons the thread after a timeout.
  ~LogArchiver();

  const RepositoryKey& GetKey() const;
  // The repository holds every entry of this node's log up to this index.
  LogIndex GetArchivedIndex() const;
  // Reads the id of the repository that is at the path now, or else returns the last known one.
  // Also looks for the probe file with `probe_id`. Blocks for a bounded time.
  ArchiveState ReadArchiveState(uint64_t probe_id) const;
  // Returns why the entries up to `applied_index` are not being archived, or an empty string.
  std::string DescribeStall(LogIndex applied_index) const;
  // The size of the first gap after the newest backup that this archive continues, or 0.
  uint64_t GetGapEntryCount() const;
  ArchiveActivity GetActivity() const;

 private:
  class Worker;

  const std::shared_ptr<Worker> worker_;
  Transport& transport_;
  const std::unique_ptr<Executor> read_executor_;
  std::future<void> completion_;
  std::jthread thread_;
};

}  // namespace tallydb::backup
