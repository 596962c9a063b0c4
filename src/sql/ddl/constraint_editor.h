#pragma once

#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "sql/ddl/table_editor.h"

namespace tallydb::sql {

// Adds, drops and validates the CHECK, key and foreign key constraints of a table.
class ConstraintEditor final : public TableEditor {
 public:
  using TableEditor::TableEditor;
  explicit ConstraintEditor(const TableEditor& table) : TableEditor(table) {}

  // kDependent selects the checks and foreign keys, and kIndependent all others.
  enum class ConstraintFilter : uint8_t { kAll, kIndependent, kDependent };
  // Adds the constraints among `elements`, which are ColumnDef and Constraint nodes.
  Status AddConstraints(ParseNodeList elements, ConstraintFilter filter = ConstraintFilter::kAll);
  Status StoreCheck(CheckConstraint check);  // Assigns its identifier.
  Status AddPrimaryKey(Index index);
  Status DropConstraint(std::string_view name, bool is_missing_ok, bool should_cascade);
  Status ValidateConstraint(std::string_view name);
  // ALTER CONSTRAINT: sets whether a foreign key is deferred.
  Status ChangeDeferral(const PgQuery__Constraint& constraint);
  Status RevalidateReferencingKeys();
  // Checks the foreign keys, in both directions, that include the column: their types and, if
  // `has_new_values`, their rows.
  Status RevalidateForeignKeys(int column_index, bool has_new_values);

 private:
  Status AddCheck(const PgQuery__Constraint& constraint);
  Status AdoptIndex(const PgQuery__Constraint& constraint);  // UNIQUE USING INDEX.
  // `column_name` is empty for a table constraint.
  // `index` has its deferral fields set.
  Status AddKey(const PgQuery__Constraint& constraint, std::string_view column_name, Index index);
  // `key` has its deferral fields set.
  Status AddForeignKey(const PgQuery__Constraint& constraint, std::string_view column_name,
                       ForeignKey key);
  Status AdoptPrimaryKey(const Index& index);
  // Returns `given_name` if it is not empty, and otherwise generates one.
  Result<std::string> ChooseConstraintName(std::string_view given_name,
                                           const std::vector<int>& column_indexes,
                                           std::string_view label) const;
  Status LockAndValidateKeys(bool reads_rows,
                             absl::FunctionRef<std::vector<ReferencingKey>()> list_keys);

  std::set<ObjectId> named_key_ids_;  // The new key constraints whose names are not generated.
};

}  // namespace tallydb::sql
