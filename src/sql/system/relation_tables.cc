// The tables and views of pg_catalog that describe tables, indexes, constraints and sequences.

#include <absl/container/flat_hash_set.h>

#include "sql/system/definitions.h"
#include "sql/system/table_builder.h"

namespace tallydb::sql {
namespace {

constexpr Oid kClassTableOid = 1259;

// Column numbers start at 1.
Value MakeColumnNumbers(RowWriter& writer, const std::vector<int>& column_indexes) {
  if (column_indexes.empty()) return {};
  std::vector<int64_t> numbers(column_indexes.begin(), column_indexes.end());
  for (int64_t& number : numbers) ++number;
  return writer.MakeIntegerArray(MakeArrayType(TypeId::kInt2), numbers);
}

void ProduceClasses(RowWriter& writer) {
  const Catalog& catalog = writer.GetCatalog();
  // PostgreSQL implements foreign keys with triggers, and psql lists them only if it sees that
  // flag.
  absl::flat_hash_set<ObjectId> tables_with_foreign_keys;
  for (const Constraint& constraint : ListConstraints(catalog)) {
    if (constraint.foreign_key == nullptr) continue;
    tables_with_foreign_keys.insert(
        {constraint.table->id, constraint.foreign_key->parent_table_id});
  }
  for (const auto& [id, table] : catalog.GetTables()) {
    const std::vector<const Index*> indexes = table->ListIndexes();
    writer.AddRow({id, table->name, kPublicSchemaOid, table->access.owner_id,
                   kTableAccessMethod.oid, !indexes.empty(), 'r', table->columns.size(),
                   table->checks.size(), tables_with_foreign_keys.contains(id), 'd',
                   MakeAccessList(catalog, table->access, writer.GetArena()),
                   MakeTextArray(table->storage_parameters, writer.GetArena())});
    for (const Index* index : indexes) {
      writer.AddRow({index->id, index->name, kPublicSchemaOid, table->access.owner_id,
                     kIndexAccessMethod.oid, false, 'i', index->columns.size(), 0, false, 'n',
                     std::nullopt, std::nullopt});
    }
  }
  for (const auto& [id, sequence] : catalog.GetSequences()) {
    writer.AddRow({id, sequence->name, kPublicSchemaOid, sequence->access.owner_id, 0, false, 'S',
                   0, 0, false, 'n', MakeAccessList(catalog, sequence->access, writer.GetArena()),
                   std::nullopt});
  }
  for (const SystemTable& table : GetSystemTables()) {
    writer.AddRow({table.oid, table.name, table.schema_oid, kBootstrapRoleId, 0, false, 'v',
                   table.columns.size(), 0, false, 'n', std::nullopt, std::nullopt});
  }
}

void AddAttribute(RowWriter& writer, Oid relation_oid, size_t column_index, const Column& column) {
  const TypeId type = column.type.id;
  constexpr char kIdentityCodes[] = {'\0', 'd', 'a'};
  writer.AddRow({relation_oid,
                 column.is_dropped ? fmt::format("........pg.dropped.{}........", column_index + 1)
                                   : column.name,
                 column.is_dropped ? 0 : GetTypeOid(type), GetTypeSizeBytes(type), column_index + 1,
                 IsArrayType(type) ? 1 : 0, column.type.modifier,
                 GetTypeSizeBytes(type) == -1 ? 'x' : 'p', column.is_not_null,
                 HasVisibleDefault(column), kIdentityCodes[static_cast<int>(column.identity)],
                 column.is_dropped, IsStringType(GetElementType(type)) ? kDefaultCollationOid : 0});
}

void ProduceAttributes(RowWriter& writer) {
  const auto is_selected = [&lookup = writer.GetLookupValue()](Oid oid) {
    return lookup.IsNull() || lookup.GetInteger() == oid;
  };
  for (const auto& [id, table] : writer.GetCatalog().GetTables()) {
    for (size_t index = 0; is_selected(id) && index < table->columns.size(); ++index) {
      AddAttribute(writer, id, index, table->columns[index]);
    }
    for (const Index* key : table->ListIndexes()) {
      for (size_t index = 0; is_selected(key->id) && index < key->columns.size(); ++index) {
        const Column& column = table->columns[key->columns[index].column_index];
        AddAttribute(writer, key->id, index, {column.name, column.type});
      }
    }
  }
  for (const SystemTable& table : GetSystemTables()) {
    for (size_t index = 0; is_selected(table.oid) && index < table.columns.size(); ++index) {
      AddAttribute(writer, table.oid, index,
                   {table.columns[index].name, table.columns[index].type});
    }
  }
}

void ProduceDefaults(RowWriter& writer) {
  for (const auto& [id, table] : writer.GetCatalog().GetTables()) {
    for (size_t index = 0; index < table->columns.size(); ++index) {
      const Column& column = table->columns[index];
      if (HasVisibleDefault(column)) writer.AddRow({id, index + 1, column.default_expression});
    }
  }
}

void ProduceIndexes(RowWriter& writer) {
  for (const auto& [id, table] : writer.GetCatalog().GetTables()) {
    for (const Index* index : table->ListIndexes()) {
      std::vector<int64_t> numbers;
      std::vector<int64_t> options;
      for (const IndexColumn& column : index->columns) {
        numbers.push_back(column.column_index + 1);
        options.push_back((column.is_descending ? 1 : 0) | (column.is_nulls_first ? 2 : 0));
      }
      const Value zeros =
          writer.MakeIntegerArray(TypeId::kOidVector, std::vector<int64_t>(numbers.size()));
      writer.AddRow({index->id, id, numbers.size(), numbers.size(), index->is_unique,
                     table->primary_key && table->primary_key->id == index->id, index->is_valid,
                     writer.MakeIntegerArray(TypeId::kInt2Vector, numbers), zeros, zeros,
                     writer.MakeIntegerArray(TypeId::kInt2Vector, options),
                     index->predicate.empty() ? Cell(std::nullopt) : index->predicate});
    }
  }
}

void ProduceConstraints(RowWriter& writer) {
  const ForeignKey no_key{.on_update = ReferentialAction{' '}, .on_delete = ReferentialAction{' '}};
  for (const Constraint& constraint : ListConstraints(writer.GetCatalog())) {
    const ForeignKey& key = constraint.foreign_key != nullptr ? *constraint.foreign_key : no_key;
    writer.AddRow(
        {constraint.id, constraint.name, constraint.kind, key.is_deferrable,
         key.is_initially_deferred, constraint.is_validated, constraint.table->id,
         constraint.index != nullptr ? constraint.index->id : key.parent_index_id,
         key.parent_table_id, key.on_update, key.on_delete, constraint.kind == 'f' ? 's' : ' ',
         constraint.kind != 'c', MakeColumnNumbers(writer, constraint.column_indexes),
         MakeColumnNumbers(writer, key.parent_column_indexes),
         constraint.check != nullptr ? constraint.check->expression : Cell(std::nullopt)});
  }
}

void ProduceSequences(RowWriter& writer) {
  for (const auto& [id, sequence] : writer.GetCatalog().GetSequences()) {
    writer.AddRow({id, GetTypeOid(sequence->type.id), sequence->start_value, sequence->increment,
                   sequence->maximum_value, sequence->minimum_value, sequence->cache_size,
                   sequence->is_cyclic});
  }
}

void ProduceComments(RowWriter& writer) {
  const auto add_comment = [&](ObjectId id, size_t column_number, const std::string& comment) {
    if (!comment.empty()) writer.AddRow({id, kClassTableOid, column_number, comment});
  };
  for (const auto& [id, table] : writer.GetCatalog().GetTables()) {
    add_comment(id, 0, table->comment);
    for (size_t i = 0; i < table->columns.size(); ++i)
      add_comment(id, i + 1, table->columns[i].comment);
    for (const Index* index : table->ListIndexes()) add_comment(index->id, 0, index->comment);
  }
  for (const auto& [id, sequence] : writer.GetCatalog().GetSequences())
    add_comment(id, 0, sequence->comment);
}

// Lists only the dependency of a sequence on its column, which is the one that clients read.
void ProduceDependencies(RowWriter& writer) {
  for (const auto& [id, sequence] : writer.GetCatalog().GetSequences()) {
    const Table* table = writer.GetCatalog().FindTable(sequence->owner_table_id);
    if (table == nullptr) continue;
    const int index = sequence->owner_column_index;
    writer.AddRow({kClassTableOid, id, kClassTableOid, table->id, index + 1,
                   table->columns[index].identity == IdentityKind::kNone ? 'a' : 'i'});
  }
}

void AddRelationViews(TableBuilder& builder) {
  builder.AddTable(
      "pg_tables", 0,
      "schemaname:name=public tablename:name tableowner:name tablespace:name=null hasindexes:bool",
      [](RowWriter& writer) {
        for (const auto& [id, table] : writer.GetCatalog().GetTables()) {
          writer.AddRow({table->name, GetRoleName(writer.GetCatalog(), table->access.owner_id),
                         !table->ListIndexes().empty()});
        }
      });
  builder.AddTable(
      "pg_indexes", 0,
      "schemaname:name=public tablename:name indexname:name tablespace:name=null indexdef:text",
      [](RowWriter& writer) {
        for (const auto& [id, table] : writer.GetCatalog().GetTables()) {
          for (const Index* index : table->ListIndexes()) {
            writer.AddRow({table->name, index->name, FormatIndexDefinition(*table, *index, false)});
          }
        }
      });
  builder.AddTable(
      "pg_sequences", 0,
      "schemaname:name=public sequencename:name sequenceowner:name data_type:regtype "
      "start_value:int8 min_value:int8 max_value:int8 increment_by:int8 cycle:bool cache_size:int8",
      [](RowWriter& writer) {
        for (const auto& [id, sequence] : writer.GetCatalog().GetSequences()) {
          writer.AddRow({sequence->name,
                         GetRoleName(writer.GetCatalog(), sequence->access.owner_id),
                         GetTypeOid(sequence->type.id), sequence->start_value,
                         sequence->minimum_value, sequence->maximum_value, sequence->increment,
                         sequence->is_cyclic, sequence->cache_size});
        }
      });
}

}  // namespace

void AddRelationTables(TableBuilder& builder) {
  builder.AddTable(
      "pg_class", kClassTableOid,
      "oid:oid relname:name relnamespace:oid reltype:oid=0 reloftype:oid=0 relowner:oid relam:oid "
      "reltablespace:oid=0 relpages:int4=0 reltuples:float4=-1 reltoastrelid:oid=0 "
      "relhasindex:bool "
      "relisshared:bool=f relpersistence:char=p relkind:char relnatts:int2 relchecks:int2 "
      "relhasrules:bool=f relhastriggers:bool relhassubclass:bool=f relrowsecurity:bool=f "
      "relforcerowsecurity:bool=f relispopulated:bool=t relreplident:char relispartition:bool=f "
      "relacl:_text reloptions:_text relpartbound:text=null",
      ProduceClasses);
  builder
      .AddTable(
          "pg_attribute", 1249,
          "attrelid:oid attname:name atttypid:oid attstattarget:int4=-1 attlen:int2 attnum:int2 "
          "attndims:int4 atttypmod:int4 attstorage:char attcompression:char= attnotnull:bool "
          "atthasdef:bool attidentity:char attgenerated:char= attisdropped:bool "
          "attislocal:bool=t attinhcount:int4=0 attcollation:oid attacl:_text=null "
          "attoptions:_text=null attfdwoptions:_text=null",
          ProduceAttributes)
      .lookup_column_index = 0;
  builder.AddTable("pg_attrdef", 2604, "oid:oid=0 adrelid:oid adnum:int2 adbin:text",
                   ProduceDefaults);
  builder.AddTable(
      "pg_index", 2610,
      "indexrelid:oid indrelid:oid indnatts:int2 indnkeyatts:int2 indisunique:bool "
      "indnullsnotdistinct:bool=f indisprimary:bool indisexclusion:bool=f indimmediate:bool=t "
      "indisclustered:bool=f indisvalid:bool indcheckxmin:bool=f indisready:bool=t "
      "indislive:bool=t "
      "indisreplident:bool=f indkey:int2vector indcollation:oidvector indclass:oidvector "
      "indoption:int2vector indexprs:text=null indpred:text",
      ProduceIndexes);
  builder.AddTable(
      "pg_constraint", 2606,
      "oid:oid conname:name connamespace:oid=2200 contype:char condeferrable:bool "
      "condeferred:bool convalidated:bool conrelid:oid contypid:oid=0 conindid:oid "
      "conparentid:oid=0 confrelid:oid confupdtype:char confdeltype:char confmatchtype:char "
      "conislocal:bool=t coninhcount:int4=0 connoinherit:bool conkey:_int2 confkey:_int2 "
      "conbin:text",
      ProduceConstraints);
  builder.AddTable("pg_description", 2609, "objoid:oid classoid:oid objsubid:int4 description:text",
                   ProduceComments);
  builder.AddTable(
      "pg_sequence", 2224,
      "seqrelid:oid seqtypid:oid seqstart:int8 seqincrement:int8 seqmax:int8 seqmin:int8 "
      "seqcache:int8 seqcycle:bool",
      ProduceSequences);
  builder.AddTable("pg_depend", 2608,
                   "classid:oid objid:oid objsubid:int4=0 refclassid:oid refobjid:oid "
                   "refobjsubid:int4 deptype:char",
                   ProduceDependencies);
  AddRelationViews(builder);
}

}  // namespace tallydb::sql
