#include "replication/raft/engine_progress.h"

#include <algorithm>

#include "replication/membership/failure_tolerance.h"

namespace tallydb {
namespace {

// The engines of a lost zone must stop counting before their lag throttles the writers.
constexpr int kEngineActivityHeartbeatCount = 4;

using IndexList = absl::InlinedVector<LogIndex, kMaximumMemberCount>;

bool IsEngineActive(const RaftContext& context, const ReplicaProgress& replica) {
  return replica.engine_activity_time >
         context.now - kEngineActivityHeartbeatCount * context.GetHeartbeatInterval();
}

// Returns the index that all active engines but one have reached, or both of two.
LogIndex GetActiveEnginesIndex(const RaftContext& context, const ReplicaSet& replicas,
                               LogIndex ApplyProgress::*field) {
  IndexList indexes = {context.apply_progress.*field};
  for (const ReplicaProgress& replica : replicas) {
    if (replica.member.IsFullVoter() && IsEngineActive(context, replica))
      indexes.push_back(replica.apply_progress.*field + replica.exempt_entry_count);
  }
  std::ranges::sort(indexes);
  return indexes[indexes.size() > 2 ? 1 : 0];
}

LogIndex GetMajorityIndex(const RaftContext& context, const ReplicaSet& replicas,
                          LogIndex ApplyProgress::*field) {
  // The log of one rebuilding voter counts as applied, if a majority still has two engines.
  const auto rebuilding_voter = std::ranges::find_if(replicas, [&](const ReplicaProgress& replica) {
    return replica.apply_progress.is_rebuilding && replica.member.IsVoter() &&
           replicas.IsActive(replica) &&
           context.log.GetMembership().GetVoterCount() >= kMinimumVoterCountForRebuildingVoter;
  });
  const NodeId exempt_id =
      rebuilding_voter == replicas.end() ? NodeId{} : rebuilding_voter->member.id;
  return context.log.GetQuorum().GetMajorityValue(replicas.MakeVoterGetter(
      context.apply_progress.*field, [field, exempt_id](const ReplicaProgress& replica) {
        return replica.member.id == exempt_id ? replica.durable_position.index
                                              : replica.apply_progress.*field;
      }));
}

}  // namespace

std::optional<EngineIndexes> ComputeEngineIndexes(const RaftContext& context,
                                                  const ReplicaSet& replicas) {
  const Membership& membership = context.log.GetMembership();
  // Release 0.3.0 reports no index.
  if (membership.group_format < GroupFormat::kVersion4) return std::nullopt;
  IndexList indexes;
  if (context.engine_durable_index && membership.IsVoter(context.GetSelfId()))
    indexes.push_back(*context.engine_durable_index);
  for (const ReplicaProgress& replica : replicas) {
    if (replica.member.IsFullVoter() && !replica.ReportsNoEngine())
      indexes.push_back(replica.engine_durable_index.value_or(LogIndex{}));
  }
  // In a smaller group, the writers wait for the engine of each voter that a commit needs.
  const size_t voter_count = membership.GetVoterCount();
  if (indexes.size() == voter_count || voter_count < kMinimumVoterCountForRebuildingVoter)
    return std::nullopt;
  if (indexes.size() < 2) return EngineIndexes();
  std::ranges::sort(indexes, std::greater());
  return EngineIndexes{.lowest = indexes.back(), .second_highest = indexes[1]};
}

bool MustDeferSeeds(const RaftContext& context, const ReplicaSet& replicas) {
  if (!context.apply_progress.is_rebuilding || context.engine_durable_index ||
      context.log.GetMembership().group_format < GroupFormat::kVersion4)
    return false;
  return std::ranges::any_of(replicas, [&](const ReplicaProgress& replica) {
    // Unlike IsActive, this includes a replica whose first response is not due yet.
    if (!replica.member.IsVoter() || replica.has_lost_entries || replica.needs_seed ||
        replica.last_response_time <= context.now - context.options.election_timeout)
      return false;
    return replica.engine_durable_index ||
           replica.log_start_index < context.log.GetBasePosition().index;
  });
}

void UpdateEngineActivity(const RaftContext& context, const ReplicaSet& replicas,
                          ReplicaProgress& replica, bool has_advanced) {
  const LogIndex recent_index = replicas.GetCommitIndexBeforeHeartbeatInterval();
  const LogIndex applied_index = replica.apply_progress.applied_index;
  const uint64_t backlog_entry_count = recent_index - std::min(applied_index, recent_index);
  // A hung disk or a slow link of one zone must not throttle the writers.
  if (replica.apply_progress.is_rebuilding || replica.durable_position.index < recent_index ||
      (backlog_entry_count > 0 && !has_advanced))
    return;
  replica.exempt_entry_count = IsEngineActive(context, replica)
                                   ? std::min(replica.exempt_entry_count, backlog_entry_count)
                                   : backlog_entry_count;
  replica.engine_activity_time = context.now;
}

ApplyProgress ComputeRequiredApplyProgress(const RaftContext& context, const ReplicaSet& replicas) {
  const auto get_index =
      context.log.GetMembership().HasLogOnlyVoter() ? GetActiveEnginesIndex : GetMajorityIndex;
  return {.applied_index = get_index(context, replicas, &ApplyProgress::applied_index),
          .staged_index = get_index(context, replicas, &ApplyProgress::staged_index)};
}

}  // namespace tallydb
