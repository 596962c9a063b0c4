// tests/differential checks the results of the functions. These tests check what it cannot reach.

#include "sql/functions/function.h"

#include <map>
#include <random>

#include "sql/functions/registry.h"
#include "sql/types/array.h"
#include "sql/types/comparison.h"
#include "sql/types/testing/value_fixture.h"

namespace tallydb::sql {
namespace {

using enum TypeId;

const std::map<TypeId, std::vector<std::string_view>> kExtremeTexts = {
    {kBool, {"t", "f"}},
    {kInt2, {"-32768", "-1", "0", "32767"}},
    {kInt4, {"-2147483648", "-1", "0", "1", "2", "20000", "2147483647"}},
    {kInt8, {"-9223372036854775808", "-1", "0", "9223372036854775807"}},
    {kFloat4, {"-3.4e38", "0", "1e-45", "NaN"}},
    {kFloat8,
     {"-Infinity", "-1.7e308", "-9.3e18", "0", "5e-324", "0.5", "1e12", "Infinity", "NaN"}},
    {kNumeric,
     {"-Infinity", "-1e4000", "-9223372036854775808", "-1", "0", "0.00", "1e-16383", "0.5", "1",
      "5999", "2147483647", "42535295865117307932921825928971026432", "1e131071", "NaN"}},
    {kText,
     {"",
      "é😀",
      "\\",
      "%",
      "%1$",
      "%9999999999999999999999s",
      "(",
      "(a)|",
      "-1",
      "\"",
      "FM",
      "FM0,.9",
      "hex",
      "base64",
      "escape",
      "epoch",
      "week",
      "millennium",
      "second",
      "UTC+23",
      "Pacific/Apia",
      "YYYYth OF Day"}},
    {kBpchar, {"", " ", "é "}},
    {kVarchar, {"é"}},
    {kCidr, {"10.0.0.0/8"}},
    {kName, {"", "UTF8"}},
    {kBytea, {"", "\\xff00", "\\xc3"}},
    {kLsn, {"0/0", "FFFFFFFF/FFFFFFFF"}},
    {kUuid, {"ffffffff-ffff-ffff-ffff-ffffffffffff"}},
    {kInternalChar, {"", "a"}},
    {kOid, {"4294967295"}},
    {kXid, {"1"}},

    {kTime, {"00:00", "24:00"}},
    {kBit, {"", "1", "101010101"}},
    {kVarbit, {"", "1"}},
    {MakeArrayType(kInt4), {"{}", "{NULL}", "{-1}", "{2}", "{2147483647}", "{1,1}"}},
    {MakeArrayType(kFloat8), {"{}", "{NULL,0,0.5,1}", "{NaN}"}},
    {kInet, {"0.0.0.0/0", "::ffff:1.2.3.4"}},
    {kInt2Vector, {"", "1 -32768"}},
    {kDate, {"-infinity", "4714-11-24 BC", "5874897-12-31", "infinity"}},
    {kTimestamp,
     {"-infinity", "4714-11-24 BC", "2011-12-30 12:00", "294276-12-31 23:59:59.999999"}},
    {kTimestampTz,
     {"4714-11-25 BC", "2011-12-30 12:00", "294276-12-30 23:59:59.999999", "infinity"}},
    {kInterval,
     {"0", "1 us", "-1 mon 30 days", "2147483647 mons 2147483647 days 9223372036854775807 us",
      "-2147483648 mons -2147483648 days -9223372036854775807 us"}},
    {kJson, {" 1 ", "[ ]", "\"\\u0000\"", R"( {"\u0000": [{ }], "": "\\"} )"}},
    {kJsonb,
     {"null", "1e300", "[]", "{}", R"([[1], "-1", {"": null}])", R"({"": {"\"": [0]}, "-1": 2})"}},
    {kInt2Vector, {"", "1 -32768"}},
    {MakeArrayType(kText), {"{}", "{NULL}", R"({"","\"",-2147483648})", "{-1,\"\"}"}},
};

class FunctionTest : public ValueFixture {
 protected:
  static FunctionRegistry MakeRegistryWithoutSessionFunctions() {
    FunctionRegistry registry;
    for (const auto register_functions :
         {RegisterAggregateFunctions, RegisterArrayFunctions, RegisterBinaryFunctions,
          RegisterComparisonFunctions, RegisterDateTimeFunctions, RegisterDateTimeFieldFunctions,
          RegisterFormattingFunctions, RegisterJsonFunctions, RegisterMathFunctions,
          RegisterPatternFunctions, RegisterBitFunctions, RegisterDateTimeParsingFunctions,
          RegisterOpenPgpFunctions, RegisterPgcryptoFunctions, RegisterStatisticalFunctions,
          RegisterSeriesFunctions, RegisterStringFunctions}) {
      register_functions(registry);
    }
    return registry;
  }

  // Returns the first result of `function`, and its declared type.
  Result<std::pair<Value, TypeId>> Call(const ResolvedFunction& function, Arguments arguments) {
    std::vector<Value> row(std::max<size_t>(function.output_columns.size(), 1));
    if (function.kind == FunctionKind::kScalar) {
      RETURN_IF_ERROR(function.scalar(context_, arguments, row[0]));
    } else if (function.kind == FunctionKind::kAggregate) {
      AggregateState state;
      RETURN_IF_ERROR(function.aggregate.accumulate(context_, arguments, state));
      AggregateState moved_state = std::move(state);
      RETURN_IF_ERROR(function.aggregate.accumulate(context_, arguments, moved_state));
      RETURN_IF_ERROR(
          function.aggregate.finalize(context_, moved_state, function.result_type, row[0]));
      row[0] = row[0].CopyTo(arena_);
    } else {
      ASSIGN_OR_RETURN(const auto generator, function.create_generator(context_, arguments));
      ASSIGN_OR_RETURN(const bool has_row, generator->GenerateRow(context_, row));
      const Value first = has_row ? row[0].CopyTo(arena_) : Value();
      if (has_row) RETURN_IF_ERROR(generator->GenerateRow(context_, row).GetStatus());
      return std::pair(first, function.output_columns.empty() ? function.result_type
                                                              : function.output_columns[0].type);
    }
    return std::pair(row[0], function.result_type);
  }

