#include "sql/session/schema_command.h"

#include <map>

#include "sql/analyzer/scope.h"
#include "sql/ddl/schema_statements.h"
#include "sql/session/transaction_statements.h"

namespace tallydb::sql {
namespace {

// Table locks keep other sessions from changing a table under a running plan. This class does the
// same for the cursors and outer statements of the session itself.
class OpenTableGuard {
 public:
  OpenTableGuard(SessionContext& context, const PortalTable& portals, const ParseNode& node)
      : catalog_(context.GetTransactionCatalog()) {
    // Other commands, such as GRANT and RENAME, change nothing that an execution depends on.
    if (node.node_case != PG_QUERY__NODE__NODE_ALTER_TABLE_STMT &&
        node.node_case != PG_QUERY__NODE__NODE_ALTER_ENUM_STMT &&
        node.node_case != PG_QUERY__NODE__NODE_DROP_STMT &&
        node.node_case != PG_QUERY__NODE__NODE_INDEX_STMT &&
        node.node_case != PG_QUERY__NODE__NODE_REINDEX_STMT &&
        node.node_case != PG_QUERY__NODE__NODE_TRUNCATE_STMT) {
      return;
    }
    for (const ActiveStatement* statement : context.GetOpenStatements())
      AddTables(statement->GetUsedTables());
    for (const CompiledStatement* plan : portals.ListUncommittedCursorPlans())
      AddTables(plan->tables);
    for (const ObjectId id :
         context.GetBlock().GetDeferredChecks().GetTriggers().ListPendingTables()) {
      AddTables({{TableUse{context.GetCatalog().FindTable(id)}}});
    }
    for (const ObjectId id : context.GetBlock().GetDeferredChecks().ListPendingConstraints()) {
      const Table* table = context.GetCatalog().FindConstraintTable(id);
      if (table == nullptr) continue;
      const bool alters_table = node.node_case == PG_QUERY__NODE__NODE_ALTER_TABLE_STMT;
      if (alters_table) pending_constraints_[id] = table->name;
      // A pending check would not find a row with a renamed label or in a detached partition.
      if (node.node_case == PG_QUERY__NODE__NODE_ALTER_ENUM_STMT ||
          (alters_table && table->IsPartitioned()))
        AddTables({{TableUse{table}}});
    }
  }

  Status CheckTableIsUnused(ObjectId id, std::string_view command_name) const {
    const auto table = tables_.find(id);
    if (table == tables_.end()) return MakeOkStatus();
    return MakeError(StatusCode::kObjectInUse,
                     "cannot {} \"{}\" because it is being used by active queries or pending "
                     "trigger events in this session",
                     command_name, table->second.name);
  }

  Status CheckTablesAreUnchanged(std::string_view command_name) const {
    for (const auto& [id, table] : tables_) {
      if (FindChange(id) != table.change) return CheckTableIsUnused(id, command_name);
    }
    for (const auto& [id, table_name] : pending_constraints_) {
      if (catalog_.Get()->FindConstraintTable(id) != nullptr) continue;
      return MakeError(StatusCode::kObjectInUse,
                       "cannot {} \"{}\" because it has pending trigger events", command_name,
                       table_name);
    }
    return MakeOkStatus();
  }

 private:
  // The definition that the open transaction has given a table; null if it has dropped the table.
  using Change = std::optional<std::shared_ptr<const CatalogObject>>;
  struct OpenTable {
    std::string name;
    Change change;
  };

  void AddTables(std::span<const TableUse> uses) {
    for (const TableUse& use : uses) {
      tables_[use.table->id] = {use.table->name, FindChange(use.table->id)};
      for (const Table* partition : catalog_.Get()->GetPartitions(use.table->id).ListAll())
        tables_[partition->id] = {partition->name, FindChange(partition->id)};
    }
  }

  Change FindChange(ObjectId id) const {
    const auto& objects = catalog_.GetChanges().objects;
    const auto entry = objects.find(id);
    return entry == objects.end() ? Change() : entry->second;
  }

