#pragma once

// Order-preserving encoding of index and sort keys. The byte order of concatenated encodings is the
// order of CompareValues, column by column; equal values have equal encodings, and no encoding is a
// prefix of another. The encoding is self-describing.

#include <string>
#include <string_view>

#include "sql/types/value.h"

namespace tallydb::sql {

struct KeyOrder {
  bool is_descending = false;
  bool has_nulls_first = false;  // The position in the encoded order, for either direction.

  bool operator==(const KeyOrder&) const = default;
};

// NULL is encoded as one of these bytes. Any other value starts with a byte between them.
inline constexpr char kNullsFirstKeyByte = '\x00';
inline constexpr char kNullsLastKeyByte = '\xFF';

// Requires IsComparableType(value.GetType()).
void AppendKeyValue(std::string& key, const Value& value, KeyOrder order = {});

// Decodes the first value of `key` and removes its bytes from `key`. The result is equal to the
// encoded value, and identical if IsKeyEncodingLossless(type). `type` is the column's type, or
// kUnknown without a catalog (integers are then int8, strings text). Fails with XX001.
Status DecodeKeyValue(std::string_view& key, TypeId type, Arena& arena, Value& result);

// False where equal values differ in their text form: numeric, floats, bpchar, interval, jsonb.
bool IsKeyEncodingLossless(TypeId type);

}  // namespace tallydb::sql
