// A restore point of several replica groups, and the reconciliation after a restore to it.
//
// Each group is a log with a committed prefix. A failover keeps any longer prefix, and ends the
// hold. Payments do not interact, so one payment with a branch in every group covers any number of
// them.

#include <algorithm>
#include <array>

#include "state_search.h"

namespace {

constexpr int kGroupCount = 3;
constexpr BitSet kAllGroups = (1 << kGroupCount) - 1;

enum class Weakening : uint8_t {
  kNone,
  kNoHold,
  kMarkerBeforeAllHolds,
  kMarkerIgnoresExpiry,
  kMarkerIgnoresFailover,
  kValidityAfterOneMarker,
  kCommitBeforeAllPrepares,
  kCoordinatorLogIsReplayed,
};

enum class Entry : uint8_t { kNone, kPrepare, kCommit, kRollback, kMarker };
enum class Hold : uint8_t { kNotRequested, kActive, kExpired, kLostInFailover, kReleased };

struct Group {
  bool HasEntry(Entry entry, int end_index) const {
    return std::count(log.begin(), log.begin() + end_index, entry) > 0;
  }
  bool HasSequenced(Entry entry) const { return HasEntry(entry, entry_count); }
  bool HasCommitted(Entry entry) const { return HasEntry(entry, committed_count); }
  bool HasRestored(Entry entry) const {
    return HasEntry(entry, static_cast<int>(std::ranges::find(log, Entry::kMarker) - log.begin()));
  }
  void AppendEntry(Entry entry) { log.at(entry_count++) = entry; }

  std::array<Entry, 3> log{};
  uint8_t entry_count = 0;
  uint8_t committed_count = 0;
  Hold hold = Hold::kNotRequested;
  bool is_commit_past_gate = false;  // And not sequenced yet.
  bool is_marker_valid = false;
};

struct State {
  State GetCanonicalForm() const { return *this; }

  std::array<Group, kGroupCount> groups;
  Entry decision = Entry::kNone;  // In the coordinator's log.
  BitSet acknowledged_holds = 0;
  BitSet acknowledged_markers = 0;
  bool was_acknowledged_before_point = false;
};

struct Model {
  static State MakeInitialState() { return {}; }

  void ExpandState(const State& state, StateSearch<State>& search) const {
    CheckRestore(state, search);
    ExpandCoordinator(state, search);
    for (int index = 0; index < kGroupCount; ++index) {
      const auto add_step = [&](bool is_enabled, const char* format, const auto& change) {
        if (!is_enabled) return;
        State next = state;
        change(next, next.groups[index]);
        search.AddSuccessor(next, format, index);
      };
      ExpandBranch(state, state.groups[index], add_step);
      ExpandReplication(state.groups[index], add_step);
      ExpandRestorePoint(state, index, add_step);
    }
  }

  void ExpandCoordinator(const State& state, StateSearch<State>& search) const {
    if (state.decision != Entry::kNone) return;
    State next = state;
    next.decision = Entry::kRollback;
    search.AddSuccessor(next, "the coordinator decides to roll back");
    next.decision = Entry::kCommit;
    if (weakening == Weakening::kCommitBeforeAllPrepares ||
        std::ranges::all_of(state.groups,
                            [](const Group& group) { return group.HasCommitted(Entry::kPrepare); }))
      search.AddSuccessor(next, "the coordinator decides to commit");
  }

  void ExpandBranch(const State& state, const Group& group, const auto& add_step) const {
    const bool is_decided =
        group.HasSequenced(Entry::kCommit) || group.HasSequenced(Entry::kRollback);
    add_step(!is_decided && !group.HasSequenced(Entry::kPrepare), "group %d sequences the prepare",
             [](State&, Group& next) { next.AppendEntry(Entry::kPrepare); });
    add_step(!is_decided && state.decision == Entry::kRollback, "group %d sequences the rollback",
             [](State&, Group& next) { next.AppendEntry(Entry::kRollback); });
    add_step(!is_decided && state.decision == Entry::kCommit &&
                 group.HasCommitted(Entry::kPrepare) &&
                 (group.hold != Hold::kActive || weakening == Weakening::kNoHold),
             "the commit passes the gate of group %d",
             [](State&, Group& next) { next.is_commit_past_gate = true; });
    add_step(group.is_commit_past_gate, "group %d sequences the commit", [](State&, Group& next) {
      next.is_commit_past_gate = false;
      next.AppendEntry(Entry::kCommit);
    });
  }

