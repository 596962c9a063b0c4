// The tables of pg_catalog that refer to objects of every kind.

#include "sql/deparser/definitions.h"
#include "sql/deparser/dependencies.h"
#include "sql/system/table_builder.h"

namespace tallydb::sql {
namespace {

// A view's query has the identifier of the view, in pg_rewrite.
CatalogRow LocateAddress(const Catalog& catalog, const ObjectAddress& address) {
  switch (address.part) {
    case ObjectPart::kPolicy:
      return {kPolicyTableOid, address.part_id};
    case ObjectPart::kTrigger:
      return {kTriggerTableOid, address.part_id};
    case ObjectPart::kConstraint:
      return {kConstraintTableOid, address.part_id};
    case ObjectPart::kDefault:
      return {kDefaultTableOid, MakeDefaultOid(address.id, address.part_id)};
    case ObjectPart::kColumn:
      return {kClassTableOid, address.id, address.part_id + 1};
    case ObjectPart::kIndex:
      if (const ObjectId id = catalog.FindRelation(address.part_id).index->constraint_id;
          id != kNoObjectId) {
        return {kConstraintTableOid, id};
      }
      return {kClassTableOid, address.part_id};
    case ObjectPart::kWhole:
      break;
  }
  return LocateObject(*catalog.FindObject(address.id));
}

void AddDependencyRow(RowWriter& writer, CatalogRow dependent, CatalogRow referenced,
                      DependencyKind kind) {
  writer.AddRow({dependent.table_oid, dependent.oid, dependent.column_number, referenced.table_oid,
                 referenced.oid, referenced.column_number, kind});
}

void AddDependencyRows(RowWriter& writer, const std::vector<Dependency>& dependencies) {
  const Catalog& catalog = writer.GetCatalog();
  for (const Dependency& dependency : dependencies) {
    // A regclass constant can name the temporary index of a finished REINDEX CONCURRENTLY.
    if (catalog.FindObject(dependency.referenced.id) == nullptr) continue;
    CatalogRow dependent = LocateAddress(catalog, dependency.dependent);
    const Table* table = catalog.FindTable(dependency.dependent.id);
    if (dependent.table_oid == kDefaultTableOid && table != nullptr &&
        !HasVisibleDefault(table->columns[dependency.dependent.part_id]))
      continue;

    if (table != nullptr && !table->view_query.empty() &&
        dependency.dependent.part == ObjectPart::kWhole &&
        dependency.referenced.id != table->schema_id) {
      dependent.table_oid = kRewriteTableOid;
    }
    AddDependencyRow(writer, dependent,
                     dependency.type_oid != 0 ? CatalogRow{kTypeTableOid, dependency.type_oid}
                                              : LocateAddress(catalog, dependency.referenced),
                     dependency.kind);
  }
}

// Adds what PostgreSQL stores as objects of their own, and TallyDB as parts of a table.
void AddPartRows(RowWriter& writer, const Table& table) {
  using enum DependencyKind;
  const CatalogRow relation{kClassTableOid, table.id};
  const CatalogRow row_type{kTypeTableOid, GetTypeOid(table.row_type)};
  const bool is_type = table.kind == TableKind::kCompositeType;
  AddDependencyRow(writer, is_type ? relation : row_type, is_type ? row_type : relation, kInternal);
  AddDependencyRow(writer, {kTypeTableOid, row_type.oid | kArrayTypeOidFlag}, row_type, kInternal);
  if (!table.view_query.empty())
    AddDependencyRow(writer, {kRewriteTableOid, table.id}, relation, kInternal);
  for (uint32_t i = 0; i < table.columns.size(); ++i) {
    // pg_dump can create the columns of a view before its query.
    if (const Type& type = table.columns[i].type;
        !table.view_query.empty() && IsUserDefinedType(type))
      AddDependencyRow(writer, {kClassTableOid, table.id, i + 1}, {kTypeTableOid, GetTypeOid(type)},
                       kNormal);
    if (!HasVisibleDefault(table.columns[i])) continue;
    AddDependencyRow(writer, {kDefaultTableOid, MakeDefaultOid(table.id, i)},
                     {kClassTableOid, table.id, i + 1}, kAutomatic);
  }
  for (const Index* index : table.ListIndexes()) {
    if (index->constraint_id == kNoObjectId) continue;
    AddDependencyRow(writer, {kClassTableOid, index->id},
                     {kConstraintTableOid, index->constraint_id}, kInternal);
  }
  // From these, a parallel pg_restore derives the lock that a key takes on its referenced table.
  for (const ForeignKey& key : table.foreign_keys) {
    for (const uint32_t column_index : key.parent_column_indexes) {
      AddDependencyRow(writer, {kConstraintTableOid, key.id},
                       {kClassTableOid, key.parent_table_id, column_index + 1}, kNormal);
    }
  }
  for (const Trigger& trigger : table.triggers)
    AddDependencyRow(writer, {kTriggerTableOid, trigger.id}, relation, kAutomatic);
  for (const Policy& policy : table.policies)
    AddDependencyRow(writer, {kPolicyTableOid, policy.id}, relation, kAutomatic);
  const auto dependencies = ListColumnDependencies(table);
  dependencies.IsOk() ? AddDependencyRows(writer, *dependencies)
                      : writer.SetError(dependencies.GetStatus());
}

void ProduceDependencies(RowWriter& writer) {
  const Catalog& catalog = writer.GetCatalog();
  AddDependencyRows(writer, ListAllDependencies(catalog));
  for (const auto& [id, table] : catalog.GetTablesOfAllKinds()) AddPartRows(writer, *table);
  for (const auto& [id, type] : catalog.GetUserTypes()) {
    AddDependencyRow(writer, {kTypeTableOid, id | kArrayTypeOidFlag}, {kTypeTableOid, id},
                     DependencyKind::kInternal);
    for (const CheckConstraint& check : type->checks) {
      AddDependencyRow(writer, {kConstraintTableOid, check.id}, {kTypeTableOid, id},
                       DependencyKind::kAutomatic);
    }
  }
}

void ProduceComments(RowWriter& writer) {
  writer.AddRow({kPlpgsqlExtensionOid, LocateObject(Extension()).table_oid, 0,
                 "PL/pgSQL procedural language"});
  for (const auto& [id, object] : writer.GetCatalog().GetObjects()) {
    VisitComments(*object, [&](const CatalogRow& row, const std::string& comment) {
      writer.AddRow({row.oid, row.table_oid, row.column_number, comment});
    });
  }
}

}  // namespace

void AddDependencyTables(TableBuilder& builder) {
  builder.AddTable(
      "pg_depend", 2608,
      "classid:oid objid:oid objsubid:int4 refclassid:oid refobjid:oid refobjsubid:int4 "
      "deptype:char",
      ProduceDependencies);
  builder.AddTable("pg_description", 2609, "objoid:oid classoid:oid objsubid:int4 description:text",
                   ProduceComments);
}

}  // namespace tallydb::sql
