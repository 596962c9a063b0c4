#include "sql/ddl/index_binder.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <set>

#include "base/interrupt_scope.h"
#include "sql/analyzer/routine_resolution.h"
#include "sql/analyzer/write_rules.h"
#include "sql/catalog/bound_text.h"
#include "sql/catalog/search_path.h"
#include "sql/ddl/body_references.h"
#include "sql/names/index_binding.h"
#include "sql/names/name_resolver.h"
#include "sql/routines/sql_routine.h"
#include "sql/types/text_format.h"

namespace tallydb::sql {
namespace {

// Appends the owners of the objects that `owner_ids` lacks.
void AddObjectOwners(const Catalog& catalog, std::span<const ObjectId> object_ids,
                     std::vector<ObjectId>& owner_ids) {
  for (const ObjectId id : object_ids) {
    const AccessControl* access = FindObjectAccess(*catalog.FindObject(id));
    if (access != nullptr && std::ranges::count(owner_ids, access->owner_id) == 0)
      owner_ids.push_back(access->owner_id);
  }
}

class IndexBinder {
 public:
  IndexBinder(const Catalog& catalog, const Table& table, const IndexBinding& base)
      : session_catalog_(catalog),
        table_(table),
        base_(base),
        binding_{base.search_path, base.owner_ids} {
    binding_.owner_ids.insert(binding_.owner_ids.begin(), table.access.owner_id);
  }

  Result<IndexBinding> Bind(std::span<const Oid> oids) {
    // A new schema or owner can change what the earlier names select.
    for (bool is_complete = false; !is_complete;) {
      ASSIGN_OR_RETURN(is_complete, TryCollectNames(oids));
    }
    const bool depends_on_all_members =
        binding_.catches_errors || std::ranges::any_of(binding_.names, [](const BoundName& name) {
          const std::string& text = name.reference.name;
          return text == "enum_first" || text == "enum_last" || text == "enum_range";
        });
    // The owner of a dropped object can create it again.
    std::vector<ObjectId> owner_ids = {table_.access.owner_id};
    for (const ObjectId id : binding_.owner_ids) {
      if (has_undefined_name_ && id != table_.access.owner_id) owner_ids.push_back(id);
    }
    for (const BoundName& name : binding_.names)
      AddObjectOwners(*catalog_, name.object_ids, owner_ids);
    std::sort(owner_ids.begin() + 1, owner_ids.end());
    binding_.owner_ids = std::move(owner_ids);
    catalog_ = ApplyBinding(session_catalog_, table_, binding_);
    for (BoundName& name : binding_.names) {
      if (!depends_on_all_members && !name.object_ids.empty())
        name.member_count = CountExtensibleMembers(name);
      name = RebindName(*catalog_, table_, binding_, name);
    }
    binding_.original_owner_id = base_.original_owner_id;
    return std::move(binding_);
  }

 private:
  struct PendingName {
    NameReference reference;
    const Routine* caller = nullptr;  // Set if the name must be defined for its body to run.
  };

  enum class SchemaScope : uint8_t { kUsable, kAll };  // Whether a lookup requires USAGE.

  const BoundName* FindBaseName(const PendingName& name) const {
    const auto known = std::ranges::find(base_.names, name.reference, &BoundName::reference);
    return known != base_.names.end() ? &*known : nullptr;
  }

