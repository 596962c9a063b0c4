#pragma once

// Recognizes updates such as `SET balance = balance + $1`, which give the same result in any order.

#include <vector>

#include "sql/analyzer/statement_builder.h"

namespace tallydb::sql {

// One assignment of a commuting update.
struct Increment {
  int column_index = 0;
  Expression* value = nullptr;  // Independent of the row.
  // Adds `value` to the column or subtracts it, in the type of `value`, which is int8 or numeric.
  // If null, `value` replaces the column, which no constraint reads.
  ScalarFunction combine = nullptr;
  ScalarFunction multiply = nullptr;
};

// Returns the assignments of `query`, or an empty list unless at least one is an increment, and
// their only other effect is on CHECK constraints and `conditions` that bound a column by
// constants. `conditions` are those that the row must pass besides having its primary key.
Result<std::vector<Increment>> MatchCommutingUpdate(StatementBuilder& builder, const Query& query,
                                                    const ExpressionList& conditions);

}  // namespace tallydb::sql
