#include "sql/analyzer/record_analyzer.h"

#include <absl/strings/escaping.h>

#include <algorithm>

#include "sql/analyzer/expression_analyzer.h"
#include "sql/analyzer/user_type_coercion.h"
#include "sql/analyzer/variable_references.h"
#include "sql/analyzer/view_access.h"
#include "sql/names/routine_names.h"
#include "sql/names/system_tables.h"
#include "sql/parser/column_selection.h"
#include "sql/types/session_services.h"

namespace tallydb::sql {
namespace {

// Returns a slot that is NULL exactly if an outer join has found no row of `relation`.
Result<SlotIndex> FindPresenceSlot(StatementBuilder& builder, const ScopeRelation& relation) {
  Source& source = *relation.source;
  if (source.kind == SourceKind::kTable) {
    const std::vector<Column>& columns = source.table->columns;
    const auto column = std::ranges::find_if(columns, &Column::is_not_null);
    if (column != columns.end())
      return source.columns.begin + static_cast<int>(column - columns.begin());
  }
  if (source.virtual_table != nullptr && source.virtual_table->columns[0].name == "oid")
    return source.columns.begin;
  if (!relation.presence_slot) {
    return MakeUnsupportedError("a whole-row reference to the nullable side of an outer join")
        .WithHint("It is supported for a subquery, a view, and a table with a NOT NULL column.");
  }
  if (source.columns.end == relation.presence_slot) {
    ++source.columns.end;
    source.rows[0].push_back(builder.MakeConstant(Value::MakeBool(true)));
  }
  return *relation.presence_slot;
}

// Returns `value`, or NULL where an outer join has found no row of `relation`.
Result<Expression*> ApplyOuterJoin(StatementBuilder& builder, const ScopeRelation& relation,
                                   Expression* value) {
  if (!relation.is_nullable) return value;
  ASSIGN_OR_RETURN(const SlotIndex slot, FindPresenceSlot(builder, relation));
  return builder.MakeExpression(
      ExpressionKind::kCase, value->type,
      {builder.MakeExpression(ExpressionKind::kIsNull, kBoolType, {builder.MakeSlot(slot)}),
       builder.MakeConstant(Value(), value->type), value});
}

Result<Expression*> MakeWholeRow(Scope& scope, const ParseNode& reference,
                                 const ScopeRelation& relation) {
  StatementBuilder& builder = scope.builder;
  if (const auto* definition = builder.GetStoredDefinition();
      definition != nullptr && definition->GetVisitors().visit_whole_row)
    RETURN_IF_ERROR(definition->GetVisitors().visit_whole_row(scope, reference, relation));
  if (!relation.allows_whole_row)
    return MakeUnsupportedError("a whole-row reference in a stored expression");
  if (relation.current_columns
          ? InspectColumnSelection(FindEnclosingView(builder)->view_query).RequiresFixedRowType()
          : std::ranges::any_of(relation.columns, &ScopeColumn::is_dropped)) {
    return MakeUnsupportedError(
               "this whole-row reference of a view to a table that has gained or lost columns")
        .WithHint("Create the view again.");
  }
  ExpressionList values;
  std::vector<Field> fields;
  for (const ScopeColumn& column :
       relation.current_columns ? *relation.current_columns : relation.columns) {
    values.push_back(builder.MakeSlot(column.slot));
    fields.push_back({column.description.name, values.back()->type,
                      HasOnlyAsciiLetters(values.back()->collation)});
  }
  Type type = relation.row_type;
  if (type.id != TypeId::kUnknown && type.id != TypeId::kRecord) return values[0];
  if (!type.descriptor) {
    type = MakeRecordType(std::move(fields));
  } else if (FindFields(type)->size() != fields.size()) {
    return MakeUnsupportedError("a whole-row reference whose columns differ from its row type");
  }
  Expression* row = builder.MakeExpression(ExpressionKind::kArray, type, std::move(values));
  // PostgreSQL has the row of a table as one node, and expands that of a join.
  if (IsUserDefinedType(type)) row = builder.MarkSynthesized(row);
  ASSIGN_OR_RETURN(Expression* const nullable_row, ApplyOuterJoin(builder, relation, row));
  return nullable_row == row ? row : builder.MarkSynthesized(nullable_row);
}

// The arguments are the OID of a partitioned table and a value of its partition column.
Status FindPartitionOid(EvaluationContext& context, Arguments arguments, Value& result) {
  const Table* partition = context.session->GetCatalog()
                               .GetPartitions(arguments[0].GetInteger())
                               .FindByValue(arguments[1]);
  result = partition != nullptr ? Value::MakeInteger(TypeId::kOid, partition->id) : Value();
  return {};
}

// The argument is the stored key of a row.
Status FormatRowId(EvaluationContext& context, Arguments arguments, Value& result) {
  const std::string row_id(arguments[0].GetBytes().substr(kKeyspacePrefixSizeBytes));
  result = Value::MakeText(context.arena->CopyBytes(absl::BytesToHexString(row_id)));
  return {};
}

// A system column of `table` needs SELECT on the whole table: no column privilege covers it.
Status RecordSystemColumnRead(StatementBuilder& builder, const Table& table) {
  const Table* view = FindEnclosingView(builder);
  if (!UsesOwnerPrivileges(view)) {
    builder.GetTableUses().RecordColumnUse(table, static_cast<int>(table.columns.size()),
                                           kPrivilegeSelect);
  }
  return RecordAccess(builder, view, table, kPrivilegeSelect, /*is_written=*/false);
}

// The column tallydb_row_id has the `row_id` of the change stream.
Result<Expression*> MakeRowId(Scope& scope) {
  // Only the select list and ORDER BY allow window functions.
  Source* source = scope.relations.size() == 1 && scope.clause.allows_windows
                       ? scope.relations[0].source
                       : nullptr;
  if (source == nullptr || source->kind != SourceKind::kTable || source->table->primary_key ||
      source->table->IsPartitioned()) {
    return MakeUnsupportedError("this use of tallydb_row_id")
        .WithHint(
            "Select it from one table or partition whose rows are not stored by a primary key.");
  }
  // The key then holds the values of columns, which may since have been dropped.
  if (source->table->has_former_key)
    RETURN_IF_ERROR(RecordSystemColumnRead(scope.builder, *source->table));
  source->reads_row_id = true;
  return scope.builder.Add({.kind = ExpressionKind::kCall,
                            .is_strict = true,
                            .type = {TypeId::kText},
                            .function = FormatRowId,
                            .arguments = {scope.builder.MakeSlot(source->key_slot)},
                            .name = "tallydb_row_id"});
}

// Returns null unless `fields` name the column tableoid of exactly one table.
Result<Expression*> MakeTableOid(Scope& scope, ParseNodeList fields) {
  const auto get_oid = [](const ScopeRelation& relation) -> Oid {
    if (relation.source == nullptr) return 0;
    if (const auto* table = static_cast<const SystemTable*>(relation.source->virtual_table))
      return table->oid;
    return relation.source->table != nullptr ? relation.source->table->id : 0;
  };
  const ScopeRelation* relation = nullptr;
  if (fields.size() > 1) {
    ASSIGN_OR_RETURN(relation, scope.ResolveQualifier(fields.first(fields.size() - 1)));
  } else if (std::ranges::count_if(scope.relations, get_oid) == 1) {
    relation = &*std::ranges::find_if(scope.relations, get_oid);
  }
  if (relation == nullptr || get_oid(*relation) == 0) return nullptr;
  // A written view has the source of its table.
  if (const Table* table = relation->source->table;
      table != nullptr && GetTypeOid(table->row_type) != GetTypeOid(relation->row_type))
    return nullptr;
  StatementBuilder& builder = scope.builder;
  if (const Table* table = relation->source->table)
    RETURN_IF_ERROR(RecordSystemColumnRead(builder, *table));
  Expression* oid = builder.MakeConstant(Value::MakeInteger(TypeId::kOid, get_oid(*relation)));
  if (const Table* table = relation->source->table; table != nullptr && table->IsPartitioned()) {
    oid = builder.Add({.kind = ExpressionKind::kCall,
                       .is_strict = false,
                       .volatility = Volatility::kStable,
                       .type = oid->type,
                       .function = FindPartitionOid,
                       .arguments = {oid, builder.MakeSlot(relation->source->columns.begin +
                                                           table->partition_column_index)},
                       .name = "tableoid"});
  } else if (table != nullptr) {
    // Grouping and aggregates must see a reference to the row.
    oid = builder.MakeExpression(ExpressionKind::kLet, oid->type,
                                 {builder.MakeSlot(relation->source->key_slot), oid});
  }
  return ApplyOuterJoin(builder, *relation, oid);
}

// Returns null unless `fields` name xmax in the RETURNING list of an INSERT, where applications
// compare it with 0 to tell an inserted row from an updated one.
Expression* MakeInsertedXmax(Scope& scope, ParseNodeList fields) {
  if (!scope.is_insert_result ||
      (fields.size() > 1 && !scope.ResolveQualifier(fields.first(fields.size() - 1)).IsOk()))
    return nullptr;
  std::optional<SlotIndex>& slot = scope.query->modification->xmax_slot;
  if (!slot) slot = scope.builder.AddSlot("", "xmax", {TypeId::kXid});
  return scope.builder.MakeSlot(*slot);
}

Result<std::vector<ExpandedField>> ExpandRecord(StatementBuilder& builder, Expression* record) {
  ASSIGN_OR_RETURN(const std::vector<Field>* fields, GetRecordFields(record->type));
  std::vector<ExpandedField> expanded;
  for (const Field& field : *fields) {
    expanded.push_back({SelectField(builder, record, expanded.size()), {field.name, field.type}});
  }
  return expanded;
}

Result<std::vector<ExpandedField>> ExpandColumns(Scope& scope, const ParseNode& star,
                                                 std::string_view qualifier,
                                                 std::vector<ScopeColumn> columns) {
  if (const auto* definition = scope.builder.GetStoredDefinition();
      definition != nullptr && definition->GetStarVisitor())
    RETURN_IF_ERROR(definition->GetStarVisitor()(scope, star, qualifier));
  std::vector<ExpandedField> expanded;
  expanded.reserve(columns.size());
  for (ScopeColumn& column : columns)
    expanded.push_back({MakeColumnReference(scope.builder, column), std::move(column.description)});
  return expanded;
}

// Returns null unless `node` is (table).* for a table that has ScopeRelation::current_columns.
const ScopeRelation* FindExpandedChangedTable(const Scope& scope,
                                              const PgQuery__AIndirection& node) {
  if (node.n_indirection != 1 || node.arg->node_case != PG_QUERY__NODE__NODE_COLUMN_REF)
    return nullptr;
  const ParseNodeList fields = PARSE_LIST(*node.arg->column_ref, fields);
  if (fields.size() != 1 || scope.ResolveColumn(fields).IsOk()) return nullptr;
  const Result<const ScopeRelation*> relation = scope.ResolveQualifier(fields);
  return relation.IsOk() && (*relation)->current_columns ? *relation : nullptr;
}

// False only if PostgreSQL cannot call `routine` with the row of `relation` as its only argument.
bool CanTakeRow(const Routine& routine, const ScopeRelation& relation) {
  const auto input = std::ranges::find_if(routine.parameters, &RoutineParameter::IsInput);
  const auto is_required = [](const RoutineParameter& parameter) {
    return parameter.IsInput() && parameter.default_expression.empty();
  };
  if (input == routine.parameters.end() ||
      std::any_of(std::next(input), routine.parameters.end(), is_required))
    return false;
  const Type& row_type = GetBaseType(relation.row_type);
  // The row of a scalar function is its result.
  if (input->mode == ParameterMode::kVariadic ||
      (row_type.id != TypeId::kRecord && row_type.id != TypeId::kUnknown))
    return true;
  if (input->type.IsPolymorphic())
    return !input->type.IsPolymorphicArray() && input->type.pseudo_type != PseudoType::kAnyEnum;
  const Type& type = GetBaseType(input->type.type);
  const Table* table = relation.source != nullptr ? relation.source->table : nullptr;
  return type.id == TypeId::kRecord &&
         (row_type.id == TypeId::kUnknown || GetTypeOid(type) == GetTypeOid(TypeId::kRecord) ||
          GetTypeOid(type) == GetTypeOid(row_type) || (table != nullptr && table->IsPartition()));
}

// Fails with 0A000 if PostgreSQL can read the reference `fields`, row.name, as the call name(row).
Status RefuseFieldNotation(Scope& scope, ParseNodeList fields) {
  const auto relation = scope.ResolveQualifier(fields.first(fields.size() - 1));
  if (!relation.IsOk()) return {};
  const auto takes_row = [&](const Routine* routine) { return CanTakeRow(*routine, **relation); };
  const std::string_view name = GetStringValue(*fields.back());
  const auto routines = ListRoutines(scope.builder.GetCatalog(), {.name = name});
  if (!routines.IsOk() || std::ranges::none_of(*routines, takes_row)) return {};
  return MakeUnsupportedError(fmt::format("a call of function {} in field notation", name));
}

}  // namespace

bool IsExpandable(const ParseNode& node) {
  return IsStarReference(node) || (node.node_case == PG_QUERY__NODE__NODE_A_INDIRECTION &&
                                   PARSE_LIST(*node.a_indirection, indirection).back()->node_case ==
                                       PG_QUERY__NODE__NODE_A_STAR);
}

Result<std::vector<ExpandedField>> ExpandFields(Scope& scope, const ParseNode& node) {
  if (IsStarReference(node)) {
    const ParseNodeList fields = PARSE_LIST(*node.column_ref, fields);
    ASSIGN_OR_RETURN(Expression* const variable, FindVariableReference(scope, fields));
    if (variable != nullptr) return ExpandRecord(scope.builder, variable);
    ASSIGN_OR_RETURN(std::vector<ScopeColumn> columns, scope.ExpandStar(fields));
    return ExpandColumns(scope, node, fields.size() > 1 ? GetStringValue(*fields.end()[-2]) : "",
                         std::move(columns));
  }
  if (const ScopeRelation* relation = FindExpandedChangedTable(scope, *node.a_indirection))
    return ExpandColumns(scope, node, relation->name, relation->columns);
  ASSIGN_OR_RETURN(Expression* const record, AnalyzeExpression(scope, node));
  return ExpandRecord(scope.builder, record);
}

Result<ExpressionList> AnalyzeExpandedList(Scope& scope, ParseNodeList nodes) {
  ExpressionList values;
  for (const ParseNode* node : nodes) {
    if (!IsExpandable(*node)) {
      ASSIGN_OR_RETURN(values.emplace_back(), AnalyzeExpression(scope, *node));
      continue;
    }
    ASSIGN_OR_RETURN(const std::vector<ExpandedField> fields, ExpandFields(scope, *node));
    for (const ExpandedField& field : fields) values.push_back(field.value);
    RETURN_IF_ERROR(CheckListSize(values.size(), "row fields"));
  }
  return values;
}

Result<Expression*> AnalyzeColumnOrRow(Scope& scope, const ParseNode& node) {
  const ParseNodeList fields = PARSE_LIST(*node.column_ref, fields);
  ASSIGN_OR_RETURN(Expression* const variable, FindVariableReference(scope, fields));
  if (variable != nullptr) {
    // PostgreSQL tries a call on the row of a relation with that qualifier before the variable.
    if (fields.size() == 2 && !IsStarReference(node) &&
        scope.variables->GetConflictRule() == NameConflictRule::kUseColumn)
      RETURN_IF_ERROR(RefuseFieldNotation(scope, fields));
    return variable;
  }
  if (IsStarReference(node)) {
    if (fields.size() == 1)
      return Status(StatusCode::kSyntaxError, "* is not allowed in this context");
    ASSIGN_OR_RETURN(const ScopeRelation* relation,
                     scope.ResolveQualifier(fields.first(fields.size() - 1)));
    return MakeWholeRow(scope, node, *relation);
  }
  const Result<const ScopeColumn*> column = scope.ResolveColumn(fields);
  if (column.IsOk()) return MakeColumnReference(scope.builder, **column);
  if (GetStringValue(*fields.back()) == "tableoid") {
    ASSIGN_OR_RETURN(Expression* const oid, MakeTableOid(scope, fields));
    if (oid != nullptr) return oid;
  }
  if (fields.size() == 1 && GetStringValue(*fields[0]) == "tallydb_row_id" &&
      column.GetStatus().GetCode() == StatusCode::kUndefinedColumn)
    return MakeRowId(scope);
  if (GetStringValue(*fields.back()) == "xmax") {
    if (Expression* xmax = MakeInsertedXmax(scope, fields)) return xmax;
  }
  if (fields.size() > 1 && column.GetStatus().GetCode() == StatusCode::kUndefinedColumn)
    RETURN_IF_ERROR(RefuseFieldNotation(scope, fields));
  const Result<const ScopeRelation*> relation = scope.ResolveQualifier(fields);
  if (column.GetStatus().GetCode() != StatusCode::kUndefinedColumn || fields.size() > 1 ||
      !relation.IsOk()) {
    return column.GetStatus();
  }
  return MakeWholeRow(scope, node, **relation);
}

}  // namespace tallydb::sql
