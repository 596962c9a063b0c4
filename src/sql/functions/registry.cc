#include "sql/functions/registry.h"

#include "sql/functions/version1_functions.h"

namespace tallydb::sql {
namespace {

constinit FunctionRegistrar register_system_functions = [](FunctionRegistry& /*registry*/) {};

}  // namespace

FunctionDefinition& FunctionRegistry::AddDefinition(std::string_view name,
                                                    ResolvedFunction function) {
  return overloads_[std::string(name)].emplace_back(FunctionDefinition{std::move(function)});
}

FunctionDefinition& FunctionRegistry::AddScalar(std::string_view name, Types parameter_types,
                                                TypeId result_type, ScalarFunction scalar) {
  return AddDefinition(
      name,
      {.argument_types = std::move(parameter_types), .result_type = result_type, .scalar = scalar});
}

FunctionDefinition& FunctionRegistry::AddAggregate(std::string_view name, Types parameter_types,
                                                   TypeId result_type,
                                                   AggregateFunction aggregate) {
  return AddDefinition(name, {.kind = FunctionKind::kAggregate,
                              .argument_types = std::move(parameter_types),
                              .result_type = result_type,
                              .aggregate = aggregate});
}

FunctionDefinition& FunctionRegistry::AddSetReturning(std::string_view name, Types parameter_types,
                                                      TypeId result_type,
                                                      SetFunction create_generator,
                                                      std::vector<OutputColumn> output_columns) {
  return AddDefinition(name, {.kind = FunctionKind::kSetReturning,
                              .argument_types = std::move(parameter_types),
                              .result_type = result_type,
                              .create_generator = create_generator,
                              .output_columns = std::move(output_columns)});
}

void FunctionRegistry::AddAlias(std::string_view name, std::string_view existing_name) {
  const std::span<const FunctionDefinition> existing = FindOverloads(existing_name);
  CHECK(!existing.empty(), "alias {} of the unregistered function {}", name, existing_name);
  std::vector<FunctionDefinition>& overloads = overloads_[std::string(name)];
  overloads.insert(overloads.end(), existing.begin(), existing.end());
}

std::span<const FunctionDefinition> FunctionRegistry::FindOverloads(std::string_view name) const {
  const auto entry = overloads_.find(absl::string_view(name.data(), name.size()));
  if (entry == overloads_.end()) return {};
  return entry->second;
}

void SetSystemFunctionRegistrar(FunctionRegistrar registrar) {
  register_system_functions = registrar;
}

const FunctionRegistry& GetFunctionRegistry() {
  static const FunctionRegistry kRegistry = [] {
    FunctionRegistry registry;
    RegisterAggregateFunctions(registry);
    RegisterArrayFunctions(registry);
    RegisterBinaryFunctions(registry);

    RegisterNetworkFunctions(registry);
    register_system_functions(registry);
    RegisterComparisonFunctions(registry);
    RegisterDateTimeFunctions(registry);
    RegisterDateTimeFieldFunctions(registry);
    RegisterFormattingFunctions(registry);
    RegisterJsonFunctions(registry);
    RegisterMathFunctions(registry);
    RegisterPatternFunctions(registry);
    RegisterSeriesFunctions(registry);
    RegisterStringFunctions(registry);
    RegisterUserTypeFunctions(registry);
    RegisterBitFunctions(registry);
    RegisterDateTimeParsingFunctions(registry);
    RegisterJsonRecordFunctions(registry);
    RegisterPgcryptoFunctions(registry);
    RegisterStatisticalFunctions(registry);
    RegisterOpenPgpFunctions(registry);
    RegisterTextSearchFunctions(registry);
    RegisterVersion1Functions(registry);
    return registry;
  }();
  return kRegistry;
}

}  // namespace tallydb::sql
