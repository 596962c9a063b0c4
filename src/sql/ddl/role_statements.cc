#include "sql/ddl/role_statements.h"

#include <algorithm>
#include <map>

#include "base/fiber.h"
#include "base/scram.h"
#include "sql/ddl/role_memberships.h"
#include "sql/ddl/sequence_statements.h"
#include "sql/ddl/subscription_statements.h"
#include "sql/parser/option_list.h"
#include "sql/routines/routine_host.h"
#include "sql/system/system_state.h"
#include "sql/types/datetime.h"

namespace tallydb::sql {
namespace {

// The permission is checked before a lock too, so that an ordinary role cannot block others.
Status CheckCanManageRole(const SchemaEditor& editor, ObjectId role_id) {
  const Catalog& catalog = editor.GetCatalog();
  if (catalog.IsSuperuser(editor.GetRoleId())) return MakeOkStatus();
  if (catalog.CanCreateRoles(editor.GetRoleId()) && !catalog.IsSuperuser(role_id) &&
      catalog.FindAdministrator(editor.GetRoleId(), role_id, MembershipKind::kAny) != kNoObjectId) {
    return MakeOkStatus();
  }
  return Status(StatusCode::kInsufficientPrivilege, "permission denied to change the role")
      .WithDetail(catalog.IsSuperuser(role_id)
                      ? "Only a superuser can change a superuser."
                      : "That needs the CREATEROLE attribute, and the ADMIN OPTION on the role.");
}

// A role can pass on only the attributes that it has. To create a role without them needs none.
Status CheckCanChangeAttribute(const SchemaEditor& editor, bool Role::*attribute,
                               std::string_view name) {
  const Role* role = editor.GetCatalog().FindRole(editor.GetRoleId());
  if (role != nullptr && (role->is_superuser || role->*attribute)) return MakeOkStatus();
  return MakeError(StatusCode::kInsufficientPrivilege,
                   "permission denied: only a role with the {} attribute can change it", name);
}

Result<Role> CopyRole(SchemaEditor& editor, const PgQuery__RoleSpec& specification,
                      TableLockMode mode = TableLockMode::kAccessShare) {
  ASSIGN_OR_RETURN(const ObjectId id, editor.ResolveRole(specification, mode));
  if (const Role* role = editor.GetCatalog().FindRole(id)) return *role;
  return Status(StatusCode::kUndefinedObject, "role \"public\" does not exist");
}

Result<Role> CopyRoleForChange(SchemaEditor& editor, const PgQuery__RoleSpec& specification,
                               bool permits_own_role,
                               TableLockMode mode = TableLockMode::kShareUpdateExclusive) {
  const auto check_permission = [&](ObjectId id) {
    return permits_own_role && id == editor.GetRoleId() ? MakeOkStatus()
                                                        : CheckCanManageRole(editor, id);
  };
  ASSIGN_OR_RETURN(const ObjectId id, editor.ResolveRole(specification));
  RETURN_IF_ERROR(check_permission(id));
  ASSIGN_OR_RETURN(Role role, CopyRole(editor, specification, mode));
  RETURN_IF_ERROR(check_permission(role.id));
  return role;
}

Status SetPassword(Role& role, const PgQuery__DefElem& option) {
  // Unlike PostgreSQL's grammar, that of libpg_query accepts a parameter here.
  if (option.arg != nullptr && option.arg->node_case != PG_QUERY__NODE__NODE_STRING) {
    return {StatusCode::kSyntaxError, "PASSWORD requires a string literal, not a parameter"};
  }
  const std::string password(option.arg != nullptr ? GetStringValue(*option.arg) : "");
  // A dump of a release before 0.5.0 has two verifiers for a generated password.
  if (password.empty() || ParseScramVerifier(GetStandardVerifier(password))) {
    role.password_verifier = GetStandardVerifier(password);
  } else if (password.starts_with("md5") && password.size() == 35) {
    return MakeUnsupportedError("an MD5 password hash");
  } else {
    RunBlocking([&] { role.password_verifier = MakeScramVerifier(password); });
  }
  return MakeOkStatus();
}

Status ApplyRoleOptions(SchemaEditor& editor, Role& role, ParseNodeList options) {
  RETURN_IF_ERROR(CheckOptionsAreDistinct(options));
  const bool is_new = role.id == kNoObjectId;
  for (const ParseNode* node : options) {
    const PgQuery__DefElem& option = *node->def_elem;
    const std::string_view name = option.defname;
    const bool is_boolean = option.arg && option.arg->node_case == PG_QUERY__NODE__NODE_BOOLEAN;
    const bool is_set = is_boolean && option.arg->boolean->boolval;
    if (name == "password") {
      RETURN_IF_ERROR(SetPassword(role, option));
    } else if (name == "superuser") {
      if (is_set || !is_new)
        RETURN_IF_ERROR(CheckCanChangeAttribute(editor, &Role::is_superuser, "SUPERUSER"));
      role.is_superuser = is_set;
    } else if (name == "createrole") {
      if (is_set) {
        RETURN_IF_ERROR(RequireGroupFormat(editor.GetGroupFormat(), GroupFormat::kVersion4,
                                           "the role attribute CREATEROLE"));
      }
      role.can_create_roles = is_set;
    } else if (name == "canlogin") {
      role.can_login = is_set;
    } else if (name == "isreplication") {
      if (is_set) {
        RETURN_IF_ERROR(RequireGroupFormat(editor.GetGroupFormat(), GroupFormat::kVersion4,
                                           "the role attribute REPLICATION"));
      }
      if (is_set || !is_new)
        RETURN_IF_ERROR(CheckCanChangeAttribute(editor, &Role::can_replicate, "REPLICATION"));
      role.can_replicate = is_set;
    } else if (name == "connectionlimit") {
      ASSIGN_OR_RETURN(role.connection_limit, GetOptionInteger(option));
      if (role.connection_limit < -1)
        return MakeError(StatusCode::kInvalidParameterValue, "invalid connection limit: {}",
                         role.connection_limit);
    } else if (name == "validUntil") {
      Value expiry;
      RETURN_IF_ERROR(ParseDateTime(editor.GetEvaluationContext(), TypeId::kTimestampTz,
                                    GetStringValue(*option.arg), expiry));
      role.has_password_expiry = true;
      role.password_expiry_timestamp = expiry.GetInteger();
    } else if (is_new && (name == "addroleto" || name == "rolemembers" || name == "adminmembers")) {
      continue;                                                 // See GrantInitialMemberships.
    } else if (!is_boolean || is_set != (name == "inherit")) {  // Defaults such as NOCREATEDB pass.
      return MakeUnsupportedError(fmt::format("role option \"{}\"", name));
    }
  }
  return MakeOkStatus();
}

Status ChangeSetting(SchemaEditor& editor, const PgQuery__VariableSetStmt& clause,
                     std::map<std::string, std::string>& settings) {
  if (clause.kind == PG_QUERY__VARIABLE_SET_KIND__VAR_RESET_ALL) {
    // Keeps each setting that the current role cannot reset by name.
    std::erase_if(settings, [&](const auto& setting) {
      std::string name = setting.first;
      PgQuery__VariableSetStmt reset = clause;
      reset.kind = PG_QUERY__VARIABLE_SET_KIND__VAR_RESET;
      reset.name = name.data();
      return editor.GetRoutineHost().EvaluateSetClause(reset).IsOk();
    });
    return MakeOkStatus();
  }
  ASSIGN_OR_RETURN(const auto setting, editor.GetRoutineHost().EvaluateSetClause(clause));
  if (setting.name == "role" && setting.value) {
    RETURN_IF_ERROR(RequireGroupFormat(editor.GetGroupFormat(), GroupFormat::kVersion4,
                                       "a default for the setting \"role\""));
  }
  settings.erase(setting.name);
  if (setting.value) settings[setting.name] = *setting.value;
  return MakeOkStatus();
}

Status CheckDatabaseName(const Catalog& catalog, std::string_view name) {
  if (name == catalog.GetDatabase().name) return MakeOkStatus();
  return MakeError(StatusCode::kInvalidCatalogName, "database \"{}\" does not exist", name);
}

// A prepared transaction names its owner, so a new role with that name could decide it.
Status CheckHasNoPreparedTransaction(const SchemaEditor& editor, const Role& role) {
  ASSIGN_OR_RETURN(
      const auto transactions,
      editor.GetEvaluationContext().session->GetSystemState().ListPreparedTransactions());
  const auto owned =
      std::ranges::find(transactions, role.name, &SystemState::PreparedTransaction::owner);
  if (owned == transactions.end()) return MakeOkStatus();
  return MakeError(StatusCode::kObjectInUse,
                   "a dropped role \"{}\" still owns prepared transaction \"{}\"", role.name,
                   owned->gid);
}

// Returns an object that the role owns or has privileges on.
std::optional<ObjectAddress> FindDependentObject(const Catalog& catalog, ObjectId role_id) {
  for (const auto& [id, object] : catalog.GetObjects()) {
    const AccessControl* access = FindObjectAccess(*object);
    if (access != nullptr && (access->owner_id == role_id || access->grants.contains(role_id)))
      return ObjectAddress{id};
  }
  for (const auto& [id, table] : catalog.GetTablesOfAllKinds()) {
    for (const Column& column : table->columns) {
      if (column.grants.contains(role_id)) return ObjectAddress{id};
    }
    for (const Policy& policy : table->policies) {
      if (std::ranges::count(policy.role_ids, role_id) > 0)
        return ObjectAddress{id, ObjectPart::kPolicy, policy.id};
    }
  }
  return std::nullopt;
}

Status MakeCreationDeniedError() {
  return Status(StatusCode::kInsufficientPrivilege, "permission denied to create role")
      .WithDetail("That needs the CREATEROLE attribute.");
}

// Applies IN ROLE, ROLE and ADMIN, and lets a creator that is not a superuser manage its role.
Status GrantInitialMemberships(SchemaEditor& editor, ObjectId role_id, ParseNodeList options) {
  if (!editor.GetCatalog().IsSuperuser(editor.GetRoleId())) {
    RETURN_IF_ERROR(LockMemberships(editor));
    if (!editor.GetCatalog().CanCreateRoles(editor.GetRoleId())) return MakeCreationDeniedError();
    RETURN_IF_ERROR(
        GrantMembership(editor, editor.GetRoleId(),
                        {.role_id = role_id, .has_admin_option = true, .is_inherited = false}));
  }
  for (const ParseNode* node : options) {
    const std::string_view name = node->def_elem->defname;
    const bool adds_member = name == "rolemembers" || name == "adminmembers";
    if (!adds_member && name != "addroleto") continue;
    // A superuser's IN ROLE changes only the new role, which cannot be part of a cycle yet.
    if (adds_member) RETURN_IF_ERROR(LockMemberships(editor));
    for (const ParseNode* item : PARSE_LIST(*node->def_elem->arg->list, items)) {
      ASSIGN_OR_RETURN(const Role other_role,
                       CopyRole(editor, *item->role_spec,
                                adds_member ? TableLockMode::kShareUpdateExclusive
                                            : TableLockMode::kAccessShare));
      const Role& granted_role = adds_member ? *editor.GetCatalog().FindRole(role_id) : other_role;
      RoleMembership membership{.role_id = granted_role.id,
                                .has_admin_option = name == "adminmembers"};
      ASSIGN_OR_RETURN(membership.grantor_id, SelectGrantor(editor, granted_role));
      RETURN_IF_ERROR(GrantMembership(editor, adds_member ? other_role.id : role_id, membership));
    }
  }
  return MakeOkStatus();
}

}  // namespace

Status CreateRole(SchemaEditor& editor, const PgQuery__CreateRoleStmt& statement) {
  if (!editor.GetCatalog().CanCreateRoles(editor.GetRoleId())) return MakeCreationDeniedError();
  RETURN_IF_ERROR(editor.LockName(kBootstrapRoleId, statement.role));
  Role role{.name = statement.role,
            .can_login = statement.stmt_type == PG_QUERY__ROLE_STMT_TYPE__ROLESTMT_USER};
  if (role.name.starts_with("pg_")) {
    return MakeError(StatusCode::kReservedName, "role name \"{}\" is reserved", role.name);
  }
  if (editor.GetCatalog().FindRole(role.name) != nullptr) {
    return MakeError(StatusCode::kDuplicateObject, "role \"{}\" already exists", role.name);
  }
  RETURN_IF_ERROR(ApplyRoleOptions(editor, role, PARSE_LIST(statement, options)));
  RETURN_IF_ERROR(CheckHasNoPreparedTransaction(editor, role));
  ASSIGN_OR_RETURN(role.id, editor.AllocateId());
  editor.Put(role);
  return GrantInitialMemberships(editor, role.id, PARSE_LIST(statement, options));
}

Status AlterRole(SchemaEditor& editor, const PgQuery__AlterRoleStmt& statement) {
  const bool changes_only_password =
      statement.n_options == 1 &&
      std::string_view(statement.options[0]->def_elem->defname) == "password";
  ASSIGN_OR_RETURN(Role role, CopyRoleForChange(editor, *statement.role, changes_only_password));
  RETURN_IF_ERROR(ApplyRoleOptions(editor, role, PARSE_LIST(statement, options)));
  if (role.id == kBootstrapRoleId && !role.is_superuser) {
    return {StatusCode::kInsufficientPrivilege, "the first administrator must stay a superuser"};
  }
  editor.Put(std::move(role));
  return MakeOkStatus();
}

Status DropRoles(SchemaEditor& editor, const PgQuery__DropRoleStmt& statement) {
  if (!editor.GetCatalog().CanCreateRoles(editor.GetRoleId()))
    return {StatusCode::kInsufficientPrivilege, "permission denied to drop role"};
  RETURN_IF_ERROR(LockMemberships(editor));
  for (const ParseNode* node : PARSE_LIST(statement, roles)) {
    Result<Role> result = CopyRoleForChange(editor, *node->role_spec, /*permits_own_role=*/false,
                                            TableLockMode::kAccessExclusive);
    if (result.GetStatus().GetCode() == StatusCode::kUndefinedObject && statement.missing_ok) {
      editor.SendNotice(fmt::format("{}, skipping", result.GetStatus().GetMessage()));
      continue;
    }
    ASSIGN_OR_RETURN(const Role role, std::move(result));
    if (role.id == editor.GetRoleId() ||
        role.name == editor.GetEvaluationContext().session->GetSessionUserName()) {
      return {StatusCode::kObjectInUse, "current user or session user cannot be dropped"};
    }

    const Catalog& catalog = editor.GetCatalog();
    if (const auto object = FindDependentObject(catalog, role.id)) {
      return MakeError(StatusCode::kDependentObjectsStillExist,
                       "role \"{}\" cannot be dropped because some objects depend on it", role.name)
          .WithDetail(
              fmt::format("It owns or has privileges on {}.", DescribeAddress(catalog, *object)));
    }
    RETURN_IF_ERROR(CheckRoleOwnsNoSubscription(editor, role));
    RETURN_IF_ERROR(RemoveRoleFromMemberships(editor, role.id));
    editor.Remove(role.id);
  }
  return MakeOkStatus();
}

Status ChangeRoleSetting(SchemaEditor& editor, const PgQuery__AlterRoleSetStmt& statement) {
  if (statement.role == nullptr) return MakeUnsupportedError("ALTER ROLE ALL");
  // There is one database, so IN DATABASE selects the same settings as its absence.
  if (*statement.database != '\0')
    RETURN_IF_ERROR(CheckDatabaseName(editor.GetCatalog(), statement.database));
  ASSIGN_OR_RETURN(Role role,
                   CopyRoleForChange(editor, *statement.role, /*permits_own_role=*/true));
  RETURN_IF_ERROR(ChangeSetting(editor, *statement.setstmt, role.settings));
  editor.Put(std::move(role));
  return MakeOkStatus();
}

Status ChangeDatabaseSetting(SchemaEditor& editor, const PgQuery__AlterDatabaseSetStmt& statement) {
  RETURN_IF_ERROR(CheckDatabaseName(editor.GetCatalog(), statement.dbname));
  RETURN_IF_ERROR(editor.CheckOwnership(kDatabaseObjectId));
  RETURN_IF_ERROR(editor.LockObject(kDatabaseObjectId, TableLockMode::kShareUpdateExclusive));
  DatabaseDefinition database = editor.GetCatalog().GetDatabase();
  RETURN_IF_ERROR(ChangeSetting(editor, *statement.setstmt, database.settings));
  editor.Put(std::move(database));
  return MakeOkStatus();
}

}  // namespace tallydb::sql
