#pragma once

#include "sql/analyzer/statement_builder.h"

namespace tallydb::sql {

// Returns true only if `predicate` is true for every row for which all of `conjuncts` are true.
// It recognizes equal expressions, AND, OR, IS NOT NULL and comparisons with constants.
bool ImpliesPredicate(const ExpressionList& conjuncts, Expression& predicate);

// Returns a condition on the statement's parameters under which `conjuncts` imply `predicate`, or
// null if none is known.
Expression* DeriveParameterCondition(StatementBuilder& builder, const ExpressionList& conjuncts,
                                     Expression* predicate);

}  // namespace tallydb::sql
