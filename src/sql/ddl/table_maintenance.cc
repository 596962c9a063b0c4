// REFRESH, TRUNCATE, LOCK TABLE and VACUUM.

#include <algorithm>
#include <set>

#include "sql/analyzer/write_rules.h"
#include "sql/ddl/drop_statement.h"
#include "sql/ddl/partition_statements.h"
#include "sql/ddl/sequence_statements.h"
#include "sql/ddl/table_rewriter.h"
#include "sql/ddl/table_statements.h"
#include "sql/executor/index_builds/table_operations.h"
#include "sql/executor/snapshot_catalog.h"
#include "sql/executor/table_layout.h"
#include "sql/executor/writes/change_recorder.h"
#include "sql/executor/writes/user_triggers.h"
#include "sql/parser/option_list.h"
#include "sql/types/session_services.h"
#include "transaction/transaction.h"

namespace tallydb::sql {
namespace {

// pg_dump lists the tables of its snapshot, locks them, and then reads them by name. Fails in a
// read-only transaction if the name of `table` or of a column meant another one in the snapshot.
Status CheckNamesMatchSnapshot(const SchemaEditor& editor, const Table& table) {
  SessionServices& session = *editor.GetEvaluationContext().session;
  // LOCK TABLE must not take the snapshot itself.
  if (editor.GetStatement().GetConnection().GetTransaction().GetSnapshotIndex() == LogIndex{})
    return {};
  ASSIGN_OR_RETURN(const std::string read_only, session.GetSetting("transaction_read_only"));
  if (read_only != "on") return {};
  StatementScope reader(editor.GetStatement().GetConnection());  // That of LOCK TABLE cannot read.
  RETURN_IF_ERROR(reader.Begin({}));
  ExecutionEnvironment environment = editor.GetEnvironment();
  environment.statement = &reader;
  ASSIGN_OR_RETURN(const auto described, FindSnapshotCatalog(environment));
  if (!described) return {};
  const Schema* schema = described->FindSchema(GetSchemaName(editor.GetCatalog(), table.schema_id));
  const Table* old_table =
      schema != nullptr ? described->FindRelation(schema->id, table.name).table : nullptr;
  const auto is_reused = [&](const Column& column) {
    const std::optional<int> index = table.FindColumn(column.name);
    return !column.is_dropped && index && index != old_table->FindColumn(column.name);
  };
  if (old_table == nullptr ||
      (old_table->id == table.id && std::ranges::none_of(old_table->columns, is_reused)))
    return {};
  return MakeError(StatusCode::kSerializationFailure,
                   "could not serialize access due to concurrent DDL on table \"{}\"", table.name)
      .WithDetail("The table or one of its columns has been replaced since the snapshot.");
}

}  // namespace

Status EmptyMaterializedView(SchemaEditor& editor, const PgQuery__RefreshMatViewStmt& statement) {
  ASSIGN_OR_RETURN(
      const Relation relation,
      editor.LockRelation(QualifiedName::FromRangeVariable(*statement.relation),
                          {.lock_mode = statement.concurrent ? TableLockMode::kExclusive
                                                             : TableLockMode::kAccessExclusive,
                           .accepts_materialized_view = true}));
  Table view = *relation.table;
  if (!view.IsMaterializedView())
    return MakeError(StatusCode::kFeatureNotSupported, "\"{}\" is not a materialized view",
                     view.name);
  if (!statement.skip_data) editor.GetQueryTarget().table_id = view.id;
  if (!statement.concurrent) {
    view.is_populated = !statement.skip_data;
    editor.Put(view);
    return TableRewriter(editor, view.id).Truncate();
  }
  if (!view.is_populated)
    return MakeUnsupportedError("CONCURRENTLY for a materialized view that is not populated");
  if (statement.skip_data)
    return {StatusCode::kSyntaxError,
            "CONCURRENTLY and WITH NO DATA options cannot be used together"};
  if (ListKeyColumns(view).empty())
    return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                     "cannot refresh materialized view \"{}\" concurrently", view.name)
        .WithHint("Create a unique index on its columns, without a WHERE clause.");
  return DeleteAllRows(view, editor.GetStatement());
}

