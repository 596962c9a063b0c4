#pragma once

#include "sql/ddl/schema_editor.h"

namespace tallydb::sql {

// Only a superuser manages roles and memberships, but every role can change its own password.
Status CreateRole(SchemaEditor& editor, const PgQuery__CreateRoleStmt& statement);
Status AlterRole(SchemaEditor& editor, const PgQuery__AlterRoleStmt& statement);
Status DropRoles(SchemaEditor& editor, const PgQuery__DropRoleStmt& statement);
Status ChangeMemberships(SchemaEditor& editor, const PgQuery__GrantRoleStmt& statement);

}  // namespace tallydb::sql
