#pragma once

#include "commit/node_context.h"

namespace tallydb {

// Reads the files that the reports of engine damage name. If all are intact, removes the reports
// from memory and from the disk, and returns true. A report that names no file stays until the end
// of a scrub. Blocks for the time that these files take to read.
Result<bool> RecheckEngineDamage(NodeContext& context, const Storage& storage);

}  // namespace tallydb
