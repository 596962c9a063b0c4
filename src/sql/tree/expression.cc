#include "sql/tree/expression.h"

#include <algorithm>
#include <array>

#include "sql/tree/query.h"
#include "sql/types/comparison.h"
#include "sql/types/row_codec.h"

namespace tallydb::sql {
namespace {

// Indexed by Comparison.
constexpr std::array<std::string_view, 7> kComparisonNames = {"", "=", "<>", "<", "<=", ">", ">="};

}  // namespace

Comparison FindComparison(std::string_view operator_name) {
  const auto* found = std::ranges::find(kComparisonNames, operator_name);
  if (found == kComparisonNames.end()) return Comparison::kNone;
  return static_cast<Comparison>(found - kComparisonNames.begin());
}

std::string_view GetComparisonName(Comparison comparison) {
  return kComparisonNames[static_cast<size_t>(comparison)];
}

Comparison CommuteComparison(Comparison comparison) {
  switch (comparison) {
    case Comparison::kLess:
      return Comparison::kGreater;
    case Comparison::kLessOrEqual:
      return Comparison::kGreaterOrEqual;
    case Comparison::kGreater:
      return Comparison::kLess;
    case Comparison::kGreaterOrEqual:
      return Comparison::kLessOrEqual;
    default:
      return comparison;
  }
}

bool AreConstantsIdentical(const Value& left, const Value& right) {
  std::string left_bytes;
  std::string right_bytes;
  AppendRowValue(left_bytes, left);
  AppendRowValue(right_bytes, right);
  return left_bytes == right_bytes;
}

bool AreNodesEqual(const Expression& left, const Expression& right) {
  if (left.kind != right.kind || left.type != right.type || left.index != right.index ||
      left.comparison != right.comparison || left.function != right.function ||
      left.name != right.name || left.subquery != right.subquery ||
      (left.function != nullptr && left.name != "select_field" &&
       HasOnlyAsciiLetters(left.collation) != HasOnlyAsciiLetters(right.collation))) {
    return false;
  }
  if (left.routine != nullptr && (left.routine->routine != right.routine->routine ||
                                  left.routine->has_c_collation != right.routine->has_c_collation))
    return false;
  return !left.IsConstant() || AreConstantsIdentical(left.constant, right.constant);
}

bool AreExpressionsEqual(const Expression& left, const Expression& right) {
  if (&left == &right) return true;
  return AreNodesEqual(left, right) &&
         std::ranges::equal(left.arguments, right.arguments,
                            [](const Expression* first, const Expression* second) {
                              return AreExpressionsEqual(*first, *second);
                            });
}

void VisitSlots(const Expression& expression, absl::FunctionRef<void(SlotIndex)> visit) {
  if (expression.kind == ExpressionKind::kSlot) return visit(expression.index);
  if (expression.subquery == nullptr) {
    for (const Expression* argument : expression.arguments) VisitSlots(*argument, visit);
    return;
  }
  for (const SlotIndex slot : expression.subquery->outer_slots) visit(slot);
  for (const Expression* argument : expression.arguments) {
    VisitSlots(*argument, [&](SlotIndex slot) {
      if (!expression.subquery->output_slots.Contains(slot)) visit(slot);
    });
  }
}

bool ReadsSlotIn(const Expression& expression, SlotRange range) {
  bool is_found = false;
  VisitSlots(expression, [&](SlotIndex slot) { is_found |= range.Contains(slot); });
  return is_found;
}

bool ReadsOnlySlotsIn(const Expression& expression, SlotRange range) {
  bool has_other_slot = false;
  VisitSlots(expression, [&](SlotIndex slot) { has_other_slot |= !range.Contains(slot); });
  return !has_other_slot;
}

bool ContainsSubquery(const Expression& expression) {
  return expression.subquery != nullptr ||
         std::ranges::any_of(expression.arguments, [](const Expression* argument) {
           return ContainsSubquery(*argument);
         });
}

void AppendConjuncts(Expression* condition, ExpressionList& conjuncts) {
  if (condition == nullptr) return;
  if (condition->kind == ExpressionKind::kAnd) {
    for (Expression* argument : condition->arguments) AppendConjuncts(argument, conjuncts);
  } else if (!condition->IsConstant() || !condition->constant.GetBool()) {
    conjuncts.push_back(condition);
  }
}

bool IsRelabeling(TypeId source, TypeId target) {
  const auto is_text = [](TypeId id) { return id == TypeId::kText || id == TypeId::kVarchar; };
  return source == target || (is_text(source) && (is_text(target) || target == TypeId::kBpchar));
}

Expression* StripOrderPreservingCasts(Expression* expression) {
  while (expression->kind == ExpressionKind::kCast &&
         expression->type.modifier == kNoTypeModifier) {
    const TypeId source = expression->arguments[0]->type.id;
    const TypeId target = expression->type.id;
    const bool is_lossless = target == TypeId::kText || target == TypeId::kInt8 ||
                             target == TypeId::kOid || target == source;
    if (!is_lossless || source == TypeId::kUnknown || !HaveSameOrdering(source, target)) break;
    expression = expression->arguments[0];
  }
  return expression;
}

}  // namespace tallydb::sql
