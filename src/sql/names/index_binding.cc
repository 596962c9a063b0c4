#include "sql/names/index_binding.h"

#include <algorithm>

#include "sql/catalog/search_path.h"
#include "sql/functions/registry.h"
#include "sql/names/definition_digest.h"
#include "sql/names/routine_names.h"

namespace tallydb::sql {
namespace {

bool AcceptsArgumentCount(const Routine& routine, int argument_count) {
  if (routine.IsProcedure()) return true;  // CALL also lists the output parameters.
  int input_count = 0;
  int required_count = 0;
  bool is_variadic = false;
  for (const RoutineParameter& parameter : routine.parameters) {
    if (!parameter.IsInput()) continue;
    ++input_count;
    if (parameter.default_expression.empty()) ++required_count;
    is_variadic |= parameter.mode == ParameterMode::kVariadic;
  }
  return argument_count >= required_count && (is_variadic || argument_count <= input_count);
}

std::vector<ObjectId> ListCallableOverloads(const Catalog& catalog, const QualifiedName& name,
                                            int argument_count) {
  Result<std::vector<const Routine*>> routines = ListRoutines(catalog, name);
  if (!routines.IsOk()) return {};
  // Within a schema, the order must not depend on the order of creation.
  const std::vector<ObjectId>& path = catalog.GetSearchPath().schema_ids;
  std::ranges::sort(*routines, {}, [&](const Routine* routine) {
    return std::pair(std::ranges::find(path, routine->schema_id), routine->ListInputTypeOids());
  });
  const auto get_signature = [](const RoutineParameter& parameter) {
    return std::tuple(std::string_view(parameter.name), parameter.mode, parameter.type.GetOid());
  };
  std::vector<ObjectId> ids;
  for (const Routine* routine : *routines) {
    const auto hides_routine = [&](ObjectId id) {
      return std::ranges::equal(catalog.FindRoutine(id)->parameters, routine->parameters, {},
                                get_signature, get_signature);
    };
    if (AcceptsArgumentCount(*routine, argument_count) && std::ranges::none_of(ids, hides_routine))
      ids.push_back(routine->id);
  }
  return ids;
}

NameResolution ResolveTypeReference(const Catalog& catalog, const QualifiedName& name) {
  const Result<Type> type = ResolveType(catalog, name);
  if (!type.IsOk()) return {};
  const ObjectId id = type->descriptor ? GetTypeObjectId(type->descriptor->oid) : kNoObjectId;
  if (catalog.FindUserType(id) == nullptr && catalog.FindTable(id) == nullptr)
    return {.is_builtin = true};
  return {{id}};
}

NameResolution ResolveInSearchPath(const Catalog& catalog, const NameReference& reference) {
  const QualifiedName name{reference.schema_name, reference.name};
  if (reference.kind == ReferenceKind::kType) return ResolveTypeReference(catalog, name);
  if (reference.kind == ReferenceKind::kRelation) {
    const Result<Relation> relation = LookUpRelation(catalog, name);
    if (!relation.IsOk() || !relation->Exists() || relation->index != nullptr) return {};
    if (relation->system_table != nullptr) return {.is_builtin = true};
    return {{relation->GetId()}};
  }
  NameResolution resolution{ListCallableOverloads(catalog, name, reference.argument_count),
                            (name.schema.empty() || name.schema == "pg_catalog") &&
                                !GetFunctionRegistry().FindOverloads(name.name).empty()};
  if (reference.argument_count != 1) return resolution;
  const NameResolution cast = ResolveTypeReference(catalog, name);
  resolution.is_builtin |= cast.is_builtin;
  for (const ObjectId id : cast.object_ids) {
    if (catalog.FindUserType(id) != nullptr) resolution.object_ids.push_back(id);
  }
  return resolution;
}

bool CanDefineResult(const CatalogObject& object) {
  if (const Routine* routine = std::get_if<Routine>(&object))
    return !routine->IsTriggerFunction() && !routine->IsEventTriggerFunction();
  if (const Table* table = std::get_if<Table>(&object)) return !table->IsStored();
  return std::holds_alternative<UserType>(object);
}

// Adds everything that a computed name can select. The functions of the index run as `role_id`.
void AddDynamicTargets(const Catalog& catalog, const IndexBinding& binding, ObjectId role_id,
                       DefinitionDigest& digest) {
  const std::vector<ObjectId> schema_ids = *ListSearchedSchemas(catalog, {});
  for (const ObjectId id : schema_ids) {
    if (!catalog.IsTemporarySchema(id)) digest.AddText(GetSchemaName(catalog, id));
  }
  // A qualified name in a query also selects an object that the binding hides from the writers.
  const auto is_qualified_target = [&](ObjectId id, ObjectId schema_id) {
    const Schema* schema = catalog.FindSchema(schema_id);
    return !catalog.IsTemporarySchema(schema_id) &&
           (IsOwnedByAnyRole(catalog, id, binding.owner_ids) ||
            (schema != nullptr && IsObjectVisible(catalog, {}, id) &&
             catalog.CanUseSchema(role_id, *schema)));
  };
  for (const auto& [id, object] : catalog.GetObjects()) {
    if (!CanDefineResult(*object)) continue;
    const ObjectId schema_id = GetObjectSchemaId(*object);
    const bool is_target = std::ranges::count(schema_ids, schema_id) != 0
                               ? IsObjectVisible(catalog, {}, id)
                               : is_qualified_target(id, schema_id);
    if (!is_target) continue;
    digest.AddText(GetSchemaName(catalog, schema_id));
    digest.AddText(GetObjectName(*object));
    digest.AddObject(id);
  }
}

uint64_t ComputeNameDigest(const Catalog& catalog, const Table& table, const IndexBinding& binding,
                           const BoundName& name, const NameResolution& resolution) {
  const NameReference& reference = name.reference;
  const ObjectId role_id =
      reference.definer_id != kNoObjectId ? reference.definer_id : table.access.owner_id;
  DefinitionDigest digest(catalog, role_id, binding.catches_errors);
  if (reference.kind == ReferenceKind::kDynamicSql)
    AddDynamicTargets(*ApplyRoutineSettings(catalog, reference), binding, role_id, digest);
  const std::vector<ObjectId>& path = catalog.GetSearchPath().schema_ids;
  const auto builtin_schema = std::ranges::find(path, kCatalogSchemaOid);
  for (const ObjectId id : resolution.object_ids) {
    if (!reference.column_name.empty()) {
      digest.AddColumnType(id, reference.column_name);
      continue;
    }
    digest.AddObject(id, name.member_count);
    // The digest of the routine that has a SET clause covers the order of that path.
    if (resolution.is_builtin && !reference.search_path && builtin_schema != path.end() &&
        std::ranges::find(path, GetObjectSchemaId(*catalog.FindObject(id))) < builtin_schema)
      digest.AddText("precedes pg_catalog");
  }
  return digest.GetValue();
}

}  // namespace

Status CheckPartitionOwner(const Catalog& catalog, const Table& table, const Index& index) {
  const Table* parent =
      table.IsPartition() ? catalog.FindTable(table.partition_bound.parent_id) : nullptr;
  if (parent == nullptr ||
      catalog.HasPrivilegesOfRole(parent->access.owner_id, table.access.owner_id))
    return {};
  return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                   "partition \"{}\" must have the owner of table \"{}\", because index \"{}\" can "
                   "call a user-defined function",
                   table.name, parent->name, index.name)
      .WithDetail("The function would run with privileges that the owner of that table lacks.")
      .WithHint(
          "Run ALTER TABLE ... OWNER TO on the partition. To change the owner of both, start with "
          "the partitioned table.");
}

