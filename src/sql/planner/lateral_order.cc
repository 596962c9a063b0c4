#include "sql/planner/lateral_order.h"

#include <algorithm>

#include "base/fiber.h"
#include "sql/analyzer/properties.h"

namespace tallydb::sql {
namespace {

bool IsWrittenSource(const AnalyzedStatement& statement, const Source& source) {
  return std::ranges::any_of(statement.queries, [&](const Query& query) {
    return query.modification && query.modification->target == &source;
  });
}

bool ReadsSource(const Expression* condition, const Source& source) {
  return ReadsSlotIn(*condition, source.extent);
}

ExpressionList SelectConditions(ExpressionList conditions, const Source& source) {
  std::erase_if(conditions,
                [&](const Expression* condition) { return !ReadsSource(condition, source); });
  return conditions;
}

bool IsSetReturningCall(const SetCall& call) {
  return call.routine != nullptr ? call.routine->routine->returns_set : call.HasGenerator();
}

// Returns true if `input` is a lateral item that only multiplies the rows of `arguments`, the
// inputs that `item` reads. `conditions` are those that read `input`.
bool ExpandsArgumentRows(const Source& input, const ExpressionList& conditions, const Source& item,
                         std::span<const Source* const> arguments) {
  // PostgreSQL often joins a set-returning function last.
  return conditions.empty() && !input.IsJoin() && !HasSideEffects(input) &&
         std::ranges::none_of(item.calls, IsSetReturningCall) &&
         std::ranges::all_of(
             arguments, [&](const Source* argument) { return DependsOn(input, argument->extent); });
}

// Returns true if those of `conditions` that do not read `item` join `input` with `arguments`, and
// can match several of its rows.
bool RepeatsArgumentRows(PlanBuilder& planner, const Source& input, ExpressionList conditions,
                         const Source& item, std::span<const Source* const> arguments) {
  std::erase_if(conditions,
                [&](const Expression* condition) { return ReadsSource(condition, item); });
  return std::ranges::any_of(arguments,
                             [&](const Source* argument) {
                               return !SelectConditions(conditions, *argument).empty();
                             }) &&
         !planner.IsUniqueLookup(input, conditions);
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
  const std::span<Source* const> items = inputs.first(inputs.size() - semi_join_count);
  if (items.size() < 2) return;
  const auto side_effect_count =
      std::ranges::count_if(items, [](const Source* item) { return HasSideEffects(*item); });
  if (side_effect_count == 0) return;
  const bool has_target = IsWrittenSource(planner.GetStatementBuilder().GetStatement(), *items[0]);
  // The target has no written position. A lateral reference to it could close a cycle.
  bool can_move_target = has_target;
  for (size_t item_index = 1; item_index < items.size(); ++item_index) {
    const Source& source = *items[item_index];
    can_move_target &= !DependsOn(source, items[0]->extent);
    const Source& inner = source.kind == SourceKind::kLeftJoin ? *source.right : source;
    const bool is_only_locking_item = has_target && side_effect_count == 1 &&
                                      std::ranges::any_of(inner.subqueries, [](const Query* query) {
                                        return !query->locked_sources.empty();
                                      });
    const Source& item = is_only_locking_item ? inner : source;
    if (!HasSideEffects(item)) continue;
    YieldIfTimeSliceExpired();
    std::vector<const Source*> arguments;
    std::ranges::copy_if(items.first(item_index), std::back_inserter(arguments),
                         [&](const Source* input) { return DependsOn(item, input->extent); });
    if (&item != &source && DependsOn(item, source.left->extent)) arguments.push_back(source.left);
    if (arguments.empty()) continue;
    const bool selects_rows = std::ranges::any_of(
        item.subqueries, [](const Query* query) { return query->from != nullptr; });
    const auto constrain_input = [&](const Source* input) {
      const ExpressionList input_conditions = SelectConditions(conditions, *input);
      const bool is_joined_with_result =
          selects_rows && !SelectConditions(input_conditions, item).empty();
      if (ExpandsArgumentRows(*input, input_conditions, item, arguments) ||
          ((is_joined_with_result || is_only_locking_item) &&
           RepeatsArgumentRows(planner, *input, input_conditions, item, arguments)))
        constraints_.emplace_back(&source, input);
    };
    if (can_move_target) constrain_input(items[0]);
    std::ranges::for_each(items.subspan(item_index + 1), constrain_input);
  }
}

bool LateralOrder::MustWait(const Source& input, std::span<Source* const> remaining_inputs) const {
  return std::ranges::any_of(constraints_, [&](const auto& constraint) {
    return constraint.second == &input &&
           std::ranges::count(remaining_inputs, constraint.first) > 0;
  });
}

}  // namespace tallydb::sql
