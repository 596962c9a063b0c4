#include "sql/session/catalog_migration.h"

#include "sql/migration/migration_step.h"
#include "sql/session/migration_session.h"

namespace tallydb::sql {
namespace {

Status MigrateObject(const MigrationStep& step, NodeState& node, const SettingValues& settings,
                     const std::stop_token& stop_token, ObjectId id) {
  for (bool is_complete = false; !is_complete;) {
    RETURN_IF_ERROR(
        RunMigrationTransaction(node, settings, stop_token, [&](SchemaEditor& editor) -> Status {
          RETURN_IF_ERROR(editor.LockObject(id, TableLockMode::kShareUpdateExclusive));
          const CatalogObject* object = editor.GetCatalog().FindObject(id);
          const bool needs_migration =
              object != nullptr && step.needs_migration(editor.GetCatalog(), *object);
          is_complete = !needs_migration || !step.is_repeated;
          return needs_migration ? step.migrate_object(editor, id) : Status();
        }));
  }
  return {};
}

// Continues after the failure of one object, and returns the first error.
Status RunStep(const MigrationStep& step, NodeState& node, const SettingValues& settings,
               const std::stop_token& stop_token) {
  ASSIGN_OR_RETURN(const auto catalog, node.ReadLatestCatalog());
  Status first_error;
  for (const auto& entry : catalog->GetObjects()) {
    if (!step.needs_migration(*catalog, *entry.second)) continue;
    Status status = MigrateObject(step, node, settings, stop_token, entry.first);
    if (status.IsOk()) continue;
    if (stop_token.stop_requested() || node.transaction_manager.GetRole() != NodeRole::kPrimary)
      return status;
    if (first_error.IsOk()) {
      first_error = MakeError(status.GetCode(), "cannot {} of \"{}\": {}", step.description,
                              GetObjectName(*entry.second), status.GetMessage());
    }
  }
  return first_error;
}

Status StoreCatalogFormat(SchemaEditor& editor, GroupFormat format) {
  RETURN_IF_ERROR(editor.LockObject(kDatabaseObjectId, TableLockMode::kShareUpdateExclusive));
  DatabaseDefinition database = editor.GetCatalog().GetDatabase();
  database.catalog_format = std::max(database.catalog_format, format);
  editor.Put(std::move(database));
  return {};
}

}  // namespace

Status MigrateCatalog(NodeState& node, const SettingValues& settings,
                      const std::stop_token& stop_token) {
  const GroupFormat group_format = node.transaction_manager.GetGroupFormat();
  ASSIGN_OR_RETURN(const auto catalog, node.ReadLatestCatalog());
  const GroupFormat catalog_format = catalog->GetDatabase().catalog_format;
  if (catalog_format >= group_format) return {};
  for (const MigrationStep& step : ListMigrationSteps()) {
    if (catalog_format < step.format && step.format <= group_format)
      RETURN_IF_ERROR(RunStep(step, node, settings, stop_token));
  }
  return RunMigrationTransaction(node, settings, stop_token, [&](SchemaEditor& editor) {
    return StoreCatalogFormat(editor, group_format);
  });
}

}  // namespace tallydb::sql
