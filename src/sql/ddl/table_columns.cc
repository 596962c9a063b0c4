// The column methods of TableEditor.

#include <algorithm>

#include "sql/analyzer/schema_expressions.h"
#include "sql/ddl/sequence_statements.h"
#include "sql/ddl/storage_parameters.h"
#include "sql/ddl/stored_expression.h"
#include "sql/ddl/table_editor.h"
#include "sql/executor/table_operations.h"
#include "sql/parser/option_list.h"
#include "sql/types/row_codec.h"
#include "sql/types/text_format.h"

namespace tallydb::sql {
namespace {

constexpr size_t kMaximumColumnCount = 1600;

// The bits of TableLikeClause.options. The others include what TallyDB's tables do not have.
constexpr uint32_t kLikeComments = 1 << 0;
constexpr uint32_t kLikeChecks = 1 << 2;
constexpr uint32_t kLikeDefaults = 1 << 3;
constexpr uint32_t kLikeIdentity = 1 << 5;
constexpr uint32_t kLikeIndexes = 1 << 6;

std::optional<TypeId> FindSerialType(const PgQuery__TypeName& type_name) {
  if (type_name.n_names != 1 || type_name.n_array_bounds != 0) return std::nullopt;
  const std::string_view name = GetStringValue(*type_name.names[0]);
  if (name == "smallserial" || name == "serial2") return TypeId::kInt2;
  if (name == "serial" || name == "serial4") return TypeId::kInt4;
  if (name == "bigserial" || name == "serial8") return TypeId::kInt8;
  return std::nullopt;
}

bool DeclaresCCollation(const PgQuery__ColumnDef& definition) {
  return definition.coll_clause != nullptr &&
         GetStringValue(*PARSE_LIST(*definition.coll_clause, collname).back()) != "default";
}

Result<Type> ResolveColumnType(const Catalog& catalog, const PgQuery__ColumnDef& definition) {
  if (definition.coll_clause != nullptr) {
    RETURN_IF_ERROR(CheckCollation(PARSE_LIST(*definition.coll_clause, collname)));
  }
  if (*definition.compression != '\0') return MakeUnsupportedError("column COMPRESSION");
  ASSIGN_OR_RETURN(const Type type, ResolveTypeNode(catalog, *definition.type_name));
  const TypeId element = GetElementType(type.id);
  if (definition.coll_clause != nullptr) RETURN_IF_ERROR(CheckCollatable(type.id));
  if (element == TypeId::kUnknown || element == TypeId::kVoid || element == TypeId::kRecord) {
    return MakeError(StatusCode::kInvalidTableDefinition, "column has pseudo-type {}",
                     FormatType(type));
  }
  return type;
}

IdentityKind GetIdentityKind(char generated_when) {
  return generated_when == 'a' ? IdentityKind::kAlways : IdentityKind::kByDefault;
}

// The column constraints that are properties of the column itself.
struct ColumnProperties {
  std::optional<bool> is_not_null;
  const ParseNode* default_expression = nullptr;
  const PgQuery__Constraint* identity = nullptr;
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
                                const EvaluationContext& context) {
  ASSIGN_OR_RETURN(const auto properties, AnalyzeColumnDefault(expression, column, context));
  const bool is_null =
      expression.node_case == PG_QUERY__NODE__NODE_A_CONST && expression.a_const->isnull;
  ASSIGN_OR_RETURN(column.default_expression,
                   is_null ? std::string()
                           : StoredExpression(expression, properties.resolved_literals).Format());
  return properties.volatility;
}

Status CheckColumnNameIsUnused(const Table& table, std::string_view name) {
  if (!table.FindColumn(name)) return MakeOkStatus();
  return MakeError(StatusCode::kDuplicateColumn, "column \"{}\" of relation \"{}\" already exists",
                   name, table.name);
}

Status CheckCanAddColumn(const Table& table, std::string_view name) {
  if (table.columns.size() < kMaximumColumnCount) return CheckColumnNameIsUnused(table, name);
  return MakeError(StatusCode::kTooManyColumns, "tables can have at most {} columns",
                   kMaximumColumnCount);
}

// True if every stored value of `old_type` is already a value of `new_type`.
bool IsWideningConversion(Type old_type, Type new_type) {
  if (old_type.id != new_type.id) return false;
  if (old_type == new_type || new_type.modifier == kNoTypeModifier) return true;
  if (old_type.modifier == kNoTypeModifier || old_type.modifier > new_type.modifier) return false;
  return old_type.id == TypeId::kVarchar ||
         (old_type.id == TypeId::kNumeric &&
          GetModifierScale(old_type.modifier) == GetModifierScale(new_type.modifier));
}

// Returns the expression that converts the stored values, or an empty string if they need no
// change.
Result<std::string> ChangeColumnType(const Catalog& catalog, Column& column,
                                     const PgQuery__ColumnDef& definition) {
  const Type old_type = column.type;
  ASSIGN_OR_RETURN(column.type, ResolveColumnType(catalog, definition));
  const bool had_c_collation =
      std::exchange(column.has_c_collation, DeclaresCCollation(definition));
  if (definition.raw_default != nullptr) return StoredExpression(*definition.raw_default).Format();
  if (!CanCast(old_type.id, column.type.id, CastContext::kAssignment)) {
    return MakeError(StatusCode::kDatatypeMismatch,
                     "column \"{}\" cannot be cast automatically to type {}", column.name,
                     FormatType(column.type))
        .WithHint("Specify a USING expression.");
  }
  // Another collation can change the rows of a partial index.
  return IsWideningConversion(old_type, column.type) && had_c_collation == column.has_c_collation
             ? ""
             : QuoteIdentifier(column.name);
}

// Checks that the default, constraints and indexes are still valid after a column's type changed.
Status CheckDefinitionsAcceptType(const Table& table, int column_index,
                                  const EvaluationContext& context) {
  const auto check_analysis = [](const Result<SchemaExpressionProperties>& properties) {
    if (!properties.IsOk() || properties->resolved_literals.empty()) return properties.GetStatus();
    return MakeUnsupportedError(
        "a type change that makes a stored literal depend on the time zone");
  };
  const Column& column = table.columns[column_index];
  if (!column.default_expression.empty()) {
    ASSIGN_OR_RETURN(const auto expression, StoredExpression::Parse(column.default_expression));
    RETURN_IF_ERROR(check_analysis(AnalyzeColumnDefault(expression.GetNode(), column, context)));
  }
  for (const CheckConstraint& check : table.checks) {
    ASSIGN_OR_RETURN(const auto expression, StoredExpression::Parse(check.expression));
    RETURN_IF_ERROR(check_analysis(AnalyzeCheckConstraint(expression.GetNode(), table, context)));
  }
  for (const Index* index : table.ListIndexes()) {
    if (index->HasColumn(column_index) && !IsComparableType(column.type.id)) {
      return MakeError(StatusCode::kUndefinedObject, "data type {} cannot be used in index \"{}\"",
                       FormatType(column.type), index->name);
    }
    if (index->predicate.empty()) continue;
    ASSIGN_OR_RETURN(const auto expression, StoredExpression::Parse(index->predicate));
    RETURN_IF_ERROR(check_analysis(AnalyzeIndexPredicate(expression.GetNode(), table, context)));
  }
  return MakeOkStatus();
}

Status MakeNotIdentityError(const Table& table, int column_index) {
  return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                   "column \"{}\" of relation \"{}\" is not an identity column",
                   table.columns[column_index].name, table.name);
}

}  // namespace

