#pragma once

#include <cstdint>

#include "sql/types/type.h"

namespace tallydb::sql {

// Every collation sorts by bytes. The default one has the letters of C.UTF-8, and "C" has only
// those of ASCII. The collation of an operation is the greatest of those of its string arguments.
enum class Collation : uint8_t { kDefault, kImplicitC, kExplicitDefault, kExplicitC };

constexpr bool HasOnlyAsciiLetters(Collation collation) {
  return collation == Collation::kImplicitC || collation == Collation::kExplicitC;
}

inline Status CheckCollatable(TypeId type) {
  if (type == TypeId::kUnknown || IsStringType(GetElementType(type))) return {};
  return MakeError(StatusCode::kDatatypeMismatch, "collations are not supported by type {}",
                   FormatType(type));
}

}  // namespace tallydb::sql
