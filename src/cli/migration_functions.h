#pragma once

#include "cli/migration_schema.h"

namespace tallydb::cli {

// PostgreSQL applies changes with an empty search_path. Fails if a check, a domain, an index or a
// generated column of the migrated tables calls a function that needs another path.
Status CheckApplierExpressions(const SideSchema& schema);

}  // namespace tallydb::cli
