#pragma once

#include <vector>

#include "sql/ddl/schema_editor.h"

namespace tallydb::sql {

// Fails with 2BP01 if `relation`, which DROP INDEX names, implements a constraint.
Status CheckIndexHasNoConstraint(const Relation& relation);

Status DropNamedObjects(SchemaEditor& editor, const PgQuery__DropStmt& statement);

// Drops `targets`, which the caller has locked exclusively, and what belongs to them. Other objects
// that depend on them are dropped too if `should_cascade`, and cause 2BP01 otherwise.
Status DropObjects(SchemaEditor& editor, const std::vector<ObjectAddress>& targets,
                   bool should_cascade);

}  // namespace tallydb::sql
