#include "sql/ddl/column_editor.h"

#include <algorithm>

#include "sql/analyzer/schema_expressions.h"
#include "sql/analyzer/user_type_coercion.h"
#include "sql/catalog/version1_expressions.h"
#include "sql/ddl/drop_statement.h"
#include "sql/ddl/possible_values.h"
#include "sql/ddl/row_type_uses.h"
#include "sql/ddl/sequence_statements.h"
#include "sql/ddl/storage_parameters.h"
#include "sql/ddl/table_copier.h"
#include "sql/ddl/table_rewriter.h"
#include "sql/deparser/stored_expression.h"
#include "sql/executor/index_builds/table_operations.h"
#include "sql/names/object_names.h"
#include "sql/parser/option_list.h"
#include "sql/routines/routine_host.h"
#include "sql/types/row_codec.h"
#include "sql/types/text_format.h"

namespace tallydb::sql {
namespace {

constexpr size_t kMaximumColumnCount = 1600;

std::optional<TypeId> FindSerialType(const PgQuery__TypeName& type_name) {
  if (type_name.n_names != 1 || type_name.n_array_bounds != 0) return std::nullopt;
  const std::string_view name = GetStringValue(*type_name.names[0]);
  if (name == "smallserial" || name == "serial2") return TypeId::kInt2;
  if (name == "serial" || name == "serial4") return TypeId::kInt4;
  if (name == "bigserial" || name == "serial8") return TypeId::kInt8;
  return std::nullopt;
}

IdentityKind GetIdentityKind(char generated_when) {
  return generated_when == 'a' ? IdentityKind::kAlways : IdentityKind::kByDefault;
}

// The column constraints that are properties of the column itself.
struct ColumnProperties {
  std::optional<bool> is_not_null;
  const ParseNode* default_expression = nullptr;
  const PgQuery__Constraint* identity = nullptr;

  bool is_generated = false;
};

Result<ColumnProperties> ReadColumnProperties(const PgQuery__ColumnDef& definition,
                                              bool is_serial) {
  ColumnProperties properties;
  if (is_serial) properties.is_not_null = true;
  int default_count = is_serial ? 1 : 0;
  for (const ParseNode* node : PARSE_LIST(definition, constraints)) {
    const PgQuery__Constraint& constraint = *node->constraint;
    const PgQuery__ConstrType type = constraint.contype;
    if (type == PG_QUERY__CONSTR_TYPE__CONSTR_DEFAULT) {
      properties.default_expression = constraint.raw_expr;
      ++default_count;
    } else if (type == PG_QUERY__CONSTR_TYPE__CONSTR_IDENTITY) {
      properties.identity = &constraint;
      ++default_count;
    } else if (type == PG_QUERY__CONSTR_TYPE__CONSTR_GENERATED) {
      properties.is_generated = true;
      ++default_count;
    }
    if (type == PG_QUERY__CONSTR_TYPE__CONSTR_NULL ||
        type == PG_QUERY__CONSTR_TYPE__CONSTR_NOTNULL ||
        type == PG_QUERY__CONSTR_TYPE__CONSTR_IDENTITY) {
      const bool is_not_null = type != PG_QUERY__CONSTR_TYPE__CONSTR_NULL;
      if (properties.is_not_null == !is_not_null) {
        return MakeError(StatusCode::kSyntaxError,
                         "conflicting NULL/NOT NULL declarations for column \"{}\"",
                         definition.colname);
      }
      properties.is_not_null = is_not_null;
    }
  }
  if (default_count <= 1) return properties;
  return MakeError(StatusCode::kSyntaxError, "multiple default values specified for column \"{}\"",
                   definition.colname);
}

// Sets column.default_expression, and returns the volatility of `expression`.
Result<Volatility> StoreDefault(const ParseNode& expression, Column& column,
                                const SchemaEditor& editor) {
  ASSIGN_OR_RETURN(const auto properties,
                   AnalyzeColumnDefault(expression, column, editor.GetSchemaContext()));
  // NULL is stored only to override the default of a domain.
  const bool is_null = expression.node_case == PG_QUERY__NODE__NODE_A_CONST &&
                       expression.a_const->isnull && !IsDomainType(column.type);
  ASSIGN_OR_RETURN(
      column.default_expression,
      is_null ? std::string()
              : editor.FormatExpression(expression, properties.bindings, column.conversion_rules));
  editor.MarkCheckedLiterals(properties.bindings, column.conversion_rules);
  return properties.volatility;
}

Status CheckColumnNameIsUnused(const Table& table, std::string_view name) {
  if (table.IsStored() && IsSystemColumnName(name)) {
    return MakeError(StatusCode::kDuplicateColumn,
                     "column name \"{}\" conflicts with a system column name", name);
  }
  if (!table.FindColumn(name)) return MakeOkStatus();
  return MakeError(StatusCode::kDuplicateColumn, "column \"{}\" of relation \"{}\" already exists",
                   name, table.name);
}

// Release 0.1.0 accepted the names of system columns, so a dump can have them. Every script of
// pg_dump disables check_function_bodies.
bool IsRestoredSystemColumnName(SchemaEditor& editor, const Table& table, std::string_view name) {
  return IsSystemColumnName(name) && !table.FindColumn(name) &&
         table.columns.size() < kMaximumColumnCount &&
         !editor.GetRoutineHost().IsSettingEnabled("check_function_bodies", /*default_value=*/true);
}

Status MakeNotIdentityError(const Table& table, int column_index) {
  return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                   "column \"{}\" of relation \"{}\" is not an identity column",
                   table.columns[column_index].name, table.name);
}

}  // namespace

