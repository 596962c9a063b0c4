#include "sql/planner/lateral_order.h"

#include <algorithm>

#include "sql/analyzer/properties.h"

namespace tallydb::sql {
namespace {

// Appends the slots of each item in `source` that has side effects and reads one of `inputs`.
void AppendLateralSideEffects(const Source& source, std::span<Source* const> inputs,
                              std::vector<SlotRange>& extents) {
  if (source.IsJoin()) {
    AppendLateralSideEffects(*source.left, inputs, extents);
    return AppendLateralSideEffects(*source.right, inputs, extents);
  }
  if (HasSideEffects(source) && std::ranges::any_of(inputs, [&](const Source* input) {
        return DependsOn(source, input->extent);
      }))
    extents.push_back(source.extent);
}

bool HasJoinCondition(const ExpressionList& conditions, const Source& input,
                      std::span<const SlotRange> extents) {
  return std::ranges::any_of(conditions, [&](const Expression* condition) {
    return ReadsSlotIn(*condition, input.extent) &&
           std::ranges::any_of(extents,
                               [&](SlotRange extent) { return ReadsSlotIn(*condition, extent); });
  });
}

bool IsWrittenSource(const AnalyzedStatement& statement, const Source& source) {
  return std::ranges::any_of(statement.queries, [&](const Query& query) {
    return query.modification && query.modification->target == &source;
  });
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

LateralOrder::LateralOrder(PlanBuilder& planner, std::span<Source* const> inputs,
                           size_t semi_join_count, const ExpressionList& conditions) {
  if (inputs.size() == 1) return;
  const size_t item_count = inputs.size() - semi_join_count;
  std::vector<std::vector<SlotRange>> side_effects(inputs.size());
  std::vector<int> stages(inputs.size());
  int last_stage = 0;
  for (size_t index = 0; index < item_count; ++index) {
    AppendLateralSideEffects(*inputs[index], inputs, side_effects[index]);
    stages[index] = side_effects[index].empty() ? last_stage : (last_stage += 2) - 1;
  }
  if (last_stage == 0) return;

  const auto follow_joined_side_effects = [&](size_t index) {
    for (size_t other = 0; other < item_count; ++other) {
      if (HasJoinCondition(conditions, *inputs[index], side_effects[other]))
        stages[index] = std::max(stages[index], stages[other] + 1);
    }
  };
  // The target of an UPDATE or DELETE has no written position, and nothing refers to it laterally.
  if (IsWrittenSource(planner.GetStatementBuilder().GetStatement(), *inputs[0]))
    follow_joined_side_effects(0);

  const auto is_unique_lookup = [&](size_t index, int stage) {
    ExpressionList available_conditions = conditions;
    for (size_t other = 0; other < inputs.size(); ++other) {
      if (other == index || (other < item_count && stages[other] <= stage)) continue;
      std::erase_if(available_conditions, [&](const Expression* condition) {
        return ReadsSlotIn(*condition, inputs[other]->extent);
      });
    }
    return planner.IsUniqueLookup(*inputs[index], available_conditions);
  };
  for (size_t index = 0; index < item_count; ++index) {
    while (stages[index] >= 2 && is_unique_lookup(index, stages[index] - 2)) stages[index] -= 2;
  }

  // A semi-join has the earliest stage in which all of its operands exist.
  for (size_t index = item_count; index < inputs.size(); ++index) {
    follow_joined_side_effects(index);
    for (size_t other = 0; other < item_count; ++other) {
      if (HasJoinCondition(conditions, *inputs[index], {&inputs[other]->extent, 1}))
        stages[index] = std::max(stages[index], stages[other] / 2 * 2);
    }
  }
  for (size_t index = 0; index < inputs.size(); ++index) stages_[inputs[index]] = stages[index];
}

bool LateralOrder::MustWait(const Source& input, std::span<Source* const> remaining_inputs) const {
  const auto entry = stages_.find(&input);
  return entry != stages_.end() && std::ranges::any_of(remaining_inputs, [&](const Source* other) {
           return stages_.at(other) < entry->second;
         });
}

}  // namespace tallydb::sql
