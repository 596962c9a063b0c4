#include "sql/catalog/latest_access.h"

#include <algorithm>
#include <optional>
#include <tuple>

#include "sql/catalog/catalog_codec.h"

namespace tallydb::sql {
namespace {

// Returns no grants unless `last_table` certainly has the column at `column_index` of `table`.
std::map<ObjectId, PrivilegeSet> GetLastColumnGrants(const Table& table, const Table& last_table,
                                                     size_t column_index,
                                                     const DroppedObjects& dropped_objects) {
  if (HasRenumberedColumns(table, last_table)) {
    if (table.columns[column_index].is_dropped) return {};
    const int last_index = last_table.row_layout.GetColumnIndex(
        table.row_layout.GetPosition(static_cast<int>(column_index)));
    // The record of a drop can have the index from before or after the renumbering.
    if (last_index < 0 || last_index >= std::ssize(last_table.columns) ||
        last_table.columns[last_index].is_dropped)
      return {};
    return last_table.columns[last_index].grants;
  }
  if (column_index >= last_table.columns.size()) return {};
  const Column* column = &last_table.columns[column_index];
  if (column->is_dropped) {
    const auto record =
        dropped_objects.find({last_table.id, static_cast<uint16_t>(column_index + 1)});
    if (record == dropped_objects.end()) return {};
    column = &std::get<Table>(*record->second).columns.front();
  }
  if (table.keyspace != last_table.keyspace && column->name != table.columns[column_index].name)
    return {};
  return column->grants;
}

// Returns nullopt if `original` already has its owner and grants of `latest`.
template <typename Object>
std::optional<Object> CopyWithLatestGrants(const Object& original, const LatestAccess& latest) {
  [[maybe_unused]] const Object* last = std::get_if<Object>(latest.FindLastDefinition(original.id));
  std::optional<Object> copy;
  [[maybe_unused]] const auto get_copy = [&]() -> Object& {
    return copy ? *copy : copy.emplace(original);
  };
  if constexpr (requires { original.access; }) {
    if (last == nullptr) {
      // CheckTableAccessIsUnchanged refuses such a table, with an error that clients retry.
      if (std::is_same_v<Object, Table>) return copy;
      get_copy().access.grants.clear();
    } else if (original.access != last->access) {
      get_copy().access = last->access;
    }
  }
  if constexpr (std::is_same_v<Object, DatabaseDefinition>) {
    if (last != nullptr && original.schema_access != last->schema_access)
      get_copy().schema_access = last->schema_access;
  }
  if constexpr (std::is_same_v<Object, Table>) {
    for (size_t index = 0; index < original.columns.size(); ++index) {
      auto grants = GetLastColumnGrants(original, *last, index, latest.dropped_objects);
      if (grants != original.columns[index].grants)
        get_copy().columns[index].grants = std::move(grants);
    }
  }
  return copy;
}

template <typename Object>
std::string EncodeWithoutAccess(Object object) {
  object.access = {};
  if constexpr (std::is_same_v<Object, Table>) {
    for (Column& column : object.columns) column.grants.clear();
  }
  return EncodeCatalogObject(CatalogObject(std::move(object)));
}

// Returns whether `latest` lacks an Object of `snapshot`, or differs in more than owner and grants.
template <typename Object>
bool HasChangedDefinition(const Catalog& snapshot, const Catalog& latest) {
  return std::ranges::any_of(snapshot.GetObjects(), [&](const auto& entry) {
    const Object* old_object = std::get_if<Object>(entry.second.get());
    const Object* new_object = std::get_if<Object>(latest.FindObject(entry.first));
    return old_object != nullptr && old_object != new_object &&
           (new_object == nullptr ||
            EncodeWithoutAccess(*old_object) != EncodeWithoutAccess(*new_object));
  });
}

// Returns the values that decide what `role_id` can read through `old_object`, an object of
// a snapshot, with the roles and grants of `access`, which must have its last definition.
template <typename Object>
std::vector<uint32_t> ListAccessInputs(const LatestAccess& access, const Object& old_object,
                                       ObjectId role_id) {
  const Catalog& catalog = *access.catalog;
  const Object* new_object = &std::get<Object>(*access.FindLastDefinition(old_object.id));
  const std::optional<Object> copy = CopyWithLatestGrants(old_object, access);
  const Object& object = copy ? *copy : old_object;
  const PrivilegeSet privileges =
      catalog.GetPrivileges(role_id, object.access) & (kPrivilegeSelect | kPrivilegeExecute);
  std::vector<uint32_t> inputs = {privileges, catalog.IsSuperuser(role_id)};
  if (const Schema* schema = std::get_if<Schema>(access.FindLastDefinition(object.schema_id)))
    inputs.push_back(catalog.CanUseSchema(role_id, *schema));
  if constexpr (std::is_same_v<Object, Routine>) {
    inputs.push_back(object.access.owner_id);
    inputs.push_back(new_object->is_security_definer);
  } else {
    if (object.kind == TableKind::kView) inputs.push_back(object.access.owner_id);
    for (const std::string_view option : {"security_invoker=true", "security_barrier=true"})
      inputs.push_back(std::ranges::count(new_object->storage_parameters, option));
    if (catalog.AppliesPolicies(role_id, object)) {
      inputs.push_back(object.id);
      const auto is_member = [&](ObjectId id) {
        return id == kPublicRoleId || catalog.HasPrivilegesOfRole(role_id, id);
      };
      for (const Policy& policy : object.policies) {
        if (std::ranges::any_of(policy.role_ids, is_member)) inputs.push_back(policy.id);
      }
    }
    for (size_t index = 0; privileges == 0 && index < object.columns.size(); ++index) {
      if ((catalog.GetColumnPrivileges(role_id, object.columns[index]) & kPrivilegeSelect) != 0)
        inputs.push_back(index);
    }
  }
  return inputs;
}

template <typename Object>
Status CheckAccessIsUnchanged(const Catalog& snapshot, const LatestAccess& latest,
                              ObjectId object_id, std::span<const ObjectId> role_ids) {
  const Object* old_object = std::get_if<Object>(snapshot.FindObject(object_id));
  if (old_object == nullptr) return {};
  if (std::get_if<Object>(latest.FindLastDefinition(object_id)) == nullptr) {
    if (latest.catalog->IsSuperuser(role_ids.front())) return {};
    return MakeError(StatusCode::kSerializationFailure,
                     "could not serialize access due to a concurrent drop of \"{}\"",
                     old_object->name);
  }
  const auto has_changed_access = [&](ObjectId role_id) {
    return ListAccessInputs({&snapshot}, *old_object, role_id) !=
           ListAccessInputs(latest, *old_object, role_id);
  };
  // A function can reach any object, so every definition counts.
  if (std::ranges::none_of(role_ids, has_changed_access) ||
      !(HasChangedDefinition<Table>(snapshot, *latest.catalog) ||
        HasChangedDefinition<Routine>(snapshot, *latest.catalog)))
    return {};
  return MakeError(StatusCode::kSerializationFailure,
                   "could not serialize access due to a concurrent change of definitions and of "
                   "the privileges on \"{}\"",
                   old_object->name);
}

}  // namespace

const CatalogObject* LatestAccess::FindLastDefinition(ObjectId id) const {
  const auto record = dropped_objects.find({id});
  return record != dropped_objects.end() ? record->second.get() : catalog->FindObject(id);
}

Result<LatestAccess> LoadLatestAccess(const Catalog& snapshot, const Catalog& latest,
                                      const EngineSnapshot& engine_snapshot) {
  LatestAccess access{&latest};
  // The second pass finds the columns that were dropped before their tables.
  for (int pass = 0; pass < 2; ++pass) {
    DroppedObjects old_definitions;
    for (const auto& [id, object] : snapshot.GetObjects()) {
      const CatalogObject* last_definition = access.FindLastDefinition(id);
      if (last_definition != object.get() && !IsTemporaryObject(snapshot, *object))
        CollectDroppedObjects(object, last_definition, old_definitions);
    }
    std::set<DroppedObjectId> ids;
    for (const auto& [id, object] : old_definitions) {
      if (!access.dropped_objects.contains(id)) ids.insert(id);
    }
    if (ids.empty()) break;
    ASSIGN_OR_RETURN(DroppedObjects objects, ReadDroppedObjects(engine_snapshot, std::move(ids)));
    access.dropped_objects.merge(objects);
  }
  return access;
}

Status CheckTableAccessIsUnchanged(const Catalog& snapshot, const LatestAccess& latest,
                                   ObjectId table_id, std::span<const ObjectId> role_ids) {
  return CheckAccessIsUnchanged<Table>(snapshot, latest, table_id, role_ids);
}

Status CheckRoutineAccessIsUnchanged(const Catalog& snapshot, const LatestAccess& latest,
                                     ObjectId routine_id, std::span<const ObjectId> role_ids) {
  return CheckAccessIsUnchanged<Routine>(snapshot, latest, routine_id, role_ids);
}

std::shared_ptr<const Catalog> ApplyLatestAccess(std::shared_ptr<const Catalog> snapshot,
                                                 const LatestAccess& latest) {
  std::vector<CatalogObject> replacements;
  for (const auto& [id, role] : latest.catalog->GetRoles()) {
    const Role* old_role = snapshot->FindRole(id);
    if (old_role == nullptr || *old_role != *role) replacements.emplace_back(*role);
  }
  for (const auto& [id, role] : snapshot->GetRoles()) {
    if (latest.catalog->FindRole(id) == nullptr)
      replacements.emplace_back(Role{.id = id, .name = role->name});
  }
  for (const auto& [id, object] : snapshot->GetObjects()) {
    std::visit(
        [&](const auto& fields) {
          if (auto copy = CopyWithLatestGrants(fields, latest))
            replacements.emplace_back(*std::move(copy));
        },
        *object);
  }
  if (replacements.empty()) return snapshot;
  auto merged = std::make_shared<Catalog>(*snapshot);
  for (CatalogObject& object : replacements) merged->Put(std::move(object));
  merged->TakeReplacedObjects();
  return merged;
}

Status CheckPoliciesAreUnchanged(const Table& table, ObjectId role_id, const LatestAccess& latest) {
  const Table* latest_table = std::get_if<Table>(latest.FindLastDefinition(table.id));
  if (latest_table == nullptr || !latest.catalog->AppliesPolicies(role_id, *latest_table))
    return {};
  const auto get_fields = [](const Policy& policy) {
    return std::tie(policy.id, policy.role_ids, policy.using_condition.text);
  };
  if (table.has_row_security && table.forces_row_security == latest_table->forces_row_security &&
      std::ranges::equal(table.policies, latest_table->policies, {}, get_fields, get_fields))
    return {};
  return MakeError(StatusCode::kSerializationFailure,
                   "could not serialize access due to a concurrent change of the row security of "
                   "table \"{}\"",
                   table.name);
}

}  // namespace tallydb::sql
