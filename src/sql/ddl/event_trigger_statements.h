#pragma once

#include "sql/ddl/schema_editor.h"

namespace tallydb::sql {

Status CreateEventTrigger(SchemaEditor& editor, const PgQuery__CreateEventTrigStmt& statement);
Status AlterEventTrigger(SchemaEditor& editor, const PgQuery__AlterEventTrigStmt& statement);

// False for the commands on roles, the database and event triggers, and for those that are not DDL.
bool FiresEventTriggers(std::string_view command_tag);

}  // namespace tallydb::sql
