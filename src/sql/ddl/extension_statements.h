#pragma once

#include "sql/ddl/schema_editor.h"

namespace tallydb::sql {

Status CreateExtension(SchemaEditor& editor, const PgQuery__CreateExtensionStmt& statement);

}  // namespace tallydb::sql
