#include "sql/executor/replanner.h"

#include <algorithm>

#include "base/test_thresholds.h"
#include "sql/analyzer/properties.h"
#include "sql/executor/probed_statistics.h"
#include "sql/planner/estimator.h"

namespace tallydb::sql {
namespace {

// More than the cost of planning with statistics, and than that of 100 rows of a secondary index.
const uint64_t kUnplannedReadCost = SelectThreshold(2400, 60);

// After a restart, this many executions plan at once. That costs about as much as another restart.
constexpr int64_t kPlanningCountAfterRestart = 16;
// A learned plan is more likely to be right, so both of these are this many times as large for it.
constexpr int kLearnedPlanFactor = 10;

struct PlanShape {
  std::string text;
  std::vector<const HashLookupPlan*> lookups;
};

// Describes the work of `node`, except for conditions, which the binding of parameters simplifies.
void AppendPlanShape(const PlanNode& node, PlanShape& shape) {
  if (node.Is<FilterPlan>()) return AppendPlanShape(*node.inputs[0], shape);
  shape.text += fmt::format("({} ", node.payload.index());
  shape.text += VisitPayload(
      node,
      [](const TableScanPlan& scan) {
        const AccessPath& path = scan.access;
        return fmt::format("{} {} {} {} {} {}", scan.source->columns.begin,
                           ToInteger(path.GetKeyspace(*scan.source->table)), path.equalities.size(),
                           path.lower_bound.value != nullptr, path.upper_bound.value != nullptr,
                           path.is_backward);
      },
      [](const AggregatePlan& aggregate) { return fmt::to_string(aggregate.is_input_sorted); },
      [](const auto&) { return std::string(); });
  if (node.Is<HashLookupPlan>()) shape.lookups.push_back(&node.As<HashLookupPlan>());
  for (const PlanNode* input : node.inputs) AppendPlanShape(*input, shape);
  shape.text += ')';
}

// It is an interrupt, so that no operator defers or discards it.
Status MakeReplacementError() {
  return {StatusCode::kQueryCanceled, "the execution has been replaced by that of another plan"};
}

PlanShape DescribePlanShape(const StatementPlan& plan) {
  PlanShape shape;
  for (const PlanNode* root : plan.query_plans) {
    if (root != nullptr) AppendPlanShape(*root, shape);
  }
  return shape;
}

// Returns true if `plan` has one scan, and neither rejects nor sorts its rows.
bool ReadsOnlyResultRows(const StatementPlan& plan) {
  return std::ranges::count_if(plan.nodes, &PlanNode::Is<TableScanPlan>) == 1 &&
         std::ranges::all_of(plan.nodes, [](const PlanNode& node) {
           return node.Is<TableScanPlan>() || node.Is<ProjectPlan>() || node.Is<LimitPlan>() ||
                  (node.Is<ValuesPlan>() && node.As<ValuesPlan>().source == nullptr);
         });
}

bool ContainsParameter(const Expression* expression) {
  return expression->kind == ExpressionKind::kParameter ||
         std::ranges::any_of(expression->arguments, ContainsParameter);
}

// Returns true if parameters alone decide `expression`.
bool IsBoundValue(const Expression* expression) {
  return ContainsParameter(expression) && CanEvaluateBeforeExecution(expression);
}

// Returns true if `expression` reads a column of `source` that can select a key range or partition.
bool ReadsKeyColumn(const Expression& expression, const Source& source) {
  const Table& table = *source.table;
  bool reads_key_column = false;
  VisitSlots(expression, [&](SlotIndex slot) {
    const int column_index = slot - source.columns.begin;
    const auto has_column = [&](const Index& index) { return index.HasColumn(column_index); };
    reads_key_column |= source.columns.Contains(slot) &&
                        (std::ranges::any_of(table.indexes, has_column) ||
                         (table.primary_key && has_column(*table.primary_key)) ||
                         (table.IsPartitioned() && column_index == table.partition_column_index));
  });
  return reads_key_column;
}

// Returns true for a condition such as `$1 IS NULL OR column = $1`.
bool HasBoundBranch(const Expression* expression) {
  const ExpressionKind kind = expression->kind;
  const bool has_branches = kind == ExpressionKind::kOr || kind == ExpressionKind::kCase ||
                            kind == ExpressionKind::kCoalesce || kind == ExpressionKind::kLet;
  return (has_branches && std::ranges::any_of(expression->arguments, IsBoundValue)) ||
         std::ranges::any_of(expression->arguments, HasBoundBranch);
}

// Returns false if only one key range can serve `plan`, for any parameter values.
bool CanGainFromEstimates(const StatementPlan& plan) {
  const auto has_alternative = [&](const PlanNode& node) {
    if (node.Is<AggregatePlan>()) return !node.As<AggregatePlan>().group_keys.empty();
    if (!node.Is<FilterPlan>()) return node.Is<JoinPlan>();
    const auto* scan = std::get_if<TableScanPlan>(&node.inputs[0]->payload);
    return std::ranges::any_of(node.As<FilterPlan>().conditions, [&](const Expression* condition) {
      return IsBoundValue(condition) ||
             (scan != nullptr && HasBoundBranch(condition) &&
              ReadsKeyColumn(*condition, *scan->source)) ||
             (plan.statement.description.prefers_constants && ContainsParameter(condition));
    });
  };
  const auto is_correlated = [](const Query& query) {
    return query.from != nullptr && !query.outer_slots.empty();
  };
  return plan.has_guessed || std::ranges::any_of(plan.nodes, has_alternative) ||
         std::ranges::any_of(plan.statement.queries, is_correlated);
}

// Returns true if the free memory can change the order of the rows of `node`.
bool CanReorderRows(const PlanNode& node) {
  return node.Is<JoinPlan>() || node.Is<FullJoinPlan>() || node.Is<HashLookupPlan>() ||
         (node.Is<AggregatePlan>() && !node.As<AggregatePlan>().group_keys.empty());
}

// Returns an upper estimate of the rows that one run of `node` reads from one table.
double EstimateReadRowCount(const PlanNode& node, Estimator& estimator) {
  if (node.Is<TableScanPlan>()) {
    const TableScanPlan& scan = node.As<TableScanPlan>();
    if (scan.source->reads_latest || (scan.access.is_point && !scan.access.HasArray())) return 1;
    return std::max(1.0, estimator.EstimateNodeRowCount(node));
  }
  if (node.Is<HashLookupPlan>()) return EstimateReadRowCount(*node.inputs.back(), estimator);
  double row_count = 1;
  for (const PlanNode* input : node.inputs) row_count *= EstimateReadRowCount(*input, estimator);
  return row_count;
}

// Returns true if the execution of `plan` costs less than planning by cost would.
bool ReadsFewRows(const StatementPlan& plan, const CostInputs& inputs) {
  Estimator estimator(plan.statement, inputs);
  double row_count = 1;
  for (const PlanNode* root : plan.query_plans) {
    if (root != nullptr) row_count *= EstimateReadRowCount(*root, estimator);
  }
  return row_count < static_cast<double>(SelectThreshold<size_t>(TableStatistics::kProbeSize, 3));
}

}  // namespace

uint64_t Replanner::GetOperationNumber() const {
  return execution_.GetStatement().GetConnection().GetTransaction().GetOperationNumber();
}

bool Replanner::CanRestart() const {
  return !has_returned_row_ && !execution_.GetEvaluator().HasSideEffects() &&
         GetOperationNumber() == initial_operation_number_;
}

void Replanner::WatchReadCost(uint64_t limit) {
  is_watching_ = true;
  execution_.SetReadCostLimit(limit, *this);
}

void Replanner::StartReplacement(const StatementPlan& cached_plan) {
  cached_plan_ = &cached_plan;
  initial_operation_number_ = GetOperationNumber();
  is_watching_ = has_returned_row_ = can_plan_early_ = can_learn_ = false;
  if (execution_.GetPlan().is_learned)
    WatchReadCost(
        std::max<int64_t>(kUnplannedReadCost, execution_.GetPlan().unverified_read_budget));
}

Status Replanner::Start(bool delays_rows, StoredEstimates* caller_estimates) {
  const StatementPlan& plan = execution_.GetPlan();
  StartReplacement(plan);
  if (!CanRestart()) return {};  // The check of a literal has called a volatile function.
  if (caller_estimates != nullptr && !plan.is_explain) return SelectRepeatedPlan(*caller_estimates);
  // Otherwise the first row or lock could come too early for a restart.
  const bool can_restart_late =
      delays_rows && CanInline(*plan.statement.root) && !plan.has_modification;
  can_plan_early_ = plan.has_guessed && !can_restart_late;
  can_learn_ = can_restart_late && !plan.is_explain &&
               execution_.GetStatement().GetIsolationLevel() != IsolationLevel::kSerializable;
  if (can_learn_ && plan.has_planned_early) replacement_ = plan.learned_plan.Get();
  if (HasReplacement()) return MakeReplacementError();
  if (plan.is_explain || (can_plan_early_ && !plan.has_planned_early) ||
      plan.early_planning_count > 0) {
    plan.has_planned_early = true;
    --plan.early_planning_count;
    return PlanByCost(/*has_read_much=*/false);
  }
  WatchReadCost(kUnplannedReadCost);
  return {};
}

// It does not watch the cost of the execution, which concurrent commits can change between the
// equal calls of a VOLATILE function.
Status Replanner::SelectRepeatedPlan(StoredEstimates& caller_estimates) {
  const StatementPlan& plan = execution_.GetPlan();
  if (ReadsOnlyResultRows(plan)) return {};
  ProbedStatistics statistics(execution_.GetStatement(), plan.catalog, &caller_estimates);
  CostInputs inputs = MakeCostInputs(statistics);
  inputs.is_repeated = true;
  if (CanGainFromEstimates(plan) && !ReadsFewRows(plan, inputs)) {
    // A bound parameter can fail in a branch that the execution would never reach.
    if (auto new_plan = plan.plan_by_cost(inputs); new_plan.IsOk())
      replacement_ = *std::move(new_plan);
  }
  if (!statistics.GetStatus().IsOk()) {
    replacement_ = nullptr;
    return statistics.GetStatus();
  }
  if (!HasReplacement() && std::ranges::any_of(plan.nodes, CanReorderRows)) {
    replacement_ = plan.repeated_plan.Get();
    if (!HasReplacement()) {
      inputs.keeps_rules = true;
      ASSIGN_OR_RETURN(replacement_, plan.plan_by_cost(inputs));
      plan.repeated_plan.Set(replacement_);
    }
  }
  return HasReplacement() ? MakeReplacementError() : MakeOkStatus();
}

CostInputs Replanner::MakeCostInputs(TableStatistics& statistics) const {
  Evaluator& evaluator = execution_.GetEvaluator();
  return {.statistics = statistics,
          .context = evaluator.GetContext(),
          .parameters = evaluator.GetParameters(),
          .is_serializable =
              execution_.GetStatement().GetIsolationLevel() == IsolationLevel::kSerializable,
          .hash_table_limit_bytes =
              MemoryReservation::GetLimitBytes(*execution_.GetEnvironment().memory_budget)};
}

void Replanner::LearnPlan(CostInputs inputs, const StatementPlan& best_plan) {
  const std::string shape = DescribePlanShape(best_plan).text;
  inputs.is_generic = true;
  auto plan = cached_plan_->plan_by_cost(inputs);
  if (plan.IsOk() && DescribePlanShape(**plan).text == shape) {
    cached_plan_->learned_plan.Set(*std::move(plan));
  } else if (shape != DescribePlanShape(*cached_plan_).text) {
    cached_plan_->early_planning_count = kPlanningCountAfterRestart;
  }
}

// The next executions spend about as much on planning as this one has on reads.
void Replanner::Finish() {
  const auto count = static_cast<int64_t>(execution_.GetReadCost() / kUnplannedReadCost);
  if (count > 0 && execution_.GetPlan().is_learned)
    execution_.GetPlan().unverified_read_budget -= static_cast<int64_t>(execution_.GetReadCost());
  if (std::exchange(can_plan_early_, false) && count > 0)
    execution_.GetPlan().early_planning_count = count;
}

std::shared_ptr<const StatementPlan> Replanner::TakeReplacement() {
  std::shared_ptr<const StatementPlan> plan = std::move(replacement_);
  return plan != nullptr && CanRestart() ? plan : nullptr;
}

Status Replanner::HandleReadCostLimit() {
  is_watching_ = false;
  return CanRestart() ? PlanByCost(/*has_read_much=*/true) : MakeOkStatus();
}

Status Replanner::PlanByCost(bool has_read_much) {
  const StatementPlan& plan = execution_.GetPlan();
  ProbedStatistics statistics(execution_.GetStatement(), plan.catalog);
  const auto scans_large_table = [&](const PlanNode& node) {
    return node.Is<TableScanPlan>() && !node.As<TableScanPlan>().source->reads_latest &&
           !statistics.IsSmall(*node.As<TableScanPlan>().source->table);
  };
  const bool keeps_rules = !has_read_much && !(plan.has_range_scan &&
                                               std::ranges::any_of(plan.nodes, scans_large_table));
  if (keeps_rules && !plan.explains_estimates) return statistics.GetStatus();
  CostInputs inputs = MakeCostInputs(statistics);
  inputs.keeps_rules = keeps_rules;
  auto new_plan = cached_plan_->plan_by_cost(inputs);
  if (new_plan.IsOk() && can_learn_ && !has_read_much && plan.early_planning_count <= 0)
    LearnPlan(inputs, **new_plan);
  RETURN_IF_ERROR(statistics.GetStatus());
  // A bound parameter can fail in a branch that the execution would never reach.
  if (!new_plan.IsOk()) return {};
  if (has_read_much) {
    const PlanShape shape = DescribePlanShape(plan);
    const PlanShape new_shape = DescribePlanShape(**new_plan);
    if (shape.text == new_shape.text) {
      for (size_t index = 0; index < shape.lookups.size(); ++index) {
        execution_.SetLookupEstimate(*shape.lookups[index], new_shape.lookups[index]->estimate);
      }
      if (can_learn_) plan.early_planning_count = 1;
      if (plan.is_learned) plan.unverified_read_budget = kLearnedPlanFactor * kUnplannedReadCost;
      return {};
    }
    cached_plan_->learned_plan.Set(nullptr);
    const int64_t planning_count =
        kPlanningCountAfterRestart * (plan.is_learned ? kLearnedPlanFactor : 1);
    cached_plan_->early_planning_count = can_learn_ ? 1 : planning_count;
    can_plan_early_ = false;
  }
  replacement_ = *std::move(new_plan);
  return MakeReplacementError();
}

bool IsRowDependentError(const Status& error) {
  const std::string state = FormatSqlState(error.GetCode());
  return state.starts_with("22") || state.starts_with("P0") ||
         error.GetCode() == StatusCode::kCardinalityViolation;
}

}  // namespace tallydb::sql
