#pragma once

#include <string>

#include "base/status.h"

namespace tallydb::sql {

// Returns an upper bound on the depth of the parse tree of `text`, or an error if that
// exceeds the limit. libpg_query serializes its tree recursively without a stack
// check, so the bound is computed from the tokens before parsing. Lexical errors are left to the
// parser.
Result<size_t> MeasureStatementDepth(const std::string& text);

}  // namespace tallydb::sql
