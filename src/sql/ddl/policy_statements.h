#pragma once

#include "sql/ddl/schema_editor.h"

namespace tallydb::sql {

Status CreatePolicy(SchemaEditor& editor, const PgQuery__CreatePolicyStmt& statement);
Status AlterPolicy(SchemaEditor& editor, const PgQuery__AlterPolicyStmt& statement);

// `action` is ENABLE, DISABLE, FORCE or NO FORCE ROW LEVEL SECURITY.
void SetRowSecurity(SchemaEditor& editor, Table table, PgQuery__AlterTableType action);

Status CheckPolicyNameIsUnused(const Table& table, std::string_view name);

// A condition with a subquery is stored with the names of its columns. Fails with 0A000 if one of
// them could resolve differently after the change of `old_table` to `table`.
Status CheckPolicyNamesAreUnchanged(const Catalog& catalog, const Table& old_table,
                                    const Table& table);

}  // namespace tallydb::sql
