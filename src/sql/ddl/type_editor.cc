#include "sql/ddl/type_editor.h"

#include <algorithm>

#include "sql/analyzer/schema_expressions.h"
#include "sql/analyzer/user_type_coercion.h"
#include "sql/catalog/row_formatter.h"
#include "sql/catalog/version1_expressions.h"
#include "sql/ddl/column_editor.h"
#include "sql/ddl/column_widening.h"
#include "sql/ddl/constraint_editor.h"
#include "sql/ddl/index_methods.h"
#include "sql/ddl/partition_statements.h"
#include "sql/ddl/sequence_statements.h"
#include "sql/ddl/table_rewriter.h"
#include "sql/deparser/dependencies.h"
#include "sql/deparser/stored_expression.h"
#include "sql/types/text_format.h"

namespace tallydb::sql {
namespace {

// True for `USING column` and `USING column::type`, where `type` is that of `column`.
bool IsPlainConversion(const SchemaEditor& editor, const ParseNode& expression,
                       const Column& column) {
  if (expression.node_case == PG_QUERY__NODE__NODE_TYPE_CAST) {
    const Result<Type> type =
        ResolveTypeNode(editor.GetCatalog(), *expression.type_cast->type_name);
    return type.IsOk() && type->id == column.type.id && !type->descriptor &&
           (type->modifier == column.type.modifier || type->modifier == kNoTypeModifier) &&
           IsPlainConversion(editor, *expression.type_cast->arg, column);
  }
  return expression.node_case == PG_QUERY__NODE__NODE_COLUMN_REF &&
         expression.column_ref->n_fields == 1 &&
         expression.column_ref->fields[0]->node_case == PG_QUERY__NODE__NODE_STRING &&
         GetStringValue(*expression.column_ref->fields[0]) == column.name;
}

// Returns the expression that converts the stored values, or an empty string if they need no
// change.
Result<std::string> ChangeColumnType(const SchemaEditor& editor, const Table& old_table,
                                     Column& column, const PgQuery__ColumnDef& definition) {
  const Type old_type = column.type;
  ASSIGN_OR_RETURN(column.type, ResolveColumnType(editor, definition));
  const bool had_c_collation =
      std::exchange(column.has_c_collation, DeclaresCCollation(definition));
  // Another collation can change the rows of a partial index.
  const bool keeps_values = IsWideningConversion(editor, old_type, column.type) &&
                            had_c_collation == column.has_c_collation;
  if (definition.raw_default != nullptr) {
    if (column.is_generated) {
      return MakeError(StatusCode::kInvalidColumnDefinition,
                       "cannot specify USING when altering type of generated column \"{}\"",
                       column.name);
    }
    ASSIGN_OR_RETURN(const auto properties,
                     AnalyzeColumnConversion(*definition.raw_default, old_table, column,
                                             editor.GetSchemaContext()));
    if (keeps_values && IsPlainConversion(editor, *definition.raw_default, column))
      return std::string();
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
  return keeps_values ? "" : QuoteIdentifier(column.name);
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
        independent_texts.contains(&text) ? ConversionRules::kVersion5 : rules};
    ASSIGN_OR_RETURN(const auto tree, ParseTree::ParseExpression(text));
    ASSIGN_OR_RETURN(const auto properties, analyze(tree->GetExpression(), owner, context));
    if (type != nullptr) *type = properties.type;
    if (!properties.bindings.conversion_rules) independent_texts.insert(&text);

    const ConversionRules old_rules = rules;
    ASSIGN_OR_RETURN(const std::string new_text,
                     editor.FormatExpression(tree->GetExpression(), properties.bindings, rules));
    // A default keeps the effect of SchemaEditor::MarkCheckedLiterals.
    if constexpr (std::is_same_v<decltype(owner), const Column&>) {
      if (!owner.is_generated && !properties.bindings.conversion_rules)
        rules = std::max(rules, old_rules);
    }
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

}  // namespace

Status TypeEditor::SetTypes(const Definitions& definitions) {
  if (GetTable().IsPartition())
    return {StatusCode::kInvalidTableDefinition, "cannot alter an inherited column"};
  if (definitions.contains(GetTable().partition_column_index)) {
    return MakeError(StatusCode::kInvalidTableDefinition,
                     "cannot alter the partition key of relation \"{}\"", GetTable().name);
  }
  ASSIGN_OR_RETURN(const auto partition_ids,
                   LockPartitions(editor_, table_id_, TableLockMode::kAccessExclusive));
  // FinishStatement forgets the columns that the statement has dropped.
  std::map<ObjectId, Table> original_tables;
  original_tables[table_id_] = TableRewriter(*this).GetTableWithDroppedColumns();
  for (const ObjectId id : partition_ids)
    original_tables[id] = TableRewriter(editor_, id).GetTableWithDroppedColumns();
  if (!partition_ids.empty()) {
    if (editor_.HasOnlyKeyword())
      return {StatusCode::kInvalidTableDefinition,
              "this change must be applied to the partitions too"};
    // What the statement has dropped must not constrain the new types in the partitions.
    RETURN_IF_ERROR(editor_.FinishStatement());
  }
  ColumnChanges changes;
  RETURN_IF_ERROR(SetOwnTypes(definitions, original_tables[table_id_], changes));
  for (const ObjectId id : partition_ids)
    RETURN_IF_ERROR(TypeEditor(editor_, id).SetOwnTypes(definitions, original_tables[id], changes));
  for (const auto& [column_index, has_new_values] : changes) {
    RETURN_IF_ERROR(ConstraintEditor(*this).RevalidateForeignKeys(column_index, has_new_values));
    for (const ObjectId id : partition_ids) {
      RETURN_IF_ERROR(
          ConstraintEditor(editor_, id).RevalidateForeignKeys(column_index, has_new_values));
    }
  }
  return {};
}

Status TypeEditor::SetOwnTypes(const Definitions& definitions, const Table& original_table,
                               ColumnChanges& changes) {
  Table table = GetTable();
  std::vector<std::string> expressions(table.columns.size());
  TableRewriter rewriter(*this, &original_table);
  const Table old_table = rewriter.GetTableWithDroppedColumns();
  std::set<const std::string*> independent_texts;
  RETURN_IF_ERROR(RebindExpressions(editor_, table, independent_texts));
  std::vector<int> changed_column_indexes;
  bool needs_rewrite = false;
  for (const auto& [index, definition] : definitions) {
    Column& column = table.columns[index];
    ASSIGN_OR_RETURN(expressions[index], ChangeColumnType(editor_, old_table, column, *definition));
    RETURN_IF_ERROR(CheckDependentsAcceptType(editor_.GetCatalog(), table, index));
    if (!table.IsStored()) continue;
    const bool has_new_values = !expressions[index].empty();
    bool can_keep_rows = !has_new_values && !ChangesStreamKey(old_table, index, column.type);
    if (can_keep_rows && column.type.id == old_table.columns[index].type.id) continue;
    if (can_keep_rows) {
      ASSIGN_OR_RETURN(can_keep_rows, CanWidenInPlace(editor_, GetTable(), index));
    }
    needs_rewrite |= !can_keep_rows;
    changed_column_indexes.push_back(index);
    changes[index] |= has_new_values;
  }
  if (!changed_column_indexes.empty())
    RETURN_IF_ERROR(RebindExpressions(editor_, table, independent_texts));
  for (const int index : changed_column_indexes) {
    if (table.columns[index].identity == IdentityKind::kNone) continue;
    ASSIGN_OR_RETURN(const Sequence sequence, LockIdentitySequence(editor_, table_id_, index));
    RETURN_IF_ERROR(ChangeSequenceType(editor_, sequence, table.columns[index].type));
  }
  if (table.IsPartitioned()) {  // A later partition copies its columns, and has no short rows.
    for (const int index : changed_column_indexes) table.columns[index].missing_value_row.clear();
  }
  if (needs_rewrite) {
    return rewriter.Rewrite(std::move(table), std::move(expressions),
                            /*should_validate=*/true);
  }
  table.has_widened_columns |= !changed_column_indexes.empty();
  editor_.Put(std::move(table));
  return {};
}

}  // namespace tallydb::sql