  // Returns false if it has extended the search path or the owners.
  Result<bool> TryCollectNames(std::span<const Oid> oids) {
    binding_ = {binding_.search_path, binding_.owner_ids};
    catalog_ = ApplyBinding(session_catalog_, table_, binding_);
    has_undefined_name_ = false;
    pending_names_.clear();
    for (const Oid oid : oids) QueueObject(oid, {});
    std::set<NameReference> visited_references;
    while (!pending_names_.empty()) {
      RETURN_IF_ERROR(CheckScopedInterrupts());
      const PendingName name = std::move(pending_names_.back());
      pending_names_.pop_back();
      if (!visited_references.insert(name.reference).second) continue;
      const NameResolution resolution = ResolveReference(*catalog_, name.reference);
      // The functions will see every object of these owners, so the traversal must too.
      const size_t owner_count = binding_.owner_ids.size();
      AddObjectOwners(*catalog_, resolution.object_ids, binding_.owner_ids);
      if (binding_.owner_ids.size() != owner_count) return false;
      if (name.caller != nullptr) {
        if (TryExtendBinding(name, resolution, SchemaScope::kUsable)) return false;
        // A dump grants USAGE on a schema only after it has created the indexes.
        if (resolution.IsUndefined() && FindBaseName(name) == nullptr &&
            TryExtendBinding(name, resolution, SchemaScope::kAll))
          return false;
        has_undefined_name_ |= resolution.IsUndefined();
      }
      binding_.names.push_back({name.reference, resolution.object_ids});
      for (const ObjectId id : resolution.object_ids)
        RETURN_IF_ERROR(QueueDependencies(id, name.reference));
    }
    return true;
  }

  // `context` has the search_path and definer_id of the new reference.
  void QueueObject(Oid oid, const NameReference& context) {
    const CatalogObject* object = catalog_->FindObject(GetTypeObjectId(oid));
    if (object == nullptr || GetObjectSchemaId(*object) == kNoObjectId) return;
    pending_names_.push_back({{.name = GetObjectName(*object),
                               .object_id = GetObjectId(*object),
                               .search_path = context.search_path,
                               .definer_id = context.definer_id}});
  }

  void QueueBoundText(std::string_view text, const NameReference& context) {
    for (const Oid oid : ListBoundReferences(text)) QueueObject(oid, context);
  }

  Status QueueDependencies(ObjectId id, const NameReference& reference) {
    if (const Routine* routine = catalog_->FindRoutine(id))
      return QueueRoutineDependencies(*routine, reference);
    if (const UserType* type = catalog_->FindUserType(id)) {
      if (type->kind != TypeKind::kEnum) QueueObject(GetTypeOid(type->base_type), reference);
      for (const CheckConstraint& check : type->checks) QueueBoundText(check.expression, reference);
    } else if (const Table* table = catalog_->FindTable(id)) {
      for (const Column& column : table->columns) {
        if (!column.is_dropped &&
            (reference.column_name.empty() || reference.column_name == column.name))
          QueueObject(GetTypeOid(column.type), reference);
      }
      if (!table->IsStored()) QueueBoundText(table->view_query, reference);
    }
    return {};
  }

  Status QueueRoutineDependencies(const Routine& routine, NameReference context) {
    // The caller evaluates the defaults, and converts the arguments and the result.
    for (const RoutineParameter& parameter : routine.parameters) {
      QueueObject(parameter.type.GetOid(), context);
      QueueBoundText(parameter.default_expression, context);
    }
    QueueObject(routine.result_type.GetOid(), context);
    QueueBoundText(routine.aggregate.transition_function, context);
    QueueBoundText(routine.aggregate.final_function, context);
    context = MakeBodyContext(routine, std::move(context));
    ASSIGN_OR_RETURN(const BodyReferences body,
                     ListBodyReferences(*ApplyRoutineSettings(*catalog_, context), routine));
    binding_.catches_errors |= body.catches_errors;
    for (NameReference reference : body.references) {
      reference.search_path = context.search_path;
      reference.definer_id = context.definer_id;
      const bool is_dynamic = reference.kind == ReferenceKind::kDynamicSql;
      binding_.catches_errors |= is_dynamic;  // Its callees are unknown.
      const bool can_be_common_table = reference.kind == ReferenceKind::kRelation &&
                                       reference.schema_name.empty() &&
                                       body.common_table_names.contains(reference.name);
      pending_names_.push_back(
          {std::move(reference), is_dynamic || can_be_common_table ? nullptr : &routine});
    }
    return {};
  }

