#include "sql/ddl/index_privileges.h"

#include <algorithm>
#include <set>
#include <tuple>

#include "base/interrupt_scope.h"
#include "sql/analyzer/view_access.h"
#include "sql/analyzer/write_rules.h"
#include "sql/catalog/bound_text.h"
#include "sql/ddl/body_references.h"
#include "sql/ddl/index_binder.h"
#include "sql/names/index_binding.h"

namespace tallydb::sql {
namespace {

// True if `role_id` may call the routine `id`, or read the sequence `id` or the column
// `column_index` of the relation `id`.
bool CanUseObject(const Catalog& catalog, ObjectId role_id, ObjectId id, size_t column_index) {
  if (const Routine* routine = catalog.FindRoutine(id))
    return (catalog.GetPrivileges(role_id, routine->access) & kPrivilegeExecute) != 0;
  if (const Sequence* sequence = catalog.FindRelation(id).sequence)
    return (catalog.GetPrivileges(role_id, sequence->access) & kPrivilegeSelect) != 0;
  const Table* table = catalog.FindTable(id);
  return table != nullptr &&
         ((catalog.GetPrivileges(role_id, table->access) & kPrivilegeSelect) != 0 ||
          (column_index < table->columns.size() &&
           (catalog.GetColumnPrivileges(role_id, table->columns[column_index]) &
            kPrivilegeSelect) != 0));
}

bool CanUseSchemaOfObject(const Catalog& catalog, ObjectId role_id, ObjectId id) {
  const CatalogObject* object = catalog.FindObject(id);
  const Schema* schema =
      object != nullptr ? catalog.FindSchema(GetObjectSchemaId(*object)) : nullptr;
  return schema != nullptr && catalog.CanUseSchema(role_id, *schema);
}

// Returns the policies that filter a query of `role_id`, or nullopt if that role bypasses them.
std::optional<std::vector<const Policy*>> ListReadPolicies(const Catalog& catalog, ObjectId role_id,
                                                           const Table& table) {
  if (!catalog.AppliesPolicies(role_id, table)) return std::nullopt;
  std::vector<const Policy*> policies;
  for (const Policy& policy : table.policies) {
    if (catalog.IsPolicyApplicable(role_id, policy, PolicyCommand::kSelect))
      policies.push_back(&policy);
  }
  return policies;
}

class OwnerAccessChecker {
 public:
  OwnerAccessChecker(const SchemaEditor& editor, const Table& table, const Index& index,
                     const IndexBinding& new_binding)
      : catalog_(editor.GetCatalog()),
        committed_(editor.GetEnvironment().catalog->GetCommitted()),
        bound_catalog_(ApplyBinding(catalog_, table, new_binding)),
        table_(table),
        index_(index),
        binding_(new_binding),
        old_owner_id_(index.binding->owner_ids.front()),
        new_owner_id_(table.access.owner_id) {}

  // `routine_ids` are those that the index calls directly.
  Status CheckRoutines(std::span<const ObjectId> routine_ids) {
    RETURN_IF_ERROR(CheckNames(binding_, routine_ids, binding_.catches_errors));
    RETURN_IF_ERROR(CheckPendingPolicies());
    if (!has_dynamic_sql_) return {};
    const std::vector<ObjectId> target_ids = ListDynamicTargets();
    // IndexBinding::catches_errors is set for all dynamic SQL.
    ASSIGN_OR_RETURN(const auto catching_ids, ListCatchingRoutines(named_ids_));
    bool catches_errors = !catching_ids.empty();
    if (!catches_errors) {
      // The keys would not be constant if dynamic SQL called another kind of function.
      std::set<ObjectId> immutable_ids;
      for (const ObjectId id : target_ids) {
        const Routine* routine = catalog_.FindRoutine(id);
        if (routine != nullptr && routine->volatility == Volatility::kImmutable)
          immutable_ids.insert(id);
      }
      ASSIGN_OR_RETURN(const auto ids, ListCatchingRoutines(immutable_ids));
      ASSIGN_OR_RETURN(const IndexBinding callees, BindObjects(ids));
      has_dynamic_sql_ = false;
      RETURN_IF_ERROR(CheckNames(callees, ids, callees.catches_errors));
      RETURN_IF_ERROR(CheckPendingPolicies());
      catches_errors = has_dynamic_sql_;
    }
    for (const ObjectId id : target_ids) {
      if (catches_errors && !CanUseSchemaOfObject(catalog_, new_owner_id_, id))
        return MakeAccessError("has no privilege on the schema of", id);
      RETURN_IF_ERROR(CheckObject(id, catches_errors));
      RETURN_IF_ERROR(CheckViewSources(id, catches_errors));
    }
    return CheckPendingPolicies();
  }

