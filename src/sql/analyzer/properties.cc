#include "sql/analyzer/properties.h"

#include <algorithm>

#include "sql/analyzer/record_comparison.h"
#include "sql/analyzer/user_type_coercion.h"

namespace tallydb::sql {
namespace {

bool IsIndependentOfRows(const Expression* expression) {
  return expression->kind != ExpressionKind::kSlot &&
         expression->kind != ExpressionKind::kOperand && expression->subquery == nullptr &&
         std::ranges::all_of(expression->arguments, IsIndependentOfRows);
}

bool RunsNoStatement(const Expression* expression) {
  return expression->subquery == nullptr && expression->routine == nullptr &&
         !IsElementDomainCheck(*expression) &&
         std::ranges::all_of(expression->arguments, RunsNoStatement);
}

bool HasVolatileExpression(const Source& source) {
  if (source.IsJoin()) {
    return (source.condition != nullptr && !CanRepeat(source.condition)) ||
           HasVolatileExpression(*source.left) || HasVolatileExpression(*source.right);
  }
  return std::ranges::any_of(
      source.rows, [](const ExpressionList& row) { return !std::ranges::all_of(row, CanRepeat); });
}

bool IsUncorrelatedCall(const SetCall& call) {
  return std::ranges::all_of(
      call.arguments, [](const Expression* argument) { return ReadsOnlySlotsIn(*argument, {}); });
}

bool IsFallibleNode(const Expression& node) {
  return node.kind == ExpressionKind::kCall || node.kind == ExpressionKind::kCast ||
         node.subquery != nullptr ||
         (node.function != nullptr && node.comparison == Comparison::kNone);
}

// Returns true if `query` can hide a row that has passed the filter of its scan.
bool HidesRowsAfterScan(const Query& query) {
  return query.is_barrier_view &&
         (query.from == nullptr || query.from->kind != SourceKind::kTable || query.is_grouped ||
          query.is_distinct || (query.where != nullptr && ContainsSubquery(*query.where)));
}

bool CanFailAfterPush(const Query& query, const Expression& condition, SlotRange columns) {
  bool can_fail = HidesRowsAfterScan(query) ? CanRevealEvaluation(&condition)
                                            : CanFailForSomeRow(&condition, columns);
  VisitSlots(condition, [&](SlotIndex slot) {
    const int index = slot - columns.begin;
    can_fail |= index >= 0 && index < std::ssize(query.outputs) &&
                CanFailForSomeRow(query.outputs[index], {0, INT32_MAX});
  });
  return can_fail;
}

// Returns true if `condition` reads a value that is equal to a different one, as 1.0 is to 1.00.
bool CanDistinguishEqualValues(const Query& query, const Expression& condition, SlotRange columns) {
  columns.end = columns.begin + query.output_slots.GetSize();  // Omits a presence slot.
  bool is_found = false;
  VisitSlots(condition, [&](SlotIndex slot) {
    is_found |= columns.Contains(slot) &&
                !IsKeyEncodingLossless(query.output_columns[slot - columns.begin].type.id);
  });
  return is_found;
}

// Returns true if `condition` is a combination of comparisons of columns with other values.
bool OnlyComparesColumns(const Expression& condition, SlotRange columns) {
  const ExpressionKind kind = condition.kind;
  const bool is_logical =
      kind == ExpressionKind::kAnd || kind == ExpressionKind::kOr || kind == ExpressionKind::kNot;
  if (!is_logical && kind != ExpressionKind::kIsNull && condition.comparison == Comparison::kNone)
    return false;
  return kind != ExpressionKind::kExtremum &&
         std::ranges::all_of(condition.arguments, [&](const Expression* argument) {
           if (is_logical) return OnlyComparesColumns(*argument, columns);
           return argument->kind == ExpressionKind::kSlot || !ReadsSlotIn(*argument, columns);
         });
}

// Returns true if `condition` has one result for all rows of a window partition of `query`, and for
// all rows of a group of its DISTINCT ON.
bool AcceptsWholePartitions(const Query& query, const Expression& condition, SlotRange columns) {
  if (query.has_side_effects || (CanDistinguishEqualValues(query, condition, columns) &&
                                 !OnlyComparesColumns(condition, columns)))
    return false;
  bool reads_only_keys = true;
  VisitSlots(condition, [&](SlotIndex slot) {
    const int index = slot - columns.begin;
    if (!columns.Contains(slot) || index >= std::ssize(query.outputs)) return;
    const auto has_output = [&](std::span<const SortKey> keys) {
      return std::ranges::any_of(keys, [&](const SortKey& key) {
        return AreExpressionsEqual(*key.value, *query.outputs[index]);
      });
    };
    reads_only_keys &=
        std::ranges::all_of(query.window_calls, has_output, &WindowCall::partition_keys) &&
        (!query.is_distinct_on ||
         has_output(std::span(query.sort_keys).first(query.distinct_key_count)));
  });
  return reads_only_keys;
}

}  // namespace

bool IsImmutable(const Expression* expression) {
  return expression->volatility == Volatility::kImmutable;
}

bool HasImmutableInput(const AggregateCall& call) {
  return std::ranges::all_of(call.arguments, IsImmutable) &&
         (call.filter == nullptr || IsImmutable(call.filter));
}

bool DependsOnInputOrder(const AggregateCall& call) {
  if (call.steps || !HasImmutableInput(call)) return true;
  const std::string_view name = call.name;
  if (name == "sum" || name == "avg") return call.is_distinct || IsFloatType(call.result_type.id);
  if (name == "min" || name == "max") return !IsKeyEncodingLossless(call.result_type.id);
  return name != "count" && name != "bool_and" && name != "bool_or";
}

bool CanRepeat(const Expression* expression) {
  return expression->volatility != Volatility::kVolatile;
}

bool CanRepeatCheaply(const Expression* expression) {
  return CanRepeat(expression) && !ContainsSubquery(*expression);
}

bool CanEvaluateOncePerScan(const Expression* expression) {
  if (CanRepeat(expression)) return true;
  if (expression->kind == ExpressionKind::kCast) {
    return CanEvaluateOncePerScan(expression->arguments[0]);
  }
  // An uncorrelated subquery runs once per execution, even if it has side effects.
  return expression->subquery != nullptr && expression->kind != ExpressionKind::kAnySubquery &&
         (expression->subquery->outer_slots.empty() ||
          expression->subquery->runs_once_per_invocation);
}

bool IsStableOperation(const Expression& node) {
  return node.subquery == nullptr && node.volatility == Volatility::kStable;
}

bool CanCacheForExecution(const AnalyzedStatement& statement, const Expression* expression) {
  // A volatile function can change a setting that a stable function reads.
  return (IsImmutable(expression) ||
          (CanRepeat(expression) && !statement.calls_volatile_function)) &&
         IsIndependentOfRows(expression);
}

bool CanStoreForAllOuterRows(const AnalyzedStatement& statement, const Source& source,
                             const ExpressionList& conditions) {
  if (!statement.calls_volatile_function || HasSideEffects(source)) return true;
  bool has_subquery = !source.subqueries.empty() || source.IsJoin();
  bool has_stable_call = false;
  const auto inspect_expressions = [&](const ExpressionList& expressions) {
    for (const Expression* expression : expressions) {
      has_subquery |= ContainsSubquery(*expression);
      has_stable_call |= IsStableOperation(*expression);
    }
  };
  inspect_expressions(conditions);
  std::ranges::for_each(source.rows, inspect_expressions);
  if (!has_subquery) return !has_stable_call;
  // Any expression of the statement can belong to such a subquery.
  return std::ranges::none_of(statement.expressions, IsStableOperation);
}

bool CanFailForSomeRow(const Expression* expression, SlotRange row) {
  expression = StripOrderPreservingCasts(expression);
  if (IsFallibleNode(*expression)) return ReadsSlotIn(*expression, row);
  // One argument of these decides whether another is evaluated, or supplies its operand.
  if (const ExpressionKind kind = expression->kind;
      kind == ExpressionKind::kAnd || kind == ExpressionKind::kOr ||
      kind == ExpressionKind::kCase || kind == ExpressionKind::kCoalesce ||
      kind == ExpressionKind::kLet)
    return ReadsSlotIn(*expression, row) && CanRevealEvaluation(expression);
  return std::ranges::any_of(expression->arguments, [&](const Expression* argument) {
    return CanFailForSomeRow(argument, row);
  });
}

bool CanRevealEvaluation(const Expression* expression) {
  expression = StripOrderPreservingCasts(expression);
  // An array can exceed the size of a value, and records can have fields that are not comparable.
  return IsFallibleNode(*expression) || expression->kind == ExpressionKind::kArray ||
         GetElementType(expression->type.id) == TypeId::kRecord ||
         std::ranges::any_of(expression->arguments, CanRevealEvaluation);
}

bool CanEvaluateBeforeExecution(const Expression* expression) {
  return CanRepeat(expression) && RunsNoStatement(expression) && IsIndependentOfRows(expression);
}

bool CanTestAnyRow(const Expression* condition, SlotRange row) {
  return CanRepeat(condition) && RunsNoStatement(condition) && ReadsOnlySlotsIn(*condition, row) &&
         !CanFailForSomeRow(condition, row);
}

bool CanCompareEncodedKeys(const Expression* condition) {
  const Type& left = condition->arguments[0]->type;
  return GetElementType(left.id) != TypeId::kRecord ||
         HaveSameKeyEncoding(left, condition->arguments[1]->type);
}

bool CanPushCondition(const Query& query, const Expression* condition, SlotRange columns) {
  if (!CanRepeat(condition) || !query.CommutesWithPartitionFilter()) return false;
  if (!query.CommutesWithFilter() && !AcceptsWholePartitions(query, *condition, columns))
    return false;
  if (query.is_security_barrier && CanFailAfterPush(query, *condition, columns)) return false;
  // A condition on other slots would repeat the side effects for each of their values.
  if (query.has_side_effects && !ReadsOnlySlotsIn(*condition, columns)) return false;
  return !query.is_set_difference || !CanDistinguishEqualValues(query, *condition, columns);
}

bool CanInline(const Query& query) { return !query.has_side_effects; }

bool CanRepeatCall(const SetCall& call) {
  return !call.is_volatile && std::ranges::all_of(call.arguments, CanRepeat);
}

bool HasSideEffects(const Source& source) {
  if (source.IsJoin()) return HasSideEffects(*source.left) || HasSideEffects(*source.right);
  return !std::ranges::all_of(source.calls, CanRepeatCall) ||
         std::ranges::any_of(source.subqueries, &Query::has_side_effects) ||
         (source.kind == SourceKind::kCommonTable && source.common_table->query->has_side_effects);
}

bool CanChoosePlanByCost(const Query& query) {
  return query.from != nullptr && !HasSideEffects(*query.from) &&
         !HasVolatileExpression(*query.from) && (query.where == nullptr || CanRepeat(query.where));
}

bool MustRunCallOnce(const SetCall& call) {
  return !CanRepeatCall(call) && IsUncorrelatedCall(call);
}

bool MustRunOnce(const Source& source) {
  if (source.kind == SourceKind::kFunctions) {
    return HasSideEffects(source) && std::ranges::all_of(source.calls, IsUncorrelatedCall);
  }
  return source.is_reopened && HasSideEffects(source) &&
         std::ranges::all_of(source.subqueries,
                             [](const Query* query) { return query->outer_slots.empty(); });
}

bool CanReuseForEqualOuterValues(const Query& query) { return !query.has_side_effects; }

bool MustRunInEachIteration(const AnalyzedStatement& statement, const Query& query) {
  // PostgreSQL can keep the hashed rows of a subquery, but rescans a single computed row. Another
  // run of a locking clause skips the rows that the statement has written, and so exceeds its
  // LIMIT.
  return query.has_side_effects && query.from == nullptr &&
         std::all_of(statement.queries.begin() + query.index, statement.queries.end(),
                     [](const Query& nested) { return nested.locked_sources.empty(); });
}

}  // namespace tallydb::sql
