#include "sql/migration/group_conversion.h"

#include "sql/ddl/schema_editor.h"

namespace tallydb::sql {

Status StoreVersion1Origin(SchemaEditor& editor) {
  // An earlier attempt can have raised the format since the caller read it.
  const GroupFormat format = editor.GetGroupFormat();
  if (format >= kMinimumGroupFormat) return {};
  const bool has_version1_origin = format == GroupFormat::kVersion1;
  if (!has_version1_origin && !editor.GetCatalog().GetDatabase().has_version1_origin) return {};
  // The commit of a prepared transaction that holds this lock would overwrite the field.
  RETURN_IF_ERROR(editor.LockObject(kDatabaseObjectId, TableLockMode::kShareUpdateExclusive));
  DatabaseDefinition database = editor.GetCatalog().GetDatabase();
  database.has_version1_origin = has_version1_origin;
  editor.Put(std::move(database));
  return {};
}

Status MakeUnconvertedGroupError(GroupFormat format) {
  return MakeError(StatusCode::kCannotConnectNow,
                   "the replica group has format version {}, and waits for a primary of this "
                   "release to convert it: stop every node of an earlier release, and start it "
                   "with this one",
                   ToInteger(format));
}

Status MakeBlockedConversionError() {
  return {StatusCode::kObjectNotInPrerequisiteState,
          "the replica group accepts no write before its conversion, which waits for a prepared "
          "transaction that changes the schema \"public\" or the database: decide it (see "
          "pg_prepared_xacts)"};
}

}  // namespace tallydb::sql
