// The rule by which `fleet reconcile` excludes an expired commit before it rolls a payment back.
//
// Group 0 holds a prepared branch, and group 1 can commit the other branch and delete its outcome.
// Other groups do not affect the rule for this pair. Each step is one committed log entry. A
// command can stop after any step, and its topology can omit either group.

#include <algorithm>
#include <array>

#include "state_search.h"

namespace {

constexpr int kPointCount = 2;
constexpr uint8_t kMaximumUptime = 4;
constexpr uint8_t kRetention = 1;

enum class Weakening : uint8_t {
  kNone,
  kConfirmationBeforeAllStarts,
  kRepeatedStart,
  kPrepareBeforeConfirmation,
  kPointIdsAreIgnored,
  kOutcomeExpiresBeforeStart,
  kSweepRereadsUptime,
  kSweepSurvivesFailover,
  kFailoverIgnoresStartUptime,
  kDeletionIsNotRecorded,
};

enum class RowState : uint8_t { kAbsent, kStored, kDeleted };
enum class SweepStep : uint8_t { kIdle, kStarts, kOutcomes };

struct Row {
  RowState state = RowState::kAbsent;
  uint8_t uptime = 0;
};

struct Point {
  bool omits_committing_group = false;
  bool is_start_acknowledged = false;
  bool is_confirmed = false;  // In the preparing group.
  bool precedes_prepare = false;
};

struct CommittingGroup {
  std::array<Row, kPointCount> starts;
  Row commit;
  uint8_t stored_uptime = 0;
};

struct State {
  State GetCanonicalForm() const { return *this; }

  std::array<Point, kPointCount> points;
  bool is_prepared = false;
  CommittingGroup group;
  CommittingGroup backup;  // An earlier state, to which a restore or a forced failover returns.
  // The next three fields are the volatile state of the committing group's primary.
  uint8_t uptime = 0;
  SweepStep sweep_step = SweepStep::kIdle;
  uint8_t sweep_uptime = 0;
};

struct Model {
  static State MakeInitialState() { return {}; }

  void ExpandState(const State& state, StateSearch<State>& search) const {
    CheckReconciliation(state, search);
    const auto add_step = [&](bool is_enabled, const char* text, const auto& change) {
      if (!is_enabled) return;
      State next = state;
      change(next);
      search.AddSuccessor(next, "%s", text);
    };
    add_step(true, "group 0 prepares", [](State& next) { next.is_prepared = true; });
    add_step(state.is_prepared && state.group.commit.state == RowState::kAbsent, "group 1 commits",
             [](State& next) {
               next.group.commit = {RowState::kStored, next.uptime};
             });
    for (int index = 0; index < kPointCount; ++index) ExpandPoint(state, index, add_step);
    ExpandUptime(state, add_step);
    ExpandSweep(state, add_step);
  }

  void ExpandPoint(const State& state, int index, const auto& add_step) const {
    const Point& point = state.points[index];
    add_step(!point.is_start_acknowledged, "a command's topology omits group 1",
             [&](State& next) { next.points[index].omits_committing_group = true; });
    add_step(!point.omits_committing_group &&
                 (!point.is_start_acknowledged || weakening == Weakening::kRepeatedStart),
             "group 1 logs the start of a point", [&](State& next) {
               next.group.starts[index] = {RowState::kStored, next.uptime};
               next.points[index].is_start_acknowledged = true;
             });
    add_step(!point.is_confirmed && (point.is_start_acknowledged || point.omits_committing_group ||
                                     weakening == Weakening::kConfirmationBeforeAllStarts),
             "group 0 logs the confirmation of a point", [&](State& next) {
               next.points[index].is_confirmed = true;
               next.points[index].precedes_prepare = !next.is_prepared;
             });
  }

  void ExpandUptime(const State& state, const auto& add_step) const {
    add_step(state.uptime < kMaximumUptime, "the uptime advances",
             [](State& next) { ++next.uptime; });
    add_step(true, "group 1 stores its uptime",
             [](State& next) { next.group.stored_uptime = next.uptime; });
    add_step(true, "group 1 fails over", [&](State& next) { StartPrimary(next); });
    add_step(true, "group 1 is backed up", [](State& next) { next.backup = next.group; });
    add_step(true, "group 1 returns to its backup", [&](State& next) {
      next.group = next.backup;
      StartPrimary(next);
    });
  }

