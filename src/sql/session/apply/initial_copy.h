#pragma once

#include "sql/session/apply/apply_session.h"
#include "sql/subscription/source_server.h"

namespace tallydb::sql {

// Copies the tables that are not ready, with one thread for each connection of `snapshot`. The
// stored position must be that of the snapshot.
Status CopyUnfinishedTables(ApplySession& session, const SourceServer& source,
                            SourceServer::Snapshot snapshot);

}  // namespace tallydb::sql