  // Extends the binding so that `name` selects an object that `resolution` lacks.
  bool TryExtendBinding(const PendingName& name, const NameResolution& resolution,
                        SchemaScope scope) {
    const bool is_defined = !resolution.IsUndefined();
    // A dump is restored with an empty path, and an empty table runs no function that would fail.
    std::vector<ObjectId> preferred_ids = session_catalog_.GetSearchPath().schema_ids;
    preferred_ids.insert(preferred_ids.end(), {name.caller->schema_id, table_.schema_id});
    std::optional<IndexBinding> extended = FindExtension(name, is_defined, "", scope);
    if (!extended && resolution.object_ids.empty() && name.reference.schema_name.empty() &&
        !name.reference.search_path) {
      std::map<ObjectId, IndexBinding> candidates;
      for (const auto& [id, schema] : catalog_->GetSchemas()) {
        if (!HasObjectNamed(id, name.reference.name)) continue;
        if (auto candidate = FindExtension(name, is_defined, QuoteIdentifier(schema->name), scope))
          candidates.emplace(id, *std::move(candidate));
      }
      if (candidates.size() == 1) preferred_ids.push_back(candidates.begin()->first);
      const auto schema_id =
          std::ranges::find_if(preferred_ids, [&](ObjectId id) { return candidates.contains(id); });
      if (schema_id != preferred_ids.end()) extended = candidates.at(*schema_id);
    }
    if (!extended || (extended->owner_ids == binding_.owner_ids &&
                      extended->search_path == JoinSearchPaths(binding_.search_path, "")))
      return false;
    binding_ = *std::move(extended);
    return true;
  }

  bool HasObjectNamed(ObjectId schema_id, std::string_view name) const {
    return !catalog_->FindRoutines(schema_id, name).empty() ||
           catalog_->FindUserType(schema_id, name) != nullptr ||
           catalog_->FindRelation(schema_id, name).Exists();
  }

  // Returns the path and the owners with which `name` selects an acceptable object, if `added_path`
  // suffices for that.
  std::optional<IndexBinding> FindExtension(const PendingName& name, bool is_defined,
                                            std::string_view added_path, SchemaScope scope) const {
    IndexBinding extended{JoinSearchPaths(binding_.search_path, added_path),
                          {table_.access.owner_id, kPublicRoleId}};
    std::vector<ObjectId> accepted_ids = ListSelectedObjects(name.reference, extended, scope);
    const BoundName* known = FindBaseName(name);
    if (known != nullptr) {
      std::erase_if(accepted_ids,
                    [&](ObjectId id) { return std::ranges::count(known->object_ids, id) == 0; });
      if (accepted_ids.empty() && (is_defined || !known->object_ids.empty())) return std::nullopt;
    }
    extended.owner_ids = binding_.owner_ids;
    AddObjectOwners(*catalog_, accepted_ids, extended.owner_ids);
    const std::vector<ObjectId> selected_ids = ListSelectedObjects(name.reference, extended, scope);
    if (selected_ids == ResolveReference(*catalog_, name.reference).object_ids) return std::nullopt;
    // A further overload is adopted only if the call needs it.
    if (is_defined && known == nullptr &&
        (IsCallerValid(name, binding_) || !IsCallerValid(name, extended)))
      return std::nullopt;
    return extended;
  }

  std::vector<ObjectId> ListSelectedObjects(NameReference reference, const IndexBinding& binding,
                                            SchemaScope scope) const {
    std::shared_ptr<const Catalog> catalog = ApplyBinding(session_catalog_, table_, binding);
    if (scope == SchemaScope::kAll) {
      SearchPath path = ApplyRoutineSettings(*catalog, reference)->GetSearchPath();
      path.denied_schema_ids.clear();
      SelectUsableSchemas(path);
      catalog = catalog->ShareWithSearchPath(path);
      reference.search_path.reset();
      reference.definer_id = kNoObjectId;
    }
    return ResolveReference(*catalog, reference).object_ids;
  }

  bool IsCallerValid(const PendingName& name, const IndexBinding& binding) const {
    // PL/pgSQL analyzes a statement only when it runs.
    return name.caller->language != RoutineLanguage::kSql ||
           ValidateSqlRoutine(MakeExampleCall(*name.caller),
                              ApplyRoutineSettings(*ApplyBinding(session_catalog_, table_, binding),
                                                   name.reference))
               .IsOk();
  }

