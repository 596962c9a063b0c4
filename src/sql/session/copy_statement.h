#pragma once

#include <cstdint>

#include "sql/session/session_context.h"

namespace tallydb::sql {

// Runs COPY FROM STDIN or COPY TO STDOUT, and returns the row count.
Result<uint64_t> ExecuteCopy(SessionContext& context, const ParsedStatement& parsed);

}  // namespace tallydb::sql
