#include "sql/catalog/catalog.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

namespace tallydb::sql {
namespace {

Status MakeUndefinedRelationError(std::string_view schema_name, std::string_view name) {
  return MakeError(StatusCode::kUndefinedTable, "relation \"{}{}{}\" does not exist", schema_name,
                   schema_name.empty() ? "" : ".", name);
}

}  // namespace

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

bool Table::HasConstraint(std::string_view constraint_name) const {
  const auto has_name = [&](const auto& constraint) { return constraint.name == constraint_name; };
  const auto is_named_key = [&](const Index& index) {
    return index.constraint_id != kNoObjectId && has_name(index);
  };
  return std::ranges::any_of(checks, has_name) || std::ranges::any_of(foreign_keys, has_name) ||
         (primary_key && has_name(*primary_key)) || std::ranges::any_of(indexes, is_named_key);
}

Relation Catalog::FindRelation(std::string_view name) const {
  const auto entry = relations_by_name_.find(name);
  return entry == relations_by_name_.end() ? Relation{} : entry->second;
}

Relation Catalog::FindRelation(ObjectId id) const {
  const auto entry = relations_by_id_.find(id);
  return entry == relations_by_id_.end() ? Relation{} : entry->second;
}

const Table* Catalog::FindTable(std::string_view name) const {
  const Relation relation = FindRelation(name);
  return relation.IsTable() ? relation.table : nullptr;
}

const Table* Catalog::FindTable(ObjectId id) const {
  const Relation relation = FindRelation(id);
  return relation.IsTable() ? relation.table : nullptr;
}

const Table* Catalog::FindConstraintTable(ObjectId constraint_id) const {
  const auto entry = tables_by_constraint_id_.find(constraint_id);
  return entry == tables_by_constraint_id_.end() ? nullptr : entry->second;
}

const Role* Catalog::FindRole(std::string_view name) const {
  for (const auto& [id, role] : roles_) {
    if (role->name == name) return role.get();
  }
  return nullptr;
}

const Role* Catalog::FindRole(ObjectId id) const {
  const auto entry = roles_.find(id);
  return entry == roles_.end() ? nullptr : entry->second.get();
}

Result<const Table*> Catalog::ResolveTable(std::string_view schema_name,
                                           std::string_view name) const {
  const Relation relation = IsPublicSchema(schema_name) ? FindRelation(name) : Relation{};
  if (!relation.Exists()) return MakeUndefinedRelationError(schema_name, name);
  if (!relation.IsTable()) {
    return MakeError(StatusCode::kWrongObjectType, "\"{}\" is not a table", name);
  }
  return relation.table;
}

Result<const Role*> Catalog::ResolveRole(std::string_view name) const {
  if (const Role* role = FindRole(name)) return role;
  return MakeError(StatusCode::kUndefinedObject, "role \"{}\" does not exist", name);
}

std::vector<ReferencingKey> Catalog::ListReferencingKeys(ObjectId table_id) const {
  std::vector<ReferencingKey> keys;
  for (const auto& [id, table] : tables_) {
    for (const ForeignKey& foreign_key : table->foreign_keys) {
      if (foreign_key.parent_table_id == table_id) keys.push_back({table.get(), &foreign_key});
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

bool Catalog::InheritsRole(ObjectId role_id, ObjectId other_role_id) const {
  absl::flat_hash_set<ObjectId> visited_ids;
  std::vector<ObjectId> pending_ids = {role_id};
  while (!pending_ids.empty()) {
    const Role* role = FindRole(pending_ids.back());
    pending_ids.pop_back();
    if (role == nullptr || !visited_ids.insert(role->id).second) continue;
    if (role->id == other_role_id) return true;
    pending_ids.insert(pending_ids.end(), role->granted_role_ids.begin(),
                       role->granted_role_ids.end());
  }
  return false;
}

PrivilegeSet Catalog::GetPrivileges(ObjectId role_id, const AccessControl& access) const {
  if (IsSuperuser(role_id)) return ~PrivilegeSet{0};
  PrivilegeSet privileges = 0;
  for (const auto& [grantee_id, granted_privileges] : access.grants) {
    if (grantee_id == kPublicRoleId || HasPrivilegesOfRole(role_id, grantee_id)) {
      privileges |= granted_privileges;
    }
  }
  return privileges;
}

void Catalog::Put(Table table) {
  Remove(table.id);
  auto& stored = tables_[table.id];
  stored = std::make_shared<const Table>(std::move(table));
  relations_by_name_[stored->name] = relations_by_id_[stored->id] = {.table = stored.get()};
  for (const Index* index : stored->ListIndexes()) {
    relations_by_name_[index->name] = relations_by_id_[index->id] = {stored.get(), index};
  }
  for (const ObjectId id : stored->ListConstraintIds()) tables_by_constraint_id_[id] = stored.get();
}

void Catalog::Put(Sequence sequence) {
  Remove(sequence.id);
  auto& stored = sequences_[sequence.id];
  stored = std::make_shared<const Sequence>(std::move(sequence));
  relations_by_name_[stored->name] = relations_by_id_[stored->id] = {.sequence = stored.get()};
}

void Catalog::Put(Role role) {
  auto& stored = roles_[role.id];
  stored = std::make_shared<const Role>(std::move(role));
}

std::shared_ptr<const void> Catalog::ShareObject(ObjectId id) const {
  if (tables_.contains(id)) return tables_.at(id);
  if (sequences_.contains(id)) return sequences_.at(id);
  return roles_.contains(id) ? roles_.at(id) : nullptr;
}

void Catalog::Remove(ObjectId id) {
  const Relation relation = FindRelation(id);
  if (relation.IsTable()) {
    for (const Index* index : relation.table->ListIndexes()) {
      relations_by_name_.erase(index->name);
      relations_by_id_.erase(index->id);
    }
    for (const ObjectId constraint_id : relation.table->ListConstraintIds()) {
      tables_by_constraint_id_.erase(constraint_id);
    }
    relations_by_name_.erase(relation.table->name);
  } else if (relation.sequence != nullptr) {
    relations_by_name_.erase(relation.sequence->name);
  }
  relations_by_id_.erase(id);
  tables_.erase(id);
  sequences_.erase(id);
  roles_.erase(id);
}

}  // namespace tallydb::sql
