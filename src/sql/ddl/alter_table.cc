// ALTER TABLE: the order, locks and dispatch of its commands.

#include <algorithm>

#include "sql/ddl/column_editor.h"
#include "sql/ddl/constraint_editor.h"
#include "sql/ddl/drop_statement.h"
#include "sql/ddl/inheritance_editor.h"
#include "sql/ddl/object_statements.h"
#include "sql/ddl/partition_statements.h"
#include "sql/ddl/policy_statements.h"
#include "sql/ddl/storage_parameters.h"
#include "sql/ddl/table_statements.h"
#include "sql/ddl/trigger_statements.h"
#include "sql/ddl/type_editor.h"

namespace tallydb::sql {
namespace {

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

// UpdatePartitions repeats only what the statement has changed in a partitioned table. This gives
// the partitions the value that `property` of its column had before, in which they can differ.
template <typename Property>
Status ResetInPartitions(SchemaEditor& editor, const Table& table, int column_index,
                         Property Column::*property) {
  const Table* original = editor.FindOriginalTable(table.id);
  const std::vector<Column>& columns = (original != nullptr ? *original : table).columns;
  if (editor.HasOnlyKeyword() || column_index >= std::ssize(columns)) return {};
  const Column inherited = MakeInheritedColumn(columns[column_index]);
  ASSIGN_OR_RETURN(const auto partition_ids,
                   LockPartitions(editor, table.id, TableLockMode::kAccessExclusive));
  for (const ObjectId id : partition_ids) {
    const Column& column = editor.GetCatalog().FindTable(id)->columns[column_index];
    if (column.*property == inherited.*property) continue;
    // These fail if the partition's own primary key or identity needs the property.
    if constexpr (std::is_same_v<Property, bool>) {
      RETURN_IF_ERROR(ColumnEditor(editor, id).SetNotNull(column_index, false));
    } else {
      RETURN_IF_ERROR(ColumnEditor(editor, id).SetDefault(column_index, nullptr));
    }
    Table partition = *editor.GetCatalog().FindTable(id);
    partition.columns[column_index].*property = inherited.*property;
    editor.Put(std::move(partition));
  }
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
      RETURN_IF_ERROR(ColumnEditor(table).SetDefault(index, command.def));
      return ResetInPartitions(editor, table.GetTable(), index, &Column::default_expression);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_SetNotNull:
      return ColumnEditor(table).SetNotNull(index, true);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropNotNull:
      RETURN_IF_ERROR(ColumnEditor(table).SetNotNull(index, false));
      return ResetInPartitions(editor, table.GetTable(), index, &Column::is_not_null);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AddIdentity:
      return ColumnEditor(table).AddIdentity(index, *command.def->constraint);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_SetIdentity:
      return ColumnEditor(table).ChangeIdentity(index, PARSE_LIST(*command.def->list, items));
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropIdentity:
      return ColumnEditor(table).DropIdentity(index, command.missing_ok);

    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropExpression:
      return ColumnEditor(table).DropGeneration(index, command.missing_ok);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_SetStatistics:
      return SetStatisticsTarget(editor, table.GetTable(), index, command.def->integer->ival);
    default:
      return MakeUnsupportedCommandError(command);
  }
}

// Unless `added_columns` is null, it receives a new column, whose checks and foreign keys the
// caller must add.
Status ApplyCommand(SchemaEditor& editor, TableEditor& table, const PgQuery__AlterTableCmd& command,
                    std::vector<ParseNode*>* added_columns) {
  if (IsTriggerModeCommand(command)) return SetTriggerMode(editor, table.GetTable(), command);
  switch (command.subtype) {
    case PG_QUERY__ALTER_TABLE_TYPE__AT_EnableRowSecurity:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DisableRowSecurity:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_ForceRowSecurity:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_NoForceRowSecurity:
      SetRowSecurity(editor, table.GetTable(), command.subtype);
      return {};
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AddColumn:
      if (table.GetTable().IsPartition())
        return {StatusCode::kWrongObjectType, "cannot add column to a partition"};
      if (const char* name = command.def->column_def->colname;
          command.missing_ok && table.GetTable().FindColumn(name)) {
        editor.SendNotice(fmt::format("column \"{}\" of relation \"{}\" already exists, skipping",
                                      name, table.GetTable().name),
                          StatusCode::kDuplicateColumn);
        return MakeOkStatus();
      }
      // UpdatePartitions takes a new keyspace beside a new column for a rewrite of the partitions.
      if (table.GetTable().IsPartitioned()) RETURN_IF_ERROR(editor.FinishStatement());
      RETURN_IF_ERROR(ColumnEditor(table).AddColumn(*command.def->column_def));
      RETURN_IF_ERROR(ConstraintEditor(table).AddConstraints(
          {&command.def, 1}, added_columns ? ConstraintEditor::ConstraintFilter::kIndependent
                                           : ConstraintEditor::ConstraintFilter::kAll));
      if (added_columns) added_columns->push_back(command.def);
      // The partitions must fill the column before a later command replaces its default.
      return table.GetTable().IsPartitioned() ? editor.FinishStatement() : MakeOkStatus();
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AddConstraint:
      return ConstraintEditor(table).AddConstraints({&command.def, 1});
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropConstraint:
      return ConstraintEditor(table).DropConstraint(command.name, command.missing_ok,
                                                    IsCascade(command.behavior));
    case PG_QUERY__ALTER_TABLE_TYPE__AT_ValidateConstraint:
      return ConstraintEditor(table).ValidateConstraint(command.name);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AlterConstraint:
      return ConstraintEditor(table).ChangeDeferral(*command.def->constraint);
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

constexpr int kLastCommandStep = 5;

// Returns the step in which a command runs. As in PostgreSQL, what a statement drops does not
// constrain its type changes, and what it adds sees the new types.
int GetCommandStep(const ParseNode* node) {
  const PgQuery__AlterTableCmd& command = *node->alter_table_cmd;
  switch (command.subtype) {
    case PG_QUERY__ALTER_TABLE_TYPE__AT_ColumnDefault:
      return command.def == nullptr ? 0 : kLastCommandStep;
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
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AddConstraint: {
      const PgQuery__ConstrType type = command.def->constraint->contype;
      const bool is_key = type == PG_QUERY__CONSTR_TYPE__CONSTR_PRIMARY ||
                          type == PG_QUERY__CONSTR_TYPE__CONSTR_UNIQUE;
      return is_key ? 4 : kLastCommandStep;
    }
    default:
      return kLastCommandStep;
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
    case PG_QUERY__ALTER_TABLE_TYPE__AT_SetStatistics:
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
  TypeEditor::Definitions definitions_by_column;
  for (const ParseNode* node : commands) {
    const PgQuery__AlterTableCmd& command = *node->alter_table_cmd;
    if (command.subtype != PG_QUERY__ALTER_TABLE_TYPE__AT_AlterColumnType) continue;
    ASSIGN_OR_RETURN(const int column_index, table.GetTable().ResolveColumn(command.name));
    if (!definitions_by_column.emplace(column_index, command.def->column_def).second) {
      return MakeUnsupportedError("changing the type of a column twice");
    }
  }
  return TypeEditor(table).SetTypes(definitions_by_column);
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

// As in PostgreSQL, keys, foreign keys and indexes reach a partition without its ownership.
// InheritanceEditor checks an index that can run a user's code.
bool RequiresPartitionOwnership(const Table& table, const PgQuery__AlterTableCmd& command) {
  switch (command.subtype) {
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AddColumn:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropColumn:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AlterColumnType:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_ColumnDefault:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropNotNull:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropExpression:
      return true;
    case PG_QUERY__ALTER_TABLE_TYPE__AT_SetNotNull: {
      const std::optional<int> column_index = table.FindColumn(command.name);
      return column_index && !table.columns[*column_index].is_not_null;
    }
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AddConstraint:
      return command.def->constraint->contype == PG_QUERY__CONSTR_TYPE__CONSTR_CHECK;
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropConstraint:
      return std::ranges::count(table.checks, std::string_view(command.name),
                                &CheckConstraint::name) > 0;
    default:
      return false;
  }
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
  const ObjectId relation_id = relation.GetId();

  // The checks and foreign keys of a new column can need the columns and keys of other commands.
  std::vector<ParseNode*> added_columns;
  const auto add_dependent_constraints = [&]() -> Status {
    for (ParseNode* const& column : std::exchange(added_columns, {})) {
      RETURN_IF_ERROR(
          ConstraintEditor(editor, relation_id)
              .AddConstraints({&column, 1}, ConstraintEditor::ConstraintFilter::kDependent));
    }
    return {};
  };
  bool has_changed_types = false;
  for (const ParseNode* node : commands) {
    if (GetCommandStep(node) == kLastCommandStep) RETURN_IF_ERROR(add_dependent_constraints());
    const PgQuery__AlterTableCmd& command = *node->alter_table_cmd;
    RETURN_IF_ERROR(CheckCommandAppliesTo(relation, command, statement.objtype));
    if (statement.relation->inh && relation.IsTable() &&
        RequiresPartitionOwnership(*relation.table, command))
      RETURN_IF_ERROR(editor.CheckPartitionPrivileges(relation.table->id));
    if (command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_ChangeOwner) {
      RETURN_IF_ERROR(ChangeOwner(editor, relation.GetId(), *command.newowner));
    } else if (IsPartitionCommand(command)) {
      RETURN_IF_ERROR(ApplyPartitionCommand(editor, relation, command));
    } else if (relation.IsTable()) {
      TableEditor table(editor, relation.table->id);
      if (command.subtype != PG_QUERY__ALTER_TABLE_TYPE__AT_AlterColumnType) {
        RETURN_IF_ERROR(
            ApplyCommand(editor, table, command, commands.size() > 1 ? &added_columns : nullptr));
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
  return add_dependent_constraints();
}

}  // namespace tallydb::sql
