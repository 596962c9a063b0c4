// Voters whose log or vote is damaged, beside an old disk, lagging voters and restarts.
//
// A damaged node discards any suffix of its log at once, so safety does not depend on the
// permission of the other voters. A confirmation round is one step; read_confirmation.cc has its
// messages.

#include "raft_group.h"

enum RepairRule {
  kCurrentRule,
  kAnyDonorWithHalfOfVotes,  // Release 0.2.0.
  // Without a bound, half of the votes suffice if they are from processes that have caught up.
  kCaughtUpVotes,
  kCaughtUpVotesAndAllResponses,
  kOtherVoterWithoutCatchUp,
  kLostVoteNeedsOnlyMajority,  // Release 0.2.0, with an even number of voters.
  kLostVotesConfirmEachOther,
  kHalfOfVotersKeptTheirVotes,
};

struct Options {
  RaftRules raft = {};
  RepairRule rule = kCurrentRule;
  int maximum_damage_count = 1;
  int maximum_old_disk_count = 1;
  int maximum_restart_count = 0;
  BitSet damaged_nodes = kAllNodes;
  BitSet old_disk_nodes = kAllNodes;
};

// As LogLoss in raft_types.h.
struct Loss {
  enum Kind : uint8_t { kNone, kBounded, kUnbounded, kLostVote, kOwnOldDisk };

  Kind kind = kNone;
  uint8_t bound_epoch = 0;
  uint8_t bound_index = 0;
};

// The responses to the only campaign of an epoch.
struct Responses {
  BitSet caught_up_voters = 0;
  BitSet damaged_voters = 0;
};

struct State : RaftGroup {
  State GetCanonicalForm() const {
    State state = *this;
    std::ranges::fill(state.responses, Responses{});
    for (const Node& node : nodes) {
      if (node.role == kCandidate) state.responses[node.epoch - 1] = responses[node.epoch - 1];
    }
    return state;
  }

  void RestartNode(int id) {
    nodes[id].ClearVolatileState();
    caught_up_nodes &= ~MakeBit(id);
  }
  void SetLoss(int id, Loss loss) {
    losses[id] = loss;
    nodes[id].has_lost_entries = loss.kind != Loss::kNone;
  }

  Loss losses[kMaximumNodeCount];
  Responses responses[kMaximumEpoch];
  BitSet caught_up_nodes = kAllNodes;
  uint8_t damage_count = 0;
  uint8_t restart_count = 0;
};

struct Model : Options {
  using Search = StateSearch<State>;

  static State MakeInitialState() { return {}; }

  void ExpandState(const State& state, Search& search) const {
    RaftPermissions permissions;
    for (int id = 0; id < raft.GetNodeCount(); ++id) {
      if (state.nodes[id].has_lost_entries) permissions.can_acknowledge &= ~MakeBit(id);
      InjectFaults(state, search, id);
      for (int peer_id = 0; peer_id < raft.GetNodeCount(); ++peer_id) {
        const Node& peer = state.nodes[peer_id];
        if (peer_id == id || state.nodes[id].epoch > peer.epoch) continue;
        if (peer.role == kPrimary) FollowPrimary(state, search, id, peer_id);
        if (peer.role == kCandidate && state.nodes[id].has_lost_entries)
          AnswerCandidate(state, search, id, peer_id);
      }
    }
    VoteRecorder recorder{state, search};
    raft.ExpandState(state, recorder, permissions);
  }

  // Adds to each vote of a Raft step whether its sender has caught up.
  struct VoteRecorder {
    void AddSuccessor(State next, const char* format, auto... arguments) {
      for (int id = 0; id < kMaximumNodeCount; ++id) {
        const Node& node = next.nodes[id];
        const BitSet old_votes = node.epoch == state.nodes[id].epoch ? state.nodes[id].votes : 0;
        next.responses[node.epoch - 1].caught_up_voters |=
            node.votes & ~old_votes & state.caught_up_nodes;
      }
      search.AddSuccessor(next, format, arguments...);
    }
    bool CheckProperty(auto... arguments) { return search.CheckProperty(arguments...); }

    const State& state;
    Search& search;
  };

