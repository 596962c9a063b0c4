#include "sql/functions/version1_functions.h"

#include <xxhash.h>

#include <algorithm>

#include "sql/functions/registry.h"

namespace tallydb::sql {
namespace {

FunctionRegistry MakeVersion1Registry() {
  using enum TypeId;
  FunctionRegistry registry;
  RegisterVersion1PatternFunctions(registry);
  registry.Add<kInt4>("hashtext", {kText}, [](std::string_view text) {
    return static_cast<int32_t>(XXH3_64bits(text.data(), text.size()));
  });
  registry.Add<kInt8>("hashtextextended", {kText, kInt8}, [](std::string_view text, uint64_t seed) {
    return static_cast<int64_t>(XXH3_64bits_withSeed(text.data(), text.size(), seed));
  });
  return registry;
}

const FunctionRegistry& GetVersion1Registry() {
  static const FunctionRegistry kRegistry = MakeVersion1Registry();
  return kRegistry;
}

}  // namespace

std::string GetVersion1FunctionName(std::string_view name) {
  if (GetVersion1Registry().FindOverloads(name).empty()) return "";
  return name.find('~') != std::string_view::npos ? fmt::format("{}#", name)
                                                  : fmt::format("tallydb_version1_{}", name);
}

bool IsVersion1FunctionName(std::string_view name) {
  return std::ranges::any_of(GetVersion1Registry().GetOverloadsByName(), [&](const auto& entry) {
    return GetVersion1FunctionName(entry.first) == name;
  });
}

void RegisterVersion1Functions(FunctionRegistry& registry) {
  for (const auto& [name, overloads] : GetVersion1Registry().GetOverloadsByName()) {
    for (const FunctionDefinition& overload : overloads) {
      const ResolvedFunction& function = overload.function;
      registry.AddScalar(GetVersion1FunctionName(name), function.argument_types,
                         function.result_type, function.scalar);
    }
  }
}

ScalarFunction FindVersion1Function(ScalarFunction function) {
  static const auto kCounterparts = [] {
    absl::flat_hash_map<ScalarFunction, ScalarFunction> counterparts;
    for (const auto& [name, overloads] : GetVersion1Registry().GetOverloadsByName()) {
      for (const FunctionDefinition& current : GetFunctionRegistry().FindOverloads(name)) {
        for (const FunctionDefinition& overload : overloads) {
          if (overload.function.argument_types == current.function.argument_types)
            counterparts[current.function.scalar] = overload.function.scalar;
        }
      }
    }
    return counterparts;
  }();
  const auto entry = kCounterparts.find(function);
  return entry == kCounterparts.end() ? nullptr : entry->second;
}

}  // namespace tallydb::sql
