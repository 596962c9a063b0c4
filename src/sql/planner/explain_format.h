#pragma once

#include "sql/planner/explain.h"

namespace tallydb::sql {

// Returns the rows of EXPLAIN: lines of text, or one JSON document. `totals` describes the
// execution of EXPLAIN ANALYZE.
std::vector<std::string> FormatExplanation(const StatementPlan& plan, const PlanProfile& profile,
                                           const std::optional<NodeProfile>& totals);

}  // namespace tallydb::sql
