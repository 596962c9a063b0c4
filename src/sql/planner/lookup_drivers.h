#pragma once

#include "sql/planner/plan.h"

namespace tallydb::sql {

// Sets `driving_table` in the kHashLookup nodes of `plan` that are opened once for every row of a
// table. Requires the `outer_slots` of AssignStoredSlots.
void AssignDrivingTables(StatementPlan& plan);

}  // namespace tallydb::sql
