#pragma once

#include "sql/ddl/schema_editor.h"

namespace tallydb::sql {

Status CreateIndex(SchemaEditor& editor, const PgQuery__IndexStmt& statement);
Status DropIndexes(SchemaEditor& editor, const PgQuery__DropStmt& statement);

}  // namespace tallydb::sql
