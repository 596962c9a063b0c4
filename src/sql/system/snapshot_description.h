#pragma once

#include <absl/functional/function_ref.h>

#include "sql/executor/statement.h"

namespace tallydb::sql {

using CatalogDescriber = absl::FunctionRef<std::optional<std::string>(const Catalog&)>;

// Returns describe(catalog). For a result that depends on the search path, whose "$user" and usable
// schemas depend on the role.
std::optional<std::string> EvaluateWithSearchPath(const EvaluationContext& context,
                                                  const Catalog& catalog,
                                                  CatalogDescriber describe);

// Returns EvaluateWithSearchPath for the catalog that the system tables describe or, if that has no
// result, for the newest one.
Result<std::optional<std::string>> DescribeInSnapshot(const EvaluationContext& context,
                                                      CatalogDescriber describe);

}  // namespace tallydb::sql
