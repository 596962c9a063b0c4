#include "sql/session/node_state.h"

namespace tallydb::sql {

Result<std::shared_ptr<const Catalog>> NodeState::ReadLatestCatalog() {
  if (options.is_log_only)
    return Status(StatusCode::kCannotConnectNow, "the node is log-only, and serves no SQL");
  if (transaction_manager.GetRole() == NodeRole::kUnavailable)
    return Status(StatusCode::kCannotConnectNow, "the node is recovering or catching up");
  TransactionConnection connection(transaction_manager, transaction_manager.AllocateConnectionId());
  StatementScope statement(connection);
  ASSIGN_OR_RETURN(CatalogVersion latest, catalog_cache.GetCatalog(statement, ReadScope::kLatest));
  if (latest.catalog->GetDatabase().name.empty())
    return Status(StatusCode::kCannotConnectNow, "the replica group is being initialized");
  return std::move(latest.catalog);
}

}  // namespace tallydb::sql