std::shared_ptr<const Catalog> ApplyBinding(const Catalog& catalog, const Table& table,
                                            const IndexBinding& binding) {
  SearchPath path = ResolveSearchPath(catalog, binding.search_path, table.access.owner_id,
                                      catalog.GetSearchPath().temporary_schema_id);
  path.name_trust.visible_owner_ids = binding.owner_ids;
  return catalog.ShareWithSearchPath(path);
}

std::shared_ptr<const Catalog> ApplyRoutineSettings(const Catalog& catalog,
                                                    const NameReference& reference) {
  const SearchPath& outer_path = catalog.GetSearchPath();
  SearchPath path = outer_path;
  if (reference.definer_id != kNoObjectId) {
    path = ResolveSearchPath(catalog, reference.search_path.value_or(""), reference.definer_id,
                             outer_path.temporary_schema_id);
    path.name_trust.visible_owner_ids = outer_path.name_trust.visible_owner_ids;
    if (reference.search_path) return catalog.ShareWithSearchPath(path);
    path.listed_schema_ids = outer_path.listed_schema_ids;
  } else if (reference.search_path) {
    path.listed_schema_ids = ResolveSearchPath(catalog, *reference.search_path, kBootstrapRoleId,
                                               outer_path.temporary_schema_id)
                                 .listed_schema_ids;
  }
  if (reference.definer_id != kNoObjectId || reference.search_path) SelectUsableSchemas(path);
  return catalog.ShareWithSearchPath(path);
}

