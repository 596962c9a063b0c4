#pragma once

#include <string_view>

#include "base/interrupt_scope.h"
#include "sql/ddl/schema_editor.h"

namespace tallydb::sql {

// Changes the definition of one table, which the caller has locked. Each method leaves the new
// definition in the transaction's catalog. Each subclass has one further job, and can be
// constructed from any other editor of the table.
class TableEditor {
 public:
  // `is_new` is true during CREATE TABLE, when the table has no rows.
  TableEditor(SchemaEditor& editor, ObjectId table_id, bool is_new = false)
      : editor_(editor), table_id_(table_id), is_new_(is_new) {}

  const Table& GetTable() const { return *editor_.GetCatalog().FindTable(table_id_); }

  // The arguments are those of an ObjectAddress. Only DropObjects, which finds what depends on the
  // part, calls RemovePart.
  Status RemovePart(ObjectPart part, uint32_t part_id);
  Status RenamePart(ObjectPart part, uint32_t part_id, std::string_view new_name);
  Status ChangeStorageParameters(ParseNodeList options, bool is_reset);

 protected:
  // Call before each column or constraint, without a reference to a definition of a new table.
  // Each stores a copy of the whole definition.
  Status BeginElement() {
    TransactionCatalog& catalog = *editor_.GetEnvironment().catalog;
    if (is_new_ && catalog.GetCommitted()->FindObject(table_id_) == nullptr)
      catalog.ReleaseStaleDefinitions(table_id_);
    return CheckScopedInterrupts();
  }
  Status CheckConstraintNameIsUnused(std::string_view name) const;

  SchemaEditor& editor_;
  const ObjectId table_id_;
  const bool is_new_;
};

}  // namespace tallydb::sql
