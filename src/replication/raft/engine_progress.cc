#include "replication/raft/engine_progress.h"

#include <algorithm>
#include <span>
#include <string_view>

#include "replication/membership/apply_quorum.h"

namespace tallydb {
namespace {

// The engines of a lost zone must stop counting before their lag throttles the writers.
constexpr int kEngineActivityHeartbeatCount = 4;

using IndexList = absl::InlinedVector<LogIndex, kMaximumMemberCount>;

struct VoterEngine {
  std::string_view zone;
  LogIndex durable_index;
};

// Returns the highest index that an engine still holds after the loss of any one zone. An engine
// without a zone can be in each. A zone whose loss leaves no engine sets no limit.
LogIndex GetZoneTolerantIndex(std::span<const VoterEngine> engines) {
  LogIndex limit{UINT64_MAX};
  for (const VoterEngine& lost : engines) {
    if (lost.zone.empty()) continue;
    std::optional<LogIndex> highest_index;
    for (const VoterEngine& engine : engines) {
      if (!engine.zone.empty() && engine.zone != lost.zone)
        highest_index = std::max(highest_index.value_or(LogIndex{}), engine.durable_index);
    }
    limit = std::min(limit, highest_index.value_or(limit));
  }
  return limit;
}

// Unlike IsActive, this includes a replica whose first response is not due yet.
bool CanTakeOver(const RaftContext& context, const ReplicaProgress& replica) {
  return replica.member.IsVoter() && !replica.has_lost_entries && !replica.needs_seed &&
         replica.last_response_time > context.now - context.options.election_timeout;
}

bool IsEngineActive(const RaftContext& context, const ReplicaProgress& replica) {
  return replica.engine_activity_time >
         context.now - kEngineActivityHeartbeatCount * context.GetHeartbeatInterval();
}

// Entries differ in size by orders of magnitude, so a backlog can shrink while its count grows. The
// sizes of purged entries are unknown.
LogIndex AddExemptBacklog(const RaftLog& log, const ReplicaProgress& replica) {
  const LogIndex index = replica.apply_progress.applied_index;
  if (replica.exempt_size_bytes == 0) return index + replica.exempt_entry_count;
  const LogOffsetIndex& offsets = log.GetOffsets();
  return std::max(index + replica.exempt_entry_count,
                  offsets.FindIndex(offsets.GetOffset(index) + replica.exempt_size_bytes));
}

// Returns the index that all engines but one have reached, or both of two.
LogIndex SelectRequiredIndex(IndexList& indexes) {
  std::ranges::sort(indexes);
  return indexes[indexes.size() > 2 ? 1 : 0];
}

ApplyProgress GetActiveEnginesProgress(const RaftContext& context, const ReplicaSet& replicas) {
  IndexList applied_indexes = {context.apply_progress.applied_index};
  IndexList staged_indexes = {context.apply_progress.staged_index};
  for (const ReplicaProgress& replica : replicas) {
    if (!replica.member.IsFullVoter() || !IsEngineActive(context, replica)) continue;
    applied_indexes.push_back(AddExemptBacklog(context.log, replica));
    // An engine stages a large write only after its backlog.
    if (replica.exempt_entry_count == 0)
      staged_indexes.push_back(replica.apply_progress.staged_index);
  }
  return {SelectRequiredIndex(applied_indexes), SelectRequiredIndex(staged_indexes)};
}

LogIndex GetMajorityIndex(const RaftContext& context, const ReplicaSet& replicas,
                          LogIndex ApplyProgress::*field) {
  const auto get_progress = [&](NodeId id) -> VoterProgress<LogIndex> {
    const ReplicaProgress* replica = replicas.FindReplica(id);
    if (replica == nullptr) return {.applied = context.apply_progress.*field};
    return {replica->apply_progress.*field, replica->durable_position.index,
            replica->apply_progress.is_rebuilding && replicas.IsActive(*replica)};
  };
  return GetMajorityApplyValue(context.log.GetMembership(), context.log.GetQuorum(), get_progress);
}

}  // namespace

std::optional<EngineIndexes> ComputeEngineIndexes(const RaftContext& context,
                                                  const ReplicaSet& replicas) {
  const Membership& membership = context.log.GetMembership();
  // Release 0.3.0 reports no index.
  if (membership.group_format < GroupFormat::kVersion4) return std::nullopt;
  absl::InlinedVector<VoterEngine, kMaximumMemberCount> engines;
  // Beside log-only voters, a voter retains its former engine during a seed. Its index is unknown.
  const bool counts_retained_engines = membership.HasLogOnlyVoter();
  if (const Member* self = membership.FindMember(context.GetSelfId());
      self != nullptr && self->IsFullVoter() &&
      (context.engine_durable_index || (counts_retained_engines && context.has_retained_engine)))
    engines.push_back({self->zone, context.engine_durable_index.value_or(LogIndex{})});
  for (const ReplicaProgress& replica : replicas) {
    const bool can_retain_engine = counts_retained_engines && !replica.lacks_retained_engine;
    if (replica.member.IsFullVoter() && (can_retain_engine || !replica.ReportsNoEngine()))
      engines.push_back({replica.member.zone, replica.engine_durable_index.value_or(LogIndex{})});
  }
  // In a smaller group, the writers wait for the engine of each voter that a commit needs.
  const size_t voter_count = membership.GetVoterCount();
  if (engines.size() == voter_count || voter_count < kMinimumVoterCountForRebuildingVoter)
    return std::nullopt;
  if (engines.size() < 2) return EngineIndexes();
  std::ranges::sort(engines, std::greater(), &VoterEngine::durable_index);
  return EngineIndexes{
      .lowest = engines.back().durable_index,
      .redundant = std::min(engines[1].durable_index, GetZoneTolerantIndex(engines))};
}

bool MustDeferSeeds(const RaftContext& context, const ReplicaSet& replicas) {
  if (!context.apply_progress.is_rebuilding || context.engine_durable_index ||
      context.log.GetMembership().group_format < GroupFormat::kVersion4)
    return false;
  return std::ranges::any_of(replicas, [&](const ReplicaProgress& replica) {
    return CanTakeOver(context, replica) &&
           (replica.engine_durable_index ||
            replica.log_start_index < context.log.GetBasePosition().index);
  });
}

const ReplicaProgress* FindVoterThatAvoidsSeed(const RaftContext& context,
                                               const ReplicaSet& replicas,
                                               const ReplicaProgress& lagging) {
  const Membership& membership = context.log.GetMembership();
  if (!lagging.needs_seed || !context.engine_durable_index || !membership.HasLogOnlyVoter())
    return nullptr;
  const Member* self = membership.FindMember(context.GetSelfId());
  const auto has_engine_in_other_zone = [&](const ReplicaProgress& replica) {
    return self != nullptr && replica.member.IsFullVoter() && replica.engine_durable_index &&
           !replica.member.zone.empty() && replica.member.zone != self->zone;
  };
  const LogIndex start_index = context.log.GetBasePosition().index;
  const auto is_current_copy = [&](const ReplicaProgress& replica) {
    return has_engine_in_other_zone(replica) && replicas.IsActive(replica) &&
           *replica.engine_durable_index >= start_index;
  };
  if (!has_engine_in_other_zone(lagging) || std::ranges::any_of(replicas, is_current_copy))
    return nullptr;
  const LogOnlyCatchUp& catch_up = context.log_only_catch_up;
  if (!catch_up.PermitsDeferral(lagging, context.now)) return nullptr;
  const auto continues_engine = [&](const ReplicaProgress& replica) {
    return CanTakeOver(context, replica) && replica.log_start_index < start_index &&
           replica.log_start_index <= *lagging.engine_durable_index;
  };
  if (UsesLogDonors(context)) {
    absl::InlinedVector<const ReplicaProgress*, kMaximumMemberCount> donors;
    const ReplicaProgress* pending_donor = nullptr;
    for (const ReplicaProgress& replica : replicas) {
      if (!continues_engine(replica)) continue;
      pending_donor = &replica;
      if (replica.durable_position.index >= start_index) donors.push_back(&replica);
    }
    if (donors.empty()) return pending_donor;
    return donors[catch_up.GetDonorChangeCount(lagging) % donors.size()];
  }
  // Each handover leads to an earlier log, so they end.
  for (const ReplicaProgress& replica : replicas) {
    if (continues_engine(replica) && !replica.member.is_log_only &&
        (replica.boot_nonce == 0 || replica.fitness >= NodeFitness::kFit) &&
        !catch_up.HasHandedOverBefore(lagging, replica.member.id, context.GetEpoch()))
      return &replica;
  }
  return nullptr;
}

bool UsesLogDonors(const RaftContext& context) {
  return context.log.GetMembership().group_format >= GroupFormat::kVersion5;
}

const ReplicaProgress* FindLogDonor(const RaftContext& context, const ReplicaSet& replicas,
                                    const ReplicaProgress& lagging) {
  const ReplicaProgress* donor = FindVoterThatAvoidsSeed(context, replicas, lagging);
  // Only the acknowledged part of its log is known to equal the primary's.
  if (donor == nullptr || !UsesLogDonors(context) ||
      donor->durable_position.index < context.log.GetBasePosition().index)
    return nullptr;
  return donor;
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
  if (!IsEngineActive(context, replica))
    replica.exempt_entry_count = replica.exempt_size_bytes = UINT64_MAX;
  replica.exempt_entry_count = std::min(replica.exempt_entry_count, backlog_entry_count);
  if (replica.exempt_size_bytes > 0) {
    const LogOffsetIndex& offsets = context.log.GetOffsets();
    const uint64_t backlog_size_bytes =
        offsets.GetOffset(recent_index) - offsets.GetOffset(std::min(applied_index, recent_index));
    replica.exempt_size_bytes = std::min(replica.exempt_size_bytes, backlog_size_bytes);
  }
  replica.engine_activity_time = context.now;
}

ApplyProgress ComputeRequiredApplyProgress(const RaftContext& context, const ReplicaSet& replicas) {
  if (context.log.GetMembership().HasLogOnlyVoter())
    return GetActiveEnginesProgress(context, replicas);
  return {.applied_index = GetMajorityIndex(context, replicas, &ApplyProgress::applied_index),
          .staged_index = GetMajorityIndex(context, replicas, &ApplyProgress::staged_index)};
}

}  // namespace tallydb
