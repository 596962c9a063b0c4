#include "sql/copy/copy_format.h"

#include <gmock/gmock.h>

#include <random>

#include "base/testing/status_assertions.h"

namespace tallydb::sql {
namespace {

using Rows = std::vector<std::vector<std::optional<std::string>>>;

const CopyFormat kCsv{.is_csv = true, .delimiter = ',', .null_text = ""};

Result<Rows> ReadRows(const CopyFormat& format, std::string_view data, size_t message_size_bytes) {
  CopyReader reader(format, [&]() -> Result<std::string_view> {
    const std::string_view message = data.substr(0, message_size_bytes);
    data.remove_prefix(message.size());
    return message;
  });
  for (Rows rows;;) {
    ASSIGN_OR_RETURN(const bool has_row, reader.ReadRow());
    if (!has_row) return rows;
    auto& row = rows.emplace_back();
    for (const CopyField& field : reader.GetFields()) {
      row.push_back(field.is_null ? std::nullopt : std::optional<std::string>(field.text));
    }
  }
}

TEST(CopyFormatTest, RandomRowsRoundTripWithEveryLineEndingAndMessageSize) {
  const CopyFormat escaped_csv{true, ';', '\'', '\\', "N"};
  constexpr std::string_view kAlphabet = "a,;\t\r\n\"'\\.N";
  std::mt19937 random(1);
  for (int i = 0; i < 3000; ++i) {
    const CopyFormat format = i % 3 == 0 ? CopyFormat{} : i % 3 == 1 ? kCsv : escaped_csv;
    const std::string line_ending = std::array{"\n", "\r\n", "\r"}[random() % 3];
    std::string data = random() % 2 == 0 ? "" : "\xEF\xBB\xBF";
    Rows expected_rows(3);
    for (auto& row : expected_rows) {
      for (unsigned column_count = random() % 3 + 1; column_count-- > 0;) {
        auto& field = row.emplace_back();
        if (random() % 5 == 0) {
          data += format.null_text;
        } else {
          field.emplace(random() % 4, ' ');
          for (char& character : *field) character = kAlphabet[random() % kAlphabet.size()];
          AppendCopyField(format, *field, /*should_force_quote=*/false, data);
        }
        data += column_count > 0 ? std::string(1, format.delimiter) : line_ending;
      }
    }
    const Result<Rows> rows = ReadRows(format, data, random() % 8 + 1);
    ASSERT_OK(rows) << data;
    ASSERT_EQ(*rows, expected_rows) << data;
  }
}

TEST(CopyFormatTest, RefusesEscapeThatDecodesToInvalidText) {
  EXPECT_EQ(ReadRows({}, "a\\000\n", 64).GetStatus().GetCode(),
            StatusCode::kCharacterNotInRepertoire);
  EXPECT_EQ(ReadRows({}, "\\xE9\n", 64).GetStatus().GetCode(),
            StatusCode::kCharacterNotInRepertoire);
}

TEST(CopyFormatTest, RefusesEndlessQuotedField) {
  const std::string message(1 << 20, 'a');
  CopyReader reader(kCsv, [&, is_first = true]() mutable -> Result<std::string_view> {
    return std::exchange(is_first, false) ? std::string_view("\"") : message;
  });
  EXPECT_EQ(reader.ReadRow().GetStatus().GetCode(), StatusCode::kProgramLimitExceeded);
}

}  // namespace
}  // namespace tallydb::sql
