#include "sql/analyzer/schema_expressions.h"

#include <set>

#include "sql/analyzer/expression_analyzer.h"
#include "sql/analyzer/trigger_rules.h"
#include "sql/types/session_services.h"

namespace tallydb::sql {
namespace {

// `table` is null for the default of `column`, and `column` is null for a condition on `table`.
Result<SchemaExpressionProperties> AnalyzeSchemaExpression(const ParseNode& node,
                                                           std::string_view clause_name,
                                                           const Table* table, const Column* column,
                                                           const EvaluationContext& context,
                                                           TriggerGroup* triggers = nullptr) {
  AnalyzedStatement statement;
  StatementBuilder builder(statement, &context.session->GetCatalog(), /*text=*/{});
  builder.SetLiteralContext(context);
  NameBindings bindings;
  builder.CollectBindings(bindings);
  Scope scope = triggers != nullptr ? MakeTriggerScope(builder, *triggers) : Scope{builder};
  if (table != nullptr) {
    scope.relations = {
        MakeTableRelation(table->name, *table, builder.AddTableSlots(table->name, *table))};
  }
  Result<Expression*> value =
      AnalyzeExpression(scope, node, {.name = clause_name, .allows_subqueries = false});
  if (column != nullptr && value.GetStatus().GetCode() == StatusCode::kUndefinedColumn) {
    return MakeError(StatusCode::kFeatureNotSupported, "cannot use column reference in {}",
                     clause_name);
  }
  RETURN_IF_ERROR(value.GetStatus());
  if (!statement.description.parameter_types.empty()) {
    return MakeError(StatusCode::kUndefinedParameter, "there is no parameter ${}",
                     statement.description.parameter_types.size());
  }
  const bool accepts_any_type = column != nullptr && column->type.id == TypeId::kUnknown;
  ASSIGN_OR_RETURN(const Expression* converted,
                   accepts_any_type ? value
                   : column != nullptr
                       ? builder.CoerceToColumn(*value, *column)
                       : builder.CoerceArgument(*value, TypeId::kBool, clause_name));
  std::set<int> column_indexes;
  VisitSlots(*converted, [&](SlotIndex slot) { column_indexes.insert(slot); });
  std::map<int, std::string> literals;
  for (const auto& [location, literal] : bindings.literals) {
    if (GetTypeCategory(GetElementType(literal.type.id)) == 'D') literals[location] = literal.text;
  }
  return SchemaExpressionProperties{
      converted->volatility, {column_indexes.begin(), column_indexes.end()}, literals};
}

}  // namespace

Result<SchemaExpressionProperties> AnalyzeColumnDefault(const ParseNode& expression,
                                                        const Column& column,
                                                        const EvaluationContext& context) {
  return AnalyzeSchemaExpression(expression, "DEFAULT expression", nullptr, &column, context);
}

Result<SchemaExpressionProperties> AnalyzeCheckConstraint(const ParseNode& expression,
                                                          const Table& table,
                                                          const EvaluationContext& context) {
  return AnalyzeSchemaExpression(expression, "check constraint", &table, nullptr, context);
}

Result<SchemaExpressionProperties> AnalyzeIndexPredicate(const ParseNode& expression,
                                                         const Table& table,
                                                         const EvaluationContext& context) {
  ASSIGN_OR_RETURN(
      SchemaExpressionProperties properties,
      AnalyzeSchemaExpression(expression, "index predicate", &table, nullptr, context));
  if (properties.volatility != Volatility::kImmutable) {
    return MakeError(StatusCode::kInvalidObjectDefinition,
                     "functions in index predicate must be marked IMMUTABLE");
  }
  return properties;
}

Result<SchemaExpressionProperties> AnalyzeTriggerCondition(const ParseNode& expression,
                                                           const Table& table,
                                                           const Trigger& trigger,
                                                           const EvaluationContext& context) {
  TriggerGroup group{.table = &table};
  ASSIGN_OR_RETURN(SchemaExpressionProperties properties,
                   AnalyzeSchemaExpression(expression, "trigger WHEN condition", nullptr, nullptr,
                                           context, &group));
  for (const SlotIndex slot : std::exchange(properties.column_indexes, {})) {
    const bool is_old = group.old_slots.Contains(slot);
    const TriggerEvent event_without_row = is_old ? TriggerEvent::kInsert : TriggerEvent::kDelete;
    if (trigger.is_row_level && !trigger.HasEvent(event_without_row)) continue;
    return MakeError(StatusCode::kInvalidObjectDefinition,
                     "{} trigger's WHEN condition cannot reference {} values",
                     trigger.is_row_level ? GetTriggerEventName(event_without_row) : "statement",
                     is_old ? "OLD" : "NEW");
  }
  return properties;
}

}  // namespace tallydb::sql
