#pragma once

#include <string>

#include "sql/ddl/schema_editor.h"
#include "sql/session/portal.h"

namespace tallydb::sql {

// Runs a DDL, access control or maintenance statement, and returns its command tag.
Result<std::string> RunSchemaCommand(SessionContext& context, PortalTable& portals,
                                     const ParseNode& node, QueryTarget* query_target = nullptr);

}  // namespace tallydb::sql