bool DeclaresCCollation(const PgQuery__ColumnDef& definition) {
  return definition.coll_clause != nullptr &&
         GetStringValue(*PARSE_LIST(*definition.coll_clause, collname).back()) != "default";
}

Result<Type> ResolveColumnType(const SchemaEditor& editor, const PgQuery__ColumnDef& definition) {
  if (definition.coll_clause != nullptr) {
    RETURN_IF_ERROR(CheckCollation(PARSE_LIST(*definition.coll_clause, collname)));
  }
  if (*definition.compression != '\0') return MakeUnsupportedError("column COMPRESSION");
  ASSIGN_OR_RETURN(const Type type, ResolveTypeNode(editor.GetCatalog(), *definition.type_name));
  RETURN_IF_ERROR(editor.CheckTypeUsage(type));
  if (definition.coll_clause != nullptr) RETURN_IF_ERROR(CheckCollatable(type.id));
  if (!IsStorableType(type)) {
    return MakeError(StatusCode::kInvalidTableDefinition, "column has pseudo-type {}",
                     FormatType(type));
  }
  return type;
}

Status CheckCanAddColumn(const Table& table, std::string_view name) {
  if (table.columns.size() < kMaximumColumnCount) return CheckColumnNameIsUnused(table, name);
  return MakeError(StatusCode::kTooManyColumns, "tables can have at most {} columns",
                   kMaximumColumnCount);
}

Result<Sequence> LockIdentitySequence(SchemaEditor& editor, ObjectId table_id, int column_index) {
  ASSIGN_OR_RETURN(const auto sequences, LockOwnedSequences(editor, table_id, column_index));
  for (const Sequence& sequence : sequences) {
    if (IsIdentitySequence(editor.GetCatalog(), sequence)) return sequence;
  }
  return MakeError(StatusCode::kDataCorrupted,
                   "identity column has no sequence: table_id={}, column_index={}", table_id,
                   column_index);
}

Status CheckNewColumnType(const Catalog& catalog, const Table& table, const Type& type) {
  std::vector<const Table*> tables = catalog.GetPartitions(table.id).ListAll();
  tables.push_back(&table);
  for (const Table* owner : tables) {
    if (!ContainsType(type, GetTypeOid(owner->row_type))) continue;
    return MakeError(StatusCode::kInvalidTableDefinition,
                     "composite type {} cannot be made a member of itself", owner->name);
  }
  return CheckRowTypeIsUnused(catalog, table);
}