Status TableEditor::AddColumn(const PgQuery__ColumnDef& definition) {
  Table table = GetTable();
  RETURN_IF_ERROR(CheckCanAddColumn(table, definition.colname));
  const int column_index = table.columns.size();
  Column& column = table.columns.emplace_back(Column{.name = definition.colname});
  const std::optional<TypeId> serial_type = FindSerialType(*definition.type_name);
  ASSIGN_OR_RETURN(column.type, serial_type ? Type{*serial_type}
                                            : ResolveColumnType(editor_.GetCatalog(), definition));
  column.has_c_collation = DeclaresCCollation(definition);
  ASSIGN_OR_RETURN(const ColumnProperties properties,
                   ReadColumnProperties(definition, serial_type.has_value()));
  column.is_not_null = properties.is_not_null.value_or(false);

  Volatility default_volatility = Volatility::kImmutable;
  if (properties.default_expression != nullptr) {
    ASSIGN_OR_RETURN(default_volatility, StoreDefault(*properties.default_expression, column,
                                                      editor_.GetEvaluationContext()));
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

  if (!is_new_ && default_volatility == Volatility::kVolatile) return Rewrite(std::move(table));
  if (!is_new_ && properties.default_expression != nullptr) {
    Arena arena;
    EvaluationContext evaluation = *editor_.GetEnvironment().evaluation;
    evaluation.arena = &arena;
    ASSIGN_OR_RETURN(const Value value, EvaluateStandaloneExpression(*properties.default_expression,
                                                                     column.type, evaluation));
    if (!value.IsNull()) AppendRowValue(column.missing_value_row, value);
  }
  if (!is_new_ && column.is_not_null && column.missing_value_row.empty()) {
    RETURN_IF_ERROR(ValidateNotNull(table, column_index, editor_.GetEnvironment()));
  }
  editor_.Put(std::move(table));
  return MakeOkStatus();
}

Status TableEditor::CopyDefinition(const PgQuery__TableLikeClause& clause) {
  ASSIGN_OR_RETURN(const Relation relation,
                   editor_.LockRelation(QualifiedName::FromRangeVariable(*clause.relation),
                                        {.lock_mode = TableLockMode::kAccessShare,
                                         .accepted_privileges = kPrivilegeSelect}));
  const Table& source = *relation.table;
  if (source.id == table_id_)
    return MakeError(StatusCode::kUndefinedTable, "relation \"{}\" does not exist", source.name);
  for (size_t i = 0; i < source.columns.size(); ++i) {
    if (!source.columns[i].is_dropped) RETURN_IF_ERROR(CopyColumn(source, i, clause.options));
  }
  if ((clause.options & kLikeChecks) != 0) {
    for (CheckConstraint check : source.checks) {
      RETURN_IF_ERROR(CheckConstraintNameIsUnused(check.name));
      check.is_validated = true;
      RETURN_IF_ERROR(StoreCheck(std::move(check)));
    }
  }
  if ((clause.options & kLikeIndexes) == 0) return MakeOkStatus();
  const auto translate = [&](int& column_index) {
    column_index = *GetTable().FindColumn(source.columns[column_index].name);
  };
  for (const Index* source_index : source.ListIndexes()) {
    Index index = *source_index;
    index.name.clear();
    index.is_valid = true;
    if ((clause.options & kLikeComments) == 0) index.comment.clear();
    for (IndexColumn& column : index.columns) translate(column.column_index);
    std::ranges::for_each(index.included_column_indexes, translate);
    const bool is_key = index.constraint_id != kNoObjectId;
    if (is_key) {
      ASSIGN_OR_RETURN(index.constraint_id, editor_.AllocateId());
    }
    RETURN_IF_ERROR(index.keyspace == source.keyspace
                        ? AddPrimaryKey(index)
                        : AddIndex(index, is_key ? "key" : "idx").GetStatus());
  }
  return MakeOkStatus();
}

Status TableEditor::CopyColumn(const Table& source, int column_index, uint32_t options) {
  const Column& original = source.columns[column_index];
  Table table = GetTable();
  RETURN_IF_ERROR(CheckCanAddColumn(table, original.name));
  const int new_index = table.columns.size();
  Column& column =
      table.columns.emplace_back(Column{original.name, original.type, original.is_not_null});
  if ((options & kLikeComments) != 0) column.comment = original.comment;
  if (original.identity == IdentityKind::kNone) {
    if ((options & kLikeDefaults) != 0) column.default_expression = original.default_expression;
  } else if ((options & kLikeIdentity) != 0) {
    column.identity = original.identity;
    ASSIGN_OR_RETURN(column.default_expression,
                     CopyColumnSequence(editor_, source, column_index, table, new_index));
  }
  editor_.Put(std::move(table));
  return MakeOkStatus();
}

Status TableEditor::DropColumn(int column_index, bool should_cascade) {
  RETURN_IF_ERROR(DropColumnConstraints(column_index, should_cascade));
  Table table = GetTable();
  Column& column = table.columns[column_index];
  column = {.name = fmt::format("........pg.dropped.{}........", column_index + 1),
            .type = column.type,
            .is_dropped = true};
  editor_.Put(std::move(table));
  ASSIGN_OR_RETURN(const auto sequences, LockOwnedSequences(editor_, table_id_, column_index));
  for (const Sequence& sequence : sequences) {
    RETURN_IF_ERROR(RemoveSequence(editor_, sequence, should_cascade));
  }
  return MakeOkStatus();
}

Status TableEditor::RenameColumn(int column_index, std::string_view new_name) {
  Table table = GetTable();
  RETURN_IF_ERROR(CheckColumnNameIsUnused(table, new_name));
  const std::string old_name =
      std::exchange(table.columns[column_index].name, std::string(new_name));
  const auto rename_in_expression = [&](std::string& text) -> Status {
    if (text.empty()) return MakeOkStatus();
    ASSIGN_OR_RETURN(auto expression, StoredExpression::Parse(text));
    expression.RenameColumn(old_name, new_name);
    ASSIGN_OR_RETURN(text, expression.Format());
    return MakeOkStatus();
  };
  for (CheckConstraint& check : table.checks)
    RETURN_IF_ERROR(rename_in_expression(check.expression));
  for (Index& index : table.indexes) RETURN_IF_ERROR(rename_in_expression(index.predicate));
  editor_.Put(std::move(table));
  return MakeOkStatus();
}

Status TableEditor::SetNotNull(int column_index, bool is_not_null) {
  Table table = GetTable();
  Column& column = table.columns[column_index];
  if (column.is_not_null == is_not_null) return MakeOkStatus();
  column.is_not_null = is_not_null;
  if (!is_not_null) {
    RETURN_IF_ERROR(CheckIsNotIdentity(column_index));
    if (table.primary_key && table.primary_key->HasColumn(column_index)) {
      return MakeError(StatusCode::kInvalidTableDefinition, "column \"{}\" is in a primary key",
                       column.name);
    }
  } else if (!is_new_) {
    RETURN_IF_ERROR(ValidateNotNull(table, column_index, editor_.GetEnvironment()));
  }
  editor_.Put(std::move(table));
  return MakeOkStatus();
}

Status TableEditor::SetDefault(int column_index, const ParseNode* expression) {
  RETURN_IF_ERROR(CheckIsNotIdentity(column_index));
  Table table = GetTable();
  Column& column = table.columns[column_index];
  column.default_expression.clear();
  if (expression != nullptr)
    RETURN_IF_ERROR(StoreDefault(*expression, column, editor_.GetEvaluationContext()).GetStatus());
  editor_.Put(std::move(table));
  return MakeOkStatus();
}

Status TableEditor::SetTypes(
    const std::map<int, const PgQuery__ColumnDef*>& definitions_by_column) {
  Table table = GetTable();
  std::vector<std::string> expressions(table.columns.size());
  std::vector<int> converted_column_indexes;
  for (const auto& [column_index, definition] : definitions_by_column) {
    ASSIGN_OR_RETURN(
        expressions[column_index],
        ChangeColumnType(editor_.GetCatalog(), table.columns[column_index], *definition));
    if (!expressions[column_index].empty()) converted_column_indexes.push_back(column_index);
  }
  if (converted_column_indexes.empty()) {
    editor_.Put(std::move(table));
    return MakeOkStatus();
  }
  for (const int column_index : converted_column_indexes) {
    RETURN_IF_ERROR(
        CheckDefinitionsAcceptType(table, column_index, editor_.GetEvaluationContext()));
    if (table.columns[column_index].identity == IdentityKind::kNone) continue;
    ASSIGN_OR_RETURN(const auto sequences, LockOwnedSequences(editor_, table_id_, column_index));
    for (const Sequence& sequence : sequences) {
      RETURN_IF_ERROR(ChangeSequenceType(editor_, sequence, table.columns[column_index].type));
    }
  }
  RETURN_IF_ERROR(Rewrite(std::move(table), std::move(expressions)));
  for (const int column_index : converted_column_indexes)
    RETURN_IF_ERROR(RevalidateForeignKeys(column_index));
  return MakeOkStatus();
}

Status TableEditor::AddIdentity(int column_index, const PgQuery__Constraint& constraint) {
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

Status TableEditor::ChangeIdentity(int column_index, ParseNodeList options) {
  Table table = GetTable();
  Column& column = table.columns[column_index];
  if (column.identity == IdentityKind::kNone) return MakeNotIdentityError(table, column_index);
  for (const ParseNode* option : options) {
    if (std::string_view(option->def_elem->defname) != "generated") continue;
    ASSIGN_OR_RETURN(const int64_t generated_when, GetOptionInteger(*option->def_elem));
    column.identity = GetIdentityKind(static_cast<char>(generated_when));
  }
  editor_.Put(std::move(table));
  ASSIGN_OR_RETURN(const auto sequences, LockOwnedSequences(editor_, table_id_, column_index));
  for (const Sequence& sequence : sequences) {
    RETURN_IF_ERROR(ChangeSequenceOptions(editor_, sequence, options));
  }
  return MakeOkStatus();
}

Status TableEditor::DropIdentity(int column_index, bool is_missing_ok) {
  Table table = GetTable();
  Column& column = table.columns[column_index];
  if (column.identity == IdentityKind::kNone) {
    Status error = MakeNotIdentityError(table, column_index);
    if (!is_missing_ok) return error;
    editor_.SendNotice(fmt::format("{}, skipping", error.GetMessage()));
    return MakeOkStatus();
  }
  column.identity = IdentityKind::kNone;
  column.default_expression.clear();
  editor_.Put(std::move(table));
  ASSIGN_OR_RETURN(const auto sequences, LockOwnedSequences(editor_, table_id_, column_index));
  for (const Sequence& sequence : sequences) {
    RETURN_IF_ERROR(RemoveSequence(editor_, sequence, /*should_cascade=*/false));
  }
  return MakeOkStatus();
}

Status TableEditor::CheckIsNotIdentity(int column_index) const {
  const Table& table = GetTable();
  if (table.columns[column_index].identity == IdentityKind::kNone) return MakeOkStatus();
  return MakeError(StatusCode::kSyntaxError,
                   "column \"{}\" of relation \"{}\" is an identity column",
                   table.columns[column_index].name, table.name);
}

Status TableEditor::Rewrite(Table table, std::vector<std::string> expressions) {
  RETURN_IF_ERROR(AssignNewKeyspaces(table));
  expressions.resize(table.columns.size());
  RETURN_IF_ERROR(
      RewriteTable(editor_.GetCatalog(), GetTable(), table, expressions, editor_.GetEnvironment()));
  editor_.Put(std::move(table));
  return MakeOkStatus();
}

Status TableEditor::Truncate() {
  Table table = GetTable();
  RETURN_IF_ERROR(AssignNewKeyspaces(table));
  editor_.Put(std::move(table));
  return MakeOkStatus();
}

Status TableEditor::AssignNewKeyspaces(Table& table) {
  ASSIGN_OR_RETURN(table.keyspace, editor_.AllocateKeyspace());
  if (table.primary_key) table.primary_key->keyspace = table.keyspace;
  for (Index& index : table.indexes) {
    ASSIGN_OR_RETURN(index.keyspace, editor_.AllocateKeyspace());
  }
  for (Column& column : table.columns) column.missing_value_row.clear();
  return MakeOkStatus();
}

Status CheckCollation(ParseNodeList name) {
  const std::string_view collation = name.empty() ? "default" : GetStringValue(*name.back());
  if (collation == "default" || collation == "C" || collation == "POSIX") return MakeOkStatus();
  return MakeUnsupportedError(fmt::format("collation \"{}\"", collation));
}

Status TableEditor::ChangeStorageParameters(ParseNodeList options, bool is_reset) {
  Table table = GetTable();
  std::vector<std::string>& parameters = table.storage_parameters;
  RETURN_IF_ERROR(is_reset ? ResetStorageParameters(options, parameters)
                           : SetStorageParameters(GetRelationKind({&table}), options, parameters));
  table.row_locking = GetRowLocking(parameters);
  editor_.Put(std::move(table));
  return MakeOkStatus();
}

}  // namespace tallydb::sql
