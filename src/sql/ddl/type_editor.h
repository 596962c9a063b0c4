#pragma once

#include <map>

#include "sql/ddl/table_editor.h"

namespace tallydb::sql {

// Changes the column types of a table.
class TypeEditor final : public TableEditor {
 public:
  using Definitions = std::map<int, const PgQuery__ColumnDef*>;  // By column index.

  using TableEditor::TableEditor;
  explicit TypeEditor(const TableEditor& table) : TableEditor(table) {}

  // Changes the types together, in at most one rewrite of the table or of each partition: every
  // USING expression reads the old row.
  Status SetTypes(const Definitions& definitions);

 private:
  // By column index, for each column with another representation: whether its values can differ.
  using ColumnChanges = std::map<int, bool>;

  // Ignores the partitions and the foreign keys, and adds to `changes`. USING can read the columns
  // of `original_table`.
  Status SetOwnTypes(const Definitions& definitions, const Table& original_table,
                     ColumnChanges& changes);
};

}  // namespace tallydb::sql
