#include "replication/raft/bandwidth_comparison.h"

#include <string>
#include <vector>

namespace tallydb {
namespace {

using Seconds = std::chrono::duration<double>;

// Large enough that a few round trips of TCP's slow start do not hide a fast link.
constexpr size_t kProbeSizeBytes = 512 << 10;
constexpr int kPauseToTransferRatio = 9;
// A replica has a better link if it sends this many times faster.
constexpr int kBandwidthRatio = 4;
// Multiples of the election timeout.
constexpr int kRequestDurationFactor = 2;
constexpr int kTransferTimeoutFactor = 20;

}  // namespace

void BandwidthProbe::HandleRequest(NodeId primary_id) {
  const Duration timeout = context_.options.election_timeout;
  if (context_.now >= request_end_time_) {
    transfer_ = {};
    next_transfer_time_ = context_.now;
  }
  request_end_time_ = context_.now + kRequestDurationFactor * timeout;
  if (context_.now < next_transfer_time_) return;
  // The primary's link can be slow in both directions, so it is the last choice.
  const std::vector<Member> members = context_.log.ListMembers();
  std::vector<const Member*> recipients;
  const Member* primary = nullptr;
  for (const Member& member : members) {
    if (member.id == primary_id) {
      primary = &member;
    } else if (member.id != context_.GetSelfId() && member.IsVoter()) {
      recipients.push_back(&member);
    }
  }
  if (recipients.empty() && primary != nullptr) recipients.push_back(primary);
  wire::Message message;
  message.mutable_ping()->set_transfer_number(++transfer_count_);
  message.mutable_ping()->set_padding(std::string(kProbeSizeBytes, '\0'));
  // The first response counts, because a recipient can be down. Two cover one such failure.
  recipients.resize(std::min<size_t>(recipients.size(), 2));
  for (const Member* recipient : recipients)
    context_.SendMessage(recipient->id, recipient->peer_address, message, PeerChannel::kEntries);
  transfer_.StartOperation(context_.now);
  next_transfer_time_ = context_.now + kTransferTimeoutFactor * timeout;
}

void BandwidthProbe::HandleResponse(const wire::Ping& ping) {
  if (ping.transfer_number() != transfer_count_ || !transfer_.IsRunning()) return;
  transfer_.FinishOperation(context_.now);
  next_transfer_time_ =
      context_.now + std::max(context_.options.election_timeout,
                              kPauseToTransferRatio * transfer_.GetDelay(context_.now));
}

Duration BandwidthProbe::GetTransferDuration() const {
  return context_.now < request_end_time_ ? transfer_.GetDelay(context_.now) : Duration();
}

void BandwidthMonitor::HandleHeartbeat() {
  const RaftLog& log = context_.log;
  const MonotonicTime now = context_.now;
  const Duration backlog_duration = context_.options.election_timeout;
  const LogIndex received_index =
      replicas_.GetQuorumValue(log.GetLastIndex(), &ReplicaProgress::received_index);
  if (received_index >= awaited_index_) {
    awaited_index_ = log.GetLastIndex();
    awaited_time_ = now;
  } else if (now >= awaited_time_ + backlog_duration) {
    backlog_end_time_ = now + kRequestDurationFactor * backlog_duration;
  }
  if (received_index < log.GetLastIndex()) {
    if (received_index <= received_index_ || now < received_time_ + backlog_duration) return;
    const uint64_t size_bytes =
        log.GetOffsets().GetOffset(received_index) - log.GetOffsets().GetOffset(received_index_);
    const auto recipient_count = std::ranges::count_if(
        replicas_, [this](const ReplicaProgress& replica) { return replicas_.IsActive(replica); });
    if (RequestsProbes() &&
        !HasFasterReplicaOrNoMeasurement(static_cast<double>(size_bytes * recipient_count) /
                                         Seconds(now - received_time_).count())) {
      context_.health.saturated_network_progress_time = now;
    }
  }
  received_index_ = received_index;
  received_time_ = now;
}

bool BandwidthMonitor::HasFasterReplicaOrNoMeasurement(double own_bytes_per_second) const {
  Duration shortest_duration = Duration::max();
  for (const ReplicaProgress& replica : replicas_) {
    if (replica.member.IsVoter() && replicas_.IsActive(replica) &&
        replica.transfer_duration > Duration())
      shortest_duration = std::min(shortest_duration, replica.transfer_duration);
  }
  return shortest_duration == Duration::max() ||
         kProbeSizeBytes / Seconds(shortest_duration).count() >
             kBandwidthRatio * own_bytes_per_second;
}

}  // namespace tallydb
