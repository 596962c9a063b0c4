#pragma once

#include <string>
#include <vector>

#include "sql/planner/plan.h"

namespace tallydb::sql {

// Returns the lines that EXPLAIN prints for `plan`.
std::vector<std::string> DescribePlan(const StatementPlan& plan);

}  // namespace tallydb::sql
