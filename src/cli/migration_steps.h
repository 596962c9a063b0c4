#pragma once

// The steps of `tallydb migrate`. Each can be repeated after an interruption.

#include "cli/migration_side.h"

namespace tallydb::cli {

struct MigrationStartOptions {
  std::vector<std::string> table_clauses;
  bool has_schema = false;
  bool accepts_byte_order = false;
  int job_count = 8;
};

// Returns once `target` has every row and follows `source`.
Status StartMigration(MigrationSide& source, MigrationSide& target,
                      const MigrationStartOptions& options);
// Prints one line. Fails if the subscription is disabled.
Status PrintProgress(MigrationSide& subscriber);
// Fails unless `subscriber` is subscribed to every table of `migrated`, and has copied it.
Status CheckTablesAreCopied(MigrationSide& subscriber, const MigratedTables& migrated);
// Fails with kDataCorrupted if the migrated rows differ.
Status CompareSides(MigrationSide& publisher, MigrationSide& subscriber, int job_count,
                    Duration timeout);
// `timeout` limits the waits for the target and for the writers, during which writes are allowed.
Status CutOver(MigrationSide& source, MigrationSide& target, Duration timeout);
Status FinishMigration(MigrationSide& publisher, MigrationSide& subscriber);

}  // namespace tallydb::cli
