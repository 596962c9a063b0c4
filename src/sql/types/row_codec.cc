#include "sql/types/row_codec.h"

#include <absl/container/fixed_array.h>

#include <array>
#include <boost/endian/conversion.hpp>
#include <cstring>

#include "base/coding.h"
#include "sql/types/errors.h"

namespace tallydb::sql {
namespace {

// The first byte of a value is its TypeId or one of these. See also kZeroLowerBoundTag.
constexpr uint8_t kNullTag = 0x7F;
constexpr uint8_t kLargeNumericTag = 0x7E;

// A tag, and two varints or a float. It includes the surplus bytes of WriteWordVarint.
constexpr size_t kMaximumFixedSizeBytes = 16;

enum class Payload : uint8_t { kInvalid, kNone, kInteger, kFloat, kNumeric, kBytes };

const std::array<Payload, 256> kPayloadByTag = [] {
  std::array<Payload, 256> payloads{};
  for (size_t tag = 0; tag < payloads.size(); ++tag) {
    const TypeId type{static_cast<uint8_t>(tag)};
    if (!IsValidType(type)) continue;
    constexpr Payload kByRepresentation[] = {Payload::kInteger, Payload::kFloat, Payload::kNumeric,
                                             Payload::kBytes};
    payloads[tag] = kByRepresentation[static_cast<int>(GetRepresentation(type))];
  }
  payloads[kNullTag] = Payload::kNone;
  payloads[kLargeNumericTag] = Payload::kBytes;
  return payloads;
}();

uint64_t EncodeZigzag(int64_t value) { return static_cast<uint64_t>(value) << 1 ^ (value >> 63); }
int64_t DecodeZigzag(uint64_t value) { return static_cast<int64_t>(value >> 1 ^ -(value & 1)); }

// Amounts, keys and timestamps need several bytes. The next two functions convert up to eight at
// once, because the loops of WriteVarint and ReadVarint mispredict their last iteration.
constexpr uint64_t kContinuationBits = 0x8080'8080'8080'8080;

// As WriteVarint, but can overwrite eight bytes.
char* WriteWordVarint(char* output, uint64_t value) {
  if (value < 0x80 || value >> 56 != 0) return WriteVarint(output, value);
  uint64_t word = (value & 0x0FFF'FFFF) | (value >> 28 << 32);
  word = (word & 0x0000'3FFF'0000'3FFF) | (word & 0x0FFF'C000'0FFF'C000) << 2;
  word = (word & 0x007F'007F'007F'007F) | (word & 0x3F80'3F80'3F80'3F80) << 1;
  const auto last_index = static_cast<unsigned>(std::bit_width(word) - 1) / 8;
  word |= kContinuationBits & ((uint64_t{1} << 8 * last_index) - 1);
  boost::endian::store_little_u64(reinterpret_cast<unsigned char*>(output), word);
  return output + last_index + 1;
}

[[gnu::always_inline]] inline uint64_t ReadWordVarint(ByteReader& reader) {
  const std::string_view bytes = reader.GetRemaining();
  if (bytes.size() < sizeof(uint64_t) || static_cast<uint8_t>(bytes[0]) < 0x80)
    return reader.ReadVarint();
  uint64_t word =
      boost::endian::load_little_u64(reinterpret_cast<const unsigned char*>(bytes.data()));
  const uint64_t end_bits = ~word & kContinuationBits;
  if (end_bits == 0) return reader.ReadVarint();
  reader.ReadBytes(std::countr_zero(end_bits) / 8 + 1);
  word &= end_bits ^ (end_bits - 1);
  word = (word & 0x007F'007F'007F'007F) | (word & 0x7F00'7F00'7F00'7F00) >> 1;
  word = (word & 0x0000'3FFF'0000'3FFF) | (word & 0x3FFF'0000'3FFF'0000) >> 2;
  return (word & 0x0FFF'FFFF) | (word >> 32 << 28);
}

[[noreturn, gnu::cold, gnu::noinline]] void AbortOnInvalidTag(uint8_t tag) {
  AbortOnFailedCheck(__FILE__, __LINE__, "IsValidType", fmt::format("tag={}", tag));
}

char* WriteValue(char* output, const Value& value) {
  auto tag = static_cast<uint8_t>(value.GetType());
  if (value.IsNull()) tag = kNullTag;
  if (value.GetType() == TypeId::kNumeric && value.HasBytes()) tag = kLargeNumericTag;
  *output++ = static_cast<char>(tag);
  switch (kPayloadByTag[tag]) {
    case Payload::kInteger:
      return WriteWordVarint(output, EncodeZigzag(value.GetInteger()));
    case Payload::kFloat:
      StoreBigEndian(output, std::bit_cast<uint64_t>(value.GetFloat()));
      return output + sizeof(double);
    case Payload::kNumeric:
      return WriteWordVarint(WriteVarint(output, value.GetInlineScale()),
                             EncodeZigzag(value.GetInteger()));
    case Payload::kBytes: {
      const std::string_view bytes = value.GetBytes();
      output = WriteVarint(output, bytes.size());
      return output + bytes.copy(output, bytes.size());
    }
    case Payload::kNone:
      return output;
    case Payload::kInvalid:
      break;
  }
  AbortOnInvalidTag(tag);
}

[[gnu::always_inline]] inline void ReadValue(ByteReader& reader, Value& value) {
  const auto tag = reader.ReadBigEndian<uint8_t>();
  const TypeId type{tag};
  switch (kPayloadByTag[tag]) {
    case Payload::kInteger:
      value = Value::MakeInteger(type, DecodeZigzag(ReadWordVarint(reader)));
      break;
    case Payload::kFloat:
      value = Value::MakeFloat(type, std::bit_cast<double>(reader.ReadBigEndian<uint64_t>()));
      break;
    case Payload::kNumeric: {
      const auto scale = static_cast<uint16_t>(reader.ReadVarint());
      value = Value::MakeNumeric(DecodeZigzag(ReadWordVarint(reader)), scale);
      break;
    }
    case Payload::kBytes:
      value = Value::MakeBytes(tag == kLargeNumericTag ? TypeId::kNumeric : type,
                               reader.ReadLengthPrefixed());
      break;
    case Payload::kNone:
      value = Value();
      break;
    case Payload::kInvalid:
      reader.MarkFailed();
      break;
  }
}

size_t GetMaximumRowSize(std::span<const Value> values) {
  size_t size_bytes = values.size() * kMaximumFixedSizeBytes;
  for (const Value& value : values) {
    if (value.HasBytes()) size_bytes += value.GetBytes().size();
  }
  return size_bytes;
}

[[gnu::flatten]] char* WriteValues(char* output, std::span<const Value> values) {
  for (const Value& value : values) output = WriteValue(output, value);
  return output;
}

[[gnu::cold, gnu::noinline]] Status MakeCorruptRowError(size_t row_size_bytes) {
  return MakeError(StatusCode::kDataCorrupted, "malformed row of {} bytes", row_size_bytes);
}

}  // namespace

Status TryAppendRow(std::string& row, std::span<const Value> values) {
  RETURN_IF_ERROR(CheckRecordPartSize(SumValueSizes(values)));
  AppendRow(row, values);
  return {};
}

void AppendRow(std::string& row, std::span<const Value> values) {
  const size_t maximum_size_bytes = GetMaximumRowSize(values);
  if (char buffer[1024]; maximum_size_bytes <= sizeof(buffer)) {
    row.append(buffer, WriteValues(buffer, values) - buffer);
    return;
  }
  const size_t offset = row.size();
  row.resize(offset + maximum_size_bytes);
  row.erase(WriteValues(row.data() + offset, values) - row.data());
}

std::string_view EncodeRow(std::span<const Value> values, Arena& arena) {
  absl::FixedArray<char, 2048> buffer(GetMaximumRowSize(values));
  return arena.CopyBytes({buffer.data(), WriteValues(buffer.data(), values)});
}

// A call that is not inlined would keep the reader in memory.
[[gnu::flatten]] Result<size_t> DecodeRow(std::string_view row, std::span<Value> values) {
  ByteReader reader(row);
  size_t count = 0;
  while (count < values.size() && !reader.IsAtEnd()) ReadValue(reader, values[count++]);
  if (reader.HasFailed()) return MakeCorruptRowError(row.size());
  return count;
}

[[gnu::flatten]] bool DecodeRowAt(std::string_view row, std::span<const int> indexes,
                                  Value* values) {
  ByteReader reader(row);
  for (const int index : indexes) ReadValue(reader, values[index]);
  return !reader.HasFailed();
}

Result<std::vector<Value>> DecodeEntireRow(std::string_view row) {
  std::vector<Value> values;
  for (std::string_view remaining = row; !remaining.empty();) {
    if (!ReadRowValue(remaining, values.emplace_back())) return MakeCorruptRowError(row.size());
  }
  return values;
}

[[gnu::flatten]] bool ReadRowValue(std::string_view& row, Value& value) {
  if (row.empty()) return false;
  ByteReader reader(row);
  ReadValue(reader, value);
  row = reader.GetRemaining();
  return !reader.HasFailed();
}

[[gnu::flatten]] size_t SkipRowValues(std::string_view& row, size_t count) {
  ByteReader reader(row);
  size_t skipped_count = 0;
  for (Value value; skipped_count < count && !reader.IsAtEnd(); ++skipped_count)
    ReadValue(reader, value);
  row = reader.GetRemaining();
  return skipped_count - (reader.HasFailed() ? 1 : 0);
}

}  // namespace tallydb::sql
