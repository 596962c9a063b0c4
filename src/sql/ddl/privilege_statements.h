#pragma once

#include "sql/ddl/schema_editor.h"

namespace tallydb::sql {

// GRANT and REVOKE on an object, by its owner.
Status ChangePrivileges(SchemaEditor& editor, const PgQuery__GrantStmt& statement);
Status ChangeDefaultPrivileges(SchemaEditor& editor,
                               const PgQuery__AlterDefaultPrivilegesStmt& statement);

}  // namespace tallydb::sql
