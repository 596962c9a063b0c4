#pragma once

#include <set>

#include "sql/catalog/catalog.h"

namespace tallydb::sql {

struct BodyReferences {
  static constexpr int kAnyPosition = -1;

  std::set<NameReference> references;  // Without search_path and definer_id.
  // An unqualified relation with one of these names can be a WITH query.
  std::set<std::string> common_table_names;
  // The function name and the 0-based position of each argument that is a literal without a type.
  // The position of a named argument is kAnyPosition.
  std::set<std::pair<std::string, int>> untyped_arguments;
  bool catches_errors = false;
};

// Returns `call` with the search_path and the definer_id that apply in the body of `routine`.
NameReference MakeBodyContext(const Routine& routine, NameReference call);

// Returns the names in the parsed body of `routine`. If the body cannot be compiled in `catalog`,
// returns those up to the one that causes the error.
Result<BodyReferences> ListBodyReferences(const Catalog& catalog, const Routine& routine);

// The same for the stored text of a query.
Result<BodyReferences> ListQueryReferences(const std::string& query);

}  // namespace tallydb::sql
