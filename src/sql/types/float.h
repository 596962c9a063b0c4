#pragma once

#include <string>
#include <string_view>

#include "sql/types/value.h"

namespace tallydb::sql {

// In these functions, `type` is float4 or float8.
Status ParseFloat(TypeId type, std::string_view text, Value& result);

// With extra_digit_count > 0, appends the shortest text that reads back as the same number.
void AppendFloatText(const Value& value, int extra_digit_count, std::string& output);

// Rounds the result of an operation to `type`. Fails with 22003 if it is infinite although
// !can_be_infinite, or zero although !can_be_zero.
Status StoreFloat(TypeId type, double number, bool can_be_infinite, bool can_be_zero,
                  Value& result);

}  // namespace tallydb::sql
