#pragma once

// The table of built-in functions and operators. An operator is a function with a symbolic name.

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <string>
#include <tuple>
#include <type_traits>
#include <vector>

#include "sql/functions/function.h"
#include "sql/types/integer.h"
#include "sql/types/interval.h"

namespace tallydb::sql {

// Pseudo-types of parameters and results. The arguments for kAnyElement and the elements of those
// for kAnyArray are cast to one common type.
inline constexpr TypeId kAny{0x70};
inline constexpr TypeId kAnyNonArray{0x71};
inline constexpr TypeId kAnyElement{0x72};
inline constexpr TypeId kAnyArray{0x73};

constexpr bool IsPseudoType(TypeId type) { return type >= kAny && type <= kAnyArray; }

struct FunctionDefinition {
  ResolvedFunction function;                         // Its types can be pseudo-types.
  std::span<const NamedParameter> named_parameters;  // Only on the overload that has them all.
  bool is_variadic = false;                          // Repeats its last parameter, even 0 times.
  // If set, it replaces function.scalar with an implementation for the actual argument types.
  ScalarFunction (*select_scalar)(std::span<const TypeId> argument_types) = nullptr;
  std::span<const size_t> domain_indexes;  // From a UserOverload.

  FunctionDefinition& SetVolatility(Volatility volatility) {
    function.volatility = volatility;
    return *this;
  }
  FunctionDefinition& MarkStable() { return SetVolatility(Volatility::kStable); }
  FunctionDefinition& MarkVolatile() { return SetVolatility(Volatility::kVolatile); }
  FunctionDefinition& AcceptNulls() {
    function.is_strict = false;
    return *this;
  }
  FunctionDefinition& RequireComparableElements() {
    function.compares_elements = true;
    return *this;
  }
  FunctionDefinition& MarkVariadic() {
    is_variadic = true;
    return *this;
  }
};

namespace internal {

template <typename Parameter>
Parameter LoadArgument(Arguments arguments, size_t index) {
  if constexpr (std::is_same_v<Parameter, Arguments>) {
    return arguments.subspan(index);
  } else if constexpr (std::is_same_v<Parameter, std::string_view>) {
    return arguments[index].GetBytes();
  } else if constexpr (std::is_same_v<Parameter, double>) {
    return arguments[index].GetFloat();
  } else if constexpr (std::is_same_v<Parameter, Interval>) {
    return GetInterval(arguments[index]);
  } else if constexpr (std::is_arithmetic_v<Parameter> || std::is_same_v<Parameter, __int128>) {
    return static_cast<Parameter>(arguments[index].GetInteger());
  } else {
    return arguments[index];
  }
}

template <TypeId kType, typename T>
Status StoreResult(EvaluationContext& context, const T& value, Value& result) {
  if constexpr (std::is_same_v<T, Status>) {
    result = Value::MakeVoid();
    return value;
  } else if constexpr (requires { value.GetStatus(); }) {
    if (!value.IsOk()) return value.GetStatus();
    return StoreResult<kType>(context, *value, result);
  } else if constexpr (requires { value.has_value(); }) {
    if (value.has_value()) return StoreResult<kType>(context, *value, result);
    result = Value();
  } else if constexpr (std::is_same_v<T, Value>) {
    result = value;
  } else if constexpr (std::is_same_v<T, std::string>) {
    RETURN_IF_ERROR(CheckValueSize(value.size()));
    result = Value::MakeBytes(kType, context.arena->CopyBytes(value));
  } else if constexpr (std::is_convertible_v<T, std::string_view>) {
    result = Value::MakeBytes(kType, value);
  } else if constexpr (std::is_same_v<T, Interval>) {
    result = MakeInterval(value, *context.arena);
  } else if constexpr (IsFloatType(kType)) {
    result = Value::MakeFloat(kType, value);
  } else if constexpr (IsIntegerType(kType)) {
    return StoreInteger(kType, value, result);
  } else {
    result = Value::MakeInteger(kType, static_cast<int64_t>(value));
  }
  return MakeOkStatus();
}

template <TypeId kResultType, typename Lambda, typename Method = decltype(&Lambda::operator())>
struct LambdaAdapter;

template <TypeId kResultType, typename Lambda, typename Return, typename... Parameters>
struct LambdaAdapter<kResultType, Lambda, Return (Lambda::*)(Parameters...) const> {
  static constexpr size_t kContextCount =
      (std::is_same_v<Parameters, EvaluationContext&> + ... + 0);
  static constexpr bool kStoresResult = (std::is_same_v<Parameters, Value&> || ...);

