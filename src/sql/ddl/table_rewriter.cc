#include "sql/ddl/table_rewriter.h"

#include <algorithm>

#include "engine/keyspace.h"
#include "sql/analyzer/schema_expressions.h"
#include "sql/analyzer/user_type_coercion.h"
#include "sql/catalog/row_formatter.h"
#include "sql/catalog/version1_expressions.h"
#include "sql/ddl/column_editor.h"
#include "sql/ddl/constraint_editor.h"
#include "sql/ddl/index_binder.h"
#include "sql/ddl/index_methods.h"
#include "sql/ddl/row_type_uses.h"
#include "sql/ddl/sequence_statements.h"
#include "sql/ddl/unbound_indexes.h"
#include "sql/deparser/dependencies.h"
#include "sql/deparser/stored_expression.h"
#include "sql/executor/index_builds/table_operations.h"
#include "sql/executor/index_builds/table_verification.h"
#include "sql/executor/writes/deferrable_keys.h"
#include "sql/types/text_format.h"

namespace tallydb::sql {
namespace {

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
    return StoredExpression(*definition.raw_default, properties.bindings,
                            StoredExpression::Qualifiers::kRemove)
        .Format();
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
// which they get here. `independent_texts` collects those on which the ConversionRules have no
// effect. A later call, after a change of types, gives them the rules of a new definition.
Status RebindExpressions(const SchemaEditor& editor, Table& table,
                         std::set<const std::string*>& independent_texts) {
  const Catalog catalog = editor.GetCatalog().CopyForStoredDefinitions();
  const auto rebind = [&](std::string& text, ConversionRules& rules, const auto& analyze,
                          const auto& owner, Type* type = nullptr) -> Status {
    if (text.empty()) return MakeOkStatus();
    const SchemaContext context{
        catalog, editor.GetEvaluationContext(),
        independent_texts.contains(&text) ? ConversionRules::kVersion4 : rules};
    ASSIGN_OR_RETURN(const auto tree, ParseTree::ParseExpression(text));
    ASSIGN_OR_RETURN(const auto properties, analyze(tree->GetExpression(), owner, context));
    if (type != nullptr) *type = properties.type;
    if (!properties.bindings.conversion_rules) independent_texts.insert(&text);

    ASSIGN_OR_RETURN(const std::string new_text,
                     editor.FormatExpression(tree->GetExpression(), properties.bindings, rules));
    text = GetVersion1Prefix(text) + new_text;
    return MakeOkStatus();
  };
  const auto analyze_default = [&](const ParseNode& node, const Column& column,
                                   const SchemaContext& context) {
    return column.is_generated ? AnalyzeGeneratedColumn(node, table, column, context)
                               : AnalyzeColumnDefault(node, column, context);
  };
  for (Column& column : table.columns)
    RETURN_IF_ERROR(
        rebind(column.default_expression, column.conversion_rules, analyze_default, column));
  for (CheckConstraint& check : table.checks)
    RETURN_IF_ERROR(
        rebind(check.expression, check.conversion_rules, AnalyzeCheckConstraint, table));
  for (Index& index : table.indexes) {
    RETURN_IF_ERROR(rebind(index.predicate, index.conversion_rules, AnalyzeIndexPredicate, table));
    for (IndexColumn& column : index.columns) {
      RETURN_IF_ERROR(rebind(column.expression, column.conversion_rules, AnalyzeIndexKey, table,
                             &column.expression_type));
    }
    RETURN_IF_ERROR(ResolveOperatorClasses(catalog, table, index));
  }
  return MakeOkStatus();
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

}  // namespace

Status TableRewriter::SetTypes(
    const std::map<int, const PgQuery__ColumnDef*>& definitions_by_column) {
  Table table = GetTable();
  std::vector<std::string> expressions(table.columns.size());
  const Table old_table = GetTableWithDroppedColumns();
  std::set<const std::string*> independent_texts;
  RETURN_IF_ERROR(RebindExpressions(editor_, table, independent_texts));
  std::vector<int> converted_column_indexes;
  for (const auto& [column_index, definition] : definitions_by_column) {
    ASSIGN_OR_RETURN(
        expressions[column_index],
        ChangeColumnType(editor_, old_table, table.columns[column_index], *definition));
    if (const Column& column = table.columns[column_index];
        expressions[column_index].empty() && ChangesStreamKey(old_table, column_index, column.type))
      expressions[column_index] = QuoteIdentifier(column.name);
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
  RETURN_IF_ERROR(RebindExpressions(editor_, table, independent_texts));
  for (const int column_index : converted_column_indexes) {
    if (table.columns[column_index].identity == IdentityKind::kNone) continue;
    ASSIGN_OR_RETURN(const Sequence sequence,
                     LockIdentitySequence(editor_, table_id_, column_index));
    RETURN_IF_ERROR(ChangeSequenceType(editor_, sequence, table.columns[column_index].type));
  }
  RETURN_IF_ERROR(Rewrite(std::move(table), std::move(expressions), /*should_validate=*/true));
  for (const int column_index : converted_column_indexes)
    RETURN_IF_ERROR(ConstraintEditor(*this).RevalidateForeignKeys(column_index));
  return MakeOkStatus();
}

Table TableRewriter::GetTableWithDroppedColumns() const {
  Table table = GetTable();
  const Table* original = editor_.FindOriginalTable(table_id_);
  if (original == nullptr || original->keyspace != table.keyspace) return table;
  for (size_t i = 0; i < original->columns.size(); ++i) {
    if (table.columns[i].is_dropped && !table.FindColumn(original->columns[i].name))
      table.columns[i] = original->columns[i];
  }
  return table;
}

Status TableRewriter::Rewrite(Table table, std::vector<std::string> expressions,
                              bool should_validate) {
  const Table* original = editor_.FindOriginalTable(table_id_);
  if (editor_.GetStatement().GetIsolationLevel() != IsolationLevel::kReadCommitted &&
      original != nullptr && original->keyspace == table.keyspace) {
    RETURN_IF_ERROR(CheckSnapshotHasNewestRows(editor_.GetStatement(), table));
  }
  for (const Index& index : table.indexes)
    RETURN_IF_ERROR(CheckUnboundIndexIsUnambiguous(editor_, GetTable(), index));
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
  editor_.RecordRewrite(table.keyspace);
  RETURN_IF_ERROR(ValidateDeferrableKeys(table, editor_.GetEnvironment()));
  editor_.Put(std::move(table));
  return MakeOkStatus();
}

Status TableRewriter::Truncate() {
  Table table = GetTable();
  RETURN_IF_ERROR(AssignNewKeyspaces(table));
  editor_.Put(std::move(table));
  return MakeOkStatus();
}

Status TableRewriter::AssignNewKeyspaces(Table& table) {
  ASSIGN_OR_RETURN(table.keyspace, editor_.AllocateKeyspace());
  if (table.primary_key) table.primary_key->keyspace = table.keyspace;
  for (Index& index : table.indexes) {
    if (index.binding) RETURN_IF_ERROR(BindIndex(editor_, table, index));
    ASSIGN_OR_RETURN(index.keyspace, editor_.AllocateKeyspace());
    index.has_version2_entries = true;
    index.is_unmaintained = false;
  }
  if (table.IsPartitioned()) return MakeOkStatus();  // Its partitions can keep their rows.
  for (Column& column : table.columns) column.missing_value_row.clear();
  return MakeOkStatus();
}

}  // namespace tallydb::sql
