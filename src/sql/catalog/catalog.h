#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "base/status.h"
#include "sql/catalog/partition_set.h"
#include "sql/catalog/publication.h"
#include "sql/catalog/routine.h"
#include "sql/catalog/schema_objects.h"

namespace tallydb::sql {

inline constexpr std::string_view kPublicSchemaName = "public";

constexpr bool IsSystemSchema(ObjectId id) {
  return id == kCatalogSchemaOid || id == kInformationSchemaOid;
}

// Each is one row of kCatalogKeyspace. The indexes of the alternatives are stored.
using CatalogObject =
    std::variant<DatabaseDefinition, Table, Sequence, Role, Schema, UserType, Routine, Extension,
                 DefaultPrivileges, EventTrigger, Publication>;

ObjectId GetObjectId(const CatalogObject& object);
const std::string& GetObjectName(const CatalogObject& object);
// Returns kNoObjectId for an object that is not in a schema.
ObjectId GetObjectSchemaId(const CatalogObject& object);
// Returns nullptr for an object without an owner.
const AccessControl* FindObjectAccess(const CatalogObject& object);
// Returns, for example, "view".
std::string_view GetObjectKindName(const CatalogObject& object);

struct SystemTable;  // sql/names/system_tables.h

// Tables, indexes and sequences share the names of their schema. An index sets `table` and `index`.
struct Relation {
  const Table* table = nullptr;
  const Index* index = nullptr;
  const Sequence* sequence = nullptr;
  const SystemTable* system_table = nullptr;  // Set only by name resolution.

  bool Exists() const { return table != nullptr || sequence != nullptr || system_table != nullptr; }
  // True for every TableKind.
  bool IsTable() const { return table != nullptr && index == nullptr; }

  // These require a table, index or sequence.
  ObjectId GetId() const { return index ? index->id : table ? table->id : sequence->id; }
  const std::string& GetName() const {
    return index ? index->name : table ? table->name : sequence->name;
  }
  ObjectId GetSchemaId() const { return table ? table->schema_id : sequence->schema_id; }
  const AccessControl& GetAccess() const { return table ? table->access : sequence->access; }
};

// Restricts unqualified names while the session has implicitly taken the role of a table's owner;
// see CheckObjectIsTrusted. Without untrusted_role_ids, there is no restriction.
struct NameTrust {
  std::vector<ObjectId> untrusted_role_ids;  // The callers, which control the search path.
  std::vector<ObjectId> trusted_role_ids;    // The current role, and the running routine's owner.
  bool is_path_fixed = false;  // A routine's SET clause has replaced the callers' path.
  // An automatic rebuild must call the replaced function, so its owner counts as a third role.
  bool is_index_rebuild = false;
  // Set in the functions of a bound index. Names then select only the objects whose owner has the
  // privileges of one of these roles, and a temporary object only if they are qualified.
  std::vector<ObjectId> visible_owner_ids;
  bool has_original_owner = false;  // That index has an IndexBinding::original_owner_id.

  auto operator<=>(const NameTrust&) const = default;
};

// Everything besides the objects that name resolution depends on.
struct SearchPath {
  // The schemas of the setting that exist and that the role can use. pg_catalog is searched first
  // unless it is listed.
  std::vector<ObjectId> schema_ids = {kPublicSchemaOid};
  std::vector<ObjectId> denied_schema_ids;  // Those on which the role lacks USAGE.
  bool accepts_object_ids = false;          // Only for stored definitions; see bound_text.h.

  // That of the session, if it exists. It is searched first, but not for routines, unless it is
  // listed.
  ObjectId temporary_schema_id = kNoObjectId;
  bool creates_temporary_objects = false;  // The setting starts with pg_temp.
  // Another primary has dropped the schema. Its names must not resolve to permanent relations.
  bool has_lost_temporary_schema = false;

  // The role whose policies a plan applies. Set only if a table has row-level security.
  ObjectId policy_role_id = kNoObjectId;
  bool refuses_policies = false;  // row_security is off.

  NameTrust name_trust;
  // The existing schemas of the setting for any role, with kNoObjectId for "$user".
  std::vector<ObjectId> listed_schema_ids = {kPublicSchemaOid};
  ObjectId user_schema_id = kNoObjectId;  // The one that "$user" names, if it exists.

  auto operator<=>(const SearchPath&) const = default;
};

enum class MembershipKind : uint8_t { kInherited, kAny };

struct ReferencingKey {
  const Table* child_table = nullptr;
  const ForeignKey* foreign_key = nullptr;
};

// One version of the objects, with the search path in which names resolve. It is immutable once it
// is shared, and thread-safe from then on: DDL modifies a copy, which shares the unchanged objects.
// Returned pointers live as long as the catalog that is not modified.
class Catalog {
 public:
  template <typename Object>
  using ObjectMap = absl::btree_map<ObjectId, std::shared_ptr<const Object>>;

