#pragma once

#include "sql/analyzer/statement_builder.h"

namespace tallydb::sql {

// Call when `query` is complete. Adds the policies of its FROM clause, except those of a written
// table, to its conditions.
Status ApplyReadPolicies(StatementBuilder& builder, Query& query);

// Adds the policies of the table that `query` writes through `view`, which can be null. `is_read`
// is true if the statement needs the SELECT privilege on it.
Status ApplyWritePolicies(StatementBuilder& builder, Query& query, const Table* view, bool is_read);

// Adds `visibility`, a condition on the slots `row`, to the WHERE clause. Another condition that
// can fail or call a function then runs only for visible rows, in whatever order the planner puts
// them.
void AddSecurityCondition(StatementBuilder& builder, Query& query, Expression* visibility,
                          SlotRange row);

}  // namespace tallydb::sql
