#include "sql/analyzer/implication.h"

#include <algorithm>

#include "sql/analyzer/expression_rewriter.h"
#include "sql/types/array.h"
#include "sql/types/comparison.h"

namespace tallydb::sql {
namespace {

// `value` compared with a constant, or with any or all of the elements of a constant array.
struct ConstantTest {
  const Expression* value;
  Comparison comparison;
  std::vector<Value> constants;
  bool requires_all = false;
};

// Reads x, NOT x, x = false, x <> true and x IS FALSE as equalities of x.
ConstantTest MatchTruthTest(Expression* condition) {
  if (condition->kind == ExpressionKind::kIsTrue) condition = condition->arguments[0];
  bool truth_value = true;
  for (;; condition = condition->arguments[0]) {
    if (condition->kind == ExpressionKind::kNot) {
      truth_value = !truth_value;
      continue;
    }
    const bool is_equality = condition->comparison == Comparison::kEqual;
    if (condition->kind != ExpressionKind::kCompare ||
        (!is_equality && condition->comparison != Comparison::kNotEqual) ||
        condition->arguments[1]->constant.GetType() != TypeId::kBool) {
      return {condition, Comparison::kEqual, {Value::MakeBool(truth_value)}};
    }
    if (condition->arguments[1]->constant.GetBool() != is_equality) truth_value = !truth_value;
  }
}

ConstantTest MatchConstantTest(Expression& condition) {
  const bool requires_all = condition.kind == ExpressionKind::kAllElements;
  const bool has_array = requires_all || condition.kind == ExpressionKind::kAnyElement;
  if (condition.comparison == Comparison::kNone ||
      (condition.kind != ExpressionKind::kCompare && !has_array)) {
    return MatchTruthTest(&condition);
  }
  const int side = !has_array && condition.arguments[0]->IsConstant() ? 0 : 1;
  const Value& constant = condition.arguments[side]->constant;
  if (constant.IsNull() || constant.GetType() == TypeId::kBool) return MatchTruthTest(&condition);
  return {StripOrderPreservingCasts(condition.arguments[1 - side]),
          side == 0 ? CommuteComparison(condition.comparison) : condition.comparison,
          has_array ? GetElements(constant) : std::vector{constant}, requires_all};
}

// Returns true if `x known bound` implies `x required limit`.
bool ImpliesComparison(Comparison known, const Value& bound, Comparison required,
                       const Value& limit) {
  if (bound.IsNull()) return true;  // No x passes the known test.
  if (limit.IsNull() || !HaveSameOrdering(bound.GetType(), limit.GetType())) return false;
  const int order = CompareValues(bound, limit);
  if (known == Comparison::kEqual) return SatisfiesComparison(required, order);
  if (known == Comparison::kNotEqual) return required == known && order == 0;
  const bool is_lower_bound = known == Comparison::kGreater || known == Comparison::kGreaterOrEqual;
  const int side = is_lower_bound ? 1 : -1;  // The sign of CompareValues(x, bound) if they differ.
  const bool includes_bound = SatisfiesComparison(known, 0);
  if (order * side < 0 || !SatisfiesComparison(required, side)) return false;
  return order != 0 || !includes_bound || SatisfiesComparison(required, 0);
}

// Returns true if one of `known_tests` implies that required.value passes `required`.
bool ImpliesConstantTest(std::span<const ConstantTest> known_tests, const ConstantTest& required) {
  const auto implies_any_of = [&](std::span<const Value> limits) {
    return std::ranges::any_of(known_tests, [&](const ConstantTest& known) {
      const auto is_sufficient = [&](const Value& bound) {
        return std::ranges::any_of(limits, [&](const Value& limit) {
          return ImpliesComparison(known.comparison, bound, required.comparison, limit);
        });
      };
      return AreExpressionsEqual(*known.value, *required.value) &&
             (known.requires_all ? std::ranges::any_of(known.constants, is_sufficient)
                                 : std::ranges::all_of(known.constants, is_sufficient));
    });
  };
  if (!required.requires_all) return implies_any_of(required.constants);
  return std::ranges::all_of(required.constants, [&](const Value& limit) {
    return implies_any_of({&limit, 1});
  });
}

// Returns true if `known` is an IN list, each of whose items implies an operand of `disjunction`.
bool ImpliesOperandForEachItem(const ConstantTest& known, Expression& disjunction) {
  return !known.requires_all && std::ranges::all_of(known.constants, [&](const Value& item) {
    const ConstantTest item_test{known.value, known.comparison, {item}};
    return std::ranges::any_of(disjunction.arguments, [&](Expression* operand) {
      return ImpliesConstantTest({&item_test, 1}, MatchConstantTest(*operand));
    });
  });
}

// Returns true if `condition` is a disjunction, each of whose operands implies `predicate`.
bool ImpliesInEveryBranch(Expression& condition, Expression& predicate) {
  return condition.kind == ExpressionKind::kOr &&
         std::ranges::all_of(condition.arguments, [&](Expression* branch) {
           ExpressionList conjuncts;
           AppendConjuncts(branch, conjuncts);
           return ImpliesPredicate(conjuncts, predicate);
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

// Does not split the disjunctions in `conjuncts`, which at every level would take exponential time.
bool ImpliesWithoutBranching(const ExpressionList& conjuncts, Expression& predicate) {
  const auto is_implied = [&](Expression* part) {
    return ImpliesWithoutBranching(conjuncts, *part);
  };
  if (predicate.IsConstant()) return predicate.constant.GetBool();
  if (predicate.kind == ExpressionKind::kAnd)
    return std::ranges::all_of(predicate.arguments, is_implied);
  if (predicate.kind == ExpressionKind::kOr && std::ranges::any_of(predicate.arguments, is_implied))
    return true;
  std::vector<ConstantTest> known_tests;
  for (Expression* condition : conjuncts) {
    const ConstantTest& known = known_tests.emplace_back(MatchConstantTest(*condition));
    if (AreExpressionsEqual(*condition, predicate) || ImpliesNotNull(*condition, predicate) ||
        (predicate.kind == ExpressionKind::kOr && ImpliesOperandForEachItem(known, predicate))) {
      return true;
    }
  }
  return ImpliesConstantTest(known_tests, MatchConstantTest(predicate));
}

// Returns the parameter that one of `conjuncts` equates with `value`, or null.
Expression* FindEqualParameter(const ExpressionList& conjuncts, Expression& value) {
  for (Expression* condition : conjuncts) {
    if (condition->kind == ExpressionKind::kCompare &&
        condition->comparison == Comparison::kEqual &&
        AreExpressionsEqual(*condition->arguments[0], value) &&
        StripOrderPreservingCasts(condition->arguments[1])->kind == ExpressionKind::kParameter) {
      return condition->arguments[1];
    }
  }
  return nullptr;
}

}  // namespace

Expression* DeriveParameterCondition(StatementBuilder& builder, const ExpressionList& conjuncts,
                                     Expression* predicate) {
  ExpressionList parts;
  AppendConjuncts(predicate, parts);
  std::erase_if(parts, [&](Expression* part) { return ImpliesPredicate(conjuncts, *part); });
  for (Expression*& part : parts) {
    part = RewriteExpression(
        builder, part, [&](Expression* node) { return FindEqualParameter(conjuncts, *node); });
    if (!ReadsOnlySlotsIn(*part, {})) return nullptr;
  }
  return builder.CombineConditions(ExpressionKind::kAnd, std::move(parts));
}

bool ImpliesPredicate(const ExpressionList& conjuncts, Expression& predicate) {
  if (predicate.kind == ExpressionKind::kAnd) {
    return std::ranges::all_of(
        predicate.arguments, [&](Expression* part) { return ImpliesPredicate(conjuncts, *part); });
  }
  return ImpliesWithoutBranching(conjuncts, predicate) ||
         std::ranges::any_of(conjuncts, [&](Expression* condition) {
           return ImpliesInEveryBranch(*condition, predicate);
         });
}

}  // namespace tallydb::sql