  // Expects a client error, or a value of the declared type whose text reads back as itself.
  void CheckCall(const std::string& name, const ResolvedFunction& function, Arguments arguments) {
    const Result<std::pair<Value, TypeId>> result = Call(function, arguments);
    ASSERT_NE(result.GetStatus().GetCode(), StatusCode::kInternalError) << name;
    if (!result.IsOk() || result->first.IsNull()) return;
    const auto& [value, type] = *result;
    ASSERT_EQ(value.GetType(), type) << name;
    const std::string text = FormatValue(value, context_);
    ASSERT_OK(ValidateUtf8(text)) << name;
    Value parsed;
    ASSERT_OK(ParseText(context_, {type}, text, parsed)) << name;
    ASSERT_EQ(CompareValues(parsed, value), 0) << name << " returned " << text;
  }
};

TEST_F(FunctionTest, EveryOverloadResolvesAndHandlesExtremeArguments) {
  constexpr uint32_t kSeed = 1;
  constexpr size_t kMaximumCallCount = 150;
  context_.time_zone = TimeZone::FromOffset(-3600);
  std::map<TypeId, std::vector<Value>> samples;
  for (const auto& [type, texts] : kExtremeTexts) {
    for (const std::string_view text : texts) samples[type].push_back(ParseValue(type, text));
  }
  samples[kRecord] = {MakeArray(kRecord, samples[kBool], arena_),
                      MakeArray(kRecord, samples[kJson], arena_)};
  const Arena::Mark mark = arena_.GetMark();
  const FunctionRegistry registry = MakeRegistryWithoutSessionFunctions();
  for (const auto& [name, overloads] : registry.GetOverloadsByName()) {
    std::mt19937 random(kSeed);
    for (const FunctionDefinition& definition : overloads) {
      std::vector<TypeId> types = definition.function.argument_types;
      size_t combination_count = 1;
      for (TypeId& type : types) {
        if (IsPseudoType(type) || type == kEnum)
          type = type == kAnyArray ? MakeArrayType(kText) : kText;
        ASSERT_TRUE(samples.contains(type)) << name << " needs samples of " << FormatType(type);
        combination_count *= samples.at(type).size();
      }
      const Result<ResolvedFunction> function = std::isalnum(name.back()) != 0
                                                    ? ResolveFunction(name, types)
                                                    : ResolveOperator(name, types);
      ASSERT_OK(function);
      for (size_t count = std::min(combination_count * 3, kMaximumCallCount); count > 0; --count) {
        std::vector<Value> arguments;
        for (const TypeId type : types) {
          const bool is_null = !function->is_strict && random() % 4 == 0;
          arguments.push_back(is_null ? Value() : samples[type][random() % samples[type].size()]);
        }
        CheckCall(name, *function, arguments);
        arena_.Rewind(mark);
      }
    }
  }
}

TEST_F(FunctionTest, OversizedResultIsRefused) {
  const Value arguments[] = {Value::MakeText("ab"), Value::MakeInt4(INT32_MAX)};
  for (const std::string_view name : {"repeat", "lpad"}) {
    const ResolvedFunction function =
        GetValueOrAbort(ResolveFunction(name, std::array{kText, kInt4}));
    EXPECT_EQ(Call(function, arguments).GetStatus().GetCode(), StatusCode::kProgramLimitExceeded);
  }
}

TEST_F(FunctionTest, DeeplyNestedJsonAndRecordsAreRefused) {
  const auto parse_json = [this](size_t depth) {
    Value value;
    return ParseText(context_, {kJsonb}, std::string(depth, '[') + std::string(depth, ']'), value);
  };
  EXPECT_OK(parse_json(100));
  EXPECT_EQ(parse_json(101).GetCode(), StatusCode::kStatementTooComplex);

  Value record = Value::MakeInt4(1);
  for (int depth = 0; depth < 6; ++depth) {
    ASSERT_OK(CheckElementLimits({&record, 1}));
    record = MakeArray(kRecord, {&record, 1}, arena_);
  }
  EXPECT_EQ(CheckElementLimits({&record, 1}).GetCode(), StatusCode::kProgramLimitExceeded);
}

TEST_F(FunctionTest, MissingFunctionOfPostgresqlIsUnsupportedAndAnyOtherIsUndefined) {
  EXPECT_EQ(ResolveFunction("sinh", std::array{kInt4}).GetStatus().GetCode(),
            StatusCode::kFeatureNotSupported);
  EXPECT_EQ(ResolveOperator("@?", std::array{kJsonb, kUnknown}).GetStatus().GetCode(),
            StatusCode::kFeatureNotSupported);
  EXPECT_EQ(ResolveFunction("absent", {}).GetStatus().GetCode(), StatusCode::kUndefinedFunction);
}

TEST_F(FunctionTest, TimeZoneNameCannotBeAPath) {
  for (const std::string_view text :
       {"2024-01-01 00:00 Europe/../UTC", "2024-01-01 00:00 file:/usr/share/zoneinfo/UTC"}) {
    Value value;
    EXPECT_EQ(ParseText(context_, {kTimestampTz}, text, value).GetCode(),
              StatusCode::kInvalidParameterValue);
  }
}

}  // namespace
}  // namespace tallydb::sql
