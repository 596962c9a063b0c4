#include "sql/analyzer/write_rules.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "sql/analyzer/constant_folding.h"
#include "sql/analyzer/expression_analyzer.h"
#include "sql/analyzer/trigger_rules.h"
#include "sql/analyzer/user_type_coercion.h"
#include "sql/catalog/bound_text.h"
#include "sql/catalog/version1_expressions.h"
#include "sql/functions/version1_functions.h"
#include "sql/types/session_services.h"

namespace tallydb::sql {
namespace {

bool AssignsAny(const Modification& modification, std::span<const int> column_indexes) {
  return std::ranges::any_of(modification.assignments, [&](const Assignment& assignment) {
    return std::ranges::find(column_indexes, assignment.column_index) != column_indexes.end();
  });
}

// Assigns NULL to the generated columns that the update can change, so that their indexes, foreign
// keys and triggers take part in it. They get their values after the BEFORE triggers.
void AssignGeneratedColumns(StatementBuilder& builder, Modification& modification) {
  const WriteRules& rules = *modification.rules;
  if (modification.assignments.empty() || rules.generated_columns.empty()) return;
  std::vector<const Table*> tables = builder.GetCatalog().GetPartitions(rules.table->id).ListAll();
  tables.push_back(rules.table);
  const auto has_before_trigger = [&](TriggerEvent event) {
    return std::ranges::any_of(tables, [&](const Table* table) {
      return std::ranges::any_of(table->triggers, [&](const Trigger& trigger) {
        return trigger.is_before && trigger.is_row_level && trigger.HasEvent(event);
      });
    });
  };
  const bool can_trigger_change_row = has_before_trigger(TriggerEvent::kUpdate);
  // A row that moves to another partition also passes the BEFORE INSERT triggers.
  const bool can_trigger_change_moved_row =
      rules.table->IsPartitioned() &&
      AssignsAny(modification, {&rules.table->partition_column_index, 1}) &&
      has_before_trigger(TriggerEvent::kInsert);
  for (const Assignment& generated : rules.generated_columns) {
    std::vector<int> read_column_indexes;
    VisitSlots(*generated.value, [&](SlotIndex slot) {
      read_column_indexes.push_back(slot - rules.row_slots.begin);
    });
    const int index = generated.column_index;
    if (AssignsAny(modification, {&index, 1})) continue;
    if (can_trigger_change_row || AssignsAny(modification, read_column_indexes)) {
      modification.assignments.push_back(
          {index, builder.MakeConstant(Value(), generated.value->type)});
    } else if (can_trigger_change_moved_row) {
      modification.assignments.push_back(
          {index, builder.MakeSlot(modification.target->columns.begin + index),
           /*is_for_trigger=*/true});
    }
  }
}

// Otherwise the rules of the partitioned table have every expression that `partition` needs.
bool HasOwnExpressions(const Table& partition) {
  return std::ranges::count(partition.checks, kNoObjectId, &CheckConstraint::inherited_id) != 0 ||
         std::ranges::any_of(partition.indexes, [](const Index& index) {
           return index.inherited_id == kNoObjectId &&
                  (index.HasExpression() || !index.predicate.empty());
         });
}

// Returns the foreign keys of `table`, and those that only one of its partitions has.
std::vector<ReferencingKey> ListEnforcedForeignKeys(const Catalog& catalog, const Table& table) {
  std::vector<const Table*> tables = catalog.GetPartitions(table.id).ListAll();
  tables.insert(tables.begin(), &table);
  std::vector<ReferencingKey> keys;
  for (const Table* child_table : tables) {
    for (const ForeignKey& key : child_table->foreign_keys) {
      if (child_table == &table || key.inherited_id == kNoObjectId)
        keys.push_back({child_table, &key});
    }
  }
  return keys;
}

SlotRange AddKeySlots(StatementBuilder& builder, const Table& table,
                      std::span<const int> column_indexes) {
  const SlotIndex begin = builder.GetSlotCount();
  for (const int index : column_indexes) {
    builder.AddSlot("key", table.columns[index].name, table.columns[index].type);
  }
  return {begin, builder.GetSlotCount()};
}

// Returns a query that locks the newest rows of `table` whose columns equal `key_slots`.
Result<Query*> MakeKeyLookup(StatementBuilder& builder, const Table& table,
                             std::span<const int> column_indexes, SlotRange key_slots) {
  Query* query = builder.BeginQuery();
  const absl::Cleanup end_query = [&] { builder.EndQuery(); };
  builder.GetTableUses().RecordImplicitTableUse(table);
  Source* source = builder.MakeTableSource(table, table.name);
  source->reads_latest = true;
  source->lock = RowLock{RowLockMode::kKeyShare};
  ExpressionList conditions;
  SlotIndex key_slot = key_slots.begin;
  for (const int index : column_indexes) {
    ASSIGN_OR_RETURN(conditions.emplace_back(),
                     builder.MakeOperator("=", {builder.MakeSlot(source->columns.begin + index),
                                                builder.MakeSlot(key_slot++)}));
  }
  query->from = source;
  query->where = builder.CombineConditions(ExpressionKind::kAnd, std::move(conditions));
  query->locked_sources = {source};
  return query;
}

Result<Query*> MakeParentLookup(StatementBuilder& builder, const ReferentialTrigger& trigger) {
  return MakeKeyLookup(builder, *trigger.parent_table, trigger.foreign_key->parent_column_indexes,
                       trigger.key_slots);
}

Result<Query*> MakeChildLookup(StatementBuilder& builder, const ReferentialTrigger& trigger) {
  return MakeKeyLookup(builder, *trigger.child_table, trigger.foreign_key->column_indexes,
                       trigger.key_slots);
}

Result<Query*> MakeAction(StatementBuilder& builder, const ReferentialTrigger& trigger,
                          ReferentialAction action) {
  ASSIGN_OR_RETURN(Query* const query, MakeChildLookup(builder, trigger));
  Modification& modification = query->modification.emplace();
  modification.target = query->from;
  if (action == ReferentialAction::kCascade && trigger.event == CommandKind::kDelete) {
    modification.command = CommandKind::kDelete;
  } else {
    modification.command = CommandKind::kUpdate;
    SlotIndex new_key_slot = trigger.new_key_slots.begin;
    for (const int index : trigger.foreign_key->column_indexes) {
      const Column& column = trigger.child_table->columns[index];
      Expression* value = builder.MakeConstant(Value(), column.type);
      if (action == ReferentialAction::kCascade) {
        ASSIGN_OR_RETURN(
            value, builder.GetCoercer().CoerceToColumn(builder.MakeSlot(new_key_slot++), column));
      } else if (action == ReferentialAction::kSetDefault) {
        ASSIGN_OR_RETURN(value, MakeDefaultValue(builder, column));
      }
      modification.assignments.push_back({index, value});
    }
  }
  RETURN_IF_ERROR(AttachWriteRules(builder, *query));
  return query;
}

Status AnalyzeParentTrigger(StatementBuilder& builder, ReferentialTrigger& trigger) {
  const ForeignKey& key = *trigger.foreign_key;
  const ReferentialAction action =
      trigger.event == CommandKind::kDelete ? key.on_delete : key.on_update;
  trigger.key_slots = AddKeySlots(builder, *trigger.parent_table, key.parent_column_indexes);
  trigger.new_key_slots = AddKeySlots(builder, *trigger.parent_table, key.parent_column_indexes);
  const bool allows_replaced_parent =
      action == ReferentialAction::kNoAction || action == ReferentialAction::kSetDefault;
  if (allows_replaced_parent) {
    ASSIGN_OR_RETURN(trigger.parent_lookup, MakeParentLookup(builder, trigger));
  }
  if (allows_replaced_parent || action == ReferentialAction::kRestrict) {
    ASSIGN_OR_RETURN(trigger.child_lookup, MakeChildLookup(builder, trigger));
  }
  if (action != ReferentialAction::kNoAction && action != ReferentialAction::kRestrict) {
    ASSIGN_OR_RETURN(trigger.action, MakeAction(builder, trigger, action));
  }
  return {};
}

bool DependsOnTextStyles(const Expression& node) {
  return IsStringType(GetElementType(node.type.id)) && node.volatility != Volatility::kImmutable &&
         std::ranges::any_of(node.arguments, [](const Expression* argument) {
           const TypeId type = GetElementType(argument->type.id);
           return type == TypeId::kInterval || IsFloatType(type);
         });
}

// AnalyzeIndexExpressions, which also sets IndexExpressions::old_row_expressions.
Result<IndexExpressions> AnalyzeWrittenIndex(StatementBuilder& builder, const Table& table,
                                             const Index& index, SlotRange row_slots) {
  const auto& nodes = builder.GetStatement().expressions;
  const auto earlier_node_count = std::ssize(nodes);
  ASSIGN_OR_RETURN(IndexExpressions expressions,
                   AnalyzeIndexExpressions(builder, table, index, row_slots));
  if (std::none_of(nodes.begin() + earlier_node_count, nodes.end(), IsDomainCheck))
    return expressions;
  const bool omitted_checks = builder.GetCoercer().ExchangeOmitsDomainChecks(true);
  const absl::Cleanup restore_checks = [&] {
    builder.GetCoercer().ExchangeOmitsDomainChecks(omitted_checks);
  };
  ASSIGN_OR_RETURN(IndexExpressions unchecked,
                   AnalyzeIndexExpressions(builder, table, index, row_slots));
  expressions.old_row_expressions = std::make_shared<IndexExpressions>(std::move(unchecked));
  return expressions;
}

}  // namespace

// A trigger is registered before its queries are built, which ends cycles of cascading actions.
Result<const ReferentialTrigger*> GetReferentialTrigger(StatementBuilder& builder,
                                                        const Table& child_table,
                                                        const ForeignKey& foreign_key,
                                                        CommandKind event) {
  std::deque<ReferentialTrigger>& triggers = builder.GetStatement().triggers;
  for (const ReferentialTrigger& trigger : triggers) {
    if (trigger.foreign_key == &foreign_key && trigger.event == event) return &trigger;
  }
  RETURN_IF_ERROR(CheckStackAndInterrupts());
  const bool is_self_reference = foreign_key.parent_table_id == child_table.id;
  ReferentialTrigger& trigger = triggers.emplace_back(ReferentialTrigger{
      .index = static_cast<int>(triggers.size()),
      .foreign_key = &foreign_key,
      .child_table = &child_table,
      .parent_table = is_self_reference
                          ? &child_table
                          : builder.GetCatalog().FindTable(foreign_key.parent_table_id),
      .event = event});
  if (trigger.IsOnChild()) {
    trigger.key_slots = AddKeySlots(builder, child_table, foreign_key.column_indexes);
    ASSIGN_OR_RETURN(trigger.parent_lookup, MakeParentLookup(builder, trigger));
    trigger.parent_lookup->from->requires_snapshot_row = true;
  } else {
    RETURN_IF_ERROR(AnalyzeParentTrigger(builder, trigger));
  }
  return &trigger;
}

Result<Expression*> AnalyzeStoredExpression(StatementBuilder& builder, std::string_view text,
                                            ConversionRules rules, const Table* table,
                                            SlotRange row_slots) {
  Scope scope{builder};
  if (table != nullptr) scope.relations = {MakeTableRelation(table->name, *table, row_slots)};
  return AnalyzeStoredExpression(scope, text, rules);
}

Result<Expression*> AnalyzeStoredExpression(Scope& scope, std::string_view text,
                                            ConversionRules rules) {
  ASSIGN_OR_RETURN(const auto tree, ParseTree::ParseExpression(text));
  const StoredDefinitionScope definition(scope.builder, rules);
  // An abandoned upgrade can have left the prefix in a group that release 0.2.0 has finalized.
  const bool has_version1_rules = text.starts_with(kVersion1Prefix) &&
                                  scope.builder.GetCatalog().GetDatabase().has_version1_expressions;
  Collation& default_collation = scope.builder.GetDefaultCollation();
  const ScopedValue collation(default_collation,
                              has_version1_rules ? Collation::kVersion1 : default_collation);
  auto& nodes = scope.builder.GetStatement().expressions;
  const size_t earlier_node_count = nodes.size();
  Result<Expression*> value = AnalyzeExpression(
      scope, tree->GetExpression(), {.name = "a stored expression", .allows_subqueries = false});
  for (size_t index = earlier_node_count; has_version1_rules && index < nodes.size(); ++index) {
    if (const ScalarFunction function = FindVersion1Function(nodes[index].function))
      nodes[index].function = function;
    nodes[index].collation = Collation::kVersion1;  // Also with COLLATE "default".
  }
  return value;
}

Result<Expression*> AnalyzeStoredCondition(StatementBuilder& builder, std::string_view text,
                                           ConversionRules rules, const Table& table,
                                           SlotRange row_slots) {
  ASSIGN_OR_RETURN(Expression* const value,
                   AnalyzeStoredExpression(builder, text, rules, &table, row_slots));
  return builder.GetCoercer().CoerceArgument(value, TypeId::kBool, "CHECK");
}

bool HaveEqualBehavior(const Routine& left, const Routine& right) {
  const auto get_fields = [](const Routine& routine) {
    return std::tie(routine.body, routine.is_strict, routine.settings);
  };
  return get_fields(left) == get_fields(right) &&
         std::ranges::equal(left.parameters, right.parameters, {},
                            &RoutineParameter::default_expression,
                            &RoutineParameter::default_expression);
}

std::vector<const Routine*> ListIndexRoutines(const Catalog& catalog, const Index& index) {
  std::string text = index.predicate;
  for (const IndexColumn& column : index.columns) text += ' ' + column.expression;
  std::vector<const Routine*> routines;
  for (const Oid oid : ListBoundReferences(text)) {
    if (const Routine* routine = catalog.FindRoutine(oid)) routines.push_back(routine);
  }
  return routines;
}

Result<IndexExpressions> AnalyzeIndexExpressions(StatementBuilder& builder, const Table& table,
                                                 const Index& index, SlotRange row_slots) {
  IndexExpressions expressions{.calls_routine =
                                   !ListIndexRoutines(builder.GetCatalog(), index).empty()};
  if (!index.predicate.empty()) {
    const auto& nodes = builder.GetStatement().expressions;
    const auto earlier_node_count = std::ssize(nodes);
    ASSIGN_OR_RETURN(
        expressions.predicate,
        AnalyzeStoredCondition(builder, index.predicate, index.conversion_rules, table, row_slots));
    expressions.depends_on_text_styles =
        std::any_of(nodes.begin() + earlier_node_count, nodes.end(), DependsOnTextStyles);
  }
  if (!index.HasExpression()) return expressions;
  for (const IndexColumn& column : index.columns) {
    Expression*& key = expressions.keys.emplace_back();
    if (column.IsExpression()) {
      ASSIGN_OR_RETURN(key, AnalyzeStoredExpression(builder, column.expression,
                                                    column.conversion_rules, &table, row_slots));
    } else {
      key = builder.MakeSlot(row_slots.begin + column.column_index);
    }
  }
  return expressions;
}

Result<IndexExpressions> AnalyzeAndFoldIndexExpressions(StatementBuilder& builder,
                                                        const Source& source, const Index& index) {
  const ScopedValue exempt_slots(builder.GetPrivilegeExemptSlots(), source.columns);
  // ON CONFLICT names a predicate by its text. No plan reads an index that has the prefix.
  std::optional<Index> unprefixed_index;
  if (index.predicate.starts_with(kVersion1Prefix))
    unprefixed_index.emplace(index).predicate.erase(0, kVersion1Prefix.size());
  ASSIGN_OR_RETURN(
      IndexExpressions expressions,
      AnalyzeIndexExpressions(builder, *source.table, unprefixed_index ? *unprefixed_index : index,
                              source.columns));
  ASSIGN_OR_RETURN(expressions.predicate, FoldConstants(builder, expressions.predicate));
  for (Expression*& key : expressions.keys) {
    ASSIGN_OR_RETURN(key, FoldConstants(builder, key));
  }
  return expressions;
}

Result<Expression*> MakeDefaultValue(StatementBuilder& builder, const Column& column) {
  if (column.is_dropped || column.is_generated) return builder.MakeConstant(Value(), column.type);
  const UserType* domain = column.default_expression.empty()
                               ? FindDomainWithDefault(builder.GetCatalog(), column.type)
                               : nullptr;
  const auto [text, rules] = domain != nullptr
                                 ? std::tie(domain->default_expression, domain->conversion_rules)
                                 : std::tie(column.default_expression, column.conversion_rules);
  ASSIGN_OR_RETURN(Expression* const value, text.empty()
                                                ? builder.MakeConstant(Value())
                                                : AnalyzeStoredExpression(builder, text, rules));
  const StoredDefinitionScope definition(builder, rules);  // A literal can still lack its type.
  if (column.identity == IdentityKind::kNone)
    return builder.GetCoercer().CoerceToColumn(value, column);
  ExpressionNode call = *value;
  call.function = [](EvaluationContext& context, Arguments arguments, Value& result) -> Status {
    ASSIGN_OR_RETURN(const int64_t number,
                     context.session->AdvanceIdentitySequence(arguments[0].GetInteger()));
    result = Value::MakeInt8(number);
    return {};
  };
  return builder.GetCoercer().CoerceToColumn(builder.Add(std::move(call)), column);
}

Result<const WriteRules*> GetWriteRules(StatementBuilder& builder, const Table& table) {
  std::deque<WriteRules>& all_rules = builder.GetStatement().write_rules;
  const auto existing = std::ranges::find(all_rules, &table, &WriteRules::table);
  if (existing != all_rules.end()) return &*existing;
  WriteRules& rules =
      all_rules.emplace_back(WriteRules{&table, builder.AddTableSlots(table.name, table)});
  rules.is_published = IsPublished(builder.GetCatalog(), table);
  for (const CheckConstraint& check : table.checks) {
    ASSIGN_OR_RETURN(rules.checks.emplace_back(),
                     AnalyzeStoredCondition(builder, check.expression, check.conversion_rules,
                                            table, rules.row_slots));
  }
  for (const Index& index : table.indexes) {
    const ScopedValue collation(
        builder.GetDefaultCollation(),
        index.has_version2_entries || index.is_unique
            ? builder.GetDatabaseCollation()
            : std::max(builder.GetDatabaseCollation(), Collation::kImplicitC));
    ASSIGN_OR_RETURN(rules.indexes.emplace_back(),
                     AnalyzeWrittenIndex(builder, table, index, rules.row_slots));
    rules.indexes.back().needs_verification =
        index.is_unique &&
        (HasOutdatedEntries(index) ||
         (rules.indexes.back().depends_on_text_styles && !index.has_version2_entries));
  }
  for (int index = 0; index < std::ssize(table.columns); ++index) {
    const Column& column = table.columns[index];
    if (!column.is_generated) continue;
    ASSIGN_OR_RETURN(Expression * value,
                     AnalyzeStoredExpression(builder, column.default_expression,
                                             column.conversion_rules, &table, rules.row_slots));
    ASSIGN_OR_RETURN(value, builder.GetCoercer().CoerceToColumn(value, column));
    rules.generated_columns.push_back({index, value});
  }
  return &rules;
}

Result<const ReferentialTrigger*> GetChildTrigger(StatementBuilder& builder,
                                                  const Table& child_table,
                                                  const ForeignKey& foreign_key) {
  return GetReferentialTrigger(builder, child_table, foreign_key, CommandKind::kInsert);
}

Result<Query*> MakeUnlockedParentLookup(StatementBuilder& builder,
                                        const ReferentialTrigger& trigger) {
  ASSIGN_OR_RETURN(Query* const query, MakeParentLookup(builder, trigger));
  query->from->lock.reset();
  query->locked_sources.clear();
  return query;
}

Status CheckTableIsNotBeingCopied(const Catalog& catalog, const Table& table, ObjectId writer_id) {
  const auto check_table = [&](const Table& copied) -> Status {
    const ObjectId id = copied.copying_subscription_id;
    if (id == kNoObjectId || id == writer_id) return {};
    return MakeError(StatusCode::kObjectInUse, "cannot write table \"{}\" during its initial copy",
                     copied.name)
        .WithHint("Wait until the subscription has copied the table, or drop the subscription.");
  };
  if (table.IsPartition())
    RETURN_IF_ERROR(check_table(*catalog.FindTable(table.partition_bound.parent_id)));
  for (const Table* partition : catalog.GetPartitions(table.id).ListAll())
    RETURN_IF_ERROR(check_table(*partition));
  return check_table(table);
}

Status CheckPrimaryKeyIsUsable(const Catalog& catalog, const Table& table) {
  for (const Table* partition : catalog.GetPartitions(table.id).ListAll())
    RETURN_IF_ERROR(CheckPrimaryKeyIsUsable(catalog, *partition));
  if (!table.HasMisplacedPrimaryKey()) return {};
  return MakeError(StatusCode::kIndexCorrupted,
                   "the primary key of table \"{}\" does not refer to its rows", table.name)
      .WithHint("Drop the primary key constraint, and add it again.");
}

Result<std::vector<int>> ListUpdatedColumns(StatementBuilder& builder,
                                            std::span<const MergeAction> actions) {
  std::vector<int> column_indexes;
  for (const MergeAction& action : actions) {
    if (action.write == nullptr) continue;
    Modification modification = *action.write->modification;
    ASSIGN_OR_RETURN(modification.rules, GetWriteRules(builder, *modification.target->table));
    AssignGeneratedColumns(builder, modification);
    for (const Assignment& assignment : modification.assignments) {
      if (!assignment.is_for_trigger) column_indexes.push_back(assignment.column_index);
    }
  }
  return column_indexes;
}

Status AttachWriteRules(StatementBuilder& builder, Query& query,
                        std::span<const int> merge_column_indexes, ObjectId subscription_id) {
  Modification& modification = *query.modification;
  const CommandKind command = modification.command;
  const Table& table = *modification.target->table;
  RETURN_IF_ERROR(CheckPrimaryKeyIsUsable(builder.GetCatalog(), table));
  if (!builder.IsCheckingDefinition())
    RETURN_IF_ERROR(CheckTableIsNotBeingCopied(builder.GetCatalog(), table, subscription_id));
  ASSIGN_OR_RETURN(modification.rules, GetWriteRules(builder, table));
  for (const Table* partition : builder.GetCatalog().GetPartitions(table.id).ListAll()) {
    if (HasOwnExpressions(*partition))
      RETURN_IF_ERROR(GetWriteRules(builder, *partition).GetStatus());
  }

  AssignGeneratedColumns(builder, modification);

  const std::vector<ReferencingKey> child_keys =
      command == CommandKind::kDelete ? std::vector<ReferencingKey>()
                                      : ListEnforcedForeignKeys(builder.GetCatalog(), table);
  for (const ReferencingKey& key : child_keys)
    modification.known_foreign_key_ids.push_back(key.foreign_key->id);
  // An update that changes a key raises its lock to kUpdate when it does so.
  modification.target->lock =
      RowLock{command == CommandKind::kDelete ? RowLockMode::kUpdate : RowLockMode::kNoKeyUpdate};
  if (command != CommandKind::kInsert) query.locked_sources = {modification.target};
  if (subscription_id != kNoObjectId) return {};

  RETURN_IF_ERROR(AttachTriggerGroups(builder, modification, merge_column_indexes));
  for (const ReferencingKey& key : builder.GetCatalog().ListReferencingKeys(table.id)) {
    const bool is_delete = command == CommandKind::kDelete;
    if (!is_delete && !AssignsAny(modification, key.foreign_key->parent_column_indexes)) continue;
    ASSIGN_OR_RETURN(
        modification.triggers.emplace_back(),
        GetReferentialTrigger(builder, *key.child_table, *key.foreign_key,
                              is_delete ? CommandKind::kDelete : CommandKind::kUpdate));
  }
  // An update checks even an unchanged key if the transaction has already written the row.
  for (const auto& [child_table, key] : child_keys) {
    ASSIGN_OR_RETURN(modification.triggers.emplace_back(),
                     GetChildTrigger(builder, *child_table, *key));
  }
  return {};
}

}  // namespace tallydb::sql
