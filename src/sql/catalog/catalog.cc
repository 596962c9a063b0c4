#include "sql/catalog/catalog.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>

#include "sql/types/text_format.h"

namespace tallydb::sql {
namespace {

// Each calls `visit` for the types that an object stores.
void VisitTypes(Table& table, const auto& visit) {
  for (Column& column : table.columns) visit(column.type);
}
void VisitTypes(UserType& type, const auto& visit) { visit(type.base_type); }
void VisitTypes(Routine& routine, const auto& visit) {
  for (RoutineParameter& parameter : routine.parameters) visit(parameter.type.type);
  visit(routine.result_type.type);
  visit(routine.aggregate.state_type.type);
}
void VisitTypes(auto& /*object*/, const auto& /*visit*/) {}

auto FindOrDefault(const auto& map, const auto& key) {
  const auto entry = map.find(key);
  return entry == map.end() ? decltype(entry->second){} : entry->second;
}

bool MentionsSnapshotExport(const Routine& routine) {
  return absl::StrContains(absl::AsciiStrToLower(routine.body), "pg_export_snapshot");
}

}  // namespace

ObjectId GetObjectId(const CatalogObject& object) {
  return std::visit([](const auto& fields) { return fields.id; }, object);
}

const std::string& GetObjectName(const CatalogObject& object) {
  return *std::visit([](const auto& fields) { return &fields.name; }, object);
}

ObjectId GetObjectSchemaId(const CatalogObject& object) {
  return std::visit(
      [](const auto& fields) -> ObjectId {
        if constexpr (requires { fields.schema_id; }) return fields.schema_id;
        return kNoObjectId;
      },
      object);
}

const AccessControl* FindObjectAccess(const CatalogObject& object) {
  return std::visit(
      [](const auto& fields) -> const AccessControl* {
        if constexpr (requires { fields.access; }) return &fields.access;
        return nullptr;
      },
      object);
}

std::string_view GetObjectKindName(const CatalogObject& object) {
  static constexpr std::string_view kNames[] = {
      "database", "table",     "sequence",           "role",          "schema",     "type",
      "function", "extension", "default privileges", "event trigger", "publication"};
  static_assert(std::size(kNames) == std::variant_size_v<CatalogObject>);
  if (const Routine* routine = std::get_if<Routine>(&object)) return routine->GetKindName();
  const Table* table = std::get_if<Table>(&object);
  if (table != nullptr && table->IsMaterializedView()) return "materialized view";
  if (table == nullptr || table->IsStored()) return kNames[object.index()];
  return table->kind == TableKind::kView ? "view" : "type";
}

std::string_view GetIndexMethodName(IndexMethod method) {
  static constexpr std::string_view kNames[] = {"btree", "hash", "gist", "gin", "brin"};
  return kNames[std::ranges::find(kIndexMethods, method) - kIndexMethods];
}

std::string_view GetTriggerEventName(TriggerEvent event) {
  static constexpr std::string_view kNames[] = {"INSERT", "DELETE", "UPDATE", "TRUNCATE"};
  return kNames[std::ranges::find(kTriggerEvents, event) - kTriggerEvents];
}

int RowLayout::GetPosition(int column_index) const {
  if (column_index >= column_count)
    return column_index - column_count + static_cast<int>(column_indexes.size());
  return static_cast<int>(std::ranges::find(column_indexes, column_index) - column_indexes.begin());
}

const Index* Table::FindPrimaryKey() const {
  if (primary_key) return &*primary_key;
  const auto index = std::ranges::find_if(indexes, &Index::is_secondary_primary_key);
  return index != indexes.end() ? &*index : nullptr;
}

const Index* Table::FindInheritedIndex(ObjectId parent_index_id) const {
  if (primary_key && primary_key->inherited_id == parent_index_id) return &*primary_key;
  const auto index = std::ranges::find(indexes, parent_index_id, &Index::inherited_id);
  return index != indexes.end() ? &*index : nullptr;
}

bool Index::HasExpression() const {
  return std::ranges::any_of(columns, &IndexColumn::IsExpression);
}

bool Index::HasColumn(int column_index) const {
  return std::ranges::find(columns, column_index, &IndexColumn::column_index) != columns.end();
}

std::optional<int> Table::FindColumn(std::string_view column_name) const {
  for (size_t i = 0; i < columns.size(); ++i) {
    if (!columns[i].is_dropped && columns[i].name == column_name) return i;
  }
  return std::nullopt;
}

Result<int> Table::ResolveColumn(std::string_view column_name) const {
  if (const std::optional<int> column_index = FindColumn(column_name)) return *column_index;
  return MakeError(StatusCode::kUndefinedColumn, "column \"{}\" of relation \"{}\" does not exist",
                   column_name, name);
}

std::string Table::FormatStreamName() const {
  if (!schema_name.empty()) return QuoteIdentifier(schema_name) + '.' + QuoteIdentifier(name);
  // The name must differ from every qualified or quoted one, and from those of schema changes and
  // unknown keyspaces.
  if (name.find_first_of(".\"") != std::string::npos) return QuoteIdentifier(name);
  const bool is_reserved =
      name == "pg_catalog" ||
      (name.starts_with("keyspace_") && name.find_last_not_of("0123456789") == name.find('_'));
  return is_reserved ? '"' + name + '"' : name;
}

std::vector<const Index*> Table::ListIndexes() const {
  std::vector<const Index*> all_indexes;
  if (primary_key) all_indexes.push_back(&*primary_key);
  for (const Index& index : indexes) all_indexes.push_back(&index);
  return all_indexes;
}

std::vector<int> Index::ListColumnIndexes() const {
  std::vector<int> column_indexes;
  column_indexes.reserve(columns.size());
  for (const IndexColumn& column : columns) column_indexes.push_back(column.column_index);
  return column_indexes;
}

std::vector<ObjectId> Table::ListConstraintIds() const {
  std::vector<ObjectId> ids;
  for (const Index* index : ListIndexes()) {
    if (index->constraint_id != kNoObjectId) ids.push_back(index->constraint_id);
  }
  for (const CheckConstraint& check : checks) ids.push_back(check.id);
  for (const ForeignKey& key : foreign_keys) ids.push_back(key.id);
  return ids;
}

const Index* Table::FindIndex(ObjectId index_id) const {
  for (const Index* index : ListIndexes()) {
    if (index->id == index_id) return index;
  }
  return nullptr;
}

const Trigger* Table::FindInheritedTrigger(ObjectId parent_trigger_id) const {
  const auto trigger = std::ranges::find(triggers, parent_trigger_id, &Trigger::inherited_id);
  return trigger != triggers.end() ? &*trigger : nullptr;
}

const Trigger* Table::FindTrigger(ObjectId trigger_id) const {
  const auto trigger = std::ranges::find(triggers, trigger_id, &Trigger::id);
  return trigger == triggers.end() ? nullptr : &*trigger;
}

bool Table::HasConstraint(std::string_view constraint_name) const {
  const auto has_name = [&](const auto& constraint) { return constraint.name == constraint_name; };
  const auto is_named_key = [&](const Index& index) {
    return index.constraint_id != kNoObjectId && has_name(index);
  };
  const auto is_named_trigger = [&](const Trigger& trigger) {
    return trigger.constraint_id != kNoObjectId && has_name(trigger);
  };
  return std::ranges::any_of(checks, has_name) || std::ranges::any_of(triggers, is_named_trigger) ||
         std::ranges::any_of(foreign_keys, has_name) || (primary_key && has_name(*primary_key)) ||
         std::ranges::any_of(indexes, is_named_key);
}

const CatalogObject* Catalog::FindObject(ObjectId id) const {
  const auto entry = contents_->objects.find(id);
  return entry == contents_->objects.end() ? nullptr : entry->second.get();
}

Relation Catalog::FindRelation(ObjectId schema_id, std::string_view name) const {
  return FindOrDefault(contents_->relations_by_name, NameKey(schema_id, name));
}

Relation Catalog::FindRelation(ObjectId id) const {
  return FindOrDefault(contents_->relations_by_id, id);
}

const Table* Catalog::FindTable(ObjectId id) const {
  const Relation relation = FindRelation(id);
  return relation.IsTable() ? relation.table : nullptr;
}

const Table* Catalog::FindConstraintTable(ObjectId constraint_id) const {
  return FindOrDefault(contents_->tables_by_constraint_id, constraint_id);
}

const Schema* Catalog::FindSchema(std::string_view name) const {
  return FindOrDefault(contents_->schemas_by_name, name);
}

const UserType* Catalog::FindUserType(ObjectId schema_id, std::string_view name) const {
  return FindOrDefault(contents_->user_types_by_name, NameKey(schema_id, name));
}

const DefaultPrivileges* Catalog::FindDefaultPrivileges(ObjectId role_id, ObjectId schema_id,
                                                        std::string_view code) const {
  for (const auto& [id, defaults] : GetDefaultPrivileges()) {
    if (defaults->access.owner_id == role_id && defaults->schema_id == schema_id &&
        defaults->name == code)
      return defaults.get();
  }
  return nullptr;
}

std::optional<Type> Catalog::FindType(Oid oid) const {
  if (const std::optional<TypeId> id = FindTypeByOid(oid)) return Type{*id};
  const Type* type = &GetXid8Type();
  if (oid != type->descriptor->oid && oid != type->descriptor->array_oid)
    type = &GetRefcursorType();
  if (const Table* table = FindTable(GetTypeObjectId(oid))) type = &table->row_type;
  if (const UserType* user_type = FindUserType(GetTypeObjectId(oid))) type = &user_type->type;
  if (oid == type->descriptor->oid) return *type;
  if (oid == type->descriptor->array_oid && !IsArrayType(type->id)) return MakeArrayType(*type);
  return std::nullopt;
}

const Role* Catalog::FindRole(std::string_view name) const {
  for (const auto& [id, role] : GetRoles()) {
    if (role->name == name) return role.get();
  }
  return nullptr;
}

std::vector<const Routine*> Catalog::FindRoutines(ObjectId schema_id, std::string_view name) const {
  const NameKey key{schema_id, name};
  const auto& index = contents_->routines_by_name;
  std::vector<const Routine*> routines;
  for (auto entry = index.lower_bound({key, kNoObjectId});
       entry != index.end() && entry->first.first == key; ++entry) {
    routines.push_back(entry->second);
  }
  return routines;
}

Result<const Role*> Catalog::ResolveRole(std::string_view name) const {
  if (const Role* role = FindRole(name)) return role;
  return MakeError(StatusCode::kUndefinedObject, "role \"{}\" does not exist", name);
}

const PartitionSet& Catalog::GetPartitions(ObjectId table_id) const {
  static const PartitionSet kEmptySet;
  const auto entry = contents_->partitions_by_parent_id.find(table_id);
  return entry != contents_->partitions_by_parent_id.end() ? entry->second : kEmptySet;
}

std::vector<ReferencingKey> Catalog::ListReferencingKeys(ObjectId table_id) const {
  if (const Table* table = FindTable(table_id); table != nullptr && table->IsPartition())
    table_id = table->partition_bound.parent_id;
  std::vector<ReferencingKey> keys;
  for (const auto& [id, table] : GetTables()) {
    for (const ForeignKey& foreign_key : table->foreign_keys) {
      // The key of a partitioned table covers the rows of its partitions.
      if (foreign_key.parent_table_id == table_id && foreign_key.inherited_id == kNoObjectId)
        keys.push_back({table.get(), &foreign_key});
    }
  }
  return keys;
}

ReferencingKey Catalog::FindForeignKey(ObjectId constraint_id) const {
  const Table* table = FindConstraintTable(constraint_id);
  if (table == nullptr) return {};
  const auto key = std::ranges::find(table->foreign_keys, constraint_id, &ForeignKey::id);
  return key == table->foreign_keys.end() ? ReferencingKey{} : ReferencingKey{table, &*key};
}

bool Catalog::IsSuperuser(ObjectId role_id) const {
  const Role* role = FindRole(role_id);
  return role != nullptr && role->is_superuser;
}

bool Catalog::HasPrivilegesOfRole(ObjectId role_id, ObjectId other_role_id) const {
  return role_id == other_role_id || IsSuperuser(role_id) || InheritsRole(role_id, other_role_id);
}

bool Catalog::AppliesPolicies(ObjectId role_id, const Table& table) const {
  return table.has_row_security && !IsSuperuser(role_id) &&
         (table.forces_row_security || !InheritsRole(role_id, table.access.owner_id));
}

bool Catalog::IsPolicyApplicable(ObjectId role_id, const Policy& policy,
                                 PolicyCommand command) const {
  return (policy.command == command || policy.command == PolicyCommand::kAll) &&
         std::ranges::any_of(policy.role_ids, [&](ObjectId id) {
           return id == kPublicRoleId || InheritsRole(role_id, id);
         });
}

PrivilegeSet Catalog::GetPrivileges(ObjectId role_id, const AccessControl& access) const {
  if (IsSuperuser(role_id)) return ~PrivilegeSet{0};
  PrivilegeSet privileges = 0;
  for (const auto& [grantee_id, granted_privileges] : access.grants) {
    if (grantee_id == kPublicRoleId || HasPrivilegesOfRole(role_id, grantee_id)) {
      privileges |= granted_privileges;
    }
  }
  if ((privileges & kPrivilegeSelect) == 0 && InheritsRole(role_id, kReadAllDataRoleId))
    privileges |= kPrivilegeSelect;
  return privileges;
}

std::shared_ptr<const Catalog> Catalog::ShareWithSearchPath(const SearchPath& path) const {
  auto& [mutex, by_path] = contents_->shared_catalogs;
  const std::lock_guard lock(mutex);
  if (auto catalog = FindOrDefault(by_path, path).lock()) return catalog;
  std::erase_if(by_path, [](const auto& entry) { return entry.second.expired(); });
  auto catalog = std::make_shared<Catalog>(*this);
  catalog->search_path_ = path;
  by_path[path] = catalog;
  return catalog;
}

Catalog Catalog::CopyForStoredDefinitions() const {
  Catalog catalog = *this;
  catalog.search_path_ = {.accepts_object_ids = true,
                          .policy_role_id = search_path_.policy_role_id,
                          .refuses_policies = search_path_.refuses_policies};
  return catalog;
}

void Catalog::Put(CatalogObject object) {
  const ObjectId id = GetObjectId(object);
  Remove(id);
  BindTypes(object);
  const auto stored = std::make_shared<const CatalogObject>(std::move(object));
  contents_->objects[id] = stored;
  std::visit(
      [&]<typename Object>(const Object& fields) {
        contents_->AddToIndexes(std::shared_ptr<const Object>(stored, &fields));
      },
      *stored);
  if (id == kDatabaseObjectId) {
    PutBuiltinSchemas();
    PutPredefinedRoles();
  }
  for (const ObjectId other_id : ListObjectsToRebind(id)) {
    if (const CatalogObject* other = FindObject(other_id)) Put(*other);
  }
}

void Catalog::Remove(ObjectId id) {
  if (contents_.use_count() > 1) contents_ = std::make_shared<Contents>(*contents_);
  auto entry = contents_->objects.extract(id);
  if (entry.empty()) return;
  std::visit([&](const auto& fields) { contents_->RemoveFromIndexes(fields); }, *entry.mapped());
  CatalogObject object = *entry.mapped();
  const auto remove_use = [&](const Type& type) {
    if (type.descriptor) contents_->type_uses.erase({GetTypeObjectId(GetTypeOid(type)), id});
  };
  std::visit([&](auto& fields) { VisitTypes(fields, remove_use); }, object);
  replaced_objects_.push_back(std::move(entry.mapped()));
}

void Catalog::BindTypes(CatalogObject& object) {
  const ObjectId id = GetObjectId(object);
  const auto bind_type = [&](Type& type) {
    if (!type.descriptor || type.descriptor->oid == 0) return;
    contents_->type_uses.emplace(GetTypeObjectId(GetTypeOid(type)), id);
    // During a load, the definition can follow its first use.
    type = FindType(GetTypeOid(type)).value_or(type);
  };
  std::visit([&](auto& fields) { VisitTypes(fields, bind_type); }, object);

  Table* table = std::get_if<Table>(&object);
  UserType* type = std::get_if<UserType>(&object);
  if (table == nullptr && type == nullptr) return;
  const Oid oid = table != nullptr ? id | kRowTypeOidFlag : id;
  TypeDescriptor descriptor{.oid = oid,
                            .array_oid = oid | kArrayTypeOidFlag,
                            .sql_name = QuoteIdentifier(GetObjectName(object))};
  if (const Schema* schema = FindSchema(GetObjectSchemaId(object));
      schema != nullptr && schema->id != kPublicSchemaOid) {
    descriptor.sql_name.insert(0, QuoteIdentifier(schema->name) + '.');
  }
  if (table != nullptr) {
    table->has_column_grants = false;
    for (const Column& column : table->columns) {
      table->has_column_grants |= !column.grants.empty();
      if (column.is_dropped) continue;
      descriptor.fields.push_back({column.name, column.type, column.has_c_collation});
      if (!column.default_expression.empty() || !column.missing_value_row.empty() ||
          IsDomainType(column.type))
        descriptor.default_field_end = descriptor.fields.size();
    }
  } else {
    descriptor.kind = type->kind;
    descriptor.labels = type->labels;
    descriptor.base_type = type->base_type;
  }
  (table != nullptr ? table->row_type : type->type) = MakeDescribedType(std::move(descriptor));
}

std::vector<ObjectId> Catalog::ListObjectsToRebind(ObjectId id) {
  std::vector<ObjectId> ids;
  const auto& uses = contents_->type_uses;
  for (auto use = uses.lower_bound({id, 0}); use != uses.end() && use->first == id; ++use) {
    ids.push_back(use->second);
  }
  if (FindSchema(id) == nullptr || id == kPublicSchemaOid) return ids;
  for (const auto& [other_id, other] : GetObjects()) {
    if (GetObjectSchemaId(*other) == id) ids.push_back(other_id);
  }
  return ids;
}

void Catalog::PutPredefinedRoles() {
  Put(Role{.id = kMonitorRoleId,
           .name = "pg_monitor",
           .granted_role_ids = {kReadAllSettingsRoleId, kReadAllStatisticsRoleId}});
  Put(Role{.id = kReadAllSettingsRoleId, .name = "pg_read_all_settings"});
  Put(Role{.id = kReadAllStatisticsRoleId, .name = "pg_read_all_stats"});
  Put(Role{.id = kReadAllDataRoleId, .name = "pg_read_all_data"});
  Put(Role{.id = kSignalBackendRoleId, .name = "pg_signal_backend"});
}

void Catalog::PutBuiltinSchemas() {
  const AccessControl system_access{
      .grants = {{kBootstrapRoleId, kPrivilegeUsage | kPrivilegeCreate},
                 {kPublicRoleId, kPrivilegeUsage}}};
  Put(Schema{kCatalogSchemaOid, "pg_catalog", system_access});
  Put(Schema{kInformationSchemaOid, "information_schema", system_access});
  const DatabaseDefinition& database = GetDatabase();
  if (!database.has_public_schema) return Remove(kPublicSchemaOid);
  Put(Schema{kPublicSchemaOid, std::string(kPublicSchemaName), database.schema_access,
             database.schema_comment});
}

void Catalog::Contents::AddToIndexes(const std::shared_ptr<const DatabaseDefinition>& definition) {
  database = *definition;
}

void Catalog::Contents::RemoveFromIndexes(const DatabaseDefinition& /*definition*/) {
  database = {};
}

void Catalog::Contents::AddToIndexes(const std::shared_ptr<const Table>& table) {
  tables[table->id] = table;
  if (table->IsStored()) stored_tables[table->id] = table;
  if (table->has_row_security) ++secured_table_count;

  if (table->IsPartition()) partitions_by_parent_id[table->partition_bound.parent_id].Add(*table);
  relations_by_name[{table->schema_id, table->name}] = relations_by_id[table->id] = {table.get()};
  for (const Index* index : table->ListIndexes()) {
    relations_by_name[{table->schema_id, index->name}] =
        relations_by_id[index->id] = {table.get(), index};
  }
  for (const ObjectId id : table->ListConstraintIds()) tables_by_constraint_id[id] = table.get();
}

void Catalog::Contents::RemoveFromIndexes(const Table& table) {
  if (const auto entry = partitions_by_parent_id.find(table.partition_bound.parent_id);
      entry != partitions_by_parent_id.end()) {
    entry->second.Remove(table);
    if (entry->second.IsEmpty()) partitions_by_parent_id.erase(entry);
  }
  for (const Index* index : table.ListIndexes()) {
    relations_by_name.erase({table.schema_id, index->name});
    relations_by_id.erase(index->id);
  }
  for (const ObjectId id : table.ListConstraintIds()) tables_by_constraint_id.erase(id);
  relations_by_name.erase({table.schema_id, table.name});
  relations_by_id.erase(table.id);
  tables.erase(table.id);
  stored_tables.erase(table.id);
  if (table.has_row_security) --secured_table_count;
}

void Catalog::Contents::AddToIndexes(const std::shared_ptr<const Sequence>& sequence) {
  sequences[sequence->id] = sequence;
  relations_by_name[{sequence->schema_id, sequence->name}] =
      relations_by_id[sequence->id] = {.sequence = sequence.get()};
}

void Catalog::Contents::RemoveFromIndexes(const Sequence& sequence) {
  relations_by_name.erase({sequence.schema_id, sequence.name});
  relations_by_id.erase(sequence.id);
  sequences.erase(sequence.id);
}

void Catalog::Contents::AddToIndexes(const std::shared_ptr<const Role>& role) {
  roles[role->id] = role;
}

void Catalog::Contents::RemoveFromIndexes(const Role& role) { roles.erase(role.id); }

void Catalog::Contents::AddToIndexes(const std::shared_ptr<const Schema>& schema) {
  schemas[schema->id] = schema;
  schemas_by_name[schema->name] = schema.get();
}

void Catalog::Contents::RemoveFromIndexes(const Schema& schema) {
  schemas_by_name.erase(schema.name);
  schemas.erase(schema.id);
}

void Catalog::Contents::AddToIndexes(const std::shared_ptr<const UserType>& type) {
  user_types[type->id] = type;
  user_types_by_name[{type->schema_id, type->name}] = type.get();
}

void Catalog::Contents::RemoveFromIndexes(const UserType& type) {
  user_types_by_name.erase({type.schema_id, type.name});
  user_types.erase(type.id);
}

void Catalog::Contents::AddToIndexes(const std::shared_ptr<const Routine>& routine) {
  routines[routine->id] = routine;
  if (MentionsSnapshotExport(*routine)) ++exporting_routine_count;
  routines_by_name[{{routine->schema_id, routine->name}, routine->id}] = routine.get();
}

void Catalog::Contents::RemoveFromIndexes(const Routine& routine) {
  routines_by_name.erase({{routine.schema_id, routine.name}, routine.id});
  if (MentionsSnapshotExport(routine)) --exporting_routine_count;
  routines.erase(routine.id);
}

}  // namespace tallydb::sql
