#pragma once

#include <string>

#include "base/status.h"

namespace tallydb::sql {

// Returns kStatementTooComplex if the parse tree of `text` can be deeper than
// kMaximumStatementDepth. libpg_query serializes its tree recursively without a stack check, so
// the bound is computed from the tokens before parsing. Lexical errors are left to the parser.
Status CheckStatementDepth(const std::string& text);

}  // namespace tallydb::sql
