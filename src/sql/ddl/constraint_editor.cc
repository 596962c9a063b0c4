#include "sql/ddl/constraint_editor.h"

#include <absl/strings/str_join.h>

#include <algorithm>

#include "sql/analyzer/schema_expressions.h"
#include "sql/analyzer/write_rules.h"
#include "sql/ddl/column_editor.h"
#include "sql/ddl/drop_statement.h"
#include "sql/ddl/index_editor.h"
#include "sql/ddl/object_lookup.h"
#include "sql/ddl/partition_statements.h"
#include "sql/ddl/policy_statements.h"
#include "sql/ddl/storage_parameters.h"
#include "sql/ddl/table_rewriter.h"
#include "sql/executor/index_builds/table_operations.h"
#include "sql/executor/writes/deferrable_keys.h"

namespace tallydb::sql {
namespace {

// A constraint with the name of the column that it follows, if any.
struct ConstraintElement {
  const PgQuery__Constraint* constraint = nullptr;
  std::string_view column_name;
  bool is_deferrable = false;
  bool is_initially_deferred = false;
};

// Returns the step in which a constraint is added, or nullopt if it is a property of its column. A
// foreign key can reference a key of the same statement.
Result<std::optional<int>> GetConstraintStep(const PgQuery__Constraint& constraint) {
  switch (constraint.contype) {
    case PG_QUERY__CONSTR_TYPE__CONSTR_CHECK:
      return 0;
    case PG_QUERY__CONSTR_TYPE__CONSTR_PRIMARY:
      return 1;
    case PG_QUERY__CONSTR_TYPE__CONSTR_UNIQUE:
      return 2;
    case PG_QUERY__CONSTR_TYPE__CONSTR_FOREIGN:
      return 3;
    case PG_QUERY__CONSTR_TYPE__CONSTR_GENERATED:
      return -1;
    case PG_QUERY__CONSTR_TYPE__CONSTR_EXCLUSION:
      return MakeUnsupportedError("an EXCLUDE constraint");
    default:
      return std::nullopt;
  }
}

// Resolves `names`, or `column_name` if there are none.
Result<std::vector<int>> ResolveColumns(const Table& table, ParseNodeList names,
                                        std::string_view column_name = {}) {
  std::vector<int> column_indexes;
  for (size_t i = 0; i < std::max<size_t>(names.size(), 1); ++i) {
    ASSIGN_OR_RETURN(const int column_index,
                     table.ResolveColumn(names.empty() ? column_name : GetStringValue(*names[i])));
    column_indexes.push_back(column_index);
  }
  return column_indexes;
}

std::string JoinColumnNames(const Table& table, const std::vector<int>& column_indexes) {
  return absl::StrJoin(column_indexes, "_", [&](std::string* output, int column_index) {
    output->append(table.columns[column_index].name);
  });
}

const Index* FindConstraintIndex(const Table& table, std::string_view name) {
  for (const Index* index : table.ListIndexes()) {
    if (index->constraint_id != kNoObjectId && index->name == name) return index;
  }
  return nullptr;
}

Status MakeUnknownConstraintError(const Table& table, std::string_view name) {
  return MakeError(StatusCode::kUndefinedObject,
                   "constraint \"{}\" of relation \"{}\" does not exist", name, table.name);
}

Status CheckHasNoPrimaryKey(const Table& table) {
  if (table.FindPrimaryKey() == nullptr) return {};
  return MakeError(StatusCode::kInvalidTableDefinition,
                   "multiple primary keys for table \"{}\" are not allowed", table.name);
}

Status CheckReferencesPrivilege(const SchemaEditor& editor, const Table& parent,
                                const ForeignKey& key) {
  const Catalog& catalog = editor.GetCatalog();
  for (const int index : key.parent_column_indexes) {
    const PrivilegeSet privileges =
        catalog.GetPrivileges(editor.GetRoleId(), parent.access) |
        catalog.GetColumnPrivileges(editor.GetRoleId(), parent.columns[index]);
    if ((privileges & kPrivilegeReferences) == 0)
      return MakeError(StatusCode::kInsufficientPrivilege, "permission denied for table {}",
                       parent.name);
  }
  return {};
}

// Sets the parent columns and the parent index of `key`.
Status ResolveParentKey(const Table& parent, ParseNodeList column_names, ForeignKey& key) {
  if (!column_names.empty()) {
    ASSIGN_OR_RETURN(key.parent_column_indexes, ResolveColumns(parent, column_names));
  } else if (const Index* primary_key = parent.FindPrimaryKey()) {
    key.parent_column_indexes = primary_key->ListColumnIndexes();
  } else {
    return MakeError(StatusCode::kUndefinedObject,
                     "there is no primary key for referenced table \"{}\"", parent.name);
  }
  for (const Index* index : parent.ListIndexes()) {
    if (index->is_unique && index->is_valid && index->predicate.empty() &&
        std::ranges::is_permutation(index->ListColumnIndexes(), key.parent_column_indexes)) {
      key.parent_index_id = index->id;
      return MakeOkStatus();
    }
  }
  for (const Index& index : parent.indexes) {
    if (index.is_deferrable &&
        std::ranges::is_permutation(index.ListColumnIndexes(), key.parent_column_indexes))
      return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                       "cannot use a deferrable unique constraint for referenced table \"{}\"",
                       parent.name);
  }
  return MakeError(StatusCode::kInvalidForeignKey,
                   "there is no unique constraint matching given keys for referenced table \"{}\"",
                   parent.name);
}

Status CheckForeignKeyTypes(const Table& child, const Table& parent, const ForeignKey& key) {
  if (key.column_indexes.size() != key.parent_column_indexes.size()) {
    return {StatusCode::kInvalidForeignKey,
            "number of referencing and referenced columns for foreign key disagree"};
  }
  for (size_t i = 0; i < key.column_indexes.size(); ++i) {
    const Column& column = child.columns[key.column_indexes[i]];
    const Column& parent_column = parent.columns[key.parent_column_indexes[i]];
    const auto assigns_key = [](ReferentialAction action) {
      return action == ReferentialAction::kSetNull || action == ReferentialAction::kSetDefault;
    };
    if (column.is_generated && (assigns_key(key.on_delete) || assigns_key(key.on_update) ||
                                key.on_update == ReferentialAction::kCascade)) {
      return MakeError(StatusCode::kSyntaxError,
                       "an action of foreign key \"{}\" would assign generated column \"{}\"",
                       key.name, column.name);
    }

    const TypeId type = column.type.id;
    const TypeId parent_type = parent_column.type.id;
    const auto is_varying_text = [](TypeId id) {
      return id == TypeId::kText || id == TypeId::kVarchar;
    };
    if ((type == parent_type &&
         CanCoerce(column.type, parent_column.type, CastContext::kImplicit)) ||
        (IsIntegerType(type) && (IsIntegerType(parent_type) || parent_type == TypeId::kNumeric)) ||
        (is_varying_text(type) && is_varying_text(parent_type))) {
      continue;
    }
    const bool is_valid_in_postgresql =
        CanCoerce(column.type, parent_column.type, CastContext::kImplicit);
    return MakeError(is_valid_in_postgresql ? StatusCode::kFeatureNotSupported
                                            : StatusCode::kDatatypeMismatch,
                     "foreign key constraint \"{}\" cannot be implemented", key.name)
        .WithDetail(fmt::format(
            "Key columns \"{}\" and \"{}\" are of incompatible types: {} and {}.", column.name,
            parent_column.name, FormatTypeName(column.type), FormatTypeName(parent_column.type)));
  }
  return MakeOkStatus();
}

// PostgreSQL applies the forced policies of the parent's owner to this validation, although not to
// later checks of `key`. They cannot affect an empty `table`.
Status ValidateReferencingRows(SchemaEditor& editor, const Table& table, const ForeignKey& key) {
  const auto is_null = [&](int index) { return editor.IsNullInEveryRow(table.id, index); };
  if (std::ranges::any_of(key.column_indexes, is_null)) return {};
  const Catalog& catalog = editor.GetCatalog();
  const Table& parent = *catalog.FindTable(key.parent_table_id);
  if (!catalog.AppliesPolicies(editor.GetRoleId(), parent) ||
      !catalog.InheritsRole(editor.GetRoleId(), parent.access.owner_id))
    return ValidateForeignKey(catalog, table, key, editor.GetEnvironment());
  return VisitTableRows(table, editor.GetEnvironment(), [&](std::span<const Value>) -> Status {
    return MakeUnsupportedError(
               fmt::format(
                   "validating a foreign key to table \"{}\" under FORCE ROW LEVEL SECURITY",
                   parent.name))
        .WithHint("Use NO FORCE ROW LEVEL SECURITY, and restore FORCE in the same transaction.");
  });
}

}  // namespace

