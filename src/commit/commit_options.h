#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/executor.h"
#include "base/file_system.h"
#include "commit/storage/commit_record.h"
#include "commit/storage/disk_confirmation.h"
#include "engine/engine.h"
#include "replication/membership/membership.h"
#include "replication/transport/transport.h"

namespace tallydb {

class DiskReadLimiter;

class SerialCommitPolling;

struct CommitOptions {
  // Holds log/, engine/ and the state files; see README.md.
  std::string data_directory;
  std::string commit_record_path;  // As in CommitRecord.

  // As in Member.
  std::string peer_address;
  std::string sql_address;
  // The role that this node requests when it joins, and the peers that it asks for admission.
  MemberRole member_role = MemberRole::kVoter;
  std::vector<std::string> join_addresses;
  std::string zone;  // The zone with which this node founds or joins a group.
  // Such a node has no engine, counts as rebuilding for ever, and applies an entry by reading its
  // membership. Must equal DataDirectory::IsLogOnly.
  bool is_log_only = false;
  ToleranceCheck founding_check = ToleranceCheck::kRequired;

  uint64_t log_segment_size_bytes = uint64_t{64} << 20;
  // A segment that the engine no longer needs is purged when it is older than `log_retention`, or
  // when the log exceeds `log_retention_size_bytes`. Only the size limit overrides a replica that
  // still needs the segment; that replica is then seeded.
  Duration log_retention = std::chrono::seconds(300);
  uint64_t log_retention_size_bytes = uint64_t{4} << 30;  // Zero is a tenth of the volume.
  // Whether a replica that does not respond counts as needing its segments.
  bool retains_log_for_absent_members = false;
  // The purge limit until the first CommitNode::SetPurgeLimit.
  LogIndex initial_purge_limit{UINT64_MAX};
  // Recent entries kept in memory for replication and apply. Half of it bounds unpublished bytes.
  size_t log_cache_size_bytes = size_t{64} << 20;

  // The upper limit of threads that write to the engine in parallel.
  size_t apply_worker_count = 16;
  // A batch uses one more worker for each multiple of this many mutations.
  size_t mutations_per_worker = 1024;
  // A busy replica applies at most one batch per interval, so that batches are large.
  Duration replica_apply_interval = std::chrono::milliseconds(10);
  // While an earlier commit group is unpublished, a group collects records for this long, and
  // for up to three times as long while many connections together commit at a high rate.
  Duration group_delay = std::chrono::milliseconds(1);

  // Syncs each engine prepare before its log entry is written. Recovery replays the log over the
  // engine in either case, so this adds a second sync to each commit group and no durability; turn
  // it on only to compare with two-sync designs. See journal/decisions/commit-pipeline.md.
  bool sync_engine_prepare = false;

  // The engine is synced if engine_durable_index has not advanced by itself for this much time or
  // this many applied log bytes. They bound the replay after a crash.
  Duration engine_sync_interval = std::chrono::seconds(30);
  uint64_t engine_sync_size_bytes = uint64_t{128} << 20;
  // The period of the checks for engine syncs, purge and free space.
  Duration maintenance_interval = std::chrono::milliseconds(500);

  Duration election_timeout = std::chrono::milliseconds(1000);
  // The primary answers reads under a clock lease instead of after a round trip to a majority. That
  // saves the round trip, but a machine whose clock stops while it is paused can then answer from
  // an older state. Turn it on where no clock stops. See journal/decisions/read-confirmation.md.
  bool read_lease = false;
  Duration maximum_primary_delay = std::chrono::milliseconds(50);  // As in RaftOptions.
  // A primary steps down if one commit group, or one disk operation of its path, takes longer.
  Duration disk_timeout = std::chrono::seconds(5);
  // The delay before a node that was stopped by a disk error recovers from disk.
  Duration reopen_delay = std::chrono::seconds(1);
  // The primary throttles writers while a majority's apply lag exceeds this.
  Duration maximum_apply_lag = std::chrono::milliseconds(500);
  // Commits are refused with kDiskFull while the file system has less free space.
  uint64_t minimum_free_space_bytes = uint64_t{256} << 20;

  uint64_t seed_bytes_per_second = uint64_t{200} << 20;
  // The scrub reads every file at this rate, and starts again this long after it has finished.
  uint64_t scrub_bytes_per_second = uint64_t{8} << 20;
  Duration scrub_interval = std::chrono::hours(24);
  // A large write that needs at most this much of the memtable is applied without staged files.
  uint64_t maximum_ingestion_batch_bytes = 0;
};

// Everything through which a node observes the world. The objects must outlive the node.
struct CommitEnvironment {
  FileSystem& file_system;
  EngineFactory& engine_factory;
  const Clock& clock;
  ExecutorFactory& executor_factory;
  Transport& transport;
  uint64_t random_seed = 0;                       // Must differ at each start of a node.
  SerialCommitPolling* serial_polling = nullptr;  // If set, it is told of each log write.
  // GetPosixFileIdentity for the POSIX file system. A simulated one has no inodes.
  FileIdentityGetter get_file_identity = [](const std::string&) { return std::string(); };
  DiskReadLimiter* disk_read_limiter = nullptr;  // If set, it is told when the log is too slow.
};

}  // namespace tallydb
