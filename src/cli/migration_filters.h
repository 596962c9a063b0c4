#pragma once

#include "cli/migration_schema.h"

namespace tallydb::cli {

// Returns `expression`, which a server has printed, with each literal that has a backslash as
// E'...'. The result does not depend on standard_conforming_strings.
std::string EscapeStringLiterals(std::string_view expression);

// Returns the columns of `migrated` that its row filter reads. With `omits_collated`, a use below a
// COLLATE clause does not count.
std::vector<SideColumn> ListFilterColumns(const MigratedTable& migrated, bool omits_collated);

// Returns true only if no possible row of `table` satisfies both row filters. It knows AND, OR,
// NOT, IS NULL and the comparisons of an expression with constants, and treats different
// expressions as independent. `side` has the table, and orders the constants.
Result<bool> ProveFiltersDisjoint(MigrationSide& side, const SideTable& table,
                                  std::string_view first_filter, std::string_view second_filter);

}  // namespace tallydb::cli
