// One change of the voters, one write, and one disk that returns to an older state.

#include "raft_group.h"

// When the old disk can return.
enum OldDiskCondition {
  kAtAnyTime,
  kNever,
  // The new voters are an odd number, which tolerates no counted old disk, so the run ends once
  // they are certain to take over.
  kBeforeCommitOfChange,
  kChangeCommitted,
  kNewVotersHoldChange,
  // Also, the removed voter is neither a primary nor a candidate: its process has ended, or it has
  // answered the primary that removed it.
  kRemovedVoterIsReplica,
};

struct Options {
  RaftRules raft = {};
  OldDiskCondition old_disk_condition = kAtAnyTime;
  BitSet old_disk_nodes = kAllNodes;
  // Keeps three epochs of five nodes tractable: node 0 has appended the change, and campaigns only
  // after node 2.
  bool has_fixed_candidates = false;
  // Node 0 counts a new process only after a majority has confirmed epoch 1 since its start. The
  // other primaries do without that rule, which only adds runs.
  bool confirms_epoch_for_new_process = false;
  // If false, the old disk counts like any voter, as in release 0.3.0. If true, it stays
  // unconfirmed; restarted_voters.cc checks its confirmation.
  bool discounts_unconfirmed_voter = false;
};

struct State : RaftGroup {
  State GetCanonicalForm() const { return *this; }

  BitSet unconfirmed_nodes = 0;
};

struct Model : Options {
  State MakeInitialState() const {
    State state;
    if (has_fixed_candidates) state.AppendEntry(0, kMembership);
    return state;
  }

  void ExpandState(const State& state, StateSearch<State>& search) const {
    if (old_disk_condition == kBeforeCommitOfChange && state.committed.FindEntry(kMembership))
      return;
    RaftPermissions permissions;
    if (has_fixed_candidates) {
      if (state.campaign_epochs == MakeBit(3)) return;
      permissions.can_campaign = MakeBit(state.campaign_epochs == 0 ? 2 : 0);
    }
    permissions.counted_by_initial_primary = kAllNodes & ~state.unconfirmed_nodes;
    raft.ExpandState(state, search, permissions);
    if (state.old_disk_count > 0 || !CanRestoreOldDisk(state)) return;
    for (int id = 0; id < raft.GetNodeCount(); ++id) {
      if (!HasBit(old_disk_nodes, id)) continue;
      State next = state;
      next.RestoreOldDisk(id);
      if (discounts_unconfirmed_voter) next.unconfirmed_mark = MakeUnconfirmedMark(id);
      if (confirms_epoch_for_new_process && !CanConfirmInitialEpoch(next))
        next.unconfirmed_nodes = MakeBit(id);
      search.AddSuccessor(next, "node %d restarts with an old disk", id);
    }
  }

  // Epochs only grow from here on, so a round that fails now can never succeed.
  bool CanConfirmInitialEpoch(const State& state) const {
    BitSet confirming_nodes = 0;
    for (int id = 0; id < raft.GetNodeCount(); ++id) {
      if (state.nodes[id].epoch == 1) confirming_nodes |= MakeBit(id);
    }
    return IsMajority(confirming_nodes, raft.old_voters) ||
           IsMajority(confirming_nodes, raft.new_voters);
  }

  bool CanRestoreOldDisk(const State& state) const {
    if (old_disk_condition < kChangeCommitted) return old_disk_condition != kNever;
    if (!state.committed.FindEntry(raft.GetLastEntryTypeOfChange())) return false;
    for (int id = 0; id < raft.GetNodeCount(); ++id) {
      const Node& node = state.nodes[id];
      const bool is_unsettled =
          HasBit(raft.new_voters, id)
              ? old_disk_condition >= kNewVotersHoldChange && !node.log.FindEntry(kMembership)
              : old_disk_condition == kRemovedVoterIsReplica && node.role != kReplica;
      if (is_unsettled) return false;
    }
    return true;
  }
};

