// Functions that describe routines and triggers.

#include "sql/deparser/routine_definitions.h"
#include "sql/evaluator/routine_caller.h"
#include "sql/functions/registry.h"
#include "sql/names/builtin_functions.h"
#include "sql/names/object_names.h"
#include "sql/system/snapshot_description.h"
#include "sql/system/system_objects.h"
#include "sql/types/session_services.h"

namespace tallydb::sql {
namespace {

using RoutineText = std::optional<std::string>;

// `Formatter` takes a SchemaContext and a routine, and `BuiltinFormatter` a catalog and a built-in
// function. The result is NULL for an unknown OID.
template <typename Formatter, typename BuiltinFormatter>
void AddRoutineFormatter(FunctionRegistry& registry, std::string_view name, Formatter /*format*/,
                         BuiltinFormatter /*format_builtin*/) {
  const auto format = [](EvaluationContext& context, Oid oid) -> Result<RoutineText> {
    const Catalog& catalog = context.session->GetCatalog();
    if (const BuiltinFunction* builtin = FindBuiltinFunction(oid)) {
      context.session->GetRoutineCaller().RecordSearchPathRead(
          catalog, [&](const Catalog& naming_catalog) {
            const Result<RoutineText> text = BuiltinFormatter()(naming_catalog, *builtin);
            return text.IsOk() ? *text : RoutineText();
          });
      return BuiltinFormatter()(catalog, *builtin);
    }
    return DescribeInSnapshot(context, [&](const Catalog& described) {
      const Routine* routine = described.FindRoutine(oid);
      return routine == nullptr ? std::nullopt
                                : RoutineText(Formatter()({described, context}, *routine));
    });
  };
  registry.Add<TypeId::kText>(name, {TypeId::kOid}, format).MarkStable();
}

}  // namespace

void RegisterRoutineFunctions(FunctionRegistry& registry) {
  const auto format_parameter_types = [](const Catalog& catalog, const BuiltinFunction& builtin) {
    std::vector<std::string> names(builtin.parameter_type_oids.size());
    std::ranges::transform(builtin.parameter_type_oids, names.begin(), [&](Oid oid) {
      return FormatObjectName(catalog, TypeId::kRegtype, oid);
    });
    if (builtin.definition->is_variadic) names.back().insert(0, "VARIADIC ");
    return RoutineText(fmt::to_string(fmt::join(names, ", ")));
  };
  AddRoutineFormatter(
      registry, "pg_get_function_arguments",
      [](const SchemaContext& context, const Routine& routine) {
        return FormatRoutineParameters(context, routine, /*includes_defaults=*/true);
      },
      format_parameter_types);
  AddRoutineFormatter(
      registry, "pg_get_function_identity_arguments",
      [](const SchemaContext& context, const Routine& routine) {
        return FormatRoutineParameters(context, routine, /*includes_defaults=*/false);
      },
      format_parameter_types);
  AddRoutineFormatter(
      registry, "pg_get_function_result",
      [](const SchemaContext& context, const Routine& routine) {
        return FormatRoutineResult(context.catalog, routine);
      },
      [](const Catalog& catalog, const BuiltinFunction& builtin) {
        return RoutineText(FormatObjectName(catalog, TypeId::kRegtype, builtin.result_type_oid));
      });
  AddRoutineFormatter(
      registry, "pg_get_functiondef",
      [](const SchemaContext& context, const Routine& routine) {
        return FormatRoutineDefinition(context, routine);
      },
      [](const Catalog&, const BuiltinFunction&) {
        return MakeUnsupportedError("the definition of a built-in function");
      });
  // Every body is a string.
  const auto return_null = [](const auto&, const auto&) { return RoutineText(); };
  AddRoutineFormatter(
      registry, "pg_get_function_sqlbody",
      [](const SchemaContext&, const Routine&) { return std::nullopt; }, return_null);

  const auto describe_trigger = [](EvaluationContext& context, Oid oid, Arguments options) {
    return DescribeInSnapshot(context, [&](const Catalog& catalog) -> RoutineText {
      for (const auto& [id, table] : catalog.GetTables()) {
        if (const Trigger* trigger = table->FindTrigger(oid)) {
          return FormatTriggerDefinition({catalog, context}, *table, *trigger,
                                         !options.empty() && options[0].GetBool());
        }
      }
      return std::nullopt;
    });
  };
  registry.Add<TypeId::kText>("pg_get_triggerdef", {TypeId::kOid}, describe_trigger).MarkStable();
  registry.Add<TypeId::kText>("pg_get_triggerdef", {TypeId::kOid, TypeId::kBool}, describe_trigger)
      .MarkStable();
}

}  // namespace tallydb::sql