 private:
  // A policy that filters the rows of both owners.
  struct PolicyUse {
    const Table* relation = nullptr;
    const Policy* policy = nullptr;
    ObjectId view_owner_id = kNoObjectId;  // Set if its subqueries have that role's privileges.
    bool catches_errors = false;
  };

  Result<IndexBinding> BindObjects(std::span<const Oid> oids) const {
    return ComputeBinding(catalog_, table_, oids, binding_);
  }

  // No function of `binding` can catch an error in the call of one of `outermost_ids`.
  Status CheckNames(const IndexBinding& binding, std::span<const ObjectId> outermost_ids,
                    bool catches_errors) {
    for (const BoundName& name : binding.names) {
      const NameReference& reference = name.reference;
      named_ids_.insert(name.object_ids.begin(), name.object_ids.end());
      if (reference.definer_id != kNoObjectId || reference.kind == ReferenceKind::kType ||
          !reference.column_name.empty())
        continue;
      has_dynamic_sql_ |= reference.kind == ReferenceKind::kDynamicSql;
      for (const ObjectId id : name.object_ids) {
        // A kObject relation is a row type, or the source of a view or policy.
        if (reference.kind != ReferenceKind::kObject ||
            (catalog_.FindRoutine(id) != nullptr && std::ranges::count(outermost_ids, id) == 0))
          RETURN_IF_ERROR(CheckObject(id, catches_errors));
        RETURN_IF_ERROR(CheckViewSources(id, catches_errors));
      }
    }
    return {};
  }

  Status CheckViewSources(ObjectId id, bool catches_errors) {
    const Table* view = catalog_.FindTable(id);
    if (view == nullptr || view->IsStored()) return {};
    const ObjectId view_owner_id = UsesOwnerPrivileges(view) ? view->access.owner_id : kNoObjectId;
    for (const ViewSource& source : view->view_sources)
      RETURN_IF_ERROR(CheckSource(source.table_id, view_owner_id, catches_errors));
    return {};
  }

  // The policies for the owner of a view still run as the owner of the index's table.
  Status CheckSource(ObjectId id, ObjectId view_owner_id, bool catches_errors) {
    if (view_owner_id == kNoObjectId) return CheckObject(id, catches_errors);
    if (const Table* relation = catalog_.FindTable(id))
      QueuePolicies(*relation, view_owner_id, catches_errors);
    return {};
  }

  Status CheckObject(ObjectId id, bool catches_errors) {
    if (catches_errors) RETURN_IF_ERROR(CheckPrivileges(id));
    const Table* relation = catalog_.FindTable(id);
    if (relation == nullptr || !CanEitherOwnerRead(*relation)) return {};
    const auto policies = ListReadPolicies(catalog_, new_owner_id_, *relation);
    if (policies != ListReadPolicies(catalog_, old_owner_id_, *relation)) {
      // The transaction can give the relation to the new owner too.
      const Table* old_relation = committed_->FindTable(id);
      if (policies || old_relation == nullptr ||
          committed_->AppliesPolicies(old_owner_id_, *old_relation))
        return MakeAccessError("has other policies on", id);
    }
    QueuePolicies(*relation, kNoObjectId, catches_errors);
    return {};
  }

  void QueuePolicies(const Table& relation, ObjectId view_owner_id, bool catches_errors) {
    const auto policies = ListReadPolicies(
        catalog_, view_owner_id != kNoObjectId ? view_owner_id : new_owner_id_, relation);
    if (!policies || !queued_relations_.emplace(relation.id, view_owner_id, catches_errors).second)
      return;
    for (const Policy* policy : *policies)
      pending_policies_.push_back({&relation, policy, view_owner_id, catches_errors});
  }

  Status CheckPendingPolicies() {
    while (!pending_policies_.empty()) {
      for (const PolicyUse& use : std::exchange(pending_policies_, {}))
        RETURN_IF_ERROR(CheckPolicy(use));
    }
    return {};
  }

  // Treats the condition as the body of a function of the index.
  Status CheckPolicy(const PolicyUse& use) {
    RETURN_IF_ERROR(CheckScopedInterrupts());
    const PolicyCondition& condition = use.policy->using_condition;
    if (condition.text.empty()) return {};
    const std::vector<Oid> oids = ListBoundReferences(condition.text);
    // Many policies call the same functions.
    if (!oids.empty() && bound_conditions_.emplace(oids, use.catches_errors).second) {
      ASSIGN_OR_RETURN(const IndexBinding callees, BindObjects(oids));
      RETURN_IF_ERROR(CheckNames(callees, {}, use.catches_errors || callees.catches_errors));
    }
    for (const ViewSource& source : condition.sources) {
      if (source.table_id != use.relation->id)
        RETURN_IF_ERROR(CheckSource(source.table_id, use.view_owner_id, use.catches_errors));
    }
    return {};
  }

