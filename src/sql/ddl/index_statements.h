#pragma once

#include "sql/ddl/schema_editor.h"

namespace tallydb::sql {

Status CreateIndex(SchemaEditor& editor, const PgQuery__IndexStmt& statement);
Status RebuildIndexes(SchemaEditor& editor, const PgQuery__ReindexStmt& statement);
bool IsConcurrentRebuild(const PgQuery__ReindexStmt& statement);

// Call after a change of what the function `routine_id` computes. A writer finds the old entry of a
// row by computing it again, so this rebuilds each index that can call the function.
Status RebuildIndexesOfRoutine(SchemaEditor& editor, ObjectId routine_id);

}  // namespace tallydb::sql
