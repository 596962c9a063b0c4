#pragma once

// What lateral references require of the order of an inner join.

#include <absl/container/flat_hash_map.h>

#include <span>

#include "sql/planner/plan_builder.h"

namespace tallydb::sql {

// Returns true if `source` has a lateral reference to the slots `range`.
bool DependsOn(const Source& source, SlotRange range);

// Returns true if an item in `source` has side effects and a lateral reference to the slots
// `range`.
bool HasLateralSideEffects(const Source& source, SlotRange range);

// Orders the inputs around each lateral item with side effects:
// 1. The inputs that it reads, the earlier items that are joined with them, and the inputs that
//    cannot repeat their rows.
// 2. The other inputs that can reject those rows without the item's result.
// 3. The item. The join planner stores its rows, so that the second group does not repeat its run.
class LateralOrder {
 public:
  LateralOrder() = default;
  // `inputs` are in their written order, and end with `semi_join_count` subqueries of IN.
  LateralOrder(PlanBuilder& planner, std::span<Source* const> inputs, size_t semi_join_count,
               const ExpressionList& conditions);

  // Returns true if another of `remaining_inputs` must precede `input`.
  bool MustWait(const Source& input, std::span<Source* const> remaining_inputs) const;

 private:
  // The inputs are joined by ascending stage. Empty if there is no such item.
  absl::flat_hash_map<const Source*, int> stages_;
};

}  // namespace tallydb::sql
