#pragma once

// Decides whether two records belong to one migration.

#include "cli/migration_side.h"

namespace tallydb::cli {

std::string GenerateMigrationId();
// Whether both sides have a record of the same migration.
bool AreSidesPaired(const MigrationSide& source, const MigrationSide& target);
// Marks a side that has been restored to before a cutover. A physical restore of PostgreSQL keeps
// the database id. Requires the locks of both sides.
void DetectRestoredSide(MigrationSide& source, MigrationSide& target);
// Fails unless the sides are paired, and are the databases that the records name.
Status CheckSidesArePaired(MigrationSide& source, MigrationSide& target);
// Whether a side has only the state that release 0.4.0 stored.
bool IsLegacyMigration(const MigrationSide& source, const MigrationSide& target);
// Gives such a migration its records and the current fence. Does nothing for any other.
Status AdoptLegacyMigration(MigrationSide& source, MigrationSide& target);

}  // namespace tallydb::cli