Status ConstraintEditor::AddConstraints(ParseNodeList elements, ConstraintFilter filter) {
  std::multimap<int, ConstraintElement> elements_by_step;
  for (ParseNode* const& element : elements) {
    const bool is_column = element->node_case == PG_QUERY__NODE__NODE_COLUMN_DEF;
    ConstraintElement* previous = nullptr;
    for (const ParseNode* node :
         is_column ? PARSE_LIST(*element->column_def, constraints) : ParseNodeList(&element, 1)) {
      const PgQuery__Constraint& constraint = *node->constraint;
      // After a column, DEFERRABLE and INITIALLY DEFERRED are nodes of their own.
      const bool is_deferred = constraint.contype == PG_QUERY__CONSTR_TYPE__CONSTR_ATTR_DEFERRED;
      if (is_deferred || constraint.contype == PG_QUERY__CONSTR_TYPE__CONSTR_ATTR_DEFERRABLE) {
        if (previous == nullptr) return {StatusCode::kSyntaxError, "misplaced DEFERRABLE clause"};
        previous->is_deferrable = true;
        previous->is_initially_deferred |= is_deferred;
      }
      if (constraint.contype >= PG_QUERY__CONSTR_TYPE__CONSTR_ATTR_DEFERRABLE) continue;
      ASSIGN_OR_RETURN(const std::optional<int> step, GetConstraintStep(constraint));
      const ConstraintElement item{&constraint, is_column ? element->column_def->colname : "",
                                   constraint.deferrable != 0, constraint.initdeferred != 0};
      previous = step ? &elements_by_step.emplace(*step, item)->second : nullptr;
    }
  }
  for (const auto& [step, element] : elements_by_step) {
    RETURN_IF_ERROR(BeginElement());
    const PgQuery__Constraint& constraint = *element.constraint;
    const bool is_dependent = constraint.contype == PG_QUERY__CONSTR_TYPE__CONSTR_FOREIGN ||
                              constraint.contype == PG_QUERY__CONSTR_TYPE__CONSTR_CHECK;
    if (filter == (is_dependent ? ConstraintFilter::kIndependent : ConstraintFilter::kDependent))
      continue;
    if (constraint.contype == PG_QUERY__CONSTR_TYPE__CONSTR_FOREIGN) {
      RETURN_IF_ERROR(AddForeignKey(constraint, element.column_name,
                                    {.is_deferrable = element.is_deferrable,
                                     .is_initially_deferred = element.is_initially_deferred}));
    } else if (element.is_deferrable &&
               constraint.contype != PG_QUERY__CONSTR_TYPE__CONSTR_UNIQUE) {
      return MakeUnsupportedError("DEFERRABLE on a constraint other than UNIQUE or FOREIGN KEY");
    } else if (constraint.contype == PG_QUERY__CONSTR_TYPE__CONSTR_GENERATED) {
      RETURN_IF_ERROR(ColumnEditor(*this).SetGeneration(element.column_name, *constraint.raw_expr));
    } else if (constraint.contype == PG_QUERY__CONSTR_TYPE__CONSTR_CHECK) {
      RETURN_IF_ERROR(AddCheck(constraint));
    } else {
      RETURN_IF_ERROR(AddKey(constraint, element.column_name,
                             {.is_deferrable = element.is_deferrable,
                              .is_initially_deferred = element.is_initially_deferred}));
    }
  }
  return MakeOkStatus();
}

