#include "sql/tree/query.h"

#include "base/fiber.h"

namespace tallydb::sql {

bool AreSortKeysEqual(const std::vector<SortKey>& left, const std::vector<SortKey>& right) {
  return std::ranges::equal(left, right, [](const SortKey& first, const SortKey& second) {
    return first.order == second.order && AreExpressionsEqual(*first.value, *second.value);
  });
}

Status CheckStackDepth() {
  if (!IsStackNearlyFull()) return {};
  return MakeError(StatusCode::kStatementTooComplex, "stack depth limit exceeded");
}

Status CheckListSize(size_t size, std::string_view item_name) {
  if (size <= kMaximumListSize) return {};
  return MakeError(StatusCode::kTooManyColumns, "a query can have at most {} {}", kMaximumListSize,
                   item_name);
}

void AppendReferences(ExpressionList& expressions, ExpressionReferences& references) {
  for (Expression*& expression : expressions) references.push_back(&expression);
}

void AppendReferences(std::vector<SortKey>& keys, ExpressionReferences& references) {
  for (SortKey& key : keys) references.push_back(&key.value);
}

void AppendReferences(AggregateCall& call, ExpressionReferences& references) {
  AppendReferences(call.arguments, references);
  if (call.filter != nullptr) references.push_back(&call.filter);
  AppendReferences(call.order, references);
}

void AppendReferences(WindowCall& call, ExpressionReferences& references) {
  AppendReferences(call.call, references);
  AppendReferences(call.partition_keys, references);
  AppendReferences(call.order_keys, references);
  for (FrameBound* bound : {&call.frame_start, &call.frame_end}) {
    for (Expression** reference : {&bound->offset, &bound->key, &bound->shifted_key}) {
      if (*reference != nullptr) references.push_back(reference);
    }
  }
}

void AppendReferences(Modification& modification, ExpressionReferences& references) {
  AppendReferences(modification.inserted_values, references);
  for (Assignment& assignment : modification.assignments) references.push_back(&assignment.value);
  if (modification.on_conflict) references.push_back(&modification.on_conflict->condition);
  for (RowCheck& check : modification.row_checks) references.push_back(&check.condition);
  for (MergeAction& action : modification.merge_actions) references.push_back(&action.condition);
  AppendReferences(modification.source_values, references);
}

ExpressionReferences ListUpperExpressions(Query& query) {
  ExpressionReferences references;
  AppendReferences(query.outputs, references);
  AppendReferences(query.sort_keys, references);
  for (WindowCall& call : query.window_calls) AppendReferences(call, references);
  for (SetCall& call : query.set_calls) AppendReferences(call.arguments, references);
  if (query.having != nullptr) references.push_back(&query.having);
  return references;
}

}  // namespace tallydb::sql
