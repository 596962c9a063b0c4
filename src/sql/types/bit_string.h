#pragma once

// bit and bit varying. The bytes of a value are the characters 0 and 1.

#include <string>
#include <string_view>

#include "base/coding.h"
#include "sql/types/value.h"

namespace tallydb::sql {

// Accepts binary digits, optionally after B, or hexadecimal digits after X.
Status ParseBitString(TypeId type, std::string_view text, Arena& arena, Value& result);
Status ApplyBitLength(int32_t length, bool is_explicit_cast, Arena& arena, Value& value);
// Converts between integer, bigint, bit and bit varying.
Status ConvertBitString(const Value& value, const Type& target, Arena& arena, Value& result);

Status ReadBitStringBinary(TypeId type, ByteReader& reader, Arena& arena, Value& result);
void AppendBitStringBinary(std::string_view bits, std::string& output);

}  // namespace tallydb::sql
