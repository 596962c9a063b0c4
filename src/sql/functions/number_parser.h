#pragma once

#include <string_view>

#include "sql/types/arena.h"
#include "sql/types/value.h"

namespace tallydb::sql {

// Implements to_number, in the C locale.
Result<Value> ParseFormattedNumber(std::string_view text, std::string_view format, Arena& arena);

}  // namespace tallydb::sql
