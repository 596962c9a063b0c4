// Quorums with restarted voters, for two to six voters (src/replication/membership/quorum.h).
// Node 0 is the primary of epoch 1, with one write and one read. One node campaigns in epoch 2.
// A vote or an acknowledgement stays counted after its sender has forgotten it.

#include <algorithm>

#include "state_search.h"

constexpr int kMaximumVoterCount = 6;

enum Deviation {
  kNone,
  kElectionCountsUnconfirmed,
  kCommitCountsUnconfirmed,
  kReadCountsUnconfirmed,
  kMajorityOfOthersConfirms,
  kEarlierRoundConfirms,
  kConfirmationWithoutBound,
  kEndedProcessCountsAsConfirmed,
  kHalfOfVotersConfirmRead,  // The read rule of release 0.3.0.
  kResponseOmitsLastEntry,
  kOperatorConfirmsOldDisk,
};

struct Options {
  int voter_count = 3;
  Deviation deviation = kNone;
  bool has_memory_snapshot = false;  // Of the primary, in place of the old disk.
  int maximum_restart_count = 2;     // Includes the one with an old disk. One for each node.
};

enum Response : uint8_t { kNoResponse, kUnconfirmed, kConfirmed };

struct Voter {
  auto operator<=>(const Voter&) const = default;
  Response MakeResponse() const { return is_confirmed ? kConfirmed : kUnconfirmed; }

  uint8_t epoch = 1;
  bool has_write = false;
  bool is_confirmed = true;
  bool has_bound = false;  // Its vote is confirmed only for a candidate with the write.
  bool has_old_disk = false;
  bool is_candidate = false;
  uint8_t restart_number = 0;  // From 1, in the order of all restarts. Zero without a restart.
  bool has_delayed_acknowledgement = false;  // Of its ended process.

  // What the primary and the candidate have received from this voter.
  bool is_restart_known = false;
  bool needs_write = false;      // It was committed when the primary saw the restart.
  BitSet answered_restarts = 0;  // It has answered a round that followed these restart numbers.
  Response acknowledgement = kNoResponse;
  Response read_response = kNoResponse;
  Response vote = kNoResponse;
};

struct State {
  State GetCanonicalForm() const {
    State state = *this;
    const bool has_candidate = std::ranges::any_of(voters, &Voter::is_candidate);
    for (Voter& voter : state.voters) {
      if (has_later_primary || !has_candidate) voter.vote = kNoResponse;
      voter.is_candidate &= !has_later_primary;
      voter.has_old_disk &= !voter.is_confirmed;
      voter.needs_write &= !voter.is_confirmed;
      if (is_write_acknowledged || !HasInitialPrimary()) voter.acknowledgement = kNoResponse;
      for (const Voter& other : voters) {
        if (other.is_confirmed || !HasInitialPrimary() || voter_count % 2 == 0)
          voter.answered_restarts &= ~MakeBit(other.restart_number);
      }
      if (HasInitialPrimary()) continue;
      voter.read_response = kNoResponse;
      voter.has_delayed_acknowledgement = voter.is_restart_known = voter.needs_write = false;
    }
    std::ranges::sort(state.voters + 1, state.voters + voter_count);
    return state;
  }
  bool HasInitialPrimary() const { return voters[0].epoch == 1 && voters[0].restart_number == 0; }

  Voter voters[kMaximumVoterCount];
  uint8_t voter_count = 0;
  uint8_t restart_count = 0;
  bool has_forgotten = false;  // The old disk or the memory snapshot has been used.
  bool has_campaign = false;
  bool is_write_acknowledged = false;
  bool has_later_primary = false;
  bool later_primary_has_write = false;
};

struct Model : Options {
  State MakeInitialState() const {
    State state;
    state.voter_count = voter_count;
    state.voters[0].has_write = true;
    return state;
  }

  int CountResponses(const State& state, Response Voter::*field, Response minimum) const {
    return std::count_if(state.voters, state.voters + voter_count,
                         [&](const Voter& voter) { return voter.*field >= minimum; });
  }

  bool IsQuorum(const State& state, Response Voter::*field, Deviation plain_majority) const {
    const int majority_size = voter_count / 2 + 1;
    const int extra_count = deviation == plain_majority ? 0 : voter_count % 2;
    return CountResponses(state, field, kConfirmed) >= majority_size ||
           CountResponses(state, field, kUnconfirmed) >= majority_size + extra_count;
  }

