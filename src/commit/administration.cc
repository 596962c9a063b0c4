#include "commit/administration.h"

#include <algorithm>
#include <set>

namespace tallydb {
namespace {

bool IsPrimaryOf(const Raft& raft, Epoch epoch) {
  return raft.GetRole() == RaftRole::kPrimary && raft.GetEpoch() == epoch;
}

class Switchover {
 public:
  Switchover(NodeContext& context, Epoch epoch, NodeId successor_id, Duration timeout,
             bool is_forced)
      : context_(context),
        epoch_(epoch),
        is_forced_(is_forced),
        deadline_(context.GetTime() + timeout),
        initial_index_(context.publisher.GetPublishedIndex()),
        successor_id_(successor_id) {}

  std::optional<Status> operator()(Raft& raft, MonotonicTime now) {
    if (has_resigned_) return CheckElection(raft, now);
    if (!IsPrimaryOf(raft, epoch_)) return MakeNotPrimaryError(raft.GetEpoch());
    if (successor_id_ == context_.node_id) return MakeOkStatus();
    const Result<ReplicaStatus> successor = FindSuccessor(raft, now);
    if (!is_paused_) {
      if (!successor.IsOk()) return successor.GetStatus();
      successor_id_ = successor->member.id;
      if (now < deadline_ && !AdvanceCatchUp(*successor, now)) return std::nullopt;
      // Commits fail during the pause, so from now on the switchover is not refused.
      is_paused_ = true;
      if (!std::exchange(is_forced_, true))
        deadline_ = std::max(deadline_, now + context_.options.election_timeout);
    }
    const LogIndex last_index = context_.sequencer.SetPaused(epoch_, true);
    // The clients of the last entries learn their outcome before the role changes.
    if (now < deadline_ && successor.IsOk() &&
        (successor->durable_index < last_index ||
         (context_.publisher.GetRoleAndEpoch().first == NodeRole::kPrimary &&
          context_.publisher.GetDeliveredIndex() < last_index))) {
      return std::nullopt;
    }
    raft.ResignAsPrimary(successor_id_, now);
    has_resigned_ = true;
    deadline_ = std::max(deadline_, now + 3 * context_.options.election_timeout);
    return std::nullopt;
  }

 private:
  // Returns true once `successor` is close behind: it has applied the entries from before the
  // request, and has stored the whole log, or a round of entries in a short time. New writers wait
  // during the rounds, so that each is shorter than the previous one.
  bool AdvanceCatchUp(const ReplicaStatus& successor, MonotonicTime now) {
    if (successor.apply_progress.is_rebuilding ||
        successor.apply_progress.applied_index < initial_index_) {
      return false;
    }
    if (successor.durable_index >= round_end_index_) {
      round_end_index_ = context_.sequencer.GetLastIndex();
      const Duration round_duration = now - std::exchange(round_start_time_, now);
      if (is_forced_ || successor.durable_index >= round_end_index_ ||
          (round_count_ > 0 && round_duration < context_.options.election_timeout / 4)) {
        return true;
      }
      ++round_count_;
    }
    context_.is_switchover_draining = true;
    return false;
  }

