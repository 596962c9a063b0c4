#include "sql/names/builtin_functions.h"

#include <algorithm>

#include "sql/catalog/routine.h"
#include "sql/catalog/schema_objects.h"
#include "sql/functions/version1_functions.h"
#include "sql/types/strings.h"
#include "sql/types/user_type.h"

namespace tallydb::sql {
namespace {

constexpr Oid kFirstBuiltinFunctionOid = 6500;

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

// Later functions follow these, whose OIDs an earlier release can have stored.
bool ExistsInVersion3(const BuiltinFunction& function) {
  constexpr std::string_view kLaterNames[] = {"inet_client_port",
                                              "inet_server_addr",
                                              "inet_server_port",
                                              "pg_last_xact_replay_timestamp",
                                              "pg_ls_tmpdir",
                                              "pg_show_all_settings",
                                              "pg_drop_replication_slot",
                                              "pg_export_snapshot",
                                              "pg_get_publication_tables",
                                              "pg_get_replica_identity_index",
                                              "pg_create_logical_replication_slot"};
  const Oid lsn_oid = GetTypeOid(TypeId::kLsn);
  return function.result_type_oid != lsn_oid &&
         std::ranges::count(function.parameter_type_oids, lsn_oid) == 0 &&
         std::ranges::count(kLaterNames, function.name) == 0;
}

bool ExistsInVersion4(const BuiltinFunction& function) {
  return function.name != "pg_partition_tree";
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
  std::ranges::stable_partition(functions, ExistsInVersion3);
  std::ranges::stable_partition(functions, ExistsInVersion4);
  for (Oid oid = kFirstBuiltinFunctionOid; BuiltinFunction & function : functions)
    function.oid = oid++;
  return functions;
}

}  // namespace

std::vector<std::string> ListTypeFunctionNames(const Type& type) {
  std::string prefix(type.id == MakeArrayType(type.id) ? "array"
                     : type.id == TypeId::kEnum        ? "enum"
                     : type == GetXid8Type()           ? "xid8"
                                                       : GetTypeProperties(type.id).catalog_name);
  if (ContainsWord(" array enum numeric uuid date time timestamp timestamptz interval json jsonb "
                   "void record inet cidr bit varbit pg_lsn ",
                   prefix))
    prefix += '_';
  const std::string input_prefix =
      IsDomainType(type) && IsUserDefinedType(type) ? "domain_" : prefix;
  return {input_prefix + "in", prefix + "out", input_prefix + "recv", prefix + "send"};
}

std::span<const BuiltinFunction> GetBuiltinFunctions() {
  static const std::vector<BuiltinFunction> kFunctions = ListBuiltinFunctions();
  return kFunctions;
}

std::span<const BuiltinFunction> FindBuiltinFunctions(std::string_view name) {
  static const std::vector<BuiltinFunction> kFunctionsByName = [] {
    std::vector<BuiltinFunction> functions = ListBuiltinFunctions();
    std::ranges::stable_sort(functions, {}, &BuiltinFunction::name);
    return functions;
  }();
  return std::ranges::equal_range(kFunctionsByName, name, {}, [](const BuiltinFunction& function) {
    return std::string_view(function.name);
  });
}

const BuiltinFunction* FindBuiltinFunction(Oid oid) {
  const Oid index = oid - kFirstBuiltinFunctionOid;
  return index < GetBuiltinFunctions().size() ? &GetBuiltinFunctions()[index] : nullptr;
}

}  // namespace tallydb::sql
