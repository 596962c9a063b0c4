#include "sql/types/numeric.h"

#include <random>

#include "sql/types/testing/value_fixture.h"

namespace tallydb::sql {
namespace {

class NumericTest : public ValueFixture {
 protected:
  using Operation = Status (*)(const Value&, const Value&, Arena&, Value&);

  Value Parse(std::string_view text) { return ParseValue(TypeId::kNumeric, text); }

  std::string Compute(Operation operation, std::string_view left, std::string_view right) {
    Value result;
    const Status status = operation(Parse(left), Parse(right), arena_, result);
    return FormatOutcome(status, result);
  }

  std::string ApplyModifier(std::string_view text, int32_t precision, int32_t scale) {
    const Type type = GetValueOrAbort(ResolveTypeName("numeric", std::array{precision, scale}));
    Value result;
    const Status status = ParseText(context_, type, text, result);
    return FormatOutcome(status, result);
  }
};

TEST_F(NumericTest, ArithmeticIsExactAcrossTheInlineLimit) {
  EXPECT_EQ(Compute(AddNumerics, "9223372036854775807", "1"), "9223372036854775808");
  EXPECT_EQ(Compute(SubtractNumerics, "0", "-9223372036854775808"), "9223372036854775808");
  EXPECT_EQ(Compute(AddNumerics, "9223372036854775807", "0.000000000000000001"),
            "9223372036854775807.000000000000000001");
  EXPECT_EQ(Compute(MultiplyNumerics, "-9223372036854775808", "-922337203685477580.8"),
            "8507059173023461586584365185794205286.4");
  EXPECT_EQ(Compute(GetNumericRemainder, "-9223372036854775808", "-1"), "0");
}

TEST_F(NumericTest, QuotientHasPostgresqlScale) {
  EXPECT_EQ(Compute(DivideNumerics, "1", "3"), "0.33333333333333333333");
  EXPECT_EQ(Compute(DivideNumerics, "10", "4"), "2.5000000000000000");
  EXPECT_EQ(Compute(DivideNumerics, "-200000", "3"), "-66666.666666666667");
  EXPECT_EQ(Compute(DivideNumerics, "1", "0.00"), "22012");
}

TEST_F(NumericTest, ModifierRoundsHalfAwayFromZeroAndThenChecksPrecision) {
  EXPECT_EQ(ApplyModifier("2.345", 5, 2), "2.35");
  EXPECT_EQ(ApplyModifier("-2.345", 5, 2), "-2.35");
  EXPECT_EQ(ApplyModifier("-0.004", 5, 2), "0.00");
  EXPECT_EQ(ApplyModifier("999.994", 5, 2), "999.99");
  EXPECT_EQ(ApplyModifier("999.995", 5, 2), "22003");
  EXPECT_EQ(ApplyModifier("1250", 2, -2), "1300");
  EXPECT_EQ(ApplyModifier("Infinity", 5, 2), "22003");
}

TEST_F(NumericTest, ResultBeyondTheDigitLimitIsAnError) {
  EXPECT_EQ(Compute(MultiplyNumerics, "1e131071", "10"), "22003");
  Value result;
  EXPECT_EQ(ParseNumeric("1e2000000000", arena_, result).GetCode(),
            StatusCode::kNumericValueOutOfRange);
}

// Trailing zeros force the arbitrary-precision path without changing the value.
TEST_F(NumericTest, InlineAndArbitraryPrecisionPathsAgree) {
  constexpr uint32_t kSeed = 1;
  std::mt19937_64 random(kSeed);
  const auto generate = [&random] {
    return Value::MakeNumeric(static_cast<int64_t>(random()) >> (random() % 64), random() % 20);
  };
  for (int iteration = 0; iteration < 5000; ++iteration) {
    const Value left = generate();
    const Value right = generate();
    if (right.GetInteger() == 0) continue;
    Value wide_left;
    ASSERT_OK(RoundNumeric(left, 60, RoundingMode::kTowardZero, arena_, wide_left));
    for (const Operation operation : {AddNumerics, SubtractNumerics, MultiplyNumerics,
                                      DivideNumericsTruncated, GetNumericRemainder}) {
      Value expected;
      Value result;
      ASSERT_OK(operation(wide_left, right, arena_, expected));
      ASSERT_OK(operation(left, right, arena_, result));
      ASSERT_EQ(CompareNumerics(result, expected), 0)
          << "seed=" << kSeed << " left=" << FormatValue(left) << " right=" << FormatValue(right);
    }
    arena_.Reset();
  }
}

}  // namespace
}  // namespace tallydb::sql
