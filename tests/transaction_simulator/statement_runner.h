#pragma once

// Runs an Operation on a StatementScope, with the calls that the SQL executor would make.

#include "model.h"
#include "transaction/statement_scope.h"

namespace tallydb::transaction_simulator {

// Sets the reply of `operation`. Returns the mode of the row lock that it has kept, if any.
Result<std::optional<ModelLock::Mode>> RunOperation(StatementScope& statement, Operation& operation,
                                                    bool uses_escrow);

// Returns one kRead operation for each row, from a scan.
Result<std::vector<Operation>> ScanRows(StatementScope& statement, ScanDirection direction);

}  // namespace tallydb::transaction_simulator
