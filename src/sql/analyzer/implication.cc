#include "sql/analyzer/implication.h"

#include <algorithm>
#include <optional>

#include "sql/types/array.h"
#include "sql/types/comparison.h"

namespace tallydb::sql {
namespace {

// `value` compared with a constant, or with any element of a constant array.
struct ConstantTest {
  const Expression* value;
  Comparison comparison;
  std::vector<Value> constants;
};

std::optional<ConstantTest> MatchConstantTest(Expression& expression) {
  if (expression.comparison == Comparison::kNone ||
      (expression.kind != ExpressionKind::kCompare &&
       expression.kind != ExpressionKind::kAnyElement)) {
    return std::nullopt;
  }
  const Expression& right = *expression.arguments[1];
  if (!right.IsConstant() || right.constant.IsNull()) return std::nullopt;
  ConstantTest test{StripOrderPreservingCasts(expression.arguments[0]), expression.comparison,
                    expression.kind == ExpressionKind::kCompare ? std::vector{right.constant}
                                                                : GetElements(right.constant)};
  std::erase_if(test.constants, [](const Value& constant) { return constant.IsNull(); });
  return test;
}

// Returns true if `x known bound` implies `x required limit`.
bool ImpliesComparison(Comparison known, const Value& bound, Comparison required,
                       const Value& limit) {
  if (!HaveSameOrdering(bound.GetType(), limit.GetType())) return false;
  const int order = CompareValues(bound, limit);
  if (known == Comparison::kEqual) return SatisfiesComparison(required, order);
  if (known == Comparison::kNotEqual) return required == known && order == 0;
  const bool is_lower_bound = known == Comparison::kGreater || known == Comparison::kGreaterOrEqual;
  const int side = is_lower_bound ? 1 : -1;  // The sign of CompareValues(x, bound) if they differ.
  const bool includes_bound = SatisfiesComparison(known, 0);
  if (order * side < 0 || !SatisfiesComparison(required, side)) return false;
  return order != 0 || !includes_bound || SatisfiesComparison(required, 0);
}

bool ImpliesConstantTest(Expression& condition, Expression& predicate) {
  const std::optional<ConstantTest> known = MatchConstantTest(condition);
  const std::optional<ConstantTest> required = MatchConstantTest(predicate);
  if (!known || !required || !AreExpressionsEqual(*known->value, *required->value)) return false;
  return std::ranges::all_of(known->constants, [&](const Value& bound) {
    return std::ranges::any_of(required->constants, [&](const Value& limit) {
      return ImpliesComparison(known->comparison, bound, required->comparison, limit);
    });
  });
}

bool ImpliesNotNull(Expression& condition, Expression& predicate) {
  if (predicate.kind != ExpressionKind::kNot ||
      predicate.arguments[0]->kind != ExpressionKind::kIsNull ||
      (condition.kind != ExpressionKind::kCompare &&
       condition.kind != ExpressionKind::kAnyElement)) {
    return false;
  }
  return std::ranges::any_of(condition.arguments, [&](Expression* operand) {
    return AreExpressionsEqual(*StripOrderPreservingCasts(operand),
                               *predicate.arguments[0]->arguments[0]);
  });
}

}  // namespace

bool ImpliesPredicate(const ExpressionList& conjuncts, Expression& predicate) {
  const auto is_implied = [&](Expression* part) { return ImpliesPredicate(conjuncts, *part); };
  if (predicate.kind == ExpressionKind::kAnd) {
    return std::ranges::all_of(predicate.arguments, is_implied);
  }
  if (predicate.kind == ExpressionKind::kOr &&
      std::ranges::any_of(predicate.arguments, is_implied)) {
    return true;
  }
  return std::ranges::any_of(conjuncts, [&](Expression* condition) {
    return AreExpressionsEqual(*condition, predicate) || ImpliesNotNull(*condition, predicate) ||
           ImpliesConstantTest(*condition, predicate);
  });
}

}  // namespace tallydb::sql
