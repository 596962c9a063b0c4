#pragma once

#include "sql/executor/statement.h"

namespace tallydb::sql {

// Above READ COMMITTED, the system tables describe the snapshot, on which pg_dump relies. Returns
// its catalog, or null if they describe the newest one, to which a transaction's own DDL applies.
Result<std::shared_ptr<const Catalog>> FindSnapshotCatalog(const ExecutionEnvironment& environment);

}  // namespace tallydb::sql
