#include "sql/session/schema_command.h"

#include <algorithm>
#include <map>

#include "base/interrupt_scope.h"
#include "sql/analyzer/scope.h"
#include "sql/ddl/schema_statements.h"
#include "sql/ddl/unbound_indexes.h"
#include "sql/executor/writes/change_recorder.h"
#include "sql/session/restricted_operation.h"
#include "sql/session/transaction_statements.h"
#include "transaction/locks/connection_locks.h"

namespace tallydb::sql {
namespace {

// Other commands, such as GRANT and RENAME, change nothing that an execution depends on.
bool CanInvalidateExecution(const ParseNode& node) {
  return node.node_case == PG_QUERY__NODE__NODE_ALTER_TABLE_STMT ||
         node.node_case == PG_QUERY__NODE__NODE_ALTER_ENUM_STMT ||
         node.node_case == PG_QUERY__NODE__NODE_DROP_STMT ||
         node.node_case == PG_QUERY__NODE__NODE_REFRESH_MAT_VIEW_STMT ||
         node.node_case == PG_QUERY__NODE__NODE_INDEX_STMT ||
         node.node_case == PG_QUERY__NODE__NODE_REINDEX_STMT ||
         node.node_case == PG_QUERY__NODE__NODE_TRUNCATE_STMT;
}

// Table locks keep other sessions from changing a table under a running plan. This class does the
// same for the cursors and outer statements of the session itself.
class OpenTableGuard {
 public:
  OpenTableGuard(SessionContext& context, const PortalTable& portals, const ParseNode& node)
      : catalog_(context.GetTransactionCatalog()) {
    if (!CanInvalidateExecution(node)) return;
    const bool drops_trigger = node.node_case == PG_QUERY__NODE__NODE_DROP_STMT &&
                               node.drop_stmt->remove_type == PG_QUERY__OBJECT_TYPE__OBJECT_TRIGGER;
    for (const CompiledStatement* plan : portals.ListUncommittedCursorPlans())
      AddTables(plan->tables, drops_trigger);
    for (const ActiveStatement* statement : context.GetOpenStatements())
      AddTables(statement->GetUsedTables(), drops_trigger);
    const bool can_change_pending_table = node.node_case == PG_QUERY__NODE__NODE_DROP_STMT ||
                                          node.node_case == PG_QUERY__NODE__NODE_REINDEX_STMT;
    for (const DeferredEvents::Handler& handler :
         context.GetBlock().GetDeferredChecks().GetEvents().ListPendingHandlers()) {
      const std::shared_ptr<const Table>& table =
          context.GetCatalog().GetTables().at(handler.table_id);
      PendingTable& pending =
          pending_tables_.emplace_back(PendingTable{table, CountPartitions(table->id)});
      const Table* child = !can_change_pending_table && handler.IsForeignKey()
                               ? context.GetCatalog().FindConstraintTable(handler.id)
                               : nullptr;
      if (child != nullptr) {
        pending.required_foreign_key_id = handler.id;
        pending.child_partition_count = CountPartitions(child->id);
      }
      // A pending check of a deferrable key has the keyspace of its index.
      if (!can_change_pending_table || context.GetCatalog().FindRelation(handler.id).Exists())
        AddTables({{TableUse{table.get()}}});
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
    for (const PendingTable& pending : pending_tables_) {
      if (CanRunEvents(pending)) continue;
      return MakeError(StatusCode::kObjectInUse,
                       "cannot {} \"{}\" because it has pending trigger events", command_name,
                       pending.table->name);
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

  // A table with deferred events, before the command.
  struct PendingTable {
    std::shared_ptr<const Table> table;
    size_t partition_count = 0;
    ObjectId required_foreign_key_id = kNoObjectId;
    size_t child_partition_count = 0;  // The check of that key would omit a detached partition.
  };

  bool CanRunEvents(const PendingTable& pending) const {
    const Catalog& catalog = *catalog_.Get();
    const Table* table = catalog.FindTable(pending.table->id);
    if (pending.required_foreign_key_id != kNoObjectId) {
      const Table* child = catalog.FindConstraintTable(pending.required_foreign_key_id);
      if (child == nullptr || CountPartitions(child->id) < pending.child_partition_count)
        return false;
    }
    const auto get_stored_form = [](const Column& column) {
      return std::pair(column.is_dropped, column.type.id);
    };
    return table != nullptr && table->keyspace == pending.table->keyspace &&
           table->has_former_key == pending.table->has_former_key &&
           std::ranges::equal(table->columns, pending.table->columns, {}, get_stored_form,
                              get_stored_form) &&
           CountPartitions(table->id) == pending.partition_count;
  }

  size_t CountPartitions(ObjectId table_id) const {
    return catalog_.Get()->GetPartitions(table_id).ListAll().size();
  }

  void AddTables(std::span<const TableUse> uses, bool ignores_readers = false) {
    if (ignores_readers && std::ranges::none_of(uses, &TableUse::is_written)) return;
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
  std::vector<PendingTable> pending_tables_;
  std::map<ObjectId, OpenTable> tables_;
};

// Returns kNoObjectId if `name` is not a table.
ObjectId FindTableId(SessionContext& context, const PgQuery__RangeVar& name) {
  const auto table = ResolveTable(context.GetCatalog(), QualifiedName::FromRangeVariable(name));
  return table.IsOk() ? (*table)->id : kNoObjectId;
}

// Returns the table whose rows the statement can pass to functions, or kNoObjectId.
ObjectId FindAlteredTable(SessionContext& context, const ParseNode& node) {
  if (node.node_case != PG_QUERY__NODE__NODE_ALTER_TABLE_STMT) return kNoObjectId;
  return FindTableId(context, *node.alter_table_stmt->relation);
}

// Returns kNoObjectId unless the statement creates or attaches a partition.
ObjectId FindTableWithNewPartition(SessionContext& context, const ParseNode& node) {
  if (node.node_case == PG_QUERY__NODE__NODE_CREATE_STMT && node.create_stmt->partbound != nullptr)
    return FindTableId(context, *node.create_stmt->inh_relations[0]->range_var);
  const bool is_attach = node.node_case == PG_QUERY__NODE__NODE_ALTER_TABLE_STMT &&
                         node.alter_table_stmt->cmds[0]->alter_table_cmd->subtype ==
                             PG_QUERY__ALTER_TABLE_TYPE__AT_AttachPartition;
  return is_attach ? FindAlteredTable(context, node) : kNoObjectId;
}

// True if the only functions that the statement calls are those of the indexes that it builds.
bool CallsOnlyIndexFunctions(const ParseNode& node) {
  return node.node_case == PG_QUERY__NODE__NODE_INDEX_STMT ||
         node.node_case == PG_QUERY__NODE__NODE_REINDEX_STMT ||
         node.node_case == PG_QUERY__NODE__NODE_ALTER_ENUM_STMT ||
         node.node_case == PG_QUERY__NODE__NODE_CREATE_FUNCTION_STMT;
}

bool IsTemporaryRelation(const Catalog& catalog, const PgQuery__RangeVar& name) {
  const auto relation = LookUpRelation(catalog, QualifiedName::FromRangeVariable(name));
  return relation.IsOk() && relation->table != nullptr && relation->table->IsTemporary();
}

// True for a command that changes no name, column, type, key or publication of any table.
bool IsUnrelatedToPublishedRows(const ParseNode& node) {
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_ALTER_DATABASE_SET_STMT:
    case PG_QUERY__NODE__NODE_ALTER_DEFAULT_PRIVILEGES_STMT:
    case PG_QUERY__NODE__NODE_ALTER_POLICY_STMT:
    case PG_QUERY__NODE__NODE_ALTER_ROLE_SET_STMT:
    case PG_QUERY__NODE__NODE_ALTER_ROLE_STMT:
    case PG_QUERY__NODE__NODE_ALTER_SEQ_STMT:
    case PG_QUERY__NODE__NODE_COMMENT_STMT:
    case PG_QUERY__NODE__NODE_DROP_ROLE_STMT:
    case PG_QUERY__NODE__NODE_GRANT_ROLE_STMT:
    case PG_QUERY__NODE__NODE_GRANT_STMT:
      return true;
    case PG_QUERY__NODE__NODE_DROP_STMT:
      return node.drop_stmt->behavior != PG_QUERY__DROP_BEHAVIOR__DROP_CASCADE &&
             std::ranges::count(std::array{PG_QUERY__OBJECT_TYPE__OBJECT_FUNCTION,
                                           PG_QUERY__OBJECT_TYPE__OBJECT_POLICY,
                                           PG_QUERY__OBJECT_TYPE__OBJECT_PROCEDURE,
                                           PG_QUERY__OBJECT_TYPE__OBJECT_SEQUENCE,
                                           PG_QUERY__OBJECT_TYPE__OBJECT_TRIGGER,
                                           PG_QUERY__OBJECT_TYPE__OBJECT_VIEW},
                                node.drop_stmt->remove_type) > 0;
    default:
      return false;
  }
}

// False only if the command leaves the published form of every existing permanent table unchanged.
bool CanChangePublishedRows(SessionContext& context, const ParseNode& node,
                            const SchemaCommand& command) {
  const Catalog& catalog = context.GetCatalog();
  if (node.node_case == PG_QUERY__NODE__NODE_CREATE_PUBLICATION_STMT) return true;
  // During the creation of the first publication, only the change list shows it.
  const ChangeList* changes = context.GetTransactionConnection().GetTransaction().FindChangeList();
  if ((catalog.GetPublications().empty() && changes == nullptr) || !command.is_write ||
      std::string_view(command.tag).starts_with("CREATE") ||
      node.node_case == PG_QUERY__NODE__NODE_TRUNCATE_STMT || IsUnrelatedToPublishedRows(node))
    return false;
  const auto is_permanent = [&](const QualifiedName& name) {
    const auto table = ResolveTable(catalog, name);
    return table.IsOk() && !IsTemporaryObject(catalog, *catalog.FindObject((*table)->id));
  };
  if (node.node_case == PG_QUERY__NODE__NODE_ALTER_TABLE_STMT &&
      node.alter_table_stmt->objtype == PG_QUERY__OBJECT_TYPE__OBJECT_TABLE)
    return is_permanent(QualifiedName::FromRangeVariable(*node.alter_table_stmt->relation));
  if (node.node_case == PG_QUERY__NODE__NODE_RENAME_STMT && node.rename_stmt->relation != nullptr &&
      IsTemporaryRelation(catalog, *node.rename_stmt->relation))
    return false;
  if (node.node_case != PG_QUERY__NODE__NODE_DROP_STMT ||
      node.drop_stmt->remove_type != PG_QUERY__OBJECT_TYPE__OBJECT_TABLE)
    return true;
  return std::ranges::any_of(
      std::span(node.drop_stmt->objects, node.drop_stmt->n_objects), [&](const ParseNode* name) {
        return is_permanent(QualifiedName::FromParts({name->list->items, name->list->n_items}));
      });
}

Status PublishReservationsBeforeCommand(SessionContext& context, const PortalTable& portals,
                                        const ParseNode& node, const SchemaCommand& command) {
  TransactionConnection& connection = context.GetTransactionConnection();
  if (!connection.IsOnPrimary() || connection.GetLocks().GetOwner().reservations.empty()) return {};
  const OpenTableGuard guard(context, portals, {.node_case = PG_QUERY__NODE__NODE_REINDEX_STMT});
  ScopedStatement statement(context);
  RETURN_IF_ERROR(statement.Begin());
  if (!CanChangePublishedRows(context, node, command)) return {};
  return ConvertReservationsToWrites(statement.GetEnvironment(), [&](ObjectId table_id) {
    return guard.CheckTableIsUnused(table_id, "run DDL after an escrow update of");
  });
}

// Has the restrictions of REINDEX.
Status RebindIndexes(SessionContext& context, PortalTable& portals, SchemaEditor& editor,
                     std::span<const ObjectId> replaced_routine_ids) {
  const OpenTableGuard guard(context, portals, {.node_case = PG_QUERY__NODE__NODE_REINDEX_STMT});
  const auto check_table_is_unused = [&](ObjectId table_id) {
    return guard.CheckTableIsUnused(table_id, "rebuild an index of");
  };
  RestrictedOperation index_build(context, portals);
  RETURN_IF_ERROR(RebindChangedIndexes(editor, check_table_is_unused));
  if (!replaced_routine_ids.empty()) {
    const ScopedValue is_index_rebuild(context.GetNameTrust().is_index_rebuild, true);
    RETURN_IF_ERROR(RebuildUnboundIndexes(editor, replaced_routine_ids, check_table_is_unused));
  }
  RETURN_IF_ERROR(editor.FinishStatement());
  return index_build.Finish();
}

void SendSchemaNotice(SessionContext& context, const Status& notice) {
  const bool is_warning = FormatSqlState(notice.GetCode()).starts_with("01");
  context.SendNotice(is_warning ? NoticeSeverity::kWarning : NoticeSeverity::kNotice, notice);
}

}  // namespace

Status UpdateIndexBindings(SessionContext& context, PortalTable& portals) {
  TransactionCatalog& catalog = context.GetTransactionCatalog();
  RETURN_IF_ERROR(catalog.RefreshCatalog());
  if (std::ranges::none_of(context.GetCatalog().GetTables(), [&](const auto& entry) {
        return std::ranges::any_of(entry.second->indexes, [&](const Index& index) {
          return index.binding || IsUnboundFunctionIndex(context.GetCatalog(), index);
        });
      })) {
    catalog.MarkBindingsCurrent();
    return {};
  }
  ScopedStatement statement(context);
  RETURN_IF_ERROR(statement.Begin());
  const ScopedValue<std::optional<ObjectId>> altered_table(context.GetAlteredTableId(),
                                                           kNoObjectId);
  ExecutionEnvironment environment = statement.GetEnvironment();
  environment.deferred_checks = nullptr;
  const auto send_notice = [&](const Status& notice) { SendSchemaNotice(context, notice); };
  const auto refuse_restart = [](bool /*should_commit*/) {
    return Status(StatusCode::kInternalError, "an index rebuild has restarted its transaction");
  };
  SchemaEditor editor({environment, catalog, context.GetNode().sequence_allocator,
                       context.GetRoleId(), send_notice, refuse_restart,
                       &context.GetRoutineHost()});
  const uint64_t old_write_count = statement.GetScope().GetWriteCount();
  RETURN_IF_ERROR(CheckUnboundIndexesKeepMeaning(editor));
  RETURN_IF_ERROR(RebindIndexes(context, portals, editor, {}));
  if (const uint64_t count = statement.GetScope().GetWriteCount(); count != old_write_count)
    catalog.SetSchemaWriteCount(count);
  catalog.MarkBindingsCurrent();
  return {};
}

Result<std::string> RunSchemaCommand(SessionContext& context, PortalTable& portals,
                                     const ParseNode& node, QueryTarget* query_target) {
  TransactionBlock& block = context.GetBlock();
  ASSIGN_OR_RETURN(SchemaCommand command, ClassifySchemaStatement(node));
  if (command.is_nontransactional)
    RETURN_IF_ERROR(RequireNoTransaction(context, portals, command.tag));
  const bool is_lock_table = node.node_case == PG_QUERY__NODE__NODE_LOCK_STMT;
  if (is_lock_table && !block.CanHaveSeveralStatements()) {
    return Status(StatusCode::kNoActiveSqlTransaction,
                  "LOCK TABLE can only be used in transaction blocks");
  }
  RETURN_IF_ERROR(PublishReservationsBeforeCommand(context, portals, node, command));
  const OpenTableGuard guard(context, portals, node);
  ScopedStatement statement(context);
  std::optional<RestrictedOperation> index_build;
  const auto begin_statement = [&]() -> Status {
    RETURN_IF_ERROR(block.EnsureStarted());
    if (command.is_nontransactional) {
      RETURN_IF_ERROR(block.SetIsolationLevel(IsolationLevel::kReadCommitted));
    }
    // As in PostgreSQL, a read-only transaction can rebuild an index.
    const bool is_reindex_on_primary = node.node_case == PG_QUERY__NODE__NODE_REINDEX_STMT &&
                                       context.GetTransactionConnection().IsOnPrimary();
    if (command.is_write && !is_reindex_on_primary)
      RETURN_IF_ERROR(block.CheckWritable(command.tag));
    if (CallsOnlyIndexFunctions(node)) index_build.emplace(context, portals);
    // LOCK TABLE takes no snapshot, so that the first query sees what the lock waited for.
    return is_lock_table ? context.GetTransactionCatalog().RefreshCatalog() : statement.Begin();
  };
  bool has_restarted_transaction = false;
  const auto restart_transaction = [&](bool should_commit) -> Status {
    has_restarted_transaction = true;
    statement.End();
    if (should_commit && index_build) RETURN_IF_ERROR(index_build->Finish());
    if (should_commit) RETURN_IF_ERROR(CommitTransaction(context, portals));
    if (!should_commit) RollbackTransaction(context, portals);
    return begin_statement();
  };
  const auto send_notice = [&](const Status& notice) { SendSchemaNotice(context, notice); };
  RETURN_IF_ERROR(begin_statement());
  // Every node holds the whole catalog in memory.
  if (std::string_view(command.tag).starts_with("CREATE"))
    RETURN_IF_ERROR(context.AdmitRetainedObject(SIZE_MAX));
  if (context.GetAlteredTableId() && command.is_write)
    return MakeUnsupportedError("DDL in a function that DDL calls");
  const ScopedValue<std::optional<ObjectId>> altered_table(context.GetAlteredTableId(),
                                                           FindAlteredTable(context, node));
  RETURN_IF_ERROR(guard.CheckTableIsUnused(*context.GetAlteredTableId(), command.tag));
  if (node.node_case == PG_QUERY__NODE__NODE_INDEX_STMT) {
    RETURN_IF_ERROR(
        guard.CheckTableIsUnused(FindTableId(context, *node.index_stmt->relation), command.tag));
  }
  ExecutionEnvironment environment = statement.GetEnvironment();
  environment.deferred_checks = nullptr;
  SchemaEditor editor({environment, context.GetTransactionCatalog(),
                       context.GetNode().sequence_allocator, context.GetRoleId(), send_notice,
                       restart_transaction, &context.GetRoutineHost(), query_target});
  const ObjectId parent_id = FindTableWithNewPartition(context, node);
  const auto count_partitions = [&] {
    return parent_id != kNoObjectId ? context.GetCatalog().GetPartitions(parent_id).ListAll().size()
                                    : 0;
  };
  const size_t old_partition_count = count_partitions();
  {
    // A command that commits by itself could not discard the result of an interrupted analysis.
    std::optional<InterruptScope> interrupt_scope;
    if (!command.is_nontransactional) interrupt_scope.emplace();
    Status status = command.execute(editor, node);
    if (status.IsOk()) status = editor.FinishStatement();
    if (interrupt_scope) RETURN_IF_ERROR(interrupt_scope->GetError());
    RETURN_IF_ERROR(std::move(status));
  }
  if (index_build) RETURN_IF_ERROR(index_build->Finish());
  RETURN_IF_ERROR(guard.CheckTablesAreUnchanged(command.tag));
  if (count_partitions() > old_partition_count)
    RETURN_IF_ERROR(
        block.GetDeferredChecks().CheckCanAddPartition(context.GetCatalog(), parent_id));
  // Other DDL is often only a step of a migration, so UpdateIndexBindings follows it later.
  ASSIGN_OR_RETURN(const std::vector<ObjectId> routine_ids, LockReplacedRoutines(editor));
  if (!routine_ids.empty()) RETURN_IF_ERROR(RebindIndexes(context, portals, editor, routine_ids));
  context.GetTransactionCatalog().SetSchemaWriteCount(statement.GetScope().GetWriteCount());
  statement.End();
  if (command.is_nontransactional) {
    RETURN_IF_ERROR(CommitTransaction(context, portals));
    if (has_restarted_transaction || node.node_case == PG_QUERY__NODE__NODE_VACUUM_STMT)
      portals.RecordMaintenanceCommand();
  }
  return std::string(command.tag);
}

}  // namespace tallydb::sql
