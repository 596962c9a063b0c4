#include "sql/analyzer/routine_resolution.h"

#include <algorithm>

#include "sql/analyzer/statement_builder.h"
#include "sql/names/hidden_objects.h"

namespace tallydb::sql {
namespace {

// Returns nothing if the number or the names of the arguments do not fit `routine`.
std::optional<RoutineCandidate> MatchParameters(const Routine& routine, const CallSignature& call) {
  std::vector<size_t> unmatched;  // The parameters that take an argument.
  for (size_t index = 0; index < routine.parameters.size(); ++index) {
    if (call.is_call_statement || routine.parameters[index].IsInput()) unmatched.push_back(index);
  }
  const bool is_variadic =
      !unmatched.empty() && routine.parameters[unmatched.back()].mode == ParameterMode::kVariadic;
  const size_t positional_count = call.argument_types.size() - call.argument_names.size();
  RoutineCandidate candidate{&routine};
  if (is_variadic && !call.has_variadic_keyword) {
    if (!call.argument_names.empty()) return std::nullopt;
    candidate.collects_variadic_arguments = positional_count >= unmatched.size();
    if (candidate.collects_variadic_arguments) unmatched.resize(positional_count, unmatched.back());
  }
  if (positional_count > unmatched.size()) return std::nullopt;
  const auto positional_end = unmatched.begin() + static_cast<ptrdiff_t>(positional_count);
  candidate.parameter_indexes.assign(unmatched.begin(), positional_end);
  unmatched.erase(unmatched.begin(), positional_end);
  for (const std::string_view name : call.argument_names) {
    const auto match = std::ranges::find_if(
        unmatched, [&](size_t index) { return routine.parameters[index].name == name; });
    if (match == unmatched.end()) return std::nullopt;
    candidate.parameter_indexes.push_back(*match);
    unmatched.erase(match);
  }
  for (const size_t index : unmatched) {
    if (routine.parameters[index].default_expression.empty()) return std::nullopt;
  }
  return candidate;
}

std::vector<Oid> ListArgumentOids(const RoutineCandidate& candidate) {
  std::vector<Oid> oids;
  for (size_t index = 0; index < candidate.parameter_indexes.size(); ++index) {
    oids.push_back(candidate.GetArgumentType(index).GetOid());
  }
  return oids;
}

// Of candidates with the same argument types, keeps the one in the earlier schema, and then the one
// that is not variadic.
void AddCandidate(RoutineCandidate candidate, std::vector<RoutineCandidate>& candidates) {
  const auto other = std::ranges::find(candidates, ListArgumentOids(candidate), ListArgumentOids);
  if (other == candidates.end()) return candidates.push_back(std::move(candidate));
  if (other->routine->schema_id != candidate.routine->schema_id) return;
  if (other->collects_variadic_arguments == candidate.collects_variadic_arguments) {
    other->is_ambiguous = true;
  } else if (other->collects_variadic_arguments) {
    *other = std::move(candidate);
  }
}

bool AcceptsArguments(const RoutineCandidate& candidate, std::span<const Type> types) {
  PolymorphicTypes polymorphic_types;
  for (size_t index = 0; index < types.size(); ++index) {
    const SignatureType declared = candidate.GetArgumentType(index);
    if (declared.IsPolymorphic()
            ? !polymorphic_types.AddArgument(declared, types[index])
            : !CanCoerce(types[index], declared.type, CastContext::kImplicit)) {
      return false;
    }
  }
  return true;
}

Result<std::optional<RoutineCandidate>> SelectCandidate(const Catalog& catalog,
                                                        const CallSignature& call,
                                                        std::span<const Routine* const> routines) {
  std::vector<RoutineCandidate> candidates;
  for (const Routine* routine : routines) {
    if (auto candidate = MatchParameters(*routine, call))
      AddCandidate(*std::move(candidate), candidates);
  }
  std::vector<Oid> argument_oids;
  std::vector<TypeId> argument_ids;
  for (const Type& type : call.argument_types) {
    argument_oids.push_back(GetTypeOid(type));
    argument_ids.push_back(type.id);
  }
  const bool has_exact_match = std::ranges::count(candidates, argument_oids, ListArgumentOids) > 0;
  std::erase_if(candidates, [&](const RoutineCandidate& candidate) {
    return has_exact_match ? ListArgumentOids(candidate) != argument_oids
                           : !AcceptsArguments(candidate, call.argument_types);
  });
  if (candidates.empty()) return std::nullopt;

  const std::vector<ObjectId>& path = catalog.GetSearchPath().schema_ids;
  const auto builtin_schema = std::ranges::find(path, kCatalogSchemaOid);
  std::vector<UserOverload> overloads;
  for (const RoutineCandidate& candidate : candidates) {
    UserOverload& overload = overloads.emplace_back();
    overload.precedes_builtins =
        builtin_schema != path.end() &&
        std::ranges::find(path, candidate.routine->schema_id) < builtin_schema;
    for (size_t index = 0; index < argument_ids.size(); ++index) {
      const Type type = candidate.GetArgumentType(index).type;
      overload.argument_types.push_back(type.id);
      if (IsDomainType(type)) overload.domain_indexes.push_back(index);
    }
  }

  // No built-in function has a parameter of a user's type.
  const bool can_be_builtin =
      call.CanNameBuiltin() &&
      !(has_exact_match && std::ranges::any_of(call.argument_types, IsUserDefinedType));
  const Result<std::optional<size_t>> index =
      SelectUserOverload(can_be_builtin ? call.name.name : "", argument_ids, overloads);
  if (index.IsOk() && !*index) return std::nullopt;
  if (index.IsOk() && !candidates[**index].is_ambiguous) return candidates[**index];
  return MakeError(StatusCode::kAmbiguousFunction, "{} {} is not unique",
                   call.is_call_statement ? "procedure" : "function", call.Format())
      .WithHint("Add explicit casts to the arguments.");
}

}  // namespace

std::string CallSignature::Format() const {
  std::vector<std::string> arguments;
  for (const Type& type : argument_types) {
    const size_t remaining_count = argument_types.size() - arguments.size();
    arguments.push_back(FormatTypeName(type));
    if (remaining_count > argument_names.size()) continue;
    arguments.back().insert(
        0, fmt::format("{} => ", argument_names[argument_names.size() - remaining_count]));
  }
  return fmt::format("{}({})", name.Format(), fmt::join(arguments, ", "));
}

SignatureType RoutineCandidate::GetArgumentType(size_t argument_index) const {
  const RoutineParameter& parameter = routine->parameters[parameter_indexes[argument_index]];
  const SignatureType& type = parameter.type;
  if (!collects_variadic_arguments || parameter.mode != ParameterMode::kVariadic) return type;
  if (!type.IsPolymorphic()) return {GetElementType(type.type)};
  return {{}, type.IsCompatibleFamily() ? PseudoType::kAnyCompatible : PseudoType::kAnyElement};
}

bool PolymorphicTypes::AddArgument(const SignatureType& declared, const Type& actual) {
  if (!declared.IsPolymorphic() || actual.id == TypeId::kUnknown) return true;
  const bool accepts_both = declared.pseudo_type == PseudoType::kAnyElement ||
                            declared.pseudo_type == PseudoType::kAnyCompatible;
  if (!accepts_both && IsArrayType(actual.id) != declared.IsPolymorphicArray()) return false;
  if (declared.pseudo_type == PseudoType::kAnyEnum && actual.id != TypeId::kEnum) return false;
  const Type type = RemoveModifier(declared.IsPolymorphicArray() ? GetElementType(actual) : actual);
  Type& bound_type = declared.IsCompatibleFamily() ? compatible_type_ : element_type_;
  if (bound_type.id == TypeId::kUnknown) bound_type = type;
  if (GetTypeOid(bound_type) == GetTypeOid(type)) {
    if (bound_type != type) bound_type.descriptor.reset();  // Records with different fields.
    return true;
  }
  if (!declared.IsCompatibleFamily() || GetBaseType(type).descriptor ||
      GetBaseType(bound_type).descriptor) {
    return false;
  }
  const TypeId ids[] = {bound_type.id, type.id};
  const Result<TypeId> common_id = SelectCommonType(ids, "argument");
  if (common_id.IsOk()) bound_type = {*common_id};
  return common_id.IsOk();
}

Result<Type> PolymorphicTypes::ResolveType(const SignatureType& declared) const {
  if (!declared.IsPolymorphic()) return declared.type;
  Type type = declared.IsCompatibleFamily() ? compatible_type_ : element_type_;
  if (type.id == TypeId::kUnknown) {
    if (!declared.IsCompatibleFamily()) {
      return Status(StatusCode::kDatatypeMismatch,
                    "could not determine polymorphic type because input has type unknown");
    }
    type = {TypeId::kText};
  }
  if (!declared.IsPolymorphicArray()) {
    if (PolymorphicTypes().AddArgument(declared, type)) return type;
    return MakeError(StatusCode::kDatatypeMismatch, "type {} does not match {}", FormatType(type),
                     declared.Format());
  }
  if (!IsArrayType(type.id) && IsValidType(MakeArrayType(type.id))) return MakeArrayType(type);
  return MakeError(StatusCode::kUndefinedObject, "could not find array type for data type {}",
                   FormatType(type));
}

Result<std::optional<RoutineCandidate>> SelectRoutine(const Catalog& catalog,
                                                      const CallSignature& call) {
  // Hidden routines compete too: without them, an index would call another overload than a query.
  ASSIGN_OR_RETURN(const auto routines, ListRoutinesOfAllOwners(catalog, call.name));
  const auto is_hidden = [&](const Routine* routine) {
    return FindBoundOid(catalog, call.name) == 0 &&
           !IsObjectVisible(catalog, call.name, routine->id);
  };
  Result<std::optional<RoutineCandidate>> candidate = SelectCandidate(catalog, call, routines);
  if (candidate.IsOk() ? *candidate && is_hidden((*candidate)->routine)
                       : std::ranges::any_of(routines, is_hidden))
    return MakeHiddenObjectError(call.name);
  return candidate;
}

Result<RoutineCall> MakeRoutineCall(const Routine& routine, const PolymorphicTypes& types) {
  RoutineCall call{.routine = &routine, .has_specific_types = routine.IsPolymorphic()};
  std::vector<Field> outputs;
  for (const RoutineParameter& parameter : routine.parameters) {
    ASSIGN_OR_RETURN(call.parameter_types.emplace_back(), types.ResolveType(parameter.type));
    if (!parameter.IsOutput()) continue;
    outputs.push_back(
        {parameter.name.empty() ? fmt::format("column{}", outputs.size() + 1) : parameter.name,
         call.parameter_types.back()});
  }
  ASSIGN_OR_RETURN(call.result_type, types.ResolveType(routine.result_type));
  if (routine.ReturnsParameterRecord()) call.result_type = MakeRecordType(std::move(outputs));
  return call;
}

RoutineCall MakeExampleCall(const Routine& routine) {
  Routine example = routine;
  const auto replace_type = [](SignatureType& type) {
    if (!type.IsPolymorphic()) return;
    type = {{type.IsPolymorphicArray() ? MakeArrayType(TypeId::kInt4) : TypeId::kInt4}};
  };
  for (RoutineParameter& parameter : example.parameters) replace_type(parameter.type);
  replace_type(example.result_type);
  RoutineCall call = *MakeRoutineCall(example, {});
  call.routine = &routine;
  return call;
}

}  // namespace tallydb::sql
