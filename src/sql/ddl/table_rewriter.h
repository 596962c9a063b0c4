#pragma once

#include <map>
#include <string>
#include <vector>

#include "sql/ddl/table_editor.h"

namespace tallydb::sql {

// Changes the column types of a table, or replaces its stored rows.
class TableRewriter final : public TableEditor {
 public:
  using TableEditor::TableEditor;
  explicit TableRewriter(const TableEditor& table) : TableEditor(table) {}

  // Changes the types together, in at most one rewrite: every USING expression reads the old row.
  Status SetTypes(const std::map<int, const PgQuery__ColumnDef*>& definitions_by_column);
  // Moves the rows to new keyspaces with the definition `table`. See RewriteTable for
  // `expressions`. Generated columns keep their values, and CHECK constraints are evaluated only if
  // `should_validate`: both can call functions, and the role need not own the table.
  Status Rewrite(Table table, std::vector<std::string> expressions = {},
                 bool should_validate = false);
  Status Truncate();

 private:
  // Returns the table with the columns that this statement has dropped, which USING can still read.
  Table GetTableWithDroppedColumns() const;
  Status AssignNewKeyspaces(Table& table);
};

}  // namespace tallydb::sql
