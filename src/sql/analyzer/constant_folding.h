#pragma once

#include "sql/analyzer/statement_builder.h"

namespace tallydb::sql {

// Returns `expression`, which can be null, with its immutable subexpressions replaced by their
// values. As in PostgreSQL, an error in one fails the statement, unless a constant makes its branch
// of CASE, COALESCE, AND or OR unreachable. Does not enter subqueries. For `inlines_functions`, see
// function_inlining.h.
Result<Expression*> FoldConstants(StatementBuilder& builder, Expression* expression,
                                  bool inlines_functions = false);

// Replaces the small parameters in the WHERE clause and the join conditions of `query` by their
// values.
void BindConditionParameters(StatementBuilder& builder, Query& query,
                             std::span<const Value> parameters);

// Returns the outermost expressions that would be folded if the parameters were constants.
std::vector<const Expression*> ListParameterOperations(const AnalyzedStatement& statement);
// Returns false if one of those `operations` fails for `parameters`.
bool CanFoldOperations(std::span<const Expression* const> operations,
                       std::span<const Value> parameters);

// Applies FoldConstants, with inlining, to every expression of `query` and of its FROM clause. As
// in PostgreSQL, a set-returning, aggregate or window call disappears if inlining removes its last
// reference, unless one of `pushed_conditions` reads it.
Status FoldQueryConstants(StatementBuilder& builder, Query& query,
                          const ExpressionList& pushed_conditions);

}  // namespace tallydb::sql
