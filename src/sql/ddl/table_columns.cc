// The column methods of TableEditor.

#include <algorithm>

#include "engine/keyspace.h"
#include "sql/analyzer/schema_expressions.h"
#include "sql/analyzer/user_type_coercion.h"
#include "sql/ddl/drop_statement.h"
#include "sql/ddl/index_methods.h"
#include "sql/ddl/row_type_uses.h"
#include "sql/ddl/sequence_statements.h"
#include "sql/ddl/storage_parameters.h"
#include "sql/ddl/stored_expression.h"
#include "sql/ddl/table_editor.h"
#include "sql/executor/deferrable_keys.h"
#include "sql/executor/table_operations.h"
#include "sql/executor/table_verification.h"
#include "sql/parser/option_list.h"
#include "sql/system/object_names.h"
#include "sql/types/row_codec.h"
#include "sql/types/text_format.h"

namespace tallydb::sql {
namespace {

constexpr size_t kMaximumColumnCount = 1600;

// The bits of TableLikeClause.options. The others include what TallyDB's tables do not have.
constexpr uint32_t kLikeComments = 1 << 0;
constexpr uint32_t kLikeChecks = 1 << 2;
constexpr uint32_t kLikeDefaults = 1 << 3;
constexpr uint32_t kLikeGenerated = 1 << 4;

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
      is_null ? std::string() : editor.FormatExpression(expression, properties.bindings));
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

Status CheckCanAddColumn(const Table& table, std::string_view name) {
  if (table.columns.size() < kMaximumColumnCount) return CheckColumnNameIsUnused(table, name);
  return MakeError(StatusCode::kTooManyColumns, "tables can have at most {} columns",
                   kMaximumColumnCount);
}

// True if every stored value of `old_type` is already a value of `new_type`.
bool IsWideningConversion(Type old_type, Type new_type) {
  if (old_type.id != new_type.id || new_type.descriptor) return old_type == new_type;
  if (old_type == new_type || new_type.modifier == kNoTypeModifier) return true;
  if (old_type.modifier == kNoTypeModifier || old_type.modifier > new_type.modifier) return false;
  return old_type.id == TypeId::kVarchar ||
         (old_type.id == TypeId::kNumeric &&
          GetModifierScale(old_type.modifier) == GetModifierScale(new_type.modifier));
}

// Returns the expression that converts the stored values, or an empty string if they need no
// change.
Result<std::string> ChangeColumnType(const SchemaEditor& editor, const Table& old_table,
                                     Column& column, const PgQuery__ColumnDef& definition) {
  const Type old_type = column.type;
  ASSIGN_OR_RETURN(column.type, ResolveColumnType(editor, definition));
  const bool had_c_collation =
      std::exchange(column.has_c_collation, DeclaresCCollation(definition));
  if (definition.raw_default != nullptr) {
    if (column.is_generated) {
      return MakeError(StatusCode::kInvalidColumnDefinition,
                       "cannot specify USING when altering type of generated column \"{}\"",
                       column.name);
    }
    ASSIGN_OR_RETURN(const auto properties,
                     AnalyzeColumnConversion(*definition.raw_default, old_table, column,
                                             editor.GetSchemaContext()));
    return editor.FormatExpression(*definition.raw_default, properties.bindings);
  }
  if (!CanCoerce(old_type, column.type, CastContext::kAssignment)) {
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

// Analyzes the expressions of `table` again. Release 0.1.0 stored literals without their types,
// which they get here.
Status RebindExpressions(const SchemaEditor& editor, Table& table) {
  const Catalog catalog = editor.GetCatalog().CopyForStoredDefinitions();
  const SchemaContext context{catalog, editor.GetEvaluationContext()};
  const auto rebind = [&](std::string& text, const auto& analyze, const auto& owner,
                          Type* type = nullptr) -> Status {
    if (text.empty()) return MakeOkStatus();
    ASSIGN_OR_RETURN(const auto tree, ParseTree::ParseExpression(text));
    ASSIGN_OR_RETURN(const auto properties, analyze(tree->GetExpression(), owner, context));
    if (type != nullptr) *type = properties.type;

    ASSIGN_OR_RETURN(text, editor.FormatExpression(tree->GetExpression(), properties.bindings));
    return MakeOkStatus();
  };
  const auto analyze_default = [&](const ParseNode& node, const Column& column,
                                   const SchemaContext&) {
    return column.is_generated ? AnalyzeGeneratedColumn(node, table, column, context)
                               : AnalyzeColumnDefault(node, column, context);
  };
  for (Column& column : table.columns)
    RETURN_IF_ERROR(rebind(column.default_expression, analyze_default, column));
  for (CheckConstraint& check : table.checks)
    RETURN_IF_ERROR(rebind(check.expression, AnalyzeCheckConstraint, table));
  for (Index& index : table.indexes) {
    RETURN_IF_ERROR(rebind(index.predicate, AnalyzeIndexPredicate, table));
    for (IndexColumn& column : index.columns) {
      RETURN_IF_ERROR(rebind(column.expression, AnalyzeIndexKey, table, &column.expression_type));
    }
    RETURN_IF_ERROR(ResolveOperatorClasses(catalog, table, index));
  }
  return MakeOkStatus();
}

// Call when a column of an existing table gets `type`.
Status CheckNewColumnType(const Catalog& catalog, const Table& table, const Type& type) {
  if (!ContainsType(type, GetTypeOid(table.row_type))) return CheckRowTypeIsUnused(catalog, table);
  return MakeError(StatusCode::kInvalidTableDefinition,
                   "composite type {} cannot be made a member of itself", table.name);
}

// Checks that the indexes, views and triggers accept the new type of a column.
Status CheckDependentsAcceptType(const Catalog& catalog, const Table& table, int column_index) {
  const Type& type = table.columns[column_index].type;
  for (const Index* index : table.ListIndexes()) {
    if (index->HasColumn(column_index)) RETURN_IF_ERROR(CheckKeyType(type));
  }
  ASSIGN_OR_RETURN(std::vector<Dependency> dependencies, ListColumnDependencies(table));
  std::ranges::copy(ListAllDependencies(catalog), std::back_inserter(dependencies));
  for (const Dependency& dependency : dependencies) {
    if (dependency.referenced != MakeColumnAddress(table.id, column_index) ||
        dependency.kind != DependencyKind::kNormal)
      continue;
    return MakeError(StatusCode::kFeatureNotSupported, "cannot alter type of a column used by {}",
                     DescribeAddress(catalog, dependency.dependent));
  }
  return CheckNewColumnType(catalog, table, type);
}

// A rewrite turns the newest rows into the transaction's own writes, which no later statement would
// compare with its snapshot.
Status CheckSnapshotHasNewestRows(StatementScope& statement, const Table& table) {
  const KeyRange range = MakeKeyspaceRange(table.keyspace);
  ASSIGN_OR_RETURN(const auto old_rows, statement.Scan(range, ScanDirection::kForward));
  ASSIGN_OR_RETURN(const auto new_rows,
                   statement.Scan(range, ScanDirection::kForward, ReadScope::kLatest));
  for (;;) {
    ASSIGN_OR_RETURN(const bool has_old_row, old_rows->Advance());
    ASSIGN_OR_RETURN(const bool has_new_row, new_rows->Advance());
    if (!has_old_row && !has_new_row) return MakeOkStatus();
    if (has_old_row != has_new_row || old_rows->GetKey() != new_rows->GetKey() ||
        old_rows->GetValue() != new_rows->GetValue()) {
      return MakeError(StatusCode::kSerializationFailure,
                       "could not serialize the rewrite of table \"{}\" due to concurrent update",
                       table.name);
    }
  }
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
                     !FindDomainDefault(editor_.GetCatalog(), column.type).empty())))) {
    return Rewrite(std::move(table));
  }
  if (has_rows && properties.default_expression != nullptr) {
    Arena arena;
    EvaluationContext evaluation = *editor_.GetEnvironment().evaluation;
    evaluation.arena = &arena;
    ASSIGN_OR_RETURN(const Value value, EvaluateStandaloneExpression(*properties.default_expression,
                                                                     column.type, evaluation));
    if (!value.IsNull()) AppendRowValue(column.missing_value_row, value);
  }
  if (has_rows && column.is_not_null && column.missing_value_row.empty()) {
    RETURN_IF_ERROR(ValidateNotNull(table, column_index, editor_.GetEnvironment()));
  }
  editor_.Put(std::move(table));
  return MakeOkStatus();
}

