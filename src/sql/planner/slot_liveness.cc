#include "sql/planner/slot_liveness.h"

#include <algorithm>
#include <boost/dynamic_bitset.hpp>

namespace tallydb::sql {
namespace {

using SlotSet = boost::dynamic_bitset<>;

void AddRange(SlotSet& slots, SlotRange range) { slots.set(range.begin, range.GetSize(), true); }

std::vector<SlotIndex> ListMembers(const SlotSet& slots) {
  std::vector<SlotIndex> members;
  for (size_t slot = slots.find_first(); slot != SlotSet::npos; slot = slots.find_next(slot)) {
    members.push_back(static_cast<SlotIndex>(slot));
  }
  return members;
}

void AddReadSlots(const PlanNode& node, SlotSet& slots) {
  VisitNodeExpressions(node, [&](const Expression& expression) {
    VisitSlots(expression, [&](SlotIndex slot) { slots.set(slot); });
  });
  if (node.kind == PlanKind::kCommonTableScan) {
    for (const SlotIndex slot : node.source->common_table->query->outer_slots) slots.set(slot);
  } else if (node.kind == PlanKind::kWorkingTableScan) {
    slots.set(*node.source->common_table->iteration_slot);
  } else if (node.kind == PlanKind::kRecursiveUnion) {
    AddRange(slots, node.source->columns);
  } else if (node.kind == PlanKind::kLockRows) {
    for (const Source* source : node.query->locked_sources) {
      slots.set(source->key_slot).set(source->row_slot);
    }
  }
}

void AddWrittenSlots(const PlanNode& node, SlotSet& slots) {
  if (node.source != nullptr) AddRange(slots, node.source->columns);
  if (node.kind == PlanKind::kTableScan)
    slots.set(node.source->key_slot).set(node.source->row_slot);
  for (const SlotIndex slot : node.slots) slots.set(slot);
  for (const GroupKey& key : node.group_keys) slots.set(key.slot);
  for (const AggregateCall& call : node.aggregates) slots.set(call.result_slot);
  if (node.window != nullptr) slots.set(node.window->call.result_slot);
  for (const SetCall& call : node.calls) AddRange(slots, call.slots);
}

void AddSubtreeSlots(const PlanNode& node, SlotSet& slots,
                     void (*add_slots)(const PlanNode&, SlotSet&)) {
  add_slots(node, slots);
  for (const PlanNode* input : node.inputs) AddSubtreeSlots(*input, slots, add_slots);
}

void ChooseDecodedColumns(PlanNode& scan, const SlotSet& live_slots) {
  const Source& source = *scan.source;
  AccessPath& access = scan.access;
  access.is_covering = access.index != nullptr && !source.lock;
  for (int index = 0; index < source.columns.GetSize(); ++index) {
    if (!live_slots[source.columns.begin + index]) continue;
    scan.decoded_column_count = index + 1;
    access.is_covering &= IsKeyEncodingLossless(source.table->columns[index].type.id) &&
                          std::ranges::find(access.key_columns, index,
                                            &IndexColumn::column_index) != access.key_columns.end();
  }
}

// `live_slots` are those that can be read after `node` has produced a row.
void AssignSlots(PlanNode& node, SlotSet live_slots) {
  if (node.kind == PlanKind::kTableScan) return ChooseDecodedColumns(node, live_slots);
  const size_t slot_count = live_slots.size();
  if (node.kind == PlanKind::kAggregate) {
    live_slots.reset();
    AddReadSlots(node, live_slots);
  }
  SlotSet kept_slots = live_slots;
  if (node.kind == PlanKind::kJoin && !node.keys.empty()) {
    AddSubtreeSlots(*node.inputs[1], kept_slots, AddReadSlots);
  }
  if (node.kind == PlanKind::kWindow) AddReadSlots(node, kept_slots);
  if (node.kind == PlanKind::kSort || node.kind == PlanKind::kHashLookup ||
      node.kind == PlanKind::kWindow || node.kind == PlanKind::kAggregate ||
      (node.kind == PlanKind::kJoin && !node.keys.empty())) {
    SlotSet written(slot_count);
    AddSubtreeSlots(*node.inputs[0], written, AddWrittenSlots);
    SlotSet stored = kept_slots & written;
    for (const GroupKey& key : node.group_keys) stored.set(key.slot);
    node.stored_slots = ListMembers(stored);
    SlotSet read(slot_count);
    AddSubtreeSlots(*node.inputs[0], read, AddReadSlots);
    for (const Expression* condition : node.conditions) {
      VisitSlots(*condition, [&](SlotIndex slot) { read.set(slot); });
    }
    node.outer_slots = ListMembers(read - written);
  }
  AddReadSlots(node, live_slots);
  for (auto input = node.inputs.rbegin(); input != node.inputs.rend(); ++input) {
    AssignSlots(**input, live_slots);
    if (node.kind == PlanKind::kJoin && *input != node.inputs[0]) {
      AddSubtreeSlots(**input, live_slots, AddReadSlots);
    }
  }
}

}  // namespace

void AssignStoredSlots(StatementPlan& plan) {
  for (const Query& query : plan.statement.queries) {
    PlanNode* root = plan.query_plans[query.index];
    if (root == nullptr) continue;
    SlotSet live_slots(plan.statement.slots.size());
    AddRange(live_slots, query.output_slots);
    AssignSlots(*root, std::move(live_slots));
  }
}

}  // namespace tallydb::sql
