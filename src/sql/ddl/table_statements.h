#pragma once

#include "sql/ddl/schema_editor.h"

namespace tallydb::sql {

Status CreateTable(SchemaEditor& editor, const PgQuery__CreateStmt& statement);
Status AlterTable(SchemaEditor& editor, const PgQuery__AlterTableStmt& statement);
// CreateTableForQuery and EmptyMaterializedView set the QueryTarget of the editor.
Status CreateTableForQuery(SchemaEditor& editor, const PgQuery__CreateTableAsStmt& statement);
Status EmptyMaterializedView(SchemaEditor& editor, const PgQuery__RefreshMatViewStmt& statement);

Status CreateCompositeType(SchemaEditor& editor, const PgQuery__CompositeTypeStmt& statement);
Status TruncateTables(SchemaEditor& editor, const PgQuery__TruncateStmt& statement);
Status RunTruncation(SchemaEditor& editor, const PgQuery__TruncateStmt& statement,
                     ObjectId subscription_id);
Status LockListedTables(SchemaEditor& editor, const PgQuery__LockStmt& statement);
// VACUUM and ANALYZE only check their arguments: compaction reclaims space, and the planner uses no
// statistics.
Status CheckVacuumTargets(SchemaEditor& editor, const PgQuery__VacuumStmt& statement);

}  // namespace tallydb::sql
