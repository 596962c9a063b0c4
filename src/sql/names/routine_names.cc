#include "sql/names/routine_names.h"

#include <algorithm>

namespace tallydb::sql {
namespace {

Result<const Table*> ResolveDottedTable(const Catalog& catalog,
                                        std::span<const std::string_view> names) {
  if (names.empty() || names.size() > 3) {
    return MakeError(StatusCode::kSyntaxError,
                     "improper relation name in %TYPE or %ROWTYPE: \"{}\"", fmt::join(names, "."));
  }
  const QualifiedName name{names.size() > 1 ? names[names.size() - 2] : "", names.back(),
                           names.size() > 2 ? names[0] : ""};
  ASSIGN_OR_RETURN(const Relation relation, ResolveRelation(catalog, name));
  if (relation.IsTable()) return relation.table;
  if (relation.system_table != nullptr)
    return MakeUnsupportedError("the row type of a system table");
  return MakeError(StatusCode::kWrongObjectType, "relation \"{}\" does not have a composite type",
                   name.name);
}

}  // namespace

Result<std::vector<const Routine*>> ListRoutinesOfAllOwners(const Catalog& catalog,
                                                            const QualifiedName& name) {
  std::vector<const Routine*> routines;
  if (const Oid oid = FindBoundOid(catalog, name)) {
    if (const Routine* routine = catalog.FindRoutine(oid)) routines.push_back(routine);
    return routines;
  }
  if (catalog.GetSearchPath().accepts_object_ids) return routines;  // An unbound name is built in.
  ASSIGN_OR_RETURN(const std::vector<ObjectId> schema_ids, ListSearchedSchemas(catalog, name));
  for (const ObjectId schema_id : schema_ids) {
    if (name.schema.empty() && schema_id == catalog.GetSearchPath().temporary_schema_id) continue;
    std::ranges::copy(catalog.FindRoutines(schema_id, name.name), std::back_inserter(routines));
  }
  for (const Routine* routine : routines)
    RETURN_IF_ERROR(CheckObjectIsTrusted(catalog, name, routine->id));
  return routines;
}

Result<std::vector<const Routine*>> ListRoutines(const Catalog& catalog,
                                                 const QualifiedName& name) {
  ASSIGN_OR_RETURN(std::vector<const Routine*> routines, ListRoutinesOfAllOwners(catalog, name));
  std::erase_if(routines, [&](const Routine* routine) {
    return !IsObjectVisible(catalog, name, routine->id);
  });
  return routines;
}

Result<const Routine*> ResolveRoutineSignature(const Catalog& catalog,
                                               const PgQuery__ObjectWithArgs& node,
                                               PgQuery__ObjectType object_type) {
  const bool is_procedure = object_type == PG_QUERY__OBJECT_TYPE__OBJECT_PROCEDURE;
  const bool is_function = object_type == PG_QUERY__OBJECT_TYPE__OBJECT_FUNCTION;
  const auto has_wrong_kind = [&](const Routine* routine) {
    if (object_type == PG_QUERY__OBJECT_TYPE__OBJECT_AGGREGATE) return !routine->IsAggregate();
    return routine->IsProcedure() ? is_function : is_procedure;
  };
  const QualifiedName routine_name = QualifiedName::FromParts(PARSE_LIST(node, objname));
  std::vector<Oid> oids;
  std::vector<std::string> type_names;
  for (const ParseNode* argument : PARSE_LIST(node, objargs)) {
    ASSIGN_OR_RETURN(const SignatureType type, ResolveSignatureType(catalog, *argument->type_name));
    oids.push_back(type.GetOid());
    type_names.push_back(type.Format());
  }
  // Without modes, the arguments of a procedure can also list its output parameters.
  const bool can_list_outputs =
      !is_function &&
      std::ranges::all_of(PARSE_LIST(node, objfuncargs), [](const ParseNode* argument) {
        return argument->function_parameter->mode ==
               PG_QUERY__FUNCTION_PARAMETER_MODE__FUNC_PARAM_DEFAULT;
      });
  ASSIGN_OR_RETURN(std::vector<const Routine*> routines, ListRoutines(catalog, routine_name));
  std::erase_if(routines, [&](const Routine* routine) {
    if (node.args_unspecified) return has_wrong_kind(routine);
    const auto get_oid = [](const RoutineParameter& parameter) { return parameter.type.GetOid(); };
    return routine->ListInputTypeOids() != oids &&
           !(can_list_outputs && std::ranges::equal(routine->parameters, oids, {}, get_oid));
  });
  const std::string_view kind_name = is_procedure ? "procedure" : "function";
  const std::string name =
      routine_name.Format() +
      (node.args_unspecified ? "" : fmt::format("({})", fmt::join(type_names, ", ")));
  if (routines.empty())
    return MakeError(StatusCode::kUndefinedFunction, "{} {} does not exist", kind_name, name);
  for (const Routine* other : routines) {
    if (other->ListInputTypeOids() == routines[0]->ListInputTypeOids()) continue;
    return MakeError(StatusCode::kAmbiguousFunction, "{} name \"{}\" is not unique", kind_name,
                     name)
        .WithHint("Specify the argument types.");
  }
  if (!has_wrong_kind(routines[0])) return routines[0];
  return MakeError(StatusCode::kWrongObjectType, "{} is not a {}", name, kind_name);
}

Result<SignatureType> ResolveSignatureType(const Catalog& catalog, const PgQuery__TypeName& node) {
  const QualifiedName name = QualifiedName::FromParts(PARSE_LIST(node, names));
  SignatureType result;
  if (!node.pct_type && node.n_array_bounds == 0 &&
      (name.schema.empty() || name.schema == "pg_catalog")) {
    result.pseudo_type = FindPseudoType(name.name);
    if (result.pseudo_type != PseudoType::kNone) return result;
  }
  PgQuery__TypeName single_node = node;
  single_node.setof = 0;
  ASSIGN_OR_RETURN(result.type, ResolveTypeNode(catalog, single_node));
  return result;
}

Result<Type> ResolveRowType(const Catalog& catalog, std::span<const std::string_view> names) {
  ASSIGN_OR_RETURN(const Table* table, ResolveDottedTable(catalog, names));
  return table->row_type;
}

Result<const Column*> ResolveDottedColumn(const Catalog& catalog,
                                          std::span<const std::string_view> names) {
  ASSIGN_OR_RETURN(const Table* table, ResolveDottedTable(catalog, names.first(names.size() - 1)));
  ASSIGN_OR_RETURN(const int column_index, table->ResolveColumn(names.back()));
  return &table->columns[column_index];
}

Status CheckExecutePrivilege(const Catalog& catalog, ObjectId role_id, const Routine& routine) {
  if ((catalog.GetPrivileges(role_id, routine.access) & kPrivilegeExecute) != 0) return {};
  return MakeError(StatusCode::kInsufficientPrivilege, "permission denied for {} {}",
                   routine.GetKindName(), routine.name);
}

}  // namespace tallydb::sql
