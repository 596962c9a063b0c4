#pragma once

#include <absl/container/inlined_vector.h>

// The options, inputs and outputs of the Raft state machine (raft.h).

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "base/ids.h"
#include "base/status.h"
#include "log/log_entry.h"
#include "replication/membership/membership.h"
#include "replication/peer_message.h"
#include "replication/raft/log_loss.h"

namespace tallydb {

struct RaftOptions {
  // This node. `role` is the role that it requests when it joins.
  Member self;
  // Peer addresses that this node asks for admission until it has become a member.
  std::vector<std::string> join_addresses;
  ToleranceCheck founding_check = ToleranceCheck::kRequired;  // For a group that this node founds.
  // Seeds the election timers and the boot nonce. Must differ for each Raft object of a node.
  uint64_t random_seed = 0;
  uint64_t first_round = 1;  // Lets round numbers ascend over all Raft objects of a process.

  // The heartbeat interval is a tenth of this, and the lease nine tenths.
  Duration election_timeout = std::chrono::milliseconds(1000);
  // If false, the driver ignores a finite lease, and the replicas need not wait for its expiry.
  bool uses_lease = true;
  // Above this commit delay, a primary compares itself with the replicas (handover_policy.h).
  Duration maximum_primary_delay = std::chrono::milliseconds(50);
  // The primary keeps this many bytes of entries for replicas that have not acknowledged them.
  size_t entry_cache_size_bytes = 8 << 20;
  size_t maximum_message_size_bytes = 1 << 20;    // A larger entry is sent alone.
  size_t maximum_in_flight_size_bytes = 4 << 20;  // Unacknowledged bytes per replica.
};

// What a node must remember besides its log.
struct RaftPersistentState {
  Epoch epoch{};
  NodeId voted_for{};
  uint64_t voted_for_boot_nonce = 0;
  // The log can lack entries that this node has acknowledged, so it neither votes nor campaigns.
  // The driver sets and persists this before it discards a damaged part of the synced log; Raft
  // clears it after catching up.
  bool has_lost_entries = false;
  // This state replaces a damaged one, which can have held a vote in any epoch. Set and cleared
  // with `has_lost_entries`.
  bool has_lost_vote = false;
  LogLoss loss;  // Has its default value without `has_lost_entries`.
  bool has_joined = false;
  // While its log is empty, this node tries to found a group (raft_bootstrap.h).
  bool is_bootstrap_node = false;
  // A primary has reported that this node is not a member at this committed position. Until its log
  // holds the position, the node neither votes nor serves reads.
  LogPosition removal_position;
  // This node has committed an entry at this position that the group's committed log excludes. It
  // never again votes, replicates or serves reads.
  std::optional<LogPosition> diverged_position;
  // The last epoch in which this node was the primary; zero once it knows that it forgot entries.
  Epoch primary_epoch{};

