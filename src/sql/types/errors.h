#pragma once

// Errors that several types raise.

#include <string_view>

#include "base/status.h"
#include "sql/types/value.h"

namespace tallydb::sql {

[[gnu::cold]] inline Status MakeInputSyntaxError(TypeId type, std::string_view text) {
  const char category = GetTypeCategory(type);
  return MakeError(category == 'D' || category == 'T' ? StatusCode::kInvalidDatetimeFormat
                                                      : StatusCode::kInvalidTextRepresentation,
                   "invalid input syntax for type {}: \"{}\"", FormatType(type), text);
}

[[gnu::cold]] inline Status MakeOutOfRangeError(TypeId type) {
  const char category = GetTypeCategory(type);
  return MakeError(category == 'D' || category == 'T' ? StatusCode::kDatetimeFieldOverflow
                                                      : StatusCode::kNumericValueOutOfRange,
                   "{} out of range",
                   category == 'D' && type != TypeId::kDate ? "timestamp" : FormatType(type));
}

[[gnu::cold]] inline Status MakeDivisionByZeroError() {
  return {StatusCode::kDivisionByZero, "division by zero"};
}

inline Status CheckValueSize(size_t size_bytes) {
  if (size_bytes <= kMaximumValueSizeBytes) return MakeOkStatus();
  return MakeError(StatusCode::kProgramLimitExceeded, "value of {} bytes exceeds the limit of {}",
                   size_bytes, kMaximumValueSizeBytes);
}

}  // namespace tallydb::sql
