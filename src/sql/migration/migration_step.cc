#include "sql/migration/migration_step.h"

#include <vector>

#include "sql/migration/character_arrays.h"
#include "sql/migration/definition_bindings.h"
#include "sql/migration/function_indexes.h"

namespace tallydb::sql {

std::span<const MigrationStep> ListMigrationSteps() {
  static const std::vector<MigrationStep> kSteps = {
      // Steps that change definitions.
      {"bind the names in the definitions", GroupFormat::kVersion4, LacksBindings,
       AddMissingBindings},
      {"widen the character arrays", GroupFormat::kVersion4, HasSingleCharacterArray,
       WidenCharacterArrays},

      // Steps that evaluate definitions.
      MakeIndexProposalStep(),
      MakeEmptyIndexProposalStep(),
      MakeIndexVerificationStep(),
      MakeFinalIndexBindingStep(),

  };
  return kSteps;
}

}  // namespace tallydb::sql
