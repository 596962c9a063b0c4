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

[[gnu::cold]] inline Status MakeAnonymousRecordInputError() {
  return {StatusCode::kFeatureNotSupported,
          "input of anonymous composite types is not implemented"};
}

// Call before a value of `size_bytes` is built, or while it grows.
inline Status CheckValueSize(size_t size_bytes) {
  if (size_bytes < kLargeValueSizeBytes) [[likely]]
    return MakeOkStatus();
  if (size_bytes <= kMaximumValueSizeBytes) return CheckLargeValueMemory(size_bytes);
  return MakeError(StatusCode::kProgramLimitExceeded, "value of {} bytes exceeds the limit of {}",
                   size_bytes, kMaximumValueSizeBytes);
}

// Call before `value` is appended to a row that has `row_size_bytes` so far.
inline Status ChargeRowValue(size_t row_size_bytes, const Value& value, LargeValueCharge& charge) {
  if (!value.HasBytes()) return MakeOkStatus();
  const size_t size_bytes = row_size_bytes + value.GetBytes().size();
  if (size_bytes <= kMaximumRowSizeBytes) [[likely]]
    return charge.GrowTo(size_bytes);
  return MakeError(StatusCode::kProgramLimitExceeded, "row of {} bytes exceeds the limit of {}",
                   size_bytes, kMaximumRowSizeBytes);
}

}  // namespace tallydb::sql