  void InjectFaults(const State& state, Search& search, int id) const {
    State restarted = state;
    restarted.RestartNode(id);
    if (state.restart_count < maximum_restart_count) {
      State next = restarted;
      ++next.restart_count;
      search.AddSuccessor(next, "node %d restarts", id);
    }
    if (state.old_disk_count < maximum_old_disk_count && HasBit(old_disk_nodes, id)) {
      State next = restarted;
      next.RestoreOldDisk(id);
      next.SetLoss(id, {});
      search.AddSuccessor(next, "node %d restarts with an old disk", id);
      next.SetLoss(id, {Loss::kOwnOldDisk});
      search.AddSuccessor(next, "node %d restarts with an old disk, and learns of that", id);
    }
    if (state.damage_count == maximum_damage_count || !HasBit(damaged_nodes, id)) return;
    const Log& log = state.nodes[id].log;
    const Loss bounded{Loss::kBounded, static_cast<uint8_t>(log.GetLastPosition().first),
                       log.length};
    for (int length = 0; length <= log.length; ++length) {
      for (const Loss loss : {bounded, Loss{Loss::kUnbounded}, Loss{Loss::kLostVote}}) {
        State next = restarted;
        ++next.damage_count;
        next.nodes[id].log = log.GetPrefix(length);
        if (loss.kind == Loss::kLostVote)
          next.nodes[id].epoch = std::max(1, next.nodes[id].log.GetLastPosition().first);
        if (loss.kind == Loss::kLostVote || !state.nodes[id].has_lost_entries)
          next.SetLoss(id, loss);
        search.AddSuccessor(next, "node %d is damaged and keeps %d entries: kind=%d", id, length,
                            loss.kind);
      }
    }
  }

  void FollowPrimary(const State& state, Search& search, int id, int primary_id) const {
    const Node& primary = state.nodes[primary_id];
    if (HasBit(state.caught_up_nodes, id) || !primary.CanServeClients() ||
        !state.nodes[id].log.HasPrefix(primary.log.GetPrefix(primary.commit_index))) {
      return;
    }
    const bool needs_all_voters =
        state.losses[id].kind == Loss::kLostVote && rule != kLostVoteNeedsOnlyMajority;
    BitSet confirmations = 0;
    BitSet lost_votes = 0;
    for (int other_id = 0; other_id < raft.GetNodeCount(); ++other_id) {
      if (state.nodes[other_id].epoch == primary.epoch) confirmations |= MakeBit(other_id);
      if (state.losses[other_id].kind == Loss::kLostVote) lost_votes |= MakeBit(other_id);
    }
    if (needs_all_voters && lost_votes != MakeBit(id) && CanHideElection(lost_votes)) return;
    if (!HasBit(confirmations, id) || !IsMajority(confirmations, raft.old_voters) ||
        (needs_all_voters && confirmations != raft.old_voters)) {
      return;
    }
    State next = state;
    for (BitSet& nodes : next.nodes[primary_id].acknowledgements) nodes &= ~MakeBit(id);
    next.caught_up_nodes |= MakeBit(id);
    next.SetLoss(id, {});
    search.AddSuccessor(next, "node %d catches up with primary %d", id, primary_id);
  }

  bool CanHideElection(BitSet lost_votes) const {
    if (rule == kLostVotesConfirmEachOther) return false;
    if (rule == kHalfOfVotersKeptTheirVotes) return IsMajority(lost_votes, raft.old_voters);
    return !IsMajority(kAllNodes & ~lost_votes, raft.old_voters);
  }

  static bool ReachesBound(const Log& log, Loss loss) {
    if (loss.kind != Loss::kBounded) return false;
    return log.GetLastPosition() >= std::pair<int, int>(loss.bound_epoch, loss.bound_index);
  }

  bool CanBeDonor(const Node& candidate, Responses responses, Loss loss) const {
    const BitSet voters = raft.old_voters;
    const auto intersects_majorities = [&](BitSet nodes) {
      return !IsMajority(kAllNodes & ~nodes, voters);
    };
    if (rule == kAnyDonorWithHalfOfVotes && loss.kind != Loss::kLostVote)
      return intersects_majorities(candidate.votes);
    if (loss.kind == Loss::kOwnOldDisk) return intersects_majorities(candidate.votes);
    if (ReachesBound(candidate.log, loss)) return true;
    if (raft.GetNodeCount() == 2)
      return responses.caught_up_voters != 0 || rule == kOtherVoterWithoutCatchUp;
    const bool has_all_responses = IsSubset(voters, candidate.votes | responses.damaged_voters);
    return (rule == kCaughtUpVotes ||
            (rule == kCaughtUpVotesAndAllResponses && has_all_responses)) &&
           intersects_majorities(responses.caught_up_voters);
  }