Status TruncateTables(SchemaEditor& editor, const PgQuery__TruncateStmt& statement) {
  return RunTruncation(editor, statement, /*subscription_id=*/kNoObjectId);
}

Status RunTruncation(SchemaEditor& editor, const PgQuery__TruncateStmt& statement,
                     ObjectId subscription_id) {
  std::vector<ObjectId> table_ids;
  const auto add_table = [&](QualifiedName name) -> Status {
    ASSIGN_OR_RETURN(const Relation relation,
                     editor.LockRelation(name, {.accepted_privileges = kPrivilegeTruncate}));
    const ObjectId id = relation.table->id;
    if (std::ranges::count(table_ids, id) == 0) table_ids.push_back(id);
    return MakeOkStatus();
  };
  for (const ParseNode* node : PARSE_LIST(statement, relations)) {
    RETURN_IF_ERROR(add_table(QualifiedName::FromRangeVariable(*node->range_var)));
    if (!node->range_var->inh && editor.GetCatalog().FindTable(table_ids.back())->IsPartitioned())
      return {StatusCode::kWrongObjectType, "cannot truncate only a partitioned table"};
  }
  // CASCADE appends to `table_ids`.
  for (size_t i = 0; i < table_ids.size(); ++i) {
    const ObjectId id = table_ids[i];
    ASSIGN_OR_RETURN(const auto partition_ids,
                     LockPartitions(editor, id, TableLockMode::kAccessExclusive));
    for (const ObjectId partition_id : partition_ids) {
      if (std::ranges::count(table_ids, partition_id) == 0) table_ids.push_back(partition_id);
    }
    if (subscription_id != kNoObjectId) continue;  // A subscription checks no foreign keys.
    for (const auto& [child, key] : editor.GetCatalog().ListReferencingKeys(id)) {
      if (std::ranges::count(table_ids, child->id) != 0) continue;
      if (!IsCascade(statement.behavior)) {
        return Status(StatusCode::kFeatureNotSupported,
                      "cannot truncate a table referenced in a foreign key constraint")
            .WithHint(fmt::format("Truncate table \"{}\" at the same time, or use CASCADE.",
                                  child->name));
      }
      editor.SendNotice(fmt::format("truncate cascades to table \"{}\"", child->name));
      RETURN_IF_ERROR(editor.LockObject(child->id, TableLockMode::kAccessExclusive));
      if (const Table* locked_child = editor.GetCatalog().FindTable(child->id)) {
        RETURN_IF_ERROR(add_table(
            {GetSchemaName(editor.GetCatalog(), locked_child->schema_id), locked_child->name}));
      }
    }
  }
  for (const ObjectId id : table_ids) {
    RETURN_IF_ERROR(CheckTableIsNotBeingCopied(
        editor.GetCatalog(), *editor.GetCatalog().FindTable(id), subscription_id));
    if (subscription_id == kNoObjectId)
      editor.GetEvaluationContext().session->RecordUnplannedWrite(id);
  }
  const auto fire_triggers = [&](bool is_before) -> Status {
    if (subscription_id != kNoObjectId) return {};
    for (const ObjectId id : table_ids) {
      RETURN_IF_ERROR(FireTruncateTriggers(*editor.GetCatalog().FindTable(id), is_before,
                                           editor.GetEvaluationContext()));
    }
    return MakeOkStatus();
  };
  RETURN_IF_ERROR(fire_triggers(/*is_before=*/true));
  RETURN_IF_ERROR(RecordTruncation(editor.GetEnvironment(), table_ids,
                                   IsCascade(statement.behavior), statement.restart_seqs));
  for (const ObjectId id : table_ids) {
    RETURN_IF_ERROR(TableRewriter(editor, id).Truncate());
    if (!statement.restart_seqs) continue;
    ASSIGN_OR_RETURN(const auto sequences, LockOwnedSequences(editor, id));
    for (const Sequence& sequence : sequences) {
      // `tallydb migrate` fences a follower's sequence by making its last value its START.
      const int64_t last_value =
          sequence.increment > 0 ? sequence.maximum_value : sequence.minimum_value;
      if (subscription_id != kNoObjectId && sequence.start_value == last_value) continue;
      RETURN_IF_ERROR(RestartSequence(editor, sequence));
    }
  }
  return fire_triggers(/*is_before=*/false);
}

