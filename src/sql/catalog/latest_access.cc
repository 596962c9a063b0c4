#include "sql/catalog/latest_access.h"

#include <algorithm>
#include <optional>
#include <tuple>

namespace tallydb::sql {
namespace {

// Returns nullopt if `original` already has the owner and grants of `latest`.
template <typename Object>
std::optional<Object> CopyWithLatestGrants(const Object& original, const Object& latest) {
  std::optional<Object> copy;
  [[maybe_unused]] const auto get_copy = [&]() -> Object& {
    return copy ? *copy : copy.emplace(original);
  };
  if constexpr (requires { original.access; }) {
    if (original.access != latest.access) get_copy().access = latest.access;
  }
  if constexpr (std::is_same_v<Object, DatabaseDefinition>) {
    if (original.schema_access != latest.schema_access)
      get_copy().schema_access = latest.schema_access;
  }
  if constexpr (std::is_same_v<Object, Table>) {
    for (size_t index = 0; index < std::min(original.columns.size(), latest.columns.size());
         ++index) {
      const Column& column = latest.columns[index];
      if (!column.is_dropped && column.grants != original.columns[index].grants)
        get_copy().columns[index].grants = column.grants;
    }
  }
  return copy;
}

}  // namespace

std::shared_ptr<const Catalog> ApplyLatestAccess(std::shared_ptr<const Catalog> snapshot,
                                                 const Catalog& latest) {
  std::vector<CatalogObject> replacements;
  for (const auto& [id, role] : latest.GetRoles()) {
    const Role* old_role = snapshot->FindRole(id);
    if (old_role == nullptr || old_role->is_superuser != role->is_superuser ||
        old_role->granted_role_ids != role->granted_role_ids)
      replacements.emplace_back(*role);
  }
  for (const auto& [id, role] : snapshot->GetRoles()) {
    if (latest.FindRole(id) == nullptr)
      replacements.emplace_back(Role{.id = id, .name = role->name});
  }
  for (const auto& [id, object] : snapshot->GetObjects()) {
    const CatalogObject* latest_object = latest.FindObject(id);
    std::visit(
        [&]<typename Object>(const Object& fields) {
          const Object* latest_fields = std::get_if<Object>(latest_object);
          if (latest_fields == nullptr) return;
          if (auto copy = CopyWithLatestGrants(fields, *latest_fields))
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

Status CheckPoliciesAreUnchanged(const Table& table, ObjectId role_id, const Catalog& latest) {
  const Table* latest_table = latest.FindTable(table.id);
  if (latest_table == nullptr || !latest.AppliesPolicies(role_id, *latest_table)) return {};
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