Status ColumnEditor::AddColumn(const PgQuery__ColumnDef& definition) {
  RETURN_IF_ERROR(BeginElement());
  Table table = GetTable();
  if (!IsRestoredSystemColumnName(editor_, table, definition.colname))
    RETURN_IF_ERROR(CheckCanAddColumn(table, definition.colname));
  const int column_index = table.columns.size();
  Column& column = table.columns.emplace_back(Column{.name = definition.colname});
  const std::optional<TypeId> serial_type =
      table.IsStored() ? FindSerialType(*definition.type_name) : std::nullopt;
  ASSIGN_OR_RETURN(column.type,
                   serial_type ? Type{*serial_type} : ResolveColumnType(editor_, definition));
  column.has_c_collation = DeclaresCCollation(definition);
  if (!is_new_ || ContainsType(column.type, GetTypeOid(table.row_type)))
    RETURN_IF_ERROR(CheckNewColumnType(editor_.GetCatalog(), table, column.type));
  ASSIGN_OR_RETURN(const ColumnProperties properties,
                   ReadColumnProperties(definition, serial_type.has_value()));
  column.is_not_null = properties.is_not_null.value_or(false);

  column.is_generated = properties.is_generated;

  Volatility default_volatility = Volatility::kImmutable;
  if (properties.default_expression != nullptr) {
    ASSIGN_OR_RETURN(default_volatility,
                     StoreDefault(*properties.default_expression, column, editor_));
  } else if (serial_type || properties.identity != nullptr) {
    ParseNodeList options;
    if (properties.identity != nullptr) {
      column.identity = GetIdentityKind(*properties.identity->generated_when);
      options = PARSE_LIST(*properties.identity, options);
    }
    ASSIGN_OR_RETURN(column.default_expression,
                     CreateColumnSequence(editor_, table, column_index, options));
    default_volatility = Volatility::kVolatile;
  }

  // SetGeneration fills and checks a generated column.
  const bool has_rows = !is_new_ && table.IsStored() && !column.is_generated;
  // The constraints and the default of a domain apply to each row.
  if (has_rows && (default_volatility == Volatility::kVolatile ||
                   (IsDomainType(column.type) && properties.default_expression == nullptr &&
                    (HasDomainConstraints(editor_.GetCatalog(), column.type) ||
                     FindDomainWithDefault(editor_.GetCatalog(), column.type) != nullptr)))) {
    return TableRewriter(*this).Rewrite(std::move(table));
  }
  if (has_rows && properties.default_expression != nullptr) {
    Arena arena;
    EvaluationContext evaluation = *editor_.GetEnvironment().evaluation;
    evaluation.arena = &arena;
    ASSIGN_OR_RETURN(const Value value, EvaluateStandaloneExpression(*properties.default_expression,
                                                                     column.type, evaluation));
    if (!value.IsNull()) AppendRowValue(column.missing_value_row, value);
  }
  if (has_rows && column.missing_value_row.empty())
    editor_.RecordNullColumn(table_id_, column_index);
  if (has_rows && column.is_not_null && column.missing_value_row.empty()) {
    RETURN_IF_ERROR(ValidateNotNull(table, column_index, editor_.GetEnvironment()));
  }
  editor_.Put(std::move(table));
  return MakeOkStatus();
}

Status ColumnEditor::AddQueryColumns(const std::vector<Column>& columns) {
  for (const Column& column : columns) {
    if (!IsStorableType(column.type))
      return MakeError(StatusCode::kInvalidTableDefinition, "column \"{}\" has pseudo-type {}",
                       column.name, FormatType(column.type));
    RETURN_IF_ERROR(editor_.CheckTypeUsage(column.type));
    RETURN_IF_ERROR(CheckNewColumnType(editor_.GetCatalog(), GetTable(), column.type));
  }
  return TableCopier(*this).CopyDefinition({.columns = columns}, /*options=*/0);
}

