#pragma once

#include <string>

#include "sql/session/portal.h"
#include "sql/session/session_context.h"

namespace tallydb::sql {

// Calls `run_command`, which returns the command tag, between the event triggers of `node`.
Result<std::string> RunWithEventTriggers(SessionContext& context, PortalTable& portals,
                                         const ParseNode& node,
                                         absl::FunctionRef<Result<std::string>()> run_command);

}  // namespace tallydb::sql