Status ConstraintEditor::AddCheck(const PgQuery__Constraint& constraint) {
  const Table& table = GetTable();
  ASSIGN_OR_RETURN(auto properties,
                   AnalyzeCheckConstraint(*constraint.raw_expr, table, editor_.GetSchemaContext()));
  // A generated name includes the column only if there is exactly one.
  if (properties.column_indexes.size() > 1) properties.column_indexes.clear();
  CheckConstraint check{.is_validated = is_new_ || !constraint.skip_validation,
                        .is_inheritable = !constraint.is_no_inherit};
  ASSIGN_OR_RETURN(check.name,
                   ChooseConstraintName(constraint.conname, properties.column_indexes, "check"));
  ASSIGN_OR_RETURN(
      check.expression,
      editor_.FormatExpression(*constraint.raw_expr, properties.bindings, check.conversion_rules));
  return StoreCheck(std::move(check));
}

Status ConstraintEditor::StoreCheck(CheckConstraint check) {
  Table table = GetTable();
  ASSIGN_OR_RETURN(check.id, editor_.AllocateId());
  if (!is_new_ && check.is_validated) {
    RETURN_IF_ERROR(ValidateCheck(editor_.GetCatalog(), table, check, editor_.GetEnvironment()));
  }
  table.checks.push_back(std::move(check));
  std::ranges::sort(table.checks, {}, &CheckConstraint::name);
  editor_.Put(std::move(table));
  return MakeOkStatus();
}

