#pragma once

#include <span>
#include <string_view>

#include "sql/ddl/schema_editor.h"

namespace tallydb::sql {

// One conversion of the catalog objects that earlier releases have stored. README.md has the rules.
struct MigrationStep {
  std::string_view description;  // Completes "cannot ... of <object>" in an error message.
  // The step runs once the group has this format, until the catalog has it too.
  GroupFormat format;
  // Must not lock or read rows. It is called again after the object has been locked.
  bool (*needs_migration)(const Catalog& catalog, const CatalogObject& object);
  // Runs as one DDL statement of a superuser, in its own transaction, which holds
  // kShareUpdateExclusive on object `id`. The caller finishes the statement and commits.
  Status (*migrate_object)(SchemaEditor& editor, ObjectId id);
  // `migrate_object` runs again, in a new transaction, until `needs_migration` is false.
  bool is_repeated = false;
};

// In the order of execution.
std::span<const MigrationStep> ListMigrationSteps();

}  // namespace tallydb::sql
