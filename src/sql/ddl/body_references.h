#pragma once

#include <set>

#include "sql/catalog/catalog.h"

namespace tallydb::sql {

struct BodyReferences {
  std::set<NameReference> references;  // Without search_path and definer_id.
  // An unqualified relation with one of these names can be a WITH query.
  std::set<std::string> common_table_names;
  bool catches_errors = false;
};

// Returns the names in the parsed body of `routine`. If the body cannot be compiled in `catalog`,
// returns those up to the one that causes the error.
Result<BodyReferences> ListBodyReferences(const Catalog& catalog, const Routine& routine);

// The same for the stored text of a query.
Result<BodyReferences> ListQueryReferences(const std::string& query);

}  // namespace tallydb::sql
