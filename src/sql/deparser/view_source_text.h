#pragma once

#include <string>

#include "sql/catalog/catalog.h"

namespace tallydb::sql {

// Returns the result of pg_get_viewdef. The stored query resolves against the columns that its
// tables had at its creation (ViewSource); the result has the same meaning with the current
// columns.
std::string FormatViewQuery(const Catalog& catalog, const Table& view);

}  // namespace tallydb::sql
