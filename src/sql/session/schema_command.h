#pragma once

#include <string>

#include "sql/ddl/schema_editor.h"
#include "sql/session/portal.h"

namespace tallydb::sql {

// Runs a DDL, access control or maintenance statement, and returns its command tag.
Result<std::string> RunSchemaCommand(SessionContext& context, PortalTable& portals,
                                     const ParseNode& node, QueryTarget* query_target = nullptr);

// Rebuilds the function indexes whose meaning the DDL of the transaction has changed. Call it
// before the commit of such a transaction, and before a client's write.
Status UpdateIndexBindings(SessionContext& context, PortalTable& portals);

}  // namespace tallydb::sql
