#include "sql/planner/plan_builder.h"

#include <algorithm>
#include <numeric>

#include "sql/analyzer/properties.h"

namespace tallydb::sql {

void MarkReopened(Source& source) {
  source.is_reopened = true;
  if (!source.IsJoin()) return;
  MarkReopened(*source.left);
  MarkReopened(*source.right);
}

std::vector<SlotIndex> ListSlots(SlotRange range) {
  std::vector<SlotIndex> slots(range.GetSize());
  std::iota(slots.begin(), slots.end(), range.begin);
  return slots;
}

std::vector<SlotIndex> ListColumnSlots(const Source& source) {
  if (!source.IsJoin()) {
    std::vector<SlotIndex> slots = ListSlots(source.columns);
    if (source.identity_slot) slots.push_back(*source.identity_slot);
    if (!source.branch_slot) return slots;
    slots.push_back(*source.branch_slot);
    for (const Query* query : source.subqueries) {
      std::ranges::copy(query->planned_slots, std::back_inserter(slots));
    }
    return slots;
  }
  std::vector<SlotIndex> slots = ListColumnSlots(*source.left);
  std::ranges::copy(ListColumnSlots(*source.right), std::back_inserter(slots));
  return slots;
}

PlanNode* PlanBuilder::AppendNode(PlanPayload payload, std::vector<PlanNode*> inputs) {
  PlanNode& node = plan_.nodes.emplace_back(PlanNode{std::move(payload), std::move(inputs)});
  for (const PlanNode* input : node.inputs) node.depth = std::max(node.depth, input->depth + 1);
  if (estimator_ != nullptr) node.estimated_row_count = estimator_->EstimateNodeRowCount(node);
  return &node;
}

PlanNode* PlanBuilder::MakeFilter(PlanNode* input, ExpressionList conditions) {
  if (conditions.empty()) return input;
  // A bound parameter can reduce a conjunction to false, together with its key conditions.
  const auto is_never_true = [](const Expression* condition) {
    return condition->IsConstant() && !condition->constant.GetBool();
  };
  if (chooses_by_cost_ && std::ranges::any_of(conditions, is_never_true)) {
    return MakeNode(LimitPlan{.limit = builder_.MakeConstant(Value::MakeInt8(0))}, {input});
  }
  // Subqueries and volatile functions run only for the rows that pass the other conditions.
  std::ranges::stable_partition(conditions, CanRepeatCheaply);
  // Even a condition that reads no hidden value reveals that a row has passed the earlier ones.
  if (std::ranges::adjacent_find(conditions, std::not_equal_to(), &Expression::security_level) !=
      conditions.end()) {
    const auto revealing_conditions =
        std::ranges::stable_partition(conditions, std::not_fn(CanRevealEvaluation));
    std::ranges::stable_sort(revealing_conditions, std::greater(), &Expression::security_level);
  }
  return MakeNode(FilterPlan{std::move(conditions)}, {input});
}

PlanNode* PlanBuilder::MakeProject(PlanNode* input, ExpressionList values,
                                   std::vector<SlotIndex> slots) {
  if (values.empty()) return input;
  return MakeNode(ProjectPlan{std::move(values), std::move(slots)}, {input});
}

PlanNode* PlanBuilder::MakeDistinct(PlanNode* input, SlotRange range) {
  // A grouping needs a key, or an empty input would give one group.
  if (range.GetSize() == 0) return MakeNode(UniquePlan{}, {input});
  AggregatePlan grouping;
  for (const SlotIndex slot : ListSlots(range)) {
    grouping.group_keys.push_back({builder_.MakeSlot(slot), slot});
  }
  return MakeNode(std::move(grouping), {input});
}

HashLookupPlan MatchHashKeys(const ExpressionList& conditions, SlotRange inner) {
  HashLookupPlan lookup;
  for (const Expression* condition : conditions) {
    if (condition->kind != ExpressionKind::kCompare ||
        condition->comparison != Comparison::kEqual || !CanRepeat(condition) ||
        !CanCompareEncodedKeys(condition)) {
      continue;
    }
    for (const int side : {0, 1}) {
      Expression* key = condition->arguments[side];
      Expression* probe = condition->arguments[1 - side];
      if (ReadsSlotIn(*key, inner) && ReadsOnlySlotsIn(*key, inner) &&
          !ReadsSlotIn(*probe, inner)) {
        lookup.keys.push_back({key});
        lookup.values.push_back(probe);
      }
    }
  }
  return lookup;
}

PlanNode* PlanBuilder::MakeHashLookup(PlanNode* input, const ExpressionList& conditions,
                                      SlotRange inner) {
  return MakeNode(MatchHashKeys(conditions, inner), {input});
}

}  // namespace tallydb::sql
