#pragma once

#include <string_view>

#include "sql/session/portal.h"

namespace tallydb::sql {

// Runs BEGIN, COMMIT, a savepoint command or a two-phase command, which is the statement of
// `portal`, and returns its command tag.
Result<std::string_view> ExecuteTransactionStatement(SessionContext& context, PortalTable& portals,
                                                     const Portal& portal);

// Returns true for the statements that are valid in a failed transaction block.
bool IsTransactionExitStatement(const ParseNode& statement);

}  // namespace tallydb::sql
