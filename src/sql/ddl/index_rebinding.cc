#include "sql/ddl/index_rebinding.h"

#include <algorithm>
#include <set>

#include "base/fiber.h"
#include "engine/keyspace.h"
#include "sql/analyzer/write_rules.h"
#include "sql/catalog/search_path.h"
#include "sql/ddl/body_references.h"
#include "sql/ddl/index_binder.h"
#include "sql/ddl/index_privileges.h"
#include "sql/ddl/index_statements.h"
#include "sql/ddl/unbound_indexes.h"
#include "sql/executor/index_builds/index_builder.h"
#include "sql/functions/registry.h"
#include "sql/names/index_binding.h"
#include "sql/names/name_resolver.h"
#include "sql/types/cast.h"
#include "sql/types/text_format.h"

namespace tallydb::sql {
namespace {

std::vector<BoundName> RebindAllNames(const Catalog& catalog, const Table& table,
                                      const IndexBinding& binding) {
  const std::shared_ptr<const Catalog> bound_catalog = ApplyBinding(catalog, table, binding);
  std::vector<BoundName> names = binding.names;
  for (BoundName& name : names) name = RebindName(*bound_catalog, table, binding, name);
  return names;
}

// False for an index that another transaction has left outdated: any role can run DDL, and must not
// lock the tables of others with it.
bool IsAffectedByTransaction(const SchemaEditor& editor, const Table& table, const Index& index) {
  const TransactionCatalog& transaction = *editor.GetEnvironment().catalog;
  const auto& changed_objects = transaction.GetChanges().objects;
  if (changed_objects.contains(table.id)) return true;
  const Catalog& catalog = editor.GetCatalog();
  for (const BoundName& name : index.binding->names) {
    if (std::ranges::any_of(name.object_ids,
                            [&](ObjectId id) { return changed_objects.contains(id); }))
      return true;
  }
  const std::vector<BoundName> names = RebindAllNames(catalog, table, *index.binding);
  if (names != index.binding->names)
    return names != RebindAllNames(*transaction.GetCommitted(), table, *index.binding);
  // An undefined name can have received an object outside the search path.
  return std::ranges::any_of(names, [&](const BoundName& name) {
    return name.object_ids.empty() && std::ranges::any_of(changed_objects, [&](const auto& entry) {
             return entry.second && GetObjectName(*entry.second) == name.reference.name;
           });
  });
}

bool IsThirdRole(const SchemaEditor& editor, const Table& table) {
  return !editor.GetCatalog().HasPrivilegesOfRole(editor.GetRoleId(), table.access.owner_id);
}

bool OwnsSchemaOfObject(const SchemaEditor& editor, ObjectId id) {
  const Catalog& catalog = editor.GetCatalog();
  const Schema* schema = catalog.FindSchema(GetObjectSchemaId(*catalog.FindObject(id)));
  return schema == nullptr ||
         catalog.HasPrivilegesOfRole(editor.GetRoleId(), schema->access.owner_id);
}

// True if a function of `binding` can call `function_name` with a literal without a type at the
// 0-based `position`.
bool HasUntypedArgument(const Catalog& catalog, const IndexBinding& binding,
                        const std::string& function_name, int position) {
  for (const BoundName& name : binding.names) {
    for (const ObjectId id : name.object_ids) {
      const Routine* routine = catalog.FindRoutine(id);
      if (routine == nullptr) continue;
      const Result<BodyReferences> body = ListBodyReferences(
          *ApplyRoutineSettings(catalog, MakeBodyContext(*routine, name.reference)), *routine);
      if (!body.IsOk() || body->untyped_arguments.contains({function_name, position}) ||
          body->untyped_arguments.contains({function_name, BodyReferences::kAnyPosition}))
        return true;
    }
  }
  return false;
}

// False if `id` is a routine with a parameter that accepts no argument of a present overload of
// `name`, as for abs(date), and for which no call in `binding` has a literal without a type.
bool CanCompeteWithOverloads(const Catalog& catalog, const IndexBinding& binding,
                             const BoundName& name, ObjectId id) {
  const Routine* routine = catalog.FindRoutine(id);
  if (routine == nullptr || ResolveType(catalog, QualifiedName{{}, name.reference.name}).IsOk())
    return true;
  std::vector<TypeId> present_types;  // A named argument can have any position.
  for (const FunctionDefinition& overload :
       GetFunctionRegistry().FindOverloads(name.reference.name))
    std::ranges::copy(overload.function.argument_types, std::back_inserter(present_types));
  for (const ObjectId overload_id : name.object_ids) {
    const Routine* overload = catalog.FindRoutine(overload_id);
    if (overload == nullptr) return true;
    for (const RoutineParameter& parameter : overload->parameters)
      present_types.push_back(parameter.type.IsPolymorphic() ? TypeId::kUnknown
                                                             : parameter.type.type.id);
  }
  const auto is_scalar = [](TypeId type) {
    return type != TypeId::kUnknown && static_cast<int>(type) < kScalarTypeCount;
  };
  const auto accepts_present_argument = [&](const RoutineParameter& parameter) {
    const TypeId type = parameter.type.type.id;
    if (!parameter.IsInput() || !parameter.default_expression.empty() ||
        parameter.type.IsPolymorphic() || !is_scalar(type) || GetTypeCategory(type) == 'S')
      return true;
    for (uint8_t number = 1; number < kScalarTypeCount; ++number) {
      const auto accepts_argument = [&](TypeId target) {
        return !is_scalar(target) || CanCast(TypeId{number}, target, CastContext::kImplicit);
      };
      if (accepts_argument(type) && std::ranges::any_of(present_types, accepts_argument))
        return true;
    }
    return false;
  };
  for (int position = 0; const RoutineParameter& parameter : routine->parameters) {
    if (!accepts_present_argument(parameter) &&
        !HasUntypedArgument(catalog, binding, name.reference.name, position))
      return false;
    if (parameter.IsInput()) ++position;
  }
  return true;
}

// Returns the table of the index that `reference` selects, or null. ResolveReference has no id for
// it.
const Table* FindTableOfSelectedIndex(const Catalog& catalog, const NameReference& reference) {
  if (reference.kind != ReferenceKind::kRelation) return nullptr;
  const Result<Relation> relation = LookUpRelation(*ApplyRoutineSettings(catalog, reference),
                                                   {reference.schema_name, reference.name});
  return relation.IsOk() && relation->index != nullptr ? catalog.FindTable(relation->table->id)
                                                       : nullptr;
}

// Returns a name for which the transaction has added a candidate that the index cannot use, or
// null. Only a rebuild shows whether a call selects it, and a third role must not cause one.
const BoundName* FindNameWithNewHiddenObject(const SchemaEditor& editor, const Table& table,
                                             const Index& index) {
  const Catalog& catalog = editor.GetCatalog();
  const Catalog& committed = *editor.GetEnvironment().catalog->GetCommitted();
  const IndexBinding& binding = *index.binding;
  const bool is_third_role = IsThirdRole(editor, table);
  if (committed.FindRelation(index.id).index == nullptr || (is_third_role && table.IsTemporary()))
    return nullptr;
  const IndexBinding unrestricted{binding.search_path, {kPublicRoleId}};
  const auto new_catalog = ApplyBinding(catalog, table, unrestricted);
  for (const BoundName& name : binding.names) {
    const bool is_dynamic = name.reference.kind == ReferenceKind::kDynamicSql;
    // An index must not reserve arbitrary names against other roles.
    if (is_third_role && (is_dynamic || name.reference.kind == ReferenceKind::kObject)) continue;
    std::vector<ObjectId> hidden_ids = ResolveReference(*new_catalog, name.reference).object_ids;
    if (is_third_role && hidden_ids.empty()) {
      if (const Table* indexed_table = FindTableOfSelectedIndex(*new_catalog, name.reference))
        hidden_ids.push_back(indexed_table->id);
    }
    std::erase_if(hidden_ids, [&](ObjectId id) {
      return IsOwnedByAnyRole(catalog, id, binding.owner_ids) ||
             std::ranges::count(name.object_ids, id) != 0 ||
             (is_third_role && (OwnsSchemaOfObject(editor, id) ||
                                !CanCompeteWithOverloads(*new_catalog, binding, name, id)));
    });
    const uint64_t digest = is_dynamic ? RebindName(*new_catalog, table, binding, name).digest : 0;
    if (is_dynamic ? digest == name.digest : hidden_ids.empty()) continue;
    const auto old_catalog = ApplyBinding(committed, table, unrestricted);
    const BoundName old_name = RebindName(*old_catalog, table, binding, name);
    if (is_third_role && ResolveReference(*old_catalog, name.reference).IsUndefined()) continue;
    for (const ObjectId id : old_name.object_ids) std::erase(hidden_ids, id);
    if (is_dynamic ? digest != old_name.digest : !hidden_ids.empty()) return &name;
  }
  return nullptr;
}

struct Rebinding {
  IndexBinding binding;
  std::optional<NameReference> changed_reference;  // Set if the index needs new entries.
};

// Fails if a name has become undefined: an EXCEPTION clause would turn that error into keys.
Status CheckNamesRemainDefined(const Catalog& catalog, const Table& table, const Index& index,
                               const IndexBinding& new_binding) {
  if (!new_binding.catches_errors) return {};
  const std::shared_ptr<const Catalog> bound_catalog = ApplyBinding(catalog, table, new_binding);
  for (const BoundName& name : index.binding->names) {
    if (name.object_ids.empty() ||
        std::ranges::count(new_binding.names, name.reference, &BoundName::reference) == 0 ||
        !ResolveReference(*bound_catalog, name.reference).IsUndefined())
      continue;
    return MakeError(StatusCode::kDependentObjectsStillExist, "index \"{}\" depends on {}",
                     index.name, DescribeReference(name.reference))
        .WithDetail("A function of the index can catch the error that the missing object causes.")
        .WithHint("Create the object and grant access to it in the same transaction.");
  }
  return {};
}

// Fails if the transaction redirects a name to an object that the index cannot see. Queries would
// keep working, so nobody would expect the writes to fail.
Status CheckNamesRemainVisible(const SchemaEditor& editor, const Table& table, const Index& index,
                               const IndexBinding& new_binding) {
  const auto is_defined = [&](const Catalog& catalog, const IndexBinding& binding,
                              const BoundName& name) {
    return !ResolveReference(*ApplyBinding(catalog, table, binding), name.reference).IsUndefined();
  };
  const Catalog& catalog = editor.GetCatalog();
  for (const BoundName& name : new_binding.names) {
    if (!name.object_ids.empty() || is_defined(catalog, new_binding, name) ||
        !is_defined(catalog, {new_binding.search_path, {kPublicRoleId}}, name) ||
        !is_defined(*editor.GetEnvironment().catalog->GetCommitted(), *index.binding, name))
      continue;
    return MakeError(StatusCode::kDependentObjectsStillExist, "index \"{}\" depends on {}",
                     index.name, DescribeReference(name.reference))
        .WithDetail("The name would select an object of a role that the index does not trust.")
        .WithHint("Give that object to the owner of the table, or drop it.");
  }
  return {};
}

std::string RenameSchemaInPath(const std::string& search_path, std::string_view old_name,
                               std::string_view new_name) {
  auto names = SplitIdentifiers(search_path, ',').value_or(std::vector<std::string>());
  if (std::ranges::count(names, old_name) == 0 || std::ranges::count(names, new_name) != 0)
    return search_path;
  for (std::string& name : names)
    name = QuoteIdentifier(name == old_name ? new_name : std::string_view(name));
  return fmt::format("{}", fmt::join(names, ", "));
}

// Returns nothing if `index` needs no change.
Result<std::optional<Rebinding>> PlanRebinding(const SchemaEditor& editor, const Table& table,
                                               const Index& index) {
  if (!index.binding || table.IsPartitioned()) return std::nullopt;
  const BoundName* redirected_name = FindNameWithNewHiddenObject(editor, table, index);
  if (redirected_name != nullptr && IsThirdRole(editor, table)) {
    return MakeError(StatusCode::kDependentObjectsStillExist, "index \"{}\" depends on {}",
                     index.name, DescribeReference(redirected_name->reference))
        .WithDetail("The name could select the new object, whose owner the index does not trust.")
        .WithHint("Use another name or schema, or let the owner of the table create the object.");
  }
  if (redirected_name == nullptr && !IsAffectedByTransaction(editor, table, index))
    return std::nullopt;
  const Catalog& catalog = editor.GetCatalog();
  ASSIGN_OR_RETURN(IndexBinding new_binding, ComputeBinding(catalog, table, index, *index.binding));
  RETURN_IF_ERROR(CheckNamesRemainVisible(editor, table, index, new_binding));
  // A name that is undefined now keeps its digest, so an equal definition later needs no rebuild.
  IndexBinding retained = *index.binding;
  retained.search_path = new_binding.search_path;
  retained.owner_ids = new_binding.owner_ids;
  const std::shared_ptr<const Catalog> bound_catalog = ApplyBinding(catalog, table, retained);
  if (const BoundName* name = FindChangedName(*bound_catalog, table, retained)) {
    RETURN_IF_ERROR(CheckNamesRemainDefined(catalog, table, index, new_binding));
    return Rebinding{std::move(new_binding), name->reference};
  }
  if (redirected_name != nullptr)
    return Rebinding{std::move(new_binding), redirected_name->reference};
  for (BoundName& name : retained.names) {
    NameResolution resolution = ResolveReference(*bound_catalog, name.reference);
    if (!resolution.IsUndefined()) name.object_ids = std::move(resolution.object_ids);
  }
  if (retained == *index.binding) return std::nullopt;
  return Rebinding{std::move(retained)};
}

// True if the functions can run dynamic SQL, the query of a view, or a policy.
bool CanRunIndirectQuery(const Catalog& catalog, const IndexBinding& binding) {
  return std::ranges::any_of(binding.names, [&](const BoundName& name) {
    return name.reference.kind == ReferenceKind::kDynamicSql ||
           std::ranges::any_of(name.object_ids, [&](ObjectId id) {
             const Table* table = catalog.FindTable(id);
             return table != nullptr && (table->has_row_security || !table->IsStored());
           });
  });
}

// Lets OWNER TO fail, instead of the next write, if the functions usually read the current role.
Status EvaluateFirstRows(IndexBuilder& builder, const LatestState& state) {
  constexpr size_t kRowCount = 100;
  ASSIGN_OR_RETURN(const auto rows, builder.GetStatement().Scan(
                                        MakeKeyspaceRange(builder.GetTable().keyspace),
                                        ScanDirection::kForward, ReadScope::kLatest, &state));
  for (size_t i = 0; i < kRowCount; ++i) {
    ASSIGN_OR_RETURN(const bool has_row, rows->Advance());
    if (!has_row) break;
    RETURN_IF_ERROR(builder.ListEntries(rows->GetKey(), rows->GetValue()).GetStatus());
  }
  return {};
}

// Fails if the functions return other keys than the stored ones as the new owner of `table`.
Status CheckNewOwnerKeepsKeys(SchemaEditor& editor, const Table& table, Index index,
                              const IndexBinding& new_binding, bool is_repair,
                              NewOwnerAccessCheck& access_check) {
  if (!index.is_valid || index.binding->has_stale_entries) return {};
  // Otherwise, other privileges can only cause an error.
  const bool can_depend_on_access =
      index.binding->catches_errors || CanRunIndirectQuery(editor.GetCatalog(), *index.binding);
  if (can_depend_on_access)
    RETURN_IF_ERROR(access_check.CheckIndex(editor, table, index, new_binding));
  index.binding = new_binding;
  IndexBuilder builder(editor.GetCatalog(), table, index);
  RETURN_IF_ERROR(builder.Start(editor.GetEnvironment()));
  ASSIGN_OR_RETURN(const LatestState state, editor.GetStatement().GetReader().PinLatestState());
  if (!can_depend_on_access && !is_repair) {
    // A script can grant a missing privilege in a later transaction.
    Status status = EvaluateFirstRows(builder, state);
    return status.GetCode() == StatusCode::kInsufficientPrivilege ? Status() : status;
  }
  ASSIGN_OR_RETURN(const bool are_equal, CompareCommittedKeys(builder, state));
  if (are_equal) return {};
  return MakeError(
             StatusCode::kObjectNotInPrerequisiteState,
             "the functions of index \"{}\" return other keys as the new owner of table \"{}\"",
             index.name, table.name)
      .WithHint("Grant that role what the functions use, or drop the index and create it again.");
}

// True if `table` is a partition that has refused writes, and gets the owner for which `index` was
// defined.
bool RepairsPartitionOwner(const SchemaEditor& editor, const Table& table, const Index& index) {
  const std::shared_ptr<const Catalog> committed = editor.GetEnvironment().catalog->GetCommitted();
  const Table* old_table = committed->FindTable(table.id);
  return old_table != nullptr && !CheckPartitionOwner(*committed, *old_table, index).IsOk() &&
         committed->FindTable(old_table->partition_bound.parent_id)->access.owner_id ==
             table.access.owner_id;
}

// The checks of later writes need IndexBinding::original_owner_id.
Status RequireFormatForNewOwner(const SchemaEditor& editor, const Index& index) {
  return RequireGroupFormat(editor.GetGroupFormat(), GroupFormat::kVersion5,
                            fmt::format("a new owner of the function index \"{}\"", index.name));
}

// ApplyOwnerChange for the indexes of format 3, which have no binding.
Status CheckOwnersOfUnboundIndexes(const SchemaEditor& editor) {
  const TransactionCatalog& transaction = *editor.GetEnvironment().catalog;
  const Catalog& catalog = editor.GetCatalog();
  for (const auto& [id, object] : transaction.GetChanges().objects) {
    const Table* table = catalog.FindTable(id);
    const Table* old_table = transaction.GetCommitted()->FindTable(id);
    if (table == nullptr || old_table == nullptr || table->IsPartitioned() ||
        table->access.owner_id == old_table->access.owner_id)
      continue;
    for (const Index& index : table->indexes) {
      if (old_table->FindIndex(index.id) != nullptr && IsUnboundFunctionIndex(catalog, index) &&
          !RepairsPartitionOwner(editor, *table, index))
        RETURN_IF_ERROR(RequireFormatForNewOwner(editor, index));
    }
  }
  return {};
}

// If `table` has a new owner, checks `index` and sets the original_owner_id of `new_binding`.
Status ApplyOwnerChange(SchemaEditor& editor, const Table& table, const Index& index,
                        IndexBinding& new_binding, NewOwnerAccessCheck& access_check) {
  const ObjectId old_owner_id = index.binding->owner_ids.front();
  if (old_owner_id == table.access.owner_id) return {};
  const bool is_repair = RepairsPartitionOwner(editor, table, index);
  if (!is_repair) {
    RETURN_IF_ERROR(RequireFormatForNewOwner(editor, index));
    if (new_binding.original_owner_id == kNoObjectId) new_binding.original_owner_id = old_owner_id;
  }
  return CheckNewOwnerKeepsKeys(editor, table, index, new_binding, is_repair, access_check);
}

// Fails if the transaction gives a partition with a function index an owner with whom it would
// refuse writes.
Status CheckChangedPartitionOwners(const SchemaEditor& editor) {
  const TransactionCatalog& transaction = *editor.GetEnvironment().catalog;
  const auto check_partition = [](const Catalog& catalog, ObjectId id) -> Status {
    const Table* table = catalog.FindTable(id);
    if (table == nullptr) return {};
    for (const Index& index : table->indexes) {
      Status status = CheckPartitionOwner(catalog, *table, index);
      if (status.IsOk() || !ListIndexRoutines(catalog, index).empty()) return status;
    }
    return {};
  };
  const Catalog& catalog = editor.GetCatalog();
  for (const auto& [changed_id, object] : transaction.GetChanges().objects) {
    std::vector<ObjectId> ids{changed_id};
    for (const Table* partition : catalog.GetPartitions(changed_id).ListAll())
      ids.push_back(partition->id);
    for (const ObjectId id : ids) {
      if (Status status = check_partition(catalog, id);
          !status.IsOk() && check_partition(*transaction.GetCommitted(), id).IsOk())
        return status;
    }
  }
  return {};
}

Status RebindIndex(SchemaEditor& editor, ObjectId table_id, ObjectId index_id,
                   NewOwnerAccessCheck& access_check) {
  const Relation relation = editor.GetCatalog().FindRelation(index_id);
  if (relation.index == nullptr) return {};
  ASSIGN_OR_RETURN(std::optional<Rebinding> rebinding,
                   PlanRebinding(editor, *relation.table, *relation.index));
  if (!rebinding) return {};
  RETURN_IF_ERROR(
      ApplyOwnerChange(editor, *relation.table, *relation.index, rebinding->binding, access_check));
  Table table = *relation.table;
  table.GetMutableIndex(index_id).binding = std::move(rebinding->binding);
  editor.Put(std::move(table));
  if (!rebinding->changed_reference) return {};
  editor.SendNotice(fmt::format("rebuilding index \"{}\", because {} has changed",
                                relation.index->name,
                                DescribeReference(*rebinding->changed_reference)));
  return RebuildIndex(editor, table_id, index_id, /*is_concurrent=*/false);
}

// Only a qualified name in an index's function can select a temporary object.
bool ChangesOnlyTemporaryObjects(const SchemaEditor& editor) {
  const TransactionCatalog& transaction = *editor.GetEnvironment().catalog;
  const ObjectId schema_id = transaction.GetTemporarySchema().id;
  return schema_id != kNoObjectId &&
         std::ranges::all_of(transaction.GetChanges().objects, [&](const auto& entry) {
           const CatalogObject* object = entry.second
                                             ? entry.second.get()
                                             : transaction.GetCommitted()->FindObject(entry.first);
           return object == nullptr || entry.first == schema_id ||
                  GetObjectSchemaId(*object) == schema_id;
         });
}

void AppendTableAfterParent(const Catalog& catalog, ObjectId table_id,
                            std::set<ObjectId>& listed_ids, std::vector<ObjectId>& ids) {
  if (!listed_ids.insert(table_id).second) return;
  if (const Table* table = catalog.FindTable(table_id); table != nullptr && table->IsPartition())
    AppendTableAfterParent(catalog, table->partition_bound.parent_id, listed_ids, ids);
  ids.push_back(table_id);
}

// The statement does not name these tables, so the user cannot give it the order of the writers.
// After a deadlock it releases its new locks, and requests the awaited table first.
Status LockTablesInAnyOrder(SchemaEditor& editor, std::vector<ObjectId> ids) {
  constexpr int kMaximumDeadlockCount = 8;  // The writers can have no common order.
  StatementScope& statement = editor.GetStatement();
  const size_t retained_count = statement.GetTableLockCount();
  int deadlock_count = 0;
  for (auto next = ids.begin(); next != ids.end();) {
    const auto current = next++;
    Status status = editor.LockObject(*current, TableLockMode::kAccessExclusive);
    if (status.IsOk()) continue;
    if (status.GetCode() != StatusCode::kDeadlockDetected ||
        statement.GetTableLockCount() == retained_count ||
        ++deadlock_count == kMaximumDeadlockCount)
      return status;
    statement.ReleaseUnusedTableLocks(retained_count);
    std::rotate(ids.begin(), current, next);
    next = ids.begin();
  }
  return {};
}

}  // namespace

Result<std::vector<ObjectId>> LockReplacedRoutines(SchemaEditor& editor) {
  std::vector<ObjectId> routine_ids;
  for (const auto& [id, old_routine] : editor.GetOriginalRoutines()) {
    const Routine* routine = editor.GetCatalog().FindRoutine(id);
    if (routine == nullptr || routine->IsTriggerFunction() ||
        HaveEqualBehavior(*old_routine, *routine))
      continue;
    RETURN_IF_ERROR(editor.LockObject(id, TableLockMode::kAccessExclusive));
    routine_ids.push_back(id);
  }
  return routine_ids;
}

Status CheckOwnerOfNewUnboundIndexes(SchemaEditor& editor, ObjectId id, ObjectId owner_id) {
  const Table* table = editor.GetCatalog().FindTable(id);
  if (table == nullptr || table->IsPartitioned() || table->access.owner_id == owner_id) return {};
  for (const Index& index : table->indexes) {
    if (editor.GetEnvironment().catalog->GetCommitted()->FindRelation(index.id).Exists() ||
        !IsUnboundFunctionIndex(editor.GetCatalog(), index))
      continue;
    const Status status = RequireFormatForNewOwner(editor, index);
    ASSIGN_OR_RETURN(const bool has_rows, HasRows(editor, *table));
    return has_rows ? status : Status();
  }
  return {};
}

Status RebindChangedIndexes(SchemaEditor& editor, TableUseCheck check_table_is_unused) {
  RETURN_IF_ERROR(CheckChangedPartitionOwners(editor));
  RETURN_IF_ERROR(CheckOwnersOfUnboundIndexes(editor));
  const bool skips_permanent_tables = ChangesOnlyTemporaryObjects(editor);
  NewOwnerAccessCheck access_check;
  std::set<ObjectId> rebound_ids;
  // Another transaction can commit an index during each lock wait.
  for (bool has_rebound_index = true; std::exchange(has_rebound_index, false);) {
    std::vector<std::pair<ObjectId, ObjectId>> outdated_indexes;
    for (const auto& [table_id, table] : editor.GetCatalog().GetTables()) {
      for (const Index& index : table->indexes) {
        if (!index.binding || rebound_ids.contains(index.id) ||
            (skips_permanent_tables && !table->IsTemporary()))
          continue;
        YieldIfTimeSliceExpired();
        ASSIGN_OR_RETURN(const auto rebinding, PlanRebinding(editor, *table, index));
        if (rebinding) outdated_indexes.emplace_back(table_id, index.id);
      }
    }
    RETURN_IF_ERROR(LockTablesOfIndexes(editor, outdated_indexes, check_table_is_unused));
    for (const auto& [table_id, index_id] : outdated_indexes) {
      RETURN_IF_ERROR(RebindIndex(editor, table_id, index_id, access_check));
      rebound_ids.insert(index_id);
      has_rebound_index = true;
    }
  }
  return {};
}

Status ApplyOwnerChangeBeforeRebuild(SchemaEditor& editor, ObjectId table_id, Index& index) {
  const Table* stored_table = editor.GetCatalog().FindTable(table_id);
  const Index* stored_index = stored_table != nullptr ? stored_table->FindIndex(index.id) : nullptr;
  if (stored_index == nullptr || !stored_index->binding ||
      stored_index->binding->owner_ids.front() == stored_table->access.owner_id)
    return {};
  ASSIGN_OR_RETURN(auto rebinding, PlanRebinding(editor, *stored_table, *stored_index));
  if (!rebinding) return {};
  NewOwnerAccessCheck access_check;
  RETURN_IF_ERROR(
      ApplyOwnerChange(editor, *stored_table, *stored_index, rebinding->binding, access_check));
  if (index.binding) index.binding->original_owner_id = rebinding->binding.original_owner_id;
  return {};
}

Status RenameSchemaInBindings(SchemaEditor& editor, ObjectId table_id, std::string_view old_name,
                              std::string_view new_name) {
  RETURN_IF_ERROR(editor.LockObject(table_id, TableLockMode::kAccessExclusive));
  const Table* original = editor.GetCatalog().FindTable(table_id);
  if (original == nullptr) return {};
  Table table = *original;
  for (Index& index : table.indexes) {
    if (index.binding)
      index.binding->search_path =
          RenameSchemaInPath(index.binding->search_path, old_name, new_name);
  }
  editor.Put(std::move(table));
  std::vector<ObjectId> partition_ids;
  for (const Table* partition : editor.GetCatalog().GetPartitions(table_id).ListAll()) {
    if (std::ranges::any_of(partition->indexes,
                            [](const Index& index) { return index.binding.has_value(); }))
      partition_ids.push_back(partition->id);
  }
  for (const ObjectId id : partition_ids)
    RETURN_IF_ERROR(RenameSchemaInBindings(editor, id, old_name, new_name));
  return {};
}

Status LockTablesOfIndexes(SchemaEditor& editor,
                           std::span<const std::pair<ObjectId, ObjectId>> indexes,
                           TableUseCheck check_table_is_unused) {
  for (const auto& [table_id, index_id] : indexes) RETURN_IF_ERROR(check_table_is_unused(table_id));
  // A table can get another parent during a lock wait.
  for (std::vector<ObjectId> locked_ids;;) {
    std::vector<ObjectId> ids;
    std::set<ObjectId> listed_ids;
    for (const auto& [table_id, index_id] : indexes)
      AppendTableAfterParent(editor.GetCatalog(), table_id, listed_ids, ids);
    if (ids == locked_ids) return {};
    RETURN_IF_ERROR(LockTablesInAnyOrder(editor, ids));
    locked_ids = std::move(ids);
  }
}

}  // namespace tallydb::sql
