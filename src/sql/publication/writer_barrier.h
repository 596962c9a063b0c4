#pragma once

// Makes the change lists of other transactions complete for a table that becomes published. A
// prepared transaction cannot add to its list, so it stores the tables for which that is complete.

#include "sql/catalog/transaction_catalog.h"
#include "transaction/statement_scope.h"

namespace tallydb::sql {

// Call after `catalog` has received `publication`, which can have new members. Until the end of the
// calling transaction, every write is listed. Waits for the open transactions that can have written
// a new member earlier, but for no prepared one, and delays no writer.
Status WaitForUnlistedWriters(StatementScope& statement, TransactionCatalog& catalog,
                              const Publication& publication);

// See TransactionManagerOptions::can_publish_unlocked_table.
bool CanPublishUnlockedTable(std::string_view row_value);

// Call before PREPARE TRANSACTION.
Status MarkCompleteTables(TransactionCatalog& catalog, TransactionConnection& connection);

// Returns a table that `catalog` publishes, and whose changes a prepared transaction of `snapshot`
// can lack in its list, or kNoObjectId. A slot that starts there would omit those changes.
Result<ObjectId> FindIncompletePreparedTable(const EngineSnapshot& snapshot,
                                             const std::shared_ptr<const Catalog>& catalog);
// The same for the catalog of `view`.
Result<ObjectId> FindIncompletePreparedTable(const ReadView& view);
// Waits until the newest state of the primary has no such table.
Status WaitForIncompletePrepares(StatementScope& statement);

}  // namespace tallydb::sql
