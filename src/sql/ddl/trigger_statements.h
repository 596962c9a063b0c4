#pragma once

#include "sql/ddl/schema_editor.h"

namespace tallydb::sql {

Status CreateTrigger(SchemaEditor& editor, const PgQuery__CreateTrigStmt& statement);

// True for the ENABLE TRIGGER and DISABLE TRIGGER forms of ALTER TABLE.
bool IsTriggerModeCommand(const PgQuery__AlterTableCmd& command);
// Requires the lock of the table.
Status SetTriggerMode(SchemaEditor& editor, Table table, const PgQuery__AlterTableCmd& command);

}  // namespace tallydb::sql
