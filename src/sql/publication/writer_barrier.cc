#include "sql/publication/writer_barrier.h"

#include <set>

#include "base/fiber.h"
#include "sql/catalog/catalog_codec.h"
#include "sql/publication/change_history.h"
#include "transaction/engine_reads.h"
#include "transaction/locks/connection_locks.h"
#include "transaction/node_context.h"
#include "transaction/two_phase/prepared_writes.h"

namespace tallydb::sql {
namespace {

// A wait for this mode ends with the transactions that can have written a table.
constexpr TableLockMode kWriterWaitMode = TableLockMode::kShare;

bool PermitsWrites(TableLockMode mode) {
  return ContainsMode(GetConflictingModes(kWriterWaitMode), mode);
}

// True if the DDL of a table can make it a member.
bool HasImplicitMembers(const Catalog& catalog, const Publication& publication) {
  return publication.has_all_tables || !publication.schemas.empty() ||
         std::ranges::any_of(publication.tables, [&](const PublicationTable& member) {
           return catalog.FindTable(member.table_id)->IsPartitioned();
         });
}

// Returns the tables on which an open transaction of another connection must be awaited.
std::set<ObjectId> ListAwaitedTables(const TransactionConnection& connection,
                                     TransactionCatalog& catalogs, const Publication& publication) {
  const Catalog& catalog = *catalogs.Get();
  const Catalog& old_catalog = *catalogs.GetCommitted();
  const auto* old_publication = std::get_if<Publication>(old_catalog.FindObject(publication.id));
  const auto is_new_member = [&](ObjectId id) {
    const Table* table = catalog.FindTable(id);
    const Table* old_table = old_catalog.FindTable(id);
    return table != nullptr && publication.FindPublishedTable(catalog, *table) != nullptr &&
           (old_publication == nullptr || old_table == nullptr ||
            old_publication->FindPublishedTable(old_catalog, *old_table) == nullptr);
  };
  const bool has_implicit_members = HasImplicitMembers(catalog, publication);
  std::vector<LockInfo> locks;
  RunBlocking([&] { locks = connection.GetPrimary().tables.ListHeldLocks(); });
  std::set<ObjectId> table_ids;
  for (const LockInfo& lock : locks) {
    if (lock.holder.connection_id == 0 ||
        lock.holder.connection_id == connection.GetShared()->GetId())
      continue;
    // The catalog lacks the tables that an open transaction has created or made publishable.
    if ((has_implicit_members && lock.mode == TableLockMode::kAccessExclusive) ||
        (PermitsWrites(lock.mode) && is_new_member(lock.table_id)))
      table_ids.insert(lock.table_id);
  }
  return table_ids;
}

Result<std::shared_ptr<const ReadView>> WaitForSequencedEntries(TransactionConnection& connection) {
  connection.GetReplyBarrier().AddDependency(connection.GetPrimary().last_sequenced_index.load());
  return connection.WaitForDependencies();
}

}  // namespace

Status WaitForUnlistedWriters(StatementScope& statement, TransactionCatalog& catalog,
                              const Publication& publication) {
  TransactionConnection& connection = statement.GetConnection();
  RETURN_IF_ERROR(statement.LockTable(kPublicationBarrierLockId, TableLockMode::kShare));
  RETURN_IF_ERROR(catalog.RefreshCatalog());
  const MonotonicTime cutoff_time = connection.GetNode().clock.GetMonotonicTime();
  for (const ObjectId id : ListAwaitedTables(connection, catalog, publication)) {
    RETURN_IF_ERROR(statement.WaitForEarlierHolders(id, kWriterWaitMode,
                                                    /*try_exempt=*/std::nullopt, cutoff_time));
  }
  ASSIGN_OR_RETURN(const auto view, WaitForSequencedEntries(connection));
  RETURN_IF_ERROR(catalog.RefreshCatalog());
  ASSIGN_OR_RETURN(const ObjectId table_id,
                   FindIncompletePreparedTable(*view->snapshot, catalog.Get()));
  if (table_id != kNoObjectId)
    connection.GetTransaction().GetChangeList().SetFlag(ChangeListFlag::kPassesIncompletePrepare);
  return {};
}

bool CanPublishUnlockedTable(std::string_view row_value) {
  const Result<CatalogObject> object = DecodeCatalogObject(row_value);
  if (!object.IsOk() || std::holds_alternative<Publication>(*object)) return true;
  // SET SCHEMA of release 0.4.0 does not lock the partitions.
  const Table* table = std::get_if<Table>(&*object);
  return table != nullptr && table->IsPartitioned();
}

Status MarkCompleteTables(TransactionCatalog& catalog, TransactionConnection& connection) {
  if (!connection.IsOnPrimary()) return {};
  Transaction& transaction = connection.GetTransaction();
  if (catalog.Get()->GetPublications().empty() && transaction.FindChangeList() == nullptr)
    return {};
  for (const HeldTableLock& lock : connection.GetLocks().GetOwner().table_locks) {
    if (PermitsWrites(lock.mode) && !transaction.HasUnlistedWrite(lock.table_id))
      transaction.GetChangeList().MarkTableAsComplete(lock.table_id);
  }
  return {};
}

Result<ObjectId> FindIncompletePreparedTable(const EngineSnapshot& snapshot,
                                             const std::shared_ptr<const Catalog>& catalog) {
  ObjectId table_id = kNoObjectId;
  const auto visit_prepare = [&](std::string_view /*key*/, std::string_view value) -> Status {
    YieldIfTimeSliceExpired();
    ASSIGN_OR_RETURN(const PrepareRecord record, DecodePrepareRecord(value));
    ASSIGN_OR_RETURN(const auto own_catalog, ApplyCatalogMutations(catalog, record.mutation_list));
    for (const HeldTableLock& lock : record.table_locks) {
      const auto is_published = [&](const Catalog& version) {
        const Table* table = version.FindTable(lock.table_id);
        return table != nullptr && IsPublished(version, *table);
      };
      if (PermitsWrites(lock.mode) && !IsTableComplete(record.change_list, lock.table_id) &&
          (is_published(*catalog) || is_published(*own_catalog)))
        table_id = lock.table_id;
    }
    return {};
  };
  RETURN_IF_ERROR(VisitKeyspace(snapshot, kPreparedKeyspace, visit_prepare));
  return table_id;
}

Result<ObjectId> FindIncompletePreparedTable(const ReadView& view) {
  ASSIGN_OR_RETURN(const auto catalog, LoadEarlierCatalog(*view.snapshot, view.applied_index + 1));
  return FindIncompletePreparedTable(*view.snapshot, catalog);
}

Status WaitForIncompletePrepares(StatementScope& statement) {
  while (true) {
    RETURN_IF_ERROR(statement.GetWaiter().CheckInterruptsNow());
    ASSIGN_OR_RETURN(const auto view, statement.GetConnection().GetPublishedView());
    ASSIGN_OR_RETURN(const ObjectId table_id, FindIncompletePreparedTable(*view));
    if (table_id == kNoObjectId) return {};
    RETURN_IF_ERROR(
        statement.WaitForEarlierHolders(table_id, kWriterWaitMode, [&](std::string_view gid) {
          return HasPreparedCompleteChanges(statement, gid, table_id);
        }));
  }
}

}  // namespace tallydb::sql
