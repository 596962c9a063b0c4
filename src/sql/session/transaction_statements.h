#pragma once

#include <string_view>

#include "sql/session/portal.h"

namespace tallydb::sql {

// Runs BEGIN, COMMIT, a savepoint command or a two-phase command, which is the statement of
// `portal`, and returns its command tag.
Result<std::string_view> ExecuteTransactionStatement(SessionContext& context, PortalTable& portals,
                                                     const Portal& portal);

// Each closes the portals that end with the transaction, and leaves the block in kIdle.
Status CommitTransaction(SessionContext& context, PortalTable& portals);
void RollbackTransaction(SessionContext& context, PortalTable& portals);
// For a command that cannot run in a transaction block. On success the block is in kIdle.
Status RequireNoTransaction(SessionContext& context, PortalTable& portals,
                            std::string_view command_name);

// Returns true for the statements that are valid in a failed transaction block.
bool IsTransactionExitStatement(const ParseNode& statement);

}  // namespace tallydb::sql
