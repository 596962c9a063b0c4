#pragma once

#include "sql/planner/plan.h"

namespace tallydb::sql {

// Determines which slots are read above each operator. Sets stored_slots, outer_slots,
// decoded_column_count and is_covering in the nodes of `plan`.
void AssignStoredSlots(StatementPlan& plan);

}  // namespace tallydb::sql
