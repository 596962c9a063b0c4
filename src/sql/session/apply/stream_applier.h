#pragma once

#include "sql/session/apply/apply_session.h"
#include "sql/subscription/source_server.h"

namespace tallydb::sql {

inline constexpr Lsn kNoLimitLsn = UINT64_MAX;

// Returns the newest rows of the subscribed tables, in a transaction of its own.
Result<std::vector<SubscribedTable>> ReadSubscribedTables(ApplySession& session);

// Applies the commits of the source from the stored position, and returns once that has reached
// `limit_lsn`. After an error, the session is unusable, and `failed_lsn` is that of the transaction
// whose change has failed, if earlier ones were rolled back with it.
Status ApplyStream(ApplySession& session, SourceServer& source, Lsn limit_lsn, Lsn& failed_lsn);

}  // namespace tallydb::sql
