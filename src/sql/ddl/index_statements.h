#pragma once

#include "sql/ddl/schema_editor.h"

namespace tallydb::sql {

Status CreateIndex(SchemaEditor& editor, const PgQuery__IndexStmt& statement);
Status RebuildIndexes(SchemaEditor& editor, const PgQuery__ReindexStmt& statement);
bool IsConcurrentRebuild(const PgQuery__ReindexStmt& statement);

// Builds a copy of a secondary index, and gives the index the keyspace of the copy.
// With `search_path`, the names of a binding are resolved as in a new index, and those schemas
// precede the ones that it has.
Status RebuildIndex(SchemaEditor& editor, ObjectId table_id, ObjectId index_id, bool is_concurrent,
                    std::optional<std::string_view> search_path = std::nullopt);

}  // namespace tallydb::sql
