// Overload resolution, in the steps of the "Type Conversion" chapter of PostgreSQL's manual.

#include <algorithm>
#include <array>

#include "sql/functions/function.h"
#include "sql/functions/registry.h"
#include "sql/functions/unsupported_builtins.h"
#include "sql/types/array.h"

namespace tallydb::sql {
namespace {

using enum TypeId;
using ArgumentTypes = std::span<const TypeId>;
using Candidates = std::vector<const FunctionDefinition*>;

constexpr size_t kMaximumArgumentCount = 100;

TypeId GetParameterType(const FunctionDefinition& definition, size_t index) {
  const std::vector<TypeId>& types = definition.function.argument_types;
  return types[std::min(index, types.size() - 1)];
}

// Arguments count as their base types, so such a parameter is neither an exact nor a preferred
// match.
bool IsDomainParameter(const FunctionDefinition& definition, size_t index) {
  return std::ranges::count(definition.domain_indexes, index) > 0;
}

char GetParameterCategory(TypeId type) { return IsPseudoType(type) ? 'P' : GetTypeCategory(type); }
bool IsPreferredParameter(TypeId type) { return !IsPseudoType(type) && IsPreferredType(type); }

// Returns the type that kAnyElement stands for: kUnknown if no argument determines it.
Result<TypeId> BindElementType(const FunctionDefinition& definition, ArgumentTypes types) {
  std::vector<TypeId> element_types;
  for (size_t index = 0; index < types.size(); ++index) {
    const TypeId parameter = GetParameterType(definition, index);
    if ((parameter == kAnyElement || parameter == kAnyArray) && types[index] != kUnknown) {
      element_types.push_back(GetElementType(types[index]));
    }
  }
  if (element_types.empty()) return kUnknown;
  return SelectCommonType(element_types, "argument");
}

bool CanPassArgument(TypeId type, TypeId parameter) {
  if (type == kUnknown || parameter == kAny) return true;
  if (IsPseudoType(parameter)) return IsArrayType(type) == (parameter == kAnyArray);
  return CanCast(type, parameter, CastContext::kImplicit);
}

bool CanCall(const FunctionDefinition& definition, ArgumentTypes types) {
  const size_t parameter_count = definition.function.argument_types.size();
  if (definition.is_variadic ? types.size() < parameter_count : types.size() != parameter_count) {
    return false;
  }
  for (size_t index = 0; index < types.size(); ++index) {
    if (!CanPassArgument(types[index], GetParameterType(definition, index))) return false;
  }
  return BindElementType(definition, types).IsOk();
}

// Keeps the candidates with the most arguments for which is_match(type, parameter) holds.
template <typename Predicate>
void KeepBestMatches(Candidates& candidates, ArgumentTypes types, Predicate is_match) {
  const auto count_matches = [&](const FunctionDefinition* definition) {
    int count = 0;
    for (size_t index = 0; index < types.size(); ++index) {
      if (types[index] != kUnknown && !IsDomainParameter(*definition, index) &&
          is_match(types[index], GetParameterType(*definition, index))) {
        ++count;
      }
    }
    return count;
  };
  const int best_count = count_matches(std::ranges::max(candidates, {}, count_matches));
  std::erase_if(candidates, [&](const auto* entry) { return count_matches(entry) < best_count; });
}

// For each unknown argument, selects the string category or the only one that the candidates
// accept, and its preferred type if one accepts that. Does nothing if a category is ambiguous.
void NarrowByUnknownArguments(Candidates& candidates, ArgumentTypes types) {
  Candidates remaining = candidates;
  for (size_t index = 0; index < types.size(); ++index) {
    if (types[index] != kUnknown) continue;
    std::string categories;
    std::string preferred_categories;
    for (const FunctionDefinition* candidate : candidates) {
      const TypeId parameter = GetParameterType(*candidate, index);
      categories += GetParameterCategory(parameter);
      if (IsPreferredParameter(parameter) && !IsDomainParameter(*candidate, index))
        preferred_categories += categories.back();
    }
    const char category = categories.find('S') != std::string::npos ? 'S' : categories.front();
    if (category != 'S' && categories.find_first_not_of(category) != std::string::npos) return;
    const bool needs_preferred = preferred_categories.find(category) != std::string::npos;
    std::erase_if(remaining, [&](const FunctionDefinition* candidate) {
      const TypeId parameter = GetParameterType(*candidate, index);
      return GetParameterCategory(parameter) != category ||
             (needs_preferred &&
              (!IsPreferredParameter(parameter) || IsDomainParameter(*candidate, index)));
    });
  }
  if (!remaining.empty()) candidates = std::move(remaining);
}

// If all known arguments have one type, returns `types` with that type for the unknown ones.
std::vector<TypeId> AssumeUniformTypes(ArgumentTypes types) {
  std::vector<TypeId> known_types(types.begin(), types.end());
  std::erase(known_types, kUnknown);
  const bool is_uniform = !known_types.empty() && std::ranges::count(known_types, known_types[0]) ==
                                                      std::ssize(known_types);
  return is_uniform ? std::vector(types.size(), known_types[0])
                    : std::vector(types.begin(), types.end());
}

// Each of `candidates` accepts `types`.
Candidates KeepBestCandidates(Candidates candidates, ArgumentTypes types) {
  if (candidates.size() <= 1) return candidates;
  KeepBestMatches(candidates, types, std::equal_to());
  KeepBestMatches(candidates, types, [](TypeId type, TypeId parameter) {
    return type == parameter ||
           (IsPreferredParameter(parameter) && GetTypeCategory(parameter) == GetTypeCategory(type));
  });
  NarrowByUnknownArguments(candidates, types);
  const std::vector<TypeId> uniform_types = AssumeUniformTypes(types);
  Candidates uniform_candidates = candidates;
  std::erase_if(uniform_candidates,
                [&](const auto* candidate) { return !CanCall(*candidate, uniform_types); });
  return uniform_candidates.size() == 1 ? uniform_candidates : candidates;
}

Candidates SelectCandidates(std::string_view name, ArgumentTypes types, bool is_operator) {
  // Operators share the registry, but a quoted function name never refers to one.
  if (!is_operator && name.find_first_of("+-*/<>=~!@#%^&|?") == 0) return {};
  const std::vector<TypeId> uniform_types = AssumeUniformTypes(types);
  Candidates candidates;
  for (const FunctionDefinition& definition : GetFunctionRegistry().FindOverloads(name)) {
    if (std::ranges::equal(definition.function.argument_types,
                           is_operator ? uniform_types : types)) {
      return {&definition};
    }
    if (CanCall(definition, types)) candidates.push_back(&definition);
  }
  return KeepBestCandidates(std::move(candidates), types);
}

// Replaces the pseudo-types of `definition`.
Result<ResolvedFunction> InstantiateFunction(const FunctionDefinition& definition,
                                             ArgumentTypes types) {
  ASSIGN_OR_RETURN(const TypeId element_type, BindElementType(definition, types));
  bool is_valid = true;
  const auto bind_type = [&](TypeId declared, TypeId actual) {
    if (declared == kAny || declared == kAnyNonArray) return actual == kUnknown ? kText : actual;
    if (declared == kAnyArray && IsArrayType(actual) && GetElementType(actual) == element_type) {
      return actual;
    }
    if (!IsPseudoType(declared)) return declared;
    const TypeId bound = declared == kAnyArray ? MakeArrayType(element_type) : element_type;
    is_valid &= element_type != kUnknown && IsValidType(bound);
    return bound;
  };
  ResolvedFunction function = definition.function;
  function.argument_types.clear();
  for (size_t index = 0; index < types.size(); ++index) {
    function.argument_types.push_back(bind_type(GetParameterType(definition, index), types[index]));
    if (GetParameterType(definition, index) == kAnyArray && GetLowerBound(types[index]) == 0 &&
        (function.result_type == kAnyArray || function.argument_types.back() != types[index])) {
      return MakeError(StatusCode::kFeatureNotSupported,
                       "converting {} to an array whose first subscript is 0 is not supported",
                       FormatType(types[index]));
    }
    if (const TypeId type = GetParameterType(definition, index);
        type == kAnyElement || type == kAnyArray || type == kEnum) {
      function.polymorphic_argument_indexes.push_back(index);
    }
  }
  function.result_type = bind_type(function.result_type, kUnknown);
  if (!is_valid) {
    return MakeError(StatusCode::kDatatypeMismatch,
                     "could not determine polymorphic type because input has type {}",
                     FormatType(element_type));
  }
  if (definition.select_scalar != nullptr) function.scalar = definition.select_scalar(types);
  return function;
}

template <TypeId kTarget>
Status CallCast(EvaluationContext& context, Arguments arguments, Value& result) {
  return CastValue(context, arguments[0], {kTarget}, CastContext::kExplicit, result);
}

// A type name can be called like a function: date(created_at).
std::optional<ResolvedFunction> FindCastFunction(std::string_view name, ArgumentTypes types) {
  static constexpr auto kCasts = []<uint8_t... kIds>(std::integer_sequence<uint8_t, kIds...>) {
    return std::array{&CallCast<TypeId{kIds}>...};
  }(std::make_integer_sequence<uint8_t, kScalarTypeCount>());
  if (types.size() != 1) return std::nullopt;
  const Result<Type> target = ResolveTypeName(name);
  if (!target.IsOk() || IsArrayType(target->id) || target->id == kUnknown ||
      !CanCast(types[0], target->id, CastContext::kExplicit)) {
    return std::nullopt;
  }
  return ResolvedFunction{.argument_types = {types[0] == kUnknown ? target->id : types[0]},
                          .result_type = target->id,
                          .volatility = GetCastVolatility(types[0], target->id),
                          .scalar = kCasts[static_cast<uint8_t>(target->id)]};
}

// `call` is a description such as "function abs(text)".
Status MakeResolutionError(std::string_view name, ArgumentTypes types, const Candidates& candidates,
                           std::string_view call) {
  if (candidates.empty() && IsUnsupportedBuiltin(name, types)) {
    return MakeError(StatusCode::kFeatureNotSupported, "{} is not supported", call);
  }
  return (candidates.empty() ? MakeError(StatusCode::kUndefinedFunction, "{} does not exist", call)
                             : MakeError(StatusCode::kAmbiguousFunction, "{} is not unique", call))
      .WithHint("Add explicit casts to the arguments.");
}

}  // namespace

Result<ResolvedFunction> ResolveStoredFunction(std::string_view name,
                                               ArgumentTypes argument_types) {
  std::vector<TypeId> types(argument_types.begin(), argument_types.end());
  const auto is_untyped = [&](size_t index) {
    return index < types.size() && types[index] == TypeId::kUnknown;
  };
  if (name == "isfinite" && is_untyped(0)) types[0] = TypeId::kTimestampTz;
  if (name == "pg_get_viewdef" && is_untyped(0)) types[0] = TypeId::kOid;
  if (name == "pg_get_viewdef" && is_untyped(1)) types[1] = TypeId::kBool;
  if (name == "substring" && is_untyped(1) && is_untyped(2)) types[1] = TypeId::kInt4;
  return ResolveFunction(name, types);
}

Result<ResolvedFunction> ResolveFunction(std::string_view name, ArgumentTypes argument_types) {
  if (argument_types.size() > kMaximumArgumentCount) {
    return MakeError(StatusCode::kTooManyArguments,
                     "cannot pass more than {} arguments to a function", kMaximumArgumentCount);
  }
  const Candidates candidates = SelectCandidates(name, argument_types, /*is_operator=*/false);
  if (candidates.size() == 1) return InstantiateFunction(*candidates[0], argument_types);
  if (std::optional<ResolvedFunction> cast = FindCastFunction(name, argument_types)) {
    return *std::move(cast);
  }
  std::vector<std::string> type_names;
  for (const TypeId type : argument_types) type_names.push_back(FormatType(type));
  return MakeResolutionError(name, argument_types, candidates,
                             fmt::format("function {}({})", name, fmt::join(type_names, ", ")));
}

Result<std::optional<size_t>> SelectUserOverload(std::string_view name,
                                                 ArgumentTypes argument_types,
                                                 std::span<const UserOverload> overloads) {
  Candidates candidates = SelectCandidates(name, argument_types, /*is_operator=*/false);
  const Candidates builtins = candidates;
  std::vector<FunctionDefinition> definitions(overloads.size());
  for (size_t index = 0; index < overloads.size(); ++index) {
    std::vector<TypeId>& types = definitions[index].function.argument_types;
    std::ranges::replace_copy(overloads[index].argument_types, std::back_inserter(types), kUnknown,
                              kAny);
    const auto same_builtin = std::ranges::find(
        builtins, types, [](const auto* builtin) { return builtin->function.argument_types; });
    definitions[index].domain_indexes = overloads[index].domain_indexes;
    if (same_builtin != builtins.end() && overloads[index].domain_indexes.empty()) {
      if (!overloads[index].precedes_builtins) continue;
      std::erase(candidates, *same_builtin);
    }
    candidates.push_back(&definitions[index]);
  }
  candidates = KeepBestCandidates(std::move(candidates), argument_types);
  if (candidates.size() != 1)
    return MakeError(StatusCode::kAmbiguousFunction, "function {} is not unique", name);
  if (std::ranges::count(builtins, candidates[0]) > 0) return std::nullopt;
  return candidates[0] - definitions.data();
}

Result<ResolvedFunction> ResolveOperator(std::string_view name, ArgumentTypes operand_types) {
  const Candidates candidates = SelectCandidates(name, operand_types, /*is_operator=*/true);
  if (candidates.size() == 1) return InstantiateFunction(*candidates[0], operand_types);
  const std::string left = operand_types.size() == 2 ? FormatType(operand_types.front()) + " " : "";
  return MakeResolutionError(
      name, operand_types, candidates,
      fmt::format("operator {}{} {}", left, name, FormatType(operand_types.back())));
}

std::span<const NamedParameter> GetNamedParameters(std::string_view name) {
  for (const FunctionDefinition& definition : GetFunctionRegistry().FindOverloads(name)) {
    if (!definition.named_parameters.empty()) return definition.named_parameters;
  }
  return {};
}

bool IsAggregateName(std::string_view name) {
  const std::span<const FunctionDefinition> overloads = GetFunctionRegistry().FindOverloads(name);
  return !overloads.empty() && overloads.front().function.kind == FunctionKind::kAggregate;
}

}  // namespace tallydb::sql
