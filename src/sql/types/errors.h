#pragma once

// Errors that several types raise.

#include <span>
#include <string_view>

#include "base/interrupt_scope.h"
#include "base/status.h"
#include "sql/types/evaluation_context.h"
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

// Call for each element of an array or record. Can suspend the fiber, as any function call can.
inline Status CheckElementInterrupts(const EvaluationContext& context) {
  return context.session != nullptr ? CheckFiberInterrupts() : CheckScopedInterrupts();
}

// Call after the conversion of each element, which a modifier such as char(n) can enlarge.
inline Status CheckConvertedElements(const EvaluationContext& context, size_t total_size_bytes) {
  RETURN_IF_ERROR(CheckValueSize(total_size_bytes));
  return CheckElementInterrupts(context);
}

// Call before a row or key of `size_bytes` is encoded, or while it grows. The current usage is
// ignored, because it includes the copies that a statement needs to read or update a stored row.
inline Status CheckRecordPartSize(size_t size_bytes) {
  constexpr size_t kMaximumSizeBytes = size_t{1} << 30;
  if (size_bytes < kLargeValueSizeBytes) [[likely]]
    return MakeOkStatus();
  if (size_bytes <= kMaximumSizeBytes) return CheckLargeValueSize(size_bytes);
  return MakeError(StatusCode::kProgramLimitExceeded,
                   "intermediate row or key of {} bytes exceeds the limit of {}", size_bytes,
                   kMaximumSizeBytes);
}

inline size_t SumValueSizes(std::span<const Value> values) {
  size_t size_bytes = 0;
  for (const Value& value : values) {
    if (value.HasBytes()) size_bytes += value.GetBytes().size();
  }
  return size_bytes;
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
