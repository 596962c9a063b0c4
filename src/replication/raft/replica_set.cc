#include "replication/raft/replica_set.h"

#include <algorithm>

namespace tallydb {
namespace {

constexpr Duration kRoundTripTolerance = std::chrono::microseconds(200);
// A multiple of the election timeout: the interval of the pings, a reconnection and a heartbeat.
constexpr int kLinkRecoveryFactor = 3;

}  // namespace

// Tracks the members of the newest membership, and a removed one until its removal is committed.
void ReplicaSet::UpdateMembers() {
  const RaftLog& log = context_.log;
  std::erase_if(replicas_, [&](const ReplicaProgress& replica) {
    return log.FindMember(replica.member.id) == nullptr;
  });
  has_moved_ = log.HasMoved(context_.GetSelfId(), context_.options.self.peer_address);
  for (const Member& member : log.ListMembers()) {
    if (member.id == context_.GetSelfId()) continue;
    if (ReplicaProgress* replica = FindReplica(member.id)) {
      replica->member = member;
      replica->has_moved = log.HasMoved(member.id, replica->sender_address);
      continue;
    }
    replicas_.push_back({.member = member,
                         .last_response_time = context_.now,
                         .sender_address = member.peer_address,
                         .next_index = log.GetLastIndex() + 1,
                         .needs_probe = true});
  }
}

bool ReplicaSet::IsConfirmed(NodeId id) const {
  const ReplicaProgress* replica = FindReplica(id);
  return replica != nullptr ? replica->IsConfirmed() : context_.confirmation_bound.has_value();
}

NodeId ReplicaSet::FindVoterWithLostEntries() const {
  const auto damaged = std::ranges::find_if(replicas_, [](const ReplicaProgress& replica) {
    return replica.has_lost_entries && replica.member.IsVoter();
  });
  return damaged == replicas_.end() ? NodeId{} : damaged->member.id;
}

uint64_t ReplicaSet::GetQuorumRound() const {
  return GetQuorumValue(context_.last_round, &ReplicaProgress::confirmed_round);
}

bool ReplicaSet::HasActiveQuorumOf(const Membership& membership) const {
  return Quorum(membership)
      .HasQuorum(MakeVoterGetter(true, [this](const auto& replica) { return IsActive(replica); }),
                 [this](NodeId id) { return IsConfirmed(id); });
}

bool ReplicaSet::HaveOtherVotersAnsweredSinceStart(const ReplicaProgress& replica) const {
  return std::ranges::all_of(replicas_, [&](const ReplicaProgress& other) {
    return other.confirmed_round >= replica.catch_up_round || &other == &replica ||
           !context_.log.GetQuorum().IsVoter(other.member.id);
  });
}

bool ReplicaSet::HaveAllVotersAnswered() const {
  return std::ranges::all_of(replicas_, [&](const ReplicaProgress& replica) {
    return replica.confirmed_round > 0 || !context_.log.GetQuorum().IsVoter(replica.member.id);
  });
}

// Two majorities can share only `replica`, or only `replica` and an old disk. A vote that it has
// forgotten can then elect any voter that has not confirmed this epoch since. Several voters can
// have forgotten a whole election, unless the others form a majority.
bool ReplicaSet::CanLostVoteBeDecisive(const ReplicaProgress& replica) const {
  const Quorum& quorum = context_.log.GetQuorum();
  if (!replica.has_lost_vote || !quorum.IsVoter(replica.member.id)) return false;
  std::vector<NodeId> lost_vote_ids;
  uint64_t required_round = 0;
  uint64_t confirmed_round = UINT64_MAX;
  for (const ReplicaProgress& other : replicas_) {
    if (!quorum.IsVoter(other.member.id)) continue;
    if (other.has_lost_vote) lost_vote_ids.push_back(other.member.id);
    // The earlier process of `other` can have won an election after an earlier round.
    required_round = std::max(required_round, other.catch_up_round);
    confirmed_round = std::min(confirmed_round, other.confirmed_round);
  }
  if (confirmed_round < required_round) return true;
  return lost_vote_ids.size() > 1 &&
         !quorum.HasMajority([&](NodeId id) { return std::ranges::count(lost_vote_ids, id) == 0; });
}

ReadWitnesses ReplicaSet::ListReadWitnesses() const {
  const Quorum& quorum = context_.log.GetQuorum();
  const size_t required_count = quorum.FindMajoritySize().value_or(1) - 1;
  const auto is_counted = [&](NodeId id) {
    return quorum.IsVoter(id) && (!quorum.DependsOnConfirmation() || IsConfirmed(id));
  };
  if (required_count == 0 || has_moved_ || !is_counted(context_.GetSelfId())) return {};
  absl::InlinedVector<const ReplicaProgress*, kMaximumMemberCount> candidates;
  absl::InlinedVector<Duration, kMaximumMemberCount> round_trips;
  for (const ReplicaProgress& replica : replicas_) {
    if (!IsActive(replica) || replica.has_moved || !is_counted(replica.member.id)) continue;
    candidates.push_back(&replica);
    round_trips.push_back(replica.round_trip);
  }
  if (candidates.size() < required_count) return {};
  std::ranges::sort(round_trips);
  const Duration maximum_round_trip = round_trips[required_count - 1] * 5 / 4 + kRoundTripTolerance;
  ReadWitnesses witnesses{.required_count = required_count};
  for (const ReplicaProgress* replica : candidates) {
    if (replica->round_trip <= maximum_round_trip)
      witnesses.processes.push_back({replica->member.id, replica->boot_nonce});
  }
  return witnesses;
}

LogIndex ReplicaSet::GetRetainedIndex() const {
  LogIndex index{UINT64_MAX};
  for (const ReplicaProgress& replica : replicas_) {
    if (!replica.needs_seed) index = std::min(index, replica.durable_position.index);
  }
  return index;
}

std::vector<NodeId> ReplicaSet::ListBrokenLinks(const ReplicaProgress& replica) const {
  // A report can precede the return of either voter from an outage.
  const auto has_stable_contact = [this](const ReplicaProgress* voter) {
    return voter != nullptr && IsActive(*voter) &&
           context_.now >=
               voter->contact_start_time + kLinkRecoveryFactor * context_.options.election_timeout;
  };
  std::vector<NodeId> ids;
  for (const NodeId id : replica.unreachable_voter_ids) {
    if (has_stable_contact(&replica) && has_stable_contact(FindReplica(id))) ids.push_back(id);
  }
  return ids;
}

void ReplicaSet::RecordHeartbeat() {
  recent_commit_indexes_.push_back(context_.log.GetCommitIndex());
  if (std::ssize(recent_commit_indexes_) >
      context_.options.election_timeout / context_.GetHeartbeatInterval())
    recent_commit_indexes_.pop_front();
}

LogIndex ReplicaSet::GetCommitIndexBeforeHeartbeatInterval() const {
  const size_t count = recent_commit_indexes_.size();
  return std::max(recent_commit_indexes_[count - std::min<size_t>(count, 2)],
                  epoch_start_index_ - 1);
}

DiskSpaceLevel ReplicaSet::GetReplicaDiskSpaceLevel() const {
  const Quorum& quorum = context_.log.GetQuorum();
  // Unlike IsActive, this includes a replica whose first response in this epoch is not due yet.
  const auto is_responding = [&](const ReplicaProgress& replica) {
    return replica.last_response_time > context_.now - context_.options.election_timeout;
  };
  for (const DiskSpaceLevel level : {DiskSpaceLevel::kCritical, DiskSpaceLevel::kLow}) {
    const auto lacks_space = [&](const ReplicaProgress& replica) {
      return replica.disk_space_level >= level && is_responding(replica) &&
             quorum.IsVoter(replica.member.id);
    };
    const auto has_space = [&](const ReplicaProgress& replica) {
      return replica.disk_space_level < level && is_responding(replica);
    };
    if (std::ranges::any_of(replicas_, lacks_space) &&
        !quorum.HasMajority(MakeVoterGetter(true, has_space)))
      return level;
  }
  return DiskSpaceLevel::kSufficient;
}

}  // namespace tallydb