  bool IsReadConfirmed(const State& state) const {
    if (state.voters[0].read_response == kNoResponse) return false;
    if (deviation == kHalfOfVotersConfirmRead)
      return 2 * CountResponses(state, &Voter::read_response, kUnconfirmed) >= voter_count;
    return IsQuorum(state, &Voter::read_response, kReadCountsUnconfirmed);
  }

  void ExpandState(const State& state, StateSearch<State>& search) const {
    search.CheckProperty(
        !state.is_write_acknowledged || !state.has_later_primary || state.later_primary_has_write,
        "lost_commit", "the primary of epoch 2 lacks the acknowledged write");
    search.CheckProperty(!IsReadConfirmed(state), "stale_read", "node 0 answers the read");
    for (int id = 0; id < voter_count; ++id) {
      RestartNode(state, search, id);
      if (voter_count <= 3) ConfirmByOperator(state, search, id);
      RunElection(state, search, id);
      if (!state.HasInitialPrimary()) continue;
      DeliverDelayedAcknowledgement(state, search, id);
      if (state.voters[id].epoch == 1) AnswerPrimary(state, search, id);
      if (voter_count % 2 == 1) ConfirmByPrimary(state, search, id);
    }
    if (!state.HasInitialPrimary()) return;
    if (state.voters[0].acknowledgement != kNoResponse &&
        IsQuorum(state, &Voter::acknowledgement, kCommitCountsUnconfirmed)) {
      State next = state;
      next.is_write_acknowledged = true;
      search.AddSuccessor(next, "node 0 commits the write");
    }
    if (has_memory_snapshot && !state.has_forgotten) {
      State next = state;
      next.has_forgotten = true;
      next.voters[0].has_write = false;
      for (Voter& voter : next.voters) voter.acknowledgement = voter.read_response = kNoResponse;
      search.AddSuccessor(next, "node 0 returns to a memory snapshot from before the write");
    }
  }

  void RestartNode(const State& state, StateSearch<State>& search, int id) const {
    if (state.restart_count == maximum_restart_count || state.voters[id].restart_number != 0)
      return;
    State next = state;
    Voter& voter = next.voters[id];
    voter.restart_number = ++next.restart_count;
    voter.is_confirmed = voter.is_candidate = false;
    voter.has_delayed_acknowledgement = voter.has_write;
    search.AddSuccessor(next, "node %d restarts", id);
    if (state.has_forgotten || has_memory_snapshot) return;
    next.has_forgotten = voter.has_old_disk = true;
    voter.epoch = 1;
    search.AddSuccessor(next, "node %d restarts with a disk from before epoch 2", id);
    voter.has_write = false;
    search.AddSuccessor(next, "node %d restarts with a disk from before the write", id);
  }

  void ConfirmByOperator(const State& state, StateSearch<State>& search, int id) const {
    if (state.voters[id].has_old_disk && deviation != kOperatorConfirmsOldDisk) return;
    State next = state;
    next.voters[id].is_confirmed = true;
    search.AddSuccessor(next, "the operator confirms node %d", id);
  }

  void ConfirmByPrimary(const State& state, StateSearch<State>& search, int id) const {
    const Voter& voter = state.voters[id];
    if (voter.is_confirmed || !voter.is_restart_known || voter.epoch != 1) return;
    int answer_count = 0;
    for (int other_id = 0; other_id < voter_count; ++other_id) {
      answer_count +=
          other_id != id && HasBit(state.voters[other_id].answered_restarts, voter.restart_number);
    }
    const int other_count = voter_count - 1;
    const int required_count =
        deviation == kMajorityOfOthersConfirms ? other_count / 2 + 1 : other_count;
    if (answer_count < required_count && deviation != kEarlierRoundConfirms) return;
    State next = state;
    next.voters[id].is_confirmed = true;
    next.voters[id].has_bound = voter.needs_write && deviation != kConfirmationWithoutBound;
    search.AddSuccessor(next, "node 0 confirms node %d", id);
  }

