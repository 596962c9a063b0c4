#pragma once

#include <chrono>
#include <string>
#include <unordered_map>
#include <vector>

#include "sql/planner/plan.h"

namespace tallydb::sql {

// The totals of all runs of a node.
struct NodeProfile {
  uint64_t run_count = 0;
  uint64_t row_count = 0;
  std::chrono::duration<double, std::milli> duration{};  // With that of its inputs.
};
using PlanProfile = std::unordered_map<const PlanNode*, NodeProfile>;

// Returns the lines that EXPLAIN prints for `plan`.
std::vector<std::string> DescribePlan(const StatementPlan& plan, const PlanProfile& profile);

}  // namespace tallydb::sql