Status ConstraintEditor::AddKey(const PgQuery__Constraint& constraint, std::string_view column_name,
                                Index index) {
  if (*constraint.indexname != '\0' && index.is_deferrable)
    return MakeUnsupportedError("DEFERRABLE with USING INDEX");
  if (*constraint.indexname != '\0') return AdoptIndex(constraint);
  if (*constraint.indexspace != '\0') return MakeUnsupportedError("TABLESPACE");
  RETURN_IF_ERROR(CheckCanCreateInSchema(editor_, GetTable().schema_id));

  const bool is_primary = constraint.contype == PG_QUERY__CONSTR_TYPE__CONSTR_PRIMARY;
  ASSIGN_OR_RETURN(const std::vector<int> column_indexes,
                   ResolveColumns(GetTable(), PARSE_LIST(constraint, keys), column_name));
  index.name = constraint.conname;
  index.is_unique = !index.is_deferrable;
  index.has_equal_nulls = constraint.nulls_not_distinct != 0;
  RETURN_IF_ERROR(SetStorageParameters(RelationKind::kIndex, PARSE_LIST(constraint, options),
                                       index.storage_parameters));
  for (const int column_index : column_indexes) {
    if (index.HasColumn(column_index)) {
      return MakeError(StatusCode::kDuplicateColumn, "column \"{}\" appears twice in a key",
                       GetTable().columns[column_index].name);
    }
    index.columns.push_back({column_index});
  }
  if (constraint.n_including != 0) {
    ASSIGN_OR_RETURN(index.included_column_indexes,
                     ResolveColumns(GetTable(), PARSE_LIST(constraint, including)));
  }
  // As in PostgreSQL, CREATE TABLE makes one index for keys that repeat each other.
  for (const Index* other_index : GetTable().ListIndexes()) {
    if (!is_new_ || is_primary || other_index->has_equal_nulls != index.has_equal_nulls ||
        other_index->is_deferrable != index.is_deferrable ||
        other_index->is_initially_deferred != index.is_initially_deferred ||
        other_index->ListColumnIndexes() != column_indexes ||
        other_index->included_column_indexes != index.included_column_indexes)
      continue;
    const bool takes_name = !index.name.empty() &&
                            named_key_ids_.insert(other_index->constraint_id).second &&
                            index.name != other_index->name;
    return takes_name ? IndexEditor(*this).RenameIndex(other_index->id, index.name)
                      : MakeOkStatus();
  }
  ASSIGN_OR_RETURN(index.constraint_id, editor_.AllocateId());
  if (!index.name.empty()) named_key_ids_.insert(index.constraint_id);
  if (is_primary) return AddPrimaryKey(std::move(index));
  RETURN_IF_ERROR(IndexEditor(*this).AddIndex(index, "key").GetStatus());
  return index.is_deferrable ? ValidateDeferrableKeys(GetTable(), editor_.GetEnvironment())
                             : Status();
}

