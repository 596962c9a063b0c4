#include "sql/ddl/privilege_statements.h"

#include <map>

#include "sql/analyzer/scope.h"
#include "sql/ddl/object_lookup.h"
#include "sql/parser/option_list.h"

namespace tallydb::sql {
namespace {

// Returns the privileges that `statement` names, which must be among `valid_privileges`.
Result<PrivilegeSet> ReadPrivileges(const PgQuery__GrantStmt& statement,
                                    PrivilegeSet valid_privileges) {
  static const std::map<std::string_view, PrivilegeSet> kPrivilegesByName = {
      {"select", kPrivilegeSelect},      {"insert", kPrivilegeInsert},
      {"update", kPrivilegeUpdate},      {"delete", kPrivilegeDelete},
      {"truncate", kPrivilegeTruncate},  {"references", kPrivilegeReferences},
      {"usage", kPrivilegeUsage},        {"create", kPrivilegeCreate},
      {"trigger", kPrivilegeTrigger},    {"execute", kPrivilegeExecute},
      {"connect", kPrivilegeConnect},    {"temp", kPrivilegeTemporary},
      {"temporary", kPrivilegeTemporary}};
  if (statement.n_privileges == 0) return valid_privileges;
  PrivilegeSet privileges = 0;
  for (const ParseNode* node : PARSE_LIST(statement, privileges)) {
    if (node->access_priv->n_cols != 0 && valid_privileges != kColumnPrivileges)
      return Status(StatusCode::kInvalidGrantOperation,
                    "column privileges are only valid for relations");
    if (*node->access_priv->priv_name == '\0') return valid_privileges;  // ALL (columns)
    const auto entry = kPrivilegesByName.find(node->access_priv->priv_name);
    if (entry == kPrivilegesByName.end() || (entry->second & valid_privileges) == 0) {
      return MakeError(StatusCode::kInvalidGrantOperation,
                       "invalid privilege type {} for this object", node->access_priv->priv_name);
    }
    privileges |= entry->second;
  }
  return privileges;
}

const PrivilegeClass& GetNamedPrivilegeClass(PgQuery__ObjectType type) {
  if (type == PG_QUERY__OBJECT_TYPE__OBJECT_TABLE) return kTablePrivileges;
  if (type == PG_QUERY__OBJECT_TYPE__OBJECT_SEQUENCE) return kSequencePrivileges;
  if (type == PG_QUERY__OBJECT_TYPE__OBJECT_TYPE) return kTypePrivileges;
  return type == PG_QUERY__OBJECT_TYPE__OBJECT_SCHEMA ? kSchemaPrivileges : kRoutinePrivileges;
}

Status ApplyGrant(SchemaEditor& editor, const PgQuery__GrantStmt& statement,
                  PrivilegeSet valid_privileges, std::map<ObjectId, PrivilegeSet>& grants) {
  if (statement.grant_option || statement.grantor != nullptr)
    return MakeUnsupportedError("GRANT OPTION or GRANTED BY");
  ASSIGN_OR_RETURN(const PrivilegeSet privileges, ReadPrivileges(statement, valid_privileges));
  for (const ParseNode* grantee : PARSE_LIST(statement, grantees)) {
    ASSIGN_OR_RETURN(const ObjectId id, editor.ResolveRole(*grantee->role_spec));
    grants[id] = statement.is_grant ? grants[id] | privileges : grants[id] & ~privileges;
    if (grants[id] == 0) grants.erase(id);
  }
  return MakeOkStatus();
}

// `statement` names one privilege, or ALL.
Status ApplyTableGrant(SchemaEditor& editor, const PgQuery__GrantStmt& statement, Table& table) {
  const ParseNodeList column_names = statement.n_privileges > 0
                                         ? PARSE_LIST(*statement.privileges[0]->access_priv, cols)
                                         : ParseNodeList();
  for (const ParseNode* name : column_names) {
    RETURN_IF_ERROR(RefuseSystemColumn(GetStringValue(*name)));
    ASSIGN_OR_RETURN(const int index, table.ResolveColumn(GetStringValue(*name)));
    RETURN_IF_ERROR(ApplyGrant(editor, statement, kColumnPrivileges, table.columns[index].grants));
  }
  if (!column_names.empty()) return {};
  for (Column& column : table.columns) {
    if (!statement.is_grant && !column.grants.empty())
      RETURN_IF_ERROR(
          ApplyGrant(editor, statement, kTablePrivileges.all_privileges, column.grants));
  }
  return ApplyGrant(editor, statement, kTablePrivileges.all_privileges, table.access.grants);
}

Status ChangeTablePrivileges(SchemaEditor& editor, const PgQuery__GrantStmt& statement,
                             Table table) {
  if (statement.n_privileges == 0) RETURN_IF_ERROR(ApplyTableGrant(editor, statement, table));
  for (size_t index = 0; index < statement.n_privileges; ++index) {
    PgQuery__GrantStmt part = statement;
    part.privileges += index;
    part.n_privileges = 1;
    RETURN_IF_ERROR(ApplyTableGrant(editor, part, table));
  }
  editor.Put(std::move(table));
  return {};
}

Status ChangeObjectPrivileges(SchemaEditor& editor, const PgQuery__GrantStmt& statement,
                              ObjectId id) {
  const CatalogObject& object = *editor.GetCatalog().FindObject(id);
  if (&GetPrivilegeClass(object) == &kTablePrivileges)
    return ChangeTablePrivileges(editor, statement, std::get<Table>(object));
  AccessControl access = *FindObjectAccess(object);
  RETURN_IF_ERROR(
      ApplyGrant(editor, statement, GetPrivilegeClass(object).all_privileges, access.grants));
  ModifyObject(editor, id, [&](auto& fields) {
    if constexpr (requires { fields.access; }) fields.access = access;
  });
  return MakeOkStatus();
}

bool HasObjectType(const CatalogObject& object, PgQuery__ObjectType type) {
  if (&GetPrivilegeClass(object) != &GetNamedPrivilegeClass(type)) return false;
  const Routine* routine = std::get_if<Routine>(&object);
  return routine == nullptr ||
         type != (routine->IsProcedure() ? PG_QUERY__OBJECT_TYPE__OBJECT_FUNCTION
                                         : PG_QUERY__OBJECT_TYPE__OBJECT_PROCEDURE);
}

Status ChangePrivilegesInSchema(SchemaEditor& editor, const PgQuery__GrantStmt& statement,
                                std::string_view schema_name) {
  ASSIGN_OR_RETURN(const auto schema_ids,
                   ListSearchedSchemas(editor.GetCatalog(), {.schema = schema_name}));
  for (const auto objects = editor.GetCatalog().GetObjects(); const auto& entry : objects) {
    ASSIGN_OR_RETURN(
        const ObjectId id,
        editor.LockResolvedObject(TableLockMode::kShareUpdateExclusive, [&]() -> Result<ObjectId> {
          const CatalogObject* object = editor.GetCatalog().FindObject(entry.first);
          if (object == nullptr || GetObjectSchemaId(*object) != schema_ids[0] ||
              !HasObjectType(*object, statement.objtype))
            return kNoObjectId;
          RETURN_IF_ERROR(editor.CheckOwnership(entry.first));
          return entry.first;
        }));
    if (id != kNoObjectId) RETURN_IF_ERROR(ChangeObjectPrivileges(editor, statement, id));
  }
  return MakeOkStatus();
}

Status ChangeRoleDefaults(SchemaEditor& editor, const PgQuery__GrantStmt& statement,
                          ObjectId role_id, ObjectId schema_id) {
  const PrivilegeClass& privilege_class = GetNamedPrivilegeClass(statement.objtype);
  if (&privilege_class == &kSchemaPrivileges && schema_id != kNoObjectId) {
    return {StatusCode::kInvalidGrantOperation,
            "cannot use IN SCHEMA clause when using GRANT/REVOKE ON SCHEMAS"};
  }
  if (role_id == kPublicRoleId)
    return {StatusCode::kUndefinedObject, "role \"public\" does not exist"};
  if (!editor.GetCatalog().HasPrivilegesOfRole(editor.GetRoleId(), role_id)) {
    return {StatusCode::kInsufficientPrivilege,
            "must be a member of the role to change its default privileges"};
  }
  RETURN_IF_ERROR(editor.LockObject(role_id, TableLockMode::kShareUpdateExclusive));
  const AccessControl builtin_access = schema_id == kNoObjectId
                                           ? privilege_class.MakeDefaultAccess(role_id)
                                           : AccessControl{role_id};
  DefaultPrivileges defaults{kNoObjectId, std::string(privilege_class.code), schema_id,
                             builtin_access};
  if (const auto* stored =
          editor.GetCatalog().FindDefaultPrivileges(role_id, schema_id, defaults.name)) {
    defaults = *stored;
  } else {
    ASSIGN_OR_RETURN(defaults.id, editor.AllocateId());
  }
  RETURN_IF_ERROR(
      ApplyGrant(editor, statement, privilege_class.all_privileges, defaults.access.grants));
  defaults.access == builtin_access ? editor.Remove(defaults.id) : editor.Put(defaults);
  return MakeOkStatus();
}

}  // namespace

Status ChangePrivileges(SchemaEditor& editor, const PgQuery__GrantStmt& statement) {
  for (const ParseNode* node : PARSE_LIST(statement, objects)) {
    if (statement.targtype != PG_QUERY__GRANT_TARGET_TYPE__ACL_TARGET_OBJECT) {
      RETURN_IF_ERROR(ChangePrivilegesInSchema(editor, statement, GetStringValue(*node)));
      continue;
    }
    ASSIGN_OR_RETURN(
        const ObjectAddress address,
        LockNamedObject(editor, {statement.objtype, node}, TableLockMode::kShareUpdateExclusive));
    if (address.part == ObjectPart::kIndex)
      return {StatusCode::kWrongObjectType, "an index has no privileges"};
    RETURN_IF_ERROR(ChangeObjectPrivileges(editor, statement, address.id));
  }
  return MakeOkStatus();
}

Status ChangeDefaultPrivileges(SchemaEditor& editor,
                               const PgQuery__AlterDefaultPrivilegesStmt& statement) {
  RETURN_IF_ERROR(CheckOptionsAreDistinct(PARSE_LIST(statement, options)));
  std::vector<ObjectId> role_ids;
  std::vector<ObjectId> schema_ids;
  for (const ParseNode* option : PARSE_LIST(statement, options)) {
    for (const ParseNode* item : PARSE_LIST(*option->def_elem->arg->list, items)) {
      if (item->node_case == PG_QUERY__NODE__NODE_ROLE_SPEC) {
        ASSIGN_OR_RETURN(role_ids.emplace_back(), editor.ResolveRole(*item->role_spec));
        continue;
      }
      ASSIGN_OR_RETURN(
          schema_ids.emplace_back(),
          editor.LockResolvedObject(TableLockMode::kAccessShare, [&]() -> Result<ObjectId> {
            ASSIGN_OR_RETURN(const Schema* schema,
                             ResolveSchema(editor.GetCatalog(), GetStringValue(*item)));
            return schema->id;
          }));
    }
  }
  if (role_ids.empty()) role_ids = {editor.GetRoleId()};
  if (schema_ids.empty()) schema_ids = {kNoObjectId};
  for (const ObjectId role_id : role_ids) {
    for (const ObjectId schema_id : schema_ids)
      RETURN_IF_ERROR(ChangeRoleDefaults(editor, *statement.action, role_id, schema_id));
  }
  return MakeOkStatus();
}

}  // namespace tallydb::sql