int main(int argument_count, char** arguments) {
  // Node 4 replaces node 3. Nodes 1 and 2 are symmetric.
  const auto make_replacement = [](ChangeProtocol protocol, int maximum_epoch = 2) {
    return Options{
        .raft = {.maximum_epoch = maximum_epoch, .new_voters = 0b10111, .protocol = protocol},
        .old_disk_nodes = maximum_epoch == 2 ? kAllNodes : MakeBit(1),
        .has_fixed_candidates = maximum_epoch == 3};
  };
  constexpr RaftRules kCompetingCampaigns = {
      .maximum_epoch = 2, .new_voters = 0b10111, .has_competing_campaigns = true};
  constexpr RaftRules kReplacePrimary = {.maximum_epoch = 2, .new_voters = 0b11110};
  constexpr RaftRules kFourToThree = {.new_voters = 0b0111};
  constexpr RaftRules kFourToFive = {.maximum_epoch = 2, .new_voters = kAllNodes};
  constexpr RaftRules kThreeToFour = {.old_voters = 0b0111};
  constexpr RaftRules kFiveToFour = {.maximum_epoch = 2, .old_voters = kAllNodes};
  constexpr RaftRules kFiveToFourWithoutPrimary = {
      .maximum_epoch = 2, .old_voters = kAllNodes, .new_voters = 0b11110};
  constexpr RaftRules kThreeToTwo = {.old_voters = 0b111, .new_voters = 0b011};
  // These two combine successive changes.
  constexpr RaftRules kReplaceOneOfThreeAndGrow = {
      .maximum_epoch = 2, .old_voters = 0b111, .new_voters = 0b11011};
  constexpr RaftRules kFiveToTwo = {
      .maximum_epoch = 2, .old_voters = kAllNodes, .new_voters = 0b11};
  const auto discount_unconfirmed = [](RaftRules rules) {
    rules.maximum_epoch = 2;
    return Options{.raft = rules, .discounts_unconfirmed_voter = true};
  };
  const std::vector<Variant<Options>> variants = {
      {"safe/replace_voter", kSafe, {kCompetingCampaigns, kAtAnyTime, 0b11011}},
      {"safe/replace_voter_in_three_epochs", kSafe, make_replacement(kJointChange, 3)},
      {"safe/replace_former_primary", kSafe, {kReplacePrimary}},
      {"safe/four_to_three_voters", kSafe, {kFourToThree, kNever}},
      {"safe/uncommitted_removal", kSafe, {kFourToThree, kBeforeCommitOfChange}},
      {"safe/uncommitted_addition", kSafe, {kFourToFive, kBeforeCommitOfChange}},
      {"safe/three_to_four_voters", kSafe, {kThreeToFour, kNewVotersHoldChange}},
      {"safe/five_to_four_voters", kSafe, {kFiveToFour, kRemovedVoterIsReplica}},
      {"safe/remove_former_primary", kSafe, {kFiveToFourWithoutPrimary, kRemovedVoterIsReplica}},
      {"safe/remove_paused_primary",
       kSafe,
       {.raft = kFiveToFourWithoutPrimary,
        .old_disk_condition = kNewVotersHoldChange,
        .confirms_epoch_for_new_process = true}},
      {"safe/remove_paused_candidate", kSafe, {kFiveToFour, kNewVotersHoldChange}},
      {"safe/three_to_two_voters",
       kSafe,
       {.raft = kThreeToTwo, .discounts_unconfirmed_voter = true}},
      {"safe/replace_one_of_three", kSafe, discount_unconfirmed(kReplaceOneOfThreeAndGrow)},
      {"safe/five_to_two_voters", kSafe, discount_unconfirmed(kFiveToTwo)},
      {"safe/unconfirmed_in_three_to_four", kSafe, discount_unconfirmed(kThreeToFour)},
      {"safe/unconfirmed_in_four_to_three", kSafe, discount_unconfirmed(kFourToThree)},
      {"safe/unconfirmed_in_five_to_four", kSafe, discount_unconfirmed(kFiveToFour)},
      {"weakened/one_of_three_misses_removal",
       "lost_commit",
       {kReplaceOneOfThreeAndGrow, kNewVotersHoldChange}},
      {"weakened/two_of_five_miss_removal", "lost_commit", {kFiveToTwo, kNewVotersHoldChange}},
      {"weakened/single_entry_replacement", "lost_commit", make_replacement(kSingleEntry, 3)},
      {"weakened/single_entry_removal",
       "lost_commit",
       {{.new_voters = 0b0111, .protocol = kSingleEntry}, kBeforeCommitOfChange}},
      {"weakened/final_entry_before_commit", "lost_commit",
       make_replacement(kFinalEntryBeforeCommit)},
      {"weakened/election_ignores_old_voters", "lost_commit",
       make_replacement(kElectionIgnoresOldVoters, 3)},
      {"weakened/election_ignores_new_voters", "lost_commit",
       make_replacement(kElectionIgnoresNewVoters)},
      {"weakened/commit_ignores_old_voters", "lost_commit",
       make_replacement(kCommitIgnoresOldVoters)},
      {"weakened/old_disk_right_after_addition", "lost_commit", {kThreeToFour, kChangeCommitted}},
      {"weakened/old_disk_right_after_removal", "lost_commit", {kFiveToFour, kChangeCommitted}},
      {"weakened/removed_voter_is_paused",
       "conflicting_commits",
       {kFiveToFourWithoutPrimary, kNewVotersHoldChange}},
  };
  return RunCommand<Model>(argument_count, arguments, variants);
}
