#include "sql/ddl/role_statements.h"

#include <algorithm>
#include <map>

#include "base/fiber.h"
#include "base/scram.h"
#include "sql/ddl/sequence_statements.h"
#include "sql/parser/option_list.h"
#include "sql/routines/routine_host.h"
#include "sql/system/system_state.h"
#include "sql/types/datetime.h"

namespace tallydb::sql {
namespace {

// Whoever changes memberships or drops a role locks this identifier, which no object has, so that
// concurrent grants cannot form a cycle. Each role is also changed under its own lock.
constexpr ObjectId kMembershipLockId = 2;

Status CheckCanManageRoles(const SchemaEditor& editor) {
  if (editor.GetCatalog().IsSuperuser(editor.GetRoleId())) return MakeOkStatus();
  return {StatusCode::kInsufficientPrivilege, "must be superuser to manage roles"};
}

// The permission is checked before the lock too, so that an ordinary role cannot block others.
Status BeginMembershipChange(SchemaEditor& editor) {
  RETURN_IF_ERROR(CheckCanManageRoles(editor));
  RETURN_IF_ERROR(editor.LockObject(kMembershipLockId, TableLockMode::kAccessExclusive));
  return CheckCanManageRoles(editor);
}

Result<Role> CopyRole(SchemaEditor& editor, const PgQuery__RoleSpec& specification,
                      TableLockMode mode = TableLockMode::kAccessShare) {
  ASSIGN_OR_RETURN(const ObjectId id, editor.ResolveRole(specification, mode));
  if (const Role* role = editor.GetCatalog().FindRole(id)) return *role;
  return Status(StatusCode::kUndefinedObject, "role \"public\" does not exist");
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
    } else if (name == "isreplication") {
      if (is_set) {
        RETURN_IF_ERROR(RequireGroupFormat(editor.GetGroupFormat(), GroupFormat::kVersion4,
                                           "the role attribute REPLICATION"));
      }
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

}  // namespace

Status CreateRole(SchemaEditor& editor, const PgQuery__CreateRoleStmt& statement) {
  RETURN_IF_ERROR(CheckCanManageRoles(editor));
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
  editor.Put(std::move(role));
  return MakeOkStatus();
}

Status AlterRole(SchemaEditor& editor, const PgQuery__AlterRoleStmt& statement) {
  ASSIGN_OR_RETURN(const ObjectId id, editor.ResolveRole(*statement.role));
  const bool changes_own_password =
      id == editor.GetRoleId() && statement.n_options == 1 &&
      std::string_view(statement.options[0]->def_elem->defname) == "password";
  if (!changes_own_password) RETURN_IF_ERROR(CheckCanManageRoles(editor));
  ASSIGN_OR_RETURN(Role role,
                   CopyRole(editor, *statement.role, TableLockMode::kShareUpdateExclusive));
  RETURN_IF_ERROR(ApplyRoleOptions(editor, role, PARSE_LIST(statement, options)));
  if (role.id == kBootstrapRoleId && !role.is_superuser) {
    return {StatusCode::kInsufficientPrivilege, "the first administrator must stay a superuser"};
  }
  editor.Put(std::move(role));
  return MakeOkStatus();
}

Status DropRoles(SchemaEditor& editor, const PgQuery__DropRoleStmt& statement) {
  RETURN_IF_ERROR(BeginMembershipChange(editor));
  for (const ParseNode* node : PARSE_LIST(statement, roles)) {
    Result<Role> result = CopyRole(editor, *node->role_spec, TableLockMode::kAccessExclusive);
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
    for (const auto roles = catalog.GetRoles(); const auto& [id, other_role] : roles) {
      if (std::ranges::count(other_role->granted_role_ids, role.id) == 0) continue;
      RETURN_IF_ERROR(editor.LockObject(id, TableLockMode::kShareUpdateExclusive));
      Role member = *editor.GetCatalog().FindRole(id);
      std::erase(member.granted_role_ids, role.id);
      editor.Put(std::move(member));
    }
    editor.Remove(role.id);
  }
  return MakeOkStatus();
}

Status ChangeMemberships(SchemaEditor& editor, const PgQuery__GrantRoleStmt& statement) {
  if (statement.admin_opt || statement.grantor != nullptr) {
    return MakeUnsupportedError("ADMIN OPTION or GRANTED BY");
  }
  RETURN_IF_ERROR(BeginMembershipChange(editor));
  for (const ParseNode* grantee : PARSE_LIST(statement, grantee_roles)) {
    ASSIGN_OR_RETURN(Role member,
                     CopyRole(editor, *grantee->role_spec, TableLockMode::kShareUpdateExclusive));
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

Status ChangeRoleSetting(SchemaEditor& editor, const PgQuery__AlterRoleSetStmt& statement) {
  if (statement.role == nullptr) return MakeUnsupportedError("ALTER ROLE ALL");
  // There is one database, so IN DATABASE selects the same settings as its absence.
  if (*statement.database != '\0')
    RETURN_IF_ERROR(CheckDatabaseName(editor.GetCatalog(), statement.database));
  ASSIGN_OR_RETURN(const ObjectId id, editor.ResolveRole(*statement.role));
  if (id != editor.GetRoleId()) RETURN_IF_ERROR(CheckCanManageRoles(editor));
  ASSIGN_OR_RETURN(Role role,
                   CopyRole(editor, *statement.role, TableLockMode::kShareUpdateExclusive));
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
