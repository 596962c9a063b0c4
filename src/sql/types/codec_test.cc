// Tests of the stored formats. tests/differential checks the text and binary formats.

#include <absl/strings/escaping.h>

#include <random>

#include "base/coding.h"
#include "sql/types/binary_format.h"
#include "sql/types/comparison.h"
#include "sql/types/key_codec.h"
#include "sql/types/row_codec.h"
#include "sql/types/testing/value_fixture.h"

namespace tallydb::sql {
namespace {

using enum TypeId;

struct SortedSample {
  TypeId type;
  std::vector<std::string_view> texts;  // Strictly ascending.
};

const SortedSample kSortedSamples[] = {
    {kBool, {"f", "t"}},
    {kInt8,
     {"-9223372036854775808", "-9223372036854775807", "-65536", "-257", "-256", "-255", "-1", "0",
      "1", "255", "256", "4294967296", "9223372036854775807"}},
    {kInt2, {"-32768", "0", "32767"}},
    {kFloat8, {"-Infinity", "-1e+300", "-1", "-5e-324", "0", "5e-324", "1.5", "Infinity", "NaN"}},
    {kFloat4, {"-1.5", "0.1", "3.4e+38"}},
    {kNumeric,
     {"-Infinity", "-100000000000000000000000.5", "-10", "-9.99", "-9.9", "-0.001", "0", "0.00001",
      "0.1", "0.101", "1", "1.01", "10", "99", "100", "9223372036854775808", "Infinity", "NaN"}},
    {kText, {"", "\x01", "\x01\x01", "\x02", "A", "a", "a ", "aa", "b", "é"}},
    {kBpchar, {"", "a", "a\tb", "ab"}},
    {kBytea, {"\\x", "\\x00", "\\x0000", "\\x0001", "\\x01", "\\x02", "\\xff", "\\xff00"}},
    {kUuid, {"00000000-0000-0000-0000-000000000000", "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"}},
    {kDate, {"-infinity", "0044-03-15 BC", "1999-12-31", "2000-01-01", "infinity"}},
    {kTimestampTz, {"-infinity", "1970-01-01 00:00:00+00", "2024-02-29 12:00:00.5+00", "infinity"}},
    {kInterval,
     {"-1 years", "-00:00:00.000001", "00:00:00", "23:59:59", "1 day", "29 days", "1 mon"}},
    {kJsonb,
     {"[]", "null", "\"a\"", "\"b\"", "-1", "2", "10", "false", "true", "[3]", "[1, 2]", "{}",
      "{\"a\": 1}", "{\"a\": 2}", "{\"a\": 1, \"b\": 1}"}},
    {MakeArrayType(kInt4), {"{}", "{-1}", "{1}", "{1,2}", "{1,NULL}", "{2}", "{NULL}"}},
    {MakeArrayType(kNumeric), {"{-1.5,2}", "{-1.5,3}", "{0}"}},
    {kOid, {"0", "4294967295"}},
};

std::string EncodeKey(const Value& value, KeyOrder order = {}) {
  std::string key;
  AppendKeyValue(key, value, order);
  return key;
}

class CodecTest : public ValueFixture {
 protected:
  std::vector<Value> ParseSample(const SortedSample& sample) {
    std::vector<Value> values;
    values.reserve(sample.texts.size());
    for (const std::string_view text : sample.texts)
      values.push_back(ParseValue(sample.type, text));
    return values;
  }

