#include "sql/planner/lateral_order.h"

#include <algorithm>
#include <boost/dynamic_bitset.hpp>

#include "base/fiber.h"
#include "sql/analyzer/properties.h"

namespace tallydb::sql {
namespace {

// Returns true if a column of `source` can be the result of a volatile function.
bool HasVolatileColumn(const Source& source) {
  if (source.IsJoin()) return HasVolatileColumn(*source.left) || HasVolatileColumn(*source.right);
  const auto is_volatile = [](const ExpressionList& row) {
    return !std::ranges::all_of(row, CanRepeat);
  };
  return !std::ranges::all_of(source.calls, CanRepeatCall) ||
         std::ranges::any_of(source.rows, is_volatile) ||
         std::ranges::any_of(source.subqueries, [&](const Query* query) {
           return is_volatile(query->outputs) ||
                  !std::ranges::all_of(query->set_calls, CanRepeatCall) ||
                  (query->from != nullptr && HasVolatileColumn(*query->from));
         });
}

bool OnlySelectsAndLocksRows(const AnalyzedStatement& statement, const Source& item) {
  return !HasVolatileColumn(item) &&
         std::ranges::any_of(statement.sources, [&](const Source& source) {
           return source.lock && item.extent.Contains(source.key_slot);
         });
}

// Identifies the inputs of a join by their indexes in the written order.
class DrivingInputAssigner {
 public:
  DrivingInputAssigner(StatementBuilder& builder, Query& query, std::span<Source* const> sources)
      : builder_(builder), query_(query) {
    for (Source* source : sources) AddInputs(*source);
  }

  void AssignInputs() {
    std::vector<InputSet> repeating_sets(inputs_.size(), InputSet(inputs_.size()));
    for (size_t index = 0; index < inputs_.size(); ++index) {
      YieldIfTimeSliceExpired();
      const InputSet& driving = driving_sets_.emplace_back(FindDrivingInputs(index));
      if (driving.none() || !HasSideEffects(*inputs_[index])) continue;
      inputs_[index]->driving_inputs = ListInputs(driving);
      const InputSet repeating = (~driving).reset(index);
      if (ListInputs(repeating).empty()) continue;
      query_.counts_invocations |= query_.invocation_slot >= 0;
      repeating_sets[index] = repeating;
      for (size_t other = 0; other < index; ++other) {
        if (!driving[other] || IsMergedColumn(other)) continue;
        repeating_sets[other] |= repeating;
        AddIdentitySlot(*inputs_[other]);
      }
    }
    for (size_t index = 0; index < inputs_.size(); ++index) {
      if (repeating_sets[index].none()) continue;
      inputs_[index]->driving_inputs = ListInputs(driving_sets_[index]);
      inputs_[index]->repeating_inputs = ListInputs(repeating_sets[index]);
      inputs_[index]->invocation_slot = query_.invocation_slot;
    }
  }

 private:
  using InputSet = boost::dynamic_bitset<>;

  // The inputs of its left operand start at `begin`, and those of its right operand at `middle`.
  struct JoinRange {
    size_t begin = 0;
    size_t middle = 0;
    size_t end = 0;
  };

  void AddInputs(Source& source) {
    if (!source.IsJoin()) return inputs_.push_back(&source);
    const size_t begin = inputs_.size();
    AddInputs(*source.left);
    const size_t middle = inputs_.size();
    AddInputs(*source.right);
    joins_.push_back({begin, middle, inputs_.size()});
  }

  // Requires the driving sets of the earlier inputs.
  InputSet FindDrivingInputs(size_t item_index) const {
    const Source& item = *inputs_[item_index];
    InputSet driving(inputs_.size());
    for (size_t index = 0; index < item_index; ++index)
      driving[index] = DependsOn(item, inputs_[index]->extent);
    if (driving.any() && HasSideEffects(item) &&
        !OnlySelectsAndLocksRows(builder_.GetStatement(), item)) {
      for (const JoinRange& join : joins_) {
        if (join.middle <= item_index && item_index < join.end) AddLeftOperand(join, driving);
      }
    }
    for (size_t index = 0; index < item_index; ++index) {
      if (driving[index]) driving |= driving_sets_[index];
    }
    return driving;
  }

  // Does nothing unless the operand already has a member of `driving`.
  void AddLeftOperand(const JoinRange& join, InputSet& driving) const {
    if (!driving[join.begin] && driving.find_next(join.begin) >= join.middle) return;
    for (size_t index = join.begin; index < join.middle; ++index) {
      if (!query_.modification || inputs_[index] != query_.modification->target) driving.set(index);
    }
  }

  // Such an input has exactly one row, so it neither needs an identity nor repeats another input.
  bool IsMergedColumn(size_t index) const { return !inputs_[index]->merged_slots.empty(); }

