#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/ids.h"
#include "commit/commit_service.h"
#include "engine/engine.h"
#include "replication/file_transfer/file_transfer.h"
#include "replication/membership/membership.h"
#include "replication/raft/raft_types.h"

namespace tallydb {

// The outcome of the prepared engine transactions that the last recovery found. The in-doubt ones
// move to the other two counts as a primary decides them.
struct RecoveryReport {
  uint64_t committed_count = 0;
  uint64_t rolled_back_count = 0;
  uint64_t in_doubt_count = 0;
};

// A histogram of the durations of one step.
struct StageTiming {
  // Bucket `number` counts the durations up to this limit that no earlier bucket counts.
  static constexpr Duration GetBucketLimit(size_t number) {
    return std::chrono::microseconds(125) * (1 << number);
  }

  void Add(Duration duration) {
    ++count;
    total_duration += duration;
    size_t number = 0;
    while (number < bucket_counts.size() && duration > GetBucketLimit(number)) ++number;
    if (number < bucket_counts.size()) ++bucket_counts[number];
  }

  std::array<uint64_t, 14> bucket_counts{};
  uint64_t count = 0;
  Duration total_duration{};
};

// Counts from the start of the process.
struct CommitStatistics {
  uint64_t sequenced_record_count = 0;
  uint64_t commit_group_count = 0;
  uint64_t logged_bytes = 0;
  uint64_t applied_mutation_count = 0;  // After coalescing.
  uint64_t purged_segment_count = 0;
  uint64_t handover_count = 0;
  uint64_t confirmation_wait_count = 0;
  uint64_t reopen_count = 0;
  uint64_t seed_count = 0;
  StageTiming engine_prepare;   // Per commit group.
  StageTiming log_write;        // Per sync.
  StageTiming end_marker_sync;  // Per acknowledgement.
  StageTiming engine_commit;    // Per published batch.
  StageTiming commit_group;     // From its first record to its publication.
  StageTiming engine_sync;
};

struct DamageStatus {
  std::string engine_damage;  // The reason why the engine must be replaced, or empty.
  // These count from the start of the process.
  uint64_t damaged_file_count = 0;
  uint64_t suspect_file_count = 0;
  uint64_t scrubbed_bytes = 0;
  // When the last scrub finished or, before the first one, when the node was first started.
  MonotonicTime scrub_end_time = kNoDeadline;
};

struct SeedProgress {
  std::string donor_address;
  FileDownloadProgress download;
};

struct CommitNodeStatus {
  // On the primary: `replicas`, and the node itself.
  std::vector<ReplicaStatus> ListMemberStatuses() const {
    std::vector<ReplicaStatus> members = replicas;
    if (const Member* self = membership.FindMember(node_id)) {
      members.push_back({.member = *self,
                         .apply_progress = {.is_rebuilding = is_rebuilding},
                         .is_active = true,
                         .has_caught_up = true,
                         .is_confirmed = is_confirmed,
                         .engine_durable_index = engine_durable_index,
                         .log_start_index = first_log_index - 1,
                         .has_apply_backlog = has_apply_backlog,
                         .is_disk_stalled = is_disk_stalled,
                         .is_disk_space_low = is_disk_space_low,
                         .is_primary = true});
    }
    return members;
  }

  NodeId node_id{};
  NodeRole role = NodeRole::kUnavailable;
  Epoch epoch{};
  NodeId primary_id{};  // Zero if unknown.
  Membership membership;
  std::vector<ReplicaStatus> replicas;  // Empty unless this node is the primary.
  bool is_member = false;
  bool is_log_only = false;         // `role` is then always kUnavailable.
  bool is_confirmed = false;        // As Raft::IsConfirmed.
  bool needs_confirmation = false;  // As Raft::NeedsConfirmation.
  bool was_primary_before_start = false;
  bool is_service_blocked = false;  // As in CommitNode::SetServiceBlocked.
  // As Raft::CheckOldDiskTolerance; meaningful only on the primary.
  Status old_disk_tolerance;

  LogIndex first_log_index{};
  LogIndex last_log_index{};
  LogIndex commit_index{};
  LogIndex applied_index{};
  LogIndex engine_durable_index{};
  uint64_t log_size_bytes = 0;
  // Primary: how long ago it published the oldest entry that a majority has not applied. Replica:
  // how long ago the primary can have committed the oldest entry that this node has not applied.
  Duration apply_lag{};
  // False without recent news from a primary; apply_lag is then at least the time since the last.
  bool is_apply_lag_known = false;

  bool is_throttled = false;
  bool has_apply_backlog = false;  // As Raft::HasApplyBacklog.
  bool is_disk_stalled = false;    // As in ReplicaStatus.
  bool is_disk_space_low = false;
  uint64_t available_disk_bytes = 0;
  std::string last_error;  // The error that has stopped the node; empty once it has recovered.
  std::string log_loss;    // As Raft::DescribeLogLoss.
  // The node has no engine, or has not yet applied the log that it stored during its seed.
  bool is_rebuilding = false;
  std::optional<SeedProgress> seed_progress;
  DamageStatus damage;

  RecoveryReport recovery;
  CommitStatistics statistics;
  EngineStatistics engine_statistics;
};

}  // namespace tallydb
