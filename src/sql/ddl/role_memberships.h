#pragma once

// GRANT and REVOKE of roles, with the rules of PostgreSQL 16.

#include "sql/ddl/schema_editor.h"

namespace tallydb::sql {

// Whoever changes memberships or drops a role calls this first, so that concurrent grants cannot
// form a cycle or outlive the ADMIN OPTION that has permitted them. Fails without waiting for a
// role that can do neither.
Status LockMemberships(SchemaEditor& editor);

// Returns the role in whose name the current role grants and revokes `role`.
Result<ObjectId> SelectGrantor(const SchemaEditor& editor, const Role& role);

// Requires LockMemberships, and kShareUpdateExclusive on `member_id`.
Status GrantMembership(SchemaEditor& editor, ObjectId member_id, const RoleMembership& membership);

// Removes each membership in `role_id`. Fails if that role has granted one that would remain.
Status RemoveRoleFromMemberships(SchemaEditor& editor, ObjectId role_id);

Status ChangeMemberships(SchemaEditor& editor, const PgQuery__GrantRoleStmt& statement);

}  // namespace tallydb::sql
