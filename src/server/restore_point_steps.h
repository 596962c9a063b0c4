#pragma once

#include "server/admin_protocol.h"
#include "transaction/transaction_manager.h"

namespace tallydb {

// Runs one step of `fleet restore-point` on the primary. Returns the index of the entry that it has
// committed, if any. Blocks.
Result<LogIndex> RunRestorePointStep(const TransactionManager& manager,
                                     const RestorePointRequest& request);

}  // namespace tallydb
