#pragma once

// The conditions under which the rows can move in both directions. `start` checks them before it
// changes a side, and `cutover` before and behind the fence.

#include <functional>

#include "cli/migration_schema.h"

namespace tallydb::cli {

// A server and the tables that it will have. Before the schema is copied, the source's stand in for
// the target's.
struct CheckedSide {
  MigrationSide& server;
  const SideSchema& schema;
};

// Fails unless both sides have the same migrated tables, which then have the same order.
Status CheckTableSets(const CheckedSide& origin, const CheckedSide& destination);
// Returns whether both have the same migrated tables, and `destination` can store the values of
// each column of `origin`.
bool CanStoreTables(const SideSchema& origin, const SideSchema& destination);
// Fails unless each side can publish the migrated tables, and apply the changes of the other.
// `origin` is the source of `start`.
Status CheckTables(const CheckedSide& origin, const CheckedSide& destination);
// Fails if another migration of `server`, whose record satisfies `is_conflicting`, selects a
// migrated row of `schema`. That can be the schema of the other side. With
// `assumes_disjoint_filters`, only a stored row counts, and otherwise each possible one.
Status CheckOtherMigrations(MigrationSide& server, const SideSchema& schema,
                            const std::function<bool(const MigrationRecord&)>& is_conflicting,
                            bool assumes_disjoint_filters);
// Fails if the sides differ in a default setting on which results depend.
Status CheckSettings(MigrationSide& source, MigrationSide& target);
// Returns whether `follower` can apply a change to the table at `index` without an error, and yet
// get other rows than `publisher`.
bool CanRowsDiverge(const SideSchema& publisher, const SideSchema& follower, size_t index);

}  // namespace tallydb::cli
