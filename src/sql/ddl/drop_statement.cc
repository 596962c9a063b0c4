#include "sql/ddl/drop_statement.h"

#include <algorithm>
#include <map>
#include <set>

#include "sql/ddl/concurrent_index.h"
#include "sql/ddl/object_lookup.h"
#include "sql/ddl/row_type_uses.h"
#include "sql/ddl/table_editor.h"

namespace tallydb::sql {
namespace {

using AddressSet = std::set<ObjectAddress>;

// The dependencies of one catalog, by the identifier of the referenced object.
class DependentIndex {
 public:
  explicit DependentIndex(const Catalog& catalog) : catalog_(catalog) {
    Add(ListAllDependencies(catalog));
  }

  // Returns `targets` and everything that depends on them. Follows a normal dependency only if
  // `cascaded` is set, and appends it there.
  Result<AddressSet> FindClosure(const std::vector<ObjectAddress>& targets,
                                 std::vector<Dependency>* cascaded) {
    AddressSet closure(targets.begin(), targets.end());
    std::vector<ObjectAddress> queue = targets;
    for (size_t i = 0; i < queue.size(); ++i) {
      const ObjectAddress address = queue[i];
      if (address.part == ObjectPart::kColumn && parsed_table_ids_.insert(address.id).second) {
        ASSIGN_OR_RETURN(const auto dependencies,
                         ListColumnDependencies(*catalog_.FindTable(address.id)));
        Add(dependencies);
      }
      for (const Dependency& dependency : by_referenced_id_[address.id]) {
        const bool is_normal = dependency.kind == DependencyKind::kNormal;
        if ((address.part != ObjectPart::kWhole && dependency.referenced != address) ||
            (is_normal && cascaded == nullptr)) {
          continue;
        }
        ASSIGN_OR_RETURN(const bool is_kept, closure.contains(dependency.dependent)
                                                 ? false
                                                 : CanKeepDependent(address, dependency.dependent));
        if (is_kept || !closure.insert(dependency.dependent).second) continue;
        queue.push_back(dependency.dependent);
        if (is_normal) cascaded->push_back({dependency.dependent, address});
      }
    }
    return closure;
  }

 private:
  Result<bool> CanKeepDependent(const ObjectAddress& dropped,
                                const ObjectAddress& dependent) const {
    if (dropped.part != ObjectPart::kColumn) return false;
    const Table& table = *catalog_.FindTable(dropped.id);
    if (dependent.part == ObjectPart::kPolicy) {
      const std::vector<Policy>& policies = catalog_.FindTable(dependent.id)->policies;
      return CanPolicyOutliveColumn(*std::ranges::find(policies, dependent.part_id, &Policy::id),
                                    table, dropped.part_id);
    }
    if (dependent.part != ObjectPart::kWhole) return false;
    return CanViewOutliveColumn(catalog_, dependent.id, table, dropped.part_id);
  }

  void Add(const std::vector<Dependency>& dependencies) {
    for (const Dependency& dependency : dependencies)
      by_referenced_id_[dependency.referenced.id].push_back(dependency);
  }