  // The Find methods return nullptr if there is no such object.
  const CatalogObject* FindObject(ObjectId id) const;
  Relation FindRelation(ObjectId schema_id, std::string_view name) const;
  Relation FindRelation(ObjectId id) const;
  const Table* FindTable(ObjectId id) const;  // Of any TableKind.
  const Table* FindConstraintTable(ObjectId constraint_id) const;
  const Role* FindRole(std::string_view name) const;
  const Role* FindRole(ObjectId id) const { return std::get_if<Role>(FindObject(id)); }
  const Schema* FindSchema(std::string_view name) const;
  const Schema* FindSchema(ObjectId id) const { return std::get_if<Schema>(FindObject(id)); }
  bool IsTemporarySchema(ObjectId id) const {
    return FindSchema(id) != nullptr && FindSchema(id)->IsTemporary();
  }
  const UserType* FindUserType(ObjectId schema_id, std::string_view name) const;
  const UserType* FindUserType(ObjectId id) const { return std::get_if<UserType>(FindObject(id)); }
  const Routine* FindRoutine(ObjectId id) const { return std::get_if<Routine>(FindObject(id)); }
  // Returns the overloads of a name, in the order of their identifiers.
  std::vector<const Routine*> FindRoutines(ObjectId schema_id, std::string_view name) const;
  const DefaultPrivileges* FindDefaultPrivileges(ObjectId role_id, ObjectId schema_id,
                                                 std::string_view code) const;
  // Finds built-in types too.
  std::optional<Type> FindType(Oid oid) const;

  Result<const Role*> ResolveRole(std::string_view name) const;

  const ObjectMap<CatalogObject>& GetObjects() const { return contents_->objects; }
  const ObjectMap<Table>& GetTables() const { return contents_->stored_tables; }
  const ObjectMap<Table>& GetTablesOfAllKinds() const { return contents_->tables; }
  const ObjectMap<Sequence>& GetSequences() const { return contents_->sequences; }
  const ObjectMap<Role>& GetRoles() const { return contents_->roles; }
  const ObjectMap<Schema>& GetSchemas() const { return contents_->schemas; }
  const ObjectMap<UserType>& GetUserTypes() const { return contents_->user_types; }
  const ObjectMap<Routine>& GetRoutines() const { return contents_->routines; }
  const PartitionSet& GetPartitions(ObjectId table_id) const;

  const ObjectMap<Extension>& GetExtensions() const { return contents_->extensions; }
  const ObjectMap<DefaultPrivileges>& GetDefaultPrivileges() const {
    return contents_->default_privileges;
  }
  const ObjectMap<EventTrigger>& GetEventTriggers() const { return contents_->event_triggers; }
  const ObjectMap<Publication>& GetPublications() const { return contents_->publications; }
  bool HasRowSecurity() const { return contents_->secured_table_count > 0; }
  // True if the text of a routine contains pg_export_snapshot.
  bool HasExportingRoutine() const { return contents_->exporting_routine_count > 0; }
  const DatabaseDefinition& GetDatabase() const { return contents_->database; }

  bool HasSameObjects(const Catalog& other) const { return contents_ == other.contents_; }
  const SearchPath& GetSearchPath() const { return search_path_; }
  // Returns these objects with `path`. Equal paths give the same pointer while it is in use.
  std::shared_ptr<const Catalog> ShareWithSearchPath(const SearchPath& path) const;
  // Returns these objects with the path of stored expressions, which no session setting changes.
  Catalog CopyForStoredDefinitions() const;

  // Returns the foreign keys whose parent is `table_id`. Linear in the number of tables.
  // For a partition, returns the keys that reference its partitioned table.
  std::vector<ReferencingKey> ListReferencingKeys(ObjectId table_id) const;

  // Both members are null if there is no such foreign key.
  ReferencingKey FindForeignKey(ObjectId constraint_id) const;

  bool IsSuperuser(ObjectId role_id) const;
  // True for the role itself and for the roles granted to it, directly or indirectly.
  bool InheritsRole(ObjectId role_id, ObjectId other_role_id) const;
  // Like InheritsRole, but a superuser has the privileges of every role.
  bool HasPrivilegesOfRole(ObjectId role_id, ObjectId other_role_id) const;
  // Like InheritsRole, but also follows the memberships that give no privileges.
  bool IsMemberOfRole(ObjectId role_id, ObjectId other_role_id) const;
  // Returns the role through which `role_id` has the ADMIN OPTION on the other, or kNoObjectId.
  ObjectId FindAdministrator(ObjectId role_id, ObjectId other_role_id, MembershipKind kind) const;
  bool CanCreateRoles(ObjectId role_id) const;
  bool CanUseSchema(ObjectId role_id, const Schema& schema) const;
  bool AppliesPolicies(ObjectId role_id, const Table& table) const;
  bool IsPolicyApplicable(ObjectId role_id, const Policy& policy, PolicyCommand command) const;
  PrivilegeSet GetPrivileges(ObjectId role_id, const AccessControl& access) const;
  // Omits the privileges on the whole table.
  PrivilegeSet GetColumnPrivileges(ObjectId role_id, const Column& column) const {
    return GetPrivileges(role_id, {.grants = column.grants});
  }

