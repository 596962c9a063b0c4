#pragma once

// PostgreSQL 15 computes index keys and generated columns as the owner of the subscription. A
// user's function can give that role other results than the table's owner.

#include "cli/migration_schema.h"

namespace tallydb::cli {

// The state of a follower after RefreshStoredValues.
struct StoredValueBaseline {
  // No row that the subscription has written since has a lower transaction id.
  std::string transaction_id;
  std::set<std::string> expression_ids;
};

// Rebuilds each such index as its table's owner. Clears the recorded version of each table with
// such a column, so that CompareChangedTables reads it. Requests the locks of an index for
// `lock_timeout`.
Result<StoredValueBaseline> RefreshStoredValues(const SideSchema& follower, Duration lock_timeout);
// Repeats that where the two roles get different results for a row that is newer than `baseline`.
// Requires that the subscription has applied its last change.
Status RefreshRecentStoredValues(const SideSchema& follower, const StoredValueBaseline& baseline);

}  // namespace tallydb::cli