  // ADD VALUE and ADD COLUMN must not rebuild an index, unless it uses the table as a row type.
  int CountExtensibleMembers(const BoundName& name) const {
    const ObjectId id = name.object_ids.back();
    if (const UserType* type = catalog_->FindUserType(id); type && type->kind == TypeKind::kEnum)
      return static_cast<int>(type->labels.size());
    if (name.reference.kind != ReferenceKind::kRelation) return -1;
    const Table* table = catalog_->FindTable(id);
    return table != nullptr && table->IsStored() ? static_cast<int>(table->columns.size()) : -1;
  }

  const Catalog& session_catalog_;
  const Table& table_;
  const IndexBinding& base_;
  IndexBinding binding_;
  std::shared_ptr<const Catalog> catalog_;  // Has the path and the owners of `binding_`.
  std::vector<PendingName> pending_names_;
  bool has_undefined_name_ = false;
};

Result<std::string> SelectInitialSearchPath(const SchemaEditor& editor, const Index& index) {
  const Catalog& catalog = editor.GetCatalog();
  if (!catalog.GetSearchPath().schema_ids.empty()) return GetSessionSearchPath(editor);
  // The empty path of a restored dump is not that of the queries.
  const ObjectId schema_id = ListIndexRoutines(catalog, index).front()->schema_id;
  return JoinSearchPaths(QuoteIdentifier(GetSchemaName(catalog, schema_id)), kPublicSchemaName);
}

struct BindingLocks {
  std::set<ObjectId> object_ids;
  std::set<ObjectId> name_lock_ids;  // Under these names, a new object could change the binding.

