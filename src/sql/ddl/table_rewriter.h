#pragma once

#include <string>
#include <vector>

#include "sql/ddl/table_editor.h"

namespace tallydb::sql {

// Replaces the stored rows of a table.
class TableRewriter final : public TableEditor {
 public:
  using TableEditor::TableEditor;
  // `original_table` is the definition before the statement, if that has called FinishStatement.
  explicit TableRewriter(const TableEditor& table, const Table* original_table = nullptr)
      : TableEditor(table), original_table_(original_table) {}

  // Moves the rows to new keyspaces with the definition `table`. See RewriteTable for
  // `expressions`. Generated columns keep their values, and CHECK constraints are evaluated only if
  // `should_validate`: both can call functions, and the role need not own the table.
  Status Rewrite(Table table, std::vector<std::string> expressions = {},
                 bool should_validate = false);
  Status Truncate();
  // For a change of the primary key that needs no rewrite. Returns true if the group format
  // requires one, or if the table is small: its lookups then keep their single read.
  Result<bool> ShouldRewriteForNewKey() const;
  // Returns the table with the columns that this statement has dropped, which USING can still read.
  Table GetTableWithDroppedColumns() const;

 private:
  Status AssignNewKeyspaces(Table& table);

  const Table* const original_table_ = nullptr;
};

}  // namespace tallydb::sql
