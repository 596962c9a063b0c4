#include <algorithm>

#include "sql/analyzer/query_analyzer.h"

namespace tallydb::sql {
namespace {

bool IsGrouped(const Query& query, SlotIndex slot) {
  return std::ranges::find(query.group_keys, slot, &GroupKey::slot) != query.group_keys.end();
}

// Returns true if `slot` is a column of a table in `source` whose primary key is grouped.
bool DependsOnGroupedKey(const Query& query, const Source& source, SlotIndex slot) {
  if (source.IsJoin()) {
    return DependsOnGroupedKey(query, *source.left, slot) ||
           DependsOnGroupedKey(query, *source.right, slot);
  }
  return source.columns.Contains(slot) && source.table != nullptr && source.table->primary_key &&
         std::ranges::all_of(source.table->primary_key->columns, [&](const IndexColumn& column) {
           return IsGrouped(query, source.columns.begin + column.column_index);
         });
}

Status CheckSlotIsGrouped(Scope& scope, SlotIndex slot, int location) {
  Query& query = *scope.query;
  if (query.from == nullptr || !query.from->extent.Contains(slot) || IsGrouped(query, slot)) {
    return {};
  }
  if (DependsOnGroupedKey(query, *query.from, slot)) {
    query.group_keys.push_back({scope.builder.MakeSlot(slot), slot, /*is_dependent=*/true});
    return {};
  }
  const SlotDescription& column = scope.builder.GetStatement().slots[slot];
  return scope.builder.AttachLocation(
      MakeError(StatusCode::kGroupingError,
                "column \"{}.{}\" must appear in the GROUP BY clause or be "
                "used in an aggregate function",
                column.relation_name, column.name),
      location);
}

Status ReplaceGroupKeys(Scope& scope, Expression& expression) {
  if (expression.IsConstant()) return {};
  for (const GroupKey& key : scope.query->group_keys) {
    if (!AreExpressionsEqual(*key.value, expression)) continue;
    expression = *scope.builder.MakeSlot(key.slot);
    return {};
  }
  if (expression.kind == ExpressionKind::kSlot) {
    return CheckSlotIsGrouped(scope, expression.index, expression.location);
  }
  if (expression.subquery != nullptr) {
    for (const SlotIndex slot : expression.subquery->outer_slots) {
      RETURN_IF_ERROR(CheckSlotIsGrouped(scope, slot, expression.location));
    }
  }
  for (Expression* argument : expression.arguments) {
    RETURN_IF_ERROR(ReplaceGroupKeys(scope, *argument));
  }
  return {};
}

}  // namespace

Status ApplyGrouping(Scope& scope) {
  Query& query = *scope.query;
  if (!query.is_grouped) return {};
  for (Expression* expression : ListUpperExpressions(query)) {
    RETURN_IF_ERROR(ReplaceGroupKeys(scope, *expression));
  }
  return {};
}

}  // namespace tallydb::sql
