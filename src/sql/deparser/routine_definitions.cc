#include "sql/deparser/routine_definitions.h"

#include "sql/catalog/search_path.h"
#include "sql/names/name_resolver.h"
#include "sql/names/object_names.h"
#include "sql/types/text_format.h"

namespace tallydb::sql {
namespace {

std::string FormatSignatureType(const Catalog& catalog, const SignatureType& type) {
  return type.pseudo_type == PseudoType::kNone
             ? FormatObjectName(catalog, TypeId::kRegtype, type.GetOid())
             : type.Format();
}

std::string FormatNameAndType(const Catalog& catalog, const RoutineParameter& parameter) {
  return (parameter.name.empty() ? "" : QuoteIdentifier(parameter.name) + " ") +
         FormatSignatureType(catalog, parameter.type);
}

std::string GetModePrefix(const Routine& routine, ParameterMode mode) {
  if (mode == ParameterMode::kIn) return routine.IsProcedure() ? "IN " : "";
  if (mode == ParameterMode::kVariadic) return "VARIADIC ";
  return mode == ParameterMode::kOut ? "OUT " : "INOUT ";
}

// Each option starts with a space.
std::string FormatRoutineOptions(const Routine& routine) {
  const Routine defaults;
  std::string text;
  if (routine.volatility != defaults.volatility)
    text += routine.volatility == Volatility::kStable ? " STABLE" : " IMMUTABLE";
  if (routine.parallel_safety != defaults.parallel_safety) {
    text += routine.parallel_safety == 's' ? " PARALLEL SAFE" : " PARALLEL RESTRICTED";
  }
  if (routine.is_strict) text += " STRICT";
  if (routine.is_security_definer) text += " SECURITY DEFINER";
  if (routine.is_leakproof) text += " LEAKPROOF";
  if (routine.cost != defaults.cost) text += fmt::format(" COST {:g}", routine.cost);
  if (routine.returns_set && routine.row_count != Routine::kDefaultSetRowCount)
    text += fmt::format(" ROWS {:g}", routine.row_count);
  return text;
}

std::string FormatSetClause(const std::string& name, const std::string& value) {
  std::vector<std::string> items = {value};
  if (name == "search_path" && !value.empty()) items = SplitIdentifiers(value, ',').value_or(items);
  for (std::string& item : items) item = QuoteLiteral(item);
  return fmt::format(" SET {} TO {}\n", QuoteIdentifier(name), fmt::join(items, ", "));
}

}  // namespace

std::string_view GetLanguageName(RoutineLanguage language) {
  return language == RoutineLanguage::kSql ? "sql" : "plpgsql";
}

std::string FormatRoutineParameters(const SchemaContext& context, const Routine& routine,
                                    bool includes_defaults) {
  std::vector<std::string> items;
  for (const RoutineParameter& parameter : routine.parameters) {
    if (parameter.mode == ParameterMode::kTable) continue;
    items.push_back(GetModePrefix(routine, parameter.mode) +
                    FormatNameAndType(context.catalog, parameter));
    if (includes_defaults && !parameter.default_expression.empty()) {
      items.back() += " DEFAULT " + FormatExpressionText(context, {}, parameter.default_expression);
    }
  }
  return fmt::to_string(fmt::join(items, ", "));
}

std::optional<std::string> FormatRoutineResult(const Catalog& catalog, const Routine& routine) {
  if (routine.IsProcedure()) return std::nullopt;
  std::vector<std::string> columns;
  for (const RoutineParameter& parameter : routine.parameters) {
    if (parameter.mode == ParameterMode::kTable)
      columns.push_back(FormatNameAndType(catalog, parameter));
  }
  if (!columns.empty()) return fmt::format("TABLE({})", fmt::join(columns, ", "));
  return (routine.returns_set ? "SETOF " : "") + FormatSignatureType(catalog, routine.result_type);
}

std::string FormatRoutineDefinition(const SchemaContext& context, const Routine& routine) {
  const Catalog& catalog = context.catalog;
  std::string text =
      fmt::format("CREATE OR REPLACE {} {}({})\n", routine.IsProcedure() ? "PROCEDURE" : "FUNCTION",
                  FormatQualifiedName(catalog, routine.schema_id, routine.name),
                  FormatRoutineParameters(context, routine, /*includes_defaults=*/true));
  if (const auto result = FormatRoutineResult(catalog, routine))
    text += fmt::format(" RETURNS {}\n", *result);
  text += fmt::format(" LANGUAGE {}\n", GetLanguageName(routine.language));
  if (const std::string options = FormatRoutineOptions(routine); !options.empty())
    text += options + "\n";
  for (const auto& [name, value] : routine.settings) text += FormatSetClause(name, value);
  std::string quote = fmt::format("${}", routine.GetKindName());
  for (int number = 1; routine.body.find(quote) != std::string::npos; ++number)
    quote += std::to_string(number);
  return fmt::format("{}AS {}${}{}$\n", text, quote, routine.body, quote);
}

std::string FormatTriggerAction(const Catalog& catalog, const Trigger& trigger) {
  std::vector<std::string> arguments = trigger.arguments;
  for (std::string& argument : arguments) argument = QuoteLiteral(argument);
  return fmt::format("EXECUTE FUNCTION {}({})",
                     FormatRoutineName(catalog, *catalog.FindRoutine(trigger.routine_id)),
                     fmt::join(arguments, ", "));
}

std::string FormatTriggerDefinition(const SchemaContext& context, const Table& table,
                                    const Trigger& trigger, bool is_pretty) {
  const Catalog& catalog = context.catalog;
  std::vector<std::string> events;
  for (const TriggerEvent event : kTriggerEvents) {
    if (!trigger.HasEvent(event)) continue;
    events.emplace_back(GetTriggerEventName(event));
    if (event != TriggerEvent::kUpdate) continue;
    for (const char* separator = " OF "; const int index : trigger.updated_column_indexes) {
      events.back() += std::exchange(separator, ", ") + QuoteIdentifier(table.columns[index].name);
    }
  }
  const bool is_constraint = trigger.constraint_id != kNoObjectId;
  std::string text =
      fmt::format("CREATE {}TRIGGER {} {} {} ON {} ", is_constraint ? "CONSTRAINT " : "",
                  QuoteIdentifier(trigger.name), trigger.is_before ? "BEFORE" : "AFTER",
                  fmt::join(events, " OR "),
                  is_pretty ? FormatObjectName(catalog, TypeId::kRegclass, table.id)
                            : FormatQualifiedName(catalog, table.schema_id, table.name));
  if (is_constraint) {
    text += fmt::format("{}DEFERRABLE INITIALLY {} ", trigger.is_deferrable ? "" : "NOT ",
                        trigger.is_initially_deferred ? "DEFERRED" : "IMMEDIATE");
  }
  if (trigger.HasTransitionTable()) text += "REFERENCING ";
  if (!trigger.old_table_name.empty())
    text += fmt::format("OLD TABLE AS {} ", QuoteIdentifier(trigger.old_table_name));
  if (!trigger.new_table_name.empty())
    text += fmt::format("NEW TABLE AS {} ", QuoteIdentifier(trigger.new_table_name));
  text += trigger.is_row_level ? "FOR EACH ROW " : "FOR EACH STATEMENT ";
  if (!trigger.condition.empty())
    text +=
        fmt::format("WHEN ({}) ", FormatExpressionText(context, {&table, ExpressionOwner::kTrigger},
                                                       trigger.condition, is_pretty));
  return text + FormatTriggerAction(catalog, trigger);
}

}  // namespace tallydb::sql
