#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/catalog.h"

namespace tallydb::sql {

// Splits `text` at `separator`. Removes the quotes of quoted identifiers and folds the case of the
// others. Returns nullopt if the syntax is invalid.
std::optional<std::vector<std::string>> SplitIdentifiers(std::string_view text, char separator);

// `setting` is a valid value of search_path.
SearchPath ResolveSearchPath(const Catalog& catalog, std::string_view setting, ObjectId role_id,
                             ObjectId temporary_schema_id = kNoObjectId);

// Computes schema_ids from listed_schema_ids, user_schema_id and denied_schema_ids.
void SelectUsableSchemas(SearchPath& path);

}  // namespace tallydb::sql
