#include "sql/ddl/inheritance_editor.h"

#include <algorithm>
#include <tuple>

#include "sql/catalog/bound_text.h"
#include "sql/catalog/version1_expressions.h"
#include "sql/ddl/column_editor.h"
#include "sql/ddl/constraint_editor.h"
#include "sql/ddl/drop_statement.h"
#include "sql/ddl/object_lookup.h"
#include "sql/ddl/partition_statements.h"
#include "sql/ddl/table_copier.h"
#include "sql/ddl/table_rewriter.h"
#include "sql/deparser/dependencies.h"
#include "sql/deparser/version1_text.h"
#include "sql/executor/index_builds/table_operations.h"

namespace tallydb::sql {
namespace {

auto GetInheritedTriggerFields(const Trigger& trigger) {
  return std::tie(trigger.name, trigger.routine_id, trigger.arguments, trigger.is_before,
                  trigger.events, trigger.updated_column_indexes, trigger.condition,
                  trigger.conversion_rules, trigger.firing_mode);
}

// A write through the partitioned table fires the row triggers of its plan in every partition.
bool HaveEqualRowTriggers(const Table& table, const Table& other) {
  const auto select_row_triggers = [](std::vector<Trigger> triggers) {
    std::erase_if(triggers, [](const Trigger& trigger) { return !trigger.is_row_level; });
    return triggers;
  };
  return std::ranges::equal(select_row_triggers(table.triggers),
                            select_row_triggers(other.triggers), {}, GetInheritedTriggerFields,
                            GetInheritedTriggerFields);
}

// Returns the lock that the partitions need to follow a change of their parent, if they must.
std::optional<TableLockMode> GetInheritanceLockMode(const Table& old_parent, const Table& parent) {
  const auto has_changed = [&](auto member, auto get_fields) {
    return !std::ranges::equal(old_parent.*member, parent.*member, {}, get_fields, get_fields);
  };
  const auto is_dropped = [&](const Index* index) {
    return parent.FindIndex(index->id) == nullptr;
  };
  if (has_changed(&Table::columns,
                  [](const Column& column) {
                    return std::tie(column.name, column.type, column.is_not_null,
                                    column.default_expression, column.conversion_rules,
                                    column.has_c_collation);
                  }) ||
      has_changed(&Table::checks,
                  [](const CheckConstraint& check) { return std::tie(check.id, check.name); }) ||
      has_changed(&Table::foreign_keys,
                  [](const ForeignKey& key) {
                    return std::tie(key.id, key.is_deferrable, key.is_initially_deferred);
                  }) ||
      std::ranges::any_of(old_parent.ListIndexes(), is_dropped) ||
      parent.triggers.size() < old_parent.triggers.size() ||
      (old_parent.FindPrimaryKey() == nullptr) != (parent.FindPrimaryKey() == nullptr)) {
    return TableLockMode::kAccessExclusive;
  }
  if (!HaveEqualRowTriggers(old_parent, parent)) return TableLockMode::kShareRowExclusive;
  // kShare admits other holders, and a commit merges only their new indexes.
  if (has_changed(&Table::indexes, &Index::id)) return TableLockMode::kShare;
  if (has_changed(&Table::checks, &CheckConstraint::is_validated) ||
      has_changed(&Table::foreign_keys, &ForeignKey::is_validated))
    return TableLockMode::kShareUpdateExclusive;
  return std::nullopt;
}

// Erases the indexes and foreign keys that `table` lacks from `old_table`. Returns true if any.
bool EraseDroppedKeys(const Table& table, Table& old_table) {
  const auto is_dropped = [&](const Index& index) { return table.FindIndex(index.id) == nullptr; };
  const bool drops_primary_key = old_table.primary_key && is_dropped(*old_table.primary_key);
  if (drops_primary_key) old_table.primary_key.reset();
  const size_t index_count = std::erase_if(old_table.indexes, is_dropped);
  const size_t key_count = std::erase_if(old_table.foreign_keys, [&](const ForeignKey& key) {
    return std::ranges::count(table.foreign_keys, key.id, &ForeignKey::id) == 0;
  });
  return drops_primary_key || index_count + key_count > 0;
}

Status CheckPartitionedTable(const Table* old_table, const Table& table) {
  const int key_index = table.partition_column_index;
  const Column& key = table.columns[key_index];
  if (key.is_dropped || (old_table != nullptr && old_table->columns[key_index].type != key.type))
    return MakeError(StatusCode::kInvalidTableDefinition,
                     "cannot drop or alter the partition key of relation \"{}\"", table.name);
  if (!std::ranges::all_of(table.checks, &CheckConstraint::is_inheritable))
    return MakeError(StatusCode::kInvalidTableDefinition,
                     "cannot add NO INHERIT constraint to partitioned table \"{}\"", table.name);
  if (!table.storage_parameters.empty())
    return {StatusCode::kInvalidParameterValue, "a partitioned table has no storage parameters"};
  for (const Index* index : table.ListIndexes()) {
    if (index->is_unique && !index->HasColumn(key_index))
      return {StatusCode::kFeatureNotSupported,
              "unique constraint on partitioned table must include all partitioning columns"};
  }
  return MakeOkStatus();
}

Status CheckPartition(const Table& parent, const Table* old_table, const Table& table) {
  const auto has_check = [&](const CheckConstraint& check) {
    const CheckConstraint* own = FindByName(table.checks, check.name);
    return own != nullptr && own->inherited_id == check.id;
  };
  const auto has_key = [&](const ForeignKey& key) {
    const auto own = std::ranges::find(table.foreign_keys, key.id, &ForeignKey::inherited_id);
    return own != table.foreign_keys.end() && own->is_deferrable == key.is_deferrable &&
           own->is_initially_deferred == key.is_initially_deferred;
  };
  if (!std::ranges::equal(parent.columns, table.columns, CanInheritColumn) ||
      !std::ranges::all_of(parent.checks, has_check) ||
      !std::ranges::all_of(parent.foreign_keys, has_key))
    return MakeError(StatusCode::kInvalidTableDefinition,
                     "cannot change an inherited column or constraint of partition \"{}\"",
                     table.name);
  for (const Trigger& trigger : parent.triggers) {
    if (!trigger.is_row_level || table.FindInheritedTrigger(trigger.id) != nullptr) continue;
    return MakeError(StatusCode::kDependentObjectsStillExist,
                     "cannot drop trigger {} on table {} because table {} requires it",
                     trigger.name, table.name, parent.name);
  }
  if (!HaveEqualRowTriggers(parent, table))
    return MakeUnsupportedError("a row trigger that differs between partitions");
  for (const Index* index : parent.ListIndexes()) {
    const Index* old_index =
        old_table != nullptr ? old_table->FindInheritedIndex(index->id) : nullptr;
    if (old_index == nullptr || table.FindInheritedIndex(index->id) != nullptr) continue;
    return MakeError(
        old_index->constraint_id != kNoObjectId ? StatusCode::kInvalidTableDefinition
                                                : StatusCode::kDependentObjectsStillExist,
        "cannot drop index {} because index {} requires it", old_index->name, index->name);
  }
  return MakeOkStatus();
}

Result<bool> IsNotNullInPartitions(SchemaEditor& editor, ObjectId table_id, size_t column_index) {
  ASSIGN_OR_RETURN(const auto ids, LockPartitions(editor, table_id, TableLockMode::kAccessShare));
  return std::ranges::all_of(ids, [&](ObjectId id) {
    return editor.GetCatalog().FindTable(id)->columns[column_index].is_not_null;
  });
}

bool CanInheritForeignKey(const ForeignKey& parent_key, const ForeignKey& own) {
  const auto get_fields = [](const ForeignKey& key) {
    return std::tie(key.column_indexes, key.parent_column_indexes, key.parent_index_id,
                    key.on_update, key.on_delete, key.is_deferrable, key.is_initially_deferred,
                    key.inherited_id);
  };
  return get_fields(parent_key) == get_fields(own);
}

}  // namespace

bool CanIndexRunUserCode(const Catalog& catalog, const Table& table, const Index& index) {
  const auto can_run_code = [&](Oid oid) {
    const UserType* type = catalog.FindUserType(GetTypeObjectId(oid));
    return type == nullptr || type->kind != TypeKind::kEnum;
  };
  // A built-in function can construct a value of such a column's type without naming it. A
  // composite type can get an attribute of a domain later.
  const auto can_contain_domain = [&](const Column& column) {
    return IsUserDefinedType(column.type) && can_run_code(GetTypeOid(column.type)) &&
           (IsArrayType(column.type.id) || column.type.id == TypeId::kRecord);
  };
  const auto can_expression_run_code = [&](std::string_view expression) {
    if (std::ranges::any_of(ListBoundReferences(expression), can_run_code)) return true;
    if (std::ranges::none_of(table.columns, can_contain_domain)) return false;
    const Result<std::vector<int>> column_indexes = ListUsedColumns(table, expression);
    return !column_indexes.IsOk() || std::ranges::any_of(*column_indexes, [&](int column_index) {
      return can_contain_domain(table.columns[column_index]);
    });
  };
  return can_expression_run_code(index.predicate) ||
         std::ranges::any_of(index.columns, can_expression_run_code, &IndexColumn::expression);
}

Column MakeInheritedColumn(const Column& parent_column) {
  Column column = parent_column;
  column.comment.clear();
  column.grants.clear();
  if (std::exchange(column.identity, IdentityKind::kNone) != IdentityKind::kNone)
    column.default_expression.clear();
  return column;
}

bool CanInheritColumn(const Column& parent_column, const Column& column) {
  if (parent_column.is_dropped || column.is_dropped)
    return parent_column.is_dropped == column.is_dropped;
  return parent_column.name == column.name && parent_column.type == column.type &&
         parent_column.has_c_collation == column.has_c_collation &&
         (column.is_not_null || !parent_column.is_not_null) &&
         parent_column.is_generated == column.is_generated &&
         (!column.is_generated || (parent_column.default_expression == column.default_expression &&
                                   parent_column.conversion_rules == column.conversion_rules));
}

bool CanInheritIndex(const Relation& parent, const Relation& child) {
  const auto get_fields = [](const Relation& relation) {
    const Index& index = *relation.index;
    return std::tuple(index.is_unique, index.has_equal_nulls, index.predicate,
                      index.conversion_rules, index.included_column_indexes, index.inherited_id,
                      index.method);
  };
  const auto get_column_fields = [](const IndexColumn& column) {
    return std::tie(column.column_index, column.expression, column.conversion_rules,
                    column.is_descending, column.is_nulls_first, column.operator_class);
  };
  return child.index->is_valid && !HasOutdatedEntries(*child.index) &&
         get_fields(parent) == get_fields(child) &&
         (parent.index->constraint_id == kNoObjectId ||
          child.index->constraint_id != kNoObjectId) &&
         std::ranges::equal(parent.index->columns, child.index->columns, {}, get_column_fields,
                            get_column_fields);
}

Status InheritanceEditor::CheckPartitioning() const {
  if (const Table* parent = editor_.GetCatalog().FindTable(GetTable().partition_bound.parent_id);
      parent != nullptr && parent->IsTemporary() != GetTable().IsTemporary())
    return {StatusCode::kWrongObjectType,
            "a partition must be temporary if and only if its partitioned table is"};
  if (GetTable().partition_column_index >= 0 &&
      std::ranges::any_of(GetTable().indexes, &Index::is_deferrable))
    return MakeUnsupportedError("a deferrable unique constraint with partitioning");
  const Table& table = GetTable();
  const Catalog& catalog = editor_.GetCatalog();
  for (const ForeignKey& key : table.foreign_keys) {
    if (catalog.FindTable(key.parent_table_id)->IsPartition())
      return MakeUnsupportedError("a foreign key that references a partition");
  }
  if (table.partition_column_index < 0) return MakeOkStatus();
  const Table* old_table = editor_.FindOriginalTable(table_id_);
  return table.IsPartitioned() ? CheckPartitionedTable(old_table, table)
                               : CheckPartition(*catalog.FindTable(table.partition_bound.parent_id),
                                                old_table, table);
}

Status InheritanceEditor::MatchParentKeyStorage() {
  if (!GetTable().IsPartition()) return {};
  const ObjectId parent_id = GetTable().partition_bound.parent_id;
  const std::optional<Index>& parent_key = editor_.GetCatalog().FindTable(parent_id)->primary_key;
  if (!parent_key ||
      std::ranges::count(GetTable().indexes, parent_key->id, &Index::inherited_id) == 0)
    return {};
  RETURN_IF_ERROR(RequireGroupFormat(editor_.GetGroupFormat(), GroupFormat::kVersion4,
                                     "a unique constraint as the partition of a primary key"));
  // A running plan would expect every partition to store its rows by the key.
  RETURN_IF_ERROR(editor_.LockObject(parent_id, TableLockMode::kAccessExclusive));
  Table parent = *editor_.GetCatalog().FindTable(parent_id);
  if (!parent.primary_key) return {};
  Index& index = *parent.indexes.insert(parent.indexes.begin(), *parent.primary_key);
  parent.primary_key.reset();
  index.is_secondary_primary_key = true;
  index.has_version2_entries = true;
  ASSIGN_OR_RETURN(index.keyspace, editor_.AllocateKeyspace());
  editor_.Put(std::move(parent));
  return {};
}

Status InheritanceEditor::UpdatePartitions(bool has_only_keyword) {
  const Table* old_parent = editor_.FindOriginalTable(table_id_);
  if (old_parent == nullptr || !old_parent->IsPartitioned()) return MakeOkStatus();
  RETURN_IF_ERROR(CheckPartitioning());
  Table parent = GetTable();
  const std::optional<TableLockMode> mode = GetInheritanceLockMode(*old_parent, parent);
  if (!mode || editor_.GetCatalog().GetPartitions(table_id_).IsEmpty()) return MakeOkStatus();
  std::vector<const Index*> new_indexes = GetTable().ListIndexes();
  std::erase_if(new_indexes,
                [&](const Index* index) { return old_parent->FindIndex(index->id) != nullptr; });
  if (has_only_keyword) {
    if (!HaveEqualRowTriggers(*old_parent, parent))
      return MakeUnsupportedError("a row trigger that differs between partitions");
    // Only a default, or an index that stays invalid until each partition has it, can differ.
    Table comparable = *old_parent;
    const bool has_dropped_key = EraseDroppedKeys(parent, comparable);
    for (size_t i = 0; i < comparable.columns.size(); ++i) {
      if (parent.columns[i].is_not_null && !comparable.columns[i].is_not_null) {
        ASSIGN_OR_RETURN(comparable.columns[i].is_not_null,
                         IsNotNullInPartitions(editor_, table_id_, i));
      }
      if (!comparable.columns[i].is_generated)
        comparable.columns[i].default_expression = parent.columns[i].default_expression;
    }
    if (comparable.FindPrimaryKey() == nullptr) comparable.primary_key = parent.primary_key;
    for (const Index* index : new_indexes) {
      parent.GetMutableIndex(index->id).is_valid = false;
      if (index->keyspace != parent.keyspace) comparable.indexes.push_back(*index);
    }
    if (GetInheritanceLockMode(comparable, parent))
      return {StatusCode::kInvalidTableDefinition,
              "this change must be applied to the partitions too"};
    editor_.Put(std::move(parent));
    if (!has_dropped_key) return MakeOkStatus();
    // As in PostgreSQL, the partitions lose their keys with that of the parent, despite ONLY.
    ASSIGN_OR_RETURN(const auto partition_ids, LockPartitions(editor_, table_id_, *mode));
    for (const ObjectId id : partition_ids)
      RETURN_IF_ERROR(InheritanceEditor(editor_, id).RemoveDisinheritedParts(GetTable()));
    return MakeOkStatus();
  }
  ASSIGN_OR_RETURN(const auto partition_ids, LockPartitions(editor_, table_id_, *mode));
  for (const ObjectId id : partition_ids) {
    InheritanceEditor partition(editor_, id);
    // Unlike `parent`, the current definition has the indexes that others have committed meanwhile.
    RETURN_IF_ERROR(partition.RemoveDisinheritedParts(GetTable()));
    RETURN_IF_ERROR(partition.InheritColumns(*old_parent, parent));
    RETURN_IF_ERROR(partition.InheritConstraints(parent));
    RETURN_IF_ERROR(partition.InheritTriggers(parent));
    const size_t old_index_count = partition.GetTable().ListIndexes().size();
    for (const Index* index : new_indexes) {
      // That code runs as the owner of the partition.
      if (CanIndexRunUserCode(editor_.GetCatalog(), parent, *index))
        RETURN_IF_ERROR(editor_.CheckOwnership(id));
      RETURN_IF_ERROR(partition.InheritIndex(parent, *index));
    }
    // Attaching an existing index needs no privilege.
    if (partition.GetTable().ListIndexes().size() > old_index_count)
      RETURN_IF_ERROR(CheckCanCreateInSchema(editor_, partition.GetTable().schema_id));
  }
  return MakeOkStatus();
}

Status InheritanceEditor::RemoveDisinheritedParts(const Table& parent) {
  const Table& table = GetTable();
  std::vector<ObjectId> parent_ids = parent.ListConstraintIds();
  for (const Index* index : parent.ListIndexes()) parent_ids.push_back(index->id);
  for (const Trigger& trigger : parent.triggers) {
    if (trigger.is_row_level) parent_ids.push_back(trigger.id);
  }
  std::vector<ObjectAddress> targets;
  const auto add_target = [&](ObjectPart kind, const auto& part) {
    if (part.inherited_id != kNoObjectId && std::ranges::count(parent_ids, part.inherited_id) == 0)
      targets.push_back({table_id_, kind, part.id});
  };
  for (const CheckConstraint& check : table.checks) add_target(ObjectPart::kConstraint, check);
  for (const ForeignKey& key : table.foreign_keys) add_target(ObjectPart::kConstraint, key);
  for (const Trigger& trigger : table.triggers) add_target(ObjectPart::kTrigger, trigger);
  for (const Index* index : table.ListIndexes()) add_target(ObjectPart::kIndex, *index);
  for (size_t i = 0; i < table.columns.size(); ++i) {
    if (parent.columns[i].is_dropped && !table.columns[i].is_dropped)
      targets.push_back(MakeColumnAddress(table_id_, i));
  }
  return DropObjects(editor_, targets, /*should_cascade=*/false);
}

Status InheritanceEditor::InheritColumns(const Table& old_parent, const Table& parent) {
  const int old_count = std::ssize(old_parent.columns);
  const bool rewrites_partition =
      old_parent.keyspace != parent.keyspace && old_count < std::ssize(parent.columns);
  for (int i = 0; i < old_count; ++i) {
    const Column& column = parent.columns[i];
    if (column.name != GetTable().columns[i].name)
      RETURN_IF_ERROR(ColumnEditor(*this).RenameColumn(i, column.name));
    if (column.is_not_null != old_parent.columns[i].is_not_null)
      RETURN_IF_ERROR(ColumnEditor(*this).SetNotNull(i, column.is_not_null));
  }
  Table table = GetTable();
  for (int i = 0; i < old_count; ++i) {
    const Column inherited = MakeInheritedColumn(parent.columns[i]);
    Column& column = table.columns[i];
    column.is_generated = inherited.is_generated;
    const Column old_inherited = MakeInheritedColumn(old_parent.columns[i]);
    if (inherited.default_expression != old_inherited.default_expression ||
        inherited.conversion_rules != old_inherited.conversion_rules) {
      column.default_expression = inherited.default_expression;
      column.conversion_rules = inherited.conversion_rules;
    }
  }
  for (const Column& column : std::span(parent.columns).subspan(old_count)) {
    if (column.identity != IdentityKind::kNone)
      return {StatusCode::kInvalidTableDefinition,
              "cannot add an identity column to a table that has partitions"};
    table.columns.push_back(MakeInheritedColumn(column));
  }
  if (rewrites_partition) return TableRewriter(*this).Rewrite(std::move(table));
  for (int i = old_count; i < std::ssize(table.columns); ++i) {
    if (table.columns[i].is_not_null && table.columns[i].missing_value_row.empty())
      RETURN_IF_ERROR(ValidateNotNull(table, i, editor_.GetEnvironment()));
  }
  editor_.Put(std::move(table));
  return MakeOkStatus();
}

Status InheritanceEditor::InheritConstraints(const Table& parent) {
  Table table = GetTable();
  std::vector<std::string> unvalidated_names;
  // Returns the constraint among `own` that implements `original`, which it adopts or adds.
  const auto inherit = [&]<typename Constraint>(const Constraint& original,
                                                std::vector<Constraint>& own,
                                                const auto& can_adopt) -> Result<Constraint*> {
    auto constraint = std::ranges::find(own, original.id, &Constraint::inherited_id);
    if (constraint == own.end()) constraint = std::ranges::find_if(own, can_adopt);
    if (constraint == own.end()) {
      RETURN_IF_ERROR(CheckConstraintNameIsUnused(original.name));
      constraint = own.insert(own.end(), original);
      ASSIGN_OR_RETURN(constraint->id, editor_.AllocateId());
      constraint->is_validated = is_new_;
      constraint->comment.clear();
    }
    constraint->inherited_id = original.id;
    if constexpr (std::is_same_v<Constraint, CheckConstraint>) constraint->name = original.name;
    if (original.is_validated && !constraint->is_validated)
      unvalidated_names.push_back(constraint->name);
    return &*constraint;
  };
  for (const CheckConstraint& check : parent.checks) {
    const auto can_adopt = [&](const CheckConstraint& own) {
      return own.name == check.name && AreChecksEqual(editor_.GetCatalog(), parent, own, check);
    };
    RETURN_IF_ERROR(inherit(check, table.checks, can_adopt).GetStatus());
  }
  for (const ForeignKey& key : parent.foreign_keys) {
    const auto can_adopt = [&](const ForeignKey& own) { return CanInheritForeignKey(key, own); };
    const size_t key_count = table.foreign_keys.size();
    ASSIGN_OR_RETURN(ForeignKey* const own, inherit(key, table.foreign_keys, can_adopt));
    // Until the commit, the writers of the referenced table do not check the rows of this table.
    if (!is_new_ && table.foreign_keys.size() > key_count)
      RETURN_IF_ERROR(LockAgainstWriters(editor_, key.parent_table_id));
    own->is_deferrable = key.is_deferrable;
    own->is_initially_deferred = key.is_initially_deferred;
  }
  std::ranges::sort(table.checks, {}, &CheckConstraint::name);
  editor_.Put(std::move(table));
  for (const std::string& name : unvalidated_names)
    RETURN_IF_ERROR(ConstraintEditor(*this).ValidateConstraint(name));
  return MakeOkStatus();
}

Status InheritanceEditor::InheritTriggers(const Table& parent) {
  Table table = GetTable();
  for (Trigger trigger : parent.triggers) {
    if (!trigger.is_row_level) continue;
    trigger.inherited_id = trigger.id;
    Trigger* own = FindByName(table.triggers, trigger.name);
    if (own != nullptr && own->inherited_id != trigger.id) {
      return MakeError(StatusCode::kDuplicateObject,
                       R"(trigger "{}" for relation "{}" already exists)", own->name, table.name);
    }
    auto copy = std::ranges::find(table.triggers, trigger.id, &Trigger::inherited_id);
    if (copy == table.triggers.end()) {
      copy = table.triggers.emplace(copy);
      ASSIGN_OR_RETURN(copy->id, editor_.AllocateId());
      if (trigger.constraint_id != kNoObjectId) {
        RETURN_IF_ERROR(CheckConstraintNameIsUnused(trigger.name));
        ASSIGN_OR_RETURN(copy->constraint_id, editor_.AllocateId());
      }
    }
    trigger.id = copy->id;
    trigger.constraint_id = copy->constraint_id;
    trigger.comment = copy->comment;
    *copy = std::move(trigger);
  }
  std::ranges::sort(table.triggers, {}, &Trigger::name);
  editor_.Put(std::move(table));
  return MakeOkStatus();
}

Status InheritanceEditor::InheritIndex(const Table& parent, const Index& parent_index) {
  if (GetTable().FindInheritedIndex(parent_index.id) != nullptr) return MakeOkStatus();
  const auto can_attach = [&](const Index* own) {
    // A new primary key stores the rows, which an adopted unique constraint would not.
    return parent.IsPrimaryKey(parent_index) == GetTable().IsPrimaryKey(*own) &&
           CanInheritIndex({&parent, &parent_index}, {&GetTable(), own});
  };
  // The commit of a concurrent CREATE INDEX would revert the change of an existing index.
  if (std::ranges::any_of(GetTable().ListIndexes(), can_attach))
    RETURN_IF_ERROR(editor_.LockObject(table_id_, TableLockMode::kShareUpdateExclusive));
  for (const Index* own : GetTable().ListIndexes()) {
    if (!can_attach(own)) continue;
    Table table = GetTable();
    table.GetMutableIndex(own->id).inherited_id = parent_index.id;
    editor_.Put(std::move(table));
    return MakeOkStatus();
  }
  Index index = parent_index;
  index.inherited_id = parent_index.id;
  index.comment.clear();
  for (const Table* sibling : editor_.GetCatalog().GetPartitions(parent.id).ListAll()) {
    const Index* other = sibling->FindInheritedIndex(parent_index.id);
    if (other == nullptr || !other->binding) continue;
    index.binding = other->binding;  // Unlike that of the parent, it has followed later DDL.
    break;
  }
  return TableCopier(*this).AddIndexCopy(parent, std::move(index));
}

}  // namespace tallydb::sql
