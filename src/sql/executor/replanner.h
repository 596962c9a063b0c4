#pragma once

#include <memory>

#include "sql/executor/execution.h"
#include "sql/planner/table_statistics.h"

namespace tallydb::sql {

// Decides whether an execution is abandoned for that of another plan. A statement starts with its
// cached plan, which follows rules. If that reads much before it has returned a row, taken a lock
// or had a side effect, the statement is planned by cost, and starts again with the same snapshot.
// A repeated query then starts with a LearnedPlan instead.
class Replanner final : private Execution::ReadCostObserver {
 public:
  explicit Replanner(Execution& execution) : execution_(execution) {}

  // Call before the execution opens its operators. `delays_rows` is true if its first rows are
  // withheld while IsUndecided. If this call or the execution fails, call TakeReplacement.
  // With `caller_estimates`, equal calls must read their rows in one order, so the plan follows
  // from those estimates and not from earlier executions.
  Status Start(bool delays_rows, StoredEstimates* caller_estimates);
  // As Start, for a plan that TakeReplacement has returned in place of `cached_plan`.
  void StartReplacement(const StatementPlan& cached_plan);
  // True while the execution can still be asked to stop.
  bool IsUndecided() const { return is_watching_ && CanRestart(); }
  // True if nothing outside the execution shows that it has run.
  bool CanRestart() const;
  // Call before the first row is returned.
  void PreventRestart() { has_returned_row_ = true; }
  // True if the execution has failed in favor of another plan.
  bool HasReplacement() const { return replacement_ != nullptr; }
  // Returns null without such a plan, and unless CanRestart.
  std::shared_ptr<const StatementPlan> TakeReplacement();
  // Call at the end of every execution that has called Start.
  void Finish();

 private:
  Status HandleReadCostLimit() override;
  CostInputs MakeCostInputs(TableStatistics& statistics) const;
  // Fails if it has set replacement_.
  Status SelectRepeatedPlan(StoredEstimates& caller_estimates);
  // Fails if it has set replacement_. Unless `has_read_much`, it keeps the rules for small tables.
  Status PlanByCost(bool has_read_much);
  // `best_plan` is the result of planning with `inputs`.
  void LearnPlan(CostInputs inputs, const StatementPlan& best_plan);
  void WatchReadCost(uint64_t limit);
  uint64_t GetOperationNumber() const;

  Execution& execution_;
  const StatementPlan* cached_plan_ = nullptr;
  std::shared_ptr<const StatementPlan> replacement_;
  uint64_t initial_operation_number_ = 0;
  bool is_watching_ = false;
  bool has_returned_row_ = false;
  bool can_plan_early_ = false;
  bool can_learn_ = false;
};

// Returns true if `error` can result from a condition on a row that another plan would not test.
bool IsRowDependentError(const Status& error);

}  // namespace tallydb::sql
