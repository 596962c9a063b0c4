#pragma once

#include "server/admin_protocol.h"
#include "transaction/transaction_manager.h"

namespace tallydb {

// Runs one step of `fleet restore-point` on the primary. The step kMark returns the index
// of the point. Blocks.
Result<LogIndex> RunRestorePointStep(const TransactionManager& manager,
                                     const RestorePointRequest& request);

}  // namespace tallydb
