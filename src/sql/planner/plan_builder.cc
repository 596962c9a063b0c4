#include "sql/planner/plan_builder.h"

#include <algorithm>
#include <numeric>

namespace tallydb::sql {
namespace {

bool ReadsOnlySlotsIn(const Expression& expression, SlotRange range) {
  bool has_other_slot = false;
  VisitSlots(expression, [&](SlotIndex slot) { has_other_slot |= !range.Contains(slot); });
  return !has_other_slot;
}

}  // namespace

std::vector<SlotIndex> ListSlots(SlotRange range) {
  std::vector<SlotIndex> slots(range.GetSize());
  std::iota(slots.begin(), slots.end(), range.begin);
  return slots;
}

std::vector<SlotIndex> ListColumnSlots(const Source& source) {
  if (!source.IsJoin()) return ListSlots(source.columns);
  std::vector<SlotIndex> slots = ListColumnSlots(*source.left);
  std::ranges::copy(ListColumnSlots(*source.right), std::back_inserter(slots));
  return slots;
}

PlanNode* PlanBuilder::MakeNode(PlanNode node) {
  for (const PlanNode* input : node.inputs) node.depth = std::max(node.depth, input->depth + 1);
  return &plan_.nodes.emplace_back(std::move(node));
}

PlanNode* PlanBuilder::MakeFilter(PlanNode* input, ExpressionList conditions) {
  if (conditions.empty()) return input;
  // Subqueries and volatile functions run only for the rows that pass the other conditions.
  std::ranges::stable_partition(conditions, [](const Expression* condition) {
    return !condition->IsVolatile() && !ContainsSubquery(*condition);
  });
  return MakeNode(
      {.kind = PlanKind::kFilter, .inputs = {input}, .conditions = std::move(conditions)});
}

PlanNode* PlanBuilder::MakeProject(PlanNode* input, ExpressionList values,
                                   std::vector<SlotIndex> slots) {
  if (values.empty()) return input;
  return MakeNode({.kind = PlanKind::kProject,
                   .inputs = {input},
                   .values = std::move(values),
                   .slots = std::move(slots)});
}

PlanNode* PlanBuilder::MakeDistinct(PlanNode* input, SlotRange range) {
  if (range.GetSize() == 0) {  // A key is needed, or an empty input would give one group.
    return MakeNode({.kind = PlanKind::kUnique, .inputs = {input}});
  }
  PlanNode* node = MakeNode({.kind = PlanKind::kAggregate, .inputs = {input}});
  for (const SlotIndex slot : ListSlots(range)) {
    node->group_keys.push_back({builder_.MakeSlot(slot), slot});
  }
  return node;
}

PlanNode* PlanBuilder::MakeHashLookup(PlanNode* input, const ExpressionList& conditions,
                                      SlotRange inner) {
  PlanNode* node = MakeNode({.kind = PlanKind::kHashLookup, .inputs = {input}});
  for (const Expression* condition : conditions) {
    if (condition->kind != ExpressionKind::kCompare ||
        condition->comparison != Comparison::kEqual || condition->IsVolatile()) {
      continue;
    }
    for (const int side : {0, 1}) {
      Expression* key = condition->arguments[side];
      Expression* probe = condition->arguments[1 - side];
      if (ReadsSlotIn(*key, inner) && ReadsOnlySlotsIn(*key, inner) &&
          !ReadsSlotIn(*probe, inner)) {
        node->keys.push_back({key});
        node->values.push_back(probe);
      }
    }
  }
  return node;
}

}  // namespace tallydb::sql
