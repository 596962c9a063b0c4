#pragma once

#include <string>

#include "sql/session/portal.h"

namespace tallydb::sql {

// Runs CREATE TABLE AS, and returns its command tag.
Result<std::string> CreateTableFromQuery(SessionContext& context, PortalTable& portals,
                                         const ParsedStatement& parsed);

}  // namespace tallydb::sql
