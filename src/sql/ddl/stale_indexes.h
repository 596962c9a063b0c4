#pragma once

// A writer finds the old entry of a row by computing it again, so an index is rebuilt after a
// statement that changes what its functions compute or call.

#include "sql/ddl/schema_editor.h"

namespace tallydb::sql {

struct StaleIndex {
  ObjectId table_id = kNoObjectId;
  ObjectId index_id = kNoObjectId;
  std::vector<IndexSchema> search_schemas;
  bool has_replaced_routine = false;  // Otherwise only a call is redirected.
  bool has_removed_name = false;      // A later statement can restore the former callee.
};

// Call after the last change of a statement.
Result<std::vector<StaleIndex>> ListStaleIndexes(SchemaEditor& editor);

// If a redirected call cannot be resolved, as between DROP FUNCTION and CREATE FUNCTION, sets
// Index::needs_rebuild instead of failing.
Status RebuildStaleIndex(SchemaEditor& editor, const StaleIndex& index);

}  // namespace tallydb::sql
