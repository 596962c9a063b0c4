#include "sql/ddl/schema_editor.h"

#include <xxhash.h>

#include <set>
#include <tuple>

#include "base/fiber.h"
#include "sql/analyzer/view_access.h"
#include "sql/ddl/inheritance_editor.h"
#include "sql/ddl/object_lookup.h"
#include "sql/ddl/policy_statements.h"
#include "sql/ddl/publication_statements.h"
#include "sql/deparser/stored_expression.h"
#include "sql/names/object_names.h"
#include "sql/types/session_services.h"
#include "sql/types/strings.h"
#include "sql/types/type_versions.h"
#include "transaction/primary_state.h"
#include "transaction/transaction_manager.h"
#include "transaction/two_phase/version1_locks.h"

namespace tallydb::sql {
namespace {

constexpr size_t kMaximumIdentifierSizeBytes = 63;

Status LockVersion1Roles(StatementScope& statement, HeldTableLock lock) {
  const TransactionConnection& connection = statement.GetConnection();
  if (!connection.IsOnPrimary() || !connection.GetPrimary().has_restored_version1_locks) return {};
  return statement.LockTable(lock.table_id, lock.mode);
}

std::string_view GetKindName(RelationKind kind) {
  static constexpr std::string_view kNames[] = {"table", "index",          "sequence",
                                                "view",  "composite type", "materialized view"};
  return kNames[static_cast<size_t>(kind)];
}

ObjectId GetLockId(const Relation& relation) {
  return relation.sequence != nullptr ? relation.sequence->id : relation.table->id;
}

// Functions on types recurse over their fields. No field of a type changes while another contains
// it.
Status CheckTypeComplexity(const CatalogObject& object) {
  constexpr int kMaximumTypeDepth = 8;
  constexpr uint64_t kMaximumTypePartCount = 100'000;
  const TypeDescriptor* descriptor = nullptr;
  if (const Table* table = std::get_if<Table>(&object))
    descriptor = table->row_type.descriptor.get();
  if (const UserType* type = std::get_if<UserType>(&object))
    descriptor = type->type.descriptor.get();
  if (descriptor == nullptr ||
      (descriptor->depth <= kMaximumTypeDepth && descriptor->part_count <= kMaximumTypePartCount))
    return MakeOkStatus();
  return MakeError(StatusCode::kProgramLimitExceeded,
                   "type {} has more than {} levels or {} nested fields", descriptor->sql_name,
                   kMaximumTypeDepth, kMaximumTypePartCount);
}

// True if a value or expression of `type` that is valid in `old_catalog` can be invalid in
// `catalog`.
bool HasTypeChanged(const Catalog& old_catalog, const Catalog& catalog, const Type& type) {
  if (!type.descriptor || old_catalog.HasSameObjects(catalog)) return false;
  const ObjectId id = GetTypeObjectId(type.descriptor->oid);
  const auto are_equal = [](const auto& left, const auto& right, auto get_fields) {
    return std::ranges::equal(left, right, {}, get_fields, get_fields);
  };
  const Table* old_table = old_catalog.FindTable(id);
  if (const Table* table = catalog.FindTable(id);
      old_table != nullptr && table != nullptr &&
      !are_equal(old_table->columns, table->columns,
                 [](const Column& column) { return std::tie(column.name, column.type); }))
    return true;
  const UserType* old_type = old_catalog.FindUserType(id);
  if (const UserType* new_type = catalog.FindUserType(id);
      old_type != nullptr && new_type != nullptr) {
    const auto is_renamed = [&](const EnumLabel& label) {
      return std::ranges::find(new_type->labels, label.id, &EnumLabel::id)->name != label.name;
    };
    if (std::ranges::any_of(old_type->labels, is_renamed) ||
        old_type->is_not_null != new_type->is_not_null ||
        !are_equal(old_type->checks, new_type->checks, [](const CheckConstraint& check) {
          return std::tie(check.id, check.is_validated);
        }))
      return true;
  }
  return HasTypeChanged(old_catalog, catalog, type.descriptor->base_type) ||
         std::ranges::any_of(type.descriptor->fields, [&](const Field& field) {
           return HasTypeChanged(old_catalog, catalog, field.type);
         });
}

// RENAME VALUE ignores a routine without defaults, so a default is a new use of its types.
bool HasNewDefaults(const CatalogObject* old_object, const CatalogObject& object) {
  const Routine* old_routine = std::get_if<Routine>(old_object);
  return old_routine != nullptr &&
         !std::ranges::equal(old_routine->parameters, std::get<Routine>(object).parameters, {},
                             &RoutineParameter::default_expression,
                             &RoutineParameter::default_expression);
}

bool HasLsnColumn(const CatalogObject& object) {
  const Table* table = std::get_if<Table>(&object);
  return table != nullptr && std::ranges::any_of(table->columns, [](const Column& column) {
           return GetElementType(column.type.id) == TypeId::kLsn;
         });
}

Status MakeDuplicateError(std::string_view name) {
  return MakeError(StatusCode::kDuplicateTable, "relation \"{}\" already exists", name);
}

}  // namespace

RelationKind GetRelationKind(const Relation& relation) {
  if (relation.sequence != nullptr) return RelationKind::kSequence;
  if (relation.index != nullptr) return RelationKind::kIndex;
  if (relation.table->IsMaterializedView()) return RelationKind::kMaterializedView;
  if (relation.table->IsStored()) return RelationKind::kTable;
  return relation.table->kind == TableKind::kView ? RelationKind::kView
                                                  : RelationKind::kCompositeType;
}

void SchemaEditor::Put(CatalogObject object) {
  if (const Schema* schema = std::get_if<Schema>(&object);
      schema && schema->id == kPublicSchemaOid) {
    DatabaseDefinition database = GetCatalog().GetDatabase();
    database.has_public_schema = true;
    database.schema_access = schema->access;
    database.schema_comment = schema->comment;
    object = std::move(database);
  }
  if (Table* table = std::get_if<Table>(&object); table != nullptr && table->IsStored()) {
    table->schema_name =
        table->schema_id == kPublicSchemaOid ? "" : GetSchemaName(GetCatalog(), table->schema_id);
  }
  const ObjectId id = GetObjectId(object);
  old_objects_.try_emplace(id, GetCatalog().FindObject(id));
  if (const Routine* routine = GetCatalog().FindRoutine(id))
    original_routines_.try_emplace(id, routine);
  inputs_.catalog.Put(std::move(object));
}

void SchemaEditor::Remove(ObjectId id) {
  if (id != kPublicSchemaOid) return inputs_.catalog.Remove(id);
  DatabaseDefinition database = GetCatalog().GetDatabase();
  database.has_public_schema = false;
  Put(std::move(database));
}

bool SchemaEditor::IsNullInEveryRow(ObjectId table_id, int column_index) const {
  const ObjectId parent_id = GetCatalog().FindTable(table_id)->partition_bound.parent_id;
  return null_columns_.contains({table_id, column_index}) ||
         null_columns_.contains({parent_id, column_index});
}

GroupFormat SchemaEditor::GetGroupFormat() const {
  return GetStatement().GetConnection().GetManager().GetGroupFormat();
}

Status SchemaEditor::FinishStatement() {
  for (const auto& [id, old_object] : old_objects_) {
    if (GetCatalog().FindTable(id) != nullptr)
      RETURN_IF_ERROR(InheritanceEditor(*this, id).UpdatePartitions(has_only_keyword_));
  }
  for (const auto& [id, old_object] : old_objects_) {
    if (GetCatalog().FindTable(id) != nullptr)
      RETURN_IF_ERROR(InheritanceEditor(*this, id).CheckPartitioning());
  }
  for (const auto& [id, old_object] : old_objects_) {
    if (GetCatalog().FindTable(id) != nullptr)
      RETURN_IF_ERROR(InheritanceEditor(*this, id).MatchParentKeyStorage());
  }
  RETURN_IF_ERROR(UpdatePublicationMembers(*this));
  for (const auto& [id, old_object] : std::exchange(old_objects_, {})) {
    const CatalogObject* object = GetCatalog().FindObject(id);
    if (object == nullptr) continue;
    RETURN_IF_ERROR(CheckTypeComplexity(*object));
    if (HasLsnColumn(*object))
      RETURN_IF_ERROR(
          RequireGroupFormat(GetGroupFormat(), GroupFormat::kVersion4, "the type pg_lsn"));
    if (const Table* view = std::get_if<Table>(object);
        view != nullptr && HasCheckOption(*view) && !IsUpdatableView(GetCatalog(), *view))
      return MakeUnsupportedError("WITH CHECK OPTION on a view that is not updatable");
    if (const Table* old_table = std::get_if<Table>(old_object)) {
      const auto& table = std::get<Table>(*object);
      RETURN_IF_ERROR(CheckPolicyNamesAreUnchanged(GetCatalog(), *old_table, table));
      if (table.kind == TableKind::kCompositeType &&
          (!IsCompatibleVersion(old_table->row_type, table.row_type) ||
           !IsCompatibleVersion(table.row_type, old_table->row_type)))
        RETURN_IF_ERROR(LockObject(GetTypeMembersLockId(id), TableLockMode::kAccessExclusive));
    }
    RETURN_IF_ERROR(LockNewDependencies(old_object, *object));
  }
  return MakeOkStatus();
}

void SchemaEditor::SendNotice(std::string message, StatusCode code) {
  inputs_.send_notice(Status(code, std::move(message)));
}

IdentifierAllocator& SchemaEditor::GetIdentifierAllocator() {
  if (identifier_allocator_) return *identifier_allocator_;
  return identifier_allocator_.emplace(GetStatement(), inputs_.catalog, inputs_.sequence_allocator);
}

Status SchemaEditor::LockObject(ObjectId id, TableLockMode mode, WaitPolicy wait_policy) {
  YieldIfTimeSliceExpired();  // One statement can name thousands of objects.
  if (id == kPublicSchemaOid) id = kDatabaseObjectId;  // One row stores both.
  if (GetCatalog().FindRole(id) != nullptr) {
    RETURN_IF_ERROR(LockVersion1Roles(
        GetStatement(), mode == TableLockMode::kAccessShare ? kRoleUseLock : kRoleChangeLock));
  }
  RETURN_IF_ERROR(GetStatement().LockTable(id, mode, wait_policy));
  return inputs_.catalog.RefreshCatalog();
}

Result<Relation> SchemaEditor::LockRelation(QualifiedName name, const RelationRequest& request) {
  for (ObjectId locked_id = kNoObjectId;;) {
    Result<Relation> found = LookUpRelation(GetCatalog(), name);
    const bool is_missing = found.IsOk()
                                ? !found->Exists()
                                : found.GetStatus().GetCode() == StatusCode::kInvalidSchemaName;
    if (found.IsOk() && is_missing) {
      found = MakeError(request.missing_code, "{} \"{}\" does not exist",
                        request.kind ? GetKindName(*request.kind) : "relation", name.name);
    }
    if (is_missing && request.is_missing_ok) {
      SendNotice(fmt::format("{}, skipping", found.GetStatus().GetMessage()));
      return Relation{};
    }
    ASSIGN_OR_RETURN(const Relation relation, std::move(found));
    if (relation.system_table != nullptr) {
      return MakeError(StatusCode::kWrongObjectType, "system relation \"{}\" supports only SELECT",
                       name.name);
    }
    RelationKind kind = GetRelationKind(relation);
    if (request.accepts_materialized_view && kind == RelationKind::kMaterializedView)
      kind = RelationKind::kTable;
    if (request.kind && kind != *request.kind) {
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
  if (request.accepts_column_privileges &&
      std::ranges::any_of(relation.table->columns, [&](const Column& column) {
        return (catalog.GetColumnPrivileges(GetRoleId(), column) & request.accepted_privileges) !=
               0;
      }))
    return MakeOkStatus();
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

Status SchemaEditor::LockNewDependencies(const CatalogObject* old_object,
                                         const CatalogObject& object) {
  const auto list_uses = [&](const CatalogObject* dependent) {
    std::set<std::tuple<ObjectAddress, ObjectAddress, Oid>> uses;
    if (dependent == nullptr) return uses;
    for (const Dependency& dependency : ListDependencies(GetCatalog(), *dependent))
      uses.emplace(dependency.referenced, dependency.dependent, dependency.type_oid);
    return uses;
  };
  const auto old_uses = list_uses(HasNewDefaults(old_object, object) ? nullptr : old_object);
  for (const auto& use : list_uses(&object)) {
    if (old_uses.contains(use)) continue;
    const auto& [referenced, dependent, type_oid] = use;
    RETURN_IF_ERROR(LockObject(referenced.id, TableLockMode::kAccessShare));
    // DROP ROLE does not follow dependencies.
    if (GetCatalog().FindRole(referenced.id) != nullptr)
      return MakeUnsupportedError("a constant of type regrole in a stored expression");
    if (referenced.part == ObjectPart::kIndex
            ? !GetCatalog().FindRelation(referenced.part_id).Exists()
            : GetCatalog().FindObject(referenced.id) == nullptr) {
      return MakeError(StatusCode::kUndefinedObject,
                       "an object that {} \"{}\" depends on was dropped concurrently",
                       GetObjectKindName(object), GetObjectName(object));
    }
    const std::optional<Type> type = GetCatalog().FindType(type_oid);
    if (type && HasTypeChanged(*initial_catalog_, *inputs_.catalog.GetCommitted(), *type)) {
      return MakeError(StatusCode::kSerializationFailure,
                       "could not serialize access due to concurrent DDL on type {}",
                       FormatType(*type));
    }
  }
  return MakeOkStatus();
}

const Table* SchemaEditor::FindOriginalTable(ObjectId id) const {
  const auto entry = old_objects_.find(id);
  return entry == old_objects_.end() ? GetCatalog().FindTable(id)
                                     : std::get_if<Table>(entry->second);
}

Result<ConversionRules> SchemaEditor::SelectConversionRules(const NameBindings& bindings) const {
  if (bindings.conversion_rules < ConversionRules::kVersion4) return ConversionRules::kVersion2;
  if (GetGroupFormat() >= GroupFormat::kVersion5) return *bindings.conversion_rules;
  RETURN_IF_ERROR(RequireGroupFormat(GetGroupFormat(), GroupFormat::kVersion4,
                                     "a definition whose casts differ in release 0.3.0"));
  return ConversionRules::kVersion4;
}

void SchemaEditor::MarkCheckedLiterals(const NameBindings& bindings, ConversionRules& rules) const {
  if (bindings.has_checked_literal && !bindings.conversion_rules &&
      GetGroupFormat() >= GroupFormat::kVersion4)
    rules = ConversionRules::kVersion4;
}

Result<std::string> SchemaEditor::FormatDefinition(const ParseNode& definition,
                                                   const NameBindings& bindings,
                                                   ConversionRules& rules) const {
  ASSIGN_OR_RETURN(rules, SelectConversionRules(bindings));
  return StoredExpression(definition, bindings).Format();
}

Result<std::string> SchemaEditor::FormatExpression(const ParseNode& expression,
                                                   const NameBindings& bindings,
                                                   ConversionRules& rules) const {
  ASSIGN_OR_RETURN(rules, SelectConversionRules(bindings));
  return StoredExpression(expression, bindings, StoredExpression::Qualifiers::kRemove).Format();
}

Status SchemaEditor::SkipErrorIf(bool should_skip, Status error) {
  if (!should_skip) return error;
  const bool is_duplicate = error.GetCode() == StatusCode::kDuplicateObject ||
                            error.GetCode() == StatusCode::kDuplicateSchema;
  SendNotice(fmt::format("{}, skipping", error.GetMessage()),
             is_duplicate ? error.GetCode() : StatusCode::kSuccessfulCompletion);
  return MakeOkStatus();
}

Result<ObjectId> SchemaEditor::LockResolvedObject(TableLockMode mode,
                                                  absl::FunctionRef<Result<ObjectId>()> resolve) {
  for (ObjectId locked_id = kNoObjectId;;) {
    ASSIGN_OR_RETURN(const ObjectId id, resolve());
    if (id == locked_id || id == kNoObjectId) return id;
    RETURN_IF_ERROR(LockObject(id, mode));
    locked_id = id;
  }
}

Status SchemaEditor::CheckOwnership(ObjectId id) const {
  const CatalogObject& object = *GetCatalog().FindObject(id);
  const AccessControl* access = FindObjectAccess(object);
  if (GetCatalog().HasPrivilegesOfRole(GetRoleId(),
                                       access != nullptr ? access->owner_id : kBootstrapRoleId))
    return MakeOkStatus();
  return MakeError(StatusCode::kInsufficientPrivilege, "must be owner of {} {}",
                   GetObjectKindName(object), GetObjectName(object));
}

Status SchemaEditor::CheckPartitionPrivileges(ObjectId table_id,
                                              PrivilegeSet accepted_privileges) const {
  for (const Table* partition : GetCatalog().GetPartitions(table_id).ListAll())
    RETURN_IF_ERROR(CheckPermission({partition}, {.accepted_privileges = accepted_privileges}));
  return {};
}

Status SchemaEditor::CheckTypeUsage(const Type& type) const {
  const CatalogObject* object =
      type.descriptor ? GetCatalog().FindObject(GetTypeObjectId(type.descriptor->oid)) : nullptr;
  if (object == nullptr || &GetPrivilegeClass(*object) != &kTypePrivileges ||
      (GetCatalog().GetPrivileges(GetRoleId(), *FindObjectAccess(*object)) & kPrivilegeUsage) !=
          0) {
    return MakeOkStatus();
  }
  return MakeError(StatusCode::kInsufficientPrivilege, "permission denied for type {}",
                   GetObjectName(*object));
}

Result<ObjectId> SchemaEditor::ResolveRole(const PgQuery__RoleSpec& role, TableLockMode mode) {
  return LockResolvedObject(mode, [&]() -> Result<ObjectId> {
    if (role.roletype == PG_QUERY__ROLE_SPEC_TYPE__ROLESPEC_PUBLIC) return kPublicRoleId;
    const bool is_named = role.roletype == PG_QUERY__ROLE_SPEC_TYPE__ROLESPEC_CSTRING;
    if (is_named || role.roletype == PG_QUERY__ROLE_SPEC_TYPE__ROLESPEC_SESSION_USER) {
      const std::string_view name =
          is_named ? role.rolename : GetEvaluationContext().session->GetSessionUserName();
      ASSIGN_OR_RETURN(const Role* resolved_role, GetCatalog().ResolveRole(name));
      // A stronger lock precedes a change of the role.
      if (IsPredefinedRole(resolved_role->id) && mode != TableLockMode::kAccessShare)
        return MakeError(StatusCode::kReservedName, "role name \"{}\" is reserved", name);
      if (resolved_role->id == kReadAllDataRoleId)
        RETURN_IF_ERROR(RequireGroupFormat(GetGroupFormat(), GroupFormat::kVersion4, name));
      return resolved_role->id;
    }
    if (GetCatalog().FindRole(GetRoleId()) != nullptr) return GetRoleId();
    return Status(StatusCode::kUndefinedObject, "the role of this session has been dropped");
  });
}

Result<ObjectId> SchemaEditor::EnsureTemporarySchema() {
  const DatabaseDefinition& database = GetCatalog().GetDatabase();
  if ((GetCatalog().GetPrivileges(GetRoleId(), database.access) & kPrivilegeTemporary) == 0)
    return MakeError(StatusCode::kInsufficientPrivilege,
                     "permission denied to create temporary tables in database \"{}\"",
                     database.name);
  RETURN_IF_ERROR(CheckTemporarySchemaIsNotLost(GetCatalog()));
  ObjectId id = inputs_.catalog.GetTemporarySchema().id;
  if (id == kNoObjectId) {
    ASSIGN_OR_RETURN(id, AllocateId());
    inputs_.catalog.SetTemporarySchema({id});
  }
  if (GetCatalog().FindSchema(id) == nullptr) {
    Put(Schema{id,
               fmt::format("{}{}", kTemporarySchemaPrefix, id),
               {.grants = {{kPublicRoleId, kPrivilegeUsage | kPrivilegeCreate}}}});
  }
  // A prepare recognizes a transaction that has used temporary objects by its locks.
  RETURN_IF_ERROR(LockObject(id, TableLockMode::kAccessShare));
  return id;
}

Result<ObjectId> SchemaEditor::ResolveCreationSchema(const QualifiedName& name, bool is_temporary) {
  if (name.schema.empty() ? is_temporary || GetCatalog().GetSearchPath().creates_temporary_objects
                          : name.schema == kTemporarySchemaAlias)
    return EnsureTemporarySchema();
  return LockResolvedObject(TableLockMode::kAccessShare, [&]() -> Result<ObjectId> {
    ASSIGN_OR_RETURN(const Schema* schema, FindCreationSchema(GetCatalog(), name));
    if (is_temporary && !schema->IsTemporary())
      return Status(StatusCode::kInvalidTableDefinition,
                    "cannot create temporary relation in non-temporary schema");
    RETURN_IF_ERROR(CheckCanCreateInSchema(*this, schema->id));
    return schema->id;
  });
}

Result<ObjectId> SchemaEditor::BeginCreate(const PgQuery__RangeVar& variable, bool is_existing_ok) {
  ASSIGN_OR_RETURN(const ObjectId schema_id,
                   ResolveCreationSchema(QualifiedName::FromRangeVariable(variable),
                                         *variable.relpersistence == 't'));
  if (*variable.relpersistence == 'u' && GetCatalog().IsTemporarySchema(schema_id))
    return Status(StatusCode::kInvalidTableDefinition,
                  "only temporary relations may be created in temporary schemas");
  Status status = ReserveName(schema_id, variable.relname);
  if (status.IsOk()) return schema_id;
  if (!is_existing_ok || status.GetCode() != StatusCode::kDuplicateTable) return status;
  SendNotice(fmt::format("{}, skipping", status.GetMessage()), status.GetCode());
  return kNoObjectId;
}

Status SchemaEditor::LockName(ObjectId schema_id, std::string_view name) {
  if (schema_id == kBootstrapRoleId)  // The name of a role.
    RETURN_IF_ERROR(LockVersion1Roles(GetStatement(), kRoleChangeLock));
  return LockObject(GetNameLockId(schema_id, name), TableLockMode::kExclusive);
}

ObjectId SchemaEditor::GetNameLockId(ObjectId schema_id, std::string_view name) {
  // Prepared transactions store their locks, so the hash function must never change.
  const uint32_t seed = schema_id ^ kPublicSchemaOid;
  return XXH32(name.data(), name.size(), seed) | kNameLockFlag;
}

Status SchemaEditor::ReserveName(ObjectId schema_id, std::string_view name) {
  const auto is_taken = [&] { return GetCatalog().FindRelation(schema_id, name).Exists(); };
  if (!is_taken()) RETURN_IF_ERROR(LockName(schema_id, name));
  return is_taken() ? MakeDuplicateError(name) : MakeOkStatus();
}

Status SchemaEditor::ReserveEventTriggerName(std::string_view name) {
  RETURN_IF_ERROR(LockName(kDatabaseObjectId, name));
  for (const auto& [id, trigger] : GetCatalog().GetEventTriggers()) {
    if (trigger->name == name)
      return MakeError(StatusCode::kDuplicateObject, "event trigger \"{}\" already exists", name);
  }
  return {};
}

Status SchemaEditor::ReserveTypeName(ObjectId schema_id, std::string_view name) {
  const auto is_taken = [&] {
    return GetCatalog().FindUserType(schema_id, name) != nullptr ||
           GetCatalog().FindRelation(schema_id, name).IsTable();
  };
  if (!is_taken()) RETURN_IF_ERROR(LockName(schema_id, name));
  if (!is_taken()) return MakeOkStatus();
  return MakeError(StatusCode::kDuplicateObject, "type \"{}\" already exists", name);
}

Result<std::string> SchemaEditor::ReserveGeneratedName(const Table& table,
                                                       std::string_view column_names,
                                                       std::string_view label) {
  for (int attempt = 0;; ++attempt) {
    std::string name = MakeObjectName(table.name, column_names, label, attempt);
    if (table.HasConstraint(name)) continue;
    Status status = ReserveName(table.schema_id, name);
    if (status.IsOk()) return name;
    if (status.GetCode() != StatusCode::kDuplicateTable) return status;
  }
}

Result<AccessControl> SchemaEditor::MakeOwnerAccess(const PrivilegeClass& privilege_class,
                                                    ObjectId schema_id, ObjectId owner_id) {
  AccessControl access =
      privilege_class.MakeDefaultAccess(owner_id != kNoObjectId ? owner_id : GetRoleId());
  for (const ObjectId id : {kNoObjectId, schema_id}) {
    const DefaultPrivileges* defaults =
        GetCatalog().FindDefaultPrivileges(access.owner_id, id, privilege_class.code);
    if (defaults == nullptr) continue;
    if (id == kNoObjectId) access.grants.clear();
    for (const auto& [grantee_id, privileges] : defaults->access.grants)
      access.grants[grantee_id] |= privileges;
  }
  std::set<ObjectId> role_ids = {access.owner_id};
  for (const auto& [grantee_id, privileges] : access.grants) role_ids.insert(grantee_id);
  role_ids.erase(kPublicRoleId);
  for (const ObjectId role_id : role_ids) {
    RETURN_IF_ERROR(LockObject(role_id, TableLockMode::kAccessShare));
    if (GetCatalog().FindRole(role_id) == nullptr)
      return MakeError(StatusCode::kUndefinedObject, "role {} has been dropped", role_id);
  }
  return access;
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

}  // namespace tallydb::sql
