#pragma once

#include "sql/ddl/table_editor.h"

namespace tallydb::sql {

// Gives a table parts of the definition of another one.
class TableCopier final : public TableEditor {
 public:
  using TableEditor::TableEditor;
  explicit TableCopier(const TableEditor& table) : TableEditor(table) {}

  // LIKE: appends the columns of the locked `source`, with the parts that `options` includes.
  // CopyIndexes follows once the new table has its own constraints.
  Status CopyDefinition(const Table& source, uint32_t options);
  Status CopyIndexes(const Table& source, uint32_t options);
  // Adds `index`, a copy of one of `source`, with a generated name.
  Status AddIndexCopy(const Table& source, Index index);

 private:
  Status CopyColumn(const Table& source, int column_index, uint32_t options);
};

}  // namespace tallydb::sql
