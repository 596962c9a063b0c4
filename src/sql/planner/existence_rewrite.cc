#include "sql/planner/existence_rewrite.h"

#include <algorithm>

#include "sql/analyzer/properties.h"
#include "sql/planner/row_lock_planner.h"

namespace tallydb::sql {
namespace {

// The WHERE clause of a subquery.
struct CorrelatedConditions {
  ExpressionList local_conditions;
  ExpressionList equalities;  // Each compares an inner column with an outer one.
};

bool IsLocalCondition(const Expression* condition, SlotRange extent) {
  return ReadsOnlySlotsIn(*condition, extent) && !CanFailForSomeRow(condition, extent);
}

bool IsUncorrelatedJoinOfTables(const Source& source) {
  if (!source.IsJoin()) return source.kind == SourceKind::kTable;
  return (source.condition == nullptr || IsLocalCondition(source.condition, source.extent)) &&
         IsUncorrelatedJoinOfTables(*source.left) && IsUncorrelatedJoinOfTables(*source.right);
}

std::optional<CorrelatedConditions> SplitExistenceTest(const Expression& test) {
  if (test.kind != ExpressionKind::kExistsSubquery) return std::nullopt;
  const Query& query = *test.subquery;
  if (!CanInline(query) || query.is_grouped || query.is_distinct || !query.sort_keys.empty() ||
      !query.CommutesWithFilter() || query.from == nullptr ||
      !IsUncorrelatedJoinOfTables(*query.from)) {
    return std::nullopt;
  }
  const auto is_column = [](Expression* value) {
    return StripOrderPreservingCasts(value)->kind == ExpressionKind::kSlot;
  };
  ExpressionList conditions;
  AppendConjuncts(query.where, conditions);
  CorrelatedConditions parts;
  for (Expression* condition : conditions) {
    if (IsLocalCondition(condition, query.from->extent)) {
      parts.local_conditions.push_back(condition);
    } else if (!MatchHashKeys({condition}, query.from->extent).keys.empty() &&
               std::ranges::all_of(condition->arguments, is_column)) {
      parts.equalities.push_back(condition);
    } else {
      return std::nullopt;
    }
  }
  return parts.equalities.empty() ? std::nullopt : std::optional(parts);
}

// Changes `query` to return the inner columns of parts.equalities.
Expression* MakeMembershipTest(StatementBuilder& builder, Query& query,
                               const CorrelatedConditions& parts) {
  query.is_existence_test = false;
  query.outer_slots.clear();
  query.where = builder.CombineConditions(ExpressionKind::kAnd, parts.local_conditions);
  query.outputs.clear();
  query.output_columns.clear();
  query.output_slots.begin = builder.GetSlotCount();
  ExpressionList tests;
  for (const Expression* equality : parts.equalities) {
    ExpressionNode test = *equality;
    if (ReadsSlotIn(*test.arguments[0], query.from->extent))
      std::swap(test.arguments[0], test.arguments[1]);
    Expression* column = query.outputs.emplace_back(test.arguments[1]);
    query.output_columns.push_back({"value", column->type});
    test.arguments[1] = builder.MakeSlot(builder.AddSlot("EXISTS", "value", column->type));
    tests.push_back(builder.Add(std::move(test)));
  }
  query.output_slots.end = builder.GetSlotCount();
  return builder.Add(
      {.kind = ExpressionKind::kAnySubquery,
       .volatility = Volatility::kStable,
       .type = kBoolType,
       .arguments = {builder.CombineConditions(ExpressionKind::kAnd, std::move(tests))},
       .subquery = &query});
}

}  // namespace

Status RewriteExistenceTests(PlanBuilder& planner, Source& from, ExpressionList& conditions) {
  // The join would change the order in which rows are locked.
  if (LocksScannedRows(planner.GetStatementBuilder().GetStatement())) return {};
  for (Expression*& condition : conditions) {
    const std::optional<CorrelatedConditions> parts = SplitExistenceTest(*condition);
    if (!parts || !ReadsSlotIn(*condition, from.extent)) continue;
    Query& query = *condition->subquery;
    RETURN_IF_ERROR(planner.PrepareSource(from));
    RETURN_IF_ERROR(planner.PrepareSource(*query.from));
    ExpressionList outer_conditions = conditions;
    std::erase(outer_conditions, condition);
    const Estimate outer = planner.EstimateSource(from, outer_conditions);
    const Estimate inner = planner.EstimateSource(*query.from, parts->local_conditions);
    std::ranges::copy(parts->equalities, std::back_inserter(outer_conditions));
    const double lookup_cost = planner.EstimateSource(from, outer_conditions).cost;
    if (inner.cost + inner.row_count * lookup_cost <
        outer.cost + outer.row_count * kHashProbeCost) {
      condition = MakeMembershipTest(planner.GetStatementBuilder(), query, *parts);
    }
  }
  return {};
}

}  // namespace tallydb::sql
