#pragma once

#include "sql/ddl/schema_editor.h"

namespace tallydb::sql {

// CREATE FUNCTION and CREATE PROCEDURE.
Status CreateRoutine(SchemaEditor& editor, const PgQuery__CreateFunctionStmt& statement);
// The forms of ALTER FUNCTION, ALTER PROCEDURE and ALTER ROUTINE that change options.
Status AlterRoutine(SchemaEditor& editor, const PgQuery__AlterFunctionStmt& statement);

// Creates a member of `extension`, which belongs to the first administrator.
Status CreateExtensionRoutine(SchemaEditor& editor, const Extension& extension,
                              const PgQuery__CreateFunctionStmt& statement);

Status CreateUserAggregate(SchemaEditor& editor, const PgQuery__DefineStmt& statement);

}  // namespace tallydb::sql