  void StartPrimary(State& state) const {
    state.uptime = state.group.stored_uptime;
    for (const Row& start : state.group.starts) {
      if (start.state == RowState::kStored && weakening != Weakening::kFailoverIgnoresStartUptime)
        state.uptime = std::max(state.uptime, start.uptime);
    }
    if (weakening != Weakening::kSweepSurvivesFailover) EndSweep(state);
  }

  static void EndSweep(State& state) {
    state.sweep_step = SweepStep::kIdle;
    state.sweep_uptime = 0;
  }

  void ExpandSweep(const State& state, const auto& add_step) const {
    const auto expire_row = [&](Row& row) {
      const int uptime =
          weakening == Weakening::kSweepRereadsUptime ? state.uptime : state.sweep_uptime;
      if (row.state == RowState::kStored && uptime - row.uptime > kRetention)
        row = {RowState::kDeleted};
    };
    add_step(state.sweep_step == SweepStep::kIdle, "a sweep reads the uptime", [&](State& next) {
      next.sweep_step = weakening == Weakening::kOutcomeExpiresBeforeStart ? SweepStep::kOutcomes
                                                                           : SweepStep::kStarts;
      next.sweep_uptime = next.uptime;
    });
    add_step(state.sweep_step == SweepStep::kStarts, "the sweep deletes expired starts",
             [&](State& next) {
               for (Row& start : next.group.starts) expire_row(start);
               next.sweep_step = SweepStep::kOutcomes;
             });
    add_step(state.sweep_step == SweepStep::kOutcomes, "the sweep deletes expired outcomes",
             [&](State& next) {
               expire_row(next.group.commit);
               EndSweep(next);
             });
  }

  void CheckReconciliation(const State& state, StateSearch<State>& search) const {
    if (state.group.commit.state != RowState::kDeleted) return;
    bool is_rolled_back = weakening == Weakening::kDeletionIsNotRecorded;
    for (int index = 0; index < kPointCount; ++index) {
      const Point& point = state.points[index];
      if (!(weakening == Weakening::kPrepareBeforeConfirmation ? point.is_confirmed
                                                               : point.precedes_prepare))
        continue;
      for (int start_index = 0; start_index < kPointCount; ++start_index) {
        is_rolled_back |= state.group.starts[start_index].state == RowState::kStored &&
                          (start_index == index || weakening == Weakening::kPointIdsAreIgnored);
      }
    }
    search.CheckProperty(!is_rolled_back, "half_applied_payment",
                         "the reconciliation rolls back the branch of group 0");
  }

  Weakening weakening;
};

}  // namespace

int main(int argument_count, char** arguments) {
  using enum Weakening;
  constexpr std::string_view kHalfApplied = "half_applied_payment";
  const std::vector<Variant<Weakening>> variants = {
      {"safe/two_points", kSafe, kNone},
      {"weakened/confirmation_before_all_starts", kHalfApplied, kConfirmationBeforeAllStarts},
      {"weakened/repeated_start", kHalfApplied, kRepeatedStart},
      {"weakened/prepare_before_confirmation", kHalfApplied, kPrepareBeforeConfirmation},
      {"weakened/point_ids_are_ignored", kHalfApplied, kPointIdsAreIgnored},
      {"weakened/outcome_expires_before_start", kHalfApplied, kOutcomeExpiresBeforeStart},
      {"weakened/sweep_rereads_uptime", kHalfApplied, kSweepRereadsUptime},
      {"weakened/sweep_survives_failover", kHalfApplied, kSweepSurvivesFailover},
      {"weakened/failover_ignores_start_uptime", kHalfApplied, kFailoverIgnoresStartUptime},
      {"weakened/deletion_is_not_recorded", kHalfApplied, kDeletionIsNotRecorded},
  };
  return RunCommand<Model>(argument_count, arguments, variants);
}
