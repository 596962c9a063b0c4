#pragma once

#include "sql/analyzer/query.h"

namespace tallydb::sql {

// Replaces the immutable subexpressions of `expression`, which can be null, by their values, whose
// data goes to `constants`. As in PostgreSQL, an error in one fails the statement, unless a
// constant makes its branch of CASE, COALESCE, AND or OR unreachable. Does not enter subqueries.
Status FoldConstants(Expression* expression, Arena& constants);

// Applies FoldConstants to every expression of `query` and of its FROM clause.
Status FoldQueryConstants(Query& query, Arena& constants);

}  // namespace tallydb::sql
