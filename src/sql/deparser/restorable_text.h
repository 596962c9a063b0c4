#pragma once

// Rewrites bound text (bound_text.h) so that it keeps its meaning in a restored dump.

#include <string>

#include "sql/catalog/catalog.h"

namespace tallydb::sql {

// Casts the arguments of each overloaded routine in `text`, an expression or a query, to the types
// of its parameters.
std::string CastOverloadedArguments(const Catalog& catalog, std::string text, bool is_query);

// Gives the outputs of `query`, which is that of `view`, the current names of the view's columns.
std::string ApplyViewColumnNames(const Catalog& catalog, const Table& view, std::string query);

}  // namespace tallydb::sql
