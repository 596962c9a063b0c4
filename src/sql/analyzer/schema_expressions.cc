#include "sql/analyzer/schema_expressions.h"

#include <set>

#include "sql/analyzer/expression_analyzer.h"
#include "sql/analyzer/query_analyzer.h"
#include "sql/analyzer/trigger_rules.h"
#include "sql/analyzer/user_type_coercion.h"
#include "sql/evaluator/evaluator.h"
#include "sql/parser/offloading.h"
#include "sql/types/session_services.h"

namespace tallydb::sql {
namespace {

// The caller of a definition's analysis has a session, so it runs the checks that need one.
Status RunLiteralChecks(const AnalyzedStatement& statement, const SchemaContext& context) {
  if (statement.literal_checks.empty()) return {};
  // A check can read a table, which a dump loads after all definitions. pg_dump disables
  // check_function_bodies. A write that stores the literal still runs the check.
  ASSIGN_OR_RETURN(const std::string setting_value,
                   context.evaluation.session->GetSetting("check_function_bodies"));
  if (setting_value == "off") return {};
  Evaluator evaluator;
  evaluator.Begin(context.evaluation, /*parameters=*/{});
  return evaluator.RunChecks(statement.literal_checks);
}

// Converts the result to the type of `column` unless that is kUnknown, or without one to boolean.
Result<Expression*> AnalyzeAndConvert(Scope& scope, const ParseNode& node,
                                      std::string_view clause_name, const Column* column) {
  Result<Expression*> value =
      AnalyzeExpression(scope, node, {.name = clause_name, .allows_subqueries = false});
  if (scope.relations.empty() && value.GetStatus().GetCode() == StatusCode::kUndefinedColumn) {
    return MakeError(StatusCode::kFeatureNotSupported, "cannot use column reference in {}",
                     clause_name);
  }
  RETURN_IF_ERROR(value.GetStatus());
  if (const size_t count = scope.builder.GetStatement().description.parameter_types.size())
    return MakeError(StatusCode::kUndefinedParameter, "there is no parameter ${}", count);
  if (column == nullptr)
    return scope.builder.GetCoercer().CoerceArgument(*value, TypeId::kBool, clause_name);
  return column->type.id == TypeId::kUnknown
             ? value
             : scope.builder.GetCoercer().CoerceToColumn(*value, *column);
}

// `table` is null for the default of `column`, and `column` is null for a condition on `table`.
Result<SchemaExpressionProperties> AnalyzeSchemaExpression(const ParseNode& node,
                                                           std::string_view clause_name,
                                                           const Table* table, const Column* column,
                                                           const SchemaContext& context,
                                                           TriggerGroup* triggers = nullptr) {
  AnalyzedStatement statement;
  statement.runs_literal_checks = true;
  StatementBuilder builder(statement, &context.catalog, /*text=*/{});
  builder.GetCoercer().SetLiteralContext(context.evaluation);
  builder.GetCoercer().ExchangeConversionRules(context.conversion_rules);
  NameBindings bindings;
  builder.GetBindings().CollectBindings(bindings);
  Scope scope = triggers != nullptr ? MakeTriggerScope(builder, *triggers) : Scope{builder};
  if (table != nullptr) {
    scope.relations = {
        MakeTableRelation(table->name, *table, builder.AddTableSlots(table->name, *table))};
    scope.relations[0].allows_whole_row = false;
  }
  ASSIGN_OR_RETURN(const Expression* converted,
                   AnalyzeAndConvert(scope, node, clause_name, column));
  RETURN_IF_ERROR(RunLiteralChecks(statement, context));
  Volatility volatility = converted->volatility;
  // As in PostgreSQL, the constraints of a domain do not count. Only the first analysis can check
  // literals against them.
  const bool omits_domain_checks = volatility != Volatility::kImmutable &&
                                   std::ranges::any_of(statement.expressions, IsDomainCheck);
  if (omits_domain_checks) {
    builder.GetCoercer().ExchangeOmitsDomainChecks(true);
    ASSIGN_OR_RETURN(const Expression* unchecked,
                     AnalyzeAndConvert(scope, node, clause_name, column));
    volatility = unchecked->volatility;
  }
  std::set<int> column_indexes;
  VisitSlots(*converted, [&](SlotIndex slot) { column_indexes.insert(slot); });
  return SchemaExpressionProperties{volatility,
                                    {column_indexes.begin(), column_indexes.end()},
                                    std::move(bindings),
                                    converted->type,
                                    omits_domain_checks};
}

// A dump can have a definition whose grouping is valid only under ConversionRules::kVersion2.
// Returns the result of `analyze` with those rules, or `error`, which it returned for `context`.
Result<ViewProperties> RetryWithVersion2Grouping(
    Status error, SchemaContext context,
    absl::FunctionRef<Result<ViewProperties>(const SchemaContext&)> analyze) {
  if (error.GetCode() != StatusCode::kGroupingError ||
      context.conversion_rules == ConversionRules::kVersion2)
    return error;
  // Every script of pg_dump disables this setting.
  const Result<std::string> setting =
      context.evaluation.session->GetSetting("check_function_bodies");
  if (!setting.IsOk() || *setting != "off") return error;
  context.conversion_rules = ConversionRules::kVersion2;
  Result<ViewProperties> properties = analyze(context);
  if (!properties.IsOk()) return error;
  return properties;
}

void CollectViewSources(const AnalyzedStatement& statement, ViewProperties& view) {
  for (const auto& [table, slots] : view.bindings.sources) {
    auto source = std::ranges::find(view.sources, table->id, &ViewSource::table_id);
    if (source == view.sources.end()) {
      source = view.sources.insert(source, {table->id});
      for (const Column& column : table->columns)
        source->column_names.push_back(column.is_dropped ? "" : column.name);
    }
    for (int index = 0; index < slots.GetSize(); ++index) {
      if (std::ranges::count(view.bindings.key_dependent_slots, slots.begin + index) != 0)
        source->grouped_key_id = table->FindPrimaryKey()->id;

      if (statement.slots[slots.begin + index].is_used &&
          std::ranges::count(source->used_column_indexes, index) == 0) {
        source->used_column_indexes.push_back(index);
      }
    }
  }
}

// Release 0.3.0 takes a conversion to a domain for mutable. It must not read a definition that
// has to be immutable and has one, and SchemaEditor stores kVersion4 only once it cannot.
void RequireCurrentRulesForDomains(bool omits_domain_checks, const SchemaContext& context,
                                   NameBindings& bindings) {
  if (!omits_domain_checks) return;
  const ConversionRules rules = std::min(context.conversion_rules, ConversionRules::kVersion4);
  bindings.conversion_rules = std::max(bindings.conversion_rules, {rules});
}

// `column` is null for a predicate.
Result<SchemaExpressionProperties> AnalyzeIndexPart(const ParseNode& expression,
                                                    std::string_view clause_name,
                                                    const Table& table, const Column* column,
                                                    const SchemaContext& context) {
  ASSIGN_OR_RETURN(SchemaExpressionProperties properties,
                   AnalyzeSchemaExpression(expression, clause_name, &table, column, context));
  if (properties.volatility != Volatility::kImmutable) {
    return MakeError(StatusCode::kInvalidObjectDefinition,
                     "functions in {} must be marked IMMUTABLE", clause_name);
  }
  RequireCurrentRulesForDomains(properties.omits_domain_checks, context, properties.bindings);
  return properties;
}

}  // namespace

Result<SchemaExpressionProperties> AnalyzeColumnDefault(const ParseNode& expression,
                                                        const Column& column,
                                                        const SchemaContext& context) {
  return AnalyzeSchemaExpression(expression, "DEFAULT expression", nullptr, &column, context);
}

Result<SchemaExpressionProperties> AnalyzeCheckConstraint(const ParseNode& expression,
                                                          const Table& table,
                                                          const SchemaContext& context) {
  return AnalyzeSchemaExpression(expression, "check constraint", &table, nullptr, context);
}

Result<SchemaExpressionProperties> AnalyzeIndexPredicate(const ParseNode& expression,
                                                         const Table& table,
                                                         const SchemaContext& context) {
  return AnalyzeIndexPart(expression, "index predicate", table, nullptr, context);
}

Result<SchemaExpressionProperties> AnalyzeIndexKey(const ParseNode& expression, const Table& table,
                                                   const SchemaContext& context) {
  const Column untyped_column{.type = {TypeId::kUnknown}};
  ASSIGN_OR_RETURN(
      SchemaExpressionProperties properties,
      AnalyzeIndexPart(expression, "index expression", table, &untyped_column, context));
  properties.type = Type(GetBaseType(properties.type));
  if (const Type element = GetElementType(properties.type);
      IsArrayType(properties.type.id) && IsDomainType(element))
    properties.type = MakeArrayType(GetBaseType(element));
  if (!IsStorableType(properties.type)) {
    return MakeError(StatusCode::kInvalidTableDefinition, "index expression has pseudo-type {}",
                     FormatType(properties.type));
  }
  if (properties.type.descriptor)
    return MakeUnsupportedError("an index expression of a user-defined type");
  return properties;
}

Result<SchemaExpressionProperties> AnalyzeGeneratedColumn(const ParseNode& expression,
                                                          const Table& table, const Column& column,
                                                          const SchemaContext& context) {
  constexpr std::string_view kClauseName = "column generation expression";
  // As in PostgreSQL, the conversion to the type of the column need not be immutable.
  const Column untyped_column{.type = {TypeId::kUnknown}};
  ASSIGN_OR_RETURN(
      const SchemaExpressionProperties properties,
      AnalyzeSchemaExpression(expression, kClauseName, &table, &untyped_column, context));
  for (const int index : properties.column_indexes) {
    if (index >= std::ssize(table.columns) || !table.columns[index].is_generated) continue;
    return MakeError(StatusCode::kInvalidObjectDefinition,
                     "cannot use generated column \"{}\" in {}", table.columns[index].name,
                     kClauseName);
  }
  if (properties.volatility != Volatility::kImmutable)
    return Status(StatusCode::kInvalidObjectDefinition, "generation expression is not immutable");
  ASSIGN_OR_RETURN(SchemaExpressionProperties converted,
                   AnalyzeSchemaExpression(expression, kClauseName, &table, &column, context));
  RequireCurrentRulesForDomains(properties.omits_domain_checks, context, converted.bindings);
  return converted;
}

Result<SchemaExpressionProperties> AnalyzeTriggerCondition(const ParseNode& expression,
                                                           const Table& table,
                                                           const Trigger& trigger,
                                                           const SchemaContext& context) {
  TriggerGroup group{.table = &table};
  ASSIGN_OR_RETURN(SchemaExpressionProperties properties,
                   AnalyzeSchemaExpression(expression, "trigger WHEN condition", nullptr, nullptr,
                                           context, &group));
  for (const SlotIndex slot : std::exchange(properties.column_indexes, {})) {
    const bool is_old = group.old_slots.Contains(slot);
    if (!is_old && trigger.is_before && table.columns[slot - group.new_slots.begin].is_generated) {
      return Status(StatusCode::kInvalidObjectDefinition,
                    "BEFORE trigger's WHEN condition cannot reference NEW generated columns");
    }
    const TriggerEvent event_without_row = is_old ? TriggerEvent::kInsert : TriggerEvent::kDelete;
    if (trigger.is_row_level && !trigger.HasEvent(event_without_row)) continue;
    return MakeError(StatusCode::kInvalidObjectDefinition,
                     "{} trigger's WHEN condition cannot reference {} values",
                     trigger.is_row_level ? GetTriggerEventName(event_without_row) : "statement",
                     is_old ? "OLD" : "NEW");
  }
  return properties;
}

Result<SchemaExpressionProperties> AnalyzeColumnConversion(const ParseNode& expression,
                                                           const Table& table, const Column& column,
                                                           const SchemaContext& context) {
  return AnalyzeSchemaExpression(expression, "transform expression", &table, &column, context);
}

Result<ViewProperties> AnalyzeViewQuery(const ParseNode& query, const SchemaContext& context) {
  ViewProperties view;
  AnalyzedStatement statement;
  statement.runs_literal_checks = true;
  StatementBuilder builder(statement, &context.catalog, /*text=*/{});
  builder.GetCoercer().SetLiteralContext(context.evaluation);
  builder.GetCoercer().ExchangeConversionRules(context.conversion_rules);
  builder.GetBindings().CollectBindings(view.bindings);
  view.bindings.has_version1_view_oids = context.catalog.GetDatabase().has_version1_view_oids;
  Status status = RunInlineIf(false, [&] { return AnalyzeStatement(builder, query); });
  if (!status.IsOk()) {
    return RetryWithVersion2Grouping(std::move(status), context,
                                     std::bind_front(AnalyzeViewQuery, std::cref(query)));
  }
  const StatementDescription& description = statement.description;
  if (!description.parameter_types.empty())
    return Status(StatusCode::kUndefinedParameter, "a view cannot have parameters");
  if (!description.write_command_name.empty())
    return MakeUnsupportedError("a view that writes or locks rows");
  for (const ResultColumn& column : description.result_columns) {
    if (!IsStorableType(column.type)) {
      return MakeError(StatusCode::kInvalidTableDefinition, "column \"{}\" has pseudo-type {}",
                       column.name, FormatType(column.type));
    }
    const SlotDescription& slot =
        statement.slots[statement.root->output_slots.begin + view.columns.size()];
    view.columns.push_back({.name = column.name,
                            .type = column.type,
                            .has_c_collation = HasOnlyAsciiLetters(slot.collation)});
  }
  RETURN_IF_ERROR(RunLiteralChecks(statement, context));
  CollectViewSources(statement, view);
  return view;
}

Result<ViewProperties> AnalyzeStoredViewBindings(const Catalog& catalog, const Table& view,
                                                 const ParseNode& query) {
  ViewProperties properties;
  AnalyzedStatement statement;
  properties.bindings.has_version1_view_oids = catalog.GetDatabase().has_version1_view_oids;
  RETURN_IF_ERROR(RunInlineIf(false, [&] {
    return AnalyzeStoredView(catalog, view, query, statement, {}, &properties.bindings);
  }));
  CollectViewSources(statement, properties);
  return properties;
}

Result<ViewProperties> AnalyzePolicyCondition(const ParseNode& expression, const Table& table,
                                              const SchemaContext& context) {
  ViewProperties properties;
  AnalyzedStatement statement;
  statement.runs_literal_checks = true;
  StatementBuilder builder(statement, &context.catalog, /*text=*/{});
  builder.GetCoercer().SetLiteralContext(context.evaluation);
  builder.GetCoercer().ExchangeConversionRules(context.conversion_rules);
  builder.GetBindings().CollectBindings(properties.bindings);
  properties.bindings.has_version1_view_oids = context.catalog.GetDatabase().has_version1_view_oids;
  Scope root{builder};
  Scope scope = root.MakeChild(builder.BeginQuery());
  const SlotRange slots = builder.AddTableSlots(table.name, table);
  builder.GetBindings().RecordSourceBinding(table, slots);
  scope.relations = {MakeTableRelation(table.name, table, slots)};
  scope.relations[0].allows_whole_row = false;
  Status status = RunInlineIf(
      false, [&] { return AnalyzeCondition(scope, &expression, {"POLICY"}).GetStatus(); });
  if (!status.IsOk()) {
    return RetryWithVersion2Grouping(
        std::move(status), context,
        std::bind_front(AnalyzePolicyCondition, std::cref(expression), std::cref(table)));
  }
  if (!statement.description.parameter_types.empty())
    return Status(StatusCode::kUndefinedParameter, "a policy cannot have parameters");
  if (!statement.description.write_command_name.empty())
    return MakeUnsupportedError("a policy that locks rows");
  RETURN_IF_ERROR(RunLiteralChecks(statement, context));
  properties.has_subquery = statement.queries.size() > 1;
  CollectViewSources(statement, properties);
  return properties;
}

}  // namespace tallydb::sql
