#pragma once

#include "sql/analyzer/statement_builder.h"

namespace tallydb::sql {

// A rewrite that copied a shared subtree for each parent could need exponential memory.
inline constexpr size_t kMinimumMemoizedNodeCount = 16;

// Returns the replacement of a whole subtree, or null to have its arguments rewritten.
using SubtreeReplacer = absl::FunctionRef<Expression*(Expression*)>;

// Applies `replace` from the root down. Only the ancestors of a replaced subtree are copied, and a
// large shared subtree is rewritten once. Does not enter subqueries.
Expression* RewriteExpression(StatementBuilder& builder, Expression* expression,
                              SubtreeReplacer replace);

}  // namespace tallydb::sql
