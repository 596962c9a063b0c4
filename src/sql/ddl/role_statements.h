#pragma once

#include "sql/ddl/schema_editor.h"

namespace tallydb::sql {

// Only a superuser manages roles and memberships, but every role can change its own password.
Status CreateRole(SchemaEditor& editor, const PgQuery__CreateRoleStmt& statement);
Status AlterRole(SchemaEditor& editor, const PgQuery__AlterRoleStmt& statement);
Status DropRoles(SchemaEditor& editor, const PgQuery__DropRoleStmt& statement);

// ALTER ROLE ... SET and ALTER DATABASE ... SET, with their RESET forms.
Status ChangeRoleSetting(SchemaEditor& editor, const PgQuery__AlterRoleSetStmt& statement);
Status ChangeDatabaseSetting(SchemaEditor& editor, const PgQuery__AlterDatabaseSetStmt& statement);

}  // namespace tallydb::sql
