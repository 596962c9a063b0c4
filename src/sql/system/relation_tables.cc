// The tables and views of pg_catalog that describe tables, indexes, constraints and sequences.

#include <absl/container/flat_hash_set.h>

#include <set>

#include "sql/catalog/version1_expressions.h"
#include "sql/deparser/definitions.h"
#include "sql/deparser/dependencies.h"
#include "sql/deparser/view_source_text.h"
#include "sql/names/name_resolver.h"
#include "sql/names/object_names.h"
#include "sql/system/table_builder.h"
#include "sql/system/type_representations.h"
#include "sql/types/array.h"

namespace tallydb::sql {
namespace {

// Column numbers start at 1.
Value MakeColumnNumbers(RowWriter& writer, const std::vector<int>& column_indexes) {
  if (column_indexes.empty()) return {};
  std::vector<int64_t> numbers(column_indexes.begin(), column_indexes.end());
  for (int64_t& number : numbers) ++number;
  return writer.MakeIntegerArray(MakeArrayType(TypeId::kInt2), numbers);
}

std::vector<int> ListKeyAndIncludedColumns(const Index& index) {
  std::vector<int> column_indexes = index.ListColumnIndexes();
  std::ranges::copy(index.included_column_indexes, std::back_inserter(column_indexes));
  return column_indexes;
}

struct ClassRow {
  Oid oid;
  std::string_view name;
  Oid schema_oid;
  ObjectId owner_id;
  char kind;
  size_t column_count = 0;
  Oid type_oid = 0;
  Oid method_oid = 0;
  KeyspaceId keyspace{};
  char persistence = 'p';
  bool has_triggers = false;
  bool has_partitions = false;
  bool is_partition = false;
  Value access_list;
  Value options;
  const Table* table = nullptr;  // Set if the row is that of the table itself.
};

void AddClassRow(RowWriter& writer, const ClassRow& row) {
  static const Table kNoTable{.kind = TableKind::kCompositeType};
  const Table& table = row.table != nullptr ? *row.table : kNoTable;
  writer.AddRow({row.oid,
                 row.name,
                 row.schema_oid,
                 row.type_oid,
                 row.owner_id,
                 row.method_oid,
                 row.keyspace,
                 !table.ListIndexes().empty(),
                 writer.GetCatalog().IsTemporarySchema(row.schema_oid) ? 't' : row.persistence,
                 table.IsMaterializedView() ? 'm' : row.kind,
                 row.column_count,
                 table.checks.size(),
                 !table.view_query.empty(),
                 row.has_triggers,
                 row.has_partitions,
                 table.has_row_security,
                 table.forces_row_security,
                 table.is_populated,
                 table.IsStored() ? table.replica_identity : 'n',
                 row.is_partition,
                 row.access_list,
                 row.options,
                 MakeNullIfEmpty(FormatPartitionBound(table, writer.GetContext()))});
}

// PostgreSQL implements foreign keys with triggers, and psql lists them only if it sees that
// flag.
absl::flat_hash_set<ObjectId> ListTablesWithForeignKeys(const Catalog& catalog) {
  absl::flat_hash_set<ObjectId> tables_with_foreign_keys;
  for (const auto& [id, table] : catalog.GetTables()) {
    for (const ForeignKey& key : table->foreign_keys)
      tables_with_foreign_keys.insert({id, key.parent_table_id});
  }
  return tables_with_foreign_keys;
}

const Column kSequenceColumns[] = {{"last_value", {TypeId::kInt8}, true},
                                   {"log_cnt", {TypeId::kInt8}, true},
                                   {"is_called", {TypeId::kBool}, true}};

void AddTableClass(RowWriter& writer, const Table& table, bool has_foreign_key) {
  const Catalog& catalog = writer.GetCatalog();
  Arena& arena = writer.GetArena();
  const ObjectId id = table.id;
  const bool has_rows = table.IsStored() && !table.IsPartitioned();
  AddClassRow(writer, {.oid = id,
                       .name = table.name,
                       .schema_oid = table.schema_id,
                       .owner_id = table.access.owner_id,
                       .kind = table.IsPartitioned() ? 'p' : static_cast<char>(table.kind),
                       .column_count = table.columns.size(),
                       .type_oid = GetTypeOid(table.row_type),
                       .method_oid = has_rows ? kTableAccessMethod.oid : 0,
                       .keyspace = has_rows ? table.keyspace : KeyspaceId{},
                       .persistence = table.is_unlogged ? 'u' : 'p',
                       .has_triggers = has_foreign_key || !table.triggers.empty(),
                       .has_partitions = !catalog.GetPartitions(id).IsEmpty(),
                       .is_partition = table.IsPartition(),
                       .access_list = table.kind == TableKind::kCompositeType
                                          ? Value()
                                          : MakeObjectAccessList(catalog, id, arena),
                       .options = MakeTextArray(table.storage_parameters, arena),
                       .table = &table});
}

void AddIndexClass(RowWriter& writer, const Table& table, const Index& index) {
  const bool has_rows = table.IsStored() && !table.IsPartitioned();
  AddClassRow(writer, {.oid = index.id,
                       .name = index.name,
                       .schema_oid = table.schema_id,
                       .owner_id = table.access.owner_id,
                       .kind = has_rows ? 'i' : 'I',
                       .column_count = ListKeyAndIncludedColumns(index).size(),
                       .method_oid = static_cast<Oid>(index.method),
                       .keyspace = has_rows ? index.keyspace : KeyspaceId{},
                       .persistence = table.is_unlogged ? 'u' : 'p',
                       .has_partitions = !writer.GetCatalog().GetPartitions(table.id).IsEmpty(),
                       .is_partition = index.inherited_id != kNoObjectId,
                       .options = MakeTextArray(index.storage_parameters, writer.GetArena())});
}

void AddSequenceClass(RowWriter& writer, const Sequence& sequence) {
  const Catalog& catalog = writer.GetCatalog();
  const bool is_unlogged = IsIdentitySequence(catalog, sequence) &&
                           catalog.FindTable(sequence.owner_table_id)->is_unlogged;
  AddClassRow(writer,
              {.oid = sequence.id,
               .name = sequence.name,
               .schema_oid = sequence.schema_id,
               .owner_id = sequence.access.owner_id,
               .kind = 'S',
               .column_count = std::size(kSequenceColumns),
               .keyspace = KeyspaceId{sequence.counter_id},
               .persistence = is_unlogged ? 'u' : 'p',
               .access_list = MakeObjectAccessList(catalog, sequence.id, writer.GetArena())});
}

void AddSystemClass(RowWriter& writer, const SystemTable& table) {
  AddClassRow(writer, {table.oid, table.name, table.schema_oid, kBootstrapRoleId, 'v',
                       table.columns.size()});
}

void ProduceClass(RowWriter& writer, Oid oid) {
  const Catalog& catalog = writer.GetCatalog();
  const Relation relation = catalog.FindRelation(oid);
  if (relation.index != nullptr) return AddIndexClass(writer, *relation.table, *relation.index);
  if (relation.sequence != nullptr) return AddSequenceClass(writer, *relation.sequence);
  if (relation.IsTable())
    return AddTableClass(writer, *relation.table, ListTablesWithForeignKeys(catalog).contains(oid));
  if (const SystemTable* table = FindVirtualTable(catalog.GetDatabase(), oid))
    AddSystemClass(writer, *table);
}

void ProduceClasses(RowWriter& writer) {
  if (!writer.GetLookupValue().IsNull())
    return ProduceClass(writer, writer.GetLookupValue().GetInteger());
  const Catalog& catalog = writer.GetCatalog();
  const auto tables_with_foreign_keys = ListTablesWithForeignKeys(catalog);
  for (const auto& [id, table] : catalog.GetTablesOfAllKinds()) {
    AddTableClass(writer, *table, tables_with_foreign_keys.contains(id));
    for (const Index* index : table->ListIndexes()) AddIndexClass(writer, *table, *index);
  }
  for (const auto& [id, sequence] : catalog.GetSequences()) AddSequenceClass(writer, *sequence);
  for (const SystemTable& table : GetSystemTables(catalog.GetDatabase()))
    AddSystemClass(writer, table);
}

void AddAttribute(RowWriter& writer, Oid relation_oid, size_t column_index, const Column& column,
                  bool is_inherited = false) {
  const int16_t size_bytes = GetTypeSizeBytes(column.type.id);
  const Catalog& catalog = writer.GetCatalog();
  const Value access_list =
      column.grants.empty()
          ? Value()
          : MakeAccessList(catalog,
                           {catalog.FindTable(relation_oid)->access.owner_id, column.grants},
                           writer.GetArena());
  constexpr char kIdentityCodes[] = {'\0', 'd', 'a'};
  writer.AddRow({relation_oid,
                 column.name,
                 column.is_dropped ? 0 : GetTypeOid(column.type),
                 column.statistics_target,
                 size_bytes,
                 column_index + 1,
                 IsArrayType(column.type.id) ? 1 : 0,
                 GetDeclaredModifier(column.type),
                 size_bytes > 0 && size_bytes <= 8,
                 GetTypeAlignment(column.type.id),
                 GetTypeStorage(column.type.id),
                 column.is_not_null,
                 HasVisibleDefault(column),
                 kIdentityCodes[static_cast<int>(column.identity)],
                 column.is_generated ? 's' : '\0',
                 column.is_dropped,
                 !is_inherited,
                 is_inherited ? 1 : 0,
                 GetCollationOid(column),
                 access_list});
}

void ProduceAttributes(RowWriter& writer) {
  const Catalog& catalog = writer.GetCatalog();
  const auto add_relation = [&](Oid oid) {
    const Relation relation = catalog.FindRelation(oid);
    size_t position = 0;
    if (relation.index != nullptr) {
      const std::vector<int> column_indexes = ListKeyAndIncludedColumns(*relation.index);
      for (const std::string& name :
           ListIndexColumnNames(catalog, *relation.table, *relation.index)) {
        const int index = column_indexes[position];
        AddAttribute(writer, oid, position,
                     {name, index < 0 ? relation.index->columns[position].expression_type
                                      : relation.table->columns[index].type});
        ++position;
      }
    } else if (relation.IsTable()) {
      for (const Column& column : relation.table->columns)
        AddAttribute(writer, oid, position++, column, relation.table->IsPartition());
    } else if (relation.sequence != nullptr) {
      for (const Column& column : kSequenceColumns) AddAttribute(writer, oid, position++, column);
    } else if (const SystemTable* table = FindVirtualTable(catalog.GetDatabase(), oid)) {
      for (const auto& column : table->columns)
        AddAttribute(writer, oid, position++, {column.name, column.type});
    }
  };
  if (!writer.GetLookupValue().IsNull()) return add_relation(writer.GetLookupValue().GetInteger());
  for (const auto& [id, table] : catalog.GetTablesOfAllKinds()) {
    add_relation(id);
    for (const Index* index : table->ListIndexes()) add_relation(index->id);
  }
  for (const auto& [id, sequence] : catalog.GetSequences()) add_relation(id);
  for (const SystemTable& table : GetSystemTables(catalog.GetDatabase())) add_relation(table.oid);
}

void ProduceDefaults(RowWriter& writer) {
  for (const auto& [id, table] : writer.GetCatalog().GetTables()) {
    for (size_t index = 0; index < table->columns.size(); ++index) {
      const Column& column = table->columns[index];
      if (!HasVisibleDefault(column)) continue;
      writer.AddRow({MakeDefaultOid(id, index), id, index + 1, GetTypedDefault(column)});
    }
  }
}

void ProduceIndexes(RowWriter& writer) {
  for (const auto& [id, table] : writer.GetCatalog().GetTables()) {
    for (const Index* index : table->ListIndexes()) {
      const std::vector<int> column_indexes = ListKeyAndIncludedColumns(*index);
      std::vector<int64_t> options(index->columns.size());
      std::ranges::transform(index->columns, options.begin(), [](const IndexColumn& column) {
        return (column.is_descending ? 1 : 0) | (column.is_nulls_first ? 2 : 0);
      });
      std::vector<std::string> expressions;
      for (const IndexColumn& column : index->columns) {
        if (column.IsExpression()) expressions.push_back(column.expression);
      }

      std::vector<int64_t> collations;
      std::vector<int64_t> classes;
      for (const IndexColumn& column : index->columns) {
        const Type& type = table->GetKeyType(column);
        collations.push_back(GetCollationOid(
            column.IsExpression() ? Column{.type = type} : table->columns[column.column_index]));
        classes.push_back(GetOperatorClassOid(type.id, column.operator_class,
                                              index->method == IndexMethod::kGin));
      }
      writer.AddRow(
          {index->id, id, column_indexes.size(), options.size(), index->IsDeclaredUnique(),
           index->has_equal_nulls, table->IsPrimaryKey(*index), !index->is_deferrable,
           index->is_valid,
           HasOutdatedEntries(*index) || (index->binding && index->binding->has_stale_entries),
           index->is_replica_identity, MakeColumnNumbers(writer, column_indexes),
           writer.MakeIntegerArray(TypeId::kOidVector, collations),
           writer.MakeIntegerArray(TypeId::kOidVector, classes),
           writer.MakeIntegerArray(TypeId::kInt2Vector, options),
           MakeNullIfEmpty(fmt::to_string(fmt::join(expressions, ", "))),
           MakeNullIfEmpty(index->predicate)});
    }
  }
}

void ProduceInheritance(RowWriter& writer) {
  for (const auto& [id, table] : writer.GetCatalog().GetTables()) {
    if (!table->IsPartition()) continue;
    writer.AddRow({id, table->partition_bound.parent_id});
    for (const Index* index : table->ListIndexes()) {
      if (index->inherited_id != kNoObjectId) writer.AddRow({index->id, index->inherited_id});
    }
  }
}

void ProducePartitionedTables(RowWriter& writer) {
  for (const auto& [id, table] : writer.GetCatalog().GetTables()) {
    if (!table->IsPartitioned()) continue;
    const Table* default_partition = writer.GetCatalog().GetPartitions(id).FindDefault();
    writer.AddRow({id, table->partition_strategy,
                   default_partition != nullptr ? default_partition->id : 0,
                   MakeColumnNumbers(writer, {table->partition_column_index})});
  }
}

// Returns the constraint of the partitioned table, if `constraint` implements one.
ObjectId GetInheritedId(const Catalog& catalog, const Constraint& constraint) {
  if (constraint.check != nullptr) return constraint.check->inherited_id;
  if (constraint.foreign_key != nullptr) return constraint.foreign_key->inherited_id;
  const Index* parent_index = catalog.FindRelation(constraint.index->inherited_id).index;
  return parent_index != nullptr ? parent_index->constraint_id : kNoObjectId;
}

void ProduceConstraints(RowWriter& writer) {
  const Catalog& catalog = writer.GetCatalog();
  const ForeignKey no_key{.on_update = ReferentialAction{' '}, .on_delete = ReferentialAction{' '}};
  for (const Constraint& constraint : ListConstraints(catalog)) {
    const ForeignKey& key = constraint.foreign_key != nullptr ? *constraint.foreign_key : no_key;
    const Result<std::vector<int>> column_indexes = ListConstrainedColumns(constraint);
    if (!column_indexes.IsOk()) return writer.SetError(column_indexes.GetStatus());
    const ObjectId inherited_id = GetInheritedId(catalog, constraint);
    const bool is_local = inherited_id == kNoObjectId;

    writer.AddRow(
        {constraint.id,
         constraint.name,
         constraint.table->schema_id,
         constraint.kind,
         constraint.IsDeferrable(),
         constraint.IsInitiallyDeferred(),
         constraint.is_validated,
         constraint.table->id,
         0,
         constraint.index != nullptr ? constraint.index->id : key.parent_index_id,
         constraint.kind == 'c' ? 0 : inherited_id,
         key.parent_table_id,
         key.on_update,
         key.on_delete,
         constraint.kind == 'f' ? 's' : ' ',
         is_local,
         is_local ? 0 : 1,
         constraint.check == nullptr || !constraint.check->is_inheritable,
         MakeColumnNumbers(writer, *column_indexes),
         MakeColumnNumbers(writer, key.parent_column_indexes),
         MakeNullIfEmpty(constraint.check != nullptr ? constraint.check->expression : "")});
  }
  for (const auto& [id, table] : catalog.GetTables()) {
    for (const Trigger& trigger : table->triggers) {
      if (trigger.constraint_id == kNoObjectId) continue;
      writer.AddRow({trigger.constraint_id,
                     trigger.name,
                     table->schema_id,
                     't',
                     trigger.is_deferrable,
                     trigger.is_initially_deferred,
                     true,
                     id,
                     0,
                     0,
                     0,
                     0,
                     ' ',
                     ' ',
                     ' ',
                     true,
                     0,
                     true,
                     std::nullopt,
                     std::nullopt,
                     std::nullopt});
    }
  }
  for (const auto& [id, type] : catalog.GetUserTypes()) {
    for (const CheckConstraint& check : type->checks) {
      writer.AddRow({check.id,
                     check.name,
                     type->schema_id,
                     'c',
                     false,
                     false,
                     check.is_validated,
                     0,
                     id,
                     0,
                     0,
                     0,
                     ' ',
                     ' ',
                     ' ',
                     true,
                     0,
                     false,
                     std::nullopt,
                     std::nullopt,
                     check.expression});
    }
  }
}

void ProduceSequences(RowWriter& writer) {
  for (const auto& [id, sequence] : writer.GetCatalog().GetSequences()) {
    writer.AddRow({id, GetTypeOid(sequence->type.id), sequence->start_value, sequence->increment,
                   sequence->maximum_value, sequence->minimum_value, sequence->cache_size,
                   sequence->is_cyclic});
  }
}

void ProduceRewriteRules(RowWriter& writer) {
  for (const auto& [id, table] : writer.GetCatalog().GetTablesOfAllKinds()) {
    if (!table->view_query.empty()) writer.AddRow({id, id});
  }
}

void ProduceTableSummaries(RowWriter& writer) {
  const Catalog& catalog = writer.GetCatalog();
  const auto tables_with_foreign_keys = ListTablesWithForeignKeys(catalog);
  for (const auto& [id, table] : catalog.GetTables()) {
    if (table->IsMaterializedView()) continue;
    writer.AddRow({GetSchemaName(catalog, table->schema_id), table->name,
                   GetRoleName(catalog, table->access.owner_id), !table->ListIndexes().empty(),
                   tables_with_foreign_keys.contains(id) || !table->triggers.empty(),
                   table->has_row_security});
  }
}

void ProduceViewSummaries(RowWriter& writer) {
  const Catalog& catalog = writer.GetCatalog();
  for (const auto& [id, view] : catalog.GetTablesOfAllKinds()) {
    if (view->kind != TableKind::kView) continue;
    writer.AddRow({GetSchemaName(catalog, view->schema_id), view->name,
                   GetRoleName(catalog, view->access.owner_id), FormatViewQuery(catalog, *view)});
  }
}

void ProduceMaterializedViews(RowWriter& writer) {
  const Catalog& catalog = writer.GetCatalog();
  for (const auto& [id, view] : catalog.GetTables()) {
    if (!view->IsMaterializedView()) continue;
    writer.AddRow({GetSchemaName(catalog, view->schema_id), view->name,
                   GetRoleName(catalog, view->access.owner_id), !view->indexes.empty(),
                   view->is_populated, FormatViewQuery(catalog, *view)});
  }
}

void ProducePolicies(RowWriter& writer) {
  for (const auto& [id, table] : writer.GetCatalog().GetTables()) {
    for (const Policy& policy : table->policies) {
      const std::vector<int64_t> role_ids(policy.role_ids.begin(), policy.role_ids.end());
      writer.AddRow({policy.id, policy.name, id, policy.command, policy.is_permissive,
                     writer.MakeIntegerArray(MakeArrayType(TypeId::kOid), role_ids),
                     MakeNullIfEmpty(policy.using_condition.text),
                     MakeNullIfEmpty(policy.check_condition.text)});
    }
  }
}

void AddPolicySummary(RowWriter& writer, const Table& table, const Policy& policy) {
  const Catalog& catalog = writer.GetCatalog();
  std::set<std::string> role_names;
  for (const ObjectId id : policy.role_ids)
    role_names.insert(id == kPublicRoleId ? "public" : GetRoleName(catalog, id));
  std::vector<Value> roles(role_names.size());
  std::ranges::transform(role_names, roles.begin(), [](const std::string& name) {
    return Value::MakeBytes(TypeId::kName, name);
  });
  const auto format_condition = [&](const PolicyCondition& condition) {
    return FormatExpressionText(writer.GetSchemaContext(), {&table}, condition.text);
  };
  for (const auto& [command, command_name] : kPolicyCommandNames) {
    if (command != policy.command) continue;
    writer.AddRow({GetSchemaName(catalog, table.schema_id), table.name, policy.name,
                   policy.is_permissive ? "PERMISSIVE" : "RESTRICTIVE",
                   MakeArray(MakeArrayType(TypeId::kName), roles, writer.GetArena()), command_name,
                   MakeNullIfEmpty(format_condition(policy.using_condition)),
                   MakeNullIfEmpty(format_condition(policy.check_condition))});
  }
}

void ProducePolicySummaries(RowWriter& writer) {
  for (const auto& [id, table] : writer.GetCatalog().GetTables()) {
    for (const Policy& policy : table->policies) AddPolicySummary(writer, *table, policy);
  }
}

void ProduceIndexSummaries(RowWriter& writer) {
  const Catalog& catalog = writer.GetCatalog();
  for (const auto& [id, table] : catalog.GetTables()) {
    for (const Index* index : table->ListIndexes()) {
      writer.AddRow({GetSchemaName(catalog, table->schema_id), table->name, index->name,
                     FormatIndexDefinition(writer.GetSchemaContext(), *table, *index, false)});
    }
  }
}

void ProduceSequenceSummaries(RowWriter& writer) {
  const Catalog& catalog = writer.GetCatalog();
  for (const auto& [id, sequence] : catalog.GetSequences()) {
    std::optional<int64_t> last_value;
    if ((catalog.GetPrivileges(writer.GetContext().session->GetCurrentRoleId(), sequence->access) &
         (kPrivilegeSelect | kPrivilegeUsage)) != 0) {
      const auto state = writer.GetContext().session->ReadSequence(id, /*accepts_usage=*/true);
      // The sequence or the privilege can have been removed since the snapshot.
      if (!state.IsOk() && state.GetStatus().GetCode() != StatusCode::kUndefinedTable &&
          state.GetStatus().GetCode() != StatusCode::kInsufficientPrivilege)
        return writer.SetError(state.GetStatus());
      if (state.IsOk() && state->is_called) last_value = state->last_value;
    }
    writer.AddRow({GetSchemaName(catalog, sequence->schema_id), sequence->name,
                   GetRoleName(catalog, sequence->access.owner_id), GetTypeOid(sequence->type.id),
                   sequence->start_value, sequence->minimum_value, sequence->maximum_value,
                   sequence->increment, sequence->is_cyclic, sequence->cache_size, last_value});
  }
}

}  // namespace

void AddRelationTables(TableBuilder& builder) {
  builder
      .AddTable("pg_class", 1259,
                "oid:oid relname:name relnamespace:oid reltype:oid reloftype:oid=0 relowner:oid "
                "relam:oid relfilenode:oid reltablespace:oid=0 relpages:int4=0 "
                "reltuples:float4=-1 relallvisible:int4=0 reltoastrelid:oid=0 relhasindex:bool "
                "relisshared:bool=f relpersistence:char relkind:char relnatts:int2 relchecks:int2 "
                "relhasrules:bool relhastriggers:bool relhassubclass:bool relrowsecurity:bool "
                "relforcerowsecurity:bool relispopulated:bool relreplident:char "
                "relispartition:bool relrewrite:oid=0 relfrozenxid:xid=0 relminmxid:xid=0 "
                "relacl:_text reloptions:_text relpartbound:text",
                ProduceClasses)
      .lookup_column_index = 0;
  builder
      .AddTable("pg_attribute", 1249,
                "attrelid:oid attname:name atttypid:oid attstattarget:int4 attlen:int2 "
                "attnum:int2 attndims:int4 attcacheoff:int4=-1 atttypmod:int4 attbyval:bool "
                "attalign:char attstorage:char attcompression:char= attnotnull:bool "
                "atthasdef:bool atthasmissing:bool=f attidentity:char attgenerated:char "
                "attisdropped:bool attislocal:bool attinhcount:int4 attcollation:oid "
                "attacl:_text attoptions:_text=null attfdwoptions:_text=null "
                "attmissingval:text=null",
                ProduceAttributes)
      .lookup_column_index = 0;
  builder.AddTable("pg_attrdef", 2604, "oid:oid adrelid:oid adnum:int2 adbin:text",
                   ProduceDefaults);
  builder.AddTable("pg_index", 2610,
                   "indexrelid:oid indrelid:oid indnatts:int2 indnkeyatts:int2 indisunique:bool "
                   "indnullsnotdistinct:bool indisprimary:bool indisexclusion:bool=f "
                   "indimmediate:bool indisclustered:bool=f indisvalid:bool indcheckxmin:bool "
                   "indisready:bool=t indislive:bool=t indisreplident:bool indkey:int2vector "
                   "indcollation:oidvector indclass:oidvector indoption:int2vector "
                   "indexprs:text indpred:text",
                   ProduceIndexes);
  builder.AddTable("pg_constraint", 2606,
                   "oid:oid conname:name connamespace:oid contype:char condeferrable:bool "
                   "condeferred:bool convalidated:bool conrelid:oid contypid:oid conindid:oid "
                   "conparentid:oid confrelid:oid confupdtype:char confdeltype:char "
                   "confmatchtype:char conislocal:bool coninhcount:int4 connoinherit:bool "
                   "conkey:_int2 confkey:_int2 conpfeqop:_oid=null conppeqop:_oid=null "
                   "conffeqop:_oid=null confdelsetcols:_int2=null conexclop:_oid=null conbin:text",
                   ProduceConstraints);
  builder.AddTable("pg_inherits", 2611,
                   "inhrelid:oid inhparent:oid inhseqno:int4=1 inhdetachpending:bool=f",
                   ProduceInheritance);
  builder.AddTable("pg_partitioned_table", 3350,
                   "partrelid:oid partstrat:char partnatts:int2=1 partdefid:oid "
                   "partattrs:int2vector partclass:oidvector=0 partcollation:oidvector=0 "
                   "partexprs:text=null",
                   ProducePartitionedTables);

  builder.AddTable("pg_sequence", 2224,
                   "seqrelid:oid seqtypid:oid seqstart:int8 seqincrement:int8 seqmax:int8 "
                   "seqmin:int8 seqcache:int8 seqcycle:bool",
                   ProduceSequences);
  builder.AddTable("pg_rewrite", 2618,
                   "oid:oid rulename:name=_RETURN ev_class:oid ev_type:char=1 ev_enabled:char=O "
                   "is_instead:bool=t ev_qual:text=null ev_action:text=null",
                   ProduceRewriteRules);
  builder.AddTable("pg_tables", 0,
                   "schemaname:name tablename:name tableowner:name tablespace:name=null "
                   "hasindexes:bool hasrules:bool=f hastriggers:bool rowsecurity:bool",
                   ProduceTableSummaries);
  builder.AddTable("pg_matviews", 0,
                   "schemaname:name matviewname:name matviewowner:name tablespace:name=null "
                   "hasindexes:bool ispopulated:bool definition:text",
                   ProduceMaterializedViews);
  builder.AddTable("pg_policy", 3256,
                   "oid:oid polname:name polrelid:oid polcmd:char polpermissive:bool polroles:_oid "
                   "polqual:text polwithcheck:text",
                   ProducePolicies);
  builder.AddTable("pg_policies", 0,
                   "schemaname:name tablename:name policyname:name permissive:text roles:_name "
                   "cmd:text qual:text with_check:text",
                   ProducePolicySummaries);
  builder.AddTable("pg_views", 0, "schemaname:name viewname:name viewowner:name definition:text",
                   ProduceViewSummaries);
  builder.AddTable(
      "pg_indexes", 0,
      "schemaname:name tablename:name indexname:name tablespace:name=null indexdef:text",
      ProduceIndexSummaries);
  builder.AddTable("pg_sequences", 0,
                   "schemaname:name sequencename:name sequenceowner:name data_type:regtype "
                   "start_value:int8 min_value:int8 max_value:int8 increment_by:int8 cycle:bool "
                   "cache_size:int8 last_value:int8",
                   ProduceSequenceSummaries);
}

}  // namespace tallydb::sql
