#include "sql/types/binary_format.h"

#include <algorithm>
#include <charconv>

#include "base/coding.h"
#include "sql/types/array.h"
#include "sql/types/bit_string.h"
#include "sql/types/character_encoding.h"
#include "sql/types/datetime.h"
#include "sql/types/errors.h"
#include "sql/types/integer.h"
#include "sql/types/modifier.h"
#include "sql/types/network_address.h"
#include "sql/types/numeric.h"
#include "sql/types/text_format.h"
#include "sql/types/user_type.h"

namespace tallydb::sql {
namespace {

constexpr char kJsonbVersion = 1;
constexpr int32_t kNullLength = -1;
// A binary numeric is a sequence of base-10000 digits, called groups here.
constexpr int kDigitsPerGroup = 4;
constexpr int kGroupBase = 10000;

// The sign field of a binary numeric, indexed by NumericKind.
constexpr uint16_t kNumericSigns[] = {0, 0xF000, 0x4000, 0, 0, 0xD000, 0xC000};

Status MakeBinaryError(TypeId type, std::string_view reason) {
  return MakeError(StatusCode::kInvalidBinaryRepresentation,
                   "incorrect binary data format for type {}: {}", FormatType(type), reason);
}

Status ReadNumeric(ByteReader& reader, Arena& arena, Value& result) {
  const int group_count = reader.ReadBigEndian<uint16_t>();
  const int weight = reader.ReadBigEndian<int16_t>();
  const auto sign = reader.ReadBigEndian<uint16_t>();
  const int scale = reader.ReadBigEndian<uint16_t>();
  const auto* sign_entry = std::find(kNumericSigns + 1, std::end(kNumericSigns), sign);
  if (sign_entry == std::end(kNumericSigns) || scale > kMaximumNumericScale) {
    return MakeBinaryError(TypeId::kNumeric, "invalid sign or scale");
  }
  NumericDigits number{.kind = static_cast<NumericKind>(sign_entry - kNumericSigns),
                       .scale = scale};
  for (int index = 0; index < group_count && !reader.HasFailed(); ++index) {
    const int group = reader.ReadBigEndian<uint16_t>();
    if (group >= kGroupBase) return MakeBinaryError(TypeId::kNumeric, "invalid digit");
    number.digits.append(fmt::format_int(kGroupBase + group).data() + 1, kDigitsPerGroup);
  }
  number.digits.resize(std::max((weight + 1) * kDigitsPerGroup + scale, 0), '0');
  return MakeNumericFromDigits(std::move(number), arena, result);
}

void AppendNumeric(const Value& value, std::string& output) {
  NumericDigits number = GetNumericDigits(value);
  std::string& digits = number.digits;
  int64_t weight = 0;
  if (!digits.empty()) {
    const int64_t integer_digit_count = number.GetIntegerDigitCount();
    weight = DivideFloor(integer_digit_count - 1, kDigitsPerGroup);
    digits.erase(digits.find_last_not_of('0') + 1);
    digits.insert(0, GetFloorRemainder(-integer_digit_count, kDigitsPerGroup), '0');
    digits.append(GetFloorRemainder(-std::ssize(digits), kDigitsPerGroup), '0');
  }
  AppendBigEndian(output, static_cast<uint16_t>(digits.size() / kDigitsPerGroup));
  AppendBigEndian(output, static_cast<int16_t>(weight));
  AppendBigEndian(output, kNumericSigns[static_cast<int>(number.kind)]);
  // PostgreSQL sends the scale 32 with an infinity.
  const bool is_infinite = !IsFinite(number.kind) && number.kind != NumericKind::kNaN;
  AppendBigEndian(output, static_cast<uint16_t>(is_infinite ? 32 : number.scale));
  for (size_t offset = 0; offset < digits.size(); offset += kDigitsPerGroup) {
    uint16_t group = 0;
    std::from_chars(&digits[offset], &digits[offset + kDigitsPerGroup], group);
    AppendBigEndian(output, group);
  }
}

// Reads the length and the value of an element or field, and appends the value to `row`.
Status ReadElement(EvaluationContext& context, const Type& type, ByteReader& reader,
                   std::string& row) {
  Value element;
  if (const auto length = reader.ReadBigEndian<int32_t>(); length != kNullLength) {
    const std::string_view bytes = reader.ReadBytes(static_cast<uint32_t>(length));
    if (!reader.HasFailed()) RETURN_IF_ERROR(ParseBinary(context, type, bytes, element));
  }
  AppendRowValue(row, element);
  return CheckConvertedElements(context, row.size());
}

Status ReadRecord(EvaluationContext& context, const Type& type, ByteReader& reader, Value& result) {
  const std::vector<Field>* fields = FindFields(type);
  if (fields == nullptr) return MakeAnonymousRecordInputError();
  if (const auto count = reader.ReadBigEndian<int32_t>(); count != std::ssize(*fields)) {
    return MakeError(StatusCode::kDatatypeMismatch, "wrong number of columns: {}, expected {}",
                     count, fields->size());
  }
  std::string bytes;
  for (const Field& field : *fields) {
    const Oid oid = reader.ReadBigEndian<uint32_t>();
    if (reader.HasFailed()) break;
    if (oid != GetTypeOid(field.type)) {
      return MakeError(StatusCode::kDatatypeMismatch,
                       "binary data has type {} instead of expected {} in record column \"{}\"",
                       oid, GetTypeOid(field.type), field.name);
    }
    RETURN_IF_ERROR(ReadElement(context, field.type, reader, bytes));
  }
  result = Value::MakeBytes(TypeId::kRecord, context.arena->CopyBytes(bytes));
  return MakeOkStatus();
}

Status ReadArray(EvaluationContext& context, const Type& type, ByteReader& reader, Value& result) {
  const Type element_type = GetElementType(type);
  const auto dimension_count = reader.ReadBigEndian<int32_t>();
  // The only flag, "has nulls", is redundant.
  if (reader.ReadBigEndian<uint32_t>() > 1) return MakeBinaryError(type.id, "invalid array flags");
  const Oid element_oid = reader.ReadBigEndian<uint32_t>();
  if (reader.HasFailed()) return MakeOkStatus();
  if (dimension_count < 0) return MakeBinaryError(type.id, "invalid number of dimensions");
  // asyncpg sends the base type for the elements of an array of a domain.
  if (element_oid != GetTypeOid(element_type) &&
      element_oid != GetTypeOid(GetBaseType(element_type))) {
    return MakeError(StatusCode::kDatatypeMismatch,
                     "binary data has array element type {} instead of expected {} ({})",
                     element_oid, GetTypeOid(element_type), FormatType(element_type));
  }
  const int32_t element_count = dimension_count == 0 ? 0 : reader.ReadBigEndian<int32_t>();
  const int32_t lower_bound = dimension_count == 0 ? 0 : reader.ReadBigEndian<int32_t>();
  if (element_count < 0) return MakeBinaryError(type.id, "invalid number of elements");
  if (dimension_count > 1 || (element_count > 0 && lower_bound != GetLowerBound(type.id))) {
    return {StatusCode::kFeatureNotSupported,
            "multidimensional arrays and explicit array bounds are not supported"};
  }
  std::string bytes;
  for (int32_t index = 0; index < element_count && !reader.HasFailed(); ++index) {
    RETURN_IF_ERROR(ReadElement(context, element_type, reader, bytes));
  }
  result = Value::MakeBytes(type.id, context.arena->CopyBytes(bytes));
  return MakeOkStatus();
}

void AppendWithLength(const Type& type, const Value& value, std::string& output) {
  const size_t offset = output.size();
  AppendBigEndian(output, kNullLength);
  if (value.IsNull()) return;
  AppendBinary(type, value, output);
  StoreBigEndian(&output[offset], static_cast<int32_t>(output.size() - offset - sizeof(int32_t)));
}

void AppendArray(const Type& type, const Value& array, std::string& output) {
  int32_t count = 0;
  bool has_null = false;
  for (const Value& element : ElementRange(array)) {
    ++count;
    has_null |= element.IsNull();
  }
  AppendBigEndian<int32_t>(output, count == 0 ? 0 : 1);
  AppendBigEndian<int32_t>(output, has_null ? 1 : 0);
  AppendBigEndian(output, GetTypeOid(GetElementType(type)));
  if (count == 0) return;
  AppendBigEndian(output, count);
  AppendBigEndian<int32_t>(output, HasZeroLowerBoundTag(array) ? 0 : GetLowerBound(type.id));
  for (const Value& element : ElementRange(array))
    AppendWithLength(GetElementType(type), element, output);
}

void AppendRecord(const Type& type, const Value& record, std::string& output) {
  const std::vector<Field>* fields = FindFields(type);
  const std::vector<Value> values = GetElements(record);
  AppendBigEndian(output, static_cast<int32_t>(values.size()));
  for (size_t i = 0; i < values.size(); ++i) {
    const Type field_type =
        fields != nullptr && i < fields->size() ? (*fields)[i].type : Type{values[i].GetType()};
    AppendBigEndian(output, GetTypeOid(field_type));
    AppendWithLength(field_type, values[i], output);
  }
}

int64_t ReadInteger(TypeId type, ByteReader& reader) {
  switch (GetTypeSizeBytes(type)) {
    case 1:
      return reader.ReadBigEndian<uint8_t>();
    case 2:
      return reader.ReadBigEndian<int16_t>();
    case 4:
      if (type == TypeId::kInt4 || type == TypeId::kDate) return reader.ReadBigEndian<int32_t>();
      return reader.ReadBigEndian<uint32_t>();
    default:
      return reader.ReadBigEndian<int64_t>();
  }
}

void AppendInteger(TypeId type, int64_t integer, std::string& output) {
  char bytes[sizeof(integer)];
  StoreBigEndian(bytes, integer);
  output.append(std::end(bytes) - GetTypeSizeBytes(type), GetTypeSizeBytes(type));
}

// The caller checks `reader` for missing and for excess bytes.
Status ReadValue(EvaluationContext& context, const Type& type, ByteReader& reader, Value& result) {
  if (IsArrayType(type.id)) return ReadArray(context, type, reader, result);
  switch (type.id) {
    case TypeId::kBool:
      result = Value::MakeBool(ReadInteger(type.id, reader) != 0);
      return MakeOkStatus();
    case TypeId::kFloat4:
      result = Value::MakeFloat(type.id, std::bit_cast<float>(reader.ReadBigEndian<uint32_t>()));
      return MakeOkStatus();
    case TypeId::kFloat8:
      result = Value::MakeFloat8(std::bit_cast<double>(reader.ReadBigEndian<uint64_t>()));
      return MakeOkStatus();
    case TypeId::kNumeric:
      return ReadNumeric(reader, *context.arena, result);
    case TypeId::kRecord:
      return ReadRecord(context, type, reader, result);
    case TypeId::kDate:
    case TypeId::kTimestamp:
    case TypeId::kTimestampTz:
      result = Value::MakeInteger(type.id, ReadInteger(type.id, reader));
      if (GetInfinitySign(result) != 0) return MakeOkStatus();
      return StoreDateTime(type.id, result.GetInteger(), result);
    case TypeId::kTime:
      return StoreLocalTime(type.id, {.microseconds = ReadInteger(type.id, reader)},
                            context.time_zone, result);
    case TypeId::kInet:
    case TypeId::kCidr:
      return ReadNetworkBinary(type.id, reader, *context.arena, result);

    case TypeId::kBit:
    case TypeId::kVarbit:
      return ReadBitStringBinary(type.id, reader, *context.arena, result);
    case TypeId::kUuid:
    case TypeId::kLsn:
    case TypeId::kInterval:
      result = Value::MakeBytes(type.id, reader.ReadBytes(GetTypeSizeBytes(type.id)));
      return MakeOkStatus();
    case TypeId::kBytea:
      result = Value::MakeBytes(type.id, reader.ReadBytes(reader.GetRemaining().size()));
      return CheckValueSize(result.GetBytes().size());
    case TypeId::kJsonb:
      if (reader.ReadBigEndian<uint8_t>() != kJsonbVersion) {
        return MakeBinaryError(type.id, "unsupported version number");
      }
      break;
    case TypeId::kVoid:
      break;
    default:
      if (GetRepresentation(type.id) != Representation::kInteger) break;
      result = Value::MakeInteger(type.id, ReadInteger(type.id, reader));
      return MakeOkStatus();
  }
  std::string_view text = reader.ReadBytes(reader.GetRemaining().size());
  if (context.client_encoding != nullptr) {
    ASSIGN_OR_RETURN(const std::string decoded, DecodeText(*context.client_encoding, text));
    text = context.arena->CopyBytes(decoded);
  }
  RETURN_IF_ERROR(ValidateUtf8(text));
  return ParseText(context, {type.id, kNoTypeModifier, type.descriptor}, text, result);
}

}  // namespace

Status ParseBinary(EvaluationContext& context, const Type& type, std::string_view bytes,
                   Value& result) {
  ByteReader reader(bytes);
  RETURN_IF_ERROR(ReadValue(context, type, reader, result));
  if (reader.HasFailed()) {
    return MakeError(StatusCode::kProtocolViolation, "insufficient data in a binary {} of {} bytes",
                     FormatType(type.id), bytes.size());
  }
  if (!reader.IsAtEnd()) return MakeBinaryError(type.id, "excess bytes");
  if (type.modifier < 0) return MakeOkStatus();
  return ApplyTypeModifier(type.modifier, /*is_explicit_cast=*/false, *context.arena, result);
}

Status CheckBinaryFieldTypes(const Type& type, const Value& value, bool can_have_composite) {
  if (GetElementType(type.id) != TypeId::kRecord || value.IsNull()) return MakeOkStatus();
  const std::vector<Field>* fields = FindFields(type);
  ElementReader reader(value);
  Value element;
  for (size_t i = 0; reader.ReadNext(element); ++i) {
    if (IsArrayType(type.id)) {
      RETURN_IF_ERROR(CheckBinaryFieldTypes(GetElementType(type), element, can_have_composite));
    } else if (fields != nullptr && i < fields->size()) {
      RETURN_IF_ERROR(CheckBinaryFieldTypes((*fields)[i].type, element, can_have_composite));
    } else if (const TypeId id = GetElementType(element.GetType());
               id == TypeId::kEnum || (id == TypeId::kRecord && can_have_composite)) {
      return MakeError(StatusCode::kFeatureNotSupported,
                       "binary output of a record is not supported if the enum or composite "
                       "type of its field {} is not declared",
                       i + 1)
          .WithHint("Declare OUT parameters, or request the text format.");
    }
  }
  return MakeOkStatus();
}

void AppendBinary(const Type& type, const Value& value, std::string& output) {
  if (IsArrayType(type.id)) return AppendArray(type, value, output);
  switch (type.id) {
    case TypeId::kFloat4:
      return AppendBigEndian(output, std::bit_cast<uint32_t>(static_cast<float>(value.GetFloat())));
    case TypeId::kFloat8:
      return AppendBigEndian(output, std::bit_cast<uint64_t>(value.GetFloat()));
    case TypeId::kNumeric:
      return AppendNumeric(value, output);
    case TypeId::kRecord:
      return AppendRecord(type, value, output);
    case TypeId::kInet:
    case TypeId::kCidr:
      return AppendNetworkBinary(type.id, value, output);

    case TypeId::kBit:
    case TypeId::kVarbit:
      return AppendBitStringBinary(value.GetBytes(), output);
    case TypeId::kEnum:
      output += GetEnumLabel(value);
      return;
    case TypeId::kVoid:
      return;
    default:
      if (!value.HasBytes()) return AppendInteger(type.id, value.GetInteger(), output);
      if (type.id == TypeId::kJsonb) output += kJsonbVersion;
      output += value.GetBytes();
  }
}

}  // namespace tallydb::sql
