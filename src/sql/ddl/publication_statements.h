#pragma once

#include "sql/ddl/schema_editor.h"

namespace tallydb::sql {

Status CreatePublication(SchemaEditor& editor, const PgQuery__CreatePublicationStmt& statement);
Status AlterPublication(SchemaEditor& editor, const PgQuery__AlterPublicationStmt& statement);
Status ReservePublicationName(SchemaEditor& editor, std::string_view name);

// Call at the end of a DDL statement. Removes dropped tables and schemas from the publications, and
// renames the columns of row filters. Fails if a column that a publication names has changed.
Status UpdatePublicationMembers(SchemaEditor& editor);

}  // namespace tallydb::sql
