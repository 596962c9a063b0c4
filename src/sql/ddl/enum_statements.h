#pragma once

#include "sql/ddl/schema_editor.h"

namespace tallydb::sql {

Status CreateEnum(SchemaEditor& editor, const PgQuery__CreateEnumStmt& statement);
Status AlterEnum(SchemaEditor& editor, const PgQuery__AlterEnumStmt& statement);

}  // namespace tallydb::sql
