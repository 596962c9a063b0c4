#include "sql/planner/plan.h"

namespace tallydb::sql {

void VisitNodeExpressions(const PlanNode& node, absl::FunctionRef<void(Expression&)> visit) {
  const auto visit_one = [&](Expression* expression) {
    if (expression != nullptr) visit(*expression);
  };
  const auto visit_all = [&](const ExpressionList& expressions) {
    for (Expression* expression : expressions) visit_one(expression);
  };
  for (const KeyEquality& equality : node.access.equalities) visit_one(equality.value);
  visit_all(
      {node.access.lower_bound.value, node.access.upper_bound.value, node.access.like_pattern});
  visit_all(node.conditions);
  visit_all(node.values);
  visit_all({node.offset, node.limit});
  for (const SortKey& key : node.keys) visit_one(key.value);
  for (const GroupKey& key : node.group_keys) visit_one(key.value);
  ExpressionList call_expressions;
  for (const AggregateCall& call : node.aggregates) AppendExpressions(call, call_expressions);
  if (node.window != nullptr) AppendExpressions(*node.window, call_expressions);
  visit_all(call_expressions);
  for (const SetCall& call : node.calls) visit_all(call.arguments);
  for (const OuterJoinRecheck& join : node.outer_joins) visit_one(join.condition);
  if (node.kind == PlanKind::kValues) {
    for (const ExpressionList& row : node.source->rows) visit_all(row);
  } else if (node.kind == PlanKind::kModify) {
    const Modification& modification = *node.query->modification;
    visit_all(modification.inserted_values);
    for (const Assignment& assignment : modification.assignments) visit_one(assignment.value);
    if (modification.on_conflict) visit_one(modification.on_conflict->condition);
  }
}

}  // namespace tallydb::sql
