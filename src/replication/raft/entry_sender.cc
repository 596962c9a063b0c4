#include "replication/raft/entry_sender.h"

#include <algorithm>
#include <utility>

#include "replication/raft/engine_progress.h"

namespace tallydb {
namespace {

constexpr int kMaximumFailedReadCount = 10;
// A replica that lags by this many messages gets the next entries in one, so that its cost per
// message cannot make it fall further behind. Exceeds the sequencer's limit of uncommitted entries.
constexpr size_t kMaximumInFlightMessageCount = 32;

}  // namespace

void EntrySender::HandleResponse(ReplicaProgress& replica, const wire::AppendResponse& response) {
  auto& in_flight = replica.in_flight_messages;
  while (!in_flight.empty() && in_flight.front().last_index <= replica.durable_position.index) {
    replica.in_flight_size_bytes -= in_flight.front().size_bytes;
    in_flight.pop_front();
  }
  if (response.has_rejection()) HandleRejection(replica, response.rejection());
  if (replica.received_index >= GetLastUnsendableIndex()) replica.needs_seed = false;
  replica.next_index = std::max(replica.next_index, replica.received_index + 1);
}

void EntrySender::HandleRejection(ReplicaProgress& replica,
                                  const wire::AppendResponse::Rejection& rejection) {
  if (rejection.stream_id() != replica.stream_id || replica.needs_seed) return;
  const std::optional<LogPosition> match =
      context_.log.FindLastPossibleMatch(DecodePosition(rejection.hint_position()));
  replica.RestartStream(std::max(match ? match->index : LogIndex{}, replica.received_index) + 1);
}

void EntrySender::HandleLogRead(const LogRead& read, std::vector<LogEntry> entries) {
  ReplicaProgress* replica = replicas_.FindReplica(read.replica_id);
  if (replica == nullptr) return;
  replica->has_pending_read = false;
  const bool has_previous_entry = read.first_index + 1 == replica->next_index;
  if ((read.first_index != replica->next_index && !has_previous_entry) ||
      read.first_index <= GetLastUnsendableIndex()) {
    return;
  }
  if (!entries.empty()) {
    failed_read_count_ = 0;
    if (has_previous_entry) {
      replica->last_sent_checksum = {entries.front().GetPosition(), entries.front().GetChecksum()};
      entries.erase(entries.begin());
    }
    if (!entries.empty()) SendEntries(*replica, std::move(entries));
    return;
  }
  replica->is_read_deferred = true;
  if (++failed_read_count_ >= kMaximumFailedReadCount) {
    unreadable_index_ =
        std::min({read.last_index, context_.log.GetCommitIndex(), context_.log.GetDurableIndex()});
  }
}

void EntrySender::RetryStalledStreams() {
  for (ReplicaProgress& replica : replicas_) {
    // The last entries sent can have been lost; only a later request reveals that.
    if (replica.received_index == replica.received_index_at_heartbeat) replica.needs_probe = true;
    replica.received_index_at_heartbeat = replica.received_index;
    replica.is_read_deferred = false;
  }
}

void EntrySender::FlushStreams() {
  LogIndex received_by_all_index = context_.log.GetLastIndex();
  for (ReplicaProgress& replica : replicas_) {
    FlushStream(replica);
    received_by_all_index = std::min(received_by_all_index, replica.received_index);
  }
  cache_.EvictEntries(received_by_all_index, context_.log.GetDurableIndex());
}

void EntrySender::FlushStream(ReplicaProgress& replica) {
  const RaftOptions& options = context_.options;
  const LogIndex last_index = context_.log.GetLastIndex();
  const LogIndex first_sendable_index = GetLastUnsendableIndex() + 1;
  if (replica.next_index < first_sendable_index) {
    replica.RestartStream(first_sendable_index);
    replica.needs_probe |= !std::exchange(replica.needs_seed, true);
  }
  const LogIndex first_cached_index = last_index + 1 - cache_.GetEntryCount();
  while (!replica.needs_seed && replica.next_index <= last_index &&
         replica.in_flight_messages.size() < kMaximumInFlightMessageCount &&
         replica.in_flight_size_bytes < options.maximum_in_flight_size_bytes) {
    const LogIndex previous_index = replica.next_index - 1;
    const bool needs_previous_entry =
        previous_index >= first_sendable_index &&
        context_.log.FindChecksum(previous_index, replica.last_sent_checksum) == 0;
    if (replica.next_index < first_cached_index || needs_previous_entry) {
      if (!replica.has_pending_read && !replica.is_read_deferred && replicas_.IsActive(replica)) {
        replica.has_pending_read = true;
        context_.output.log_reads.push_back(
            {.epoch = context_.GetEpoch(),
             .replica_id = replica.member.id,
             .first_index = needs_previous_entry ? previous_index : replica.next_index,
             .last_index = std::max(first_cached_index - 1, previous_index),
             .maximum_size_bytes = options.maximum_message_size_bytes});
      }
      break;
    }
    SendEntries(replica,
                cache_.CopyEntries(replica.next_index, options.maximum_message_size_bytes));
  }
  if (std::exchange(replica.needs_probe, false) &&
      replica.received_index + 1 < replica.next_index) {
    SendEntries(replica, {});
  }
}

void EntrySender::SendHeartbeat(ReplicaProgress& replica, bool requests_response,
                                bool requests_commit_delay, bool requests_bandwidth_probe) {
  wire::Message message;
  FillRequest(replica, *message.mutable_append_request());
  message.mutable_append_request()->set_requests_response(requests_response);
  message.mutable_append_request()->set_requests_commit_delay(requests_commit_delay);
  message.mutable_append_request()->set_requests_bandwidth_probe(requests_bandwidth_probe);
  context_.SendMessage(replica.member.id, replica.member.peer_address, message);
}

void EntrySender::SendEntries(ReplicaProgress& replica, std::vector<LogEntry> entries) {
  wire::Message message;
  wire::AppendRequest& request = *message.mutable_append_request();
  FillRequest(replica, request);
  EncodePosition(context_.log.GetPosition(replica.next_index - 1),
                 *request.mutable_previous_position());
  request.set_previous_checksum(
      context_.log.FindChecksum(replica.next_index - 1, replica.last_sent_checksum));
  request.set_is_log_start(replica.needs_seed);
  request.set_defers_seed(replica.needs_seed && !replica.ReportsNoEngine() &&
                          (MustDeferSeeds(context_, replicas_) ||
                           FindVoterThatAvoidsSeed(context_, replicas_, replica) != nullptr));
  request.set_stream_id(replica.stream_id);
  request.set_requests_response(entries.empty());
  if (!entries.empty()) {
    size_t size_bytes = 0;
    for (const LogEntry& entry : entries) size_bytes += entry.GetEncoded().size();
    replica.next_index = replica.next_index + entries.size();
    replica.last_sent_checksum = {entries.back().GetPosition(), entries.back().GetChecksum()};
    replica.in_flight_messages.push_back({replica.next_index - 1, size_bytes});
    replica.in_flight_size_bytes += size_bytes;
    replica.needs_probe = false;
  }
  context_.SendMessage(replica.member.id, replica.member.peer_address, message,
                       PeerChannel::kEntries, std::move(entries));
}

void EntrySender::FillRequest(ReplicaProgress& replica, wire::AppendRequest& request) const {
  replica.sent_commit_index = context_.log.GetCommitIndex();
  request.set_commit_index(ToInteger(replica.sent_commit_index));
  request.set_commit_checksum(context_.log.FindChecksum(replica.sent_commit_index));
  EncodePosition(replica.durable_position, *request.mutable_acknowledged_position());
  request.set_round(context_.last_round);
  request.set_waives_lease(!context_.options.uses_lease);
  request.set_send_time_nanoseconds(context_.now.time_since_epoch().count());
  request.set_retained_index(ToInteger(replicas_.GetRetainedIndex()));
  if (const std::optional<EngineIndexes> indexes = ComputeEngineIndexes(context_, replicas_)) {
    request.set_lowest_engine_index(ToInteger(indexes->lowest));
    request.set_redundant_engine_index(ToInteger(indexes->redundant));
  }
  if (const ReplicaProgress* donor = FindLogDonor(context_, replicas_, replica)) {
    request.set_log_donor_id(ToInteger(donor->member.id));
    request.set_log_donor_address(donor->sender_address);
  }
  request.set_catch_up_index(ToInteger(replica.catch_up_index));
  request.set_confirms_recipient(replica.is_confirmation_granted);
  request.set_recipient_boot_nonce(replica.boot_nonce);
  if (replicas_.HasCommittedOwnEntry())
    request.set_response_time_nanoseconds(replica.response_time_nanoseconds);
}

LogIndex EntrySender::GetLastUnsendableIndex() const {
  return std::max(context_.log.GetBasePosition().index, unreadable_index_);
}

}  // namespace tallydb