Status TableEditor::CopyDefinition(const Table& source, uint32_t options) {
  for (size_t i = 0; i < source.columns.size(); ++i) {
    if (!source.columns[i].is_dropped) RETURN_IF_ERROR(CopyColumn(source, i, options));
  }
  if ((options & kLikeChecks) != 0) {
    for (CheckConstraint check : source.checks) {
      RETURN_IF_ERROR(CheckConstraintNameIsUnused(check.name));
      check.is_validated = true;
      check.inherited_id = kNoObjectId;
      if ((options & kLikeComments) == 0) check.comment.clear();
      RETURN_IF_ERROR(StoreCheck(std::move(check)));
    }
  }
  return MakeOkStatus();
}

Status TableEditor::CopyIndexes(const Table& source, uint32_t options) {
  if ((options & kLikeIndexes) == 0) return MakeOkStatus();
  const auto translate = [&](int& column_index) {
    if (column_index >= 0) column_index = *GetTable().FindColumn(source.columns[column_index].name);
  };
  for (const Index* source_index : source.ListIndexes()) {
    Index index = *source_index;
    index.inherited_id = kNoObjectId;

    if ((options & kLikeComments) == 0) index.comment.clear();
    for (IndexColumn& column : index.columns) translate(column.column_index);
    std::ranges::for_each(index.included_column_indexes, translate);
    RETURN_IF_ERROR(AddIndexCopy(source, std::move(index)));
  }
  return MakeOkStatus();
}

