#pragma once

// The steps of `tallydb migrate`. Each can be repeated after an interruption.

#include "cli/migration_schema.h"

namespace tallydb::cli {

struct MigrationStartOptions {
  std::vector<std::string> table_clauses;
  bool has_schema = false;
  bool accepts_byte_order = false;
  bool assumes_disjoint_filters = false;
  int job_count = 8;
};

// Returns once `target` has every row and follows `source`.
Status StartMigration(MigrationSide& source, MigrationSide& target,
                      const MigrationStartOptions& options);
// Prints one line. Fails if the subscription is disabled.
Status PrintProgress(MigrationSide& subscriber);
// Fails unless `subscriber` has copied every migrated table of `published`. Then undoes what only
// the copy has needed.
Status CompleteCopy(const SideSchema& published, MigrationSide& subscriber);
Status RestoreDeferredChecks(MigrationSide& subscriber);

// Fails with kDataCorrupted if the migrated rows differ.
Status CompareSides(MigrationSide& publisher, MigrationSide& subscriber, int job_count,
                    Duration timeout);
// Fails with kDataCorrupted unless `publisher` has exactly the rows that the cleanup would delete
// from `follower`: a further row can be a deletion that it has lost. Fails with
// kObjectNotInPrerequisiteState if it lacks a table. Needs no subscription.
Status VerifyFollowerRows(MigrationSide& publisher, MigrationSide& follower, int job_count,
                          Duration timeout);
// Compares the tables whose versions are not the recorded ones, and records them. With `is_fenced`,
// neither side changes, and those that can diverge without DDL are compared too.
Status CompareChangedTables(const SideSchema& published, const SideSchema& subscribed,
                            bool is_fenced, Duration timeout);

struct CutoverOptions {
  // Limits each wait. Writes are allowed during those for the target's lag and the writers.
  Duration timeout;
  bool assumes_disjoint_filters = false;
};

Status CutOver(MigrationSide& source, MigrationSide& target, const CutoverOptions& options);
// Lifts the fence of `side` if a cutover has stopped it and has not committed.
Status CancelCutover(MigrationSide& side);
// Cancels what it can of a cutover that has failed with `status`, and adds the state of `source`.
Status HandleCutoverFailure(MigrationSide& source, const Status& status);

// For VerifyFollowerRows.
struct FinishOptions {
  int job_count = 8;
  Duration timeout;
  bool skips_comparison = false;
};

// If `side` is the old side of a finished migration, makes its cleanup script fail until
// FinishMigration has confirmed the rows again. Needs no connection to the other side.
Status RevokeCleanupScript(MigrationSide& side);
// The two sides can be in either order.
Status FinishMigration(MigrationSide& source, MigrationSide& target, const FinishOptions& options);

}  // namespace tallydb::cli
