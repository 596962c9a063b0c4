#include "sql/planner/slot_liveness.h"

#include <algorithm>
#include <boost/dynamic_bitset.hpp>

#include "sql/analyzer/properties.h"
#include "sql/planner/access_path.h"

namespace tallydb::sql {
namespace {

using SlotSet = boost::dynamic_bitset<>;

void AddRange(SlotSet& slots, SlotRange range) { slots.set(range.begin, range.GetSize(), true); }

void AddList(SlotSet& slots, std::span<const SlotIndex> list) {
  for (const SlotIndex slot : list) slots.set(slot);
}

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
  VisitPayload(
      node,
      [&](const StoredRowScanPlan& plan) {
        const CommonTable* table = plan.source->common_table;
        if (plan.source->kind == SourceKind::kCommonTable)
          AddList(slots, table->query->outer_slots);
        if (plan.source->kind == SourceKind::kWorkingTable) slots.set(*table->iteration_slot);
      },
      [&](const FunctionScanPlan& plan) {
        if (plan.source != nullptr) AddList(slots, plan.source->outer_invocation_slots);
      },
      [&](const InvocationPlan& plan) { AddList(slots, plan.query->outer_slots); },
      [&](const MemoizePlan& plan) { AddList(slots, plan.key_slots); },
      [&](const RecursiveUnionPlan& plan) { AddRange(slots, plan.source->columns); },
      [&](const LockRowsPlan& plan) {
        AddList(slots, plan.function_argument_slots);
        for (const Source* source : plan.query->locked_sources) {
          slots.set(source->key_slot).set(source->row_slot);
        }
      },
      [](const auto&) {});
}

void AddWrittenSlots(const PlanNode& node, SlotSet& slots) {
  const auto add_columns = [&](const Source* source) {
    if (source != nullptr) AddRange(slots, source->columns);
  };
  VisitPayload(
      node, [&](const ValuesPlan& plan) { add_columns(plan.source); },
      [&](const StoredRowScanPlan& plan) { add_columns(plan.source); },
      [&](const VirtualRangeScanPlan& plan) { add_columns(plan.source); },
      [&](const TableScanPlan& plan) {
        add_columns(plan.source);
        slots.set(plan.source->key_slot).set(plan.source->row_slot);
      },
      [&](const FunctionScanPlan& plan) {
        add_columns(plan.source);
        for (const SetCall& call : plan.calls) AddRange(slots, call.slots);
      },
      [&](const RecursiveUnionPlan& plan) {
        add_columns(plan.source);
        slots.set(*plan.source->recursive_table->iteration_slot);
      },
      [&](const InvocationPlan& plan) { slots.set(plan.query->invocation_slot); },
      [&](const RowNumberPlan& plan) { slots.set(plan.slot); },
      [&](const ProjectPlan& plan) { AddList(slots, plan.slots); },
      [&](const JoinPlan& plan) { AddList(slots, plan.nullable_slots); },
      [&](const FullJoinPlan& plan) { AddList(slots, plan.left_slots); },
      [&](const AggregatePlan& plan) {
        for (const GroupKey& key : plan.group_keys) slots.set(key.slot);
        for (const AggregateCall& call : plan.aggregates) slots.set(call.result_slot);
      },
      [&](const WindowPlan& plan) { slots.set(plan.window.call.result_slot); }, [](const auto&) {});
}

void AddSubtreeSlots(const PlanNode& node, SlotSet& slots,
                     void (*add_slots)(const PlanNode&, SlotSet&)) {
  add_slots(node, slots);
  for (const PlanNode* input : node.inputs) AddSubtreeSlots(*input, slots, add_slots);
}

void ChooseDecodedColumns(TableScanPlan& scan, const SlotSet& live_slots) {
  const Source& source = *scan.source;
  scan.access.is_covering =
      IsCoveringPath(source, scan.access, [&](SlotIndex slot) { return live_slots[slot]; });
  for (int index = 0; index < source.columns.GetSize(); ++index) {
    if (!live_slots[source.columns.begin + index]) continue;
    scan.decoded_column_count = index + 1;
    const bool is_indexed = scan.access.index != nullptr && scan.access.index->HasColumn(index);
    (is_indexed ? scan.reads_index_columns : scan.reads_other_columns) = true;
  }
}

SlotSet CollectSlots(const PlanNode& root, size_t slot_count,
                     void (*add_slots)(const PlanNode&, SlotSet&)) {
  SlotSet slots(slot_count);
  AddSubtreeSlots(root, slots, add_slots);
  return slots;
}

// As in PostgreSQL, a column of a subquery that nothing reads cannot fail the statement.
void RemoveUnreadValues(ProjectPlan& project, const SlotSet& live_slots) {
  ProjectPlan remaining;
  for (size_t index = 0; index < project.values.size(); ++index) {
    if (!live_slots[project.slots[index]] && CanRepeat(project.values[index])) continue;
    remaining.values.push_back(project.values[index]);
    remaining.slots.push_back(project.slots[index]);
  }
  project = std::move(remaining);
}

// The recheck of a row lock reads the inner row of an EXISTS, which another tree of nodes writes.
void AddRecheckedInnerSlots(const PlanNode& node, SlotSet& slots) {
  if (!node.Is<LockRowsPlan>() || !node.As<LockRowsPlan>().semi_joins) return;
  for (const Expression* test : node.As<LockRowsPlan>().semi_joins->tests)
    AddRange(slots, test->subquery->from->extent);
}

std::vector<SlotIndex> ListLookupOuterSlots(const PlanNode& node, size_t slot_count) {
  SlotSet read = CollectSlots(*node.inputs[0], slot_count, AddReadSlots);
  AddList(read, node.As<HashLookupPlan>().outer_slots);
  for (const Expression* condition : node.As<HashLookupPlan>().conditions) {
    VisitSlots(*condition, [&](SlotIndex slot) { read.set(slot); });
  }
  read -= CollectSlots(*node.inputs[0], slot_count, AddRecheckedInnerSlots);
  return ListMembers(read - CollectSlots(*node.inputs[0], slot_count, AddWrittenSlots));
}

// Removes the join that computes a column of USING, if nothing reads that.
void RemoveUnreadMergedColumn(PlanNode& node, const SlotSet& live_slots) {
  if (!node.Is<JoinPlan>() || !node.inputs[1]->Is<FunctionScanPlan>()) return;
  const Source* source = node.inputs[1]->As<FunctionScanPlan>().source;
  if (source == nullptr || source->merged_slots.empty() || live_slots[source->columns.begin])
    return;
  node.payload = ProjectPlan{};
  node.inputs.pop_back();
}

// `live_slots` are those that can be read after `node` has produced a row.
void AssignSlots(PlanNode& node, SlotSet live_slots) {
  RemoveUnreadMergedColumn(node, live_slots);
  const size_t slot_count = live_slots.size();
  const auto select_input_slots = [&](const SlotSet& slots) {
    return slots & CollectSlots(*node.inputs[0], slot_count, AddWrittenSlots);
  };
  VisitPayload(
      node,
      [&](TableScanPlan& plan) {
        AddReadSlots(node, live_slots);  // The merge of partitions reads the scanned row.
        ChooseDecodedColumns(plan, live_slots);
      },
      [&](ProjectPlan& plan) { RemoveUnreadValues(plan, live_slots); },
      [&](SortPlan& plan) { plan.stored_slots = ListMembers(select_input_slots(live_slots)); },
      [&](MemoizePlan& plan) { plan.stored_slots = ListMembers(select_input_slots(live_slots)); },
      [&](HashLookupPlan& plan) {
        plan.stored_slots = ListMembers(select_input_slots(live_slots));
        plan.outer_slots = ListLookupOuterSlots(node, slot_count);
      },
      [&](JoinPlan& plan) {
        if (plan.outer_sort.keys.empty()) return;
        plan.outer_sort.stored_slots = ListMembers(select_input_slots(
            live_slots | CollectSlots(*node.inputs[1], slot_count, AddReadSlots)));
      },
      [&](FullJoinPlan& plan) {
        AddReadSlots(node, live_slots);
        plan.outer_sort.stored_slots = ListMembers(select_input_slots(live_slots));
        plan.stored_slots =
            ListMembers(live_slots & CollectSlots(*node.inputs[1], slot_count, AddWrittenSlots));
      },
      [&](WindowPlan& plan) {
        AddReadSlots(node, live_slots);
        plan.stored_slots = ListMembers(select_input_slots(live_slots));
      },
      [&](AggregatePlan& plan) {
        AddReadSlots(node, live_slots.reset());
        SlotSet stored = select_input_slots(live_slots);
        for (const GroupKey& key : plan.group_keys) stored.set(key.slot);
        plan.stored_slots = ListMembers(stored);
      },
      [](auto&) {});
  AddReadSlots(node, live_slots);
  for (auto input = node.inputs.rbegin(); input != node.inputs.rend(); ++input) {
    AssignSlots(**input, live_slots);
    if (node.Is<JoinPlan>() && *input != node.inputs[0]) {
      AddSubtreeSlots(**input, live_slots, AddReadSlots);
    }
  }
}

}  // namespace

void AssignStoredSlots(StatementPlan& plan) {
  SlotSet rechecked_slots(plan.statement.slots.size());
  for (const PlanNode& node : plan.nodes) {
    if (node.Is<LockRowsPlan>() && node.As<LockRowsPlan>().semi_joins)
      AddReadSlots(node, rechecked_slots);
  }
  for (const Query& query : plan.statement.queries) {
    PlanNode* root = plan.query_plans[query.index];
    if (root == nullptr) continue;
    SlotSet live_slots(plan.statement.slots.size());
    AddRange(live_slots, query.output_slots);
    if (query.is_existence_test) live_slots |= rechecked_slots;
    AssignSlots(*root, std::move(live_slots));
  }
}

}  // namespace tallydb::sql