Status ColumnEditor::RenameColumn(int column_index, std::string_view new_name) {
  Table table = GetTable();
  RETURN_IF_ERROR(CheckColumnNameIsUnused(table, new_name));
  RETURN_IF_ERROR(
      CheckFieldNameIsUnused(editor_.GetCatalog(), table, table.columns[column_index].name));
  RETURN_IF_ERROR(CheckFieldNameIsUnused(editor_.GetCatalog(), table, new_name));
  const std::string old_name =
      std::exchange(table.columns[column_index].name, std::string(new_name));
  const auto rename_in_expression = [&](std::string& text) -> Status {
    if (text.empty()) return MakeOkStatus();
    ASSIGN_OR_RETURN(auto expression, StoredExpression::Parse(text));
    expression.RenameColumn(old_name, new_name);
    ASSIGN_OR_RETURN(const std::string new_text, expression.Format());
    text = GetVersion1Prefix(text) + new_text;
    return MakeOkStatus();
  };
  for (CheckConstraint& check : table.checks)
    RETURN_IF_ERROR(rename_in_expression(check.expression));
  for (Trigger& trigger : table.triggers) RETURN_IF_ERROR(rename_in_expression(trigger.condition));
  for (Policy& policy : table.policies) {
    for (PolicyCondition* condition : {&policy.using_condition, &policy.check_condition}) {
      if (!condition->has_subquery) RETURN_IF_ERROR(rename_in_expression(condition->text));
    }
  }
  for (Column& column : table.columns) {
    if (column.is_generated) RETURN_IF_ERROR(rename_in_expression(column.default_expression));
  }
  for (Index& index : table.indexes) {
    RETURN_IF_ERROR(rename_in_expression(index.predicate));
    for (IndexColumn& column : index.columns)
      RETURN_IF_ERROR(rename_in_expression(column.expression));
  }
  editor_.Put(std::move(table));
  return MakeOkStatus();
}

Status ColumnEditor::SetNotNull(int column_index, bool is_not_null) {
  Table table = GetTable();
  Column& column = table.columns[column_index];
  if (column.is_not_null == is_not_null) return MakeOkStatus();
  column.is_not_null = is_not_null;
  if (!is_not_null) {
    RETURN_IF_ERROR(CheckIsNotIdentity(column_index));
    const auto needs_column = [&](const Index* index) {
      return (table.IsPrimaryKey(*index) || index->is_replica_identity) &&
             index->HasColumn(column_index);
    };
    if (std::ranges::any_of(table.ListIndexes(), needs_column)) {
      return MakeError(StatusCode::kInvalidTableDefinition,
                       "column \"{}\" is in a primary key or replica identity", column.name);
    }
  } else if (!is_new_) {
    ASSIGN_OR_RETURN(const PossibleValues values,
                     DerivePossibleValues(editor_, GetTable(), column_index));
    if (values.HasNull())
      RETURN_IF_ERROR(ValidateNotNull(table, column_index, editor_.GetEnvironment()));
  }
  editor_.Put(std::move(table));
  return MakeOkStatus();
}

Status ColumnEditor::SetDefault(int column_index, const ParseNode* expression) {
  RETURN_IF_ERROR(CheckIsNotIdentity(column_index));
  Table table = GetTable();
  Column& column = table.columns[column_index];
  if (column.is_generated) {
    return MakeError(StatusCode::kSyntaxError,
                     "column \"{}\" of relation \"{}\" is a generated column", column.name,
                     table.name);
  }
  column.default_expression.clear();
  if (expression != nullptr)
    RETURN_IF_ERROR(StoreDefault(*expression, column, editor_).GetStatus());
  editor_.Put(std::move(table));
  return MakeOkStatus();
}

Status ColumnEditor::AddIdentity(int column_index, const PgQuery__Constraint& constraint) {
  Table table = GetTable();
  Column& column = table.columns[column_index];
  if (!column.is_not_null || !column.default_expression.empty()) {
    return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                     "column \"{}\" of relation \"{}\" must be NOT NULL and have no default before "
                     "identity can be added",
                     column.name, table.name);
  }
  column.identity = GetIdentityKind(*constraint.generated_when);
  ASSIGN_OR_RETURN(
      column.default_expression,
      CreateColumnSequence(editor_, table, column_index, PARSE_LIST(constraint, options)));
  editor_.Put(std::move(table));
  return MakeOkStatus();
}

