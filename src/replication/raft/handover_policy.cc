#include "replication/raft/handover_policy.h"

#include <algorithm>
#include <utility>

namespace tallydb {
namespace {

// A replica is healthier if its commit delay is this many times lower.
constexpr int kDelayRatio = 4;
constexpr int kEvidenceDecayDivisor = 10;

// Multiples of RaftOptions::maximum_primary_delay, whose default is 50 ms.
constexpr int kSevereDelayFactor = 5;
constexpr int kHangFactor = 20;
constexpr int kRequiredEvidenceFactor = 24;
constexpr int kDrainTimeoutFactor = 40;
constexpr int kRecoveryPeriodFactor = 200;
constexpr int kHoldDownFactor = 12'000;

}  // namespace

HandoverPolicy::HandoverPolicy(RaftContext& context) : context_(context) {
  if (ToInteger(context.health.handover_epoch) + 1 == ToInteger(context.GetEpoch()) &&
      context.health.handover_delay > Duration()) {
    slow_predecessor_id_ = context.health.handover_node_id;
    if (!context.health.is_first_handover) predecessor_delay_ = context.health.handover_delay;
  }
}

bool HandoverPolicy::IsSlow() const {
  return context_.health.GetCommitDelay(context_.now) > context_.options.maximum_primary_delay;
}

bool HandoverPolicy::HasAcceptableDelay(const ReplicaProgress& candidate,
                                        std::span<const ReplicaProgress> replicas) const {
  Duration lowest_delay = context_.health.GetCommitDelay(context_.now);
  for (const ReplicaProgress& replica : replicas) {
    if (replica.member.IsVoter() && replica.commit_delay > Duration() &&
        replica.HasRespondedSince(context_.now - context_.options.election_timeout)) {
      lowest_delay = std::min(lowest_delay, replica.commit_delay);
    }
  }
  return candidate.commit_delay > Duration() &&
         candidate.commit_delay <=
             std::max(context_.options.maximum_primary_delay, kDelayRatio * lowest_delay);
}

std::optional<Handover> HandoverPolicy::FindHandover(std::span<ReplicaProgress> replicas,
                                                     LogIndex durable_index,
                                                     LogIndex applied_index) {
  const Duration unit = context_.options.maximum_primary_delay;
  const Duration own_delay = context_.health.GetCommitDelay(context_.now);
  UpdateEvidence(replicas, own_delay);
  const bool is_unfit = context_.health.fitness == NodeFitness::kUnfit;
  if (!context_.health.is_service_blocked) unblocked_time_ = context_.now;
  // A voter with little disk space or a recent stall is better than a primary that stays blocked.
  const bool accepts_marginal = context_.now > unblocked_time_ + kRecoveryPeriodFactor * unit;
  const auto get_rank = [](const ReplicaProgress& replica) {
    return std::pair(replica.fitness == NodeFitness::kFit, replica.last_response_time);
  };
  const ReplicaProgress* successor = nullptr;
  for (const ReplicaProgress& replica : replicas) {
    const bool is_recovering = replica.fitness == NodeFitness::kRecovering;
    const bool is_acceptable =
        replica.fitness == NodeFitness::kFit ||
        (is_recovering &&
         (!is_unfit || context_.health.disk_space_level != DiskSpaceLevel::kSufficient)) ||
        (accepts_marginal && (is_recovering || replica.fitness == NodeFitness::kMarginal) &&
         !replica.apply_progress.is_rebuilding);
    const bool is_ready =
        replica.member.IsVoter() && is_acceptable &&
        replica.HasRespondedSince(context_.now - context_.options.election_timeout) &&
        replica.HasCaughtUp() && replica.durable_position.index >= durable_index &&
        replica.apply_progress.applied_index >= applied_index;
    if (is_ready && (is_unfit || replica.handover_evidence >= kRequiredEvidenceFactor * unit) &&
        (successor == nullptr || get_rank(replica) > get_rank(*successor))) {
      successor = &replica;
    }
  }
  if (successor == nullptr) return std::nullopt;
  handover_delay_ = is_unfit ? Duration() : own_delay;
  constexpr std::chrono::milliseconds kMillisecond(1);
  return Handover{
      .successor_id = successor->member.id,
      .drain_timeout = own_delay >= kHangFactor * unit ? Duration() : kDrainTimeoutFactor * unit,
      .reason =
          is_unfit ? "this node is low on disk space or cannot serve statements"
                   : fmt::format("a sync and a round trip take {} ms here and {} ms there",
                                 own_delay / kMillisecond, successor->commit_delay / kMillisecond)};
}

// A severe delay counts with the time that it lasts, and a milder one with a quadratic fraction.
void HandoverPolicy::UpdateEvidence(std::span<ReplicaProgress> replicas, Duration own_delay) {
  // One pause of the process is one sample, however long it was.
  const Duration elapsed = std::min(context_.now - std::exchange(evaluation_time_, context_.now),
                                    2 * context_.GetHeartbeatInterval());
  const double severity = std::min(
      1.0, own_delay / (1.0 * kSevereDelayFactor * context_.options.maximum_primary_delay));
  const bool exceeds_limit = own_delay > GetDelayLimit();
  for (ReplicaProgress& replica : replicas) {
    Duration& evidence = replica.handover_evidence;
    if (exceeds_limit && replica.commit_delay > Duration() &&
        replica.commit_delay < own_delay / kDelayRatio) {
      // The predecessor can be slow only as the primary, so the other replicas go first.
      const double weight = replica.member.id == slow_predecessor_id_ ? 0.5 : 1.0;
      evidence += std::chrono::duration_cast<Duration>(elapsed * severity * severity * weight);
    } else {
      evidence -= elapsed / kEvidenceDecayDivisor;
    }
    evidence = std::clamp(evidence, Duration(),
                          kRequiredEvidenceFactor * context_.options.maximum_primary_delay);
  }
}

// If the delay has followed the role twice, the load causes it, and another handover is useless.
// After one handover, it can be a fault of the successor.
Duration HandoverPolicy::GetDelayLimit() {
  const Duration unit = context_.options.maximum_primary_delay;
  if (IsSlow()) slow_time_ = context_.now;
  if (context_.now > slow_time_ + kRecoveryPeriodFactor * unit) slow_predecessor_id_ = NodeId{};
  if (!HasInheritedDelay() || context_.now > start_time_ + kHoldDownFactor * unit) {
    predecessor_delay_ = {};
  }
  return std::max(unit,
                  kDelayRatio * std::clamp(predecessor_delay_, Duration(), kHangFactor * unit / 2));
}

}  // namespace tallydb
