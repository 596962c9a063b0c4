#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "sql/catalog/schema_objects.h"

namespace tallydb::sql {

inline constexpr std::string_view kPublicSchemaName = "public";

inline bool IsPublicSchema(std::string_view schema_name) {
  return schema_name.empty() || schema_name == kPublicSchemaName;
}

// Tables, indexes and sequences share one namespace. An index sets `table` and `index`.
struct Relation {
  const Table* table = nullptr;
  const Index* index = nullptr;
  const Sequence* sequence = nullptr;

  bool Exists() const { return table != nullptr || sequence != nullptr; }
  bool IsTable() const { return table != nullptr && index == nullptr; }
};

struct ReferencingKey {
  const Table* child_table = nullptr;
  const ForeignKey* foreign_key = nullptr;
};

// One version of the schema. It is immutable once it is shared, and thread-safe from then on: DDL
// modifies a copy, which shares the unchanged objects. Returned pointers live as long as the
// catalog that is not modified.
class Catalog {
 public:
  template <typename Object>
  using ObjectMap = absl::btree_map<ObjectId, std::shared_ptr<const Object>>;

  // The Find methods return nullptr if there is no such object.
  Relation FindRelation(std::string_view name) const;
  Relation FindRelation(ObjectId id) const;
  const Table* FindTable(std::string_view name) const;
  const Table* FindTable(ObjectId id) const;
  const Table* FindConstraintTable(ObjectId constraint_id) const;
  const Role* FindRole(std::string_view name) const;
  const Role* FindRole(ObjectId id) const;

  // `schema_name` can be empty. Fails with kUndefinedTable or kWrongObjectType.
  Result<const Table*> ResolveTable(std::string_view schema_name, std::string_view name) const;
  Result<const Role*> ResolveRole(std::string_view name) const;

  const ObjectMap<Table>& GetTables() const { return tables_; }
  const ObjectMap<Sequence>& GetSequences() const { return sequences_; }
  const ObjectMap<Role>& GetRoles() const { return roles_; }
  const DatabaseDefinition& GetDatabase() const { return database_; }

  // Returns the foreign keys whose parent is `table_id`. Linear in the number of tables.
  std::vector<ReferencingKey> ListReferencingKeys(ObjectId table_id) const;

  // Both members are null if there is no such foreign key.
  ReferencingKey FindForeignKey(ObjectId constraint_id) const;

  bool IsSuperuser(ObjectId role_id) const;
  // True for the role itself and for the roles granted to it, directly or indirectly.
  bool InheritsRole(ObjectId role_id, ObjectId other_role_id) const;
  // Like InheritsRole, but a superuser has the privileges of every role.
  bool HasPrivilegesOfRole(ObjectId role_id, ObjectId other_role_id) const;
  PrivilegeSet GetPrivileges(ObjectId role_id, const AccessControl& access) const;

  // Each adds the object, or replaces the one with the same id.
  void Put(Table table);
  void Put(Sequence sequence);
  void Put(Role role);
  void Put(DatabaseDefinition database) { database_ = std::move(database); }
  // Removes a table, sequence or role.
  void Remove(ObjectId id);
  // Returns a reference that keeps the table, sequence or role alive after its removal, or nullptr.
  std::shared_ptr<const void> ShareObject(ObjectId id) const;

 private:
  ObjectMap<Table> tables_;
  ObjectMap<Sequence> sequences_;
  ObjectMap<Role> roles_;
  DatabaseDefinition database_;
  absl::flat_hash_map<std::string_view, Relation> relations_by_name_;  // Views into the objects.
  absl::flat_hash_map<ObjectId, Relation> relations_by_id_;
  absl::flat_hash_map<ObjectId, const Table*> tables_by_constraint_id_;
};

}  // namespace tallydb::sql
