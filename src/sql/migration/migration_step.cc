#include "sql/migration/migration_step.h"

#include <vector>

namespace tallydb::sql {

std::span<const MigrationStep> ListMigrationSteps() {
  static const std::vector<MigrationStep> kSteps = {
      // Steps that change definitions.

      // Steps that evaluate definitions.

  };
  return kSteps;
}

}  // namespace tallydb::sql