Status ConstraintEditor::AddPrimaryKey(Index index) {
  RETURN_IF_ERROR(CheckHasNoPrimaryKey(GetTable()));
  RETURN_IF_ERROR(IndexEditor(*this).CompleteIndex(index, "", "pkey"));
  Table table = GetTable();
  for (const IndexColumn& column : index.columns)
    table.columns[column.column_index].is_not_null = true;
  index.keyspace = table.keyspace;
  table.primary_key = std::move(index);
  if (!is_new_) return TableRewriter(*this).Rewrite(std::move(table));
  editor_.Put(std::move(table));
  return MakeOkStatus();
}

Status ConstraintEditor::AdoptPrimaryKey(const Index& index) {
  if (index.has_equal_nulls)
    return {StatusCode::kInvalidTableDefinition,
            "primary keys cannot use NULLS NOT DISTINCT indexes"};
  RETURN_IF_ERROR(CheckHasNoPrimaryKey(GetTable()));
  for (const IndexColumn& column : index.columns)
    RETURN_IF_ERROR(ColumnEditor(*this).SetNotNull(column.column_index, true));
  Table table = GetTable();
  table.GetMutableIndex(index.id).is_secondary_primary_key = true;
  ASSIGN_OR_RETURN(const bool should_rewrite, TableRewriter(*this).ShouldRewriteForNewKey());
  if (should_rewrite) return TableRewriter(*this).Rewrite(std::move(table));
  editor_.Put(std::move(table));
  return MakeOkStatus();
}

Status ConstraintEditor::AdoptIndex(const PgQuery__Constraint& constraint) {
  if (GetTable().IsPartitioned()) return MakeUnsupportedError("USING INDEX on a partitioned table");

  const Index* index = FindByName(GetTable().indexes, constraint.indexname);
  if (index == nullptr &&
      editor_.GetCatalog().FindRelation(GetTable().schema_id, constraint.indexname).index !=
          nullptr) {
    return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                     "index \"{}\" is not a secondary index of table \"{}\"", constraint.indexname,
                     GetTable().name);
  }
  if (index == nullptr) {
    return MakeError(StatusCode::kUndefinedObject, "index \"{}\" does not exist on table \"{}\"",
                     constraint.indexname, GetTable().name);
  }
  if (index->constraint_id != kNoObjectId || !index->is_valid) {
    return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                     "index \"{}\" is not valid or already belongs to a constraint", index->name);
  }
  const bool has_default_order =
      std::ranges::none_of(index->columns, [](const IndexColumn& column) {
        return column.is_descending || column.is_nulls_first || !column.operator_class.empty();
      });
  if (!index->is_unique || !index->predicate.empty() || index->HasExpression() ||
      !has_default_order) {
    return MakeError(
        StatusCode::kWrongObjectType,
        "\"{}\" must be a unique index with no predicate, no expression and the default order",
        index->name);
  }
  const std::string name = *constraint.conname != '\0' ? constraint.conname : index->name;
  RETURN_IF_ERROR(CheckConstraintNameIsUnused(name));
  if (name != index->name) RETURN_IF_ERROR(IndexEditor(*this).RenameIndex(index->id, name));
  Table table = GetTable();
  ASSIGN_OR_RETURN(table.GetMutableIndex(index->id).constraint_id, editor_.AllocateId());
  editor_.Put(std::move(table));
  if (constraint.contype != PG_QUERY__CONSTR_TYPE__CONSTR_PRIMARY) return MakeOkStatus();
  return AdoptPrimaryKey(*index);
}

