#include "sql/planner/commuting_update.h"

#include <algorithm>
#include <array>

#include "sql/analyzer/properties.h"

namespace tallydb::sql {
namespace {

bool IsIndexed(const WriteRules& rules, int column_index) {
  const SlotIndex slot = rules.row_slots.begin + column_index;
  const auto has_column = [&](const Index* index) {
    return std::ranges::find(index->columns, column_index, &IndexColumn::column_index) !=
           index->columns.end();
  };
  const auto reads_column = [&](const Expression* predicate) {
    return predicate != nullptr && ReadsSlotIn(*predicate, {slot, slot + 1});
  };
  return std::ranges::any_of(rules.table->ListIndexes(), has_column) ||
         std::ranges::any_of(rules.index_predicates, reads_column);
}

bool IsInForeignKey(const Table& table, int column_index) {
  return std::ranges::any_of(table.foreign_keys, [&](const ForeignKey& key) {
    return std::ranges::find(key.column_indexes, column_index) != key.column_indexes.end();
  });
}

bool IsInvariant(const Expression& value, SlotRange row) {
  return CanRepeatCheaply(&value) && !ReadsSlotIn(value, row);
}

// For `slot + value`, `value + slot` or `slot - value` on exact numbers, returns `value`.
Expression* MatchSum(const Expression& sum, SlotIndex slot, SlotRange row) {
  if (sum.kind != ExpressionKind::kCall || (sum.name != "+" && sum.name != "-") ||
      sum.arguments.size() != 2 ||
      (!IsIntegerType(sum.type.id) && sum.type.id != TypeId::kNumeric)) {
    return nullptr;
  }
  for (int side = 0; side < (sum.name == "+" ? 2 : 1); ++side) {
    Expression* value = sum.arguments[1 - side];
    if (StripOrderPreservingCasts(sum.arguments[side])->IsSlot(slot) && IsInvariant(*value, row))
      return value;
  }
  return nullptr;
}

// Returns true if `condition` gives `slot` a lower or an upper bound that is independent of `row`.
bool IsBound(const Expression& condition, SlotIndex slot, SlotRange row) {
  if (condition.kind != ExpressionKind::kCompare || condition.comparison == Comparison::kEqual ||
      condition.comparison == Comparison::kNotEqual) {
    return false;
  }
  return std::ranges::any_of(std::array{0, 1}, [&](int side) {
    Expression* operand = StripOrderPreservingCasts(condition.arguments[side]);
    return (operand->IsSlot(slot) || MatchSum(*operand, slot, row) != nullptr) &&
           IsInvariant(*condition.arguments[1 - side], row);
  });
}

// Returns true if the values of the column that pass `conditions` form one interval.
bool HasOnlyBounds(const ExpressionList& conditions, SlotRange row, const Increment& increment) {
  const SlotIndex slot = row.begin + increment.column_index;
  return std::ranges::all_of(conditions, [&](const Expression* condition) {
    if (!IsImmutable(condition)) return false;
    if (!ReadsSlotIn(*condition, {slot, slot + 1})) return true;
    return increment.combine != nullptr && IsBound(*condition, slot, row);
  });
}

// Returns an increment without a value if `assignment` does not commute.
Result<Increment> MatchIncrement(StatementBuilder& builder, const Assignment& assignment,
                                 SlotRange row) {
  Increment increment{assignment.column_index};
  if (IsInvariant(*assignment.value, row)) {
    increment.value = assignment.value;
    return increment;
  }
  const Expression* sum = assignment.value;
  if (sum->kind == ExpressionKind::kCast && sum->cast_context != CastContext::kExplicit) {
    sum = sum->arguments[0];
  }
  Expression* operand = MatchSum(*sum, row.begin + assignment.column_index, row);
  if (operand == nullptr) return increment;
  const TypeId type = IsIntegerType(sum->type.id) ? TypeId::kInt8 : TypeId::kNumeric;
  ASSIGN_OR_RETURN(const ResolvedFunction combine, ResolveOperator(sum->name, {{type, type}}));
  ASSIGN_OR_RETURN(const ResolvedFunction multiply, ResolveOperator("*", {{type, type}}));
  increment.combine = combine.scalar;
  increment.multiply = multiply.scalar;
  ASSIGN_OR_RETURN(increment.value, builder.Coerce(operand, {type}, CastContext::kImplicit));
  return increment;
}

}  // namespace

Result<std::vector<Increment>> MatchCommutingUpdate(StatementBuilder& builder, const Query& query,
                                                    const ExpressionList& conditions) {
  const Modification& modification = *query.modification;
  std::vector<Increment> increments;
  if (!query.outputs.empty()) return increments;
  ExpressionList checks;
  for (Expression* check : modification.rules->checks) AppendConjuncts(check, checks);
  bool has_sum = false;
  for (const Assignment& assignment : modification.assignments) {
    ASSIGN_OR_RETURN(const Increment increment,
                     MatchIncrement(builder, assignment, modification.target->columns));
    if (increment.value == nullptr || IsIndexed(*modification.rules, increment.column_index) ||
        IsInForeignKey(*modification.rules->table, increment.column_index) ||
        !HasOnlyBounds(checks, modification.rules->row_slots, increment) ||
        !HasOnlyBounds(conditions, modification.target->columns, increment)) {
      return std::vector<Increment>();
    }
    has_sum |= increment.combine != nullptr;
    increments.push_back(increment);
  }
  if (!has_sum) increments.clear();
  return increments;
}

}  // namespace tallydb::sql
