#pragma once

#include <absl/functional/function_ref.h>

#include "sql/executor/statement.h"

namespace tallydb::sql {

// Returns describe(catalog) for the catalog that the system tables describe or, if that has no
// result, for the newest one.
Result<std::optional<std::string>> DescribeInSnapshot(
    const EvaluationContext& context,
    absl::FunctionRef<std::optional<std::string>(const Catalog&)> describe);

}  // namespace tallydb::sql
