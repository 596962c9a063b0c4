#pragma once

// A foreign key must not connect a row that moves with one that stays.

#include "cli/migration_schema.h"

namespace tallydb::cli {

// Fails if a row that stays on the source references one that moves, or if one that moves would
// lack its parent on the target. `target` is `source` if the schema will be copied. With
// `has_rows`, the target already has the migrated rows.
Status CheckForeignKeys(const SideSchema& source, const SideSchema& target, bool has_rows);
// Returns the statements that delete the migrated rows as their owners, and fail if one remains or
// another row references one.
Result<std::string> FormatRowRemoval(const SideSchema& schema);

}  // namespace tallydb::cli
