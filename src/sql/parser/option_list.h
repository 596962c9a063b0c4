#pragma once

// Readers for the generic option lists (DefElem nodes) of utility statements.

#include <cstdint>
#include <string>

#include "sql/parser/parser.h"

namespace tallydb::sql {

// Returns the text of a constant or of a bare word or number. Fails for any other node.
Result<std::string> GetConstantText(const ParseNode& node);

// These fail with kSyntaxError if the option lacks a value of that kind. A Boolean option without a
// value is true.
Result<std::string> GetOptionText(const PgQuery__DefElem& option);
Result<int64_t> GetOptionInteger(const PgQuery__DefElem& option);
Result<bool> GetOptionBoolean(const PgQuery__DefElem& option);

// Fails with kSyntaxError if two options have the same name.
Status CheckOptionsAreDistinct(ParseNodeList options);

}  // namespace tallydb::sql