Status ConstraintEditor::AddForeignKey(const PgQuery__Constraint& constraint,
                                       std::string_view column_name, ForeignKey key) {
  if (constraint.n_fk_del_set_cols != 0) return MakeUnsupportedError("ON DELETE SET with columns");
  // With one column, MATCH FULL and MATCH SIMPLE are the same.
  if (*constraint.fk_matchtype == 'f' && constraint.n_fk_attrs > 1) {
    return MakeUnsupportedError("MATCH FULL");
  }
  // The lock makes the parent's writers compile their statements again.
  ASSIGN_OR_RETURN(const Relation parent,
                   editor_.LockRelation(QualifiedName::FromRangeVariable(*constraint.pktable),
                                        {.lock_mode = TableLockMode::kShareRowExclusive,
                                         .accepted_privileges = kPrivilegeReferences,
                                         .accepts_column_privileges = true}));
  RETURN_IF_ERROR(
      LockPartitions(editor_, parent.table->id, TableLockMode::kShareRowExclusive).GetStatus());
  Table table = GetTable();
  if (table.IsTemporary() != parent.table->IsTemporary())
    return {StatusCode::kInvalidTableDefinition,
            "a foreign key cannot connect a temporary and a permanent table"};
  if (parent.table->is_unlogged && !table.is_unlogged)
    return {StatusCode::kInvalidTableDefinition,
            "a logged table cannot reference an unlogged table"};
  if (parent.table->commit_action == CommitAction::kDeleteRows &&
      table.commit_action != CommitAction::kDeleteRows)
    return MakeUnsupportedError(
        "a foreign key to a table with ON COMMIT DELETE ROWS from one without it");
  key.parent_table_id = parent.table->id;
  key.on_update = ReferentialAction{*constraint.fk_upd_action};
  key.on_delete = ReferentialAction{*constraint.fk_del_action};
  key.is_validated = is_new_ || !constraint.skip_validation;
  ASSIGN_OR_RETURN(key.column_indexes,
                   ResolveColumns(table, PARSE_LIST(constraint, fk_attrs), column_name));
  ASSIGN_OR_RETURN(key.name, ChooseConstraintName(constraint.conname, key.column_indexes, "fkey"));
  RETURN_IF_ERROR(ResolveParentKey(*parent.table, PARSE_LIST(constraint, pk_attrs), key));
  RETURN_IF_ERROR(CheckReferencesPrivilege(editor_, *parent.table, key));
  RETURN_IF_ERROR(CheckForeignKeyTypes(table, *parent.table, key));
  ASSIGN_OR_RETURN(key.id, editor_.AllocateId());
  if (!is_new_ && key.is_validated) RETURN_IF_ERROR(ValidateReferencingRows(editor_, table, key));
  table.foreign_keys.push_back(std::move(key));
  editor_.Put(std::move(table));
  return MakeOkStatus();
}

Result<std::string> ConstraintEditor::ChooseConstraintName(std::string_view given_name,
                                                           const std::vector<int>& column_indexes,
                                                           std::string_view label) const {
  if (!given_name.empty()) {
    RETURN_IF_ERROR(CheckConstraintNameIsUnused(given_name));
    return std::string(given_name);
  }
  const std::string column_names = JoinColumnNames(GetTable(), column_indexes);
  for (int attempt = 0;; ++attempt) {
    std::string name = MakeObjectName(GetTable().name, column_names, label, attempt);
    // As in PostgreSQL, a generated name is unique among the tables of its schema.
    const auto uses_name = [&](const auto& entry) {
      return entry.second->schema_id == GetTable().schema_id && entry.second->HasConstraint(name);
    };
    if (std::ranges::none_of(editor_.GetCatalog().GetTables(), uses_name)) return name;
  }
}