  std::vector<const Source*> ListInputs(const InputSet& members) const {
    std::vector<const Source*> inputs;
    for (size_t index = 0; index < inputs_.size(); ++index) {
      if (members[index] && !IsMergedColumn(index)) inputs.push_back(inputs_[index]);
    }
    return inputs;
  }

  void AddIdentitySlot(Source& source) {
    if (source.identity_slot) return;
    const bool is_table = source.kind == SourceKind::kTable;
    source.reads_row_id |= is_table;
    source.identity_slot =
        builder_.AddSlot(source.alias, "identity", {is_table ? TypeId::kBytea : TypeId::kInt8});
  }

  StatementBuilder& builder_;
  Query& query_;
  std::vector<Source*> inputs_;
  std::vector<JoinRange> joins_;
  std::vector<InputSet> driving_sets_;  // Parallel to inputs_.
};

bool IsPlanned(const Source* source) { return source->join_position > 0; }

MemoizePlan MakeMemoizePlan(const Source& source) {
  MemoizePlan plan;
  if (source.invocation_slot >= 0) plan.invocation_slots = {source.invocation_slot};
  const Source& repeating = **std::ranges::find_if(source.repeating_inputs, IsPlanned);
  // A join between `repeating` and `source` could sort the rows.
  plan.has_adjacent_keys = std::ranges::count_if(source.repeating_inputs, IsPlanned) == 1 &&
                           repeating.join_position + 1 == source.join_position;
  for (const Source* input : source.driving_inputs) {
    if (!IsPlanned(input)) continue;
    CHECK(input->identity_slot.has_value(), "driving input {} of {} has no row identity",
          input->alias, source.alias);
    plan.key_slots.push_back(*input->identity_slot);
  }
  return plan;
}

// For a source with repeating_inputs.
[[gnu::noinline]] Result<PlannedSource> PlanRepeatedInput(PlanBuilder& planner, Source& source,
                                                          const ExpressionList& conditions,
                                                          RequestedOrder order) {
  if (source.kind == SourceKind::kTable) {
    ASSIGN_OR_RETURN(PlannedSource rows, planner.PlanLeaf(source, conditions, order));
    Expression* key = planner.GetStatementBuilder().MakeSlot(source.key_slot);
    rows.node = planner.MakeProject(rows.node, {key}, {*source.identity_slot});
    return rows;
  }
  const bool is_stored =
      source.is_reopened && std::ranges::any_of(source.repeating_inputs, IsPlanned);
  ExpressionList input_conditions;
  ExpressionList output_conditions;
  for (Expression* condition : conditions) {
    const bool is_local = CanRepeat(condition) && ReadsOnlySlotsIn(*condition, source.extent);
    (is_local || !is_stored ? input_conditions : output_conditions).push_back(condition);
  }
  ASSIGN_OR_RETURN(const PlannedSource rows, planner.PlanLeaf(source, input_conditions, {}));
  PlanNode* node = rows.node;
  if (source.identity_slot) node = planner.MakeNode(RowNumberPlan{*source.identity_slot}, {node});
  if (is_stored) {
    node = source.driving_inputs.empty()
               ? planner.MakeHashLookup(node, output_conditions, source.extent)
               : planner.MakeNode(MakeMemoizePlan(source), {node});
  }
  return PlannedSource{planner.MakeFilter(node, std::move(output_conditions))};
}

}  // namespace

bool DependsOn(const Source& source, SlotRange range) {
  const auto reads = [&](const Expression* expression) {
    return expression != nullptr && ReadsSlotIn(*expression, range);
  };
  const auto query_reads = [&](const Query* query) {
    return std::ranges::any_of(query->outer_slots,
                               [&](SlotIndex slot) { return range.Contains(slot); });
  };
  if (source.IsJoin()) {
    return reads(source.condition) || DependsOn(*source.left, range) ||
           DependsOn(*source.right, range);
  }
  return std::ranges::any_of(source.subqueries, query_reads) ||
         std::ranges::any_of(
             source.calls,
             [&](const SetCall& call) { return std::ranges::any_of(call.arguments, reads); }) ||
         (source.kind == SourceKind::kValues &&
          std::ranges::any_of(source.rows, [&](const ExpressionList& row) {
            return std::ranges::any_of(row, reads);
          }));
}

void AssignDrivingInputs(StatementBuilder& builder, Query& query,
                         std::span<Source* const> sources) {
  if (query.from != nullptr && query.from->IsJoin() && HasSideEffects(*query.from))
    DrivingInputAssigner(builder, query, sources).AssignInputs();
}

Result<PlannedSource> PlanJoinInput(PlanBuilder& planner, Source& source,
                                    const ExpressionList& conditions, RequestedOrder order) {
  planner.AssignJoinPosition(source);
  if (source.repeating_inputs.empty()) return planner.PlanLeaf(source, conditions, order);
  return PlanRepeatedInput(planner, source, conditions, order);
}

}  // namespace tallydb::sql
