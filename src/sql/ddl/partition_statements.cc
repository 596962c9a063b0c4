#include "sql/ddl/partition_statements.h"

#include <set>

#include "sql/ddl/column_editor.h"
#include "sql/ddl/column_renumbering.h"
#include "sql/ddl/constraint_editor.h"
#include "sql/ddl/index_editor.h"
#include "sql/ddl/inheritance_editor.h"
#include "sql/ddl/object_lookup.h"
#include "sql/ddl/object_statements.h"
#include "sql/ddl/possible_values.h"
#include "sql/ddl/table_rewriter.h"
#include "sql/ddl/unbound_indexes.h"
#include "sql/deparser/definitions.h"
#include "sql/deparser/version1_text.h"
#include "sql/executor/index_builds/table_operations.h"
#include "sql/executor/partition_predicates.h"
#include "sql/names/index_binding.h"
#include "sql/types/key_codec.h"
#include "sql/types/strings.h"

namespace tallydb::sql {
namespace {

Status CheckIsPartitioned(const Table& table) {
  if (table.IsPartitioned()) return MakeOkStatus();
  return MakeError(StatusCode::kInvalidObjectDefinition, "table \"{}\" is not partitioned",
                   table.name);
}

Result<std::string> EncodeBoundValue(const SchemaEditor& editor, const Type& type,
                                     const ParseNode& node) {
  Arena arena;
  EvaluationContext context = editor.GetEvaluationContext();
  context.arena = &arena;
  const Result<Value> value = EvaluateStandaloneExpression(node, type, context);
  if (value.GetStatus().GetCode() == StatusCode::kUndefinedColumn)
    return MakeUnsupportedError("a column reference in a partition bound");
  RETURN_IF_ERROR(value.GetStatus());
  return EncodePartitionKey(*value);
}

Result<std::string> EncodeRangeBound(const SchemaEditor& editor, const Type& type,
                                     ParseNodeList values) {
  if (values.size() != 1)
    return Status(StatusCode::kInvalidTableDefinition,
                  "FROM and TO must specify exactly one value per partitioning column");
  if (values[0]->node_case == PG_QUERY__NODE__NODE_COLUMN_REF) {
    const std::string_view name = GetStringValue(*values[0]->column_ref->fields[0]);
    if (name == "minvalue") return std::string();
    if (name == "maxvalue") return EncodePartitionKey(Value());
  }
  ASSIGN_OR_RETURN(std::string key, EncodeBoundValue(editor, type, *values[0]));
  if (key != EncodePartitionKey(Value())) return key;
  return Status(StatusCode::kInvalidObjectDefinition, "cannot specify NULL in range bound");
}

Status MakeOverlapError(const Table& other) {
  return MakeError(StatusCode::kInvalidObjectDefinition,
                   "the partition would overlap partition \"{}\"", other.name);
}

Status CheckHashBound(const PartitionBound& bound, const PartitionSet& partitions) {
  if (bound.remainder >= bound.modulus)
    return {StatusCode::kInvalidTableDefinition,
            "remainder for hash partition must be less than modulus"};
  for (const Table* other : partitions.ListAll()) {
    const auto [smaller, larger] = std::minmax(bound.modulus, other->partition_bound.modulus);
    if (larger % smaller != 0)
      return {StatusCode::kInvalidObjectDefinition,
              "every hash partition modulus must be a factor of the next larger modulus"};
    if (bound.remainder % smaller == other->partition_bound.remainder % smaller)
      return MakeOverlapError(*other);
  }
  return {};
}

// Returns the bound of a new partition of `parent`, which overlaps no other.
Result<PartitionBound> MakeBound(const SchemaEditor& editor, const Table& parent,
                                 const PgQuery__PartitionBoundSpec& specification) {
  const PartitionStrategy strategy = parent.partition_strategy;
  if (specification.is_default ? strategy == PartitionStrategy::kHash
                               : strategy != PartitionStrategy{*specification.strategy})
    return MakeError(StatusCode::kInvalidTableDefinition,
                     "invalid bound specification for a {} partition",
                     GetPartitionStrategyName(strategy));
  PartitionBound bound{.parent_id = parent.id,
                       .modulus = specification.modulus,
                       .remainder = specification.remainder};
  const Type& type = parent.columns[parent.partition_column_index].type;
  std::set<std::string> distinct_keys;
  for (const ParseNode* value : PARSE_LIST(specification, listdatums)) {
    ASSIGN_OR_RETURN(std::string key, EncodeBoundValue(editor, type, *value));
    if (distinct_keys.insert(key).second) bound.listed_keys.push_back(std::move(key));
  }
  if (specification.n_lowerdatums != 0) {
    ASSIGN_OR_RETURN(bound.lower_key,
                     EncodeRangeBound(editor, type, PARSE_LIST(specification, lowerdatums)));
    ASSIGN_OR_RETURN(bound.upper_key,
                     EncodeRangeBound(editor, type, PARSE_LIST(specification, upperdatums)));
    if (bound.lower_key >= bound.upper_key)
      return Status(StatusCode::kInvalidObjectDefinition,
                    "empty range bound specified for partition");
  }
  const PartitionSet& partitions = editor.GetCatalog().GetPartitions(parent.id);
  if (strategy == PartitionStrategy::kHash) RETURN_IF_ERROR(CheckHashBound(bound, partitions));
  if (bound.IsDefault() && partitions.FindDefault() != nullptr)
    return MakeOverlapError(*partitions.FindDefault());
  std::vector<const Table*> overlapping;
  for (const KeyRange& keys : ListBoundRanges(bound))
    partitions.AppendOverlapping(keys, overlapping);
  if (!overlapping.empty()) return MakeOverlapError(*overlapping[0]);
  return bound;
}

// Returns values that include every one that `partition` must not have.
PossibleValues ListForeignValues(const PartitionSet& partitions, const Table& partition) {
  const PartitionBound& bound = partition.partition_bound;
  if (bound.modulus == 1) return {};
  if (!bound.IsDefault()) return PossibleValues(ListBoundRanges(bound)).Complement();
  std::vector<KeyRange> ranges;
  for (const Table* other : partitions.ListAll())
    std::ranges::copy(ListBoundRanges(other->partition_bound), std::back_inserter(ranges));
  return PossibleValues(std::move(ranges));
}

// Checks that every row of the locked partition belongs to it. Only a row with one of
// `foreign_values` can fail, so it reads none if the constraints exclude those.
Status ValidatePartitionRows(const SchemaEditor& editor, ObjectId partition_id,
                             const PossibleValues& foreign_values) {
  const Table* partition = editor.GetCatalog().FindTable(partition_id);
  if (partition == nullptr) return MakeOkStatus();
  ASSIGN_OR_RETURN(const PossibleValues values,
                   DerivePossibleValues(editor, *partition, partition->partition_column_index));
  if (values.Intersect(foreign_values).IsEmpty()) return MakeOkStatus();
  const PartitionSet& partitions =
      editor.GetCatalog().GetPartitions(partition->partition_bound.parent_id);
  return VisitTableRows(
      *partition, editor.GetEnvironment(), [&](std::span<const Value> row) -> Status {
        if (partitions.FindByValue(row[partition->partition_column_index]) == partition)
          return MakeOkStatus();
        return MakeError(StatusCode::kCheckViolation,
                         "partition constraint of relation \"{}\" is violated by some row",
                         partition->name);
      });
}

// Makes `table`, which has the columns of `parent`, its partition.
Status AddPartition(SchemaEditor& editor, const Table& parent, Table table,
                    const PgQuery__PartitionBoundSpec& specification, bool is_new) {
  const ObjectId id = table.id;
  table.partition_column_index = parent.partition_column_index;
  table.partition_strategy = parent.partition_strategy;
  ASSIGN_OR_RETURN(table.partition_bound, MakeBound(editor, parent, specification));
  const Table* default_partition = editor.GetCatalog().GetPartitions(parent.id).FindDefault();
  const PossibleValues bound_values(ListBoundRanges(table.partition_bound));
  const PossibleValues foreign_values =
      is_new ? PossibleValues()
             : ListForeignValues(editor.GetCatalog().GetPartitions(parent.id), table);
  if (!is_new) RecordPartitionWrite(*editor.GetEnvironment().statement, table);
  editor.Put(std::move(table));
  if (default_partition != nullptr) {
    RETURN_IF_ERROR(editor.LockObject(default_partition->id, TableLockMode::kAccessExclusive));
    RETURN_IF_ERROR(ValidatePartitionRows(editor, default_partition->id, bound_values));
  }
  if (!is_new) RETURN_IF_ERROR(ValidatePartitionRows(editor, id, foreign_values));
  TableEditor partition(editor, id, is_new);
  for (const Index* index : parent.ListIndexes())
    RETURN_IF_ERROR(InheritanceEditor(partition).InheritIndex(parent, *index));
  // A foreign key that references `parent` is validated through those indexes.
  RETURN_IF_ERROR(InheritanceEditor(partition).InheritConstraints(parent));
  return InheritanceEditor(partition).InheritTriggers(parent);
}

Status CheckHasDefinitionOf(const Catalog& catalog, const Table& parent, const Table& table) {
  const auto make_error = [&](std::string_view kind, std::string_view name) {
    return MakeError(StatusCode::kDatatypeMismatch,
                     "{} \"{}\" is missing or different in table \"{}\" or \"{}\"", kind, name,
                     table.name, parent.name);
  };
  for (const Column& column : table.columns) {
    if (!column.is_dropped && !parent.FindColumn(column.name))
      return make_error("column", column.name);
  }
  for (const Column& column : parent.columns) {
    const std::optional<int> index = table.FindColumn(column.name);
    if (!column.is_dropped && (!index || !CanInheritColumn(column, table.columns[*index])))
      return make_error("column", column.name);
  }
  for (const CheckConstraint& check : parent.checks) {
    const CheckConstraint* own = FindByName(table.checks, check.name);
    if (own == nullptr || !AreChecksEqual(catalog, parent, *own, check))
      return make_error("constraint", check.name);
  }
  return MakeOkStatus();
}

Status AttachTable(SchemaEditor& editor, const Table& parent, const Table& table,
                   const PgQuery__PartitionBoundSpec& bound) {
  if (table.IsPartition())
    return MakeError(StatusCode::kWrongObjectType, "\"{}\" is already a partition", table.name);
  if (table.IsPartitioned()) return MakeUnsupportedError("a partitioned partition");
  if (!editor.GetCatalog().ListReferencingKeys(table.id).empty())
    return MakeUnsupportedError("a foreign key that references a partition");
  RETURN_IF_ERROR(CheckHasDefinitionOf(editor.GetCatalog(), parent, table));
  RETURN_IF_ERROR(RenumberColumns(editor, table.id, parent));
  TableEditor partition(editor, table.id);
  // Release 0.3.0 decodes a locked row with the definition of the partitioned table.
  if (editor.GetGroupFormat() < GroupFormat::kVersion4 &&
      !std::ranges::equal(parent.columns, table.columns, {}, &Column::missing_value_row,
                          &Column::missing_value_row)) {
    ASSIGN_OR_RETURN(const bool has_short_row, HasShortRow(table, editor.GetEnvironment()));
    if (has_short_row) RETURN_IF_ERROR(TableRewriter(partition).Rewrite(table));
  }
  for (const Index& index : parent.indexes)
    RETURN_IF_ERROR(CheckUnboundIndexIsUnambiguous(editor, partition.GetTable(), index));
  return AddPartition(editor, parent, partition.GetTable(), bound, /*is_new=*/false);
}

Status DetachTable(SchemaEditor& editor, const Table& parent, Table table) {
  if (table.partition_bound.parent_id != parent.id) {
    return MakeError(StatusCode::kUndefinedTable,
                     "relation \"{}\" is not a partition of relation \"{}\"", table.name,
                     parent.name);
  }
  // The owner of `parent` can still replace the functions afterwards.
  RETURN_IF_ERROR(CheckPartitionIndexes(editor.GetCatalog(), table));
  table.partition_column_index = -1;
  table.partition_bound = {};
  for (const Index* index : table.ListIndexes())
    table.GetMutableIndex(index->id).inherited_id = kNoObjectId;
  for (CheckConstraint& check : table.checks) check.inherited_id = kNoObjectId;
  for (ForeignKey& key : table.foreign_keys) {
    // The writers of the referenced table must compile their statements again.
    RETURN_IF_ERROR(LockAgainstWriters(editor, key.parent_table_id));
    key.inherited_id = kNoObjectId;
  }
  std::erase_if(table.triggers,
                [](const Trigger& trigger) { return trigger.inherited_id != kNoObjectId; });
  editor.Put(std::move(table));
  for (const auto& [child, key] : editor.GetCatalog().ListReferencingKeys(parent.id)) {
    if (!key->is_validated)
      return MakeUnsupportedError("detaching a partition that a NOT VALID foreign key references");
  }
  return ConstraintEditor(editor, parent.id).RevalidateReferencingKeys();
}

// As in PostgreSQL, the table keeps its bound as a CHECK constraint.
Status DetachTableConcurrently(SchemaEditor& editor, const Table& parent, const Table& table) {
  if (editor.GetCatalog().GetPartitions(parent.id).FindDefault() != nullptr)
    return {StatusCode::kObjectNotInPrerequisiteState,
            "cannot detach partitions concurrently when a default partition exists"};
  const std::string condition =
      FormatPartitionConstraint(editor.GetCatalog(), table, editor.GetEvaluationContext());
  RETURN_IF_ERROR(DetachTable(editor, parent, table));
  if (parent.partition_strategy == PartitionStrategy::kHash) return {};
  ASSIGN_OR_RETURN(const auto tree,
                   ParseTree::Parse(fmt::format("ALTER TABLE t ADD CHECK ({})", condition)));
  // Every row satisfies the condition, so none is read.
  return ConstraintEditor(editor, table.id, /*is_new=*/true)
      .AddConstraints({&tree->GetStatement(0).alter_table_stmt->cmds[0]->alter_table_cmd->def, 1});
}

Status AttachIndex(SchemaEditor& editor, const Relation& parent, const Relation& child) {
  const ObjectId parent_index_id = parent.index->id;
  const Index* attached = child.table->FindInheritedIndex(parent_index_id);
  if (attached != child.index &&
      (attached != nullptr || child.table->partition_bound.parent_id != parent.table->id ||
       !CanInheritIndex(parent, child))) {
    const bool is_candidate =
        attached == nullptr && child.table->partition_bound.parent_id == parent.table->id;
    return MakeError(is_candidate ? StatusCode::kInvalidObjectDefinition
                                  : StatusCode::kObjectNotInPrerequisiteState,
                     "cannot attach index \"{}\" as a partition of index \"{}\"", child.index->name,
                     parent.index->name);
  }
  Table table = *child.table;
  table.GetMutableIndex(child.index->id).inherited_id = parent_index_id;
  editor.Put(std::move(table));
  const auto has_index = [&](const Table* partition) {
    return partition->FindInheritedIndex(parent_index_id) != nullptr;
  };
  if (std::ranges::all_of(editor.GetCatalog().GetPartitions(parent.table->id).ListAll(), has_index))
    IndexEditor(editor, parent.table->id).MarkIndexValid(parent_index_id);
  return MakeOkStatus();
}

}  // namespace

Status SetPartitionColumn(SchemaEditor& editor, ObjectId table_id,
                          const PgQuery__PartitionSpec& specification) {
  Table table = *editor.GetCatalog().FindTable(table_id);
  if (table.IsPartition()) return MakeUnsupportedError("a partitioned partition");
  const PgQuery__PartitionElem& element = *specification.part_params[0]->partition_elem;
  table.partition_strategy = PartitionStrategy{*specification.strategy};
  if (ConvertToLowercase(GetPartitionStrategyName(table.partition_strategy)) !=
      specification.strategy)
    return MakeError(StatusCode::kInvalidParameterValue,
                     "unrecognized partitioning strategy \"{}\"", specification.strategy);
  if (specification.n_part_params != 1 || element.expr != nullptr || element.n_collation != 0 ||
      element.n_opclass != 0)
    return MakeUnsupportedError("partitioning other than by one column");
  ASSIGN_OR_RETURN(table.partition_column_index, table.ResolveColumn(element.name));
  const Column& column = table.columns[table.partition_column_index];
  if (column.is_generated)
    return {StatusCode::kInvalidObjectDefinition, "cannot use generated column in partition key"};
  RETURN_IF_ERROR(CheckKeyType(column.type));
  if (GetBaseType(column.type).descriptor)
    return MakeUnsupportedError("partitioning by an enum or composite type");
  if (table.partition_strategy == PartitionStrategy::kHash && !CanPartitionByHash(column.type.id))
    return MakeUnsupportedError("partitioning by the hash of type " + FormatType(column.type));
  editor.Put(std::move(table));
  return MakeOkStatus();
}

Status CheckPartitionIndexes(const Catalog& catalog, const Table& partition) {
  for (const Index& index : partition.indexes) {
    if (CanIndexRunUserCode(catalog, partition, index))
      RETURN_IF_ERROR(CheckPartitionOwner(catalog, partition, index));
  }
  return {};
}

Status InitializePartition(SchemaEditor& editor, ObjectId table_id, const Table& parent,
                           const PgQuery__CreateStmt& statement) {
  for (const ParseNode* element : PARSE_LIST(statement, table_elts)) {
    if (element->node_case != PG_QUERY__NODE__NODE_CONSTRAINT)
      return MakeUnsupportedError("column options in PARTITION OF");
  }
  RETURN_IF_ERROR(CheckIsPartitioned(parent));
  // See CheckPartitionOwner. The creator has the privileges of that owner, so it loses no access.
  if (!editor.GetCatalog().HasPrivilegesOfRole(parent.access.owner_id, editor.GetRoleId()) &&
      std::ranges::any_of(parent.indexes, [&](const Index& index) {
        return CanIndexRunUserCode(editor.GetCatalog(), parent, index);
      })) {
    SetOwner(editor, table_id, parent.access.owner_id);
    editor.SendNotice(
        fmt::format("the partition gets the owner of table \"{}\", because an index can call a "
                    "user-defined function",
                    parent.name));
  }
  Table table = *editor.GetCatalog().FindTable(table_id);
  std::ranges::transform(parent.columns, std::back_inserter(table.columns), MakeInheritedColumn);
  return AddPartition(editor, parent, std::move(table), *statement.partbound,
                      /*is_new=*/true);
}

bool IsPartitionCommand(const PgQuery__AlterTableCmd& command) {
  return command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_AttachPartition ||
         command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_DetachPartition;
}

Status ApplyPartitionCommand(SchemaEditor& editor, const Relation& parent,
                             const PgQuery__AlterTableCmd& command) {
  RETURN_IF_ERROR(CheckIsPartitioned(*parent.table));
  const PgQuery__PartitionCmd& operands = *command.def->partition_cmd;
  if (parent.index != nullptr &&
      (operands.bound != nullptr ||
       command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_DetachPartition))
    return MakeError(StatusCode::kInvalidObjectDefinition, "\"{}\" is not a partitioned table",
                     parent.GetName());
  const TableLockMode mode = parent.index != nullptr ? TableLockMode::kShareUpdateExclusive
                                                     : TableLockMode::kAccessExclusive;
  ASSIGN_OR_RETURN(const Relation child,
                   editor.LockRelation(QualifiedName::FromRangeVariable(*operands.name),
                                       {.kind = GetRelationKind(parent), .lock_mode = mode}));
  if (parent.index != nullptr) return AttachIndex(editor, parent, child);
  if (operands.concurrent) return DetachTableConcurrently(editor, *parent.table, *child.table);
  return operands.bound != nullptr
             ? AttachTable(editor, *parent.table, *child.table, *operands.bound)
             : DetachTable(editor, *parent.table, *child.table);
}

Result<std::vector<ObjectId>> LockPartitions(SchemaEditor& editor, ObjectId table_id,
                                             TableLockMode mode, WaitPolicy wait_policy) {
  std::vector<ObjectId> ids;
  for (const Table* partition : editor.GetCatalog().GetPartitions(table_id).ListAll()) {
    RETURN_IF_ERROR(editor.LockObject(partition->id, mode, wait_policy));
    if (editor.GetCatalog().FindTable(partition->id) != nullptr) ids.push_back(partition->id);
  }
  return ids;
}

Status LockAgainstWriters(SchemaEditor& editor, ObjectId table_id) {
  RETURN_IF_ERROR(editor.LockObject(table_id, TableLockMode::kShareRowExclusive));
  return LockPartitions(editor, table_id, TableLockMode::kShareRowExclusive).GetStatus();
}

}  // namespace tallydb::sql
