// A copy of a voter that runs at another address, and a primary whose memory returns to a snapshot.

#include "raft_group.h"

struct Options {
  RaftRules raft = {};
  bool has_memory_snapshot = false;
  int required_witness_count = 2;  // For a read of the resumed primary.
  bool probe_has_last_entry = true;
};

struct State : RaftGroup {
  State GetCanonicalForm() const { return *this; }
};

struct Model : Options {
  static State MakeInitialState() { return {}; }

  // Unlike in restarted_voters.cc, the resumed primary has written another entry at the same index.
  void CheckRead(const State& state, StateSearch<State>& search) const {
    if (state.old_disk_count == 0 || !state.HasInitialPrimary()) return;
    const Log& log = state.nodes[0].log;
    int witness_count = 0;
    for (int id = 1; id < raft.GetNodeCount(); ++id) {
      const Node& witness = state.nodes[id];
      witness_count += witness.epoch == 1 && (!probe_has_last_entry || log.HasPrefix(witness.log));
    }
    if (witness_count < required_witness_count) return;
    search.CheckProperty(log.HasPrefix(state.committed.GetPrefix(state.acknowledged_index)),
                         "stale_read", "%d witnesses confirm a read of node 0", witness_count);
  }

  void ExpandState(const State& state, StateSearch<State>& search) const {
    CheckRead(state, search);
    raft.ExpandState(state, search);
    if (!has_memory_snapshot || state.old_disk_count > 0) return;
    State next = state;
    next.RestoreOldDisk(0);
    next.nodes[0].role = kPrimary;
    next.AppendEntry(0, kWriteAfterSnapshot);
    search.AddSuccessor(next, "node 0 resumes as the primary of epoch 1, and reuses index 1");
  }
};

int main(int argument_count, char** arguments) {
  // The last node is a copy of the one before it, or of the initial primary.
  const auto make_copy = [](BitSet old_voters, BitSet new_voters, ChangeProtocol protocol,
                            BitSet exempt_voters = 0) {
    return Options{{.maximum_epoch = old_voters == kFourVoters ? 2 : 3,
                    .old_voters = old_voters,
                    .new_voters = new_voters,
                    .exempt_voters = exempt_voters,
                    .has_competing_campaigns = true,
                    .protocol = protocol}};
  };
  const std::vector<Variant<Options>> variants = {
      {"safe/copy_among_three_voters", kSafe, make_copy(0b0111, 0b1011, kAddressChange)},
      {"safe/copy_of_primary", kSafe, make_copy(0b0111, 0b1110, kAddressChange)},
      {"safe/copy_among_four_voters", kSafe, make_copy(kFourVoters, 0b10111, kAddressChange)},
      {"safe/exempt_voter_among_four", kSafe, make_copy(kFourVoters, 0b10111, kAddressChange, 0b1)},
      {"weakened/exempt_voter_among_three", "lost_commit",
       make_copy(0b0111, 0b1011, kAddressChange, 0b1)},
      {"weakened/any_address_counts", "lost_commit", make_copy(0b0111, 0b1011, kAnyAddressCounts)},
      {"safe/memory_snapshot", kSafe, {{}, true}},
      {"weakened/probe_without_last_entry", "stale_read", {{}, true, 2, false}},
      {"weakened/one_witness_confirms_read", "stale_read", {{}, true, 1}},
      {"weakened/vote_without_checksum", "lost_commit", {{.vote_has_checksum = false}, true}},
      {"weakened/primary_replaces_own_entry",
       "conflicting_commits",
       {{.primary_can_replace_own_entry = true}, true}},
  };
  return RunCommand<Model>(argument_count, arguments, variants);
}
