#include "sql/planner/lookup_drivers.h"

namespace tallydb::sql {
namespace {

bool IsFullTableScan(const PlanNode& node) {
  const AccessPath& access = node.access;
  return node.kind == PlanKind::kTableScan && !node.source->reads_latest &&
         access.index == nullptr && access.equalities.empty() &&
         access.lower_bound.value == nullptr && access.upper_bound.value == nullptr &&
         access.like_pattern == nullptr;
}

// Returns the plan that `node` opens for each row of its first input, or null.
PlanNode* FindRepeatedPlan(const StatementPlan& plan, const PlanNode& node) {
  if (node.kind == PlanKind::kJoin) return node.inputs[1];
  if (node.kind != PlanKind::kFilter || node.conditions.size() != 1) return nullptr;
  const Expression* condition = node.conditions[0];
  if (condition->kind == ExpressionKind::kNot) condition = condition->arguments[0];
  if (condition->kind != ExpressionKind::kExistsSubquery) return nullptr;
  return plan.query_plans[condition->subquery->index];
}

void AssignDrivingTable(PlanNode* repeated_plan, const Table& table) {
  PlanNode* node = repeated_plan;
  while (node != nullptr && (node->kind == PlanKind::kFilter || node->kind == PlanKind::kProject)) {
    node = node->inputs[0];
  }
  // With outer slots, the hash table may have to be built again for each row.
  if (node != nullptr && node->kind == PlanKind::kHashLookup && node->outer_slots.empty()) {
    node->driving_table = &table;
  }
}

}  // namespace

void AssignDrivingTables(StatementPlan& plan) {
  if (plan.statement.root == nullptr) return;
  bool is_read_to_end = true;
  for (const PlanNode* node = &plan.GetPlan(*plan.statement.root); !node->inputs.empty();
       node = node->inputs[0]) {
    if (node->kind == PlanKind::kLimit) is_read_to_end = false;
    if (node->kind == PlanKind::kAggregate || node->kind == PlanKind::kSort) is_read_to_end = true;
    if (is_read_to_end && IsFullTableScan(*node->inputs[0])) {
      AssignDrivingTable(FindRepeatedPlan(plan, *node), *node->inputs[0]->source->table);
    }
  }
}

}  // namespace tallydb::sql
