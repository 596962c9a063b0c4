#include "sql/types/key_codec.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <vector>

#include "base/coding.h"
#include "sql/types/array.h"
#include "sql/types/integer.h"
#include "sql/types/interval.h"
#include "sql/types/json.h"
#include "sql/types/numeric.h"
#include "sql/types/ordering.h"

namespace tallydb::sql {
namespace {

// The first byte of an ascending value is below 0x80, so inverting it marks a descending value.
constexpr uint8_t kZeroTag = 0x10;       // An integer of n bytes has kZeroTag + n, or - n.
constexpr uint8_t kArrayTag = 0x1F;      // Followed by the elements and kTerminator.
constexpr uint8_t kFirstTypeTag = 0x20;  // Plus the TypeId, for every other type.
constexpr char kTerminator = '\x00';
constexpr char kEscape = '\x01';
constexpr uint64_t kSignBit = uint64_t{1} << 63;

void InvertBytes(std::string& bytes, size_t offset) {
  for (; offset < bytes.size(); ++offset) bytes[offset] = static_cast<char>(~bytes[offset]);
}

void AppendInteger(std::string& key, int64_t integer) {
  const auto bits = static_cast<uint64_t>(integer);
  const int size_bytes = static_cast<int>(std::bit_width(integer < 0 ? -bits : bits) + 7) / 8;
  char bytes[1 + sizeof(bits)];
  StoreBigEndian(bytes + 1, integer < 0 ? bits - 1 : bits);  // One's complement if negative.
  char* begin = bytes + sizeof(bits) - size_bytes;
  *begin = static_cast<char>(integer < 0 ? kZeroTag - size_bytes : kZeroTag + size_bytes);
  key.append(begin, size_bytes + 1);
}

int64_t ReadInteger(ByteReader& reader) {
  const int signed_size = reader.ReadBigEndian<uint8_t>() - kZeroTag;
  if (std::abs(signed_size) > 8) reader.MarkFailed();
  uint64_t bits = signed_size < 0 ? ~uint64_t{0} : 0;
  for (const char byte : reader.ReadBytes(std::abs(signed_size))) {
    bits = bits << 8 | static_cast<uint8_t>(byte);
  }
  return static_cast<int64_t>(signed_size < 0 ? bits + 1 : bits);
}

// A shortcut for the most frequent key column, a positive integer.
bool TryDecodeAscendingInteger(std::string_view& key, TypeId type, Value& result) {
  if (key.empty() || !IsIntegerType(type)) return false;
  const size_t size_bytes = static_cast<uint8_t>(key.front() - kZeroTag);
  if (size_bytes > sizeof(uint64_t) || size_bytes >= key.size()) return false;
  uint64_t bits = 0;
  for (const char byte : key.substr(1, size_bytes)) bits = bits << 8 | static_cast<uint8_t>(byte);
  key.remove_prefix(1 + size_bytes);
  result = Value::MakeInteger(type, static_cast<int64_t>(bits));
  return true;
}

// Returns the first byte that is 0 or 1, or the end.
const char* FindEscapedByte(std::string_view bytes) {
  constexpr uint64_t kOnes = 0x0101010101010101;
  for (; bytes.size() >= sizeof(uint64_t); bytes.remove_prefix(sizeof(uint64_t))) {
    const auto word = LoadBigEndian<uint64_t>(bytes.data());
    if (((word - 2 * kOnes) & ~word & 0x80 * kOnes) != 0) break;
  }
  return std::ranges::find_if(bytes, [](char byte) { return static_cast<uint8_t>(byte) <= 1; });
}

// The bytes 0 and 1 become kEscape followed by 1 and 2.
void AppendTerminated(std::string& key, std::string_view bytes) {
  while (true) {
    const char* const special = FindEscapedByte(bytes);
    key.append(bytes.begin(), special);
    if (special == bytes.end()) break;
    key += {kEscape, static_cast<char>(*special + 1)};
    bytes = {special + 1, bytes.end()};
  }
  key += kTerminator;
}

std::string ReadTerminated(ByteReader& reader) {
  std::string bytes;
  for (ByteReader escaped(reader.ReadNulTerminated()); !escaped.IsAtEnd();) {
    const auto byte = escaped.ReadBigEndian<uint8_t>();
    bytes += static_cast<char>(byte == kEscape ? escaped.ReadBigEndian<uint8_t>() - 1 : byte);
  }
  return bytes;
}

void AppendFloat(std::string& key, double number) {
  if (std::isnan(number)) number = std::abs(NAN);
  const auto bits = std::bit_cast<uint64_t>(number == 0 ? 0.0 : number);
  AppendBigEndian(key, (bits & kSignBit) != 0 ? ~bits : bits | kSignBit);
}

// The kind; then, for a finite number other than zero, the position of the decimal point and the
// significant digits in pairs, inverted if the number is negative.
void AppendNumeric(std::string& key, const Value& value) {
  const NumericDigits number = GetNumericDigits(value);
  key += static_cast<char>(number.kind);
  if (number.digits.empty()) return;
  const size_t offset = key.size();
  AppendInteger(key, number.GetIntegerDigitCount());
  const size_t digit_count = number.digits.find_last_not_of('0') + 1;
  for (size_t index = 0; index < digit_count; index += 2) {
    const int low_digit = index + 1 < digit_count ? number.digits[index + 1] - '0' : 0;
    key += static_cast<char>(1 + (number.digits[index] - '0') * 10 + low_digit);
  }
  key += kTerminator;
  if (number.kind == NumericKind::kNegative) InvertBytes(key, offset);
}

// Calls read(reader) on an inverted copy of the remaining bytes, and consumes what it consumed.
template <typename Read>
void ReadInverted(ByteReader& reader, Read read) {
  std::string bytes(reader.GetRemaining());
  InvertBytes(bytes, 0);
  ByteReader inverted(bytes);
  read(inverted);
  if (inverted.HasFailed()) reader.MarkFailed();
  reader.ReadBytes(bytes.size() - inverted.GetRemaining().size());
}

Value ReadNumeric(ByteReader& reader, Arena& arena) {
  NumericDigits number{.kind = static_cast<NumericKind>(reader.ReadBigEndian<uint8_t>())};
  const auto read_magnitude = [&number](ByteReader& source) {
    const auto integer_digit_count = static_cast<int32_t>(ReadInteger(source));
    for (const char pair : source.ReadNulTerminated()) {
      fmt::format_to(std::back_inserter(number.digits), "{:02}", static_cast<uint8_t>(pair) - 1);
    }
    if (number.digits.ends_with('0')) number.digits.pop_back();
    number.scale = std::ssize(number.digits) - integer_digit_count;
  };
  if (number.kind == NumericKind::kPositive) read_magnitude(reader);
  if (number.kind == NumericKind::kNegative) ReadInverted(reader, read_magnitude);
  Value value;
  if (number.kind < NumericKind::kNegativeInfinity || number.kind > NumericKind::kNaN ||
      !MakeNumericFromDigits(std::move(number), arena, value).IsOk()) {
    reader.MarkFailed();
  }
  return value;
}

// PostgreSQL orders jsonb by kind, a container by its size, and then member by member.
void AppendJsonSortKey(std::string& key, std::string_view json, Arena& arena) {
  const JsonKind kind = GetJsonKind(json);
  key += static_cast<char>(kind);
  if (kind == JsonKind::kString) AppendTerminated(key, UnescapeJsonString(json, arena));
  if (kind == JsonKind::kBoolean) key += json.front();
  if (Value number; kind == JsonKind::kNumber && ParseNumeric(json, arena, number).IsOk()) {
    AppendNumeric(key, number);
  }
  if (kind != JsonKind::kArray && kind != JsonKind::kObject) return;
  AppendInteger(key, static_cast<int64_t>(CountJsonMembers(json)));
  for (const JsonMember& member : JsonMemberRange(json)) {
    if (kind == JsonKind::kObject) AppendJsonSortKey(key, member.key, arena);
    AppendJsonSortKey(key, member.value, arena);
  }
}

// The sort key decides the order. The text after it exists only for DecodeKeyValue.
void AppendJsonb(std::string& key, std::string_view json) {
  Arena arena;
  std::string sort_key;
  // PostgreSQL sorts an empty top-level array before every other value.
  if (json != "[]") AppendJsonSortKey(sort_key, json, arena);
  AppendTerminated(key, sort_key);
  AppendTerminated(key, TrimJsonNumbers(json));
}

void AppendAscending(std::string& key, const Value& value) {
  const TypeId type = GetOrderingType(value.GetType());
  if (type == TypeId::kInt8) return AppendInteger(key, value.GetInteger());
  if (IsArrayType(type) || type == TypeId::kRecord) {
    key += static_cast<char>(kArrayTag);
    Value element;
    for (ElementReader reader(value); reader.ReadNext(element);) AppendKeyValue(key, element);
    key += kTerminator;
    return;
  }
  key += static_cast<char>(kFirstTypeTag + static_cast<uint8_t>(type));
  switch (type) {
    case TypeId::kFloat8:
      return AppendFloat(key, value.GetFloat());
    case TypeId::kNumeric:
      return AppendNumeric(key, value);
    case TypeId::kLsn:
    case TypeId::kUuid:
      key += value.GetBytes();
      return;
    case TypeId::kInterval: {
      const __int128 span = GetInterval(value).GetSpan();
      AppendInteger(key, static_cast<int64_t>(DivideFloor(span, kMicrosecondsPerDay)));
      return AppendInteger(key, static_cast<int64_t>(GetFloorRemainder(span, kMicrosecondsPerDay)));
    }
    case TypeId::kJsonb:
      return AppendJsonb(key, value.GetBytes());
    default:
      if (value.HasBytes()) return AppendTerminated(key, GetSignificantBytes(value));
      return AppendInteger(key, value.GetInteger());
  }
}

// Returns an interval of the encoded span, with as much of it in days as fits.
Value ReadInterval(ByteReader& reader, Arena& arena) {
  int64_t days = ReadInteger(reader);
  Interval interval{.microseconds = ReadInteger(reader)};
  if (!std::in_range<int32_t>(days)) {
    interval.months = static_cast<int32_t>(std::clamp<int64_t>(days / 30, INT32_MIN, INT32_MAX));
    days -= int64_t{interval.months} * 30;
  }
  interval.days = static_cast<int32_t>(days);
  return MakeInterval(interval, arena);
}

Value ReadAscending(ByteReader& reader, TypeId type, Arena& arena, int depth);

Value ReadElements(ByteReader& reader, TypeId type, Arena& arena, int depth) {
  constexpr int kMaximumDepth = 100;
  if (depth > kMaximumDepth) reader.MarkFailed();
  const bool is_array = IsArrayType(type);
  std::vector<Value> elements;
  while (!reader.HasFailed() && !reader.GetRemaining().starts_with(kTerminator)) {
    elements.push_back(ReadAscending(reader, is_array ? GetElementType(type) : TypeId::kUnknown,
                                     arena, depth + 1));
  }
  reader.ReadBytes(1);
  return MakeArray(is_array ? type : TypeId::kRecord, elements, arena);
}

Value ReadAscending(ByteReader& reader, TypeId type, Arena& arena, int depth) {
  const auto tag = ByteReader(reader).ReadBigEndian<uint8_t>();
  if (tag < kArrayTag) {
    return Value::MakeInteger(IsIntegerType(type) ? type : TypeId::kInt8, ReadInteger(reader));
  }
  reader.ReadBytes(1);
  if (tag == static_cast<uint8_t>(kNullsLastKeyByte)) return {};
  if (tag == kArrayTag) return ReadElements(reader, type, arena, depth);
  const TypeId stored_type{static_cast<uint8_t>(tag - kFirstTypeTag)};
  if (tag - kFirstTypeTag >= kScalarTypeCount) {
    reader.MarkFailed();
    return {};
  }
  if (type == TypeId::kUnknown || GetOrderingType(type) != stored_type) type = stored_type;
  switch (stored_type) {
    case TypeId::kFloat8: {
      const auto bits = reader.ReadBigEndian<uint64_t>();
      return Value::MakeFloat(
          type, std::bit_cast<double>((bits & kSignBit) != 0 ? bits ^ kSignBit : ~bits));
    }
    case TypeId::kNumeric:
      return ReadNumeric(reader, arena);
    case TypeId::kLsn:
    case TypeId::kUuid:
      return Value::MakeBytes(type, arena.CopyBytes(reader.ReadBytes(GetTypeSizeBytes(type))));
    case TypeId::kInterval:
      return ReadInterval(reader, arena);
    case TypeId::kJsonb:
      reader.ReadNulTerminated();
      [[fallthrough]];
    default:
      if (GetRepresentation(type) != Representation::kBytes) {
        return Value::MakeInteger(type, ReadInteger(reader));
      }
      return Value::MakeBytes(type, arena.CopyBytes(ReadTerminated(reader)));
  }
}

}  // namespace

void AppendKeyValue(std::string& key, const Value& value, KeyOrder order) {
  if (IsIntegerType(value.GetType()) && !order.is_descending)
    return AppendInteger(key, value.GetInteger());
  if (value.IsNull()) {
    key += order.has_nulls_first ? kNullsFirstKeyByte : kNullsLastKeyByte;
    return;
  }
  const size_t offset = key.size();
  AppendAscending(key, value);
  if (order.is_descending) InvertBytes(key, offset);
}

Status DecodeKeyValue(std::string_view& key, TypeId type, Arena& arena, Value& result) {
  if (TryDecodeAscendingInteger(key, type, result)) return MakeOkStatus();
  ByteReader reader(key);
  const auto read = [&](ByteReader& source) { result = ReadAscending(source, type, arena, 0); };
  if (key.starts_with(kNullsFirstKeyByte) || key.starts_with(kNullsLastKeyByte)) {
    reader.ReadBytes(1);
    result = Value();
  } else if (!key.empty() && static_cast<uint8_t>(key.front()) >= 0x80) {
    ReadInverted(reader, read);
  } else {
    read(reader);
  }
  if (reader.HasFailed()) {
    return MakeError(StatusCode::kDataCorrupted, "malformed key value in {} bytes", key.size());
  }
  key = reader.GetRemaining();
  return MakeOkStatus();
}

bool IsKeyEncodingLossless(TypeId type) {
  type = GetElementType(type);
  return !IsFloatType(type) && type != TypeId::kNumeric && type != TypeId::kBpchar &&
         type != TypeId::kInterval && type != TypeId::kJsonb && type != TypeId::kRecord;
}

}  // namespace tallydb::sql
