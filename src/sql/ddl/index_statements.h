#pragma once

#include "sql/ddl/schema_editor.h"

namespace tallydb::sql {

Status CreateIndex(SchemaEditor& editor, const PgQuery__IndexStmt& statement);
Status RebuildIndexes(SchemaEditor& editor, const PgQuery__ReindexStmt& statement);
bool IsConcurrentRebuild(const PgQuery__ReindexStmt& statement);

}  // namespace tallydb::sql
