#include "sql/planner/commuting_update.h"

#include <algorithm>

#include "sql/planner/access_path.h"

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

// Returns true if the values of the column that pass the checks form one interval.
bool HasOnlyRangeChecks(const WriteRules& rules, const Increment& increment) {
  const SlotIndex slot = rules.row_slots.begin + increment.column_index;
  ExpressionList conditions;
  for (Expression* check : rules.checks) AppendConjuncts(check, conditions);
  return std::ranges::all_of(conditions, [&](Expression* condition) {
    if (condition->volatility != Volatility::kImmutable) return false;
    if (!ReadsSlotIn(*condition, {slot, slot + 1})) return true;
    Comparison comparison = Comparison::kNone;
    return increment.combine != nullptr &&
           MatchSlotComparison(*condition, slot, rules.row_slots, comparison) != nullptr &&
           comparison != Comparison::kNotEqual;
  });
}

// Returns an increment without a value if `assignment` does not commute.
Result<Increment> MatchIncrement(StatementBuilder& builder, const Assignment& assignment,
                                 SlotRange row) {
  const auto is_invariant = [&](const Expression* value) {
    return !value->IsVolatile() && !ReadsSlotIn(*value, row) && !ContainsSubquery(*value);
  };
  Increment increment{assignment.column_index};
  if (is_invariant(assignment.value)) {
    increment.value = assignment.value;
    return increment;
  }
  const Expression* sum = assignment.value;
  if (sum->kind == ExpressionKind::kCast && sum->cast_context != CastContext::kExplicit) {
    sum = sum->arguments[0];
  }
  if (sum->kind != ExpressionKind::kCall || (sum->name != "+" && sum->name != "-") ||
      sum->arguments.size() != 2 || !is_invariant(sum->arguments[1]) ||
      !StripOrderPreservingCasts(sum->arguments[0])->IsSlot(row.begin + assignment.column_index) ||
      (!IsIntegerType(sum->type.id) && sum->type.id != TypeId::kNumeric)) {
    return increment;
  }
  const TypeId type = IsIntegerType(sum->type.id) ? TypeId::kInt8 : TypeId::kNumeric;
  ASSIGN_OR_RETURN(const ResolvedFunction combine, ResolveOperator(sum->name, {{type, type}}));
  ASSIGN_OR_RETURN(const ResolvedFunction multiply, ResolveOperator("*", {{type, type}}));
  increment.combine = combine.scalar;
  increment.multiply = multiply.scalar;
  ASSIGN_OR_RETURN(increment.value,
                   builder.Coerce(sum->arguments[1], {type}, CastContext::kImplicit));
  return increment;
}

}  // namespace

Result<std::vector<Increment>> MatchCommutingUpdate(StatementBuilder& builder, const Query& query) {
  const Modification& modification = *query.modification;
  std::vector<Increment> increments;
  if (!query.outputs.empty()) return increments;
  bool has_sum = false;
  for (const Assignment& assignment : modification.assignments) {
    ASSIGN_OR_RETURN(const Increment increment,
                     MatchIncrement(builder, assignment, modification.target->columns));
    if (increment.value == nullptr || IsIndexed(*modification.rules, increment.column_index) ||
        IsInForeignKey(*modification.rules->table, increment.column_index) ||
        !HasOnlyRangeChecks(*modification.rules, increment)) {
      return std::vector<Increment>();
    }
    has_sum |= increment.combine != nullptr;
    increments.push_back(increment);
  }
  if (!has_sum) increments.clear();
  return increments;
}

}  // namespace tallydb::sql
