#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "sql/ddl/table_editor.h"

namespace tallydb::sql {

// Adds and changes the columns of a table, except their types.
class ColumnEditor final : public TableEditor {
 public:
  using TableEditor::TableEditor;
  explicit ColumnEditor(const TableEditor& table) : TableEditor(table) {}

  // Does not add the CHECK, key and foreign key constraints of the column; see AddConstraints.
  Status AddColumn(const PgQuery__ColumnDef& definition);
  Status AddQueryColumns(const std::vector<Column>& columns);  // To a new table.
  Status RenameColumn(int column_index, std::string_view new_name);
  Status SetNotNull(int column_index, bool is_not_null);
  Status SetDefault(int column_index, const ParseNode* expression);  // Null drops the default.
  Status AddIdentity(int column_index, const PgQuery__Constraint& constraint);
  Status ChangeIdentity(int column_index, ParseNodeList options);
  Status DropIdentity(int column_index, bool is_missing_ok);
  // Completes a generated column, whose expression can read columns that are defined after it.
  Status SetGeneration(std::string_view column_name, const ParseNode& expression);
  Status DropGeneration(int column_index, bool is_missing_ok);

 private:
  Status CheckIsNotIdentity(int column_index) const;
};

bool DeclaresCCollation(const PgQuery__ColumnDef& definition);
Result<Type> ResolveColumnType(const SchemaEditor& editor, const PgQuery__ColumnDef& definition);
Status CheckCanAddColumn(const Table& table, std::string_view name);
// Call when a column of an existing table gets `type`.
Status CheckNewColumnType(const Catalog& catalog, const Table& table, const Type& type);
Result<Sequence> LockIdentitySequence(SchemaEditor& editor, ObjectId table_id, int column_index);

// Replaces each stored expression of `table`. Returns whether one has changed.
bool TransformExpressions(Table& table,
                          absl::FunctionRef<std::string(const std::string&)> transform);

// Accepts the names of the only collation, which compares bytes.
Status CheckCollation(ParseNodeList name);

// Fails unless an index can order values of `type`.
Status CheckKeyType(const Type& type);

}  // namespace tallydb::sql
