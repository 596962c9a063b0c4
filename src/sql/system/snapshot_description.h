#pragma once

#include <absl/functional/function_ref.h>

#include "sql/executor/statement.h"

namespace tallydb::sql {

// Above READ COMMITTED, the system tables describe the snapshot, on which pg_dump relies. Returns
// its catalog, or null if they describe the newest one, to which a transaction's own DDL applies.
Result<std::shared_ptr<const Catalog>> FindSnapshotCatalog(const ExecutionEnvironment& environment);

// Returns describe(catalog) for the catalog that the system tables describe or, if that has no
// result, for the newest one.
Result<std::optional<std::string>> DescribeInSnapshot(
    const EvaluationContext& context,
    absl::FunctionRef<std::optional<std::string>(const Catalog&)> describe);

}  // namespace tallydb::sql
