#pragma once

// The query of a view resolves against the columns that its tables had at its creation
// (ViewSource). These functions rewrite it so that it has the same meaning with the current
// columns.

#include <string>

#include "sql/catalog/catalog.h"

namespace tallydb::sql {

// Returns the query of `view`, with distinct names for the columns of its only table if column
// aliases have made two equal.
std::string RenameDuplicateColumns(const Catalog& catalog, const Table& view);

// Returns the query of `view`, with a column list for each star that would select an added column.
Result<std::string> ExpandStarsOfWidenedTables(const Catalog& catalog, const Table& view);

// Gives each changed table in `query` column aliases, which restore the old names and keep the
// added columns from being selected by name. Unless `are_stars_expanded`, replaces a table that has
// gained or lost columns with a subquery, with which a restored view is not updatable.
std::string RestoreSourceColumns(const Catalog& catalog, const Table& view, std::string query,
                                 bool are_stars_expanded);

// Returns the result of pg_get_viewdef, which has all of these rewrites.
std::string FormatViewQuery(const Catalog& catalog, const Table& view);

}  // namespace tallydb::sql
