#pragma once

#include <cstdint>

#include "sql/types/type.h"

namespace tallydb::sql {

// Every collation sorts by bytes. The default one has the letters of C.UTF-8, and "C" has only
// those of ASCII. The collation of an operation is the greatest of those of its string arguments.
// Every operation in a database of release 0.1.0 has kVersion1: it is "C", except that
// case-insensitive regular expressions use the case mappings of C.UTF-8.
enum class Collation : uint8_t { kDefault, kImplicitC, kExplicitDefault, kExplicitC, kVersion1 };

constexpr bool HasOnlyAsciiLetters(Collation collation) {
  return collation != Collation::kDefault && collation != Collation::kExplicitDefault;
}

inline Status CheckCollatable(TypeId type) {
  if (type == TypeId::kUnknown || IsStringType(GetElementType(type))) return {};
  return MakeError(StatusCode::kDatatypeMismatch, "collations are not supported by type {}",
                   FormatType(type));
}

}  // namespace tallydb::sql
