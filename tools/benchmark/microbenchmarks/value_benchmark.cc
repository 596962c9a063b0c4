// Prints the CPU time of the value operations that statements spend most of their time in.

#include <ctime>

#include "base/testing/status_assertions.h"
#include "sql/types/comparison.h"
#include "sql/types/json.h"
#include "sql/types/key_codec.h"
#include "sql/types/numeric.h"
#include "sql/types/row_codec.h"
#include "sql/types/text_format.h"

namespace tallydb::sql {
namespace {

using enum TypeId;

class ValueBenchmark {
 public:
  void RunAll() {
    MeasureRow();
    MeasureType(kInt8, "4611686018427387");
    MeasureType(kText, "payment for order 000123456789");
    MeasureType(kUuid, "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11");
    MeasureType(kTimestampTz, "2026-01-06 09:30:12.345678+00");
    constexpr std::string_view kJson =
        R"({"id": 123456, "tags": ["a", "b"], "order": "000123456789"})";
    MeasureType(kJsonb, kJson);
    Measure("jsonb: find the members", [&] { CHECK(CountJsonMembers(kJson) == 3, "{}", kJson); });
    const Value document = Value::MakeBytes(kJsonb, kJson);
    const Value other_document =
        Value::MakeBytes(kJsonb, R"({"id": 123456, "tags": ["a", "b"], "order": "000123456780"})");
    Measure("jsonb: compare unequal documents",
            [&] { CHECK(CompareValues(document, other_document) > 0, "{}", kJson); });
    for (const std::string& text : {std::string("12345678.90"), "12345678." + std::string(18, '9'),
                                    std::string(13'000, '7'), std::string(130'000, '7')}) {
      MeasureType(kNumeric, text);
      MeasureArithmetic(text);
    }
  }

 private:
  template <typename Operation>
  void Measure(const std::string& name, Operation operation) {
    constexpr clock_t kMinimumDuration = CLOCKS_PER_SEC / 10;
    for (int64_t count = 1;; count *= 2) {
      const clock_t start = std::clock();
      for (int64_t iteration = 0; iteration < count; ++iteration) {
        operation();
        arena_.Reset();
        output_.clear();
      }
      if (const clock_t duration = std::clock() - start; duration >= kMinimumDuration) {
        return fmt::print("{:<55}{:>12.0f} ns\n", name, 1e9 * duration / CLOCKS_PER_SEC / count);
      }
    }
  }

  static void CheckStatus(const Status& status) { CHECK(status.IsOk(), "{}", status.ToString()); }

  Value ParseConstant(TypeId type, std::string_view text) {
    CheckStatus(ParseText(context_, {type}, text, result_));
    return result_.CopyTo(constants_);
  }

  void MeasureRow() {
    Value row[] = {Value::MakeInt8(7'654'321), Value::MakeInt8(1'000'000'000), Value::MakeInt8(17),
                   Value::MakeText("owner of account 7654321")};
    std::string encoded;
    AppendRow(encoded, row);
    Measure("account row: encode", [&] { AppendRow(output_, row); });
    Measure("account row: decode", [&] { GetValueOrAbort(DecodeRow(encoded, row)); });
  }

  void MeasureType(TypeId type, std::string_view text) {
    const Value value = ParseConstant(type, text);
    const std::string name = fmt::format("{}, {} characters: ", FormatType(type), text.size());
    Measure(name + "parse", [&] { CheckStatus(ParseText(context_, {type}, text, result_)); });
    Measure(name + "print", [&] { AppendText(context_, value, output_); });
    Measure(name + "key", [&] { AppendKeyValue(output_, value); });
  }

  void MeasureArithmetic(std::string_view text) {
    const Value value = ParseConstant(kNumeric, text);
    const Value rate = ParseConstant(kNumeric, "1.075");
    const std::string name = fmt::format("numeric, {} characters: ", text.size());
    Measure(name + "add", [&] { CheckStatus(AddNumerics(value, rate, arena_, result_)); });
    Measure(name + "divide", [&] { CheckStatus(DivideNumerics(value, rate, arena_, result_)); });
    Measure(name + "compare", [&] { CHECK(CompareValues(value, rate) > 0, "{}", name); });
  }

  Arena arena_;
  Arena constants_;
  EvaluationContext context_{.arena = &arena_};
  std::string output_;
  Value result_;
};

}  // namespace
}  // namespace tallydb::sql

int main() { tallydb::sql::ValueBenchmark().RunAll(); }