Status TableEditor::AddIndexCopy(const Table& source, Index index) {
  index.name.clear();
  index.is_valid = true;
  index.is_unmaintained = false;
  index.constraint_comment.clear();
  index.is_replica_identity = false;
  const bool is_key = index.constraint_id != kNoObjectId;
  if (is_key) {
    ASSIGN_OR_RETURN(index.constraint_id, editor_.AllocateId());
  }
  if (index.keyspace == source.keyspace) return AddPrimaryKey(std::move(index));
  return AddIndex(std::move(index), is_key ? "key" : "idx").GetStatus();
}

Status TableEditor::CopyColumn(const Table& source, int column_index, uint32_t options) {
  const Column& original = source.columns[column_index];
  Table table = GetTable();
  RETURN_IF_ERROR(CheckCanAddColumn(table, original.name));
  const int new_index = table.columns.size();
  Column& column =
      table.columns.emplace_back(Column{original.name, original.type, original.is_not_null});
  column.has_c_collation = original.has_c_collation;
  if ((options & kLikeComments) != 0) column.comment = original.comment;
  if (original.is_generated) {
    column.is_generated = (options & kLikeGenerated) != 0;
    if (column.is_generated) column.default_expression = original.default_expression;
  } else if (original.identity == IdentityKind::kNone) {
    if ((options & kLikeDefaults) != 0) column.default_expression = original.default_expression;
  } else if ((options & kLikeIdentity) != 0) {
    column.identity = original.identity;
    ASSIGN_OR_RETURN(column.default_expression,
                     CopyColumnSequence(editor_, source, column_index, table, new_index));
  }
  editor_.Put(std::move(table));
  return MakeOkStatus();
}

Status TableEditor::AddQueryColumns(const std::vector<Column>& columns) {
  for (const Column& column : columns) {
    if (!IsStorableType(column.type))
      return MakeError(StatusCode::kInvalidTableDefinition, "column \"{}\" has pseudo-type {}",
                       column.name, FormatType(column.type));
    RETURN_IF_ERROR(editor_.CheckTypeUsage(column.type));
    RETURN_IF_ERROR(CheckNewColumnType(editor_.GetCatalog(), GetTable(), column.type));
  }
  return CopyDefinition({.columns = columns}, /*options=*/0);
}

