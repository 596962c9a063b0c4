#pragma once

namespace tallydb::sql {

class FunctionRegistry;

// Adds the tables and functions of this directory to those that the lower layers look up by name.
// Call once, before any such lookup.
void InstallSystemObjects();

// One for each file with functions.
void RegisterCatalogFunctions(FunctionRegistry& registry);
void RegisterNodeStatisticsFunctions(FunctionRegistry& registry);
void RegisterObjectIdentityFunctions(FunctionRegistry& registry);
void RegisterPrivilegeFunctions(FunctionRegistry& registry);
void RegisterPublicationFunctions(FunctionRegistry& registry);
void RegisterRoutineFunctions(FunctionRegistry& registry);
void RegisterSessionFunctions(FunctionRegistry& registry);
void RegisterSettingListFunction(FunctionRegistry& registry);
void RegisterSizeFunctions(FunctionRegistry& registry);

}  // namespace tallydb::sql
