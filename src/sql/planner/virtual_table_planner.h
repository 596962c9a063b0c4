#pragma once

// Chooses the rows that a scan of a virtual table produces. The caller still tests `conditions`.

#include "sql/planner/access_path.h"

namespace tallydb::sql {

PlanPayload PlanVirtualScan(const Source& source, const ExpressionList& conditions);

// Requires a table that has produce_page.
Estimate EstimateVirtualRangeScan(const Source& source, const ExpressionList& conditions);

}  // namespace tallydb::sql