  TransactionCatalog& catalog_;
  std::map<ObjectId, std::string> pending_constraints_;  // The names of their tables.
  std::map<ObjectId, OpenTable> tables_;
};

// Returns the table whose rows the statement can pass to functions, or kNoObjectId.
ObjectId FindAlteredTable(SessionContext& context, const ParseNode& node) {
  if (node.node_case != PG_QUERY__NODE__NODE_ALTER_TABLE_STMT) return kNoObjectId;
  const auto table = ResolveTable(
      context.GetCatalog(), QualifiedName::FromRangeVariable(*node.alter_table_stmt->relation));
  return table.IsOk() ? (*table)->id : kNoObjectId;
}

}  // namespace

Result<std::string> RunSchemaCommand(SessionContext& context, PortalTable& portals,
                                     const ParseNode& node) {
  TransactionBlock& block = context.GetBlock();
  ASSIGN_OR_RETURN(SchemaCommand command, ClassifySchemaStatement(node));
  const bool is_alone_in_transaction = block.CheckOutsideTransaction(command.tag).IsOk();
  if (command.is_nontransactional)
    RETURN_IF_ERROR(RequireNoTransaction(context, portals, command.tag));
  const bool is_lock_table = node.node_case == PG_QUERY__NODE__NODE_LOCK_STMT;
  if (is_lock_table && !block.CanHaveSeveralStatements()) {
    return Status(StatusCode::kNoActiveSqlTransaction,
                  "LOCK TABLE can only be used in transaction blocks");
  }
  const OpenTableGuard guard(context, portals, node);
  ScopedStatement statement(context);
  const auto begin_statement = [&]() -> Status {
    RETURN_IF_ERROR(block.EnsureStarted());
    if (command.is_nontransactional) {
      RETURN_IF_ERROR(block.SetIsolationLevel(IsolationLevel::kReadCommitted));
    }
    if (command.is_write) RETURN_IF_ERROR(block.CheckWritable(command.tag));
    // LOCK TABLE takes no snapshot, so that the first query sees what the lock waited for.
    return is_lock_table ? context.GetTransactionCatalog().RefreshCatalog() : statement.Begin();
  };
  const auto restart_transaction = [&](bool should_commit) -> Status {
    statement.End();
    command.is_nontransactional = true;

    if (should_commit) RETURN_IF_ERROR(CommitTransaction(context, portals));
    if (!should_commit) RollbackTransaction(context, portals);
    return begin_statement();
  };
  const auto send_notice = [&](const Status& notice) {
    context.SendNotice(NoticeSeverity::kNotice, notice);
  };
  RETURN_IF_ERROR(begin_statement());
  // Every node holds the whole catalog in memory.
  if (std::string_view(command.tag).starts_with("CREATE"))
    RETURN_IF_ERROR(context.AdmitRetainedObject(SIZE_MAX));
  if (context.GetAlteredTableId() && command.is_write)
    return MakeUnsupportedError("DDL in a function that DDL calls");
  const ScopedValue<std::optional<ObjectId>> altered_table(context.GetAlteredTableId(),
                                                           FindAlteredTable(context, node));
  RETURN_IF_ERROR(guard.CheckTableIsUnused(*context.GetAlteredTableId(), command.tag));
  ExecutionEnvironment environment = statement.GetEnvironment();
  environment.deferred_checks = nullptr;
  SchemaEditor editor({environment, context.GetTransactionCatalog(),
                       context.GetNode().sequence_allocator, context.GetRoleId(), send_notice,
                       restart_transaction, &context.GetRoutineHost(), is_alone_in_transaction});
  RETURN_IF_ERROR(command.execute(editor, node));
  RETURN_IF_ERROR(editor.FinishStatement());
  RETURN_IF_ERROR(guard.CheckTablesAreUnchanged(command.tag));
  context.GetTransactionCatalog().SetSchemaWriteCount(statement.GetScope().GetWriteCount());
  statement.End();
  if (command.is_nontransactional) RETURN_IF_ERROR(CommitTransaction(context, portals));
  return std::string(command.tag);
}

}  // namespace tallydb::sql
