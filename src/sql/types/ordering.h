#pragma once

// What comparison.cc and key_codec.cc must agree on.

#include <string_view>

#include "sql/types/value.h"

namespace tallydb::sql {

// Returns the representative of the types that are compared with `type` without a cast.
constexpr TypeId GetOrderingType(TypeId type) {
  if (IsArrayType(type)) return MakeArrayType(GetOrderingType(GetElementType(type)));
  if (IsIntegerType(type)) return TypeId::kInt8;
  if (IsFloatType(type)) return TypeId::kFloat8;
  if (IsBitType(type)) return TypeId::kBit;
  if (IsNetworkType(type)) return TypeId::kInet;

  if (IsOidAliasType(type)) return TypeId::kOid;
  if (type == TypeId::kVarchar || type == TypeId::kName || type == TypeId::kUnknown) {
    return TypeId::kText;
  }
  return type;
}

// Returns the bytes of `value`, without the trailing spaces that character(n) ignores.
inline std::string_view GetSignificantBytes(const Value& value) {
  const std::string_view bytes = value.GetBytes();
  if (value.GetType() != TypeId::kBpchar) return bytes;
  return bytes.substr(0, bytes.find_last_not_of(' ') + 1);
}

}  // namespace tallydb::sql