  bool operator==(const BindingLocks&) const = default;
};

// Whoever changes an object of a committed binding locks its table and the parent, and then finds
// the new index of that table or of a sibling. A lock on such an object would only add a deadlock.
BindingLocks ListLocks(const SchemaEditor& editor, const Table& table,
                       const IndexBinding& binding) {
  const Catalog& committed = *editor.GetEnvironment().catalog->GetCommitted();
  BindingLocks locks;
  std::set<NameReference> references;
  for (const BoundName& name : binding.names) {
    locks.object_ids.insert(name.object_ids.begin(), name.object_ids.end());
    if (name.reference.kind != ReferenceKind::kObject &&
        name.reference.kind != ReferenceKind::kDynamicSql)
      references.insert(name.reference);
  }
  std::vector<const Table*> tables =
      committed.GetPartitions(table.partition_bound.parent_id).ListAll();
  tables.push_back(committed.FindTable(table.id));
  for (const Table* committed_table : tables) {
    if (committed_table == nullptr || committed_table->IsPartitioned()) continue;
    for (const Index& index : committed_table->indexes) {
      if (!index.binding) continue;
      for (const BoundName& name : index.binding->names) {
        for (const ObjectId id : name.object_ids) locks.object_ids.erase(id);
        if (index.binding->search_path == binding.search_path) references.erase(name.reference);
      }
    }
  }
  if (references.empty() || table.IsTemporary()) return locks;
  const std::shared_ptr<const Catalog> catalog = ApplyBinding(editor.GetCatalog(), table, binding);
  for (const NameReference& reference : references) {
    const Result<std::vector<ObjectId>> schema_ids = ListSearchedSchemas(
        *ApplyRoutineSettings(*catalog, reference), {reference.schema_name, reference.name});
    if (!schema_ids.IsOk()) continue;
    for (const ObjectId id : *schema_ids) {
      if (!IsSystemSchema(id) && !catalog->IsTemporarySchema(id))
        locks.name_lock_ids.insert(SchemaEditor::GetNameLockId(id, reference.name));
    }
  }
  return locks;
}

// Any role that can create objects can keep a name for hours, and the build blocks writers.
Status WaitForName(SchemaEditor& editor, const Index& index, ObjectId lock_id) {
  constexpr Duration kTimeout = std::chrono::seconds(1);
  StatementScope& statement = editor.GetStatement();
  const StatementOptions options = statement.GetOptions();
  const absl::Cleanup restore_options = [&] { statement.SetOptions(options); };
  StatementOptions bounded_options = options;
  if (options.lock_timeout == Duration::zero() || options.lock_timeout > kTimeout)
    bounded_options.lock_timeout = kTimeout;
  statement.SetOptions(bounded_options);
  Status status = editor.LockObject(lock_id, TableLockMode::kRowShare);
  if (status.GetCode() != StatusCode::kLockNotAvailable) return status;
  return std::move(status).WithHint(fmt::format(
      "That transaction defines a name that the functions of index \"{}\" use.", index.name));
}

}  // namespace

Result<IndexBinding> ComputeBinding(const Catalog& catalog, const Table& table, const Index& index,
                                    const IndexBinding& base) {
  std::vector<Oid> oids;
  for (const Routine* routine : ListIndexRoutines(catalog, index)) oids.push_back(routine->id);
  return ComputeBinding(catalog, table, oids, base);
}

Result<IndexBinding> ComputeBinding(const Catalog& catalog, const Table& table,
                                    std::span<const Oid> oids, const IndexBinding& base) {
  return IndexBinder(catalog, table, base).Bind(oids);
}

Status BindIndex(SchemaEditor& editor, const Table& table, Index& index) {
  if (ListIndexRoutines(editor.GetCatalog(), index).empty()) return {};
  IndexBinding base = index.binding.value_or(IndexBinding());
  if (!index.binding) {
    ASSIGN_OR_RETURN(base.search_path, SelectInitialSearchPath(editor, index));
  }
  if (table.IsPartitioned()) {
    if (editor.GetGroupFormat() >= GroupFormat::kVersion4)
      index.binding = IndexBinding{base.search_path, {table.access.owner_id}};
    return {};
  }
  const size_t retained_count = editor.GetStatement().GetTableLockCount();
  // Each lock refreshes the catalog, in which the names can then select other objects.
  for (BindingLocks held_locks;;) {
    ASSIGN_OR_RETURN(IndexBinding binding, ComputeBinding(editor.GetCatalog(), table, index, base));
    const BindingLocks locks = ListLocks(editor, table, binding);
    if (locks == held_locks) {
      if (editor.GetGroupFormat() >= GroupFormat::kVersion4) index.binding = std::move(binding);
      return {};
    }
    held_locks = locks;
    std::vector<ObjectId> ids(locks.object_ids.begin(), locks.object_ids.end());
    ids.insert(ids.end(), locks.name_lock_ids.begin(), locks.name_lock_ids.end());
    for (const ObjectId id : ids) {
      const bool is_name = locks.name_lock_ids.contains(id);
      const TableLockMode mode = is_name ? TableLockMode::kRowShare : TableLockMode::kAccessShare;
      Status status = editor.LockObject(id, mode, WaitPolicy::kSkipLocked);
      if (status.IsOk()) continue;
      if (status.GetCode() != StatusCode::kLockNotAvailable) return status;
      editor.GetStatement().ReleaseUnusedTableLocks(retained_count);
      held_locks = {};
      RETURN_IF_ERROR(editor.GetStatement().CheckInterrupts());
      RETURN_IF_ERROR(is_name ? WaitForName(editor, index, id) : editor.LockObject(id, mode));
      break;
    }
  }
}

std::string JoinSearchPaths(std::string_view first, std::string_view second) {
  std::vector<std::string> names;
  for (const std::string_view path : {first, second}) {
    for (const std::string& name :
         SplitIdentifiers(path, ',').value_or(std::vector<std::string>())) {
      if (!name.empty() && std::ranges::count(names, QuoteIdentifier(name)) == 0)
        names.push_back(QuoteIdentifier(name));
    }
  }
  return fmt::format("{}", fmt::join(names, ", "));
}

Result<std::string> GetSessionSearchPath(const SchemaEditor& editor) {
  return editor.GetEvaluationContext().session->GetSetting("search_path");
}

}  // namespace tallydb::sql
