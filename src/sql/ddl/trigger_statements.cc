#include "sql/ddl/trigger_statements.h"

#include <algorithm>
#include <bit>

#include "sql/analyzer/schema_expressions.h"
#include "sql/names/routine_names.h"

namespace tallydb::sql {
namespace {

// The values of CreateTrigStmt.timing.
constexpr int kBeforeTiming = 2;
constexpr int kInsteadOfTiming = 64;

struct TriggerModeCommand {
  PgQuery__AlterTableType type;
  char firing_mode;
};

constexpr TriggerModeCommand kTriggerModeCommands[] = {
    {PG_QUERY__ALTER_TABLE_TYPE__AT_EnableTrig, 'O'},
    {PG_QUERY__ALTER_TABLE_TYPE__AT_EnableTrigAll, 'O'},
    {PG_QUERY__ALTER_TABLE_TYPE__AT_EnableTrigUser, 'O'},
    {PG_QUERY__ALTER_TABLE_TYPE__AT_EnableAlwaysTrig, 'A'},
    {PG_QUERY__ALTER_TABLE_TYPE__AT_EnableReplicaTrig, 'R'},
    {PG_QUERY__ALTER_TABLE_TYPE__AT_DisableTrig, 'D'},
    {PG_QUERY__ALTER_TABLE_TYPE__AT_DisableTrigAll, 'D'},
    {PG_QUERY__ALTER_TABLE_TYPE__AT_DisableTrigUser, 'D'},
};

Result<ObjectId> ResolveTriggerFunction(SchemaEditor& editor, ParseNodeList name_parts) {
  const QualifiedName name = QualifiedName::FromParts(name_parts);
  ASSIGN_OR_RETURN(const auto routines, ListRoutines(editor.GetCatalog(), name));
  for (const Routine* routine : routines) {
    if (!routine->ListInputTypeOids().empty()) continue;
    RETURN_IF_ERROR(CheckExecutePrivilege(editor.GetCatalog(), editor.GetRoleId(), *routine));
    if (routine->IsTriggerFunction()) return routine->id;
    return MakeError(StatusCode::kInvalidObjectDefinition, "function {} must return type trigger",
                     name.Format());
  }
  if (name.name == "suppress_redundant_updates_trigger" ||
      name.name.starts_with("tsvector_update_trigger")) {
    return MakeUnsupportedError(fmt::format("function {}()", name.name));
  }
  return MakeError(StatusCode::kUndefinedFunction, "function {}() does not exist", name.Format());
}

Status CheckTriggerKind(const PgQuery__CreateTrigStmt& statement, const Relation& relation) {
  if (GetRelationKind(relation) == RelationKind::kView)
    return MakeUnsupportedError("a trigger on a view");
  if (GetRelationKind(relation) != RelationKind::kTable || statement.timing == kInsteadOfTiming) {
    return MakeError(StatusCode::kWrongObjectType,
                     "relation \"{}\" cannot have this kind of trigger", relation.GetName());
  }
  if (statement.n_transition_rels > 0 && statement.row)
    return MakeUnsupportedError("REFERENCING in a row trigger");
  if (statement.constrrel != nullptr) return MakeUnsupportedError("FROM in a constraint trigger");
  if (statement.row && (statement.events & static_cast<int>(TriggerEvent::kTruncate)) != 0) {
    return MakeUnsupportedError("a TRUNCATE trigger FOR EACH ROW");
  }
  return {};
}

Status AddTransitionTable(const PgQuery__TriggerTransition& clause, Trigger& trigger) {
  if (!clause.is_table || trigger.HasEvent(TriggerEvent::kTruncate) ||
      !std::has_single_bit(trigger.events) || !trigger.updated_column_indexes.empty())
    return MakeUnsupportedError("REFERENCING with ROW, TRUNCATE, several events or a column list");
  std::string& name = clause.is_new ? trigger.new_table_name : trigger.old_table_name;
  if (trigger.is_before ||
      trigger.HasEvent(clause.is_new ? TriggerEvent::kDelete : TriggerEvent::kInsert) ||
      !std::exchange(name, clause.name).empty() || trigger.old_table_name == trigger.new_table_name)
    return MakeError(StatusCode::kInvalidObjectDefinition,
                     "this trigger cannot have the transition table \"{}\"", clause.name);
  return {};
}

Result<Trigger> DescribeTrigger(SchemaEditor& editor, const PgQuery__CreateTrigStmt& statement,
                                const Table& table) {
  Trigger trigger{.name = statement.trigname,
                  .is_before = statement.timing == kBeforeTiming,
                  .is_row_level = statement.row != 0,
                  .events = static_cast<uint8_t>(statement.events),
                  .is_deferrable = statement.deferrable != 0,
                  .is_initially_deferred = statement.initdeferred != 0};
  for (const ParseNode* argument : PARSE_LIST(statement, args)) {
    trigger.arguments.emplace_back(GetStringValue(*argument));
  }
  for (const ParseNode* column : PARSE_LIST(statement, columns)) {
    ASSIGN_OR_RETURN(const int index, table.ResolveColumn(GetStringValue(*column)));
    if (std::ranges::count(trigger.updated_column_indexes, index) > 0) {
      return MakeError(StatusCode::kDuplicateColumn, "column \"{}\" specified more than once",
                       GetStringValue(*column));
    }
    trigger.updated_column_indexes.push_back(index);
  }
  for (const ParseNode* clause : PARSE_LIST(statement, transition_rels))
    RETURN_IF_ERROR(AddTransitionTable(*clause->trigger_transition, trigger));
  if (statement.when_clause != nullptr) {
    ASSIGN_OR_RETURN(
        const SchemaExpressionProperties properties,
        AnalyzeTriggerCondition(*statement.when_clause, table, trigger, editor.GetSchemaContext()));
    ASSIGN_OR_RETURN(trigger.condition,
                     editor.FormatDefinition(*statement.when_clause, properties.bindings,
                                             trigger.conversion_rules));
  }
  ASSIGN_OR_RETURN(trigger.routine_id,
                   ResolveTriggerFunction(editor, PARSE_LIST(statement, funcname)));
  return trigger;
}

}  // namespace

Status CreateTrigger(SchemaEditor& editor, const PgQuery__CreateTrigStmt& statement) {
  ASSIGN_OR_RETURN(const Relation relation,
                   editor.LockRelation(QualifiedName::FromRangeVariable(*statement.relation),
                                       {.kind = std::nullopt,
                                        .lock_mode = TableLockMode::kShareRowExclusive,
                                        .accepted_privileges = kPrivilegeTrigger}));
  RETURN_IF_ERROR(CheckTriggerKind(statement, relation));
  if (statement.row)
    RETURN_IF_ERROR(editor.CheckPartitionPrivileges(relation.table->id, kPrivilegeTrigger));
  Table table = *relation.table;
  ASSIGN_OR_RETURN(Trigger trigger, DescribeTrigger(editor, statement, table));
  const auto position = std::ranges::lower_bound(table.triggers, trigger.name, {}, &Trigger::name);
  if (position != table.triggers.end() && position->name == trigger.name) {
    if (!statement.replace || position->constraint_id != kNoObjectId ||
        position->inherited_id != kNoObjectId) {
      return MakeError(StatusCode::kDuplicateObject,
                       R"(trigger "{}" for relation "{}" already exists)", trigger.name,
                       table.name);
    }
    trigger.id = position->id;
    trigger.comment = position->comment;
    *position = std::move(trigger);
  } else {
    if (statement.isconstraint && table.HasConstraint(trigger.name)) {
      return MakeError(StatusCode::kDuplicateObject,
                       R"(constraint "{}" for relation "{}" already exists)", trigger.name,
                       table.name);
    }
    ASSIGN_OR_RETURN(trigger.id, editor.AllocateId());
    if (statement.isconstraint) {
      ASSIGN_OR_RETURN(trigger.constraint_id, editor.AllocateId());
    }
    table.triggers.insert(position, std::move(trigger));
  }
  editor.Put(std::move(table));
  return {};
}

bool IsTriggerModeCommand(const PgQuery__AlterTableCmd& command) {
  return std::ranges::count(kTriggerModeCommands, command.subtype, &TriggerModeCommand::type) > 0;
}

Status SetTriggerMode(SchemaEditor& editor, Table table, const PgQuery__AlterTableCmd& command) {
  if (command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_DisableTrigAll &&
      (!table.foreign_keys.empty() || !editor.GetCatalog().ListReferencingKeys(table.id).empty())) {
    return MakeUnsupportedError("disabling foreign keys").WithHint("Use DISABLE TRIGGER USER.");
  }
  const char mode =
      std::ranges::find(kTriggerModeCommands, command.subtype, &TriggerModeCommand::type)
          ->firing_mode;
  const std::string_view name = command.name;  // Empty for ALL and USER.
  if (!name.empty() && std::ranges::count(table.triggers, name, &Trigger::name) == 0) {
    return MakeError(StatusCode::kUndefinedObject, R"(trigger "{}" for table "{}" does not exist)",
                     name, table.name);
  }
  for (Trigger& trigger : table.triggers) {
    if (name.empty() || trigger.name == name) trigger.firing_mode = mode;
  }
  editor.Put(std::move(table));
  return {};
}

}  // namespace tallydb::sql
