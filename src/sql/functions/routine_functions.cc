// Functions that describe routines and triggers.

#include "sql/functions/registry.h"
#include "sql/system/routine_definitions.h"
#include "sql/types/session_services.h"

namespace tallydb::sql {
namespace {

// `Formatter` takes a catalog and a routine. The result is NULL for an unknown OID.
template <typename Formatter>
void AddRoutineFormatter(FunctionRegistry& registry, std::string_view name, Formatter /*format*/) {
  registry
      .Add<TypeId::kText>(name, {TypeId::kOid},
                          [](EvaluationContext& context, Oid oid) -> std::optional<std::string> {
                            const Catalog& catalog = context.session->GetCatalog();
                            const Routine* routine = catalog.FindRoutine(oid);
                            if (routine == nullptr) return std::nullopt;
                            return Formatter()(catalog, *routine);
                          })
      .MarkStable();
}

}  // namespace

void RegisterRoutineFunctions(FunctionRegistry& registry) {
  AddRoutineFormatter(
      registry, "pg_get_function_arguments", [](const Catalog& catalog, const Routine& routine) {
        return FormatRoutineParameters(catalog, routine, /*includes_defaults=*/true);
      });
  AddRoutineFormatter(registry, "pg_get_function_identity_arguments",
                      [](const Catalog& catalog, const Routine& routine) {
                        return FormatRoutineParameters(catalog, routine,
                                                       /*includes_defaults=*/false);
                      });
  AddRoutineFormatter(registry, "pg_get_function_result",
                      [](const Catalog& catalog, const Routine& routine) {
                        return FormatRoutineResult(catalog, routine);
                      });
  AddRoutineFormatter(registry, "pg_get_functiondef",
                      [](const Catalog& catalog, const Routine& routine) {
                        return FormatRoutineDefinition(catalog, routine);
                      });
  // Every body is a string.
  AddRoutineFormatter(registry, "pg_get_function_sqlbody",
                      [](const Catalog&, const Routine&) { return std::nullopt; });

  const auto describe_trigger = [](EvaluationContext& context, Oid oid,
                                   Arguments options) -> std::optional<std::string> {
    const Catalog& catalog = context.session->GetCatalog();
    for (const auto& [id, table] : catalog.GetTables()) {
      if (const Trigger* trigger = table->FindTrigger(oid)) {
        return FormatTriggerDefinition(catalog, *table, *trigger,
                                       !options.empty() && options[0].GetBool());
      }
    }
    return std::nullopt;
  };
  registry.Add<TypeId::kText>("pg_get_triggerdef", {TypeId::kOid}, describe_trigger).MarkStable();
  registry.Add<TypeId::kText>("pg_get_triggerdef", {TypeId::kOid, TypeId::kBool}, describe_trigger)
      .MarkStable();
}

}  // namespace tallydb::sql
