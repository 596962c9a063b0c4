#include "sql/ddl/role_memberships.h"

#include <algorithm>
#include <map>
#include <set>

#include "sql/routines/routine_host.h"

namespace tallydb::sql {
namespace {

constexpr ObjectId kMembershipLockId = 2;  // No object has this identifier.

// The memberships in one role, by member.
using MembershipsByMember = std::multimap<ObjectId, RoleMembership>;

MembershipsByMember ListRoleMembers(const Catalog& catalog, ObjectId role_id) {
  MembershipsByMember members;
  for (const auto& [id, member] : catalog.GetRoles()) {
    for (const RoleMembership& membership : member->ListMemberships()) {
      if (membership.role_id == role_id) members.emplace(id, membership);
    }
  }
  return members;
}

// Replaces the memberships in `role_id`, and locks each member that changes.
Status StoreRoleMembers(SchemaEditor& editor, ObjectId role_id,
                        const MembershipsByMember& members) {
  std::map<ObjectId, std::pair<std::vector<RoleMembership>, std::vector<RoleMembership>>> changes;
  for (const auto& [id, membership] : ListRoleMembers(editor.GetCatalog(), role_id))
    changes[id].first.push_back(membership);
  for (const auto& [id, membership] : members) changes[id].second.push_back(membership);
  for (const auto& [id, change] : changes) {
    if (change.first == change.second) continue;
    RETURN_IF_ERROR(editor.LockObject(id, TableLockMode::kShareUpdateExclusive));
    Role member = *editor.GetCatalog().FindRole(id);
    std::vector<RoleMembership> memberships = member.ListMemberships();
    std::erase_if(memberships, [&](const RoleMembership& old) { return old.role_id == role_id; });
    memberships.insert(memberships.end(), change.second.begin(), change.second.end());
    member.SetMemberships(memberships);
    editor.Put(std::move(member));
  }
  return MakeOkStatus();
}

// Removes the grants that no chain of ADMIN OPTIONs connects to a superuser's. Returns their
// number.
size_t RemoveAbandonedGrants(MembershipsByMember& members) {
  std::set<ObjectId> administrator_ids = {kBootstrapRoleId};
  for (size_t known_count = 0; known_count < administrator_ids.size();) {
    known_count = administrator_ids.size();
    for (const auto& [id, membership] : members) {
      if (membership.has_admin_option && administrator_ids.contains(membership.grantor_id))
        administrator_ids.insert(id);
    }
  }
  return std::erase_if(members, [&](const auto& entry) {
    return !administrator_ids.contains(entry.second.grantor_id);
  });
}

Status CheckCanChangeMemberships(const SchemaEditor& editor) {
  const Catalog& catalog = editor.GetCatalog();
  if (catalog.CanCreateRoles(editor.GetRoleId())) return MakeOkStatus();
  for (const auto& [id, role] : catalog.GetRoles()) {
    if (std::ranges::any_of(role->extended_memberships, &RoleMembership::has_admin_option) &&
        catalog.InheritsRole(editor.GetRoleId(), id))
      return MakeOkStatus();
  }
  return {StatusCode::kInsufficientPrivilege, "permission denied to manage roles"};
}

// For a superuser, a grantor without the ADMIN OPTION stands for the first superuser. The
// pg_dumpall of PostgreSQL 15 names any superuser as a grantor, and another role before it has that
// option.
Result<ObjectId> ResolveNamedGrantor(SchemaEditor& editor, const PgQuery__GrantRoleStmt& statement,
                                     ObjectId role_id) {
  ASSIGN_OR_RETURN(const ObjectId grantor_id, editor.ResolveRole(*statement.grantor));
  if (grantor_id == kPublicRoleId)
    return Status(StatusCode::kUndefinedObject, "role \"public\" does not exist");
  const Catalog& catalog = editor.GetCatalog();
  if (catalog.HasPrivilegesOfRole(editor.GetRoleId(), grantor_id)) {
    if (catalog.FindAdministrator(grantor_id, role_id, MembershipKind::kInherited) == grantor_id)
      return grantor_id;
    if ((statement.is_grant || catalog.IsSuperuser(grantor_id)) &&
        catalog.IsSuperuser(editor.GetRoleId()))
      return kBootstrapRoleId;
    if (!statement.is_grant && grantor_id != kBootstrapRoleId) return grantor_id;
  }
  return Status(StatusCode::kInsufficientPrivilege,
                "permission denied to grant or revoke a role as that grantor")
      .WithDetail("The grantor must have the ADMIN OPTION, and the current role its privileges.");
}

Status RevokeMembership(SchemaEditor& editor, const PgQuery__GrantRoleStmt& statement,
                        ObjectId member_id, const RoleMembership& revoked) {
  const Catalog& catalog = editor.GetCatalog();
  const bool revokes_all_grants =
      statement.grantor == nullptr && catalog.IsSuperuser(editor.GetRoleId());
  MembershipsByMember members;
  bool is_found = false;
  for (auto [id, membership] : ListRoleMembers(catalog, revoked.role_id)) {
    if (id == member_id && (revokes_all_grants || membership.grantor_id == revoked.grantor_id)) {
      is_found = true;
      membership.has_admin_option = false;
      if (!statement.admin_opt) continue;
    }
    members.emplace(id, membership);
  }
  if (!is_found) {
    return editor.GetRoutineHost().SendNotice(
        NoticeSeverity::kWarning,
        MakeError(StatusCode::kWarning,
                  R"(role "{}" has not been granted membership in role "{}" by role "{}")",
                  catalog.FindRole(member_id)->name, catalog.FindRole(revoked.role_id)->name,
                  catalog.FindRole(revoked.grantor_id)->name));
  }
  if (RemoveAbandonedGrants(members) > 0 &&
      statement.behavior != PG_QUERY__DROP_BEHAVIOR__DROP_CASCADE) {
    return Status(StatusCode::kDependentObjectsStillExist, "dependent privileges exist")
        .WithHint("Use CASCADE to revoke them too.");
  }
  return StoreRoleMembers(editor, revoked.role_id, members);
}

}  // namespace

Status LockMemberships(SchemaEditor& editor) {
  RETURN_IF_ERROR(CheckCanChangeMemberships(editor));
  RETURN_IF_ERROR(editor.LockObject(kMembershipLockId, TableLockMode::kAccessExclusive));
  return CheckCanChangeMemberships(editor);
}

Result<ObjectId> SelectGrantor(const SchemaEditor& editor, const Role& role) {
  const Catalog& catalog = editor.GetCatalog();
  if (catalog.IsSuperuser(editor.GetRoleId())) return kBootstrapRoleId;
  const ObjectId grantor_id =
      catalog.FindAdministrator(editor.GetRoleId(), role.id, MembershipKind::kInherited);
  if (grantor_id != kNoObjectId && !role.is_superuser) return grantor_id;
  return MakeError(StatusCode::kInsufficientPrivilege,
                   "permission denied to grant or revoke role \"{}\"", role.name)
      .WithDetail(role.is_superuser ? "Only a superuser can grant a superuser role."
                                    : "That needs the ADMIN OPTION on the role.");
}

Status GrantMembership(SchemaEditor& editor, ObjectId member_id, const RoleMembership& membership) {
  const Catalog& catalog = editor.GetCatalog();
  if (member_id == kPublicRoleId)
    return {StatusCode::kUndefinedObject, "role \"public\" does not exist"};
  if (!membership.IsPlain() || membership.role_id == kReadAllDataRoleId) {
    RETURN_IF_ERROR(RequireGroupFormat(editor.GetGroupFormat(), GroupFormat::kVersion4,
                                       "ADMIN OPTION or pg_read_all_data"));
  }
  if (catalog.IsMemberOfRole(membership.role_id, member_id)) {
    return MakeError(StatusCode::kInvalidGrantOperation, R"(role "{}" is a member of role "{}")",
                     catalog.FindRole(membership.role_id)->name, catalog.FindRole(member_id)->name);
  }
  MembershipsByMember members = ListRoleMembers(catalog, membership.role_id);
  if (membership.has_admin_option && membership.grantor_id != kBootstrapRoleId) {
    MembershipsByMember remaining = members;
    remaining.erase(member_id);
    remaining.emplace(kNoObjectId, membership);
    RemoveAbandonedGrants(remaining);
    if (!remaining.contains(kNoObjectId))
      return {StatusCode::kInvalidGrantOperation,
              "ADMIN option cannot be granted back to your own grantor"};
  }
  const auto existing = std::ranges::find_if(members, [&](const auto& entry) {
    return entry.first == member_id && entry.second.grantor_id == membership.grantor_id;
  });
  if (existing == members.end()) {
    members.emplace(member_id, membership);
  } else {
    existing->second.has_admin_option |= membership.has_admin_option;
  }
  return StoreRoleMembers(editor, membership.role_id, members);
}

Status RemoveRoleFromMemberships(SchemaEditor& editor, ObjectId role_id) {
  const Catalog& catalog = editor.GetCatalog();
  for (const auto& [id, member] : catalog.GetRoles()) {
    for (const RoleMembership& membership : member->extended_memberships) {
      if (membership.grantor_id != role_id || id == role_id) continue;
      return MakeError(StatusCode::kDependentObjectsStillExist,
                       "role \"{}\" cannot be dropped because some objects depend on it",
                       catalog.FindRole(role_id)->name)
          .WithDetail(fmt::format(R"(It has granted role "{}" to role "{}".)",
                                  catalog.FindRole(membership.role_id)->name, member->name));
    }
  }
  return StoreRoleMembers(editor, role_id, {});
}

Status ChangeMemberships(SchemaEditor& editor, const PgQuery__GrantRoleStmt& statement) {
  RETURN_IF_ERROR(LockMemberships(editor));
  for (const ParseNode* grantee : PARSE_LIST(statement, grantee_roles)) {
    ASSIGN_OR_RETURN(const ObjectId member_id,
                     editor.ResolveRole(*grantee->role_spec, TableLockMode::kShareUpdateExclusive));
    if (member_id == kPublicRoleId)
      return {StatusCode::kUndefinedObject, "role \"public\" does not exist"};
    for (const ParseNode* node : PARSE_LIST(statement, granted_roles)) {
      if (node->access_priv->n_cols > 0)
        return {StatusCode::kInvalidGrantOperation,
                "column names cannot be included in GRANT/REVOKE ROLE"};
      ASSIGN_OR_RETURN(const Role* role,
                       editor.GetCatalog().ResolveRole(node->access_priv->priv_name));
      RoleMembership membership{.role_id = role->id, .has_admin_option = statement.admin_opt != 0};
      ASSIGN_OR_RETURN(membership.grantor_id, SelectGrantor(editor, *role));
      if (statement.grantor != nullptr) {
        ASSIGN_OR_RETURN(membership.grantor_id,
                         ResolveNamedGrantor(editor, statement, membership.role_id));
      }
      RETURN_IF_ERROR(statement.is_grant
                          ? GrantMembership(editor, member_id, membership)
                          : RevokeMembership(editor, statement, member_id, membership));
    }
  }
  return MakeOkStatus();
}

}  // namespace tallydb::sql