  Result<ReplicaStatus> FindSuccessor(const Raft& raft, MonotonicTime now) const {
    if (const Member* member = raft.GetMembership().FindMember(successor_id_);
        member != nullptr && member->is_log_only) {
      return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                       "switchover refused: node {} is log-only", successor_id_);
    }
    std::vector<ReplicaStatus> replicas = raft.GetReplicaStatuses();
    std::erase_if(replicas, [this](const ReplicaStatus& replica) {
      return !replica.member.IsVoter() || !replica.is_active || replica.has_lost_entries ||
             (successor_id_ == NodeId{} && replica.apply_progress.is_rebuilding) ||
             (successor_id_ != NodeId{} && replica.member.id != successor_id_);
    });
    if (replicas.empty()) {
      return MakeError(StatusCode::kObjectNotInPrerequisiteState, "switchover refused: {}",
                       successor_id_ == NodeId{}
                           ? "no other voter is reachable"
                           : fmt::format("node {} is not a reachable voter", successor_id_));
    }
    const ReplicaStatus successor =
        std::ranges::max(replicas, {}, [](const ReplicaStatus& replica) {
          return std::pair(replica.fitness == NodeFitness::kFit, replica.durable_index);
        });
    if (now < deadline_ || is_forced_) return successor;
    if (successor.apply_progress.is_rebuilding) {
      return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                       "switchover refused: node {} has not finished its seed",
                       successor.member.id);
    }
    return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                     "switchover refused: node {} has applied entry {} of {} at the timeout",
                     successor.member.id, successor.apply_progress.applied_index,
                     raft.GetLastPosition().index);
  }

  std::optional<Status> CheckElection(const Raft& raft, MonotonicTime now) const {
    const bool has_new_primary = raft.GetEpoch() > epoch_ && raft.GetPrimaryId() != NodeId{};
    if (has_new_primary && raft.GetPrimaryId() == successor_id_) return MakeOkStatus();
    if (!has_new_primary && now < deadline_) return std::nullopt;
    return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                     "the primary stepped down, but node {} was not elected", successor_id_);
  }

  NodeContext& context_;
  Epoch epoch_;
  bool is_forced_;
  MonotonicTime deadline_;
  LogIndex initial_index_;
  NodeId successor_id_;
  int round_count_ = 0;
  LogIndex round_end_index_{};
  MonotonicTime round_start_time_;
  bool is_paused_ = false;
  bool has_resigned_ = false;
};

// Calls `start_change` until Raft accepts it, then waits until `is_complete` holds.
ReplicationDriver::Condition MakeMembershipChange(
    NodeContext& context, Duration timeout, std::function<Status(Raft&)> start_change,
    std::function<bool(const Membership&)> is_complete) {
  return [epoch = context.publisher.GetPrimaryEpoch(), deadline = context.GetTime() + timeout,
          start_change = std::move(start_change), is_complete = std::move(is_complete),
          is_started = false](Raft& raft, MonotonicTime now) mutable -> std::optional<Status> {
    if (!IsPrimaryOf(raft, epoch)) return MakeNotPrimaryError(raft.GetEpoch());
    if (!is_started) {
      Status status = start_change(raft);
      is_started = status.IsOk();
      if (!is_started && (status.GetCode() != StatusCode::kObjectInUse || now >= deadline)) {
        return status;
      }
    }
    const Membership& committed = raft.GetCommittedMembership();
    if (is_started && !committed.IsJoint() && is_complete(committed)) return MakeOkStatus();
    if (now < deadline) return std::nullopt;
    return MakeError(StatusCode::kTransactionResolutionUnknown,
                     "the membership change was not committed within the timeout; it can still "
                     "take effect");
  };
}

// Returns zero if a primary without an engine must keep its role for now.
NodeId FindSuccessorWithData(const Raft& raft, const std::set<NodeId>& excluded_ids) {
  std::vector<ReplicaStatus> voters = raft.GetReplicaStatuses();
  std::erase_if(voters, [](const ReplicaStatus& replica) {
    return !replica.member.IsVoter() || !replica.is_active;
  });
  // Release 0.3.0 reports neither the index of its engine nor the start of its log.
  const bool has_reports = raft.GetMembership().group_format >= GroupFormat::kVersion4;
  // A commit can need a log-only voter whose new log only a primary with an engine starts.
  const auto holds_log = [&](const ReplicaStatus& voter) {
    return !excluded_ids.contains(voter.member.id) &&
           raft.GetLastPosition() == LogPosition{raft.GetEpoch(), voter.durable_index} &&
           (has_reports ? !voter.has_lost_entries : raft.GetCommitIndex() == voter.durable_index);
  };
  for (const ReplicaStatus& voter : voters) {
    if (!voter.apply_progress.is_rebuilding && holds_log(voter)) return voter.member.id;
  }
  const auto will_hold_log = [](const ReplicaStatus& voter) {
    return !voter.apply_progress.is_rebuilding && !voter.needs_seed;
  };
  const auto has_engine = [](const ReplicaStatus& voter) {
    return voter.engine_durable_index.has_value();
  };
  if (!has_reports || std::ranges::any_of(voters, will_hold_log) ||
      std::ranges::none_of(voters, has_engine))
    return NodeId{};
  // Each engine applies the backlog of a seed, or needs a log that starts earlier than this one.
  NodeId successor_id{};
  LogIndex earliest_start_index = raft.GetLogStartIndex();
  for (const ReplicaStatus& voter : voters) {
    if (!holds_log(voter)) continue;
    if (has_engine(voter)) return voter.member.id;
    if (voter.log_start_index >= earliest_start_index) continue;
    earliest_start_index = voter.log_start_index;
    successor_id = voter.member.id;
  }
  return successor_id;
}

