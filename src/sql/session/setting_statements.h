#pragma once

#include <string_view>
#include <vector>

#include "sql/session/row_queue.h"
#include "sql/session/session_context.h"

namespace tallydb::sql {

// Runs SET or RESET and returns its command tag. Requires an active transaction.
Result<std::string_view> ExecuteSet(SessionContext& context,
                                    const PgQuery__VariableSetStmt& statement);

// Applies the modes of BEGIN or SET TRANSACTION to the setting `name_prefix` + mode name.
Status SetTransactionModes(SessionContext& context, ParseNodeList modes,
                           std::string_view name_prefix = "");

// Runs SET CONSTRAINTS, and the pending checks of the constraints that become immediate.
Status SetConstraintModes(SessionContext& context, const PgQuery__ConstraintsSetStmt& statement);

std::vector<ResultColumn> DescribeShow(const PgQuery__VariableShowStmt& statement);
Status ExecuteShow(SessionContext& context, const PgQuery__VariableShowStmt& statement,
                   RowQueue& rows);

// Returns the text that SET name TO value assigns.
Result<std::string> FormatSetValue(const PgQuery__VariableSetStmt& statement);

}  // namespace tallydb::sql