  static void ExpandReplication(const Group& group, const auto& add_step) {
    add_step(group.committed_count < group.entry_count, "group %d replicates an entry",
             [](State&, Group& next) { ++next.committed_count; });
    for (uint8_t count = group.committed_count; count <= group.entry_count; ++count) {
      add_step(true, "group %d fails over", [&](State&, Group& next) {
        std::fill(next.log.begin() + count, next.log.end(), Entry::kNone);
        next.entry_count = next.committed_count = count;
        next.is_commit_past_gate = false;
        if (next.hold == Hold::kActive) next.hold = Hold::kLostInFailover;
      });
    }
  }

  void ExpandRestorePoint(const State& state, int index, const auto& add_step) const {
    const Group& group = state.groups[index];
    const bool is_first_request =
        std::ranges::count(state.groups, Hold::kNotRequested, &Group::hold) == kGroupCount;
    add_step(group.hold == Hold::kNotRequested, "group %d begins its hold",
             [&](State& fleet, Group& next) {
               next.hold = Hold::kActive;
               for (const Group& other : state.groups)
                 fleet.was_acknowledged_before_point |=
                     is_first_request && other.HasCommitted(Entry::kCommit);
             });
    add_step(group.hold != Hold::kNotRequested, "group %d acknowledges its hold",
             [&](State& fleet, Group&) { fleet.acknowledged_holds |= MakeBit(index); });
    // At any moment, which covers every clock.
    add_step(group.hold == Hold::kActive, "the hold of group %d expires",
             [](State&, Group& next) { next.hold = Hold::kExpired; });
    const BitSet required_holds =
        weakening == Weakening::kMarkerBeforeAllHolds ? MakeBit(index) : kAllGroups;
    add_step(group.hold != Hold::kReleased && IsSubset(required_holds, state.acknowledged_holds),
             "group %d sequences its marker", [&](State&, Group& next) {
               next.AppendEntry(Entry::kMarker);
               next.is_marker_valid =
                   next.hold == Hold::kActive ||
                   weakening == (next.hold == Hold::kExpired ? Weakening::kMarkerIgnoresExpiry
                                                             : Weakening::kMarkerIgnoresFailover);
               next.hold = Hold::kReleased;
             });
    add_step(group.is_marker_valid && group.HasCommitted(Entry::kMarker),
             "group %d acknowledges its marker",
             [&](State& fleet, Group&) { fleet.acknowledged_markers |= MakeBit(index); });
  }

  void CheckRestore(const State& state, StateSearch<State>& search) const {
    const auto count_restored = [&](Entry entry) {
      return std::ranges::count_if(state.groups,
                                   [&](const Group& group) { return group.HasRestored(entry); });
    };
    const bool is_valid = weakening == Weakening::kValidityAfterOneMarker
                              ? state.acknowledged_markers != 0
                              : state.acknowledged_markers == kAllGroups;
    if (!is_valid || !std::ranges::all_of(state.groups, [](const Group& group) {
          return group.HasCommitted(Entry::kMarker);
        }))
      return;
    const bool is_committed =
        count_restored(Entry::kCommit) > 0 ||
        (weakening == Weakening::kCoordinatorLogIsReplayed && state.decision == Entry::kCommit);
    const auto applied_count = is_committed ? count_restored(Entry::kPrepare) : 0;
    search.CheckProperty(applied_count == 0 || applied_count == kGroupCount, "half_applied_payment",
                         "after the restore and the reconciliation, %ld groups have the payment",
                         applied_count);
    search.CheckProperty(applied_count > 0 || !state.was_acknowledged_before_point, "lost_payment",
                         "the restore omits a payment that preceded the point");
  }

  Weakening weakening;
};

}  // namespace

int main(int argument_count, char** arguments) {
  using enum Weakening;
  constexpr std::string_view kHalfApplied = "half_applied_payment";
  const std::vector<Variant<Weakening>> variants = {
      {"safe/three_groups", kSafe, kNone},
      {"weakened/no_hold", kHalfApplied, kNoHold},
      {"weakened/marker_before_all_holds", kHalfApplied, kMarkerBeforeAllHolds},
      {"weakened/marker_ignores_expiry", kHalfApplied, kMarkerIgnoresExpiry},
      {"weakened/marker_ignores_failover", kHalfApplied, kMarkerIgnoresFailover},
      {"weakened/validity_after_one_marker", kHalfApplied, kValidityAfterOneMarker},
      {"weakened/commit_before_all_prepares", kHalfApplied, kCommitBeforeAllPrepares},
      {"weakened/coordinator_log_is_replayed", kHalfApplied, kCoordinatorLogIsReplayed},
  };
  return RunCommand<Model>(argument_count, arguments, variants);
}