  std::vector<Value> ParseAllSamples() {
    std::vector<Value> values;
    for (const SortedSample& sample : kSortedSamples) {
      std::ranges::copy(ParseSample(sample), std::back_inserter(values));
    }
    return values;
  }
};

TEST_F(CodecTest, KeyOrderEqualsValueOrderWhateverColumnFollows) {
  for (const SortedSample& sample : kSortedSamples) {
    const std::vector<Value> values = ParseSample(sample);
    for (size_t low = 0; low < values.size(); ++low) {
      for (size_t high = low + 1; high < values.size(); ++high) {
        SCOPED_TRACE(fmt::format("{} < {}", sample.texts[low], sample.texts[high]));
        EXPECT_LT(CompareValues(values[low], values[high]), 0);
        EXPECT_GT(CompareValues(values[high], values[low]), 0);
        EXPECT_LT(EncodeKey(values[low]) + "\xFF\xFF", EncodeKey(values[high]));
        EXPECT_LT(EncodeKey(values[high], {.is_descending = true}) + "\xFF\xFF",
                  EncodeKey(values[low], {.is_descending = true}));
      }
    }
  }
}

TEST_F(CodecTest, NullKeysAreAtTheRequestedEndInBothDirections) {
  for (const Value& value : ParseAllSamples()) {
    for (const bool is_descending : {false, true}) {
      const std::string key = EncodeKey(value, {is_descending});
      EXPECT_LT(EncodeKey({}, {is_descending, /*has_nulls_first=*/true}) + "\xFF", key);
      EXPECT_GT(EncodeKey({}, {is_descending, /*has_nulls_first=*/false}), key + "\xFF");
    }
  }
}

TEST_F(CodecTest, EqualValuesHaveEqualKeysAndHashes) {
  const std::pair<Value, Value> pairs[] = {
      {Value::MakeInt2(7), Value::MakeInt8(7)},
      {ParseValue(kFloat8, "-0"), ParseValue(kFloat4, "0")},
      {ParseValue(kFloat8, "-NaN"), ParseValue(kFloat8, "NaN")},
      {ParseValue(kNumeric, "1.5"), ParseValue(kNumeric, "1.500000000000000000000000")},
      {ParseValue(kNumeric, "-0.00"), ParseValue(kNumeric, "0")},
      {ParseValue(kBpchar, "a  "), ParseValue(kBpchar, "a")},
      {ParseValue(kVarchar, "a"), ParseValue(kText, "a")},
      {ParseValue(kInterval, "1 mon"), ParseValue(kInterval, "720 hours")},
      {ParseValue(kJsonb, R"({"b":1.0,"a":[2]})"), ParseValue(kJsonb, R"({"a":[2.00],"b":1})")},
      {ParseValue(MakeArrayType(kInt2), "{1}"), ParseValue(MakeArrayType(kInt8), "{1}")}};
  for (const auto& [left, right] : pairs) {
    SCOPED_TRACE(FormatValue(left));
    EXPECT_EQ(CompareValues(left, right), 0);
    EXPECT_EQ(EncodeKey(left), EncodeKey(right));
  }
}

TEST_F(CodecTest, ConcatenatedKeysDecodeWithAndWithoutTheirTypes) {
  std::vector<Value> values = ParseAllSamples();
  values.emplace_back();
  for (const bool is_descending : {false, true}) {
    std::string key;
    for (const Value& value : values) AppendKeyValue(key, value, {is_descending});
    std::string_view typed_key = key;
    std::string_view untyped_key = key;
    for (const Value& expected : values) {
      Value value;
      ASSERT_OK(DecodeKeyValue(untyped_key, kUnknown, arena_, value));
      EXPECT_EQ(EncodeKey(value), EncodeKey(expected));
      ASSERT_OK(DecodeKeyValue(typed_key, expected.GetType(), arena_, value));
      EXPECT_EQ(value.GetType(), expected.GetType());
      EXPECT_EQ(CompareValues(value, expected), 0) << FormatValue(expected);
    }
    EXPECT_TRUE(typed_key.empty());
  }
}

TEST_F(CodecTest, RowsAndBinaryValuesRoundTrip) {
  for (const SortedSample& sample : kSortedSamples) {
    std::string row;
    AppendRow(row, ParseSample(sample));
    const std::vector<Value> values = GetValueOrAbort(DecodeEntireRow(row));
    ASSERT_EQ(values.size(), sample.texts.size());
    for (size_t index = 0; index < values.size(); ++index) {
      EXPECT_EQ(values[index].GetType(), sample.type);
      std::string bytes;
      AppendBinary({sample.type}, values[index], bytes);
      Value parsed;
      ASSERT_OK(ParseBinary(context_, {sample.type}, bytes, parsed));
      EXPECT_EQ(FormatValue(parsed), sample.texts[index]);
    }
  }
}

TEST_F(CodecTest, IntegersOfEveryWidthAreStoredAsZigzagVarints) {
  std::mt19937_64 random(1);
  for (int width = 0; width < 64; ++width) {
    const uint64_t top_bit = uint64_t{1} << width;
    for (const uint64_t zigzag : {top_bit - 1, top_bit, top_bit + random() % top_bit}) {
      const auto integer = static_cast<int64_t>(zigzag >> 1 ^ -(zigzag & 1));
      std::string expected_row(1, static_cast<char>(kInt8));
      AppendVarint(expected_row, zigzag);
      std::string row;
      AppendRowValue(row, Value::MakeInt8(integer));
      ASSERT_EQ(row, expected_row) << "integer=" << integer;
      for (const std::string& suffix :
           {std::string(), std::string(8, '\xFF'), std::string(8, '\x7F')}) {
        const std::string bytes = row + suffix;
        std::string_view remaining = bytes;
        Value value;
        ASSERT_TRUE(ReadRowValue(remaining, value));
        EXPECT_EQ(value.GetInteger(), integer);
        EXPECT_EQ(remaining, suffix);
      }
    }
  }
}

TEST_F(CodecTest, SkippingValuesOfATruncatedRowEqualsReadingThem) {
  std::string row;
  for (const SortedSample& sample : kSortedSamples) AppendRow(row, ParseSample(sample));
  for (size_t size_bytes = 0; size_bytes <= row.size(); ++size_bytes) {
    for (const size_t count : {0, 1, 30, 1000}) {
      std::string_view expected_suffix(row.data(), size_bytes);
      std::string_view suffix = expected_suffix;
      size_t expected_count = 0;
      for (Value value; expected_count < count && ReadRowValue(expected_suffix, value);)
        ++expected_count;
      ASSERT_EQ(SkipRowValues(suffix, count), expected_count) << "size_bytes=" << size_bytes;
      ASSERT_EQ(suffix, expected_suffix) << "size_bytes=" << size_bytes;
    }
  }
}

TEST_F(CodecTest, ShortRowLeavesLaterColumnsUnchanged) {
  std::string row;
  AppendRow(row, std::array{Value::MakeInt4(1), Value()});
  Value values[] = {Value::MakeInt4(7), Value::MakeInt4(8), Value::MakeInt4(9)};

  EXPECT_EQ(GetValueOrAbort(DecodeRow(row, values)), 2);

  EXPECT_EQ(values[0].GetInteger(), 1);
  EXPECT_TRUE(values[1].IsNull());
  EXPECT_EQ(values[2].GetInteger(), 9);
}

// Existing data directories hold these bytes.
TEST_F(CodecTest, StoredEncodingsDoNotChange) {
  const Value values[] = {Value::MakeInt8(300),
                          Value::MakeInt4(-1),
                          Value::MakeText("ab"),
                          ParseValue(kNumeric, "12.50"),
                          ParseValue(kDate, "2000-01-02"),
                          Value()};
  std::string row;
  AppendRow(row, values);
  std::string key;
  for (const Value& value : values) AppendKeyValue(key, value);

  EXPECT_EQ(absl::BytesToHexString(row),
            "04d804"
            "0301"
            "08026162"
            "0702c413"
            "0d02"
            "7f");
  EXPECT_EQ(absl::BytesToHexString(key),
            "12012c"
            "0ffe"
            "28616200"
            "270411020d3300"
            "2d1101"
            "ff");
}

TEST_F(CodecTest, TruncatedKeysAndRowsAreReportedAsCorrupt) {
  for (const Value& value : ParseAllSamples()) {
    const std::string key = EncodeKey(value);
    for (size_t size = 0; size < key.size(); ++size) {
      std::string_view prefix(key.data(), size);
      Value decoded;
      EXPECT_EQ(DecodeKeyValue(prefix, kUnknown, arena_, decoded).GetCode(),
                StatusCode::kDataCorrupted);
    }
    std::string row;
    AppendRowValue(row, value);
    for (row.pop_back(); !row.empty(); row.pop_back()) {
      EXPECT_EQ(DecodeEntireRow(row).GetStatus().GetCode(), StatusCode::kDataCorrupted);
    }
  }
}

// Whatever input is accepted must give a value that prints and reads back as itself.
TEST_F(CodecTest, MutatedClientInputIsRejectedOrRoundTrips) {
  constexpr uint32_t kSeed = 1;
  std::mt19937 random(kSeed);
  constexpr std::string_view kCharacters = "0019-+.:e ,{}[]\"\\xTZ";
  for (const Value& original : ParseAllSamples()) {
    const Type type{original.GetType()};
    for (int iteration = 0; iteration < 400; ++iteration) {
      const bool is_binary = iteration % 2 == 0;
      std::string input = is_binary ? "" : FormatValue(original);
      if (is_binary) AppendBinary(type, original, input);
      for (uint32_t count = random() % 3 + 1; count > 0; --count) {
        input.replace(
            random() % (input.size() + 1), random() % 2, random() % 2,
            is_binary ? static_cast<char>(random()) : kCharacters[random() % kCharacters.size()]);
      }
      if (!is_binary && !ValidateUtf8(input).IsOk()) continue;
      Value value;
      if (!(is_binary ? ParseBinary : ParseText)(context_, type, input, value).IsOk()) continue;
      ASSERT_EQ(EncodeKey(ParseValue(type, FormatValue(value))), EncodeKey(value))
          << "seed=" << kSeed << " value=" << FormatValue(value);
    }
  }
}

}  // namespace
}  // namespace tallydb::sql
