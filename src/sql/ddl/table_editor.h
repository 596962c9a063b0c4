#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/interrupt_scope.h"
#include "sql/ddl/schema_editor.h"

namespace tallydb::sql {

// Changes the definition of one table, which the caller has locked, and checks or rewrites its
// rows. Each method leaves the new definition in the transaction's catalog. Column methods are in
// table_columns.cc, constraint methods in table_constraints.cc, and those for partitions in
// table_inheritance.cc.
class TableEditor {
 public:
  // `is_new` is true during CREATE TABLE, when the table has no rows.
  TableEditor(SchemaEditor& editor, ObjectId table_id, bool is_new = false)
      : editor_(editor), table_id_(table_id), is_new_(is_new) {}

  const Table& GetTable() const { return *editor_.GetCatalog().FindTable(table_id_); }

  // Does not add the CHECK, key and foreign key constraints of the column; see AddConstraints.
  Status AddColumn(const PgQuery__ColumnDef& definition);
  Status AddQueryColumns(const std::vector<Column>& columns);  // To a new table.
  // LIKE: appends the columns of the locked `source`, with the parts that `options` includes.
  // CopyIndexes follows once the new table has its own constraints.
  Status CopyDefinition(const Table& source, uint32_t options);
  Status CopyIndexes(const Table& source, uint32_t options);

  Status SetNotNull(int column_index, bool is_not_null);
  Status SetDefault(int column_index, const ParseNode* expression);  // Null drops the default.
  // Changes the types together, in at most one rewrite: every USING expression reads the old row.
  Status SetTypes(const std::map<int, const PgQuery__ColumnDef*>& definitions_by_column);
  Status AddIdentity(int column_index, const PgQuery__Constraint& constraint);
  Status ChangeIdentity(int column_index, ParseNodeList options);
  Status DropIdentity(int column_index, bool is_missing_ok);

  Status DropGeneration(int column_index, bool is_missing_ok);

  // kDependent selects the checks and foreign keys, and kIndependent all others.
  enum class ConstraintFilter : uint8_t { kAll, kIndependent, kDependent };
  // Adds the constraints among `elements`, which are ColumnDef and Constraint nodes.
  Status AddConstraints(ParseNodeList elements, ConstraintFilter filter = ConstraintFilter::kAll);
  Status DropConstraint(std::string_view name, bool is_missing_ok, bool should_cascade);
  Status ValidateConstraint(std::string_view name);
  // ALTER CONSTRAINT: sets whether a foreign key is deferred.
  Status ChangeDeferral(const PgQuery__Constraint& constraint);

  // Completes `index` (identifier, keyspace and, if it has none, name) and returns its identifier.
  // Writes its entries if index.is_valid.
  Result<ObjectId> AddIndex(Index index, std::string_view name_label);

  void MarkIndexValid(ObjectId index_id);

  // The arguments are those of an ObjectAddress. Only DropObjects, which finds what depends on the
  // part, calls RemovePart.
  Status RemovePart(ObjectPart part, uint32_t part_id);
  Status RenamePart(ObjectPart part, uint32_t part_id, std::string_view new_name);
  // Moves the rows to new keyspaces with the definition `table`. See RewriteTable for
  // `expressions`. Generated columns keep their values, and CHECK constraints are evaluated only if
  // `should_validate`: both can call functions, and the role need not own the table.
  Status Rewrite(Table table, std::vector<std::string> expressions = {},
                 bool should_validate = false);
  Status Truncate();
  Status ChangeStorageParameters(ParseNodeList options, bool is_reset);

  // These give a partition the parts of `parent`, or mark equal ones that it has as inherited.
  Status InheritConstraints(const Table& parent);
  Status InheritTriggers(const Table& parent);
  Status InheritIndex(const Table& parent, const Index& parent_index);
  // At the end of a statement: repeats its changes to a partitioned table in each partition.
  Status UpdatePartitions(bool has_only_keyword);
  // After that: rejects a definition that partitioning does not allow.
  Status CheckPartitioning() const;
  Status RevalidateReferencingKeys();

 private:
  // Call before each column or constraint, without a reference to a definition of a new table.
  // Each stores a copy of the whole definition.
  Status BeginElement() {
    TransactionCatalog& catalog = *editor_.GetEnvironment().catalog;
    if (is_new_ && catalog.GetCommitted()->FindObject(table_id_) == nullptr)
      catalog.ReleaseStaleDefinitions(table_id_);
    return CheckScopedInterrupts();
  }

  Status RemoveDisinheritedParts(const Table& parent);
  Status InheritColumns(const Table& old_parent, const Table& parent);
  // Adds `index`, a copy of one of `source`, with a generated name.
  Status AddIndexCopy(const Table& source, Index index);

  Status AddCheck(const PgQuery__Constraint& constraint);
  Status StoreCheck(CheckConstraint check);                  // Assigns its identifier.
  Status AdoptIndex(const PgQuery__Constraint& constraint);  // UNIQUE USING INDEX.
  // `column_name` is empty for a table constraint.
  // `index` has its deferral fields set.
  Status AddKey(const PgQuery__Constraint& constraint, std::string_view column_name, Index index);
  // `key` has its deferral fields set.
  Status AddForeignKey(const PgQuery__Constraint& constraint, std::string_view column_name,
                       ForeignKey key);
  Status AddPrimaryKey(Index index);
  Status SetPrimaryKey(Table table, Index index);
  // Checks the columns, reserves the name and allocates the identifier and the keyspace.
  Status CompleteIndex(Index& index, std::string_view column_names, std::string_view name_label);
  Status CheckConstraintNameIsUnused(std::string_view name) const;
  // Returns `given_name` if it is not empty, and otherwise generates one.
  Result<std::string> ChooseConstraintName(std::string_view given_name,
                                           const std::vector<int>& column_indexes,
                                           std::string_view label) const;
  // Checks the foreign keys, in both directions, that include the column.
  Status RevalidateForeignKeys(int column_index);
  Status LockAndValidateKeys(absl::FunctionRef<std::vector<ReferencingKey>()> list_keys);

  Status CopyColumn(const Table& source, int column_index, uint32_t options);
  // Completes a generated column, whose expression can read columns that are defined after it.
  Status SetGeneration(std::string_view column_name, const ParseNode& expression);

  Status CheckIsNotIdentity(int column_index) const;

  Status RenameColumn(int column_index, std::string_view new_name);
  Status RenameIndex(ObjectId index_id, std::string_view new_name);
  // Returns the table with the columns that this statement has dropped, which USING can still read.
  Table GetTableWithDroppedColumns() const;
  Status AssignNewKeyspaces(Table& table);

  SchemaEditor& editor_;
  const ObjectId table_id_;
  const bool is_new_;
  std::set<ObjectId> named_key_ids_;  // The new key constraints whose names are not generated.
};

// Replaces each stored expression of `table`. Returns whether one has changed.
bool TransformExpressions(Table& table,
                          absl::FunctionRef<std::string(const std::string&)> transform);

// Accepts the names of the only collation, which compares bytes.
Status CheckCollation(ParseNodeList name);

// Fails unless an index can order values of `type`.
Status CheckKeyType(const Type& type);

// Returns a column of a partitioned table as its partitions have it.
Column MakeInheritedColumn(const Column& parent_column);
bool CanInheritColumn(const Column& parent_column, const Column& column);
// True if the index `child` equals `parent` and is not yet attached.
bool CanInheritIndex(const Relation& parent, const Relation& child);

}  // namespace tallydb::sql
