#include "sql/types/bit_string.h"

#include <charconv>

#include "sql/types/errors.h"
#include "sql/types/strings.h"

namespace tallydb::sql {

Status ParseBitString(TypeId type, std::string_view text, Arena& arena, Value& result) {
  const bool is_hexadecimal = text.find_first_of("xX") == 0;
  if (text.find_first_of("bBxX") == 0) text.remove_prefix(1);
  const int digit_width = is_hexadecimal ? 4 : 1;
  RETURN_IF_ERROR(CheckValueSize(text.size() * digit_width));
  std::string bits;
  for (; !text.empty(); text.remove_prefix(1)) {
    unsigned digit = 0;
    if (std::from_chars(text.data(), text.data() + 1, digit, 1 << digit_width).ec != std::errc()) {
      return MakeError(StatusCode::kInvalidTextRepresentation, "\"{}\" is not a valid {} digit",
                       GetCharacterPrefix(text, 1), is_hexadecimal ? "hexadecimal" : "binary");
    }
    for (int shift = digit_width - 1; shift >= 0; --shift) bits += "01"[digit >> shift & 1];
  }
  result = Value::MakeBytes(type, arena.CopyBytes(bits));
  return MakeOkStatus();
}

Status ApplyBitLength(int32_t length, bool is_explicit_cast, Arena& arena, Value& value) {
  constexpr StatusCode kLengthMismatch{PackSqlState("22026")};
  const TypeId type = value.GetType();
  const int64_t bit_count = std::ssize(value.GetBytes());
  if (type == TypeId::kBit ? bit_count == length : bit_count <= length) return MakeOkStatus();
  if (!is_explicit_cast) {
    return MakeError(
        type == TypeId::kBit ? kLengthMismatch : StatusCode::kStringDataRightTruncation,
        "bit string length {} does not match type {}", bit_count, FormatType({type, length}));
  }
  std::string bits(value.GetBytes());
  bits.resize(length, '0');
  value = Value::MakeBytes(type, arena.CopyBytes(bits));
  return MakeOkStatus();
}

Status ConvertBitString(const Value& value, const Type& target, Arena& arena, Value& result) {
  if (IsIntegerType(target.id)) {
    const std::string_view bits = value.GetBytes();
    if (std::ssize(bits) > int64_t{8} * GetTypeSizeBytes(target.id))
      return MakeOutOfRangeError(target.id);
    uint64_t integer = 0;
    std::from_chars(bits.begin(), bits.end(), integer, 2);
    result = target.id == TypeId::kInt4 ? Value::MakeInt4(static_cast<int32_t>(integer))
                                        : Value::MakeInt8(static_cast<int64_t>(integer));
  } else if (value.HasBytes()) {
    result = value.WithType(target.id);
  } else {
    std::string bits;
    for (int shift = std::max(target.modifier, 1) - 1; shift >= 0; --shift)
      bits += "01"[value.GetInteger() >> std::min(shift, 63) & 1];
    result = Value::MakeBytes(target.id, arena.CopyBytes(bits));
  }
  return MakeOkStatus();
}

Status ReadBitStringBinary(TypeId type, ByteReader& reader, Arena& arena, Value& result) {
  const size_t bit_count = reader.ReadBigEndian<uint32_t>();
  const std::string_view bytes = reader.ReadBytes((bit_count + 7) / 8);
  if (reader.HasFailed()) return MakeOkStatus();
  RETURN_IF_ERROR(CheckValueSize(bit_count));
  char* bits = arena.AllocateBytes(bit_count);
  for (size_t i = 0; i < bit_count; ++i) bits[i] = "01"[bytes[i / 8] >> (7 - i % 8) & 1];
  result = Value::MakeBytes(type, {bits, bit_count});
  return MakeOkStatus();
}

void AppendBitStringBinary(std::string_view bits, std::string& output) {
  AppendBigEndian(output, static_cast<uint32_t>(bits.size()));
  for (size_t i = 0; i < bits.size(); ++i) {
    if (i % 8 == 0) output += '\0';
    output.back() = static_cast<char>(output.back() | (bits[i] - '0') << (7 - i % 8));
  }
}

}  // namespace tallydb::sql
