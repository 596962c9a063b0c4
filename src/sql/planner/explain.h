#pragma once

#include <chrono>
#include <optional>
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

struct ExplainedNode {
  std::string description;
  std::string subplan_name;  // Of each root but the first.
  std::string table_name;    // Of a scan.
  std::optional<double> estimated_row_count;
  std::optional<NodeProfile> profile;
  std::vector<ExplainedNode> inputs;
};

// Returns the root of the main plan, and then those of its common tables and subqueries.
std::vector<ExplainedNode> ExplainPlan(const StatementPlan& plan, const PlanProfile& profile);

}  // namespace tallydb::sql
