#pragma once

#include <vector>

#include "sql/analyzer/scope.h"

namespace tallydb::sql {

// Returns the unique indexes of `target` that the conflict target of ON CONFLICT names, or all of
// them if `node` is null. Fails with 42P10 if none matches.
Result<std::vector<const Index*>> InferArbiters(Scope& scope, const Source& target,
                                                const PgQuery__InferClause* node);

}  // namespace tallydb::sql
