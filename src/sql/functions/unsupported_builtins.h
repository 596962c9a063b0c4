#pragma once

#include <span>
#include <string_view>

#include "sql/types/type.h"

namespace tallydb::sql {

// Returns whether PostgreSQL has a function or operator for a call that TallyDB cannot resolve.
bool IsUnsupportedBuiltin(std::string_view name, std::span<const TypeId> argument_types);

}  // namespace tallydb::sql
