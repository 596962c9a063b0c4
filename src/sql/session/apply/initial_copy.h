#pragma once

#include "sql/session/apply/stream_applier.h"

namespace tallydb::sql {

// Copies the tables that are not ready, in rounds. Each round takes a new snapshot of the source,
// applies the stream up to it, and copies key ranges for some seconds.
Status CopyUnfinishedTables(ApplySession& session, SourceServer& source, StreamApplier& applier);

}  // namespace tallydb::sql
