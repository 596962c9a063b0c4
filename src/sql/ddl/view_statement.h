#pragma once

#include "sql/ddl/schema_editor.h"

namespace tallydb::sql {

Status CreateView(SchemaEditor& editor, const PgQuery__ViewStmt& statement);

}  // namespace tallydb::sql
