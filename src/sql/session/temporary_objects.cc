#include "sql/session/temporary_objects.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "sql/ddl/drop_statement.h"
#include "sql/executor/index_builds/table_operations.h"
#include "transaction/locks/connection_locks.h"

namespace tallydb::sql {

namespace {

// Also drops what depends on the objects. Skips those that no longer exist.
Status DropWithDependents(SessionContext& context, const std::vector<ObjectId>& ids,
                          const StatementOptions& options) {
  ScopedStatement statement(context);
  RETURN_IF_ERROR(statement.Begin());
  statement.GetScope().SetOptions(options);
  const auto ignore_notice = [](const Status&) {};
  const auto refuse_restart = [](bool) {
    return Status(StatusCode::kInternalError, "DROP has restarted its transaction");
  };
  SchemaEditor editor({statement.GetEnvironment(), context.GetTransactionCatalog(),
                       context.GetNode().sequence_allocator, kBootstrapRoleId, ignore_notice,
                       refuse_restart, &context.GetRoutineHost()});
  std::vector<ObjectAddress> targets;
  for (const ObjectId id : ids) {
    RETURN_IF_ERROR(editor.LockObject(id, TableLockMode::kAccessExclusive));
    if (editor.GetCatalog().FindObject(id) != nullptr) targets.push_back({id});
  }
  RETURN_IF_ERROR(DropObjects(editor, targets, /*should_cascade=*/true));
  return editor.FinishStatement();
}

void DropTemporarySchemaAndCommit(SessionContext& context, ObjectId schema_id) {
  constexpr auto kCleanupLockTimeout = std::chrono::milliseconds(200);
  // The end of the client's connection cancels one attempt.
  constexpr int kAttemptCount = 3;
  TransactionBlock& block = context.GetBlock();
  const auto drop_schema = [&]() -> Status {
    RETURN_IF_ERROR(block.EnsureStarted());
    if (!context.GetTransactionConnection().IsOnPrimary()) return {};
    RETURN_IF_ERROR(
        DropWithDependents(context, {schema_id}, {.lock_timeout = kCleanupLockTimeout}));
    return block.Commit();
  };
  Status status;
  for (int attempt = 0; attempt < kAttemptCount; ++attempt) {
    context.GetTransactionConnection().ClearInterrupt();
    context.StopTimeoutOutsideStatement();
    status = drop_schema();
    if (block.GetState() != BlockState::kIdle) block.Rollback();
    if (status.GetCode() != StatusCode::kQueryCanceled) break;
  }
  context.StopTimeoutOutsideStatement();
  if (!status.IsOk())
    spdlog::info("cannot drop temporary schema {} yet: {}", schema_id, status.GetMessage());
}

std::span<const HeldTableLock> ListHeldTableLocks(SessionContext& context) {
  TransactionConnection& connection = context.GetTransactionConnection();
  if (!connection.IsOnPrimary()) return {};
  return connection.GetLocks().GetOwner().table_locks;
}

Status ApplyCommitActions(SessionContext& context) {
  std::set<ObjectId> written_ids;
  for (const HeldTableLock& lock : ListHeldTableLocks(context)) {
    if (lock.mode >= TableLockMode::kRowExclusive) written_ids.insert(lock.table_id);
  }
  std::vector<ObjectId> dropped_ids;
  for (const ObjectId id : written_ids) {
    const Table* table = context.GetCatalog().FindTable(id);
    if (table == nullptr) continue;
    if (table->commit_action == CommitAction::kDrop) dropped_ids.push_back(id);
    if (table->commit_action != CommitAction::kDeleteRows) continue;
    ScopedStatement statement(context);
    RETURN_IF_ERROR(statement.Begin());
    RETURN_IF_ERROR(DeleteAllRows(*context.GetCatalog().FindTable(id), statement.GetScope()));
  }
  return dropped_ids.empty()
             ? Status()
             : DropWithDependents(context, dropped_ids, context.MakeStatementOptions());
}

}  // namespace

Status FinishTemporaryObjects(SessionContext& context) {
  TransactionCatalog& catalog = context.GetTransactionCatalog();
  const ObjectId schema_id = catalog.GetTemporarySchema().id;
  if (catalog.Get()->FindSchema(schema_id) == nullptr) return {};
  RETURN_IF_ERROR(ApplyCommitActions(context));
  if (catalog.GetChanges().objects.empty()) return {};
  if (std::ranges::none_of(catalog.Get()->GetObjects(), [&](const auto& entry) {
        return GetObjectSchemaId(*entry.second) == schema_id;
      }))
    catalog.Remove(schema_id);
  const std::lock_guard lock(context.GetNode().sessions_mutex);
  context.GetNode().temporary_schema_ids.insert(schema_id);
  return {};
}

Status CheckNoTemporaryObjectIsUsed(SessionContext& context) {
  TransactionCatalog& catalog = context.GetTransactionCatalog();
  const ObjectId schema_id = catalog.GetTemporarySchema().id;
  if (schema_id == kNoObjectId) return {};
  const auto is_temporary = [&](ObjectId id) {
    const CatalogObject* object = catalog.Get()->FindObject(id);
    if (object == nullptr) object = catalog.GetCommitted()->FindObject(id);
    return id == schema_id || (object != nullptr && GetObjectSchemaId(*object) == schema_id);
  };
  if (std::ranges::none_of(ListHeldTableLocks(context), is_temporary, &HeldTableLock::table_id) &&
      std::ranges::none_of(catalog.GetChanges().objects,
                           [&](const auto& entry) { return is_temporary(entry.first); }))
    return {};
  return {StatusCode::kFeatureNotSupported,
          "cannot PREPARE a transaction that has operated on temporary objects"};
}

Status DiscardTemporaryObjects(SessionContext& context, const PortalTable& portals) {
  TransactionCatalog& catalog = context.GetTransactionCatalog();
  const ObjectId schema_id = catalog.GetTemporarySchema().id;
  if (schema_id == kNoObjectId) return {};
  RETURN_IF_ERROR(ScopedStatement(context).BeginAnalysis());
  if (catalog.Get()->GetSearchPath().has_lost_temporary_schema ||
      !context.GetTransactionConnection().IsOnPrimary()) {
    catalog.SetTemporarySchema({});
    const std::lock_guard lock(context.GetNode().sessions_mutex);
    context.GetNode().temporary_schema_ids.erase(schema_id);
    return {};
  }
  const auto has_temporary_table = [&](std::span<const TableUse> uses) {
    return std::ranges::any_of(
        uses, [&](const TableUse& use) { return use.table->schema_id == schema_id; });
  };
  const auto has_temporary_event = [&](const DeferredEvents::Handler& handler) {
    return catalog.Get()->FindTable(handler.table_id)->IsTemporary();
  };
  if (context.GetAlteredTableId() ||
      std::ranges::any_of(context.GetOpenStatements(), has_temporary_table,
                          &ActiveStatement::GetUsedTables) ||
      std::ranges::any_of(portals.ListUncommittedCursorPlans(), has_temporary_table,
                          &CompiledStatement::tables) ||
      std::ranges::any_of(context.GetBlock().GetDeferredChecks().GetEvents().ListPendingHandlers(),
                          has_temporary_event))
    return {StatusCode::kObjectInUse,
            "cannot drop a temporary table that active queries or pending trigger events use"};
  if (catalog.Get()->FindSchema(schema_id) == nullptr) return {};
  return DropWithDependents(context, {schema_id}, context.MakeStatementOptions());
}

void DropOwnTemporaryObjects(SessionContext& context) {
  DropTemporarySchemaAndCommit(context, context.GetTransactionCatalog().GetTemporarySchema().id);
}

void DropOrphanedTemporaryObjects(SessionContext& context) {
  NodeState& node = context.GetNode();
  if (node.transaction_manager.GetRole() != NodeRole::kPrimary) return;
  const std::shared_ptr<const Catalog> catalog = context.GetTransactionCatalog().GetCommitted();
  for (const auto& [id, schema] : catalog->GetSchemas()) {
    if (!schema->IsTemporary()) continue;
    if (const std::lock_guard lock(node.sessions_mutex);
        !node.temporary_schema_ids.insert(id).second)
      continue;
    DropTemporarySchemaAndCommit(context, id);
    const std::lock_guard lock(node.sessions_mutex);
    node.temporary_schema_ids.erase(id);
  }
}

}  // namespace tallydb::sql
