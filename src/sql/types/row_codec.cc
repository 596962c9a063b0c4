#include "sql/types/row_codec.h"

#include <absl/container/fixed_array.h>

#include <array>
#include <cstring>

#include "base/coding.h"
#include "sql/types/errors.h"

namespace tallydb::sql {
namespace {

// The first byte of a value is its TypeId or one of these. See also kZeroLowerBoundTag.
constexpr uint8_t kNullTag = 0x7F;
constexpr uint8_t kLargeNumericTag = 0x7E;

// A tag, and two varints or a float.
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

char* WriteValue(char* output, const Value& value) {
  auto tag = static_cast<uint8_t>(value.GetType());
  if (value.IsNull()) tag = kNullTag;
  if (value.GetType() == TypeId::kNumeric && value.HasBytes()) tag = kLargeNumericTag;
  *output++ = static_cast<char>(tag);
  switch (kPayloadByTag[tag]) {
    case Payload::kInteger:
      return WriteVarint(output, EncodeZigzag(value.GetInteger()));
    case Payload::kFloat:
      StoreBigEndian(output, std::bit_cast<uint64_t>(value.GetFloat()));
      return output + sizeof(double);
    case Payload::kNumeric:
      return WriteVarint(WriteVarint(output, value.GetInlineScale()),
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
  AbortOnFailedCheck(__FILE__, __LINE__, "IsValidType", fmt::format("tag={}", tag));
}

[[gnu::always_inline]] inline void ReadValue(ByteReader& reader, Value& value) {
  const auto tag = reader.ReadBigEndian<uint8_t>();
  const TypeId type{tag};
  switch (kPayloadByTag[tag]) {
    case Payload::kInteger:
      value = Value::MakeInteger(type, DecodeZigzag(reader.ReadVarint()));
      break;
    case Payload::kFloat:
      value = Value::MakeFloat(type, std::bit_cast<double>(reader.ReadBigEndian<uint64_t>()));
      break;
    case Payload::kNumeric: {
      const auto scale = static_cast<uint16_t>(reader.ReadVarint());
      value = Value::MakeNumeric(DecodeZigzag(reader.ReadVarint()), scale);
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

char* WriteValues(char* output, std::span<const Value> values) {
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
  const size_t offset = row.size();
  row.resize(offset + GetMaximumRowSize(values));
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

bool ReadRowValue(std::string_view& row, Value& value) {
  if (row.empty()) return false;
  ByteReader reader(row);
  ReadValue(reader, value);
  row = reader.GetRemaining();
  return !reader.HasFailed();
}

}  // namespace tallydb::sql
