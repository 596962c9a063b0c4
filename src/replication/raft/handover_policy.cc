#include "replication/raft/handover_policy.h"

#include <algorithm>
#include <string>
#include <utility>

namespace tallydb {
namespace {

// A replica is healthier if its commit delay is this many times lower.
constexpr int kDelayRatio = 4;
constexpr int kEvidenceDecayDivisor = 10;
// The same for a higher number of cores, and for a lower CPU steal.
constexpr int kCoreCountRatio = 2;
constexpr int kStealRatio = 3;
// A replica's steal says nothing about its host unless its cores have this much work.
constexpr double kMinimumRunnableShare = 0.02;
// A disk write blocks several times, and each wakeup can wait for the CPU.
constexpr int kCpuWaitsPerDiskWrite = 4;

// Multiples of RaftOptions::maximum_primary_delay, whose default is 50 ms.
constexpr int kSevereDelayFactor = 5;
constexpr int kHangFactor = 20;
constexpr int kRequiredEvidenceFactor = 24;
constexpr int kDrainTimeoutFactor = 40;
constexpr int kRecoveryPeriodFactor = 200;
constexpr int kHoldDownFactor = 12'000;

bool HasHighSteal(const NodeLoad& load) { return load.stolen_share >= 0.15; }

}  // namespace

HandoverPolicy::HandoverPolicy(RaftContext& context) : context_(context) {
  if (ToInteger(context.health.handover_epoch) + 1 == ToInteger(context.GetEpoch()) &&
      context.health.handover_delay > Duration()) {
    slow_predecessor_id_ = context.health.handover_node_id;
    if (!context.health.is_first_handover) predecessor_delay_ = context.health.handover_delay;
  }
}

bool HandoverPolicy::IsSlow() const {
  return context_.health.GetCommitDelay(context_.now) > context_.options.maximum_primary_delay ||
         HasHighSteal(context_.health.load);
}

bool HandoverPolicy::HasAcceptableDelay(const ReplicaProgress& candidate,
                                        std::span<const ReplicaProgress> replicas) const {
  const Duration unit = context_.options.maximum_primary_delay;
  Duration lowest_delay = context_.health.GetCommitDelay(context_.now);
  // A short stall of the other voters must not make a slow candidate acceptable.
  if (context_.now <= fast_time_ + kRecoveryPeriodFactor * unit)
    lowest_delay = std::min(lowest_delay, unit);
  for (const ReplicaProgress& replica : replicas) {
    if (replica.member.IsVoter() && replica.commit_delay > Duration() &&
        replica.HasRespondedSince(context_.now - context_.options.election_timeout)) {
      lowest_delay = std::min(lowest_delay, replica.commit_delay);
    }
  }
  return candidate.commit_delay > Duration() &&
         (!HasHighSteal(candidate.load) || HasHighSteal(context_.health.load)) &&
         candidate.commit_delay <= std::max(unit, kDelayRatio * lowest_delay);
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
  handover_delay_ = is_unfit ? Duration() : std::max(own_delay, unit);
  constexpr std::chrono::milliseconds kMillisecond(1);
  std::string reason =
      fmt::format("a sync and a round trip take {} ms here and {} ms there",
                  own_delay / kMillisecond, successor->commit_delay / kMillisecond);
  if (HasBetterHost(*successor)) {
    reason +=
        fmt::format(", and the host steals {:.0f}% of the CPU time here and {:.0f}% there",
                    100 * context_.health.load.stolen_share, 100 * successor->load.stolen_share);
  }
  return Handover{
      .successor_id = successor->member.id,
      .drain_timeout = own_delay >= kHangFactor * unit ? Duration() : kDrainTimeoutFactor * unit,
      .reason = is_unfit ? "this node is low on disk space or cannot serve statements" : reason};
}

void HandoverPolicy::UpdateEvidence(std::span<ReplicaProgress> replicas, Duration own_delay) {
  const Duration interval = context_.now - std::exchange(evaluation_time_, context_.now);
  // One pause of the process is one sample, however long it was.
  const Duration elapsed = std::min(interval, 2 * context_.GetHeartbeatInterval());
  UpdateFastSampleTimes(interval);
  UpdateHoldDown();
  const NodeLoad& load = context_.health.load;
  const Duration unit = context_.options.maximum_primary_delay;
  const Duration disk_delay = context_.health.disk_write.GetDelay(context_.now);
  const bool is_disk_stalled = disk_delay > std::max(unit, kCpuWaitsPerDiskWrite * load.cpu_wait);
  AddEvidence(disk_stall_evidence_, elapsed, is_disk_stalled ? 1 : 0);
  for (ReplicaProgress& replica : replicas) {
    Duration& evidence = replica.handover_evidence;
    AddEvidence(evidence, elapsed, ComputeEvidenceWeight(replica, own_delay));
    // Every voter writes what the primary does, so a slow disk here would leave the replica's disk
    // idle. If that one is slow too, the writes saturate both, and their samples scatter widely.
    if (load.is_disk_busy && replica.commit_delay - replica.round_trip > unit &&
        replica.commit_delay >= own_delay / (kDelayRatio * kDelayRatio)) {
      evidence = {};
    }
    // A process that uses up its CPU time delays some samples itself, and would do so on any equal
    // machine. Then only a fault that delays every sample, or stalls the disk, counts.
    if (load.is_cpu_saturated && replica.load.core_count < kCoreCountRatio * load.core_count &&
        !HasBetterHost(replica)) {
      const Duration slow_duration =
          context_.now - std::min(fast_write_time_, fast_round_trip_time_);
      evidence = std::min(evidence, std::max(slow_duration, disk_stall_evidence_));
    }
    if (evidence > Duration() && replica.member.IsVoter() && disk_delay > unit / 2)
      context_.output.has_slow_disk_evidence = true;
  }
}

// With a `weight` of zero, the evidence decays.
void HandoverPolicy::AddEvidence(Duration& evidence, Duration elapsed, double weight) const {
  evidence += weight > 0 ? std::chrono::duration_cast<Duration>(elapsed * weight)
                         : -elapsed / kEvidenceDecayDivisor;
  evidence = std::clamp(evidence, Duration(),
                        kRequiredEvidenceFactor * context_.options.maximum_primary_delay);
}

// A severe delay counts with the time that it lasts, and a milder one with a quadratic fraction.
double HandoverPolicy::ComputeEvidenceWeight(const ReplicaProgress& replica,
                                             Duration own_delay) const {
  const Duration unit = context_.options.maximum_primary_delay;
  Duration counted_delay = HasBetterHost(replica) ? unit : Duration();
  if (own_delay > GetDelayLimit() && replica.commit_delay > Duration() &&
      replica.commit_delay < own_delay / kDelayRatio) {
    counted_delay = own_delay;
  }
  const double severity = std::min(1.0, counted_delay / (1.0 * kSevereDelayFactor * unit));
  // The predecessor can be slow only as the primary, so the other replicas go first.
  return severity * severity * (replica.member.id == slow_predecessor_id_ ? 0.5 : 1.0);
}

// The lateness of the heartbeat is one wait for the CPU, and a sample can contain two.
void HandoverPolicy::UpdateFastSampleTimes(Duration elapsed) {
  const Duration unit = context_.options.maximum_primary_delay;
  const Duration limit =
      unit + 2 * std::clamp(elapsed - context_.GetHeartbeatInterval(), Duration(), 2 * unit);
  if (context_.health.disk_write.TakeShortestDuration() <= limit) fast_write_time_ = context_.now;
  if (context_.health.quorum_round_trip.TakeShortestDuration() <= limit)
    fast_round_trip_time_ = context_.now;
}

// If the delay has followed the role twice, the load can cause it, and another handover is useless.
// After one handover, it can be a fault of the successor.
void HandoverPolicy::UpdateHoldDown() {
  const Duration unit = context_.options.maximum_primary_delay;
  (IsSlow() ? slow_time_ : fast_time_) = context_.now;
  if (context_.now > slow_time_ + kRecoveryPeriodFactor * unit) slow_predecessor_id_ = NodeId{};
  if (!HasInheritedDelay() || context_.now > start_time_ + kHoldDownFactor * unit) {
    predecessor_delay_ = {};
  }
}

Duration HandoverPolicy::GetDelayLimit() const {
  const Duration unit = context_.options.maximum_primary_delay;
  const NodeHealth& health = context_.health;
  // No load explains a slow write to a disk that the node hardly uses.
  if (health.load.is_disk_idle && !health.load.is_cpu_saturated &&
      health.disk_write.GetDelay(context_.now) >
          kDelayRatio * health.quorum_round_trip.GetDelay(context_.now)) {
    return unit;
  }
  return std::max(unit,
                  kDelayRatio * std::clamp(predecessor_delay_, Duration(), kHangFactor * unit / 2));
}

// A host steals only from a core that has work, so the shares are relative to that time.
bool HandoverPolicy::HasBetterHost(const ReplicaProgress& replica) const {
  const NodeLoad& own = context_.health.load;
  const NodeLoad& other = replica.load;
  return HasHighSteal(own) && predecessor_delay_ == Duration() &&
         other.runnable_share >= kMinimumRunnableShare && replica.commit_delay > Duration() &&
         replica.commit_delay <= std::max(context_.options.maximum_primary_delay,
                                          context_.health.GetCommitDelay(context_.now)) &&
         kStealRatio * other.stolen_share * own.runnable_share <
             own.stolen_share * other.runnable_share;
}

}  // namespace tallydb