Status ConstraintEditor::DropConstraint(std::string_view name, bool is_missing_ok,
                                        bool should_cascade) {
  const Result<ObjectAddress> address =
      ResolveTablePart(GetTable(), PG_QUERY__OBJECT_TYPE__OBJECT_TABCONSTRAINT, name);
  if (!address.IsOk()) return editor_.SkipErrorIf(is_missing_ok, address.GetStatus());
  return DropObjects(editor_, {*address}, should_cascade);
}

Status ConstraintEditor::ChangeDeferral(const PgQuery__Constraint& constraint) {
  Table table = GetTable();
  if (!table.HasConstraint(constraint.conname))
    return MakeUnknownConstraintError(table, constraint.conname);
  ForeignKey* key = FindByName(table.foreign_keys, constraint.conname);
  if (key == nullptr)
    return MakeError(StatusCode::kWrongObjectType,
                     "constraint \"{}\" is not a foreign key constraint", constraint.conname);
  key->is_deferrable = constraint.deferrable;
  key->is_initially_deferred = constraint.initdeferred;
  editor_.Put(std::move(table));
  return MakeOkStatus();
}

Status ConstraintEditor::ValidateConstraint(std::string_view name) {
  Table table = GetTable();
  if (CheckConstraint* check = FindByName(table.checks, name)) {
    RETURN_IF_ERROR(ValidateCheck(editor_.GetCatalog(), table, *check, editor_.GetEnvironment()));
    check->is_validated = true;
  } else if (ForeignKey* key = FindByName(table.foreign_keys, name)) {
    RETURN_IF_ERROR(editor_.LockObject(key->parent_table_id, TableLockMode::kRowShare));
    RETURN_IF_ERROR(ValidateReferencingRows(editor_, table, *key));
    key->is_validated = true;
  } else if (FindConstraintIndex(table, name) != nullptr) {
    return MakeError(
        StatusCode::kWrongObjectType,
        "constraint \"{}\" of relation \"{}\" is not a foreign key or check constraint", name,
        table.name);
  } else {
    return MakeUnknownConstraintError(table, name);
  }
  editor_.Put(std::move(table));
  return MakeOkStatus();
}

Status ConstraintEditor::RevalidateReferencingKeys() {
  return LockAndValidateKeys(/*reads_rows=*/true,
                             [&] { return editor_.GetCatalog().ListReferencingKeys(table_id_); });
}

Status ConstraintEditor::RevalidateForeignKeys(int column_index, bool has_new_values) {
  return LockAndValidateKeys(has_new_values, [&] {
    std::vector<ReferencingKey> keys = editor_.GetCatalog().ListReferencingKeys(table_id_);
    std::erase_if(keys, [&](const ReferencingKey& key) {
      return std::ranges::count(key.foreign_key->parent_column_indexes, column_index) == 0;
    });
    for (const ForeignKey& key : GetTable().foreign_keys) {
      if (std::ranges::count(key.column_indexes, column_index) != 0)
        keys.push_back({&GetTable(), &key});
    }
    return keys;
  });
}

Status ConstraintEditor::LockAndValidateKeys(
    bool reads_rows, absl::FunctionRef<std::vector<ReferencingKey>()> list_keys) {
  for (const auto& [child, key] : list_keys()) {
    RETURN_IF_ERROR(LockAgainstWriters(editor_, child->id));
    RETURN_IF_ERROR(LockAgainstWriters(editor_, key->parent_table_id));
  }
  const Catalog& catalog = editor_.GetCatalog();
  for (const auto& [child, key] : list_keys()) {
    RETURN_IF_ERROR(CheckForeignKeyTypes(*child, *catalog.FindTable(key->parent_table_id), *key));
    if (!key->is_validated || !reads_rows) continue;
    for (const Table* table :
         child->IsPartitioned() ? catalog.GetPartitions(child->id).ListAll() : std::vector{child})
      RETURN_IF_ERROR(ValidateReferencingRows(editor_, *table, *key));
  }
  return MakeOkStatus();
}

}  // namespace tallydb::sql
