#pragma once

// The error conditions of RAISE and of exception handlers.

#include <optional>
#include <string_view>
#include <vector>

#include "base/status.h"

namespace tallydb::sql::plpgsql {

// Returns the SQLSTATEs of a condition name such as "unique_violation"; a few names have two. Fails
// with kUndefinedObject.
Result<std::vector<StatusCode>> ResolveConditionName(std::string_view name);

// Returns nothing unless `text` has five digits or upper-case letters.
std::optional<StatusCode> ParseSqlState(std::string_view text);

// A `condition` that ends in 000 matches every code of its class.
bool MatchesCondition(StatusCode code, StatusCode condition);

}  // namespace tallydb::sql::plpgsql
