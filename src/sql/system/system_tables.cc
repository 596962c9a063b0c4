#include "sql/system/system_tables.h"

#include <algorithm>

#include "sql/system/table_builder.h"

namespace tallydb::sql {

std::span<const SystemTable> GetSystemTables() {
  static const std::vector<SystemTable> kTables = [] {
    std::vector<SystemTable> tables;
    TableBuilder catalog_builder(kCatalogSchemaOid, tables);
    AddCatalogTables(catalog_builder);
    AddRelationTables(catalog_builder);
    AddMonitoringViews(catalog_builder);
    TableBuilder information_schema_builder(kInformationSchemaOid, tables);
    AddInformationSchemaViews(information_schema_builder);
    return tables;
  }();
  return kTables;
}

const SystemTable* FindVirtualTable(std::string_view schema_name, std::string_view name) {
  const BuiltinObject* schema = std::ranges::find(
      kSchemas, schema_name.empty() ? "pg_catalog" : schema_name, &BuiltinObject::name);
  if (schema == std::end(kSchemas)) return nullptr;
  for (const SystemTable& table : GetSystemTables()) {
    if (table.schema_oid == schema->oid && table.name == name) return &table;
  }
  return nullptr;
}

const SystemTable* FindVirtualTable(Oid oid) {
  const auto table = std::ranges::find(GetSystemTables(), oid, &SystemTable::oid);
  return table == GetSystemTables().end() ? nullptr : &*table;
}

}  // namespace tallydb::sql
