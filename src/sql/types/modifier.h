#pragma once

#include "sql/types/value.h"

namespace tallydb::sql {

// Rounds, pads or truncates `value`, which is neither NULL nor an array, to `modifier`. A long
// string is an error unless `is_explicit_cast` or only spaces are cut.
Status ApplyTypeModifier(int32_t modifier, bool is_explicit_cast, Arena& arena, Value& value);

}  // namespace tallydb::sql