  // Adds the object, or replaces the one with the same id. Gives its types, and the objects that
  // use the type that it defines, the current descriptors.
  void Put(CatalogObject object);
  void Remove(ObjectId id);
  // Returns the objects that Put and Remove have replaced, which the catalog has kept alive so far.
  std::vector<std::shared_ptr<const void>> TakeReplacedObjects() {
    return std::exchange(replaced_objects_, {});
  }

 private:
  // A schema and a view into the name of an object.
  using NameKey = std::pair<ObjectId, std::string_view>;

  // The results of ShareWithSearchPath. A copy starts empty.
  struct SharedCatalogs {
    SharedCatalogs() = default;
    SharedCatalogs(const SharedCatalogs& /*other*/) {}

    std::mutex mutex;
    std::map<SearchPath, std::weak_ptr<const Catalog>> by_path;
  };

  struct Contents {
    ObjectMap<CatalogObject> objects;
    ObjectMap<Table> tables;
    ObjectMap<Table> stored_tables;
    ObjectMap<Sequence> sequences;
    ObjectMap<Role> roles;
    ObjectMap<Schema> schemas;
    ObjectMap<UserType> user_types;
    ObjectMap<Routine> routines;
    ObjectMap<Extension> extensions;
    ObjectMap<DefaultPrivileges> default_privileges;
    ObjectMap<EventTrigger> event_triggers;
    ObjectMap<Publication> publications;
    size_t secured_table_count = 0;
    size_t exporting_routine_count = 0;
    DatabaseDefinition database;
    absl::flat_hash_map<NameKey, Relation> relations_by_name;
    absl::flat_hash_map<ObjectId, Relation> relations_by_id;
    absl::flat_hash_map<ObjectId, const Table*> tables_by_constraint_id;

    absl::flat_hash_map<ObjectId, PartitionSet> partitions_by_parent_id;
    absl::flat_hash_map<std::string_view, const Schema*> schemas_by_name;
    absl::flat_hash_map<NameKey, const UserType*> user_types_by_name;
    absl::btree_map<std::pair<NameKey, ObjectId>, const Routine*> routines_by_name;
    // An object that defines a type, and one that uses it.
    absl::btree_set<std::pair<ObjectId, ObjectId>> type_uses;
    SharedCatalogs shared_catalogs;

    void AddToIndexes(const std::shared_ptr<const DatabaseDefinition>& definition);
    void AddToIndexes(const std::shared_ptr<const Table>& table);
    void AddToIndexes(const std::shared_ptr<const Sequence>& sequence);
    void AddToIndexes(const std::shared_ptr<const Role>& role);
    void AddToIndexes(const std::shared_ptr<const Schema>& schema);
    void AddToIndexes(const std::shared_ptr<const UserType>& type);
    void AddToIndexes(const std::shared_ptr<const Routine>& routine);
    void RemoveFromIndexes(const DatabaseDefinition& definition);
    void RemoveFromIndexes(const Table& table);
    void RemoveFromIndexes(const Sequence& sequence);
    void RemoveFromIndexes(const Role& role);
    void RemoveFromIndexes(const Schema& schema);
    void RemoveFromIndexes(const UserType& type);
    void RemoveFromIndexes(const Routine& routine);
    void AddToIndexes(const std::shared_ptr<const Extension>& extension) {
      extensions[extension->id] = extension;
    }
    void RemoveFromIndexes(const Extension& extension) { extensions.erase(extension.id); }
    void AddToIndexes(const std::shared_ptr<const EventTrigger>& trigger) {
      event_triggers[trigger->id] = trigger;
    }
    void RemoveFromIndexes(const EventTrigger& trigger) { event_triggers.erase(trigger.id); }
    void AddToIndexes(const std::shared_ptr<const Publication>& publication) {
      publications[publication->id] = publication;
    }
    void RemoveFromIndexes(const Publication& publication) { publications.erase(publication.id); }
    void AddToIndexes(const std::shared_ptr<const DefaultPrivileges>& defaults) {
      default_privileges[defaults->id] = defaults;
    }
    void RemoveFromIndexes(const DefaultPrivileges& defaults) {
      default_privileges.erase(defaults.id);
    }
  };

  void BindTypes(CatalogObject& object);
  void PutBuiltinSchemas();
  void PutPredefinedRoles();
  // Returns the objects whose types contain a descriptor that depends on object `id`.
  std::vector<ObjectId> ListObjectsToRebind(ObjectId id);

  std::shared_ptr<Contents> contents_ = std::make_shared<Contents>();  // Copied on write.
  SearchPath search_path_;
  std::vector<std::shared_ptr<const void>> replaced_objects_;
};

}  // namespace tallydb::sql