  void AnswerCandidate(const State& state, Search& search, int id, int candidate_id) const {
    if (state.losses[id].kind == Loss::kLostVote && raft.GetNodeCount() > 2) return;
    const Node& candidate = state.nodes[candidate_id];
    State next = state;
    next.nodes[id].AdoptEpoch(candidate.epoch);
    Responses& responses = next.responses[candidate.epoch - 1];
    responses.damaged_voters |= MakeBit(id);
    search.AddSuccessor(next, "node %d asks candidate %d for a repair", id, candidate_id);
    if (!CanBeDonor(candidate, responses, state.losses[id])) return;
    for (int length = 1; length <= candidate.log.length; ++length) {
      const Log prefix = candidate.log.GetPrefix(length);
      if (!next.nodes[id].log.HasPrefix(prefix)) next.nodes[id].log = prefix;
      search.AddSuccessor(next, "node %d copies %d entries of donor %d", id, length, candidate_id);
    }
    next.SetLoss(id, {});
    search.AddSuccessor(next, "donor %d repairs node %d", candidate_id, id);
  }
};

int main(int argument_count, char** arguments) {
  const auto make_rules = [](BitSet voters, int maximum_epoch) {
    return RaftRules{.maximum_epoch = maximum_epoch, .old_voters = voters, .new_voters = voters};
  };
  const RaftRules two_voters = make_rules(0b11, 3);
  const RaftRules three_voters = make_rules(0b111, 3);
  const RaftRules four_voters = make_rules(kFourVoters, 2);
  // Nodes 1 to 3 are symmetric.
  const auto make_three_epochs = [&](BitSet damaged_nodes, BitSet old_disk_nodes) {
    return Options{.raft = make_rules(kFourVoters, 3),
                   .damaged_nodes = damaged_nodes,
                   .old_disk_nodes = old_disk_nodes};
  };
  const std::vector<Variant<Options>> variants = {
      {"safe/two_voters",
       kSafe,
       {.raft = two_voters, .maximum_damage_count = 3, .maximum_restart_count = 2}},
      {"safe/three_voters_without_old_disk",
       kSafe,
       {.raft = three_voters, .maximum_damage_count = 2, .maximum_old_disk_count = 0}},
      {"safe/four_voters", kSafe, {.raft = four_voters, .maximum_restart_count = 2}},
      {"safe/four_voters_damaged_twice", kSafe, {.raft = four_voters, .maximum_damage_count = 2}},
      {"safe/five_voters_damaged_twice",
       kSafe,
       {.raft = make_rules(kAllNodes, 2),
        .maximum_damage_count = 2,
        .maximum_old_disk_count = 0,
        .damaged_nodes = 0b00111}},
      {"safe/damaged_replica_in_three_epochs", kSafe, make_three_epochs(MakeBit(1), 0b0111)},
      {"safe/damaged_primary_in_three_epochs", kSafe, make_three_epochs(MakeBit(0), 0b0011)},
      {"weakened/any_donor_with_half_of_votes",
       "lost_commit",
       {four_voters, kAnyDonorWithHalfOfVotes}},
      {"weakened/caught_up_votes", "lost_commit", {four_voters, kCaughtUpVotes}},
      {"weakened/caught_up_votes_and_all_responses",
       "lost_commit",
       {.raft = four_voters, .rule = kCaughtUpVotesAndAllResponses, .maximum_damage_count = 2}},
      {"weakened/other_voter_without_catch_up",
       "lost_commit",
       {two_voters, kOtherVoterWithoutCatchUp}},
      {"weakened/lost_vote_needs_only_majority",
       "lost_commit",
       {four_voters, kLostVoteNeedsOnlyMajority}},
      {"weakened/lost_votes_confirm_each_other",
       "lost_commit",
       {.raft = three_voters,
        .rule = kLostVotesConfirmEachOther,
        .maximum_damage_count = 2,
        .maximum_old_disk_count = 0}},
      {"weakened/half_of_voters_kept_their_votes",
       "lost_commit",
       {.raft = four_voters, .rule = kHalfOfVotersKeptTheirVotes, .maximum_damage_count = 2}},
  };
  return RunCommand<Model>(argument_count, arguments, variants);
}