Status ColumnEditor::ChangeIdentity(int column_index, ParseNodeList options) {
  Table table = GetTable();
  Column& column = table.columns[column_index];
  if (column.identity == IdentityKind::kNone) return MakeNotIdentityError(table, column_index);
  for (const ParseNode* option : options) {
    if (std::string_view(option->def_elem->defname) != "generated") continue;
    ASSIGN_OR_RETURN(const int64_t generated_when, GetOptionInteger(*option->def_elem));
    column.identity = GetIdentityKind(static_cast<char>(generated_when));
  }
  editor_.Put(std::move(table));
  ASSIGN_OR_RETURN(const Sequence sequence, LockIdentitySequence(editor_, table_id_, column_index));
  return ChangeSequenceOptions(editor_, sequence, options);
}

Status ColumnEditor::DropIdentity(int column_index, bool is_missing_ok) {
  Table table = GetTable();
  Column& column = table.columns[column_index];
  if (column.identity == IdentityKind::kNone)
    return editor_.SkipErrorIf(is_missing_ok, MakeNotIdentityError(table, column_index));
  ASSIGN_OR_RETURN(const Sequence sequence, LockIdentitySequence(editor_, table_id_, column_index));
  column.identity = IdentityKind::kNone;
  column.default_expression.clear();
  editor_.Put(std::move(table));
  return DropObjects(editor_, {{sequence.id}}, /*should_cascade=*/false);
}

Status ColumnEditor::SetGeneration(std::string_view column_name, const ParseNode& expression) {
  Table table = GetTable();
  ASSIGN_OR_RETURN(const int column_index, table.ResolveColumn(column_name));
  Column& column = table.columns[column_index];
  ASSIGN_OR_RETURN(const auto properties,
                   AnalyzeGeneratedColumn(expression, table, column, editor_.GetSchemaContext()));
  ASSIGN_OR_RETURN(
      column.default_expression,
      editor_.FormatExpression(expression, properties.bindings, column.conversion_rules));
  if (!is_new_) return TableRewriter(*this).Rewrite(std::move(table));
  editor_.Put(std::move(table));
  return MakeOkStatus();
}

Status ColumnEditor::DropGeneration(int column_index, bool is_missing_ok) {
  Table table = GetTable();
  Column& column = table.columns[column_index];
  if (!std::exchange(column.is_generated, false)) {
    return editor_.SkipErrorIf(
        is_missing_ok,
        MakeError(StatusCode::kObjectNotInPrerequisiteState,
                  "column \"{}\" of relation \"{}\" is not a stored generated column", column.name,
                  table.name));
  }
  column.default_expression.clear();
  editor_.Put(std::move(table));
  return MakeOkStatus();
}

Status ColumnEditor::CheckIsNotIdentity(int column_index) const {
  const Table& table = GetTable();
  if (table.columns[column_index].identity == IdentityKind::kNone) return MakeOkStatus();
  return MakeError(StatusCode::kSyntaxError,
                   "column \"{}\" of relation \"{}\" is an identity column",
                   table.columns[column_index].name, table.name);
}

bool TransformExpressions(Table& table,
                          absl::FunctionRef<std::string(const std::string&)> transform) {
  bool has_changed = false;
  const auto apply = [&](std::string& text) {
    if (text.empty()) return;
    const std::string old_text = std::exchange(text, transform(text));
    has_changed |= old_text != text;
  };
  for (Column& column : table.columns) apply(column.default_expression);
  for (CheckConstraint& check : table.checks) apply(check.expression);
  for (Index& index : table.indexes) {
    apply(index.predicate);
    for (IndexColumn& column : index.columns) apply(column.expression);
  }
  for (Trigger& trigger : table.triggers) apply(trigger.condition);
  for (Policy& policy : table.policies) {
    apply(policy.using_condition.text);
    apply(policy.check_condition.text);
  }
  apply(table.view_query);
  return has_changed;
}

Status CheckKeyType(const Type& type) {
  if (HasComparisonOperators(type)) return MakeOkStatus();
  return MakeError(StatusCode::kUndefinedObject,
                   "data type {} has no default operator class for access method \"btree\"",
                   FormatType(type));
}

Status CheckCollation(ParseNodeList name) {
  const std::string_view collation = name.empty() ? "default" : GetStringValue(*name.back());
  if (collation == "default" || collation == "C") return MakeOkStatus();
  return MakeUnsupportedError(fmt::format("collation \"{}\"", collation));
}

}  // namespace tallydb::sql