  bool operator==(const RaftPersistentState&) const = default;
};

std::string EncodeRaftState(const RaftPersistentState& state);
Result<RaftPersistentState> DecodeRaftState(std::string_view bytes);

// What a confirmed Raft object passes to the next one of its process. That one is confirmed too, if
// its disk still holds the vote and the position.
struct Confirmation {
  LogPosition bound;                    // RaftContext::confirmation_bound.
  std::pair<Epoch, bool> durable_vote;  // The epoch, and whether the node has voted in it.
  LogPosition durable_position;
};

// The durable state at startup. Everything in it must have been synced.
struct RaftInitialState {
  RaftPersistentState persistent_state;
  // The entry before the first retained one: {0, 0}, the last purged entry or the seed position.
  LogPosition base_position;
  // The first retained entry of each epoch, ascending.
  std::vector<LogPosition> epoch_start_positions;
  LogIndex last_index{};
  // Known to be committed; in [base_position.index, last_index].
  LogIndex commit_index{};
  // The newest membership at or before commit_index, if any, then every later one in the log.
  std::vector<MembershipRecord> memberships;
  // Of the newest entries, ending at last_index; at least of those after commit_index.
  std::vector<uint64_t> checksums;
  std::optional<Confirmation> confirmation;
  // The data directory is a copy. An only voter then waits for Raft::ConfirmDisk.
  bool is_directory_copy = false;
  std::optional<LogIndex> engine_durable_index;  // Unset without an engine.
  bool has_retained_engine = false;              // The engine from before an unfinished seed.
  // The last index and the size in bytes of each log segment, ascending.
  std::vector<std::pair<LogIndex, uint64_t>> segment_sizes;
};

enum class RaftRole : uint8_t { kReplica, kPreCandidate, kCandidate, kPrimary };

// Whether a node could serve clients as the primary.
enum class NodeFitness : uint8_t {
  kUnknown,   // Before the first response.
  kUnfit,     // As the primary, it hands over to a fit replica.
  kMarginal,  // It keeps the role, but is not chosen for it, and campaigns late.
  kFit,
  // Would be kFit, but its service was blocked or its engine overloaded recently. Outside the order
  // above: it campaigns just after kFit, and replaces only a slow or low-space primary.
  kRecovering,
};

// Which commits a node has space for, in ascending order of severity.
enum class DiskSpaceLevel : uint8_t {
  kSufficient,
  kLow,       // Only deletions and drops.
  kCritical,  // Only drops.
};

struct Handover {
  NodeId successor_id{};
  Duration drain_timeout{};  // The longest wait for the entries in flight.
  std::string reason;
};

// Reported by a replica in each response.
struct ApplyProgress {
  LogIndex applied_index{};
  LogIndex staged_index{};  // Progress of the engine prepare of large writes.
  // The node stores the log, but has no engine or is still applying the backlog of its seed.
  bool is_rebuilding = false;
};

// Of the durable indexes of the full voters' engines. An unknown index counts as zero.
struct EngineIndexes {
  LogIndex lowest{};
  LogIndex redundant{};  // An engine holds it after the loss of any one machine or zone.
};

// The group had committed no entry after `commit_index` at `time`, on this node's clock.
struct CommitObservation {
  LogIndex commit_index{};
  MonotonicTime time;
};

// Durably remove the entries after `truncate_after_index`, if set; then append and sync `entries`.
struct LogWrite {
  uint64_t id = 0;  // Ascending. Pass it to HandleLogWritten.
  std::optional<LogIndex> truncate_after_index;
  std::vector<LogEntry> entries;
};

struct EntryChecksum {
  LogPosition position;
  uint64_t checksum = 0;
};

// Read consecutive entries from `first_index`: at least one, none after `last_index` (which is
// durable), and about `maximum_size_bytes` at most.
struct LogRead {
  Epoch epoch{};
  NodeId replica_id{};
  LogIndex first_index{};
  LogIndex last_index{};
  size_t maximum_size_bytes = 0;
};

// The fields are independent of each other: Raft itself withholds a message until the state and
// the entries that it depends on are durable.
struct RaftOutput {
  // Replace the stored state, sync, and call HandleStatePersisted. At most one is outstanding.
  std::optional<RaftPersistentState> state_to_persist;
  // Execute in order, over all outputs. Consecutive writes can share one sync.
  std::vector<LogWrite> log_writes;
  // Answer each with HandleLogRead.
  std::vector<LogRead> log_reads;
  std::vector<OutgoingMessage> messages;
  // Primary: sequence one membership entry with this content in the current epoch.
  std::optional<Membership> membership_to_append;
  // Primary: switch over to a healthier replica. Repeats while the condition lasts.
  std::optional<Handover> handover;
  // Primary: the delay of its disk counts towards a handover. Repeats at each heartbeat.
  bool has_slow_disk_evidence = false;
  // Replica: the primary or donor at this peer address has purged entries that this log lacks.
  // Download a checkpoint, destroy this object, install the checkpoint unless the log contains its
  // position by then, and construct a new object. Repeats while the condition lasts.
  std::optional<std::string> seed_source_address;
  // A log position was used twice, or the memory of this process has returned to an earlier state.
  // Destroy this object, recover from the disk and construct a new one. Repeats.
  std::optional<std::string> restart_reason;
};

// A process of a voter that an epoch probe can ask.
struct ReadWitness {
  bool operator==(const ReadWitness&) const = default;

  NodeId id{};
  uint64_t boot_nonce = 0;
};

// Any `required_count` of `processes` form a quorum with the primary.
struct ReadWitnesses {
  bool operator==(const ReadWitnesses&) const = default;

  size_t required_count = 0;
  absl::InlinedVector<ReadWitness, 5> processes;  // Those with the shortest round trips.
};

// The primary's view of another member.
struct ReplicaStatus {
  Member member;
  LogIndex durable_index{};  // Its log is durable and equal to the primary's up to here.
  ApplyProgress apply_progress;
  bool is_active = false;       // It has responded within the election timeout.
  bool is_unreachable = false;  // A connection to it has failed since its last response.
  bool needs_seed = false;
  bool has_acceptable_delay = false;  // As HandoverPolicy::HasAcceptableDelay.
  bool has_lost_entries = false;
  NodeFitness fitness = NodeFitness::kUnknown;
  GroupFormat supported_group_format = GroupFormat::kVersion1;
  bool has_caught_up = false;
  bool is_confirmed = false;                     // See quorum.h.
  bool has_moved = false;                        // As RaftLog::HasMoved.
  std::optional<LogIndex> engine_durable_index;  // As in wire::AppendResponse.
  LogIndex log_start_index{};
  bool has_apply_backlog = false;  // Its engine is behind ReplicaSet::GetBacklogLimit.
  bool has_log_backlog = false;    // Its log is.
  bool is_disk_stalled = false;    // A write to its idle disk has exceeded the election timeout.
  bool is_disk_space_low = false;
  std::vector<NodeId> unreachable_voter_ids;  // They answer the primary, but not this node.
  bool is_primary = false;
};

}  // namespace tallydb
