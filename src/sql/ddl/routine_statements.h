#pragma once

#include "sql/ddl/schema_editor.h"

namespace tallydb::sql {

// CREATE FUNCTION and CREATE PROCEDURE.
Status CreateRoutine(SchemaEditor& editor, const PgQuery__CreateFunctionStmt& statement);
// The forms of ALTER FUNCTION, ALTER PROCEDURE and ALTER ROUTINE that change options.
Status AlterRoutine(SchemaEditor& editor, const PgQuery__AlterFunctionStmt& statement);

}  // namespace tallydb::sql
