#pragma once

// The writes of prepared transactions, for those who verify or build an index.

#include <absl/functional/function_ref.h>

#include "engine/mutation.h"
#include "engine/snapshot.h"

namespace tallydb {

// Visits the mutations of every prepare record of `snapshot`, without the reservations. Blocks.
Status VisitPreparedWrites(const EngineSnapshot& snapshot,
                           absl::FunctionRef<Status(const Mutation&)> visit);

}  // namespace tallydb
