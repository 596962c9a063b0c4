#include "sql/ddl/role_statements.h"

#include <algorithm>
#include <map>

#include "base/fiber.h"
#include "base/scram.h"
#include "sql/ddl/sequence_statements.h"
#include "sql/parser/option_list.h"

namespace tallydb::sql {
namespace {

// The permission is checked before the lock too, so that an ordinary role cannot block others.
Status BeginRoleChange(SchemaEditor& editor, TableLockMode mode) {
  for (const bool is_locked : {false, true}) {
    if (!editor.GetCatalog().IsSuperuser(editor.GetRoleId())) {
      return {StatusCode::kInsufficientPrivilege, "must be superuser to manage roles"};
    }
    if (!is_locked) RETURN_IF_ERROR(editor.LockRoles(mode));
  }
  return MakeOkStatus();
}

Result<Role> CopyRole(SchemaEditor& editor, const PgQuery__RoleSpec& specification) {
  ASSIGN_OR_RETURN(const ObjectId id, editor.ResolveRole(specification));
  if (const Role* role = editor.GetCatalog().FindRole(id)) return *role;
  return MakeError(StatusCode::kUndefinedObject, "role \"{}\" does not exist",
                   id == kPublicRoleId ? "public" : "current_user");
}

Status SetPassword(Role& role, const PgQuery__DefElem& option) {
  // Unlike PostgreSQL's grammar, that of libpg_query accepts a parameter here.
  if (option.arg != nullptr && option.arg->node_case != PG_QUERY__NODE__NODE_STRING) {
    return {StatusCode::kSyntaxError, "PASSWORD requires a string literal, not a parameter"};
  }
  const std::string password(option.arg != nullptr ? GetStringValue(*option.arg) : "");
  if (password.empty() || ParseScramVerifier(password)) {
    role.password_verifier = password;
  } else if (password.starts_with("md5") && password.size() == 35) {
    return MakeUnsupportedError("an MD5 password hash");
  } else {
    RunBlocking([&] { role.password_verifier = MakeScramVerifier(password); });
  }
  return MakeOkStatus();
}

Status ApplyRoleOptions(SchemaEditor& editor, Role& role, ParseNodeList options) {
  RETURN_IF_ERROR(CheckOptionsAreDistinct(options));
  for (const ParseNode* node : options) {
    const PgQuery__DefElem& option = *node->def_elem;
    const std::string_view name = option.defname;
    const bool is_boolean = option.arg && option.arg->node_case == PG_QUERY__NODE__NODE_BOOLEAN;
    const bool is_set = is_boolean && option.arg->boolean->boolval;
    if (name == "password") {
      RETURN_IF_ERROR(SetPassword(role, option));
    } else if (name == "superuser") {
      role.is_superuser = is_set;
    } else if (name == "canlogin") {
      role.can_login = is_set;
    } else if (name == "addroleto") {
      for (const ParseNode* item : PARSE_LIST(*option.arg->list, items)) {
        ASSIGN_OR_RETURN(const Role granted_role, CopyRole(editor, *item->role_spec));
        role.granted_role_ids.push_back(granted_role.id);
      }
    } else if (!is_boolean || is_set != (name == "inherit")) {  // Defaults such as NOCREATEDB pass.
      return MakeUnsupportedError(fmt::format("role option \"{}\"", name));
    }
  }
  return MakeOkStatus();
}

// Returns a description of an object that the role owns or has privileges on.
std::optional<std::string> FindDependentObject(const Catalog& catalog, ObjectId role_id) {
  const auto mentions_role = [&](const AccessControl& access) {
    return access.owner_id == role_id || access.grants.contains(role_id);
  };
  for (const auto& [id, table] : catalog.GetTables()) {
    if (mentions_role(table->access)) return "table " + table->name;
  }
  for (const auto& [id, sequence] : catalog.GetSequences()) {
    if (mentions_role(sequence->access)) return "sequence " + sequence->name;
  }
  if (mentions_role(catalog.GetDatabase().schema_access)) return "schema public";
  return std::nullopt;
}

// Returns the privileges that `statement` names, which must be among `valid_privileges`.
Result<PrivilegeSet> ReadPrivileges(const PgQuery__GrantStmt& statement,
                                    PrivilegeSet valid_privileges) {
  static const std::map<std::string_view, PrivilegeSet> kPrivilegesByName = {
      {"select", kPrivilegeSelect},     {"insert", kPrivilegeInsert},
      {"update", kPrivilegeUpdate},     {"delete", kPrivilegeDelete},
      {"truncate", kPrivilegeTruncate}, {"references", kPrivilegeReferences},
      {"usage", kPrivilegeUsage},       {"create", kPrivilegeCreate},
      {"trigger", kPrivilegeTrigger}};
  if (statement.n_privileges == 0) return valid_privileges;
  PrivilegeSet privileges = 0;
  for (const ParseNode* node : PARSE_LIST(statement, privileges)) {
    if (node->access_priv->n_cols != 0) return MakeUnsupportedError("a column privilege");
    const auto entry = kPrivilegesByName.find(node->access_priv->priv_name);
    if (entry == kPrivilegesByName.end() || (entry->second & valid_privileges) == 0) {
      return MakeError(StatusCode::kInvalidGrantOperation,
                       "invalid privilege type {} for this object", node->access_priv->priv_name);
    }
    privileges |= entry->second;
  }
  return privileges;
}

template <typename Object>
Status PutWithGrants(SchemaEditor& editor, const PgQuery__GrantStmt& statement, Object object,
                     AccessControl Object::*access, PrivilegeSet valid_privileges) {
  ASSIGN_OR_RETURN(const PrivilegeSet privileges, ReadPrivileges(statement, valid_privileges));
  auto& grants = (object.*access).grants;
  for (const ParseNode* grantee : PARSE_LIST(statement, grantees)) {
    ASSIGN_OR_RETURN(const ObjectId id, editor.ResolveRole(*grantee->role_spec));
    grants[id] = statement.is_grant ? grants[id] | privileges : grants[id] & ~privileges;
    if (grants[id] == 0) grants.erase(id);
  }
  editor.Put(std::move(object));
  return MakeOkStatus();
}

Status ChangeRelationPrivileges(SchemaEditor& editor, const PgQuery__GrantStmt& statement,
                                QualifiedName name) {
  RelationRequest request{.kind = std::nullopt, .lock_mode = TableLockMode::kShareUpdateExclusive};
  if (statement.objtype == PG_QUERY__OBJECT_TYPE__OBJECT_SEQUENCE) {
    request.kind = RelationKind::kSequence;
  }
  ASSIGN_OR_RETURN(const Relation relation, editor.LockRelation(name, request));
  if (relation.index != nullptr) {
    return MakeError(StatusCode::kWrongObjectType, "\"{}\" is an index", name.name);
  }
  if (relation.IsTable()) {
    return PutWithGrants(editor, statement, *relation.table, &Table::access, kAllTablePrivileges);
  }
  return PutWithGrants(editor, statement, *relation.sequence, &Sequence::access,
                       kAllSequencePrivileges);
}

Status CheckSchemaNames(const PgQuery__GrantStmt& statement) {
  for (const ParseNode* name : PARSE_LIST(statement, objects)) {
    if (GetStringValue(*name) == kPublicSchemaName) continue;
    return MakeError(StatusCode::kInvalidSchemaName, "schema \"{}\" does not exist",
                     GetStringValue(*name));
  }
  return MakeOkStatus();
}

Status ChangeSchemaPrivileges(SchemaEditor& editor, const PgQuery__GrantStmt& statement) {
  constexpr PrivilegeSet kAllSchemaPrivileges = kPrivilegeUsage | kPrivilegeCreate;
  RETURN_IF_ERROR(CheckSchemaNames(statement));
  if (!editor.GetCatalog().IsSuperuser(editor.GetRoleId())) {
    return {StatusCode::kInsufficientPrivilege, "must be owner of schema public"};
  }
  ASSIGN_OR_RETURN(const PrivilegeSet privileges, ReadPrivileges(statement, kAllSchemaPrivileges));
  if (!statement.is_grant && (privileges & kPrivilegeUsage) != 0) {
    return MakeUnsupportedError("revoking USAGE on a schema")
        .WithHint("Revoke CREATE on the schema, or the privileges on its tables.");
  }
  RETURN_IF_ERROR(editor.LockObject(kDatabaseObjectId, TableLockMode::kShareUpdateExclusive));
  return PutWithGrants(editor, statement, editor.GetCatalog().GetDatabase(),
                       &DatabaseDefinition::schema_access, kAllSchemaPrivileges);
}

template <typename Object>
void PutWithOwner(SchemaEditor& editor, Object object, ObjectId owner_id) {
  AccessControl& access = object.access;
  const auto old_grant = access.grants.extract(std::exchange(access.owner_id, owner_id));
  if (!old_grant.empty()) access.grants[owner_id] |= old_grant.mapped();
  editor.Put(std::move(object));
}

}  // namespace

Status CreateRole(SchemaEditor& editor, const PgQuery__CreateRoleStmt& statement) {
  RETURN_IF_ERROR(BeginRoleChange(editor, TableLockMode::kShareUpdateExclusive));
  Role role{.name = statement.role,
            .can_login = statement.stmt_type == PG_QUERY__ROLE_STMT_TYPE__ROLESTMT_USER};
  if (role.name.starts_with("pg_")) {
    return MakeError(StatusCode::kReservedName, "role name \"{}\" is reserved", role.name);
  }
  if (editor.GetCatalog().FindRole(role.name) != nullptr) {
    return MakeError(StatusCode::kDuplicateObject, "role \"{}\" already exists", role.name);
  }
  RETURN_IF_ERROR(ApplyRoleOptions(editor, role, PARSE_LIST(statement, options)));
  ASSIGN_OR_RETURN(role.id, editor.AllocateId());
  editor.Put(std::move(role));
  return MakeOkStatus();
}

Status AlterRole(SchemaEditor& editor, const PgQuery__AlterRoleStmt& statement) {
  ASSIGN_OR_RETURN(const ObjectId id, editor.ResolveRole(*statement.role));
  const bool changes_own_password =
      id == editor.GetRoleId() && statement.n_options == 1 &&
      std::string_view(statement.options[0]->def_elem->defname) == "password";
  constexpr TableLockMode kMode = TableLockMode::kShareUpdateExclusive;
  RETURN_IF_ERROR(changes_own_password ? editor.LockRoles(kMode) : BeginRoleChange(editor, kMode));
  ASSIGN_OR_RETURN(Role role, CopyRole(editor, *statement.role));
  RETURN_IF_ERROR(ApplyRoleOptions(editor, role, PARSE_LIST(statement, options)));
  if (role.id == kBootstrapRoleId && !role.is_superuser) {
    return {StatusCode::kInsufficientPrivilege, "the first administrator must stay a superuser"};
  }
  editor.Put(std::move(role));
  return MakeOkStatus();
}

Status DropRoles(SchemaEditor& editor, const PgQuery__DropRoleStmt& statement) {
  RETURN_IF_ERROR(BeginRoleChange(editor, TableLockMode::kAccessExclusive));
  for (const ParseNode* node : PARSE_LIST(statement, roles)) {
    Result<Role> result = CopyRole(editor, *node->role_spec);
    if (!result.IsOk() && statement.missing_ok) {
      editor.SendNotice(fmt::format("{}, skipping", result.GetStatus().GetMessage()));
      continue;
    }
    ASSIGN_OR_RETURN(const Role role, std::move(result));
    if (role.id == editor.GetRoleId()) {
      return {StatusCode::kObjectInUse, "current user cannot be dropped"};
    }
    const Catalog& catalog = editor.GetCatalog();
    if (const auto object = FindDependentObject(catalog, role.id)) {
      return MakeError(StatusCode::kDependentObjectsStillExist,
                       "role \"{}\" cannot be dropped because some objects depend on it", role.name)
          .WithDetail(fmt::format("It owns or has privileges on {}.", *object));
    }
    for (const auto roles = catalog.GetRoles(); const auto& [id, other_role] : roles) {
      Role member = *other_role;
      if (std::erase(member.granted_role_ids, role.id) > 0) editor.Put(std::move(member));
    }
    editor.Remove(role.id);
  }
  return MakeOkStatus();
}

Status ChangeMemberships(SchemaEditor& editor, const PgQuery__GrantRoleStmt& statement) {
  if (statement.admin_opt || statement.grantor != nullptr) {
    return MakeUnsupportedError("ADMIN OPTION or GRANTED BY");
  }
  RETURN_IF_ERROR(BeginRoleChange(editor, TableLockMode::kShareUpdateExclusive));
  for (const ParseNode* grantee : PARSE_LIST(statement, grantee_roles)) {
    ASSIGN_OR_RETURN(Role member, CopyRole(editor, *grantee->role_spec));
    for (const ParseNode* node : PARSE_LIST(statement, granted_roles)) {
      ASSIGN_OR_RETURN(const Role* role,
                       editor.GetCatalog().ResolveRole(node->access_priv->priv_name));
      std::erase(member.granted_role_ids, role->id);
      if (!statement.is_grant) continue;
      if (editor.GetCatalog().InheritsRole(role->id, member.id)) {
        return MakeError(StatusCode::kInvalidGrantOperation,
                         "role \"{}\" is a member of role \"{}\"", role->name, member.name);
      }
      member.granted_role_ids.push_back(role->id);
    }
    editor.Put(std::move(member));
  }
  return MakeOkStatus();
}

Status ChangePrivileges(SchemaEditor& editor, const PgQuery__GrantStmt& statement) {
  if (statement.grant_option || statement.grantor != nullptr) {
    return MakeUnsupportedError("GRANT OPTION or GRANTED BY");
  }
  if (statement.objtype == PG_QUERY__OBJECT_TYPE__OBJECT_SCHEMA) {
    return ChangeSchemaPrivileges(editor, statement);
  }
  const bool is_for_tables = statement.objtype == PG_QUERY__OBJECT_TYPE__OBJECT_TABLE;
  if (!is_for_tables && statement.objtype != PG_QUERY__OBJECT_TYPE__OBJECT_SEQUENCE) {
    return MakeUnsupportedError("a privilege on an object other than a table, sequence or schema");
  }
  std::vector<QualifiedName> names;
  if (statement.targtype == PG_QUERY__GRANT_TARGET_TYPE__ACL_TARGET_OBJECT) {
    for (const ParseNode* node : PARSE_LIST(statement, objects)) {
      names.push_back(QualifiedName::FromRangeVariable(*node->range_var));
    }
  } else {
    RETURN_IF_ERROR(CheckSchemaNames(statement));
    const auto add_names = [&](const auto& objects) {
      for (const auto& [id, object] : objects) names.push_back({.name = object->name});
    };
    const Catalog& catalog = editor.GetCatalog();
    is_for_tables ? add_names(catalog.GetTables()) : add_names(catalog.GetSequences());
  }
  for (const QualifiedName& name : names) {
    RETURN_IF_ERROR(ChangeRelationPrivileges(editor, statement, name));
  }
  return MakeOkStatus();
}

Status ChangeOwner(SchemaEditor& editor, ObjectId id, const PgQuery__RoleSpec& new_owner) {
  ASSIGN_OR_RETURN(const Role owner, CopyRole(editor, new_owner));
  if (!editor.GetCatalog().HasPrivilegesOfRole(editor.GetRoleId(), owner.id)) {
    return MakeError(StatusCode::kInsufficientPrivilege, "must be member of role \"{}\"",
                     owner.name);
  }
  const Relation relation = editor.GetCatalog().FindRelation(id);
  if (!relation.IsTable()) {
    PutWithOwner(editor, *relation.sequence, owner.id);
    return MakeOkStatus();
  }
  PutWithOwner(editor, *relation.table, owner.id);
  ASSIGN_OR_RETURN(const auto sequences, LockOwnedSequences(editor, id));
  for (const Sequence& sequence : sequences) PutWithOwner(editor, sequence, owner.id);
  return MakeOkStatus();
}

}  // namespace tallydb::sql