NameResolution ResolveReference(const Catalog& catalog, const NameReference& reference) {
  if (reference.kind == ReferenceKind::kDynamicSql) return {.is_builtin = true};
  if (reference.kind == ReferenceKind::kObject) {
    if (catalog.FindObject(reference.object_id) == nullptr) return {};
    return {{reference.object_id}};
  }
  if (!reference.search_path && reference.definer_id == kNoObjectId)
    return ResolveInSearchPath(catalog, reference);
  return ResolveInSearchPath(*ApplyRoutineSettings(catalog, reference), reference);
}

BoundName RebindName(const Catalog& catalog, const Table& table, const IndexBinding& binding,
                     BoundName name) {
  NameResolution resolution = ResolveReference(catalog, name.reference);
  name.digest = ComputeNameDigest(catalog, table, binding, name, resolution);
  name.object_ids = std::move(resolution.object_ids);
  return name;
}

const BoundName* FindChangedName(const Catalog& catalog, const Table& table,
                                 const IndexBinding& binding) {
  for (const BoundName& name : binding.names) {
    const NameResolution resolution = ResolveReference(catalog, name.reference);
    if (resolution.IsUndefined() && !binding.catches_errors) continue;
    if (ComputeNameDigest(catalog, table, binding, name, resolution) != name.digest) return &name;
  }
  return nullptr;
}

bool MatchesBinding(const Catalog& catalog, const Table& table, const Index& index) {
  if (!index.binding) return true;
  if (!table.IsPartitioned()) {
    return !index.binding->has_stale_entries &&
           FindChangedName(catalog, table, *index.binding) == nullptr;
  }
  // Most partitions have equal bindings and owners, which give equal results.
  const Index* matching_index = nullptr;
  ObjectId matching_owner_id = kNoObjectId;
  for (const Table* partition : catalog.GetPartitions(table.id).ListAll()) {
    const Index* inherited = partition->FindInheritedIndex(index.id);
    if (inherited == nullptr ||
        (matching_index != nullptr && partition->access.owner_id == matching_owner_id &&
         inherited->binding == matching_index->binding))
      continue;
    if (!MatchesBinding(catalog, *partition, *inherited)) return false;
    matching_index = partition->IsPartitioned() ? nullptr : inherited;
    matching_owner_id = partition->access.owner_id;
  }
  return true;
}

Status CheckBindingAllowsWrite(const Catalog& catalog, const Table& table, const Index& index) {
  if (index.binding->has_stale_entries) {
    if (!index.is_unique) return {};  // Nothing reads its entries.
    return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                     "unique index \"{}\" has other entries than its functions return", index.name)
        .WithHint("Run REINDEX on the index. If that finds duplicates, drop it and remove them.");
  }
  const BoundName* name = FindChangedName(catalog, table, *index.binding);
  if (name == nullptr) return {};
  return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                   "index \"{}\" was built with another definition of {}", index.name,
                   DescribeReference(name->reference))
      .WithHint("Run REINDEX on the index.");
}

Status CheckIndexMayReadRole(const Table& table, const Index& index) {
  const ObjectId original_owner_id = index.binding->original_owner_id;
  if (original_owner_id == kNoObjectId || original_owner_id == table.access.owner_id) return {};
  return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                   "the functions of index \"{}\" examine the current role, and were indexed for "
                   "another owner of table \"{}\"",
                   index.name, table.name)
      .WithDetail("They can return other keys as the new owner.")
      .WithHint("Keep the former owner, or drop the index and create it again.");
}

Status MakeProvisionalBindingError(const Index& index) {
  return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                   "the functions of index \"{}\" have other results with this session's "
                   "search_path than with \"{}\", which the upgrade is verifying",
                   index.name, index.binding->search_path)
      .WithHint("Retry when \"tallydb upgrade finalize\" has ended.");
}

std::string DescribeReference(const NameReference& reference) {
  if (reference.kind == ReferenceKind::kDynamicSql) return "an object that its dynamic SQL can use";
  static constexpr std::string_view kKindNames[] = {"object", "function", "type", "relation"};
  return fmt::format("{} \"{}\"", kKindNames[static_cast<size_t>(reference.kind)],
                     QualifiedName{reference.schema_name, reference.name}.Format());
}

}  // namespace tallydb::sql
