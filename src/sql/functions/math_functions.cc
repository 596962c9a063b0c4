#include <absl/random/random.h>

#include <cmath>
#include <numbers>
#include <numeric>

#include "sql/functions/registry.h"
#include "sql/types/float.h"
#include "sql/types/numeric.h"
#include "sql/types/numeric_math.h"

namespace tallydb::sql {
namespace {

using enum TypeId;

// Operands are widened to 128 bits, so the range check of the result detects every overflow.
template <TypeId kType>
void RegisterIntegerArithmetic(FunctionRegistry& registry, const FunctionRegistry::Types& types) {
  registry.Add<kType>("+", types, [](__int128 left, __int128 right) { return left + right; });
  registry.Add<kType>("-", types, [](__int128 left, __int128 right) { return left - right; });
  registry.Add<kType>("*", types, [](__int128 left, __int128 right) { return left * right; });
  registry.Add<kType>("/", types, [](int64_t left, int64_t right) -> Result<__int128> {
    if (right == 0) return MakeDivisionByZeroError();
    return right == -1 ? -__int128{left} : left / right;
  });
}

template <TypeId kType, typename Integer>
void RegisterIntegerFunctions(FunctionRegistry& registry) {
  RegisterIntegerArithmetic<kType>(registry, {kType, kType});
  for (const TypeId narrower : {kInt2, kInt4}) {
    if (narrower >= kType) continue;
    RegisterIntegerArithmetic<kType>(registry, {kType, narrower});
    RegisterIntegerArithmetic<kType>(registry, {narrower, kType});
  }
  registry.Add<kType>("%", {kType, kType}, [](int64_t left, int64_t right) -> Result<int64_t> {
    if (right == 0) return MakeDivisionByZeroError();
    return right == -1 ? 0 : left % right;
  });
  registry.Add<kType>("+", {kType}, [](int64_t value) { return value; });
  registry.Add<kType>("-", {kType}, [](__int128 value) { return -value; });
  registry.Add<kType>("abs", {kType}, [](__int128 value) { return value < 0 ? -value : value; });
  registry.Add<kType>("&", {kType, kType},
                      [](int64_t left, int64_t right) { return left & right; });
  registry.Add<kType>("|", {kType, kType},
                      [](int64_t left, int64_t right) { return left | right; });
  registry.Add<kType>("#", {kType, kType},
                      [](int64_t left, int64_t right) { return left ^ right; });
  registry.Add<kType>("~", {kType}, [](int64_t value) { return ~value; });
  // The shift count wraps, as it does in PostgreSQL on x86-64.
  constexpr int kCountMask = kType == kInt8 ? 63 : 31;
  registry.Add<kType>("<<", {kType, kInt4}, [](int64_t value, int count) {
    return static_cast<Integer>(value << (count & kCountMask));
  });
  registry.Add<kType>(">>", {kType, kInt4},
                      [](int64_t value, int count) { return value >> (count & kCountMask); });
}

template <TypeId kType>
void RegisterFloatArithmetic(FunctionRegistry& registry, const FunctionRegistry::Types& types) {
  registry.Add<kType>("+", types, [](double left, double right, Value& result) {
    return StoreFloat(kType, left + right, std::isinf(left) || std::isinf(right), true, result);
  });
  registry.Add<kType>("-", types, [](double left, double right, Value& result) {
    return StoreFloat(kType, left - right, std::isinf(left) || std::isinf(right), true, result);
  });
  registry.Add<kType>("*", types, [](double left, double right, Value& result) {
    return StoreFloat(kType, left * right, std::isinf(left) || std::isinf(right),
                      left == 0 || right == 0, result);
  });
  registry.Add<kType>("/", types, [](double left, double right, Value& result) {
    if (right == 0 && !std::isnan(left)) return MakeDivisionByZeroError();
    return StoreFloat(kType, left / right, std::isinf(left), left == 0 || std::isinf(right),
                      result);
  });
  if (types[0] != types[1]) return;
  registry.Add<kType>("+", {kType}, [](double value) { return value; });
  registry.Add<kType>("-", {kType}, [](double value) { return -value; });
  registry.Add<kType>("abs", {kType}, [](double value) { return std::abs(value); });
}

// NaN counts as positive, which passes every domain check.
int GetSign(double value) { return std::isnan(value) ? 1 : CompareOrdered(value, 0.0); }

void RegisterFloatFunctions(FunctionRegistry& registry) {
  RegisterFloatArithmetic<kFloat4>(registry, {kFloat4, kFloat4});
  RegisterFloatArithmetic<kFloat8>(registry, {kFloat8, kFloat8});
  RegisterFloatArithmetic<kFloat8>(registry, {kFloat4, kFloat8});
  RegisterFloatArithmetic<kFloat8>(registry, {kFloat8, kFloat4});
  registry.Add<kFloat8>("ceil", {kFloat8}, [](double value) { return std::ceil(value); });
  registry.Add<kFloat8>("floor", {kFloat8}, [](double value) { return std::floor(value); });
  registry.Add<kFloat8>("round", {kFloat8}, [](double value) { return std::rint(value); });
  registry.Add<kFloat8>("trunc", {kFloat8}, [](double value) { return std::trunc(value); });
  registry.Add<kFloat8>("sign", {kFloat8}, [](double value) { return CompareOrdered(value, 0.0); });
  registry.Add<kFloat8>("cbrt", {kFloat8}, [](double value) { return std::cbrt(value); });
  registry.Add<kFloat8>("sqrt", {kFloat8}, [](double value) -> Result<double> {
    RETURN_IF_ERROR(CheckSquareRootDomain(GetSign(value)));
    return std::sqrt(value);
  });
  registry.Add<kFloat8>("ln", {kFloat8}, [](double value) -> Result<double> {
    RETURN_IF_ERROR(CheckLogarithmDomain(GetSign(value)));
    return std::log(value);
  });
  registry.Add<kFloat8>("log", {kFloat8}, [](double value) -> Result<double> {
    RETURN_IF_ERROR(CheckLogarithmDomain(GetSign(value)));
    return std::log10(value);
  });
  registry.Add<kFloat8>("exp", {kFloat8}, [](double value, Value& result) {
    return StoreFloat(kFloat8, std::exp(value), std::isinf(value), std::isinf(value), result);
  });
  registry.Add<kFloat8>("^", {kFloat8, kFloat8}, [](double base, double exponent, Value& result) {
    RETURN_IF_ERROR(CheckPowerDomain(GetSign(base), GetSign(exponent),
                                     std::isnan(exponent) || std::floor(exponent) == exponent));
    const bool has_infinity = std::isinf(base) || std::isinf(exponent);
    return StoreFloat(kFloat8, std::pow(base, exponent), has_infinity, has_infinity || base == 0,
                      result);
  });
  registry.Add<kFloat8>("pi", {}, [] { return std::numbers::pi; });
  registry
      .Add<kFloat8>("random", {},
                    [] {
                      thread_local absl::InsecureBitGen generator;
                      return absl::Uniform(generator, 0.0, 1.0);
                    })
      .MarkVolatile();
}

template <Status (*kFunction)(const Value&, Arena&, Value&)>
void AddUnaryNumeric(FunctionRegistry& registry, std::string_view name) {
  registry.AddScalar(name, {kNumeric}, kNumeric,
                     [](EvaluationContext& context, Arguments arguments, Value& result) {
                       return kFunction(arguments[0], *context.arena, result);
                     });
}

template <Status (*kFunction)(const Value&, const Value&, Arena&, Value&)>
void AddBinaryNumeric(FunctionRegistry& registry, std::string_view name) {
  registry.AddScalar(name, {kNumeric, kNumeric}, kNumeric,
                     [](EvaluationContext& context, Arguments arguments, Value& result) {
                       return kFunction(arguments[0], arguments[1], *context.arena, result);
                     });
}

template <RoundingMode kMode>
Status CallRound(EvaluationContext& context, Arguments arguments, Value& result) {
  return RoundNumeric(arguments[0], arguments.size() > 1 ? arguments[1].GetInteger() : 0, kMode,
                      *context.arena, result);
}

Status GetDecimalLogarithm(const Value& value, Arena& arena, Value& result) {
  return GetNumericLogarithm(Value::MakeNumeric(10), value, arena, result);
}

void RegisterNumericFunctions(FunctionRegistry& registry) {
  AddBinaryNumeric<AddNumerics>(registry, "+");
  AddBinaryNumeric<SubtractNumerics>(registry, "-");
  AddBinaryNumeric<MultiplyNumerics>(registry, "*");
  AddBinaryNumeric<DivideNumerics>(registry, "/");
  AddBinaryNumeric<GetNumericRemainder>(registry, "%");
  AddBinaryNumeric<RaiseNumeric>(registry, "^");
  AddBinaryNumeric<DivideNumericsTruncated>(registry, "div");
  AddUnaryNumeric<GetNumericSquareRoot>(registry, "sqrt");
  AddUnaryNumeric<GetNumericExponential>(registry, "exp");
  AddUnaryNumeric<GetNumericNaturalLogarithm>(registry, "ln");
  AddUnaryNumeric<GetDecimalLogarithm>(registry, "log");
  registry.AddAlias("log10", "log");
  AddBinaryNumeric<GetNumericLogarithm>(registry, "log");
  AddUnaryNumeric<TrimNumericScale>(registry, "trim_scale");
  registry.Add<kNumeric>("+", {kNumeric}, [](const Value& value) { return value; });
  registry.Add<kNumeric>("-", {kNumeric}, [](EvaluationContext& context, const Value& value) {
    return NegateNumeric(value, *context.arena);
  });
  registry.Add<kNumeric>("abs", {kNumeric}, [](EvaluationContext& context, const Value& value) {
    return GetNumericKind(value) < NumericKind::kZero ? NegateNumeric(value, *context.arena)
                                                      : value;
  });
  registry.Add<kNumeric>("sign", {kNumeric}, [](const Value& value) {
    const NumericKind kind = GetNumericKind(value);
    return kind == NumericKind::kNaN ? value
                                     : Value::MakeNumeric(CompareOrdered(kind, NumericKind::kZero));
  });
  registry.Add<kInt4>("scale", {kNumeric}, [](const Value& value) {
    return IsFinite(GetNumericKind(value)) ? std::optional(GetNumericScale(value)) : std::nullopt;
  });
  registry.AddScalar("ceil", {kNumeric}, kNumeric, CallRound<RoundingMode::kCeiling>);
  registry.AddScalar("floor", {kNumeric}, kNumeric, CallRound<RoundingMode::kFloor>);
  for (const FunctionRegistry::Types& types : {std::vector{kNumeric}, {kNumeric, kInt4}}) {
    registry.AddScalar("round", types, kNumeric, CallRound<RoundingMode::kHalfAwayFromZero>);
    registry.AddScalar("trunc", types, kNumeric, CallRound<RoundingMode::kTowardZero>);
  }
}

// An input for which kFunction has no value is an error.
template <double (*kFunction)(double)>
Status CallTrigonometric(EvaluationContext& /*context*/, Arguments arguments, Value& result) {
  result = Value::MakeFloat8(kFunction(arguments[0].GetFloat()));
  if (!std::isnan(result.GetFloat()) || std::isnan(arguments[0].GetFloat())) return MakeOkStatus();
  return {StatusCode::kNumericValueOutOfRange, "input is out of range"};
}

void RegisterTrigonometry(FunctionRegistry& registry) {
  registry.AddScalar("sin", {kFloat8}, kFloat8, CallTrigonometric<std::sin>);
  registry.AddScalar("cos", {kFloat8}, kFloat8, CallTrigonometric<std::cos>);
  registry.AddScalar("tan", {kFloat8}, kFloat8, CallTrigonometric<std::tan>);
  registry.AddScalar("asin", {kFloat8}, kFloat8, CallTrigonometric<std::asin>);
  registry.AddScalar("acos", {kFloat8}, kFloat8, CallTrigonometric<std::acos>);
  registry.AddScalar("atan", {kFloat8}, kFloat8, CallTrigonometric<std::atan>);
  registry.Add<kFloat8>("atan2", {kFloat8, kFloat8},
                        [](double y, double x) { return std::atan2(y, x); });
  static constexpr double kRadiansPerDegree = std::numbers::pi / 180;
  registry.Add<kFloat8>("radians", {kFloat8}, [](double angle, Value& result) {
    return StoreFloat(kFloat8, angle * kRadiansPerDegree, std::isinf(angle), angle == 0, result);
  });
  registry.Add<kFloat8>("degrees", {kFloat8}, [](double angle, Value& result) {
    return StoreFloat(kFloat8, angle / kRadiansPerDegree, std::isinf(angle), angle == 0, result);
  });
}

template <TypeId kType>
void RegisterDivisorFunctions(FunctionRegistry& registry) {
  static constexpr auto kGetMagnitude = [](__int128 integer) {
    return static_cast<uint64_t>(integer < 0 ? -integer : integer);
  };
  registry.Add<kType>("gcd", {kType, kType}, [](int64_t left, int64_t right) {
    return __int128{std::gcd(kGetMagnitude(left), kGetMagnitude(right))};
  });
  registry.Add<kType>("lcm", {kType, kType}, [](int64_t left, int64_t right) {
    return __int128{kGetMagnitude(left)} * kGetMagnitude(right) /
           std::max<uint64_t>(std::gcd(kGetMagnitude(left), kGetMagnitude(right)), 1);
  });
}

}  // namespace

void RegisterMathFunctions(FunctionRegistry& registry) {
  RegisterTrigonometry(registry);
  RegisterDivisorFunctions<kInt4>(registry);
  RegisterDivisorFunctions<kInt8>(registry);
  registry.Add<kInt4>(
      "min_scale", {kNumeric},
      [](EvaluationContext& context, const Value& value) -> Result<std::optional<int>> {
        if (!IsFinite(GetNumericKind(value))) return std::nullopt;
        Value trimmed;
        RETURN_IF_ERROR(TrimNumericScale(value, *context.arena, trimmed));
        return GetNumericScale(trimmed);
      });
  RegisterIntegerFunctions<kInt2, int16_t>(registry);
  RegisterIntegerFunctions<kInt4, int32_t>(registry);
  RegisterIntegerFunctions<kInt8, int64_t>(registry);
  RegisterFloatFunctions(registry);
  RegisterNumericFunctions(registry);
  registry.AddAlias("@", "abs");
  registry.AddAlias("ceiling", "ceil");
  registry.AddAlias("mod", "%");
  registry.AddAlias("pow", "^");
  registry.AddAlias("power", "^");
}

}  // namespace tallydb::sql
