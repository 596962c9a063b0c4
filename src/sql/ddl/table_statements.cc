#include "sql/ddl/table_statements.h"

#include <algorithm>
#include <set>

#include "sql/ddl/drop_statement.h"
#include "sql/ddl/object_statements.h"
#include "sql/ddl/partition_statements.h"
#include "sql/ddl/policy_statements.h"
#include "sql/ddl/sequence_statements.h"
#include "sql/ddl/storage_parameters.h"
#include "sql/ddl/stored_expression.h"
#include "sql/ddl/table_editor.h"
#include "sql/ddl/trigger_statements.h"
#include "sql/ddl/view_statement.h"
#include "sql/executor/table_layout.h"
#include "sql/executor/table_operations.h"
#include "sql/executor/user_triggers.h"
#include "sql/parser/option_list.h"

namespace tallydb::sql {
namespace {

Status CheckTableClauses(const PgQuery__CreateStmt& statement) {
  if (statement.n_inh_relations != 0 && statement.partbound == nullptr)
    return MakeUnsupportedError("INHERITS");
  if (statement.of_typename != nullptr) return MakeUnsupportedError("CREATE TABLE OF");
  if (*statement.tablespacename != '\0') return MakeUnsupportedError("TABLESPACE");
  if (*statement.access_method != '\0') return MakeUnsupportedError("a table access method");

  return MakeOkStatus();
}

// Creates a table without columns, after BeginCreate.
Result<Table> CreateEmptyTable(SchemaEditor& editor, const PgQuery__RangeVar& name,
                               ObjectId schema_id, PgQuery__OnCommitAction commit_action) {
  if (commit_action != PG_QUERY__ON_COMMIT_ACTION__ONCOMMIT_NOOP &&
      !editor.GetCatalog().IsTemporarySchema(schema_id))
    return Status(StatusCode::kInvalidTableDefinition,
                  "ON COMMIT can only be used on temporary tables");
  Table table{.name = name.relname, .schema_id = schema_id};
  if (commit_action == PG_QUERY__ON_COMMIT_ACTION__ONCOMMIT_DROP)
    table.commit_action = CommitAction::kDrop;
  if (commit_action == PG_QUERY__ON_COMMIT_ACTION__ONCOMMIT_DELETE_ROWS)
    table.commit_action = CommitAction::kDeleteRows;
  ASSIGN_OR_RETURN(table.id, editor.AllocateId());
  RETURN_IF_ERROR(editor.ReserveTypeName(schema_id, table.name));
  ASSIGN_OR_RETURN(table.access, editor.MakeOwnerAccess(kTablePrivileges, schema_id));
  table.is_unlogged = *name.relpersistence == 'u';
  table.keyspace = KeyspaceId{table.id};
  RETURN_IF_ERROR(editor.LockObject(table.id, TableLockMode::kAccessExclusive));
  editor.Put(table);
  return table;
}

// Returns the tables of the LIKE clauses, in their order.
Result<std::vector<const Table*>> LockCopiedTables(SchemaEditor& editor,
                                                   const PgQuery__CreateStmt& statement) {
  std::vector<const Table*> tables;
  for (const ParseNode* element : PARSE_LIST(statement, table_elts)) {
    if (element->node_case != PG_QUERY__NODE__NODE_TABLE_LIKE_CLAUSE) continue;
    ASSIGN_OR_RETURN(
        const Relation relation,
        editor.LockRelation(QualifiedName::FromRangeVariable(*element->table_like_clause->relation),
                            {.kind = std::nullopt,
                             .lock_mode = TableLockMode::kAccessShare,
                             .accepted_privileges = kPrivilegeSelect}));
    if (!relation.IsTable())
      return MakeError(StatusCode::kWrongObjectType, "relation \"{}\" is invalid in LIKE clause",
                       relation.GetName());
    tables.push_back(relation.table);
  }
  return tables;
}

Status MakeUnsupportedCommandError(const PgQuery__AlterTableCmd& command) {
  const std::string_view name =
      protobuf_c_enum_descriptor_get_value(&pg_query__alter_table_type__descriptor, command.subtype)
          ->name;
  return MakeUnsupportedError(fmt::format("the ALTER action {}", name.substr(name.find('_') + 1)));
}

Status SetStatisticsTarget(SchemaEditor& editor, Table table, int column_index, int target) {
  constexpr int kMaximumStatisticsTarget = 10'000;
  if (target < -1)
    return MakeError(StatusCode::kInvalidParameterValue, "statistics target {} is too low", target);
  table.columns[column_index].statistics_target = std::min(target, kMaximumStatisticsTarget);
  editor.Put(std::move(table));
  return {};
}

Status SetUnlogged(SchemaEditor& editor, Table table, bool is_unlogged) {
  if (table.IsTemporary())
    return {StatusCode::kInvalidTableDefinition,
            "cannot change the logged status of a temporary table"};
  const Catalog& catalog = editor.GetCatalog();
  const auto is_unlogged_parent = [&](const ForeignKey& key) {
    return key.parent_table_id != table.id && catalog.FindTable(key.parent_table_id)->is_unlogged;
  };
  const auto is_logged_child = [&](const ReferencingKey& key) {
    return key.child_table->id != table.id && !key.child_table->is_unlogged;
  };
  if (is_unlogged ? std::ranges::any_of(catalog.ListReferencingKeys(table.id), is_logged_child)
                  : std::ranges::any_of(table.foreign_keys, is_unlogged_parent))
    return {StatusCode::kInvalidTableDefinition,
            "a logged table cannot reference an unlogged table"};
  table.is_unlogged = is_unlogged;
  editor.Put(std::move(table));
  return {};
}

Status SetReplicaIdentity(SchemaEditor& editor, Table table,
                          const PgQuery__ReplicaIdentityStmt& identity) {
  table.replica_identity = *identity.identity_type;
  bool is_index_missing = *identity.name != '\0';
  for (const Index* index : table.ListIndexes()) {
    table.GetMutableIndex(index->id).is_replica_identity = index->name == identity.name;
    if (!index->is_replica_identity) continue;
    is_index_missing = false;
    const auto is_nullable = [&](int column_index) {
      return column_index < 0 || !table.columns[column_index].is_not_null;
    };
    if (!index->is_unique || !index->predicate.empty() ||
        std::ranges::any_of(index->ListColumnIndexes(), is_nullable))
      return MakeError(
          StatusCode::kWrongObjectType,
          "replica identity \"{}\" must be a complete unique index on NOT NULL columns",
          index->name);
  }
  if (is_index_missing)
    return MakeError(StatusCode::kUndefinedObject, "index \"{}\" for table \"{}\" does not exist",
                     identity.name, table.name);
  editor.Put(std::move(table));
  return {};
}

Status AlterColumn(SchemaEditor& editor, TableEditor& table,
                   const PgQuery__AlterTableCmd& command) {
  Result<int> column = table.GetTable().ResolveColumn(command.name);
  if (!column.IsOk() && command.missing_ok &&
      command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_DropColumn) {
    editor.SendNotice(fmt::format("{}, skipping", column.GetStatus().GetMessage()));
    return MakeOkStatus();
  }
  ASSIGN_OR_RETURN(const int index, std::move(column));
  switch (command.subtype) {
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropColumn:
      return DropObjects(editor, {MakeColumnAddress(table.GetTable().id, index)},
                         IsCascade(command.behavior));
    case PG_QUERY__ALTER_TABLE_TYPE__AT_ColumnDefault:
      return table.SetDefault(index, command.def);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_SetNotNull:
      return table.SetNotNull(index, true);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropNotNull:
      return table.SetNotNull(index, false);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AddIdentity:
      return table.AddIdentity(index, *command.def->constraint);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_SetIdentity:
      return table.ChangeIdentity(index, PARSE_LIST(*command.def->list, items));
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropIdentity:
      return table.DropIdentity(index, command.missing_ok);

    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropExpression:
      return table.DropGeneration(index, command.missing_ok);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_SetStatistics:
      return SetStatisticsTarget(editor, table.GetTable(), index, command.def->integer->ival);
    default:
      return MakeUnsupportedCommandError(command);
  }
}

Status ApplyCommand(SchemaEditor& editor, TableEditor& table,
                    const PgQuery__AlterTableCmd& command) {
  if (IsTriggerModeCommand(command)) return SetTriggerMode(editor, table.GetTable(), command);
  switch (command.subtype) {
    case PG_QUERY__ALTER_TABLE_TYPE__AT_EnableRowSecurity:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DisableRowSecurity:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_ForceRowSecurity:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_NoForceRowSecurity:
      SetRowSecurity(editor, table.GetTable(), command.subtype);
      return {};
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AddColumn:
      if (const char* name = command.def->column_def->colname;
          command.missing_ok && table.GetTable().FindColumn(name)) {
        editor.SendNotice(fmt::format("column \"{}\" of relation \"{}\" already exists, skipping",
                                      name, table.GetTable().name),
                          StatusCode::kDuplicateColumn);
        return MakeOkStatus();
      }
      RETURN_IF_ERROR(table.AddColumn(*command.def->column_def));
      RETURN_IF_ERROR(table.AddConstraints({&command.def, 1}));
      // The partitions must fill the column before a later command replaces its default.
      return table.GetTable().IsPartitioned() ? editor.FinishStatement() : MakeOkStatus();
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AddConstraint:
      return table.AddConstraints({&command.def, 1});
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropConstraint:
      return table.DropConstraint(command.name, command.missing_ok, IsCascade(command.behavior));
    case PG_QUERY__ALTER_TABLE_TYPE__AT_ValidateConstraint:
      return table.ValidateConstraint(command.name);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AlterConstraint:
      return table.ChangeDeferral(*command.def->constraint);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_SetRelOptions:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_ResetRelOptions:
      return table.ChangeStorageParameters(
          PARSE_LIST(*command.def->list, items),
          command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_ResetRelOptions);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropColumn:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_ColumnDefault:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_SetNotNull:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropNotNull:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AddIdentity:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_SetIdentity:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropIdentity:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropExpression:

    case PG_QUERY__ALTER_TABLE_TYPE__AT_SetStatistics:
      return AlterColumn(editor, table, command);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_SetLogged:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_SetUnLogged:
      return SetUnlogged(editor, table.GetTable(),
                         command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_SetUnLogged);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_ReplicaIdentity:
      return SetReplicaIdentity(editor, table.GetTable(), *command.def->replica_identity_stmt);
    default:
      return MakeUnsupportedCommandError(command);
  }
}

// Returns the step in which a command runs. As in PostgreSQL, what a statement drops does not
// constrain its type changes, and what it adds sees the new types.
int GetCommandStep(const ParseNode* node) {
  const PgQuery__AlterTableCmd& command = *node->alter_table_cmd;
  switch (command.subtype) {
    case PG_QUERY__ALTER_TABLE_TYPE__AT_ColumnDefault:
      return command.def == nullptr ? 0 : 4;
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropColumn:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropConstraint:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropIdentity:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropNotNull:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropExpression:
      return 0;
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AlterColumnType:
      return 1;
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AddColumn:
      return 2;
    case PG_QUERY__ALTER_TABLE_TYPE__AT_SetNotNull:
      return 3;
    default:
      return 4;
  }
}

TableLockMode GetCommandLockMode(const ParseNode* node) {
  const PgQuery__AlterTableCmd& command = *node->alter_table_cmd;
  if (IsPartitionCommand(command)) return TableLockMode::kShareUpdateExclusive;

  if (IsTriggerModeCommand(command)) return TableLockMode::kShareRowExclusive;
  switch (command.subtype) {
    // Writers already obey a constraint that is not validated, and both kinds of row lock can be
    // held on one table.
    case PG_QUERY__ALTER_TABLE_TYPE__AT_ValidateConstraint:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_SetRelOptions:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_ResetRelOptions:
      return TableLockMode::kShareUpdateExclusive;
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AddConstraint:
      if (command.def->constraint->contype != PG_QUERY__CONSTR_TYPE__CONSTR_FOREIGN) break;
      return TableLockMode::kShareRowExclusive;
    default:
      break;
  }
  return TableLockMode::kAccessExclusive;
}

Status ApplyTypeChanges(TableEditor& table, ParseNodeList commands) {
  std::map<int, const PgQuery__ColumnDef*> definitions_by_column;
  for (const ParseNode* node : commands) {
    const PgQuery__AlterTableCmd& command = *node->alter_table_cmd;
    if (command.subtype != PG_QUERY__ALTER_TABLE_TYPE__AT_AlterColumnType) continue;
    ASSIGN_OR_RETURN(const int column_index, table.GetTable().ResolveColumn(command.name));
    if (!definitions_by_column.emplace(column_index, command.def->column_def).second) {
      return MakeUnsupportedError("changing the type of a column twice");
    }
  }
  return table.SetTypes(definitions_by_column);
}

// ALTER TABLE accepts every kind of relation.
std::optional<RelationKind> GetRequiredKind(PgQuery__ObjectType type) {
  if (type == PG_QUERY__OBJECT_TYPE__OBJECT_INDEX) return RelationKind::kIndex;
  if (type == PG_QUERY__OBJECT_TYPE__OBJECT_SEQUENCE) return RelationKind::kSequence;
  if (type == PG_QUERY__OBJECT_TYPE__OBJECT_TABLE) return std::nullopt;
  if (type == PG_QUERY__OBJECT_TYPE__OBJECT_MATVIEW) return RelationKind::kMaterializedView;
  return type == PG_QUERY__OBJECT_TYPE__OBJECT_VIEW ? RelationKind::kView
                                                    : RelationKind::kCompositeType;
}

bool ChangesStorageParameters(const PgQuery__AlterTableCmd& command) {
  return command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_SetRelOptions ||
         command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_ResetRelOptions;
}

// The grammar of ALTER TYPE has only the commands that a composite type accepts.
Status CheckCommandAppliesTo(const Relation& relation, const PgQuery__AlterTableCmd& command,
                             PgQuery__ObjectType statement_type) {
  const RelationKind kind = GetRelationKind(relation);
  if (kind == RelationKind::kTable ||
      (kind == RelationKind::kIndex && IsPartitionCommand(command)) ||
      statement_type == PG_QUERY__OBJECT_TYPE__OBJECT_TYPE ||
      (ChangesStorageParameters(command) &&
       (kind == RelationKind::kView || kind == RelationKind::kMaterializedView ||
        kind == RelationKind::kIndex)) ||
      (command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_ChangeOwner &&
       (kind == RelationKind::kView || kind == RelationKind::kMaterializedView ||
        kind == RelationKind::kSequence))) {
    return MakeOkStatus();
  }
  if (statement_type != PG_QUERY__OBJECT_TYPE__OBJECT_TABLE ||
      command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_ColumnDefault)
    return MakeUnsupportedCommandError(command);
  return MakeError(StatusCode::kWrongObjectType, "\"{}\" is not a table", relation.GetName());
}

}  // namespace

Status CreateTable(SchemaEditor& editor, const PgQuery__CreateStmt& statement) {
  RETURN_IF_ERROR(CheckTableClauses(statement));
  ASSIGN_OR_RETURN(const ObjectId schema_id,
                   editor.BeginCreate(*statement.relation, statement.if_not_exists));
  if (schema_id == kNoObjectId) return MakeOkStatus();
  // These names resolve before the new table can hide them in the search path.
  ASSIGN_OR_RETURN(const auto sources, LockCopiedTables(editor, statement));
  Relation parent;
  if (statement.partbound != nullptr) {
    ASSIGN_OR_RETURN(parent,
                     editor.LockRelation(
                         QualifiedName::FromRangeVariable(*statement.inh_relations[0]->range_var),
                         {.lock_mode = TableLockMode::kShareUpdateExclusive}));
  }
  ASSIGN_OR_RETURN(const Table table,
                   CreateEmptyTable(editor, *statement.relation, schema_id, statement.oncommit));
  TableEditor table_editor(editor, table.id, /*is_new=*/true);
  RETURN_IF_ERROR(
      table_editor.ChangeStorageParameters(PARSE_LIST(statement, options), /*is_reset=*/false));
  if (statement.partbound != nullptr)
    RETURN_IF_ERROR(InitializePartition(editor, table.id, *parent.table, statement));

  std::vector<ParseNode*> elements;
  std::vector<std::pair<const Table*, uint32_t>> copied_tables;
  for (ParseNode* element : PARSE_LIST(statement, table_elts)) {
    if (element->node_case == PG_QUERY__NODE__NODE_TABLE_LIKE_CLAUSE) {
      const Table* source = sources[copied_tables.size()];
      RETURN_IF_ERROR(table_editor.CopyDefinition(*source, element->table_like_clause->options));
      copied_tables.emplace_back(source, element->table_like_clause->options);
      continue;
    }
    if (element->node_case == PG_QUERY__NODE__NODE_COLUMN_DEF)
      RETURN_IF_ERROR(table_editor.AddColumn(*element->column_def));
    elements.push_back(element);
  }
  RETURN_IF_ERROR(table_editor.AddConstraints(elements));
  for (const auto& [source, options] : copied_tables)
    RETURN_IF_ERROR(table_editor.CopyIndexes(*source, options));
  return statement.partspec != nullptr ? SetPartitionColumn(editor, table.id, *statement.partspec)
                                       : MakeOkStatus();
}

Status CreateTableForQuery(SchemaEditor& editor, const PgQuery__CreateTableAsStmt& statement) {
  const PgQuery__IntoClause& target = *statement.into;
  if (*target.access_method != '\0' || *target.table_space_name != '\0')
    return MakeUnsupportedError("USING or TABLESPACE");
  ASSIGN_OR_RETURN(const ObjectId schema_id,
                   editor.BeginCreate(*target.rel, statement.if_not_exists));
  if (schema_id == kNoObjectId) return {};
  const bool is_view = statement.objtype == PG_QUERY__OBJECT_TYPE__OBJECT_MATVIEW;
  ViewProperties query{.columns = editor.GetQueryTarget().columns};
  if (is_view) {
    ASSIGN_OR_RETURN(query, AnalyzeUnderLocks(editor, [&] {
                       return AnalyzeViewQuery(*statement.query, editor.GetSchemaContext());
                     }));
    if (ReadsTemporaryRelation(editor.GetCatalog(), query) ||
        editor.GetCatalog().IsTemporarySchema(schema_id))
      return MakeUnsupportedError(
          "a materialized view that is temporary or reads a temporary relation");
  }
  RETURN_IF_ERROR(NameQueryColumns(PARSE_LIST(target, col_names), query.columns));
  ASSIGN_OR_RETURN(Table table, CreateEmptyTable(editor, *target.rel, schema_id, target.on_commit));
  TableEditor table_editor(editor, table.id, /*is_new=*/true);
  RETURN_IF_ERROR(
      table_editor.ChangeStorageParameters(PARSE_LIST(target, options), /*is_reset=*/false));
  RETURN_IF_ERROR(table_editor.AddQueryColumns(query.columns));
  if (!target.skip_data) editor.GetQueryTarget().table_id = table.id;
  if (!is_view) return {};
  table = table_editor.GetTable();
  ASSIGN_OR_RETURN(table.view_query, StoredExpression(*statement.query, query.bindings).Format());
  table.view_sources = std::move(query.sources);
  table.is_populated = !target.skip_data;
  editor.Put(std::move(table));
  return {};
}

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
    return TableEditor(editor, view.id).Truncate();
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

Status AlterTable(SchemaEditor& editor, const PgQuery__AlterTableStmt& statement) {
  std::vector<ParseNode*> commands(statement.cmds, statement.cmds + statement.n_cmds);
  std::ranges::stable_sort(commands, {}, GetCommandStep);
  const RelationRequest request{
      .kind = GetRequiredKind(statement.objtype),
      .lock_mode = GetCommandLockMode(std::ranges::max(commands, {}, GetCommandLockMode)),
      .is_missing_ok = statement.missing_ok != 0};
  ASSIGN_OR_RETURN(
      const Relation relation,
      editor.LockRelation(QualifiedName::FromRangeVariable(*statement.relation), request));
  if (!relation.Exists()) return MakeOkStatus();
  if (!statement.relation->inh) editor.SetOnlyKeyword();

  bool has_changed_types = false;
  for (const ParseNode* node : commands) {
    const PgQuery__AlterTableCmd& command = *node->alter_table_cmd;
    RETURN_IF_ERROR(CheckCommandAppliesTo(relation, command, statement.objtype));
    if (command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_ChangeOwner) {
      RETURN_IF_ERROR(ChangeOwner(editor, relation.GetId(), *command.newowner));
    } else if (IsPartitionCommand(command)) {
      RETURN_IF_ERROR(ApplyPartitionCommand(editor, relation, command));
    } else if (relation.IsTable()) {
      TableEditor table(editor, relation.table->id);
      if (command.subtype != PG_QUERY__ALTER_TABLE_TYPE__AT_AlterColumnType) {
        RETURN_IF_ERROR(ApplyCommand(editor, table, command));
      } else if (!std::exchange(has_changed_types, true)) {
        RETURN_IF_ERROR(ApplyTypeChanges(table, commands));
      }
    } else {
      Table table = *editor.GetCatalog().FindTable(relation.table->id);
      auto& parameters = table.GetMutableIndex(relation.index->id).storage_parameters;
      const ParseNodeList options = PARSE_LIST(*command.def->list, items);
      RETURN_IF_ERROR(command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_SetRelOptions
                          ? SetStorageParameters(RelationKind::kIndex, options, parameters)
                          : ResetStorageParameters(options, parameters));
      editor.Put(std::move(table));
    }
  }
  return MakeOkStatus();
}

Status CreateCompositeType(SchemaEditor& editor, const PgQuery__CompositeTypeStmt& statement) {
  Table type{.name = statement.typevar->relname, .kind = TableKind::kCompositeType};
  ASSIGN_OR_RETURN(type.schema_id, editor.ResolveCreationSchema(
                                       QualifiedName::FromRangeVariable(*statement.typevar)));
  RETURN_IF_ERROR(editor.ReserveTypeName(type.schema_id, type.name));
  RETURN_IF_ERROR(editor.ReserveName(type.schema_id, type.name));
  ASSIGN_OR_RETURN(type.id, editor.AllocateId());
  ASSIGN_OR_RETURN(type.access, editor.MakeOwnerAccess(kTypePrivileges, type.schema_id));
  editor.Put(type);
  for (const ParseNode* column : PARSE_LIST(statement, coldeflist)) {
    RETURN_IF_ERROR(TableEditor(editor, type.id, /*is_new=*/true).AddColumn(*column->column_def));
  }
  return MakeOkStatus();
}

Status TruncateTables(SchemaEditor& editor, const PgQuery__TruncateStmt& statement) {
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
  const auto fire_triggers = [&](bool is_before) -> Status {
    for (const ObjectId id : table_ids) {
      RETURN_IF_ERROR(FireTruncateTriggers(*editor.GetCatalog().FindTable(id), is_before,
                                           editor.GetEvaluationContext()));
    }
    return MakeOkStatus();
  };
  RETURN_IF_ERROR(fire_triggers(/*is_before=*/true));
  for (const ObjectId id : table_ids) {
    RETURN_IF_ERROR(TableEditor(editor, id).Truncate());
    if (!statement.restart_seqs) continue;
    ASSIGN_OR_RETURN(const auto sequences, LockOwnedSequences(editor, id));
    for (const Sequence& sequence : sequences) RETURN_IF_ERROR(RestartSequence(editor, sequence));
  }
  return fire_triggers(/*is_before=*/false);
}

Status LockListedTables(SchemaEditor& editor, const PgQuery__LockStmt& statement) {
  RelationRequest request{
      .kind = std::nullopt,
      .lock_mode = static_cast<TableLockMode>(statement.mode - 1),
      .wait_policy = statement.nowait ? WaitPolicy::kNoWait : WaitPolicy::kWait,
      .accepted_privileges = kPrivilegeUpdate | kPrivilegeDelete | kPrivilegeTruncate};
  if (request.lock_mode <= TableLockMode::kRowExclusive) {
    request.accepted_privileges |= kPrivilegeInsert;
  }
  if (request.lock_mode == TableLockMode::kAccessShare) {
    request.accepted_privileges |= kPrivilegeSelect;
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
