#include "sql/analyzer/query.h"

#include "base/fiber.h"

namespace tallydb::sql {

Status CheckStackDepth() {
  if (!IsStackNearlyFull()) return {};
  return MakeError(StatusCode::kStatementTooComplex, "stack depth limit exceeded");
}

Status CheckListSize(size_t size, std::string_view item_name) {
  if (size <= kMaximumListSize) return {};
  return MakeError(StatusCode::kTooManyColumns, "a query can have at most {} {}", kMaximumListSize,
                   item_name);
}

void AppendExpressions(const AggregateCall& call, ExpressionList& expressions) {
  expressions.insert(expressions.end(), call.arguments.begin(), call.arguments.end());
  if (call.filter != nullptr) expressions.push_back(call.filter);
  for (const SortKey& key : call.order) expressions.push_back(key.value);
}

void AppendExpressions(const WindowCall& call, ExpressionList& expressions) {
  AppendExpressions(call.call, expressions);
  for (const SortKey& key : call.partition_keys) expressions.push_back(key.value);
  for (const SortKey& key : call.order_keys) expressions.push_back(key.value);
}

ExpressionList ListUpperExpressions(const Query& query) {
  ExpressionList expressions = query.outputs;
  expressions.insert(expressions.end(), query.distinct_keys.begin(), query.distinct_keys.end());
  for (const SortKey& key : query.sort_keys) expressions.push_back(key.value);
  for (const WindowCall& call : query.window_calls) AppendExpressions(call, expressions);
  for (const SetCall& call : query.set_calls) {
    expressions.insert(expressions.end(), call.arguments.begin(), call.arguments.end());
  }
  if (query.having != nullptr) expressions.push_back(query.having);
  return expressions;
}

}  // namespace tallydb::sql