  template <typename Parameter>
  static Parameter LoadParameter(EvaluationContext& context, Arguments arguments, Value& result,
                                 size_t index) {
    if constexpr (std::is_same_v<Parameter, EvaluationContext&>) {
      return context;
    } else if constexpr (std::is_same_v<Parameter, Value&>) {
      return result;
    } else {
      return LoadArgument<Parameter>(arguments, index - kContextCount);
    }
  }

  static Status Call(EvaluationContext& context, Arguments arguments, Value& result) {
    const auto invoke = [&]<size_t... kIndexes>(std::index_sequence<kIndexes...>) {
      return Lambda()(LoadParameter<Parameters>(context, arguments, result, kIndexes)...);
    };
    if constexpr (kStoresResult) {
      return invoke(std::index_sequence_for<Parameters...>());
    } else {
      return StoreResult<kResultType>(context, invoke(std::index_sequence_for<Parameters...>()),
                                      result);
    }
  }
};

}  // namespace internal

class FunctionRegistry {
 public:
  using Types = std::vector<TypeId>;

  // Adds an immutable, strict scalar function. The reference is valid until the next addition.
  //
  // `lambda` has no captures. Its parameters are an optional EvaluationContext&, and then one for
  // each argument: an integer, double, std::string_view, Interval, const Value&, or Arguments for
  // all the remaining ones. It returns such a value or a std::string, optionally in a std::optional
  // (NULL) or a Result. An integer is range-checked. Alternatively, its last parameter is the
  // Value& to store to, and it returns a Status.
  template <TypeId kResultType, typename Lambda>
  FunctionDefinition& Add(std::string_view name, const Types& parameter_types, Lambda /*lambda*/) {
    return AddScalar(name, parameter_types, kResultType,
                     &internal::LambdaAdapter<kResultType, Lambda>::Call);
  }

  FunctionDefinition& AddScalar(std::string_view name, Types parameter_types, TypeId result_type,
                                ScalarFunction scalar);
  FunctionDefinition& AddAggregate(std::string_view name, Types parameter_types, TypeId result_type,
                                   AggregateFunction aggregate);
  FunctionDefinition& AddSetReturning(std::string_view name, Types parameter_types,
                                      TypeId result_type, SetFunction create_generator,
                                      std::vector<OutputColumn> output_columns = {});
  // Adds every overload that `existing_name` has so far under `name` as well.
  void AddAlias(std::string_view name, std::string_view existing_name);

  std::span<const FunctionDefinition> FindOverloads(std::string_view name) const;
  const auto& GetOverloadsByName() const { return overloads_; }

 private:
  FunctionDefinition& AddDefinition(std::string_view name, ResolvedFunction function);

  absl::flat_hash_map<std::string, std::vector<FunctionDefinition>> overloads_;
};

// `registrar` adds the functions of system/, which need the layers between. Call before
// GetFunctionRegistry.
using FunctionRegistrar = void (*)(FunctionRegistry& registry);
void SetSystemFunctionRegistrar(FunctionRegistrar registrar);

// Built on first use.
const FunctionRegistry& GetFunctionRegistry();

// One for each *_functions.cc file.
void RegisterAggregateFunctions(FunctionRegistry& registry);
void RegisterArrayFunctions(FunctionRegistry& registry);
void RegisterBinaryFunctions(FunctionRegistry& registry);

void RegisterBitFunctions(FunctionRegistry& registry);
void RegisterDateTimeParsingFunctions(FunctionRegistry& registry);
void RegisterJsonRecordFunctions(FunctionRegistry& registry);
void RegisterPgcryptoFunctions(FunctionRegistry& registry);
void RegisterStatisticalFunctions(FunctionRegistry& registry);
void RegisterOpenPgpFunctions(FunctionRegistry& registry);
void RegisterTextSearchFunctions(FunctionRegistry& registry);
void RegisterNetworkFunctions(FunctionRegistry& registry);
void RegisterComparisonFunctions(FunctionRegistry& registry);
void RegisterDateTimeFunctions(FunctionRegistry& registry);
void RegisterDateTimeFieldFunctions(FunctionRegistry& registry);
void RegisterFormattingFunctions(FunctionRegistry& registry);
void RegisterJsonFunctions(FunctionRegistry& registry);
void RegisterMathFunctions(FunctionRegistry& registry);
void RegisterPatternFunctions(FunctionRegistry& registry);
void RegisterSeriesFunctions(FunctionRegistry& registry);
void RegisterStringFunctions(FunctionRegistry& registry);
void RegisterUserTypeFunctions(FunctionRegistry& registry);

}  // namespace tallydb::sql
