#pragma once

#include "sql/ddl/schema_editor.h"

namespace tallydb::sql {

Status CreateDomain(SchemaEditor& editor, const PgQuery__CreateDomainStmt& statement);
Status AlterDomain(SchemaEditor& editor, const PgQuery__AlterDomainStmt& statement);

}  // namespace tallydb::sql
