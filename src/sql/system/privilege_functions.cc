#include <algorithm>

#include "sql/catalog/privilege_classes.h"
#include "sql/deparser/definitions.h"
#include "sql/functions/registry.h"
#include "sql/names/name_resolver.h"
#include "sql/names/object_names.h"
#include "sql/names/system_tables.h"
#include "sql/system/system_objects.h"
#include "sql/types/session_services.h"
#include "sql/types/strings.h"

namespace tallydb::sql {
namespace {

using enum TypeId;

// `role` is a name or an OID.
Result<ObjectId> ResolveRoleArgument(const Catalog& catalog, const Value& role) {
  if (!role.HasBytes()) return role.GetInteger();
  if (role.GetBytes() == "public") return kPublicRoleId;
  ASSIGN_OR_RETURN(const Role* resolved_role, catalog.ResolveRole(role.GetBytes()));
  return resolved_role->id;
}

// Each function here takes an optional role, an object, and a list of privileges of which one
// suffices.
Result<ObjectId> GetTestedRole(EvaluationContext& context, Arguments arguments) {
  if (arguments.size() == 2) return context.session->GetCurrentRoleId();
  return ResolveRoleArgument(context.session->GetCatalog(), arguments[0]);
}

Result<PrivilegeSet> ParsePrivilegeList(std::string_view list, PrivilegeSet valid_privileges) {
  PrivilegeSet privileges = 0;
  do {
    const std::string_view item = list.substr(0, list.find(','));
    list.remove_prefix(item.size());
    const std::string name = ConvertToLowercase(TrimWhitespace(item));
    if (name.ends_with(" with grant option")) return MakeUnsupportedError("GRANT OPTION");
    const auto* entry = std::ranges::find(
        kPrivilegeNames, name == "temp" ? "temporary" : name,
        [](const PrivilegeName& privilege) { return ConvertToLowercase(privilege.name); });
    if (entry == std::end(kPrivilegeNames) || (entry->privilege & valid_privileges) == 0) {
      return MakeError(StatusCode::kInvalidParameterValue, "unrecognized privilege type: \"{}\"",
                       item);
    }
    privileges |= entry->privilege;
  } while (ConsumeCharacter(list, ','));
  return privileges;
}

// kName stands for the database, which has no alias type.
Result<Oid> ResolveObjectArgument(EvaluationContext& context, TypeId alias_type,
                                  const Value& object) {
  const Catalog& catalog = context.session->GetCatalog();
  if (!object.HasBytes()) return object.GetInteger();
  if (alias_type == kRegnamespace) {
    ASSIGN_OR_RETURN(const Schema* schema, ResolveSchema(catalog, object.GetBytes()));
    return schema->id;
  }
  if (alias_type != kName) return context.session->ResolveObjectName(alias_type, object.GetBytes());
  if (object.GetBytes() == catalog.GetDatabase().name) return kDatabaseOid;
  return MakeError(StatusCode::kInvalidCatalogName, "database \"{}\" does not exist",
                   object.GetBytes());
}

const AccessControl* FindAccess(const Catalog& catalog, TypeId alias_type, Oid oid) {
  static const AccessControl kBuiltinAccess{
      .grants = {{kPublicRoleId, kPrivilegeSelect | kPrivilegeUsage | kPrivilegeExecute}}};
  if (alias_type == kName) return oid == kDatabaseOid ? &catalog.GetDatabase().access : nullptr;
  if (alias_type == kRegnamespace
          ? catalog.FindSchema(oid) == nullptr
          : !IsObjectVisible(catalog, alias_type == kRegprocedure ? kRegproc : alias_type, oid)
                 .has_value()) {
    return nullptr;
  }
  if (const Relation relation = catalog.FindRelation(oid); relation.Exists())
    return &relation.GetAccess();
  const CatalogObject* object = catalog.FindObject(GetTypeObjectId(oid));
  return object != nullptr && &GetPrivilegeClass(*object) != &kTablePrivileges
             ? FindObjectAccess(*object)
             : &kBuiltinAccess;
}

template <TypeId kAliasType, const PrivilegeClass& kClass>
Status TestPrivilege(EvaluationContext& context, Arguments arguments, Value& result) {
  const Catalog& catalog = context.session->GetCatalog();
  ASSIGN_OR_RETURN(const ObjectId role_id, GetTestedRole(context, arguments));
  ASSIGN_OR_RETURN(const Oid oid, ResolveObjectArgument(context, kAliasType, arguments.end()[-2]));
  ASSIGN_OR_RETURN(const PrivilegeSet privileges,
                   ParsePrivilegeList(arguments.back().GetBytes(), kClass.all_privileges));
  const AccessControl* access = FindAccess(catalog, kAliasType, oid);
  result = Value();
  if (access == nullptr) return MakeOkStatus();
  PrivilegeSet held_privileges = catalog.GetPrivileges(role_id, *access);
  if (kAliasType == kRegnamespace && catalog.CanUseSchema(role_id, *catalog.FindSchema(oid)))
    held_privileges |= kPrivilegeUsage;
  if (kAliasType == kRegclass && !catalog.IsSuperuser(role_id)) {
    const SystemTable* table = FindVirtualTable(catalog.GetDatabase(), oid);
    if (table != nullptr && table->HasPasswords()) held_privileges = 0;
  }
  result = Value::MakeBool((held_privileges & privileges) != 0);
  return MakeOkStatus();
}

// `arguments` are those of has_table_privilege. A privilege on one of `columns` suffices too.
Status TestTableOrColumns(EvaluationContext& context, Arguments arguments,
                          std::span<const Column> columns, Value& result) {
  RETURN_IF_ERROR((TestPrivilege<kRegclass, kTablePrivileges>(context, arguments, result)));
  ASSIGN_OR_RETURN(const ObjectId role_id, GetTestedRole(context, arguments));
  ASSIGN_OR_RETURN(const PrivilegeSet privileges,
                   ParsePrivilegeList(arguments.back().GetBytes(), kColumnPrivileges));
  for (const Column& column : columns) {
    if ((context.session->GetCatalog().GetColumnPrivileges(role_id, column) & privileges) != 0)
      result = Value::MakeBool(true);
  }
  return {};
}

Status TestAnyColumnPrivilege(EvaluationContext& context, Arguments arguments, Value& result) {
  const Catalog& catalog = context.session->GetCatalog();
  ASSIGN_OR_RETURN(const Oid oid, ResolveObjectArgument(context, kRegclass, arguments.end()[-2]));
  const Table* table = catalog.FindTable(oid);
  return TestTableOrColumns(context, arguments,
                            table != nullptr ? table->columns : std::span<const Column>(), result);
}

Status TestColumnPrivilege(EvaluationContext& context, Arguments arguments, Value& result) {
  const Catalog& catalog = context.session->GetCatalog();
  const Value& column = arguments.end()[-2];
  ASSIGN_OR_RETURN(const Oid oid, ResolveObjectArgument(context, kRegclass, arguments.end()[-3]));
  if (const SystemTable* table = FindVirtualTable(catalog.GetDatabase(), oid);
      table != nullptr && column.HasBytes() &&
      std::ranges::count(table->columns, column.GetBytes(), &VirtualTable::Column::name) == 0)
    return MakeError(StatusCode::kUndefinedColumn,
                     "column \"{}\" of relation \"{}\" does not exist", column.GetBytes(),
                     table->name);
  std::span<const Column> columns;
  result = Value();
  if (const Table* table = catalog.FindTable(oid); table != nullptr && column.HasBytes()) {
    if (!IsSystemColumnName(column.GetBytes())) {
      ASSIGN_OR_RETURN(const int index, table->ResolveColumn(column.GetBytes()));
      columns = {&table->columns[index], 1};
    }
  } else if (const int64_t number = column.GetInteger(); table != nullptr && number >= 0) {
    if (number == 0 || number > std::ssize(table->columns) || table->columns[number - 1].is_dropped)
      return MakeOkStatus();
    columns = {&table->columns[number - 1], 1};
  }
  std::vector<Value> table_arguments(arguments.begin(), arguments.end());
  table_arguments.erase(table_arguments.end() - 2);
  return TestTableOrColumns(context, table_arguments, columns, result);
}

Status TestMembership(EvaluationContext& context, Arguments arguments, Value& result) {
  const Catalog& catalog = context.session->GetCatalog();
  ASSIGN_OR_RETURN(const ObjectId member_id, GetTestedRole(context, arguments));
  ASSIGN_OR_RETURN(const ObjectId role_id, ResolveRoleArgument(catalog, arguments.end()[-2]));
  const std::string privilege = ConvertToLowercase(TrimWhitespace(arguments.back().GetBytes()));
  bool has_privilege = catalog.IsSuperuser(member_id);
  if (privilege == "usage") {
    has_privilege = catalog.HasPrivilegesOfRole(member_id, role_id);
  } else if (privilege == "member") {
    has_privilege |= member_id == role_id || catalog.IsMemberOfRole(member_id, role_id);
  } else if (privilege == "member with admin option" || privilege == "usage with admin option") {
    has_privilege |=
        catalog.FindAdministrator(member_id, role_id, MembershipKind::kAny) != kNoObjectId;
  } else {
    return MakeUnsupportedError("pg_has_role with a privilege other than MEMBER or USAGE");
  }
  result = Value::MakeBool(has_privilege);
  return MakeOkStatus();
}

Result<Value> MakeDefaultAccessList(EvaluationContext& context, char code, Oid owner_id) {
  for (const PrivilegeClass* privilege_class :
       {&kTablePrivileges, &kSequencePrivileges, &kRoutinePrivileges, &kTypePrivileges,
        &kSchemaPrivileges, &kDatabasePrivileges}) {
    // A language has the privileges of a type.
    if (code == 'S' || privilege_class->code[0] != (code == 's' ? 'S' : code == 'l' ? 'T' : code))
      continue;
    return MakeAccessList(context.session->GetCatalog(),
                          privilege_class->MakeDefaultAccess(owner_id), *context.arena);
  }
  return MakeUnsupportedError("acldefault for this object type");
}

}  // namespace

void RegisterPrivilegeFunctions(FunctionRegistry& registry) {
  const auto add_test = [&](std::string_view name, TypeId name_type, ScalarFunction test) {
    for (const TypeId object_type : {name_type, kOid}) {
      registry.AddScalar(name, {object_type, kText}, kBool, test).MarkStable();
      registry.AddScalar(name, {kName, object_type, kText}, kBool, test).MarkStable();
      registry.AddScalar(name, {kOid, object_type, kText}, kBool, test).MarkStable();
    }
  };
  add_test("has_table_privilege", kText, TestPrivilege<kRegclass, kTablePrivileges>);
  add_test("has_any_column_privilege", kText, TestAnyColumnPrivilege);
  add_test("has_sequence_privilege", kText, TestPrivilege<kRegclass, kSequencePrivileges>);
  add_test("has_schema_privilege", kText, TestPrivilege<kRegnamespace, kSchemaPrivileges>);
  add_test("has_function_privilege", kText, TestPrivilege<kRegprocedure, kRoutinePrivileges>);
  add_test("has_type_privilege", kText, TestPrivilege<kRegtype, kTypePrivileges>);
  add_test("has_database_privilege", kText, TestPrivilege<kName, kDatabasePrivileges>);
  for (const auto& [table, column] :
       {std::pair(kText, kText), {kText, kInt2}, {kOid, kText}, {kOid, kInt2}}) {
    for (const FunctionRegistry::Types& types : {FunctionRegistry::Types{table, column, kText},
                                                 {kName, table, column, kText},
                                                 {kOid, table, column, kText}})
      registry.AddScalar("has_column_privilege", types, kBool, TestColumnPrivilege).MarkStable();
  }
  add_test("pg_has_role", kName, TestMembership);
  registry
      .Add<MakeArrayType(kText)>("acldefault", {kInternalChar, kOid},
                                 [](EvaluationContext& context, char code, Oid owner_id) {
                                   return MakeDefaultAccessList(context, code, owner_id);
                                 })
      .MarkStable();
}

}  // namespace tallydb::sql
