#include "sql/ddl/index_privileges.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <set>

#include "base/checksum.h"
#include "base/interrupt_scope.h"
#include "sql/analyzer/view_access.h"
#include "sql/analyzer/write_rules.h"
#include "sql/catalog/bound_text.h"
#include "sql/ddl/body_references.h"
#include "sql/ddl/index_binder.h"
#include "sql/ddl/inheritance_editor.h"
#include "sql/names/definition_digest.h"
#include "sql/names/index_binding.h"
#include "sql/routines/routine_host.h"

namespace tallydb::sql {
namespace {

// True if `role_id` may call the routine `id`, or read the column `column_index` of the relation
// `id`.
bool CanUseObject(const Catalog& catalog, ObjectId role_id, ObjectId id, size_t column_index) {
  if (const Routine* routine = catalog.FindRoutine(id))
    return (catalog.GetPrivileges(role_id, routine->access) & kPrivilegeExecute) != 0;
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

bool IsDynamicSqlOfOwner(const BoundName& name) {
  return name.reference.kind == ReferenceKind::kDynamicSql &&
         name.reference.definer_id == kNoObjectId;
}

class OwnerAccessChecker {
 public:
  OwnerAccessChecker(const SchemaEditor& editor, const Table& table, const Index& index)
      : catalog_(editor.GetCatalog()),
        committed_(editor.GetEnvironment().catalog->GetCommitted()),
        table_(table),
        index_(index),
        old_owner_id_(index.binding->owner_ids.front()),
        new_owner_id_(table.access.owner_id) {}

  Status CheckBinding(const IndexBinding& binding) const {
    RETURN_IF_ERROR(CheckNames(binding, ListIndexRoutines(catalog_, index_)));
    if (std::ranges::none_of(binding.names, IsDynamicSqlOfOwner)) return {};
    const std::vector<ObjectId> target_ids = ListDynamicTargets();
    // IndexBinding::catches_errors is set for all dynamic SQL.
    bool catches_errors = false;
    for (const BoundName& name : binding.names) {
      ASSIGN_OR_RETURN(const auto routines, ListCatchingRoutines(name.object_ids, binding));
      catches_errors |= !routines.empty();
    }
    if (!catches_errors) {
      // The keys would not be constant if dynamic SQL called another kind of function.
      ASSIGN_OR_RETURN(auto routines, ListCatchingRoutines(target_ids, binding));
      std::erase_if(routines, [](const Routine* routine) {
        return routine->volatility != Volatility::kImmutable;
      });
      std::vector<Oid> oids;
      std::ranges::transform(routines, std::back_inserter(oids), &Routine::id);
      ASSIGN_OR_RETURN(const IndexBinding callees, ComputeBinding(catalog_, table_, oids, binding));
      RETURN_IF_ERROR(CheckNames(callees, routines));
      catches_errors = std::ranges::any_of(callees.names, IsDynamicSqlOfOwner);
    }
    for (const ObjectId id : target_ids) {
      if (catches_errors && !CanUseSchemaOfObject(catalog_, new_owner_id_, id))
        return MakeAccessError("has no privilege on the schema of", id);
      RETURN_IF_ERROR(CheckObject(id, catches_errors));
    }
    return {};
  }

 private:
  // No function of `binding` can catch an error in the call of one of `outermost_routines`.
  Status CheckNames(const IndexBinding& binding,
                    std::span<const Routine* const> outermost_routines) const {
    for (const BoundName& name : binding.names) {
      const NameReference& reference = name.reference;
      if (reference.definer_id != kNoObjectId || reference.kind == ReferenceKind::kType ||
          !reference.column_name.empty())
        continue;
      for (const ObjectId id : name.object_ids) {
        const Table* relation = catalog_.FindTable(id);
        // A kObject relation is a row type, or the source of a view.
        if (reference.kind != ReferenceKind::kObject ||
            (relation == nullptr && std::ranges::count(outermost_routines, id, &Routine::id) == 0))
          RETURN_IF_ERROR(CheckObject(id, binding.catches_errors));
        if (relation == nullptr || UsesOwnerPrivileges(relation)) continue;
        for (const ViewSource& source : relation->view_sources)
          RETURN_IF_ERROR(CheckObject(source.table_id, binding.catches_errors));
      }
    }
    return {};
  }

  Status CheckObject(ObjectId id, bool catches_errors) const {
    if (catches_errors) RETURN_IF_ERROR(CheckPrivileges(id));
    const Table* relation = catalog_.FindTable(id);
    if (relation == nullptr || !CanReadAnyColumn(*relation)) return {};
    const auto policies = ListReadPolicies(catalog_, new_owner_id_, *relation);
    if (policies != ListReadPolicies(catalog_, old_owner_id_, *relation)) {
      // The transaction can give the relation to the new owner too.
      const Table* old_relation = committed_->FindTable(id);
      if (policies || old_relation == nullptr ||
          committed_->AppliesPolicies(old_owner_id_, *old_relation))
        return MakeAccessError("has other policies on", id);
    }
    if (!policies) return {};
    for (const Policy* policy : *policies) {
      const std::string text = absl::AsciiStrToLower(policy->using_condition.text);
      if (absl::StrContains(text, "current_user") || absl::StrContains(text, "current_role"))
        return MakeAccessError("has other policies on", id);
      for (const Oid oid : ListBoundReferences(text)) {
        if (catches_errors) RETURN_IF_ERROR(CheckPrivileges(oid));
      }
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

  bool CanReadAnyColumn(const Table& relation) const {
    for (size_t i = 0; i < relation.columns.size(); ++i) {
      if (CanUseObject(catalog_, new_owner_id_, relation.id, i)) return true;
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
          routine != nullptr
              ? !routine->IsTriggerFunction() && !routine->IsEventTriggerFunction()
              : std::holds_alternative<Table>(*object) || std::holds_alternative<UserType>(*object);
      if (is_selectable && !catalog_.IsTemporarySchema(GetObjectSchemaId(*object)) &&
          IsOwnedByAnyRole(catalog_, id, owner_ids) &&
          (CanUseSchemaOfObject(catalog_, old_owner_id_, id) ||
           CanUseSchemaOfObject(*committed_, old_owner_id_, id)))
        ids.push_back(id);
    }
    return ids;
  }

  // Returns the routines among `ids` that have an EXCEPTION clause.
  Result<std::vector<const Routine*>> ListCatchingRoutines(std::span<const ObjectId> ids,
                                                           const IndexBinding& binding) const {
    std::vector<const Routine*> routines;
    for (const ObjectId id : ids) {
      const Routine* routine = catalog_.FindRoutine(id);
      if (routine == nullptr) continue;
      RETURN_IF_ERROR(CheckScopedInterrupts());
      ASSIGN_OR_RETURN(const BodyReferences body,
                       ListBodyReferences(*ApplyBinding(catalog_, table_, binding), *routine));
      if (body.catches_errors) routines.push_back(routine);
    }
    return routines;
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
  const Table& table_;
  const Index& index_;
  const ObjectId old_owner_id_;
  const ObjectId new_owner_id_;
};

bool CanActAsOwner(const Catalog& catalog, ObjectId role_id, const Table& table) {
  return catalog.IsSuperuser(role_id) || catalog.IsMemberOfRole(role_id, table.access.owner_id);
}

bool IsRedefinitionAllowed(const SchemaEditor& editor, const Table& table, const Index& index) {
  // The current role can be that of a SECURITY DEFINER routine, which has not made the change.
  return index.has_version5_definition ||
         CanActAsOwner(editor.GetCatalog(), editor.GetRoutineHost().GetSessionRoleId(), table);
}

// Returns a digest of each routine, view and domain constraint that `binding` reaches.
std::set<uint64_t> ListCodeDigests(const Catalog& catalog, const IndexBinding& binding) {
  std::set<uint64_t> digests;
  for (const BoundName& name : binding.names) {
    if (name.reference.kind == ReferenceKind::kDynamicSql) digests.insert(name.digest);
    for (const ObjectId id : name.object_ids) {
      const Table* relation = catalog.FindTable(id);
      if (const UserType* type = catalog.FindUserType(id)) {
        for (const CheckConstraint& check : type->checks)
          digests.insert(ComputeChecksum(check.expression));
      } else if (relation == nullptr || !relation->view_query.empty()) {
        DefinitionDigest digest(catalog, kNoObjectId, /*includes_errors=*/false);
        digest.AddObject(id, /*member_count=*/0);
        digests.insert(digest.GetValue());
      }
    }
  }
  return digests;
}

}  // namespace

Status CheckNewOwnerKeepsAccess(const SchemaEditor& editor, const Table& table, const Index& index,
                                const IndexBinding& new_binding) {
  return OwnerAccessChecker(editor, table, index).CheckBinding(new_binding);
}

Status CheckCanRedefineIndex(const SchemaEditor& editor, const Table& table, const Index& index,
                             const IndexBinding& new_binding) {
  if (IsRedefinitionAllowed(editor, table, index) ||
      std::ranges::all_of(new_binding.owner_ids, [&](ObjectId id) {
        return CanActAsOwner(editor.GetCatalog(), id, table);
      }))
    return {};
  return MakeError(StatusCode::kInsufficientPrivilege,
                   "must be owner of table \"{}\" to change what the functions of index \"{}\" use",
                   table.name, index.name)
      .WithDetail(
          "They run as that owner, and an earlier release can have copied the index from another "
          "role's table.")
      .WithHint(
          "Give the table and the functions one owner, or let the owner of the table make the "
          "change. To allow it permanently, create the index again after \"tallydb upgrade "
          "finalize\".");
}

Status CheckCanChangeIndexDomains(const SchemaEditor& editor) {
  const Catalog& catalog = editor.GetCatalog();
  if (catalog.IsSuperuser(editor.GetRoutineHost().GetSessionRoleId())) return {};
  const TransactionCatalog& transaction = *editor.GetEnvironment().catalog;
  const std::shared_ptr<const Catalog> committed = transaction.GetCommitted();
  const bool changes_type = std::ranges::any_of(
      transaction.GetChanges().objects,
      [&](const auto& entry) { return committed->FindUserType(entry.first) != nullptr; });
  const auto is_routine = [&](Oid oid) { return catalog.FindRoutine(oid) != nullptr; };
  for (const auto& [table_id, table] : catalog.GetTables()) {
    for (const Index& index : table->indexes) {
      if ((!index.HasExpression() && index.predicate.empty()) ||
          IsRedefinitionAllowed(editor, *table, index))
        continue;
      const Relation old_relation = committed->FindRelation(index.id);
      const std::vector<Oid> oids = ListIndexCodeSources(catalog, *table, index);
      if (old_relation.index == nullptr || oids.empty() ||
          (!changes_type && std::ranges::all_of(oids, is_routine)))
        continue;
      IndexBinding base{.owner_ids = {kPublicRoleId}};
      ASSIGN_OR_RETURN(base.search_path, GetSessionSearchPath(editor));
      if (index.binding) base = *index.binding;
      ASSIGN_OR_RETURN(const IndexBinding old_binding,
                       ComputeBinding(*committed, *old_relation.table, oids, base));
      ASSIGN_OR_RETURN(const IndexBinding new_binding, ComputeBinding(catalog, *table, oids, base));
      if (!std::ranges::includes(ListCodeDigests(*committed, old_binding),
                                 ListCodeDigests(catalog, new_binding)))
        RETURN_IF_ERROR(CheckCanRedefineIndex(editor, *table, index, new_binding));
    }
  }
  return {};
}

}  // namespace tallydb::sql
