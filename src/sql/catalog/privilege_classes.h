#pragma once

#include <string_view>

#include "sql/catalog/catalog.h"

namespace tallydb::sql {

// The privileges of one kind of object.
struct PrivilegeClass {
  std::string_view code;  // pg_default_acl.defaclobjtype
  PrivilegeSet all_privileges = 0;
  PrivilegeSet public_privileges = 0;  // Those that PUBLIC has on a new object.

  AccessControl MakeDefaultAccess(ObjectId owner_id) const {
    AccessControl access{owner_id, {{owner_id, all_privileges}}};
    if (public_privileges != 0) access.grants[kPublicRoleId] = public_privileges;
    return access;
  }
};

inline constexpr PrivilegeClass kTablePrivileges = {
    "r", kPrivilegeSelect | kPrivilegeInsert | kPrivilegeUpdate | kPrivilegeDelete |
             kPrivilegeTruncate | kPrivilegeReferences | kPrivilegeTrigger};
inline constexpr PrivilegeClass kSequencePrivileges = {
    "S", kPrivilegeSelect | kPrivilegeUpdate | kPrivilegeUsage};
inline constexpr PrivilegeClass kRoutinePrivileges = {"f", kPrivilegeExecute, kPrivilegeExecute};
inline constexpr PrivilegeClass kTypePrivileges = {"T", kPrivilegeUsage, kPrivilegeUsage};
inline constexpr PrivilegeClass kSchemaPrivileges = {"n", kPrivilegeUsage | kPrivilegeCreate};
inline constexpr PrivilegeClass kDatabasePrivileges = {
    "d", kPrivilegeCreate | kPrivilegeConnect | kPrivilegeTemporary,
    kPrivilegeConnect | kPrivilegeTemporary};

inline const PrivilegeClass& GetPrivilegeClass(const CatalogObject& object) {
  if (const Table* table = std::get_if<Table>(&object))
    return table->kind == TableKind::kCompositeType ? kTypePrivileges : kTablePrivileges;
  if (std::holds_alternative<DatabaseDefinition>(object)) return kDatabasePrivileges;
  if (std::holds_alternative<Sequence>(object)) return kSequencePrivileges;
  if (std::holds_alternative<Routine>(object)) return kRoutinePrivileges;
  return std::holds_alternative<Schema>(object) ? kSchemaPrivileges : kTypePrivileges;
}

}  // namespace tallydb::sql