  void AnswerPrimary(const State& state, StateSearch<State>& search, int id) const {
    // The response would show the primary that it has forgotten an entry.
    if (state.voters[id].has_write && !state.voters[0].has_write &&
        deviation != kResponseOmitsLastEntry)
      return;
    State next = state;
    Voter& voter = next.voters[id];
    if (voter.restart_number != 0 && !voter.is_restart_known) {
      voter.is_restart_known = true;
      voter.acknowledgement = kNoResponse;
      voter.needs_write = state.is_write_acknowledged;
      return search.AddSuccessor(next, "node 0 sees the new process of node %d", id);
    }
    for (const Voter& other : state.voters) {
      if (other.is_restart_known) voter.answered_restarts |= MakeBit(other.restart_number);
    }
    search.AddSuccessor(next, "node %d answers a round", id);
    // The read arrives only in states in which it must never be answered.
    if (state.has_later_primary || (state.is_write_acknowledged && !state.voters[0].has_write)) {
      State answered = next;
      answered.voters[id].read_response = voter.MakeResponse();
      search.AddSuccessor(answered, "node %d answers the round or the probe of the read", id);
    }
    if (!state.voters[0].has_write) return;
    voter.has_write = true;
    voter.acknowledgement = voter.MakeResponse();
    search.AddSuccessor(next, "node %d acknowledges the write", id);
  }

  // An ended process answers no later round, so it does not count as confirmed.
  void DeliverDelayedAcknowledgement(const State& state, StateSearch<State>& search, int id) const {
    if (!state.voters[id].has_delayed_acknowledgement || !state.voters[id].is_restart_known) return;
    State next = state;
    Voter& voter = next.voters[id];
    voter.has_delayed_acknowledgement = voter.is_restart_known = false;
    voter.acknowledgement = deviation == kEndedProcessCountsAsConfirmed ? kConfirmed : kUnconfirmed;
    search.AddSuccessor(next, "node 0 receives an acknowledgement of the ended process of node %d",
                        id);
  }

  void RunElection(const State& state, StateSearch<State>& search, int id) const {
    State next = state;
    Voter& voter = next.voters[id];
    voter.is_candidate |= !state.has_campaign;
    next.has_campaign = true;
    const Voter* candidate = std::ranges::find(next.voters, true, &Voter::is_candidate);
    if (candidate == std::end(next.voters) || state.has_later_primary ||
        (voter.has_write && !candidate->has_write))
      return;
    voter.epoch = 2;
    voter.vote = voter.has_bound && !candidate->has_write ? kUnconfirmed : voter.MakeResponse();
    next.has_later_primary = IsQuorum(next, &Voter::vote, kElectionCountsUnconfirmed);
    next.later_primary_has_write = next.has_later_primary && candidate->has_write;
    search.AddSuccessor(next, "node %d votes for node %d%s", id,
                        static_cast<int>(candidate - next.voters),
                        next.has_later_primary ? ", which wins epoch 2" : "");
  }
};

int main(int argument_count, char** arguments) {
  const std::vector<Variant<Options>> variants = {
      {"safe/two_voters", kSafe, {2}},
      {"safe/three_voters", kSafe, {.voter_count = 3, .maximum_restart_count = 3}},
      {"safe/four_voters", kSafe, {.voter_count = 4, .maximum_restart_count = 3}},
      {"safe/five_voters", kSafe, {5}},
      {"safe/six_voters", kSafe, {6}},
      {"safe/memory_snapshot_among_four", kSafe, {4, kNone, true}},
      {"safe/memory_snapshot_among_six", kSafe, {6, kNone, true, 1}},
      {"weakened/memory_snapshot_among_three", "lost_commit", {3, kNone, true}},
      {"weakened/read_after_snapshot_among_three", "stale_read", {3, kNone, true}},
      {"weakened/half_of_voters_confirm_read", "stale_read", {4, kHalfOfVotersConfirmRead, true}},
      {"weakened/response_omits_last_entry", "stale_read", {4, kResponseOmitsLastEntry, true}},
      {"weakened/election_counts_unconfirmed", "lost_commit", {3, kElectionCountsUnconfirmed}},
      {"weakened/commit_counts_unconfirmed", "lost_commit", {3, kCommitCountsUnconfirmed}},
      {"weakened/read_counts_unconfirmed", "stale_read", {3, kReadCountsUnconfirmed}},
      {"weakened/majority_of_others_confirms", "lost_commit", {5, kMajorityOfOthersConfirms}},
      {"weakened/earlier_round_confirms", "lost_commit", {3, kEarlierRoundConfirms}},
      {"weakened/confirmation_without_bound", "lost_commit", {3, kConfirmationWithoutBound}},
      {"weakened/ended_process_is_confirmed", "lost_commit", {3, kEndedProcessCountsAsConfirmed}},
      {"weakened/operator_confirms_old_disk", "lost_commit", {3, kOperatorConfirmsOldDisk}},
  };
  return RunCommand<Model>(argument_count, arguments, variants);
}
