#include "sql/ddl/possible_values.h"

#include <algorithm>

#include "sql/analyzer/expression_rewriter.h"
#include "sql/analyzer/properties.h"
#include "sql/analyzer/write_rules.h"
#include "sql/catalog/partition_set.h"
#include "sql/evaluator/evaluator.h"
#include "sql/types/array.h"
#include "sql/types/comparison.h"
#include "sql/types/key_codec.h"

namespace tallydb::sql {
namespace {

KeyRange MakeNullRange() { return {{kNullsLastKeyByte}, {kNullsLastKeyByte, '\0'}}; }

PossibleValues Unite(const std::vector<PossibleValues>& sets) {
  std::vector<KeyRange> ranges;
  for (const PossibleValues& set : sets)
    ranges.insert(ranges.end(), set.GetRanges().begin(), set.GetRanges().end());
  return PossibleValues(std::move(ranges));
}

PossibleValues IntersectAll(std::vector<PossibleValues> sets) {
  for (PossibleValues& set : sets) set = set.Complement();
  return Unite(sets).Complement();
}

// Returns the values for which `value comparison constant` is `result`.
PossibleValues SolveComparison(Comparison comparison, const Value& constant, bool result) {
  if (constant.IsNull()) return {};
  const KeyRange equal_keys = MakePrefixRange(EncodePartitionKey(constant));
  std::vector<KeyRange> ranges;
  if (SatisfiesComparison(comparison, -1) == result) ranges.push_back({"", equal_keys.begin});
  if (SatisfiesComparison(comparison, 0) == result) ranges.push_back(equal_keys);
  if (SatisfiesComparison(comparison, 1) == result)
    ranges.push_back({equal_keys.end, MakeNullRange().begin});
  return PossibleValues(std::move(ranges));
}

class ConditionSolver {
 public:
  ConditionSolver(SlotIndex slot, EvaluationContext context) : slot_(slot) {
    context.arena = &arena_;
    evaluator_.Begin(context, {});
  }

  // Returns values of the slot for which `condition` is `result`, and so not NULL, in any row. It
  // omits those for which that is not known.
  PossibleValues Solve(Expression& condition, bool result) {
    switch (condition.kind) {
      case ExpressionKind::kNot:
        return Solve(*condition.arguments[0], !result);
      case ExpressionKind::kAnd:
      case ExpressionKind::kOr: {
        std::vector<PossibleValues> sets;
        sets.reserve(condition.arguments.size());
        for (Expression* operand : condition.arguments) sets.push_back(Solve(*operand, result));
        return Combine(std::move(sets), condition.kind == ExpressionKind::kAnd, result);
      }
      case ExpressionKind::kIsNull: {
        if (!IsColumn(condition.arguments[0])) return {};
        const PossibleValues null_value({MakeNullRange()});
        return result ? null_value : null_value.Complement();
      }
      case ExpressionKind::kCompare:
      case ExpressionKind::kAnyElement:
      case ExpressionKind::kAllElements:
        return SolveConstantTest(condition, result);
      default:
        return {};
    }
  }

 private:
  static PossibleValues Combine(std::vector<PossibleValues> sets, bool is_conjunction,
                                bool result) {
    return is_conjunction == result ? IntersectAll(std::move(sets)) : Unite(sets);
  }

  bool IsColumn(Expression* expression) const {
    return StripOrderPreservingCasts(expression)->IsSlot(slot_);
  }

  // A stable expression, such as a date as a timestamptz, had the settings of each row's writer.
  static bool IsImmutableConstant(const Expression& expression) {
    return expression.volatility == Volatility::kImmutable && expression.routine == nullptr &&
           expression.kind != ExpressionKind::kSlot &&
           expression.kind != ExpressionKind::kOperand && !expression.type.descriptor &&
           std::ranges::all_of(expression.arguments, [](const Expression* argument) {
             return IsImmutableConstant(*argument);
           });
  }

  PossibleValues SolveConstantTest(Expression& condition, bool result) {
    if (condition.comparison == Comparison::kNone || !CanCompareEncodedKeys(&condition)) return {};
    const bool has_array = condition.kind != ExpressionKind::kCompare;
    const int side = has_array || IsColumn(condition.arguments[0]) ? 0 : 1;
    const Expression& operand = *condition.arguments[1 - side];
    Value constant;
    if (!IsColumn(condition.arguments[side]) || !IsImmutableConstant(operand) ||
        !evaluator_.Evaluate(operand, constant).IsOk() || constant.IsNull())
      return {};
    const Comparison comparison =
        side == 0 ? condition.comparison : CommuteComparison(condition.comparison);
    std::vector<PossibleValues> sets;
    for (const Value& element : has_array ? GetElements(constant) : std::vector{constant})
      sets.push_back(SolveComparison(comparison, element, result));
    return Combine(std::move(sets), condition.kind == ExpressionKind::kAllElements, result);
  }

  const SlotIndex slot_;
  Arena arena_;
  Evaluator evaluator_;
};

}  // namespace

PossibleValues::PossibleValues(std::vector<KeyRange> ranges) {
  std::ranges::sort(ranges, {}, &KeyRange::begin);
  for (KeyRange& range : ranges) {
    if (range.begin >= range.end) continue;
    if (ranges_.empty() || ranges_.back().end < range.begin) {
      ranges_.push_back(std::move(range));
    } else if (ranges_.back().end < range.end) {
      ranges_.back().end = std::move(range.end);
    }
  }
}

bool PossibleValues::HasNull() const {
  return !ranges_.empty() && ranges_.back().end > MakeNullRange().begin;
}

PossibleValues PossibleValues::Complement() const {
  std::vector<KeyRange> gaps(1);
  for (const KeyRange& range : ranges_) {
    gaps.back().end = range.begin;
    gaps.push_back({range.end, ""});
  }
  gaps.back().end = MakeNullRange().end;
  return PossibleValues(std::move(gaps));
}

PossibleValues PossibleValues::Intersect(const PossibleValues& other) const {
  return IntersectAll({*this, other});
}

Result<PossibleValues> DerivePossibleValues(const SchemaEditor& editor, const Table& table,
                                            int column_index) {
  AnalyzedStatement statement;
  StatementBuilder builder(statement, &editor.GetCatalog(), /*text=*/{});
  const SlotRange slots = builder.AddTableSlots(table.name, table);
  ConditionSolver solver(slots.begin + column_index, editor.GetEvaluationContext());
  std::vector<PossibleValues> rejected_sets;
  if (table.columns[column_index].is_not_null)
    rejected_sets.emplace_back(std::vector{MakeNullRange()});
  for (const CheckConstraint& check : table.checks) {
    if (!check.is_validated) continue;
    ASSIGN_OR_RETURN(
        Expression* const condition,
        AnalyzeStoredCondition(builder, check.expression, check.conversion_rules, table, slots));
    // A constraint accepts a row for which it is NULL.
    rejected_sets.push_back(solver.Solve(*condition, /*result=*/false));
  }
  return Unite(rejected_sets).Complement();
}

}  // namespace tallydb::sql
