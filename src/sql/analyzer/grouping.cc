#include <algorithm>

#include "sql/analyzer/expression_rewriter.h"
#include "sql/analyzer/query_analyzer.h"

namespace tallydb::sql {
namespace {

bool IsGrouped(const Query& query, SlotIndex slot) {
  return std::ranges::find(query.group_keys, slot, &GroupKey::slot) != query.group_keys.end();
}

// Returns true if `slot` is a column of a table in `source` whose primary key is grouped, or the
// conversion of a grouped column.
bool DependsOnGroupedKey(const Query& query, const Source& source, SlotIndex slot) {
  if (source.IsJoin()) {
    return DependsOnGroupedKey(query, *source.left, slot) ||
           DependsOnGroupedKey(query, *source.right, slot);
  }
  if (!source.merged_slots.empty() && source.columns.Contains(slot)) {
    return std::ranges::all_of(source.merged_slots, [&](SlotIndex input) {
      return IsGrouped(query, input) || DependsOnGroupedKey(query, *query.from, input);
    });
  }
  return source.extent.Contains(slot) && source.table != nullptr && source.table->primary_key &&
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

    scope.builder.RecordKeyDependence(slot);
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

Status CheckNodeIsGrouped(Scope& scope, const Expression& node) {
  if (node.kind == ExpressionKind::kSlot)
    return CheckSlotIsGrouped(scope, node.index, node.location);
  if (node.subquery == nullptr) return {};
  for (const SlotIndex slot : node.subquery->outer_slots) {
    RETURN_IF_ERROR(CheckSlotIsGrouped(scope, slot, node.location));
  }
  return {};
}

Status ReplaceGroupKeys(Scope& scope, Expression*& expression) {
  Status status;
  expression = RewriteExpression(scope.builder, expression, [&](Expression* node) -> Expression* {
    if (node->IsConstant() || !status.IsOk()) return node;
    // Equal volatile keys have different values, so an output that is a key reads its own.
    const std::vector<GroupKey>& keys = scope.query->group_keys;
    const auto own_key = std::ranges::find(keys, node, &GroupKey::value);
    if (own_key != keys.end()) return scope.builder.MakeSlot(own_key->slot);
    for (const GroupKey& key : keys) {
      if (AreExpressionsEqual(*key.value, *node)) return scope.builder.MakeSlot(key.slot);
    }
    status = CheckNodeIsGrouped(scope, *node);
    return nullptr;
  });
  return status;
}

}  // namespace

Status ApplyGrouping(Scope& scope) {
  Query& query = *scope.query;
  if (!query.is_grouped) return {};
  for (Expression** expression : ListUpperExpressions(query)) {
    RETURN_IF_ERROR(ReplaceGroupKeys(scope, *expression));
  }
  return {};
}

}  // namespace tallydb::sql
