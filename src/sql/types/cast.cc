#include "sql/types/cast.h"

#include <charconv>
#include <cmath>
#include <optional>

#include "sql/types/array.h"
#include "sql/types/bit_string.h"
#include "sql/types/comparison.h"
#include "sql/types/datetime.h"
#include "sql/types/float.h"
#include "sql/types/integer.h"
#include "sql/types/json.h"
#include "sql/types/modifier.h"
#include "sql/types/network_address.h"
#include "sql/types/numeric.h"
#include "sql/types/ordering.h"
#include "sql/types/row_codec.h"
#include "sql/types/text_format.h"
#include "sql/types/user_type.h"

namespace tallydb::sql {
namespace {

using enum TypeId;
using enum CastContext;

// Returns the position of `type` in the chain of implicit number casts, or 0.
int GetNumberRank(TypeId type) {
  constexpr TypeId kChain[] = {kInt2, kInt4, kInt8, kNumeric, kFloat4, kFloat8};
  const auto* entry = std::ranges::find(kChain, type);
  return entry == std::end(kChain) ? 0 : static_cast<int>(entry - kChain) + 1;
}

bool IsDateTimeType(TypeId type) { return type >= kDate && type <= kTimestampTz; }
bool IsOidType(TypeId type) { return type == kOid || IsOidAliasType(type); }

// Returns the first context that allows the cast.
std::optional<CastContext> FindCastContext(TypeId source, TypeId target) {
  const auto is_implicit_if = [](bool condition) { return condition ? kImplicit : kAssignment; };
  if (source == target || source == kUnknown) return kImplicit;
  if (GetNumberRank(source) != 0 && GetNumberRank(target) != 0) {
    return is_implicit_if(GetNumberRank(source) < GetNumberRank(target));
  }
  if (IsDateTimeType(source) && IsDateTimeType(target)) return is_implicit_if(source < target);
  if (IsNetworkType(source) && IsNetworkType(target)) return is_implicit_if(target == kInet);
  if (IsBitType(source) && IsBitType(target)) return kImplicit;
  for (const TypeId integer : {kInt4, kInt8}) {
    if (std::minmax(source, target) == std::minmax(integer, kBit)) return kExplicit;
  }
  if (source == kTime && target == kInterval) return kImplicit;
  if (target == kTime && source >= kTimestamp && source <= kInterval) return kAssignment;

  if (IsStringType(target)) {
    if (source == kName || source == kInternalChar) return is_implicit_if(target == kText);
    return is_implicit_if(IsStringType(source));
  }
  if (IsStringType(source)) {
    if (target == kRegclass && (source == kText || source == kVarchar)) return kImplicit;
    return target == kInternalChar && source != kName ? kAssignment : kExplicit;
  }
  if (IsOidType(target) && (IsIntegerType(source) || source == kOid)) return kImplicit;
  if (IsOidType(source) && target == kOid) return kImplicit;
  if (std::minmax(source, target) == std::minmax(kRegproc, kRegprocedure)) return kImplicit;
  if (IsOidType(source) && (target == kInt4 || target == kInt8)) return kAssignment;
  if (IsJsonType(source) && IsJsonType(target)) return kAssignment;
  if (source == kJsonb && (target == kBool || GetNumberRank(target) != 0)) return kExplicit;
  if (source == kInt4 && (target == kBool || target == kInternalChar)) return kExplicit;
  if (target == kInt4 && (source == kBool || source == kInternalChar)) return kExplicit;
  if (IsArrayType(source) && IsArrayType(target) && GetLowerBound(target) != 0) {
    return FindCastContext(GetElementType(source), GetElementType(target));
  }
  return std::nullopt;
}

Status ConvertInteger(TypeId source, int64_t integer, TypeId target, Value& result) {
  if (target == kNumeric) {
    result = Value::MakeNumeric(integer);
  } else if (IsFloatType(target)) {
    result = Value::MakeFloat(
        target, target == kFloat4 ? static_cast<float>(integer) : static_cast<double>(integer));
  } else if (target == kBool) {
    result = Value::MakeBool(integer != 0);
  } else if (target == kInternalChar) {
    if (!std::in_range<int8_t>(integer)) return MakeOutOfRangeError(target);
    result = Value::MakeInteger(target, static_cast<uint8_t>(integer));
  } else if (IsOidType(target)) {
    if (source == kInt8 && !std::in_range<Oid>(integer)) return MakeOutOfRangeError(kOid);
    result = Value::MakeInteger(target, static_cast<Oid>(integer));
  } else if (source == kInternalChar) {
    result = Value::MakeInt4(static_cast<int8_t>(integer));
  } else {
    const bool wraps = IsOidType(source) && target == kInt4;
    return StoreInteger(target, wraps ? static_cast<int32_t>(integer) : integer, result);
  }
  return MakeOkStatus();
}

Status ConvertFloat(const Value& value, TypeId target, Arena& arena, Value& result) {
  const double number = value.GetFloat();
  if (IsFloatType(target)) {
    return StoreFloat(target, number, std::isinf(number), number == 0, result);
  }
  if (target == kNumeric) {
    std::string text;
    AppendFloatText(value, /*extra_digit_count=*/0, text);
    return ParseNumeric(text, arena, result);
  }
  if (!(std::abs(number) < 0x1p64)) return MakeOutOfRangeError(target);
  return StoreInteger(target, static_cast<__int128>(std::rint(number)), result);
}

Status ConvertJsonScalar(EvaluationContext& context, std::string_view json, TypeId target,
                         Value& result) {
  if (GetJsonKind(json) != (target == kBool ? JsonKind::kBoolean : JsonKind::kNumber)) {
    return MakeError(StatusCode::kInvalidParameterValue, "cannot cast jsonb {} to type {}",
                     GetJsonKindName(GetJsonKind(json)), FormatType(target));
  }
  RETURN_IF_ERROR(ParseText(context, {target == kBool ? kBool : kNumeric}, json, result));
  return CastValue(context, result, {target}, kExplicit, result);
}

Value ConvertToTime(const Value& value, const TimeZone& zone) {
  if (value.GetType() == kInterval)
    return Value::MakeInteger(kTime, static_cast<int64_t>(GetFloorRemainder(
                                         GetInterval(value).microseconds, kMicrosecondsPerDay)));
  return GetInfinitySign(value) != 0
             ? Value()
             : Value::MakeInteger(kTime, GetLocalTime(value, zone).microseconds);
}

Value ConvertNetworkAddress(const Value& value, TypeId target, Arena& arena) {
  if (IsStringType(target))
    return Value::MakeBytes(
        target, arena.CopyBytes(FormatNetworkText(value, /*has_prefix_length=*/target != kName)));
  const NetworkAddress address = GetNetworkAddress(value);
  return MakeNetworkValue(target, target == kCidr ? address.GetNetwork() : address, arena);
}

// Converts a value that is not NULL to a different type.
Status ConvertScalar(EvaluationContext& context, const Value& value, const Type& target,
                     Value& result) {
  const TypeId source = value.GetType();
  if (target.id == kRegclass && (source == kText || source == kVarchar)) {
    // Unlike the input of the type, this cast reads an OID as a name.
    const std::string_view name = value.GetBytes();
    if (!name.empty() && name.find_first_not_of("-0123456789") == std::string_view::npos)
      return ParseText(context, target, fmt::format("\"{}\"", name), result);
  }
  if (source == kInterval && target.id == kTime &&
      GetInterval(value).microseconds < INT64_MIN + kMicrosecondsPerDay) {  // PostgreSQL overflows.
    return {StatusCode::kFeatureNotSupported,
            "a cast to time of an interval within a day of -2^63 microseconds is not supported"};
  }
  if (source == kUnknown || IsStringType(source) || (IsJsonType(source) && IsJsonType(target.id))) {
    // The input of an interval or of a domain's array depends on the modifier; the caller applies
    // the others.
    const int32_t modifier = target.id == kInterval || IsArrayOfDescribedType(target)
                                 ? target.modifier
                                 : kNoTypeModifier;
    return ParseText(context, {target.id, modifier, target.descriptor},
                     IsStringType(target.id) ? GetSignificantBytes(value) : value.GetBytes(),
                     result);
  }
  if (IsBitType(target.id) || (IsBitType(source) && IsIntegerType(target.id)))
    return ConvertBitString(value, target, *context.arena, result);
  if (IsNetworkType(source) || target.id == kTime || target.id == kInterval) {
    result = IsNetworkType(source) ? ConvertNetworkAddress(value, target.id, *context.arena)
             : target.id == kTime  ? ConvertToTime(value, context.time_zone)
                                   : MakeInterval({value.GetInteger()}, *context.arena);
    return MakeOkStatus();
  }

  // A quotient of two exact doubles is correctly rounded, as the conversion through text is.
  if (source == kNumeric && target.id == kFloat8 && !value.HasBytes() &&
      value.GetInlineScale() <= 22 && std::abs(static_cast<double>(value.GetInteger())) < 0x1p53) {
    double divisor = 1;
    for (uint32_t count = value.GetInlineScale(); count > 0; --count) divisor *= 10;
    result = Value::MakeFloat8(static_cast<double>(value.GetInteger()) / divisor);
    return MakeOkStatus();
  }
  if (IsStringType(target.id) || (source == kNumeric && IsFloatType(target.id))) {
    RETURN_IF_ERROR(CheckTextSize(value));
    const std::string text = source == kBool && target.id != kName
                                 ? (value.GetBool() ? "true" : "false")
                                 : FormatValue(value, context);
    return ParseText(context, {target.id}, context.arena->CopyBytes(text), result);
  }
  if (source == kNumeric) return ConvertNumericToInteger(value, target.id, *context.arena, result);
  if (source == kJsonb) return ConvertJsonScalar(context, value.GetBytes(), target.id, result);
  if (IsFloatType(source)) return ConvertFloat(value, target.id, *context.arena, result);
  if (IsDateTimeType(source)) return ConvertDateTime(value, target.id, context.time_zone, result);
  return ConvertInteger(source, value.GetInteger(), target.id, result);
}

}  // namespace

bool CanCast(TypeId source, TypeId target, CastContext cast_context) {
  const std::optional<CastContext> first_context = FindCastContext(source, target);
  return first_context && *first_context <= cast_context;
}

bool CanCoerce(const Type& source, const Type& target, CastContext cast_context) {
  if (!CanCast(source.id, target.id, cast_context)) return false;
  const Type from = GetBaseType(GetElementType(source));
  const Type to = GetBaseType(GetElementType(target));
  const auto is_named = [](const Type& type) {
    return type.descriptor && type.descriptor->oid != 0;
  };
  return !is_named(from) || !is_named(to) || from.descriptor->oid == to.descriptor->oid;
}

Volatility GetCastVolatility(TypeId source, TypeId target) {
  source = GetElementType(source);
  target = GetElementType(target);
  const auto has_stable_text = [](TypeId type) {
    return IsDateTimeType(type) || IsOidAliasType(type) || type == kRecord || type == kEnum;
  };
  const bool is_stable =
      source != target && (source == kTimestampTz || target == kTimestampTz ||
                           ((source == kUnknown || IsStringType(source)) &&
                            (has_stable_text(target) || target == kTime)) ||
                           (IsStringType(target) && (has_stable_text(source) ||
                                                     IsFloatType(source) || source == kInterval)));
  return is_stable ? Volatility::kStable : Volatility::kImmutable;
}

Volatility GetLiteralVolatility(std::string_view text, const Type& target, bool is_month_first) {
  const TypeId element = GetElementType(target.id);
  if (element == kEnum) return Volatility::kImmutable;
  if (!IsDateTimeType(element) && element != kTime && element != kRecord)
    return GetCastVolatility(kUnknown, target.id);
  // Input depends on the context only through these three fields, and each changes its result.
  Arena arena;
  EvaluationContext first_context{.arena = &arena};
  EvaluationContext second_context{.arena = &arena,
                                   .time_zone = TimeZone::FromOffset(3600),
                                   .transaction_timestamp = 100 * kMicrosecondsPerDay,
                                   .styles = {.is_day_before_month = !is_month_first}};
  Value first;
  Value second;
  const bool is_constant = ParseText(first_context, target, text, first).IsOk() &&
                           ParseText(second_context, target, text, second).IsOk() &&
                           CompareValues(first, second) == 0;
  return is_constant ? Volatility::kImmutable : Volatility::kStable;
}

Status CastValue(EvaluationContext& context, const Value& value, const Type& target,
                 CastContext cast_context, Value& result) {
  Value converted = value;
  const bool has_modifier = target.modifier >= 0;
  if (value.IsNull() || (value.GetType() == target.id && !has_modifier)) {
    result = converted;
    return MakeOkStatus();
  }
  if (IsIntegerType(value.GetType()) && IsIntegerType(target.id)) {
    return StoreInteger(target.id, value.GetInteger(), result);
  }
  if (value.GetType() != target.id && !(IsArrayType(value.GetType()) && IsArrayType(target.id))) {
    RETURN_IF_ERROR(ConvertScalar(context, value, target, converted));
  }
  if (!IsArrayType(target.id)) {
    RETURN_IF_ERROR(
        ApplyTypeModifier(target.modifier, cast_context == kExplicit, *context.arena, converted));
  } else if (has_modifier || converted.GetType() != target.id) {
    const Type element_type = GetElementType(target);
    std::string bytes;
    if (HasZeroLowerBoundTag(converted)) bytes += kZeroLowerBoundTag;
    Value element;
    for (ElementReader reader(converted); reader.ReadNext(element);) {
      const Arena::Mark mark = context.arena->GetMark();
      RETURN_IF_ERROR(CastValue(context, element, element_type, cast_context, element));
      AppendRowValue(bytes, element);
      context.arena->Rewind(mark);
      RETURN_IF_ERROR(CheckConvertedElements(context, bytes.size()));
    }
    converted = Value::MakeBytes(target.id, context.arena->CopyBytes(bytes));
  }
  result = converted;
  return MakeOkStatus();
}

Result<TypeId> SelectCommonType(std::span<const TypeId> types, std::string_view construct_name) {
  TypeId common = kUnknown;
  for (const TypeId type : types) {
    if (type == kUnknown || type == common) continue;
    if (common != kUnknown && GetTypeCategory(type) != GetTypeCategory(common)) {
      return MakeError(StatusCode::kDatatypeMismatch, "{} types {} and {} cannot be matched",
                       construct_name, FormatType(common), FormatType(type));
    }
    if (common == kUnknown || (!IsPreferredType(common) && CanCast(common, type, kImplicit) &&
                               !CanCast(type, common, kImplicit))) {
      common = type;
    }
  }
  if (common == kUnknown) return kText;
  for (const TypeId type : types) {
    if (CanCast(type, common, kImplicit)) continue;
    return MakeError(StatusCode::kCannotCoerce, "{} could not convert type {} to {}",
                     construct_name, FormatType(type), FormatType(common));
  }
  return common;
}

Status ParseNumberLiteral(std::string_view text, Arena& arena, Value& result) {
  int64_t integer = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), integer);
  if (error != std::errc() || end != text.end()) return ParseNumeric(text, arena, result);
  result = Value::MakeInteger(std::in_range<int32_t>(integer) ? kInt4 : kInt8, integer);
  return MakeOkStatus();
}

}  // namespace tallydb::sql
