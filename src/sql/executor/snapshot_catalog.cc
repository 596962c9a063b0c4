#include "sql/executor/snapshot_catalog.h"

#include "sql/catalog/transaction_catalog.h"

namespace tallydb::sql {

Result<std::shared_ptr<const Catalog>> FindSnapshotCatalog(
    const ExecutionEnvironment& environment) {
  TransactionCatalog* catalog = environment.catalog;
  if (catalog == nullptr || !catalog->GetChanges().objects.empty() ||
      environment.statement->GetIsolationLevel() == IsolationLevel::kReadCommitted)
    return nullptr;
  ASSIGN_OR_RETURN(const Catalog* older, catalog->FindOlderCatalog(*environment.statement));
  return older != nullptr ? older->ShareWithSearchPath(catalog->Get()->GetSearchPath()) : nullptr;
}

}  // namespace tallydb::sql
