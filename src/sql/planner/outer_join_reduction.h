#pragma once

#include "sql/tree/query.h"

namespace tallydb::sql {

// Turns each outer join in `source` into a left or inner join if one of `conditions`, which filter
// the rows of `source`, rejects its null-extended rows. The nullable side can then start the join.
void ReduceOuterJoins(Source& source, ExpressionList conditions);

}  // namespace tallydb::sql