  const Catalog& catalog_;
  std::map<ObjectId, std::vector<Dependency>> by_referenced_id_;
  std::set<ObjectId> parsed_table_ids_;
};

Status CheckTargetsAreIndependent(const Catalog& catalog,
                                  const std::vector<ObjectAddress>& targets) {
  for (const ObjectAddress& target : targets) {
    for (const Dependency& dependency : ListDependencies(catalog, *catalog.FindObject(target.id))) {
      if (dependency.kind != DependencyKind::kInternal &&
          dependency.kind != DependencyKind::kExtension)
        continue;
      return MakeError(StatusCode::kDependentObjectsStillExist,
                       "cannot drop {} because {} requires it", DescribeAddress(catalog, target),
                       DescribeAddress(catalog, dependency.referenced));
    }
  }
  return MakeOkStatus();
}

Status MakeDependentsError(const Catalog& catalog, const std::vector<ObjectAddress>& targets,
                           const std::vector<Dependency>& cascaded) {
  std::vector<std::string> lines(cascaded.size());
  std::ranges::transform(cascaded, lines.begin(), [&](const Dependency& dependency) {
    return DescribeAddress(catalog, dependency.dependent) + " depends on " +
           DescribeAddress(catalog, dependency.referenced);
  });
  return MakeError(StatusCode::kDependentObjectsStillExist,
                   "cannot drop {} because other objects depend on {}",
                   targets.size() == 1 ? DescribeAddress(catalog, targets[0]) : "desired object(s)",
                   targets.size() == 1 ? "it" : "them")
      .WithDetail(fmt::format("{}", fmt::join(lines, "\n")))
      .WithHint("Use DROP ... CASCADE to drop the dependent objects too.");
}

// Returns everything to drop, once all of it is locked.
Result<AddressSet> LockClosure(SchemaEditor& editor, const std::vector<ObjectAddress>& targets,
                               bool should_cascade) {
  for (std::set<ObjectId> locked_ids;;) {
    const Catalog& catalog = editor.GetCatalog();
    DependentIndex index(catalog);
    std::vector<Dependency> cascaded;
    ASSIGN_OR_RETURN(const AddressSet owned, index.FindClosure(targets, nullptr));
    ASSIGN_OR_RETURN(AddressSet closure, index.FindClosure(targets, &cascaded));
    std::erase_if(cascaded, [&](const Dependency& dependency) {
      const ObjectAddress& address = dependency.dependent;
      return owned.contains(address) ||
             (address.part != ObjectPart::kWhole && closure.contains({address.id})) ||
             (address.part == ObjectPart::kDefault &&
              closure.contains(MakeColumnAddress(address.id, address.part_id)));
    });
    if (!should_cascade && !cascaded.empty())
      return MakeDependentsError(catalog, targets, cascaded);
    const size_t locked_count = locked_ids.size();
    for (const ObjectAddress& address : closure) {
      if (locked_ids.insert(address.id).second)
        RETURN_IF_ERROR(editor.LockObject(address.id, TableLockMode::kAccessExclusive));
    }
    if (locked_ids.size() > locked_count && &editor.GetCatalog() != &catalog) continue;
    for (const Dependency& dependency : cascaded)
      editor.SendNotice("drop cascades to " + DescribeAddress(catalog, dependency.dependent));
    return closure;
  }
}

Status RemovePart(SchemaEditor& editor, const ObjectAddress& address) {
  if (const UserType* domain = editor.GetCatalog().FindUserType(address.id)) {
    UserType copy = *domain;
    std::erase_if(copy.checks,
                  [&](const CheckConstraint& check) { return check.id == address.part_id; });
    editor.Put(std::move(copy));
    return MakeOkStatus();
  }
  return TableEditor(editor, address.id).RemovePart(address.part, address.part_id);
}

}  // namespace

Status DropObjects(SchemaEditor& editor, const std::vector<ObjectAddress>& targets,
                   bool should_cascade) {
  if (targets.empty()) return MakeOkStatus();
  RETURN_IF_ERROR(CheckTargetsAreIndependent(editor.GetCatalog(), targets));
  ASSIGN_OR_RETURN(const AddressSet closure, LockClosure(editor, targets, should_cascade));
  std::vector<ObjectAddress> addresses(closure.begin(), closure.end());
  std::erase_if(addresses, [&](const ObjectAddress& address) {
    return address.part != ObjectPart::kWhole && closure.contains({address.id});
  });
  std::ranges::stable_sort(addresses, {}, &ObjectAddress::part);
  for (const ObjectAddress& address : addresses) {
    if (address.part == ObjectPart::kWhole) {
      editor.Remove(address.id);
    } else {
      RETURN_IF_ERROR(RemovePart(editor, address));
    }
  }
  for (const ObjectAddress& address : addresses) {
    if (address.part != ObjectPart::kColumn) continue;
    RETURN_IF_ERROR(
        CheckRowTypeIsUnused(editor.GetCatalog(), *editor.GetCatalog().FindTable(address.id)));
  }
  return MakeOkStatus();
}

Status CheckIndexHasNoConstraint(const Relation& relation) {
  if (relation.index->constraint_id == kNoObjectId) return {};
  return MakeError(StatusCode::kDependentObjectsStillExist,
                   "cannot drop index {0} because constraint {0} on table {1} requires it",
                   relation.index->name, relation.table->name)
      .WithHint("Drop the constraint instead.");
}

Status DropNamedObjects(SchemaEditor& editor, const PgQuery__DropStmt& statement) {
  if (statement.concurrent && (statement.n_objects > 1 || IsCascade(statement.behavior))) {
    return MakeUnsupportedError("DROP INDEX CONCURRENTLY with CASCADE or several indexes");
  }
  std::vector<ObjectAddress> targets;
  for (const ParseNode* node : PARSE_LIST(statement, objects)) {
    ASSIGN_OR_RETURN(const ObjectAddress address,
                     LockNamedObject(editor, {statement.remove_type, node},
                                     statement.concurrent ? TableLockMode::kShareUpdateExclusive
                                                          : TableLockMode::kAccessExclusive,
                                     statement.missing_ok));
    if (address.id != kNoObjectId) targets.push_back(address);
    if (const Routine* routine = editor.GetCatalog().FindRoutine(address.id);
        routine != nullptr && routine->IsAggregate() &&
        statement.remove_type == PG_QUERY__OBJECT_TYPE__OBJECT_FUNCTION)
      return MakeError(StatusCode::kWrongObjectType, "\"{}\" is an aggregate function",
                       routine->name);
    if (address.part != ObjectPart::kIndex) continue;
    const Relation relation = editor.GetCatalog().FindRelation(address.part_id);
    if (statement.concurrent && relation.table->IsPartitioned())
      return MakeUnsupportedError("DROP INDEX CONCURRENTLY on a partitioned table");
    RETURN_IF_ERROR(CheckIndexHasNoConstraint(relation));
  }
  if (statement.concurrent && !targets.empty() &&
      !editor.GetCatalog().FindRelation(targets[0].part_id).table->IsTemporary())
    return DropIndexConcurrently(editor, targets[0].id, targets[0].part_id);
  return DropObjects(editor, targets, IsCascade(statement.behavior));
}

}  // namespace tallydb::sql