Status LockListedTables(SchemaEditor& editor, const PgQuery__LockStmt& statement) {
  RelationRequest request{
      .kind = std::nullopt,
      .lock_mode = static_cast<TableLockMode>(statement.mode - 1),
      .wait_policy = statement.nowait ? WaitPolicy::kNoWait : WaitPolicy::kWait,
      .accepted_privileges = kPrivilegeUpdate | kPrivilegeDelete | kPrivilegeTruncate};
  if (request.lock_mode == TableLockMode::kRowExclusive) {
    request.accepted_privileges |= kPrivilegeInsert;
  }
  if (request.lock_mode == TableLockMode::kAccessShare) {
    request.accepted_privileges = kPrivilegeSelect;
  }
  for (const ParseNode* node : PARSE_LIST(statement, relations)) {
    ASSIGN_OR_RETURN(
        const Relation relation,
        editor.LockRelation(QualifiedName::FromRangeVariable(*node->range_var), request));
    const RelationKind kind = GetRelationKind(relation);
    if (kind == RelationKind::kView) return MakeUnsupportedError("LOCK TABLE of a view");
    if (kind != RelationKind::kTable)
      return MakeError(StatusCode::kWrongObjectType, "cannot lock relation \"{}\"",
                       relation.GetName());
    RETURN_IF_ERROR(CheckNamesMatchSnapshot(editor, *relation.table));
    if (node->range_var->inh)
      RETURN_IF_ERROR(
          LockPartitions(editor, relation.table->id, request.lock_mode, request.wait_policy)
              .GetStatus());
  }
  return MakeOkStatus();
}

Status CheckVacuumTargets(SchemaEditor& editor, const PgQuery__VacuumStmt& statement) {
  bool analyzes = !statement.is_vacuumcmd;
  for (const ParseNode* node : PARSE_LIST(statement, options)) {
    const std::string_view name = node->def_elem->defname;
    const bool is_vacuum_option =
        name == "analyze" || name == "full" || name == "freeze" || name == "truncate";
    if (name != "verbose" && name != "skip_locked" &&
        !(statement.is_vacuumcmd && is_vacuum_option)) {
      return MakeUnsupportedError(fmt::format("option \"{}\"", name));
    }
    ASSIGN_OR_RETURN(const bool is_enabled, GetOptionBoolean(*node->def_elem));
    if (name == "analyze") analyzes = is_enabled;
  }
  for (const ParseNode* node : PARSE_LIST(statement, rels)) {
    const PgQuery__VacuumRelation& target = *node->vacuum_relation;
    ASSIGN_OR_RETURN(
        const Relation relation,
        ResolveRelation(editor.GetCatalog(), QualifiedName::FromRangeVariable(*target.relation)));
    if (target.n_va_cols != 0 && (!analyzes || !relation.IsTable()))
      return MakeUnsupportedError("a column list other than in ANALYZE of a table");
    std::set<int> column_indexes;
    for (const ParseNode* column : PARSE_LIST(target, va_cols)) {
      ASSIGN_OR_RETURN(const int index, relation.table->ResolveColumn(GetStringValue(*column)));
      if (column_indexes.insert(index).second) continue;
      return MakeError(StatusCode::kDuplicateColumn, "column \"{}\" appears more than once",
                       GetStringValue(*column));
    }
  }
  return MakeOkStatus();
}

}  // namespace tallydb::sql
