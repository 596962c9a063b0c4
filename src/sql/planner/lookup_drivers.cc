#include "sql/planner/lookup_drivers.h"

namespace tallydb::sql {
namespace {

bool IsFullTableScan(const PlanNode& node) {
  if (!node.Is<TableScanPlan>()) return false;
  const AccessPath& access = node.As<TableScanPlan>().access;
  return !node.As<TableScanPlan>().source->reads_latest && access.index == nullptr &&
         access.equalities.empty() && access.lower_bound.value == nullptr &&
         access.upper_bound.value == nullptr && access.like_pattern == nullptr;
}

// Returns the plan that `node` opens for each row of its first input, or null.
PlanNode* FindRepeatedPlan(const StatementPlan& plan, const PlanNode& node) {
  if (node.Is<JoinPlan>()) return node.inputs[1];
  const ExpressionList conditions = node.GetFilterConditions();
  if (conditions.size() != 1) return nullptr;
  const Expression* condition = conditions[0];
  if (condition->kind == ExpressionKind::kNot) condition = condition->arguments[0];
  if (condition->kind != ExpressionKind::kExistsSubquery) return nullptr;
  return plan.query_plans[condition->subquery->index];
}

void AssignDrivingTable(PlanNode* repeated_plan, const Table& table) {
  PlanNode* node = repeated_plan;
  while (node != nullptr && (node->Is<FilterPlan>() || node->Is<ProjectPlan>())) {
    node = node->inputs[0];
  }
  // With outer slots, the hash table may have to be built again for each row.
  if (node != nullptr && node->Is<HashLookupPlan>() &&
      node->As<HashLookupPlan>().outer_slots.empty()) {
    node->As<HashLookupPlan>().driving_table = &table;
  }
}

}  // namespace

void AssignDrivingTables(StatementPlan& plan) {
  if (plan.statement.root == nullptr) return;
  bool is_read_to_end = true;
  for (const PlanNode* node = &plan.GetPlan(*plan.statement.root); !node->inputs.empty();
       node = node->inputs[0]) {
    if (node->Is<LimitPlan>()) is_read_to_end = false;
    if (node->Is<SortPlan>()) is_read_to_end = true;
    if (node->Is<AggregatePlan>() && !node->As<AggregatePlan>().is_streamed) is_read_to_end = true;
    if (is_read_to_end && IsFullTableScan(*node->inputs[0])) {
      AssignDrivingTable(FindRepeatedPlan(plan, *node),
                         *node->inputs[0]->As<TableScanPlan>().source->table);
    }
  }
}

}  // namespace tallydb::sql
