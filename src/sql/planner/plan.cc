#include "sql/planner/plan.h"

namespace tallydb::sql {
namespace {

void AppendRecheckReferences(Recheck& recheck, ExpressionReferences& references) {
  for (Recheck& input : recheck.inputs) AppendRecheckReferences(input, references);
  references.push_back(&recheck.branch);
  AppendReferences(recheck.conditions, references);
  AppendReferences(recheck.values, references);
}

}  // namespace

ExpressionReferences ListNodeExpressions(PlanNode& node) {
  ExpressionReferences references;
  const auto add = [&](auto&... members) { (AppendReferences(members, references), ...); };
  const auto add_single = [&](auto&... members) { (references.push_back(&members), ...); };
  VisitPayload(
      node,
      [&](ValuesPlan& plan) {
        if (plan.source == nullptr) return;
        for (ExpressionList& row : plan.source->rows) add(row);
      },
      [&](TableScanPlan& plan) {
        for (AccessPath* access : {&plan.access, &plan.partitions.pruning}) {
          for (KeyEquality& equality : access->equalities) {
            add_single(equality.value, equality.other_value);
            add(equality.list_values);
          }
          add_single(access->lower_bound.value, access->upper_bound.value, access->like_pattern);
          for (RowBound& bound : access->row_bounds) add(bound.values);
        }
        for (TokenCondition& condition : plan.access.token_conditions)
          add_single(condition.operand);
        for (SortKey& key : plan.partitions.merge_keys) add_single(key.value);
      },
      [&](StoredRowScanPlan& plan) { add(plan.values); },
      [&](VirtualRangeScanPlan& plan) {
        add_single(plan.lower_bound, plan.upper_bound, plan.like_pattern, plan.elements);
      },
      [&](FunctionScanPlan& plan) {
        for (SetCall& call : plan.calls) add(call.arguments);
      },
      [](RecursiveUnionPlan&) {}, [](AppendPlan&) {}, [](InvocationPlan&) {}, [](RowNumberPlan&) {},
      [](MemoizePlan&) {}, [&](FilterPlan& plan) { add(plan.conditions); },
      [&](ProjectPlan& plan) { add(plan.values); },
      [&](LimitPlan& plan) { add_single(plan.offset, plan.limit); },
      [&](SortPlan& plan) {
        add_single(plan.bound.offset, plan.bound.limit);
        add(plan.keys);
      },
      [&](JoinPlan& plan) { add(plan.outer_sort.keys); },
      [&](FullJoinPlan& plan) { add(plan.keys, plan.outer_sort.keys, plan.conditions); },
      [&](HashLookupPlan& plan) { add(plan.conditions, plan.values, plan.keys, plan.order); },
      [&](AggregatePlan& plan) {
        for (GroupKey& key : plan.group_keys) add_single(key.value);
        for (AggregateCall& call : plan.aggregates) add(call);
      },
      [&](WindowPlan& plan) { add(plan.window); }, [&](UniquePlan& plan) { add(plan.keys); },
      [&](LockRowsPlan& plan) {
        add(plan.conditions, plan.outputs.values);
        if (plan.semi_joins) add(plan.semi_joins->tests, plan.semi_joins->conditions);
        AppendRecheckReferences(plan.from_recheck, references);
      },
      [&](ModifyPlan& plan) { add(*plan.query->modification); });
  std::erase_if(references, [](Expression** reference) { return *reference == nullptr; });
  return references;
}

void VisitNodeExpressions(const PlanNode& node, absl::FunctionRef<void(Expression&)> visit) {
  // The references are only read.
  for (Expression** reference : ListNodeExpressions(const_cast<PlanNode&>(node)))
    visit(**reference);
}

}  // namespace tallydb::sql
