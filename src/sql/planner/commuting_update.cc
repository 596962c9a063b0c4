#include "sql/planner/commuting_update.h"

#include <algorithm>
#include <optional>

#include "sql/analyzer/properties.h"
#include "sql/analyzer/user_type_coercion.h"
#include "sql/types/numeric.h"
#include "sql/types/row_codec.h"

namespace tallydb::sql {
namespace {

bool IsIndexed(const WriteRules& rules, int column_index) {
  const SlotIndex slot = rules.row_slots.begin + column_index;
  const auto has_column = [&](const Index* index) { return index->HasColumn(column_index); };
  const auto reads_column = [&](const Expression* value) {
    return value != nullptr && ReadsSlotIn(*value, {slot, slot + 1});
  };
  return std::ranges::any_of(rules.table->ListIndexes(), has_column) ||
         std::ranges::any_of(rules.indexes, [&](const IndexExpressions& index) {
           return reads_column(index.predicate) || std::ranges::any_of(index.keys, reads_column);
         });
}

bool IsInForeignKey(const Table& table, int column_index) {
  return std::ranges::any_of(table.foreign_keys, [&](const ForeignKey& key) {
    return std::ranges::find(key.column_indexes, column_index) != key.column_indexes.end();
  });
}

bool HasRowTrigger(const Table& table, int column_index) {
  return std::ranges::any_of(table.triggers, [&](const Trigger& trigger) {
    const std::vector<int>& columns = trigger.updated_column_indexes;
    return trigger.is_row_level && trigger.IsEnabled() && trigger.HasEvent(TriggerEvent::kUpdate) &&
           (columns.empty() || std::ranges::count(columns, column_index) > 0);
  });
}

// Returns true if `value` reads the operand of an enclosing kLet.
bool ReadsOuterOperand(const Expression* value) {
  if (value->kind == ExpressionKind::kLet) return ReadsOuterOperand(value->arguments[0]);
  return value->kind == ExpressionKind::kOperand ||
         std::ranges::any_of(value->arguments, ReadsOuterOperand);
}

bool IsInvariant(const Expression& value, SlotRange row) {
  return CanRepeatCheaply(&value) && !ReadsSlotIn(value, row) && !ReadsOuterOperand(&value);
}

// A negative scale rounds each sum.
bool IsExactNumber(const Type& type) {
  return IsIntegerType(type.id) ||
         (type.id == TypeId::kNumeric &&
          (type.modifier == kNoTypeModifier || GetModifierScale(type.modifier) >= 0));
}

// Removes the casts between exact numbers that change no value. A kCast checks no domain.
Expression* StripWideningCasts(Expression* value) {
  while (value->kind == ExpressionKind::kCast && IsExactNumber(value->arguments[0]->type)) {
    const Type& source = GetBaseType(value->arguments[0]->type);
    const Type& target = GetBaseType(value->type);
    if (target != source && target != Type{TypeId::kNumeric} &&
        (target != Type{TypeId::kInt8} || !IsIntegerType(source.id)))
      break;
    value = value->arguments[0];
  }
  return value;
}

// The form in which expressions on `row` refer to the value of a column.
struct ColumnReference {
  bool Matches(const Expression& expression) const {
    return domain_value == nullptr
               ? expression.IsSlot(row.begin + column_index)
               : AreExpressionsEqual(expression, *StripWideningCasts(domain_value));
  }
  bool IsReadBy(const Expression& expression) const {
    const SlotIndex slot = row.begin + column_index;
    return ReadsSlotIn(expression, {slot, slot + 1}) || ReadsOuterOperand(&expression);
  }