// The first voter that holds the log can be one that reaches no quorum. This node is then elected
// again, and must give the other voters time to receive its log.
class HandoverToEngine {
 public:
  explicit HandoverToEngine(Duration election_timeout)
      : exclusion_duration_(election_timeout / 2) {}

  std::optional<Status> operator()(Raft& raft, MonotonicTime now) {
    if (raft.GetRole() != RaftRole::kPrimary) {
      if (!unelected_ids_.empty() && raft.GetPrimaryId() != NodeId{}) unelected_ids_.clear();
      return std::nullopt;
    }
    if (std::exchange(epoch_, raft.GetEpoch()) != epoch_)
      exclusion_end_ = now + exclusion_duration_;
    NodeId id = FindSuccessorWithData(raft, unelected_ids_);
    if (id == NodeId{} && now >= exclusion_end_) id = FindSuccessorWithData(raft, {});
    if (id == NodeId{}) return std::nullopt;
    unelected_ids_.insert(id);
    raft.ResignAsPrimary(id, now);
    return std::nullopt;
  }

 private:
  Duration exclusion_duration_;
  Epoch epoch_{};
  MonotonicTime exclusion_end_;
  std::set<NodeId> unelected_ids_;  // The successors since this node last followed a primary.
};

}  // namespace

ReplicationDriver::Condition MakeHandoverToEngine(Duration election_timeout) {
  return HandoverToEngine(election_timeout);
}

ReplicationDriver::Condition MakeSwitchover(NodeContext& context, NodeId successor_id,
                                            Duration timeout) {
  return Switchover(context, context.publisher.GetPrimaryEpoch(), successor_id, timeout,
                    /*is_forced=*/false);
}

ReplicationDriver::Condition MakeHandover(NodeContext& context, Epoch epoch,
                                          const Handover& handover) {
  return Switchover(context, epoch, handover.successor_id, handover.drain_timeout,
                    /*is_forced=*/true);
}

ReplicationDriver::Condition MakeMemberUpdate(NodeContext& context, const Member& member,
                                              ToleranceCheck check, Duration timeout) {
  return MakeMembershipChange(
      context, timeout, [member, check](Raft& raft) { return raft.SetMember(member, check); },
      [member](const Membership& membership) {
        const Member* found = membership.FindMember(member.id);
        // A new voter is committed as kJoiningVoter first.
        return found != nullptr && found->peer_address == member.peer_address &&
               found->sql_address == member.sql_address &&
               (!member.are_only_voter_copies_deleted ||
                (membership.ListOnlyVoterCopyAddresses().empty() &&
                 !membership.history.is_incomplete)) &&
               (found->IsVoter() || found->predecessor_id == member.predecessor_id) &&
               (found->role == MemberRole::kNonVoter) == (member.role == MemberRole::kNonVoter);
      });
}

ReplicationDriver::Condition MakeMemberRemoval(NodeContext& context, NodeId id,
                                               ToleranceCheck check, Duration timeout) {
  return MakeMembershipChange(
      context, timeout, [id, check](Raft& raft) { return raft.RemoveMember(id, check); },
      [id](const Membership& membership) { return membership.FindMember(id) == nullptr; });
}

ReplicationDriver::Condition MakeZoneChange(NodeContext& context, const ZoneAssignments& zones,
                                            ToleranceCheck check, Duration timeout) {
  return MakeMembershipChange(
      context, timeout, [zones, check](Raft& raft) { return raft.SetZones(zones, check); },
      [zones](const Membership& membership) {
        return std::ranges::all_of(membership.members, [&](const Member& member) {
          return !zones.contains(member.id) || zones.at(member.id) == member.zone;
        });
      });
}

ReplicationDriver::Condition MakeGroupFormatChange(NodeContext& context, GroupFormat format,
                                                   Duration timeout) {
  return MakeMembershipChange(
      context, timeout, [format](Raft& raft) { return raft.RaiseGroupFormat(format); },
      [format](const Membership& membership) { return membership.group_format >= format; });
}

}  // namespace tallydb
