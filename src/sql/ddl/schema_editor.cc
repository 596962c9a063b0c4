#include "sql/ddl/schema_editor.h"

#include <xxhash.h>

#include "base/fiber.h"
#include "sql/types/strings.h"

namespace tallydb::sql {
namespace {

constexpr size_t kMaximumIdentifierSizeBytes = 63;
// Arguments of LockTable that are not object identifiers.
constexpr uint32_t kRolesLockId = 2;
constexpr uint32_t kNameLockFlag = 1U << 31;

RelationKind GetKind(const Relation& relation) {
  if (relation.sequence != nullptr) return RelationKind::kSequence;
  return relation.index != nullptr ? RelationKind::kIndex : RelationKind::kTable;
}

std::string_view GetKindName(RelationKind kind) {
  static constexpr std::string_view kNames[] = {"table", "index", "sequence"};
  return kNames[static_cast<size_t>(kind)];
}

ObjectId GetLockId(const Relation& relation) {
  return relation.sequence != nullptr ? relation.sequence->id : relation.table->id;
}

Status MakeDuplicateError(std::string_view name) {
  return MakeError(StatusCode::kDuplicateTable, "relation \"{}\" already exists", name);
}

Status MakeUnknownSchemaError(std::string_view schema) {
  return MakeError(StatusCode::kInvalidSchemaName, "schema \"{}\" does not exist", schema);
}

}  // namespace

RelationName RelationName::FromParts(ParseNodeList parts) {
  return {parts.size() > 1 ? GetStringValue(*parts[parts.size() - 2]) : "",
          GetStringValue(*parts.back())};
}

void SchemaEditor::SendNotice(std::string message, StatusCode code) {
  inputs_.send_notice(Status(code, std::move(message)));
}

Result<ObjectId> SchemaEditor::AllocateId() {
  return inputs_.sequence_allocator.AllocateObjectId(GetTransaction());
}

Result<KeyspaceId> SchemaEditor::AllocateKeyspace() {
  ASSIGN_OR_RETURN(const ObjectId id, AllocateId());
  return KeyspaceId{id};
}

Status SchemaEditor::LockObject(ObjectId id, TableLockMode mode, WaitPolicy wait_policy) {
  YieldIfTimeSliceExpired();  // One statement can name thousands of objects.
  RETURN_IF_ERROR(GetTransaction().LockTable(id, mode, wait_policy));
  return inputs_.catalog.RefreshCatalog();
}

Result<Relation> SchemaEditor::LockRelation(RelationName name, const RelationRequest& request) {
  for (ObjectId locked_id = kNoObjectId;;) {
    const Relation relation =
        IsPublicSchema(name.schema) ? GetCatalog().FindRelation(name.name) : Relation{};
    if (!relation.Exists()) {
      const std::string message =
          fmt::format("{} \"{}\" does not exist",
                      request.kind ? GetKindName(*request.kind) : "relation", name.name);
      if (request.is_missing_ok) {
        SendNotice(message + ", skipping");
        return relation;
      }
      if (!IsPublicSchema(name.schema)) return MakeUnknownSchemaError(name.schema);
      return Status(request.missing_code, message);
    }
    if (request.kind && GetKind(relation) != *request.kind) {
      return MakeError(StatusCode::kWrongObjectType, "\"{}\" is not a{} {}", name.name,
                       request.kind == RelationKind::kIndex ? "n" : "", GetKindName(*request.kind));
    }
    // Before the lock, so that a role without permission cannot block others.
    RETURN_IF_ERROR(CheckPermission(relation, request));
    if (GetLockId(relation) == locked_id) return relation;
    locked_id = GetLockId(relation);
    RETURN_IF_ERROR(LockObject(locked_id, request.lock_mode, request.wait_policy));
  }
}

Status SchemaEditor::CheckPermission(const Relation& relation,
                                     const RelationRequest& request) const {
  const bool is_sequence = relation.sequence != nullptr;
  const AccessControl& access = is_sequence ? relation.sequence->access : relation.table->access;
  const Catalog& catalog = GetCatalog();
  const bool needs_ownership = request.accepted_privileges == 0;
  if (needs_ownership
          ? catalog.HasPrivilegesOfRole(GetRoleId(), access.owner_id)
          : (catalog.GetPrivileges(GetRoleId(), access) & request.accepted_privileges) != 0) {
    return MakeOkStatus();
  }
  return MakeError(StatusCode::kInsufficientPrivilege, "{} {} {}",
                   needs_ownership ? "must be owner of" : "permission denied for",
                   is_sequence ? "sequence" : "table",
                   is_sequence ? relation.sequence->name : relation.table->name);
}

Status SchemaEditor::LockRoles(TableLockMode mode) { return LockObject(kRolesLockId, mode); }

Result<ObjectId> SchemaEditor::ResolveRole(const PgQuery__RoleSpec& role) {
  RETURN_IF_ERROR(LockRoles(TableLockMode::kAccessShare));
  if (role.roletype == PG_QUERY__ROLE_SPEC_TYPE__ROLESPEC_PUBLIC) return kPublicRoleId;
  if (role.roletype != PG_QUERY__ROLE_SPEC_TYPE__ROLESPEC_CSTRING) return GetRoleId();
  ASSIGN_OR_RETURN(const Role* resolved_role, GetCatalog().ResolveRole(role.rolename));
  return resolved_role->id;
}

Result<bool> SchemaEditor::BeginCreate(const PgQuery__RangeVar& variable, bool is_existing_ok) {
  if (*variable.relpersistence == 't' || *variable.relpersistence == 'u') {
    return MakeUnsupportedError("a TEMPORARY or UNLOGGED relation");
  }
  if (!IsPublicSchema(variable.schemaname)) return MakeUnknownSchemaError(variable.schemaname);
  const Catalog& catalog = GetCatalog();
  if ((catalog.GetPrivileges(GetRoleId(), catalog.GetDatabase().schema_access) &
       kPrivilegeCreate) == 0) {
    return Status(StatusCode::kInsufficientPrivilege, "permission denied for schema public");
  }
  Status status = ReserveName(variable.relname);
  if (status.IsOk()) return true;
  if (!is_existing_ok || status.GetCode() != StatusCode::kDuplicateTable) return status;
  SendNotice(fmt::format("{}, skipping", status.GetMessage()), status.GetCode());
  return false;
}

Status SchemaEditor::ReserveName(std::string_view name) {
  if (GetCatalog().FindRelation(name).Exists()) return MakeDuplicateError(name);
  // Prepared transactions store their locks, so the hash function must never change.
  RETURN_IF_ERROR(
      LockObject(XXH32(name.data(), name.size(), 0) | kNameLockFlag, TableLockMode::kExclusive));
  return GetCatalog().FindRelation(name).Exists() ? MakeDuplicateError(name) : MakeOkStatus();
}

Result<std::string> SchemaEditor::ReserveGeneratedName(const Table& table,
                                                       std::string_view column_names,
                                                       std::string_view label) {
  for (int attempt = 0;; ++attempt) {
    std::string name = MakeObjectName(table.name, column_names, label, attempt);
    if (table.HasConstraint(name)) continue;
    Status status = ReserveName(name);
    if (status.IsOk()) return name;
    if (status.GetCode() != StatusCode::kDuplicateTable) return status;
  }
}

Result<AccessControl> SchemaEditor::MakeOwnerAccess(PrivilegeSet privileges) {
  RETURN_IF_ERROR(LockRoles(TableLockMode::kAccessShare));
  if (GetCatalog().FindRole(GetRoleId()) == nullptr) {
    return Status(StatusCode::kUndefinedObject, "the role of this session has been dropped");
  }
  return AccessControl{GetRoleId(), {{GetRoleId(), privileges}}};
}

std::string MakeObjectName(std::string_view table_name, std::string_view column_names,
                           std::string_view label, int attempt) {
  const std::string_view separator = column_names.empty() ? "" : "_";
  const std::string suffix =
      fmt::format("_{}{}", label, attempt > 0 ? std::to_string(attempt) : "");
  while (table_name.size() + separator.size() + column_names.size() + suffix.size() >
         kMaximumIdentifierSizeBytes) {
    std::string_view& longer = table_name.size() > column_names.size() ? table_name : column_names;
    longer = DropLastCharacter(longer);
  }
  return fmt::format("{}{}{}{}", table_name, separator, column_names, suffix);
}

Status MakeDependencyError(std::string_view object, std::string_view dependent_object) {
  return MakeError(StatusCode::kDependentObjectsStillExist,
                   "cannot drop {} because other objects depend on it", object)
      .WithDetail(fmt::format("{} depends on {}", dependent_object, object))
      .WithHint("Use DROP ... CASCADE to drop the dependent objects too.");
}

}  // namespace tallydb::sql
