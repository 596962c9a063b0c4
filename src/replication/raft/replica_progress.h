#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <vector>

#include "base/clock.h"
#include "replication/raft/node_load.h"
#include "replication/raft/raft_types.h"

namespace tallydb {

// What the primary knows about one other member, and the state of the entry stream to it.
struct ReplicaProgress {
  struct InFlightMessage {
    LogIndex last_index{};
    size_t size_bytes = 0;
  };

  // Moves the send position; the rejections of earlier requests are then ignored.
  void RestartStream(LogIndex first_index) {
    next_index = first_index;
    ++stream_id;
    in_flight_messages.clear();
    in_flight_size_bytes = 0;
  }

  bool HasRespondedSince(MonotonicTime time) const {
    return boot_nonce != 0 && last_response_time > time;
  }
  // A voter with lost entries accepts a donor's log in place of its own, so its copies do not
  // count.
  LogIndex GetCountedIndex() const {
    return has_lost_entries ? LogIndex{} : durable_position.index;
  }
  bool ReportsNoEngine() const { return boot_nonce != 0 && !engine_durable_index; }
  bool HasCaughtUp() const {
    return catch_up_index != LogIndex{} && GetCountedIndex() >= catch_up_index;
  }

  // A delayed response of an ended process can report a confirmation that no longer holds, but it
  // answers no round that started after its arrival. Release 0.3.0 reports no confirmation.
  bool IsConfirmed() const {
    return confirmed_round >= catch_up_round && (reports_confirmation || is_confirmation_granted);
  }

  // A delay is often noise, so the estimate falls at once and rises slowly.
  void RecordRoundTrip(Duration sample) {
    round_trip =
        sample < round_trip ? sample : round_trip + std::min(sample - round_trip, round_trip) / 8;
  }

  Member member;

  // From its responses. The indexes decrease only when its boot nonce changes.
  uint64_t boot_nonce = 0;           // Zero before the first response.
  MonotonicTime last_response_time;  // Before the first response, the creation of this object.
  MonotonicTime contact_start_time;  // Its process has been active since then.
  bool is_unreachable = false;       // As in ReplicaStatus.
  std::string sender_address;
  bool has_moved = false;  // RaftLog::HasMoved for sender_address.
  GroupFormat supported_group_format = GroupFormat::kVersion1;
  LogIndex received_index{};
  LogPosition durable_position;
  ApplyProgress apply_progress;
  std::optional<LogIndex> engine_durable_index;
  bool lacks_retained_engine = false;  // As in wire::AppendResponse.
  LogIndex log_start_index{};
  // The last response at which its log was current, and its engine was current or had advanced.
  MonotonicTime engine_activity_time = MonotonicTime::min();
  // The backlog with which its engine became active, less what it has gained since. Writers wait
  // only for the lag that exceeds both values.
  uint64_t exempt_entry_count = 0;
  uint64_t exempt_size_bytes = 0;
  uint64_t confirmed_round = 0;
  MonotonicTime lease_expiry = MonotonicTime::min();
  // Of its newest response. The time is on its own clock.
  int64_t response_time_nanoseconds = 0;
  bool has_lost_entries = false;
  bool has_lost_vote = false;
  bool reports_confirmation = false;
  bool is_disk_stalled = false;
  std::vector<NodeId> unreachable_voter_ids;
  NodeFitness fitness = NodeFitness::kUnknown;
  DiskSpaceLevel disk_space_level = DiskSpaceLevel::kSufficient;
  Duration commit_delay{};       // Zero unless it has been asked to measure it.
  NodeLoad load;                 // Reported with commit_delay.
  Duration transfer_duration{};  // BandwidthProbe::GetTransferDuration.

  Duration round_trip = std::chrono::seconds(1);
  uint64_t timed_round = 0;  // The unanswered round that measures it; zero for none.
  MonotonicTime timed_round_start;

  Duration handover_evidence{};  // See HandoverPolicy.

  // The first confirmation round after its boot nonce was seen, and the commit index after it.
  uint64_t catch_up_round = 0;
  LogIndex catch_up_index{};
  bool is_confirmation_granted = false;  // With the entry at catch_up_index as its bound.

  LogIndex next_index{};
  uint64_t stream_id = 0;
  EntryChecksum last_sent_checksum;
  std::deque<InFlightMessage> in_flight_messages;  // Not acknowledged as durable.
  size_t in_flight_size_bytes = 0;
  // It is not known to hold the entry before the first one that the primary can send.
  bool needs_seed = false;
  bool has_pending_read = false;
  bool is_read_deferred = false;  // A read failed; the next heartbeat permits another.
  bool needs_probe = false;
  bool is_in_read_quorum = true;
  LogIndex received_index_at_heartbeat{};
  LogIndex sent_commit_index{};
};

}  // namespace tallydb
