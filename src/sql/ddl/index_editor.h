#pragma once

#include <string_view>

#include "sql/ddl/table_editor.h"

namespace tallydb::sql {

// Ends the name of the copy that REINDEX builds.
inline constexpr std::string_view kRebuiltIndexLabel = "ccnew";

// Adds, builds and renames the indexes of a table.
class IndexEditor final : public TableEditor {
 public:
  using TableEditor::TableEditor;
  explicit IndexEditor(const TableEditor& table) : TableEditor(table) {}

  // Completes `index` (identifier, keyspace and, if it has none, name) and returns its identifier.
  // Writes its entries if index.is_valid.
  Result<ObjectId> AddIndex(Index index, std::string_view name_label);
  // Checks the columns, reserves the name and allocates the identifier and the keyspace.
  Status CompleteIndex(Index& index, std::string_view column_names, std::string_view name_label);
  Status RenameIndex(ObjectId index_id, std::string_view new_name);
  void MarkIndexValid(ObjectId index_id);
};

}  // namespace tallydb::sql
