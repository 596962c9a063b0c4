#include "sql/analyzer/expression_rewriter.h"

#include <absl/container/flat_hash_map.h>

namespace tallydb::sql {
namespace {

Expression* RewriteSubtree(StatementBuilder& builder, Expression* expression,
                           SubtreeReplacer replace,
                           absl::flat_hash_map<Expression*, Expression*>& results) {
  if (const auto known = results.find(expression); known != results.end()) return known->second;
  Expression* result = replace(expression);
  if (result == nullptr) {
    ExpressionList arguments = expression->arguments;
    for (Expression*& argument : arguments) {
      argument = RewriteSubtree(builder, argument, replace, results);
    }
    result = builder.ReplaceArguments(expression, std::move(arguments));
  }
  if (expression->node_count >= kMinimumMemoizedNodeCount) results[expression] = result;
  return result;
}

}  // namespace

Expression* RewriteExpression(StatementBuilder& builder, Expression* expression,
                              SubtreeReplacer replace) {
  absl::flat_hash_map<Expression*, Expression*> results;
  return RewriteSubtree(builder, expression, replace, results);
}

}  // namespace tallydb::sql