Status TableEditor::RemovePart(ObjectPart part, uint32_t part_id) {
  Table table = GetTable();
  if (part == ObjectPart::kDefault) {
    table.columns[part_id].default_expression.clear();
  } else if (part == ObjectPart::kColumn) {
    Column& column = table.columns[part_id];
    column = {.name = fmt::format("........pg.dropped.{}........", part_id + 1),
              .type = {column.type.id, column.type.modifier},
              .is_dropped = true};
  } else if (table.primary_key && table.primary_key->id == part_id) {
    table.primary_key.reset();
    return Rewrite(std::move(table));
  } else {
    const auto has_id = [&](const auto& other) { return other.id == part_id; };
    std::erase_if(table.indexes, has_id);
    std::erase_if(table.checks, has_id);
    std::erase_if(table.foreign_keys, has_id);
    std::erase_if(table.triggers, has_id);
    std::erase_if(table.policies, has_id);
  }
  editor_.Put(std::move(table));
  return MakeOkStatus();
}

Status TableEditor::RenameColumn(int column_index, std::string_view new_name) {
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
    ASSIGN_OR_RETURN(text, expression.Format());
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

Status TableEditor::SetNotNull(int column_index, bool is_not_null) {
  Table table = GetTable();
  Column& column = table.columns[column_index];
  if (column.is_not_null == is_not_null) return MakeOkStatus();
  column.is_not_null = is_not_null;
  if (!is_not_null) {
    RETURN_IF_ERROR(CheckIsNotIdentity(column_index));
    const auto is_replica_identity = [&](const Index& index) {
      return index.is_replica_identity && index.HasColumn(column_index);
    };
    if ((table.primary_key && table.primary_key->HasColumn(column_index)) ||
        std::ranges::any_of(table.indexes, is_replica_identity)) {
      return MakeError(StatusCode::kInvalidTableDefinition,
                       "column \"{}\" is in a primary key or replica identity", column.name);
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

Status TableEditor::SetTypes(
    const std::map<int, const PgQuery__ColumnDef*>& definitions_by_column) {
  Table table = GetTable();
  std::vector<std::string> expressions(table.columns.size());
  const Table old_table = GetTableWithDroppedColumns();
  RETURN_IF_ERROR(RebindExpressions(editor_, table));
  std::vector<int> converted_column_indexes;
  for (const auto& [column_index, definition] : definitions_by_column) {
    ASSIGN_OR_RETURN(
        expressions[column_index],
        ChangeColumnType(editor_, old_table, table.columns[column_index], *definition));
    RETURN_IF_ERROR(CheckDependentsAcceptType(editor_.GetCatalog(), table, column_index));
    if (table.IsStored() && !expressions[column_index].empty())
      converted_column_indexes.push_back(column_index);
  }
  if (converted_column_indexes.empty()) {
    editor_.Put(std::move(table));
    return MakeOkStatus();
  }
  if (!editor_.GetCatalog().GetPartitions(table_id_).IsEmpty())
    return MakeUnsupportedError("a type change that rewrites partitions");
  if (table.IsPartition())
    return {StatusCode::kInvalidTableDefinition, "cannot alter an inherited column"};
  RETURN_IF_ERROR(RebindExpressions(editor_, table));
  for (const int column_index : converted_column_indexes) {
    if (table.columns[column_index].identity == IdentityKind::kNone) continue;
    ASSIGN_OR_RETURN(const Sequence sequence,
                     LockIdentitySequence(editor_, table_id_, column_index));
    RETURN_IF_ERROR(ChangeSequenceType(editor_, sequence, table.columns[column_index].type));
  }
  RETURN_IF_ERROR(Rewrite(std::move(table), std::move(expressions), /*should_validate=*/true));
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
  ASSIGN_OR_RETURN(const Sequence sequence, LockIdentitySequence(editor_, table_id_, column_index));
  return ChangeSequenceOptions(editor_, sequence, options);
}

Status TableEditor::DropIdentity(int column_index, bool is_missing_ok) {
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

Status TableEditor::SetGeneration(std::string_view column_name, const ParseNode& expression) {
  Table table = GetTable();
  ASSIGN_OR_RETURN(const int column_index, table.ResolveColumn(column_name));
  Column& column = table.columns[column_index];
  ASSIGN_OR_RETURN(const auto properties,
                   AnalyzeGeneratedColumn(expression, table, column, editor_.GetSchemaContext()));
  ASSIGN_OR_RETURN(column.default_expression,
                   editor_.FormatExpression(expression, properties.bindings));
  if (!is_new_) return Rewrite(std::move(table));
  editor_.Put(std::move(table));
  return MakeOkStatus();
}

Status TableEditor::DropGeneration(int column_index, bool is_missing_ok) {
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

Status TableEditor::CheckIsNotIdentity(int column_index) const {
  const Table& table = GetTable();
  if (table.columns[column_index].identity == IdentityKind::kNone) return MakeOkStatus();
  return MakeError(StatusCode::kSyntaxError,
                   "column \"{}\" of relation \"{}\" is an identity column",
                   table.columns[column_index].name, table.name);
}

Table TableEditor::GetTableWithDroppedColumns() const {
  Table table = GetTable();
  const Table* original = editor_.FindOriginalTable(table_id_);
  if (original == nullptr || original->keyspace != table.keyspace) return table;
  for (size_t i = 0; i < original->columns.size(); ++i) {
    if (table.columns[i].is_dropped && !table.FindColumn(original->columns[i].name))
      table.columns[i] = original->columns[i];
  }
  return table;
}

Status TableEditor::Rewrite(Table table, std::vector<std::string> expressions,
                            bool should_validate) {
  const Table* original = editor_.FindOriginalTable(table_id_);
  if (editor_.GetStatement().GetIsolationLevel() != IsolationLevel::kReadCommitted &&
      original != nullptr && original->keyspace == table.keyspace) {
    RETURN_IF_ERROR(CheckSnapshotHasNewestRows(editor_.GetStatement(), table));
  }
  RETURN_IF_ERROR(AssignNewKeyspaces(table));
  expressions.resize(table.columns.size());
  const Table old_table = GetTableWithDroppedColumns();
  Table destination = table;
  if (!should_validate) destination.checks.clear();
  for (size_t i = 0; i < old_table.columns.size(); ++i) {
    if (!old_table.columns[i].default_expression.empty())
      destination.columns[i].is_generated = false;
  }
  RETURN_IF_ERROR(RewriteTable(editor_.GetCatalog(), old_table, destination, expressions,
                               editor_.GetEnvironment()));
  RETURN_IF_ERROR(ValidateDeferrableKeys(table, editor_.GetEnvironment()));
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
    index.has_version2_entries = editor_.GetGroupFormat() >= GroupFormat::kVersion2;
    index.is_unmaintained = false;
    RETURN_IF_ERROR(MarkIndexAsTrusted(editor_.GetStatement(), index));
  }
  if (table.IsPartitioned()) return MakeOkStatus();  // Its partitions can keep their rows.
  for (Column& column : table.columns) column.missing_value_row.clear();
  return MakeOkStatus();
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

Status TableEditor::ChangeStorageParameters(ParseNodeList options, bool is_reset) {
  Table table = GetTable();
  std::vector<std::string>& parameters = table.storage_parameters;
  RETURN_IF_ERROR(is_reset ? ResetStorageParameters(options, parameters)
                           : SetStorageParameters(table.IsStored() ? RelationKind::kTable
                                                                   : GetRelationKind({&table}),
                                                  options, parameters));
  table.row_locking = GetRowLocking(parameters);
  editor_.Put(std::move(table));
  return MakeOkStatus();
}

}  // namespace tallydb::sql
