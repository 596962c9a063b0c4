#include "sql/planner/outer_join_reduction.h"

#include <algorithm>

namespace tallydb::sql {
namespace {

// Returns true only if `value` is NULL whenever all the slots `nulls` are.
bool PropagatesNull(const Expression& value, SlotRange nulls) {
  if (value.kind == ExpressionKind::kSlot) return nulls.Contains(value.index);
  const bool is_strict = value.kind == ExpressionKind::kCompare ||
                         value.kind == ExpressionKind::kCast ||
                         value.kind == ExpressionKind::kNot ||
                         (value.kind == ExpressionKind::kCall && value.is_strict);
  return is_strict && std::ranges::any_of(value.arguments, [&](const Expression* argument) {
           return PropagatesNull(*argument, nulls);
         });
}

// Returns true only if `condition` is not true whenever all the slots `nulls` are NULL.
bool RejectsNull(const Expression& condition, SlotRange nulls) {
  const ExpressionList& arguments = condition.arguments;
  const auto rejects_null = [&](const Expression* part) { return RejectsNull(*part, nulls); };
  if (condition.kind == ExpressionKind::kAnd) return std::ranges::any_of(arguments, rejects_null);
  if (condition.kind == ExpressionKind::kOr) return std::ranges::all_of(arguments, rejects_null);
  if (condition.kind == ExpressionKind::kAnyElement) return PropagatesNull(*arguments[0], nulls);
  if (condition.kind == ExpressionKind::kNot && arguments[0]->kind == ExpressionKind::kIsNull) {
    return PropagatesNull(*arguments[0]->arguments[0], nulls);
  }
  return PropagatesNull(condition, nulls);
}

}  // namespace

void ReduceOuterJoins(Source& source, ExpressionList conditions) {
  if (!source.IsJoin()) return;
  const auto rejects_nulls_of = [&](const Source* input) {
    return std::ranges::any_of(conditions, [&](const Expression* condition) {
      return RejectsNull(*condition, input->extent);
    });
  };
  if (source.kind == SourceKind::kFullJoin) {
    if (!rejects_nulls_of(source.left) && rejects_nulls_of(source.right))
      std::swap(source.left, source.right);
    if (rejects_nulls_of(source.left)) {
      source.kind = SourceKind::kLeftJoin;
    } else {
      conditions.clear();
    }
  }
  if (rejects_nulls_of(source.right)) source.kind = SourceKind::kInnerJoin;
  if (source.kind == SourceKind::kInnerJoin) AppendConjuncts(source.condition, conditions);
  ReduceOuterJoins(*source.left, conditions);
  if (source.kind == SourceKind::kLeftJoin) {
    conditions.clear();
    AppendConjuncts(source.condition, conditions);
  }
  ReduceOuterJoins(*source.right, std::move(conditions));
}

}  // namespace tallydb::sql
