#pragma once

#include "sql/ddl/schema_editor.h"

namespace tallydb::sql {

// COMMENT ON TABLE, COLUMN, INDEX or SEQUENCE.
Status SetComment(SchemaEditor& editor, const PgQuery__CommentStmt& statement);

}  // namespace tallydb::sql
