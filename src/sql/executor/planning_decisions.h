#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <span>

#include "sql/planner/plan.h"

namespace tallydb::sql {

// How an execution starts. The default is the cached plan.
struct PlanningDecision {
  std::shared_ptr<const StatementPlan> learned_plan;
  bool plans_early = false;
};

// The decisions for the queries that routines have run during one calling statement. Equal calls
// must read their rows in one order, so a query starts in the same way for the same parameters.
class PlanningDecisions {
 public:
  // Returns the earlier decision for `plan` and `parameters`, or else `proposed`, which it stores.
  PlanningDecision RepeatOrStore(const StatementPlan& plan, std::span<const Value> parameters,
                                 const PlanningDecision& proposed);
  void Clear() {
    if (!decisions_.empty()) decisions_ = {};
  }

 private:
  absl::flat_hash_map<size_t, PlanningDecision> decisions_;  // A collision only shares a decision.
};

}  // namespace tallydb::sql
