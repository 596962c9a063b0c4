#include "sql/system/builtin_functions.h"

#include <algorithm>

#include "sql/catalog/bound_text.h"
#include "sql/functions/version1_functions.h"
#include "sql/system/table_builder.h"
#include "sql/system/type_representations.h"

namespace tallydb::sql {
namespace {

constexpr Oid kFirstBuiltinFunctionOid = 6500;
constexpr Oid kFirstCastOid = 10000;

Oid GetSignatureTypeOid(TypeId type) {
  if (type == kAny) return kAnyTypeOid;
  if (type == kAnyNonArray) return static_cast<Oid>(PseudoType::kAnyNonArray);
  if (type == kAnyElement) return static_cast<Oid>(PseudoType::kAnyElement);
  return type == kAnyArray ? static_cast<Oid>(PseudoType::kAnyArray) : GetTypeOid(type);
}

// Adds the functions that pg_type names and that SQL cannot call.
void AddTypeFunctions(std::vector<BuiltinFunction>& functions) {
  static const FunctionDefinition kDefinition;
  std::vector<Type> types = {
      {MakeArrayType(TypeId::kText)},
      GetXid8Type(),
      MakeDescribedType(
          {.kind = TypeKind::kDomain, .oid = kMaximumObjectId, .base_type = {TypeId::kText}})};
  for (uint8_t id = 0; id < kScalarTypeCount; ++id) types.push_back({TypeId{id}});
  for (const Type& type : types) {
    const Oid oid = GetSignatureTypeOid(type.id == MakeArrayType(type.id) ? kAnyArray : type.id);
    const std::pair<Oid, Oid> signatures[] = {{kCstringTypeOid, oid},
                                              {oid, kCstringTypeOid},
                                              {kInternalTypeOid, oid},
                                              {oid, GetTypeOid(TypeId::kBytea)}};
    for (const auto* signature = signatures;
         const std::string& name : ListTypeFunctionNames(type)) {
      if (std::ranges::count(functions, name, &BuiltinFunction::name) == 0)
        functions.push_back({0, name, &kDefinition, {signature->first}, signature->second});
      ++signature;
    }
  }
  // ActiveRecord names this one by its signature.
  std::ranges::find(functions, "array_in", &BuiltinFunction::name)->parameter_type_oids = {
      kCstringTypeOid, GetTypeOid(TypeId::kOid), GetTypeOid(TypeId::kInt4)};
}

std::vector<BuiltinFunction> ListBuiltinFunctions() {
  std::vector<BuiltinFunction> functions;
  for (const auto& [name, overloads] : GetFunctionRegistry().GetOverloadsByName()) {
    // They would shift the OIDs of the others, which release 0.2.0 can have stored.
    if (IsVersion1FunctionName(name)) continue;
    for (const FunctionDefinition& definition : overloads) {
      std::vector<Oid> oids;
      std::ranges::transform(definition.function.argument_types, std::back_inserter(oids),
                             GetSignatureTypeOid);
      functions.push_back(
          {0, name, &definition, oids, GetSignatureTypeOid(definition.function.result_type)});
    }
  }
  AddTypeFunctions(functions);
  std::ranges::stable_sort(functions, {}, &BuiltinFunction::name);
  for (Oid oid = kFirstBuiltinFunctionOid; BuiltinFunction & function : functions)
    function.oid = oid++;
  return functions;
}

void ProduceOperators(RowWriter& writer) {
  for (const BuiltinFunction& function : GetBuiltinFunctions()) {
    if (!function.IsOperator()) continue;
    const std::vector<Oid>& oids = function.parameter_type_oids;
    const bool is_infix = oids.size() == 2;
    writer.AddRow({function.oid, function.name, is_infix ? 'b' : 'l', is_infix ? oids[0] : 0,
                   oids.back(), function.result_type_oid});
  }
}

void ProduceAggregates(RowWriter& writer) {
  for (const BuiltinFunction& function : GetBuiltinFunctions()) {
    if (function.definition->function.kind == FunctionKind::kAggregate)
      writer.AddRow({function.oid, std::nullopt, std::nullopt, 0, std::nullopt});
  }
  const auto get_oid = [](const std::string& function) -> Oid {
    if (const auto oids = ListBoundReferences(function); !oids.empty()) return oids[0];
    const auto overloads = FindBuiltinFunctions(function);
    return overloads.empty() ? 0 : overloads[0].oid;
  };
  for (const auto& [id, routine] : writer.GetCatalog().GetRoutines()) {
    if (!routine->IsAggregate()) continue;
    const AggregateDefinition& aggregate = routine->aggregate;
    writer.AddRow({id, get_oid(aggregate.transition_function), get_oid(aggregate.final_function),
                   aggregate.state_type.GetOid(), aggregate.initial_value});
  }
}

// As in PostgreSQL, the conversions through text are not listed.
void ProduceCasts(RowWriter& writer) {
  for (int index = 0; index < kScalarTypeCount * kScalarTypeCount; ++index) {
    const auto source = static_cast<TypeId>(index / kScalarTypeCount);
    const auto target = static_cast<TypeId>(index % kScalarTypeCount);
    const bool is_implicit = CanCast(source, target, CastContext::kImplicit);
    if (source == TypeId::kUnknown || source == target ||
        !CanCast(source, target, CastContext::kExplicit) ||
        (!is_implicit && IsStringType(source) != IsStringType(target)))
      continue;
    writer.AddRow({kFirstCastOid + index, GetTypeOid(source), GetTypeOid(target),
                   is_implicit                                         ? 'i'
                   : CanCast(source, target, CastContext::kAssignment) ? 'a'
                                                                       : 'e'});
  }
}

}  // namespace

std::span<const BuiltinFunction> GetBuiltinFunctions() {
  static const std::vector<BuiltinFunction> kFunctions = ListBuiltinFunctions();
  return kFunctions;
}

std::span<const BuiltinFunction> FindBuiltinFunctions(std::string_view name) {
  return std::ranges::equal_range(
      GetBuiltinFunctions(), name, {},
      [](const BuiltinFunction& function) { return std::string_view(function.name); });
}

const BuiltinFunction* FindBuiltinFunction(Oid oid) {
  const Oid index = oid - kFirstBuiltinFunctionOid;
  return index < GetBuiltinFunctions().size() ? &GetBuiltinFunctions()[index] : nullptr;
}

void AddBuiltinObjectTables(TableBuilder& builder) {
  builder.AddTable("pg_aggregate", 2600,
                   "aggfnoid:regproc aggkind:char=n aggnumdirectargs:int2=0 aggtransfn:regproc "
                   "aggfinalfn:regproc aggcombinefn:regproc=0 aggserialfn:regproc=0 "
                   "aggdeserialfn:regproc=0 aggmtransfn:regproc=0 aggminvtransfn:regproc=0 "
                   "aggmfinalfn:regproc=0 aggfinalextra:bool=f aggmfinalextra:bool=f "
                   "aggfinalmodify:char=r aggmfinalmodify:char=r aggsortop:oid=0 aggtranstype:oid "
                   "aggtransspace:int4=0 aggmtranstype:oid=0 aggmtransspace:int4=0 "
                   "agginitval:text aggminitval:text=null",
                   ProduceAggregates);
  builder.AddTable("pg_cast", 2605,
                   "oid:oid castsource:oid casttarget:oid castfunc:oid=0 castcontext:char "
                   "castmethod:char=f",
                   ProduceCasts);
  builder.AddTable("pg_operator", 2617,
                   "oid:oid oprname:name oprnamespace:oid=11 oprowner:oid=10 oprkind:char "
                   "oprcanmerge:bool=f oprcanhash:bool=f oprleft:oid oprright:oid oprresult:oid "
                   "oprcom:oid=0 oprnegate:oid=0 oprcode:regproc=0 oprrest:regproc=0 "
                   "oprjoin:regproc=0",
                   ProduceOperators);
}

}  // namespace tallydb::sql
