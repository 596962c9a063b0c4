#pragma once

// The statements that apply to every kind of object, and schemas.

#include "sql/ddl/schema_editor.h"

namespace tallydb::sql {

Status RenameObject(SchemaEditor& editor, const PgQuery__RenameStmt& statement);
Status SetObjectSchema(SchemaEditor& editor, const PgQuery__AlterObjectSchemaStmt& statement);
Status SetObjectOwner(SchemaEditor& editor, const PgQuery__AlterOwnerStmt& statement);
Status SetComment(SchemaEditor& editor, const PgQuery__CommentStmt& statement);

// Returns the kind of object that follows the word ALTER.
PgQuery__ObjectType GetAlteredObjectType(const PgQuery__RenameStmt& statement);

// The caller has locked the object `id`.
Status ChangeOwner(SchemaEditor& editor, ObjectId id, const PgQuery__RoleSpec& new_owner);

Status CreateSchema(SchemaEditor& editor, const PgQuery__CreateSchemaStmt& statement);

// Also moves the grants of the old owner. Checks no privilege.
void SetOwner(SchemaEditor& editor, ObjectId id, ObjectId owner_id);

}  // namespace tallydb::sql
