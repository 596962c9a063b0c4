#pragma once

// A writer finds the old entry of a row by computing it again, so an index is rebuilt after a
// statement that replaces a function that it can call. Creating, dropping or renaming a function
// rebuilds nothing, because the resulting state is often only a step of a migration.

#include "sql/ddl/schema_editor.h"

namespace tallydb::sql {

struct StaleIndex {
  ObjectId table_id = kNoObjectId;
  ObjectId index_id = kNoObjectId;
  std::vector<IndexSchema> search_schemas;
  // The path of the session, if it may replace `search_schemas` when they cannot resolve a name.
  std::vector<IndexSchema> fallback_schemas;
  bool calls_replaced_routine = false;  // With `search_schemas`.
  bool has_ambiguous_call = false;      // An additional schema of the session can redirect a call.
};

// Call after the last change of a statement.
Result<std::vector<StaleIndex>> ListStaleIndexes(SchemaEditor& editor);

Status RebuildStaleIndex(SchemaEditor& editor, const StaleIndex& index);

}  // namespace tallydb::sql