  SlotRange row;
  int column_index = 0;
  Expression* domain_value = nullptr;  // In a domain constraint: the expression for VALUE.
};

// Matches a sum of exact numbers: `column`, `sum + value`, `value + sum` or `sum - value`.
std::optional<ColumnOffset> MatchSum(Expression* expression, const ColumnReference& column) {
  const SlotRange row = column.row;
  ColumnOffset terms;
  for (const Expression* sum = StripWideningCasts(expression); !column.Matches(*sum);) {
    const bool is_subtraction = sum->IsBuiltinCall("-");
    if ((!is_subtraction && !sum->IsBuiltinCall("+")) || sum->arguments.size() != 2 ||
        !IsExactNumber(sum->type)) {
      return std::nullopt;
    }
    const int term_index = IsInvariant(*sum->arguments[1], row) ? 1 : 0;
    if (term_index == 0 && (is_subtraction || !IsInvariant(*sum->arguments[0], row)))
      return std::nullopt;
    terms.push_back({sum->arguments[term_index], is_subtraction, sum->type.id});
    sum = StripWideningCasts(sum->arguments[1 - term_index]);
  }
  std::ranges::reverse(terms);
  return terms;
}

std::optional<ColumnBound> MatchBound(const Expression& condition, const ColumnReference& column) {
  if (condition.kind != ExpressionKind::kCompare || condition.comparison < Comparison::kLess) {
    return std::nullopt;
  }
  for (const int side : {0, 1}) {
    Expression* limit = condition.arguments[1 - side];
    const std::optional<ColumnOffset> offset = MatchSum(condition.arguments[side], column);
    if (!offset || !IsInvariant(*limit, column.row) || !IsExactNumber({limit->type.id})) continue;
    return ColumnBound{
        *offset, side == 0 ? condition.comparison : CommuteComparison(condition.comparison), limit};
  }
  return std::nullopt;
}

// Matches `column <> 'NaN'` and `column IS NOT NULL`. Only finite numbers are reserved, so no
// reservation can fail them.
bool HoldsForFiniteNumbers(const Expression& condition, const ColumnReference& column) {
  if (condition.kind == ExpressionKind::kNot) {
    const Expression& test = *condition.arguments[0];
    return test.kind == ExpressionKind::kIsNull &&
           column.Matches(*StripWideningCasts(test.arguments[0]));
  }
  if (condition.kind != ExpressionKind::kCompare || condition.comparison != Comparison::kNotEqual)
    return false;
  const Expression& operand = *StripWideningCasts(condition.arguments[1]);
  return column.Matches(*StripWideningCasts(condition.arguments[0])) && operand.IsConstant() &&
         operand.type.id == TypeId::kNumeric && !operand.constant.IsNull() &&
         GetNumericKind(operand.constant) == NumericKind::kNaN;
}

// Adds the bounds that `conditions` give `column`. Returns false if one reads it in another way.
bool CollectBounds(const ExpressionList& conditions, SlotRange row, bool is_constraint,
                   IncrementedColumn& column, Expression* domain_value = nullptr) {
  const ColumnReference reference{row, column.column_index, domain_value};
  for (Expression* condition : conditions) {
    if (!reference.IsReadBy(*condition)) continue;
    if (is_constraint && HoldsForFiniteNumbers(*condition, reference)) continue;
    const std::optional<ColumnBound> bound = MatchBound(*condition, reference);
    if (!bound) return false;
    column.bounds.emplace_back(*bound).is_constraint = is_constraint;
  }
  return true;
}

// Removes the conversion to the type of `column` from the assigned `value`, and adds the bounds of
// its domains. Returns null if a domain has another kind of constraint.
Expression* StripAssignmentConversion(Expression* value, const Type& type, SlotRange row,
                                      IncrementedColumn& column) {
  while (true) {
    if (value->kind == ExpressionKind::kCast && value->cast_context != CastContext::kExplicit) {
      value = value->arguments[0];
      continue;
    }
    const Expression& check = value->kind == ExpressionKind::kLet ? *value->arguments[1] : *value;
    if (!IsDomainCheck(check)) return value;
    if (GetBaseType(check.type) != GetBaseType(type) || !CanRepeatCheaply(&check)) return nullptr;
    ExpressionList conditions;
    // From index 3, the arguments are the condition and the name of each constraint.
    for (size_t index = 3; index < check.arguments.size(); index += 2)
      AppendConjuncts(check.arguments[index], conditions);
    if (!CollectBounds(conditions, row, /*is_constraint=*/true, column, check.arguments[0]))
      return nullptr;
    value = value->arguments[0];
  }
}

// Appends conditions that are all true if and only if `condition` is. Row security rewrites a
// condition that can fail to `CASE WHEN policy THEN condition END`. The results are only analyzed:
// evaluating them could reveal a hidden row.
void AppendUnguardedConjuncts(Expression* condition, ExpressionList& conjuncts) {
  const ExpressionList& arguments = condition->arguments;
  const bool is_guard = condition->kind == ExpressionKind::kCase && arguments.size() == 3 &&
                        arguments[2]->IsConstant() && arguments[2]->constant.IsNull();
  if (!is_guard && condition->kind != ExpressionKind::kAnd) return conjuncts.push_back(condition);
  for (Expression* argument : std::span(arguments).first(is_guard ? 2 : arguments.size()))
    AppendUnguardedConjuncts(argument, conjuncts);
}

// A subquery reads the statement's snapshot under either lock. PostgreSQL can convert one in the
// WHERE clause to a join, whose recheck differs, but not one in a policy.
bool CanTestReservedRow(const Expression* condition) {
  return condition->security_level > 0 ? CanRepeat(condition) : CanRepeatCheaply(condition);
}

bool ReadsColumn(const ExpressionList& expressions, SlotRange row, int column_index) {
  const SlotIndex slot = row.begin + column_index;
  return std::ranges::any_of(expressions, [&](Expression* expression) {
    return ReadsSlotIn(*expression, {slot, slot + 1});
  });
}

// The conjuncts of the policies and check options of an update, on Modification::checked_slots.
struct RowCheckConditions {
  ExpressionList old_row;
  ExpressionList new_row;
};

RowCheckConditions ListRowCheckConditions(const Modification& modification) {
  RowCheckConditions conditions;
  for (const RowCheck& check : modification.row_checks) {
    if (check.subject == RowCheck::Subject::kInsertedRow) continue;
    const bool reads_old_row = check.subject == RowCheck::Subject::kConflictingRow;
    AppendConjuncts(check.condition, reads_old_row ? conditions.old_row : conditions.new_row);
  }
  return conditions;
}

// Returns false if `assignment` does not commute.
bool AddAssignment(const Query& query, const WriteRules& rules, const Assignment& assignment,
                   const ExpressionList& conditions, const RowCheckConditions& row_checks,
                   CommutingUpdate& update) {
  const SlotRange checked_row = query.modification->checked_slots;
  const SlotRange row = query.modification->target->columns;
  const int index = assignment.column_index;
  if (rules.table->columns[index].is_generated || index == rules.table->partition_column_index ||
      IsIndexed(rules, index) || IsInForeignKey(*rules.table, index) ||
      HasRowTrigger(*rules.table, index) || ReadsColumn(row_checks.old_row, checked_row, index)) {
    return false;
  }
  ExpressionList checks;
  for (Expression* check : rules.checks) AppendConjuncts(check, checks);
  if (IsInvariant(*assignment.value, row)) {
    update.assignments.push_back(assignment);
    return !ReadsColumn(checks, rules.row_slots, index) && !ReadsColumn(conditions, row, index) &&
           !ReadsColumn(row_checks.new_row, checked_row, index);
  }
  const Type& type = rules.table->columns[index].type;
  if (!IsExactNumber(type) || ReadsColumn(query.outputs, row, index)) return false;
  IncrementedColumn& column = update.increments.emplace_back(IncrementedColumn{index});
  Expression* sum = StripAssignmentConversion(assignment.value, type, row, column);
  if (sum == nullptr) return false;
  const std::optional<ColumnOffset> delta = MatchSum(sum, {row, index});
  // `SET c = c` is a request for the exclusive lock.
  if (!delta || delta->empty()) return false;
  column.delta = *delta;
  return CollectBounds(checks, rules.row_slots, /*is_constraint=*/true, column) &&
         CollectBounds(row_checks.new_row, checked_row, /*is_constraint=*/true, column) &&
         CollectBounds(conditions, row, /*is_constraint=*/false, column);
}

}  // namespace

std::shared_ptr<CommutingUpdate> MatchCommutingUpdate(const Query& query, const WriteRules& rules,
                                                      const ExpressionList& guarded_conditions) {
  const Modification& modification = *query.modification;
  const Table& table = *rules.table;
  const SlotRange row = modification.target->columns;
  if (table.row_locking != RowLocking::kEscrow && !table.IsPartitioned()) return nullptr;
  const RowCheckConditions row_checks = ListRowCheckConditions(modification);
  ExpressionList conditions;
  for (Expression* condition : guarded_conditions) AppendUnguardedConjuncts(condition, conditions);
  if (!std::ranges::all_of(conditions, CanTestReservedRow) ||
      !std::ranges::all_of(row_checks.old_row, CanRepeat) ||
      !std::ranges::all_of(row_checks.new_row, CanRepeat) ||
      !std::ranges::all_of(rules.checks, CanRepeat)) {
    return nullptr;
  }
  // A reservation has no old or new row to store in a transition table.
  if (const TriggerGroup* triggers = modification.change_triggers;
      triggers != nullptr && (triggers->stores_old_rows || triggers->stores_new_rows))
    return nullptr;
  auto update = std::make_shared<CommutingUpdate>();
  for (const Assignment& assignment : modification.assignments) {
    if (!AddAssignment(query, rules, assignment, conditions, row_checks, *update)) return nullptr;
  }
  if (update->increments.empty()) return nullptr;

  for (int position = 0; position < table.GetStoredValueCount(); ++position) {
    const int index = table.row_layout.GetColumnIndex(position);
    if (index < 0 || table.columns[index].missing_value_row.empty())
      AppendRowValue(update->default_row, Value());
    if (index < 0) continue;
    const Column& column = table.columns[index];
    update->default_row += column.missing_value_row;
    if (std::ranges::count(modification.assignments, index, &Assignment::column_index) > 0)
      continue;
    const bool is_read = ReadsColumn(query.outputs, row, index) ||
                         ReadsColumn(row_checks.old_row, modification.checked_slots, index) ||
                         ReadsColumn(row_checks.new_row, modification.checked_slots, index);
    if (!is_read && !ReadsColumn(conditions, row, index)) continue;
    IncrementedColumn bounded_column{index};
    if (!is_read && IsExactNumber(column.type) &&
        CollectBounds(conditions, row, /*is_constraint=*/false, bounded_column)) {
      update->increments.push_back(std::move(bounded_column));
    } else {
      update->read_column_indexes.push_back(index);
    }
  }
  std::ranges::copy_if(
      guarded_conditions, std::back_inserter(update->other_conditions), [&](Expression* condition) {
        return std::ranges::none_of(update->increments, [&](const IncrementedColumn& column) {
          return ReadsColumn({condition}, row, column.column_index);
        });
      });
  return update;
}

}  // namespace tallydb::sql