  Status CheckPrivileges(ObjectId id) const {
    const Table* relation = catalog_.FindTable(id);
    for (size_t i = 0; i < (relation != nullptr ? relation->columns.size() : 1); ++i) {
      if ((relation == nullptr || !relation->columns[i].is_dropped) &&
          !CanUseObject(catalog_, new_owner_id_, id, i) &&
          (CanUseObject(catalog_, old_owner_id_, id, i) ||
           CanUseObject(*committed_, old_owner_id_, id, i)))
        return MakeAccessError("lacks a privilege on", id);
    }
    return {};
  }

  // The new owner can get the privilege later.
  bool CanEitherOwnerRead(const Table& relation) const {
    for (size_t i = 0; i < relation.columns.size(); ++i) {
      if (CanUseObject(catalog_, new_owner_id_, relation.id, i) ||
          CanUseObject(catalog_, old_owner_id_, relation.id, i) ||
          CanUseObject(*committed_, old_owner_id_, relation.id, i))
        return true;
    }
    return false;
  }

  // Returns the routines, relations and types that dynamic SQL of the old owner can select.
  std::vector<ObjectId> ListDynamicTargets() const {
    std::vector<ObjectId> owner_ids = index_.binding->owner_ids;
    owner_ids.push_back(new_owner_id_);
    std::vector<ObjectId> ids;
    for (const auto& [id, object] : catalog_.GetObjects()) {
      const Routine* routine = std::get_if<Routine>(&*object);
      const bool is_selectable =
          routine != nullptr ? !routine->IsTriggerFunction() && !routine->IsEventTriggerFunction()
                             : std::holds_alternative<Table>(*object) ||
                                   std::holds_alternative<Sequence>(*object) ||
                                   std::holds_alternative<UserType>(*object);
      if (is_selectable && !catalog_.IsTemporarySchema(GetObjectSchemaId(*object)) &&
          IsOwnedByAnyRole(catalog_, id, owner_ids) &&
          (CanUseSchemaOfObject(catalog_, old_owner_id_, id) ||
           CanUseSchemaOfObject(*committed_, old_owner_id_, id)))
        ids.push_back(id);
    }
    return ids;
  }

  // Returns the routines among `ids` that have an EXCEPTION clause.
  Result<std::vector<ObjectId>> ListCatchingRoutines(const std::set<ObjectId>& ids) const {
    std::vector<ObjectId> catching_ids;
    for (const ObjectId id : ids) {
      const Routine* routine = catalog_.FindRoutine(id);
      if (routine == nullptr) continue;
      RETURN_IF_ERROR(CheckScopedInterrupts());
      ASSIGN_OR_RETURN(const BodyReferences body, ListBodyReferences(*bound_catalog_, *routine));
      if (body.catches_errors) catching_ids.push_back(id);
    }
    return catching_ids;
  }

  Status MakeAccessError(std::string_view difference, ObjectId id) const {
    return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                     "the new owner of table \"{}\" {} \"{}\", which index \"{}\" can use",
                     table_.name, difference, GetObjectName(*catalog_.FindObject(id)), index_.name)
        .WithDetail("The functions of the index can return other keys as that role.")
        .WithHint(
            "Give that role the access of the old owner, or drop the index and create it again.");
  }

  const Catalog& catalog_;
  const std::shared_ptr<const Catalog> committed_;
  const std::shared_ptr<const Catalog> bound_catalog_;
  const Table& table_;
  const Index& index_;
  const IndexBinding& binding_;
  const ObjectId old_owner_id_;
  const ObjectId new_owner_id_;
  std::set<ObjectId> named_ids_;  // The objects of the checked names.
  bool has_dynamic_sql_ = false;  // Among the checked names that run as the table's owner.
  std::vector<PolicyUse> pending_policies_;
  std::set<std::tuple<ObjectId, ObjectId, bool>> queued_relations_;  // By QueuePolicies' arguments.
  std::set<std::pair<std::vector<Oid>, bool>> bound_conditions_;  // With PolicyUse::catches_errors.
};

}  // namespace

Status NewOwnerAccessCheck::CheckIndex(const SchemaEditor& editor, const Table& table,
                                       const Index& index, const IndexBinding& new_binding) {
  std::vector<ObjectId> routine_ids;
  for (const Routine* routine : ListIndexRoutines(editor.GetCatalog(), index))
    routine_ids.push_back(routine->id);
  OwnerChange change{index.binding->owner_ids, new_binding};
  if (accepted_changes_[routine_ids] == change) return {};
  RETURN_IF_ERROR(OwnerAccessChecker(editor, table, index, new_binding).CheckRoutines(routine_ids));
  accepted_changes_[routine_ids] = std::move(change);
  return {};
}

}  // namespace tallydb::sql
