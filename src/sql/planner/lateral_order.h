#pragma once

// What lateral references require of the order of an inner join.

#include <absl/container/flat_hash_map.h>

#include <span>

#include "sql/planner/plan_builder.h"

namespace tallydb::sql {

// Returns true if `source` has a lateral reference to the slots `range`.
bool DependsOn(const Source& source, SlotRange range);

// A lateral item with side effects runs once for each row of the inputs before it, so it keeps its
// written position. Only an input that can remove rows, and not repeat them, moves before it.
class LateralOrder {
 public:
  LateralOrder() = default;
  // `inputs` are in their written order, and end with `semi_join_count` subqueries of IN.
  LateralOrder(PlanBuilder& planner, std::span<Source* const> inputs, size_t semi_join_count,
               const ExpressionList& conditions);

  // Returns true if another of `remaining_inputs` must precede `input`.
  bool MustWait(const Source& input, std::span<Source* const> remaining_inputs) const;

 private:
  // The inputs are joined by ascending stage. Each such item has an odd stage of its own. Empty if
  // there is none.
  absl::flat_hash_map<const Source*, int> stages_;
};

}  // namespace tallydb::sql
