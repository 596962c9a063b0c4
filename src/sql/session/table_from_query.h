#pragma once

#include <string>

#include "sql/session/portal.h"
#include "sql/session/session_context.h"

namespace tallydb::sql {

// Runs the statement of `portal`, which is CREATE TABLE AS, or CREATE or REFRESH MATERIALIZED VIEW.
// Returns its command tag.
Result<std::string> StoreQueryResult(SessionContext& context, PortalTable& portals,
                                     const Portal& portal);

}  // namespace tallydb::sql
