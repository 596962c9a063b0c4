#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "sql/catalog/catalog.h"

namespace tallydb::sql {
namespace {

// Returns the nearest role that satisfies `predicate`, among `role_id` and the roles of which it is
// a direct or indirect member. Returns kNoObjectId if there is none.
ObjectId FindReachableRole(const Catalog& catalog, ObjectId role_id, MembershipKind kind,
                           const auto& predicate) {
  absl::flat_hash_set<ObjectId> visited_ids;
  std::vector<ObjectId> ids = {role_id};
  for (size_t index = 0; index < ids.size(); ++index) {
    const Role* role = catalog.FindRole(ids[index]);
    if (role == nullptr || !visited_ids.insert(role->id).second) continue;
    if (predicate(*role)) return role->id;
    const auto known_count = std::ssize(ids);
    ids.insert(ids.end(), role->granted_role_ids.begin(), role->granted_role_ids.end());
    for (const RoleMembership& membership : role->extended_memberships) {
      if (membership.is_inherited || kind == MembershipKind::kAny)
        ids.push_back(membership.role_id);
    }
    std::sort(ids.begin() + known_count, ids.end());  // PostgreSQL selects the same grantor.
  }
  return kNoObjectId;
}

}  // namespace

std::vector<RoleMembership> Role::ListMemberships() const {
  std::vector<RoleMembership> memberships = extended_memberships;
  for (const ObjectId role_id : granted_role_ids) memberships.push_back({role_id});
  return memberships;
}

void Role::SetMemberships(const std::vector<RoleMembership>& memberships) {
  granted_role_ids.clear();
  extended_memberships.clear();
  for (const RoleMembership& membership : memberships) {
    if (membership.IsPlain()) {
      granted_role_ids.push_back(membership.role_id);
    } else {
      extended_memberships.push_back(membership);
    }
  }
}

bool Catalog::InheritsRole(ObjectId role_id, ObjectId other_role_id) const {
  return FindReachableRole(*this, role_id, MembershipKind::kInherited, [&](const Role& role) {
           return role.id == other_role_id;
         }) != kNoObjectId;
}

bool Catalog::IsMemberOfRole(ObjectId role_id, ObjectId other_role_id) const {
  return FindReachableRole(*this, role_id, MembershipKind::kAny, [&](const Role& role) {
           return role.id == other_role_id;
         }) != kNoObjectId;
}

ObjectId Catalog::FindAdministrator(ObjectId role_id, ObjectId other_role_id,
                                    MembershipKind kind) const {
  return FindReachableRole(*this, role_id, kind, [&](const Role& role) {
    return std::ranges::any_of(role.extended_memberships, [&](const RoleMembership& membership) {
      return membership.role_id == other_role_id && membership.has_admin_option;
    });
  });
}

bool Catalog::CanCreateRoles(ObjectId role_id) const {
  const Role* role = FindRole(role_id);
  return role != nullptr && (role->is_superuser || role->can_create_roles);
}

bool Catalog::CanUseSchema(ObjectId role_id, const Schema& schema) const {
  return (GetPrivileges(role_id, schema.access) & kPrivilegeUsage) != 0 ||
         (!schema.IsTemporary() && InheritsRole(role_id, kReadAllDataRoleId));
}

}  // namespace tallydb::sql
