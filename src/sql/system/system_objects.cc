#include "sql/system/system_objects.h"

#include "sql/functions/registry.h"
#include "sql/system/table_builder.h"

namespace tallydb::sql {
namespace {

std::vector<SystemTable> CreateSystemTables() {
  std::vector<SystemTable> tables;
  TableBuilder catalog_builder(kCatalogSchemaOid, tables);
  AddBuiltinObjectTables(catalog_builder);
  AddCatalogTables(catalog_builder);
  AddDependencyTables(catalog_builder);
  AddEmptyTables(catalog_builder);
  AddOperatorClassTable(catalog_builder);
  AddTypeTables(catalog_builder);
  AddRelationTables(catalog_builder);
  AddMonitoringViews(catalog_builder);
  TableBuilder information_schema_builder(kInformationSchemaOid, tables);
  AddInformationSchemaViews(information_schema_builder);
  AddRoutineTables(catalog_builder, information_schema_builder);
  AddStatisticsViews(catalog_builder);
  AddReplicationSlotsView(catalog_builder);
  AddSubscriptionViews(catalog_builder);
  AddConnectionViews(catalog_builder);
  AddNodeStatisticsViews(catalog_builder);
  return tables;
}

void RegisterSystemFunctions(FunctionRegistry& registry) {
  RegisterSizeFunctions(registry);
  RegisterCatalogFunctions(registry);
  RegisterPrivilegeFunctions(registry);
  RegisterRoutineFunctions(registry);
  RegisterSessionFunctions(registry);
  RegisterObjectIdentityFunctions(registry);
  RegisterPublicationFunctions(registry);
  RegisterNodeStatisticsFunctions(registry);
  RegisterSettingListFunction(registry);
}

}  // namespace

void InstallSystemObjects() {
  SetSystemTableFactory(CreateSystemTables);
  SetSystemFunctionRegistrar(RegisterSystemFunctions);
}

}  // namespace tallydb::sql
