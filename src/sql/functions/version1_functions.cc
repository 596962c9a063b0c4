#include "sql/functions/version1_functions.h"

#include <xxhash.h>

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

}  // namespace

ScalarFunction FindVersion1Function(ScalarFunction function) {
  static const auto kCounterparts = [] {
    absl::flat_hash_map<ScalarFunction, ScalarFunction> counterparts;
    const FunctionRegistry registry = MakeVersion1Registry();
    for (const auto& [name, overloads] : registry.GetOverloadsByName()) {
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
