#pragma once

// What lateral references require of the order of an inner join.

#include <span>
#include <utility>
#include <vector>

#include "sql/planner/plan_builder.h"

namespace tallydb::sql {

// Returns true if `source` has a lateral reference to the slots `range`.
bool DependsOn(const Source& source, SlotRange range);

// A lateral item with side effects runs for each row of the inputs before it in the plan. These
// inputs must follow it, if they are written after it or are the target of the statement:
// 1. A lateral item without conditions or side effects that reads the same inputs.
// 2. For a subquery, an input that would repeat the rows that the subquery reads. It must also be
//    joined with the result, unless the subquery locks rows and is the only item with side effects
//    in an UPDATE or DELETE.
// All other inputs are ordered by cost, as in PostgreSQL.
class LateralOrder {
 public:
  LateralOrder() = default;
  // `inputs` are in their written order, and end with `semi_join_count` subqueries of IN.
  LateralOrder(PlanBuilder& planner, std::span<Source* const> inputs, size_t semi_join_count,
               const ExpressionList& conditions);

  // Returns true if another of `remaining_inputs` must precede `input`.
  bool MustWait(const Source& input, std::span<Source* const> remaining_inputs) const;

 private:
  // Pairs of a lateral item and an input that must follow it.
  std::vector<std::pair<const Source*, const Source*>> constraints_;
};

}  // namespace tallydb::sql
