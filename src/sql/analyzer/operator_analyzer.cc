// Operators, and the constructs that apply one to rows, lists, arrays and subqueries.

#include <algorithm>

#include "sql/analyzer/expression_analyzer.h"
#include "sql/analyzer/properties.h"
#include "sql/analyzer/query_analyzer.h"
#include "sql/analyzer/record_comparison.h"
#include "sql/analyzer/user_type_coercion.h"
#include "sql/catalog/trigram_operators.h"
#include "sql/names/name_resolver.h"
#include "sql/parser/offloading.h"
#include "sql/parser/tree_walker.h"

namespace tallydb::sql {
namespace {

bool IsRow(const ParseNode* node) {
  return node != nullptr && node->node_case == PG_QUERY__NODE__NODE_ROW_EXPR;
}

Status CheckReturnsBoolean(TypeId result_type, std::string_view operator_name) {
  if (result_type == TypeId::kBool) return {};
  return MakeError(StatusCode::kDatatypeMismatch, "operator {} must return boolean, not type {}",
                   operator_name, FormatType(result_type));
}

Result<Expression*> MakePredicate(StatementBuilder& builder, std::string_view name,
                                  Expression* left, Expression* right) {
  ASSIGN_OR_RETURN(Expression* const result, builder.MakeOperator(name, {left, right}));
  RETURN_IF_ERROR(CheckReturnsBoolean(result->type.id, name));
  return result;
}

// Returns one comparison for each pair of fields.
Result<ExpressionList> CompareFields(StatementBuilder& builder, std::string_view name,
                                     const ExpressionList& left, const ExpressionList& right) {
  if (left.size() != right.size()) {
    return MakeError(StatusCode::kSyntaxError, "unequal number of entries in row expressions");
  }
  if (left.empty()) return MakeUnsupportedError("a comparison of rows of zero length");
  ExpressionList comparisons;
  for (size_t index = 0; index < left.size(); ++index) {
    ASSIGN_OR_RETURN(comparisons.emplace_back(),
                     MakePredicate(builder, name, left[index], right[index]));
  }
  return comparisons;
}

Result<Expression*> CompareRows(StatementBuilder& builder, std::string_view name,
                                const ExpressionList& left, const ExpressionList& right) {
  constexpr size_t kMaximumOrderedFieldCount = 100;
  ASSIGN_OR_RETURN(ExpressionList fields, CompareFields(builder, name, left, right));
  const Comparison comparison = FindComparison(name);
  if (fields.size() == 1 || comparison == Comparison::kEqual) {
    return builder.CombineConditions(ExpressionKind::kAnd, std::move(fields));
  }
  if (comparison == Comparison::kNotEqual) {
    return builder.CombineConditions(ExpressionKind::kOr, std::move(fields));
  }
  if (comparison == Comparison::kNone || fields.size() > kMaximumOrderedFieldCount ||
      !std::ranges::all_of(fields, CanRepeat)) {
    return MakeUnsupportedError(fmt::format("this row comparison with operator {}", name));
  }
  // (a, b) > (x, y) becomes a >= x AND (a > x OR b > y), whose first part can bound an index scan.
  const bool is_less = comparison == Comparison::kLess || comparison == Comparison::kLessOrEqual;
  for (Expression*& field : fields) field = builder.MarkSynthesized(field);
  Expression* result = fields.back();
  for (auto field = fields.rbegin() + 1; field != fields.rend(); ++field) {
    ExpressionNode exclusive = **field;
    ExpressionNode inclusive = **field;
    exclusive.comparison = is_less ? Comparison::kLess : Comparison::kGreater;
    inclusive.comparison = is_less ? Comparison::kLessOrEqual : Comparison::kGreaterOrEqual;
    result = builder.CombineConditions(ExpressionKind::kOr, {builder.Add(exclusive), result});
    result = builder.CombineConditions(ExpressionKind::kAnd, {builder.Add(inclusive), result});
  }
  return result;
}

// Two row constructors are compared field by field, and any other pair as two values.
struct ComparisonOperand {
  ExpressionList fields;  // The one value, unless is_row.
  bool is_row = false;
};

Result<ComparisonOperand> AnalyzeOperand(Scope& scope, const ParseNode& node) {
  ASSIGN_OR_RETURN(ExpressionList fields, AnalyzeRowFields(scope, node));
  return ComparisonOperand{std::move(fields), IsRow(&node)};
}

Result<Expression*> MakeOperandValue(StatementBuilder& builder, const ComparisonOperand& operand) {
  if (operand.is_row) return MakeRecord(builder, operand.fields);
  return operand.fields[0];
}

// Gives both operands one field, unless both are rows.
Status AlignOperands(StatementBuilder& builder, ComparisonOperand& left, ComparisonOperand& right) {
  if (left.is_row == right.is_row) return {};
  ComparisonOperand& row = left.is_row ? left : right;
  ASSIGN_OR_RETURN(Expression* const record, MakeOperandValue(builder, row));
  row = {{record}};
  return {};
}

Result<Expression*> CompareOperands(StatementBuilder& builder, std::string_view name,
                                    ComparisonOperand left, ComparisonOperand right) {
  RETURN_IF_ERROR(AlignOperands(builder, left, right));
  return CompareRows(builder, name, left.fields, right.fields);
}

// As in PostgreSQL, BETWEEN and IN evaluate a volatile operand for each of their comparisons.
Result<Expression*> BindComparedOperand(
    StatementBuilder& builder, const ComparisonOperand& operand,
    absl::FunctionRef<Result<Expression*>(const ComparisonOperand&)> make_body) {
  if (operand.is_row || !CanRepeat(operand.fields[0])) return make_body(operand);
  return BindOperand(builder, operand.fields[0],
                     [&](Expression* bound) { return make_body({{bound}}); });
}

Result<Expression*> MakeQuantifiedComparison(StatementBuilder& builder, ExpressionKind kind,
                                             std::string_view name, Expression* left,
                                             Expression* array) {
  if (array->type.id != TypeId::kUnknown && !IsArrayType(array->type.id)) {
    return MakeError(StatusCode::kWrongObjectType,
                     "op ANY/ALL (array) requires array on right side");
  }
  const TypeId operand_types[] = {left->type.id, GetElementType(array->type.id)};
  ASSIGN_OR_RETURN(const ResolvedFunction function, ResolveOperator(name, operand_types));
  RETURN_IF_ERROR(CheckReturnsBoolean(function.result_type, name));
  // A constant stands for the elements, which can have the enum of the other operand or give it
  // theirs.
  ExpressionList operands = {left, builder.MakeConstant(Value(), GetElementType(array->type))};
  RETURN_IF_ERROR(builder.GetCoercer().CoerceArguments(function, operands));
  if (builder.GetStoredDefinition() == nullptr)
    RETURN_IF_ERROR(CheckSameFieldTypes(operands[0]->type, operands[1]->type));
  // As in a single comparison, a value beyond the range of the other type is not an error.
  if (FindComparison(name) != Comparison::kNone && operands[0] != left &&
      operands[0]->kind == ExpressionKind::kCast && operands[0]->type.id != left->type.id &&
      (left->type.id == TypeId::kDate || left->type.id == TypeId::kTimestamp)) {
    ExpressionNode conversion = *operands[0];
    conversion.is_compared_datetime = true;
    operands[0] = builder.Add(std::move(conversion));
  }
  left = operands[0];

  if (IsArrayType(function.argument_types[1])) {
    return MakeUnsupportedError("a multidimensional array");
  }
  if (operand_types[1] != function.argument_types[1]) {
    ASSIGN_OR_RETURN(array, builder.GetCoercer().Coerce(
                                builder.GetCoercer().ConvertVectorToArray(array),
                                MakeArrayType(operands[1]->type), CastContext::kImplicit));
  }
  return builder.Add({.kind = kind,
                      .comparison = FindComparison(name),
                      .volatility = function.volatility,
                      .type = kBoolType,
                      .function = function.scalar,
                      .arguments = {left, array},
                      .name = builder.CopyText(name)});
}

bool ReadsLocalSlot(const Scope& scope, const Expression* expression) {
  // In the body of an inlined function, every slot belongs to an argument.
  if (scope.query == nullptr && scope.variables != nullptr) return false;
  const SlotIndex first_slot = scope.query != nullptr ? scope.query->invocation_slot : 0;
  return ReadsSlotIn(*expression, {first_slot, std::numeric_limits<SlotIndex>::max()});
}

// Returns `operand`, the analysis of `node`, for another comparison. The result of a subquery is
// cached, so one with side effects is analyzed again.
Result<ComparisonOperand> RepeatOperand(Scope& scope, const ParseNode& node,
                                        const ComparisonOperand& operand) {
  constexpr size_t kMaximumQueryCount = 10'000;  // Nested repetitions grow exponentially.
  const auto has_cached_side_effect = [](const Expression* field) {
    return !CanRepeat(field) && ContainsSubquery(*field);
  };
  if (std::ranges::none_of(operand.fields, has_cached_side_effect)) return operand;
  if (scope.builder.GetStatement().queries.size() <= kMaximumQueryCount)
    return AnalyzeOperand(scope, node);
  return MakeError(StatusCode::kStatementTooComplex,
                   "BETWEEN and IN expand to more than {} queries", kMaximumQueryCount);
}

// Gives the parameters among `fields` the types that an earlier comparison has inferred.
Status UpdateParameterTypes(Scope& scope, std::span<Expression*> fields) {
  if (scope.variables != nullptr) return {};
  for (Expression*& field : fields) {
    if (field->kind != ExpressionKind::kParameter || field->type.id != TypeId::kUnknown) continue;
    ASSIGN_OR_RETURN(Expression* const parameter,
                     scope.builder.GetCoercer().MakeParameter(field->index + 1));
    if (parameter->type.id != TypeId::kUnknown)
      field = scope.builder.ApplyCollation(parameter, field->collation);
  }
  return {};
}

// As in PostgreSQL, the items without local columns form one array if they have a common type.
Result<Expression*> CompareWithList(Scope& scope, std::string_view name, const ParseNode& left_node,
                                    Expression* left, const ExpressionList& items) {
  StatementBuilder& builder = scope.builder;
  const bool is_in = name == "=";
  ExpressionList constants = {left};
  ExpressionList others;
  for (Expression* item : items) (ReadsLocalSlot(scope, item) ? others : constants).push_back(item);
  const Result<Type> type = SelectCommonValueType(constants, "IN");
  ExpressionList tests;
  if (constants.size() > 2 && type.IsOk() && !IsArrayType(type->id) &&
      type->id != TypeId::kRecord) {
    constants.erase(constants.begin());
    for (Expression*& item : constants) {
      ASSIGN_OR_RETURN(item, builder.GetCoercer().Coerce(item, *type, CastContext::kImplicit));
    }
    Expression* array =
        builder.MakeExpression(ExpressionKind::kArray, MakeArrayType(*type), std::move(constants));
    ASSIGN_OR_RETURN(
        tests.emplace_back(),
        MakeQuantifiedComparison(builder,
                                 is_in ? ExpressionKind::kAnyElement : ExpressionKind::kAllElements,
                                 name, left, array));
    RETURN_IF_ERROR(UpdateParameterTypes(scope, {&left, 1}));
  } else {
    others = items;
  }
  // PostgreSQL's array also has the results of aggregate and set-returning calls.
  const auto is_array_item = [&](const Expression* item) {
    return scope.query != nullptr && scope.clause.allows_aggregates &&
           (scope.query->from == nullptr || !ReadsSlotIn(*item, scope.query->from->extent));
  };
  const bool forms_array =
      !IsArrayType(left->type.id) && std::ranges::count_if(items, is_array_item) > 1;
  for (Expression* item : others) {
    ASSIGN_OR_RETURN(const ComparisonOperand operand, RepeatOperand(scope, left_node, {{left}}));
    ASSIGN_OR_RETURN(tests.emplace_back(), MakePredicate(builder, name, operand.fields[0], item));
    if (forms_array && is_array_item(item) && ReadsLocalSlot(scope, item))
      tests.back() = builder.MarkSynthesized(tests.back());
  }
  return builder.CombineConditions(is_in ? ExpressionKind::kOr : ExpressionKind::kAnd,
                                   std::move(tests));
}

Result<Expression*> AnalyzeInList(Scope& scope, const PgQuery__AExpr& node, std::string_view name) {
  StatementBuilder& builder = scope.builder;
  ASSIGN_OR_RETURN(const ComparisonOperand left, AnalyzeOperand(scope, *node.lexpr));
  const ParseNodeList item_nodes = PARSE_LIST(*node.rexpr->list, items);
  if (!left.is_row) {
    ASSIGN_OR_RETURN(const ExpressionList items, AnalyzeExpressions(scope, item_nodes));
    return BindComparedOperand(builder, left, [&](const ComparisonOperand& bound) {
      return CompareWithList(scope, name, *node.lexpr, bound.fields[0], items);
    });
  }
  ExpressionList tests;
  for (const ParseNode* item : item_nodes) {
    ASSIGN_OR_RETURN(const ComparisonOperand right, AnalyzeOperand(scope, *item));
    ASSIGN_OR_RETURN(const ComparisonOperand operand, RepeatOperand(scope, *node.lexpr, left));
    ASSIGN_OR_RETURN(tests.emplace_back(), CompareOperands(builder, name, operand, right));
  }
  return builder.CombineConditions(name == "=" ? ExpressionKind::kOr : ExpressionKind::kAnd,
                                   std::move(tests));
}

Result<Expression*> MakeRangeTest(Scope& scope, const ParseNode& value_node,
                                  const ComparisonOperand& value, const ComparisonOperand& low,
                                  const ComparisonOperand& high) {
  StatementBuilder& builder = scope.builder;
  ASSIGN_OR_RETURN(const ComparisonOperand repeated, RepeatOperand(scope, value_node, value));
  const auto compare = [&](std::string_view name, ComparisonOperand left,
                           ComparisonOperand right) -> Result<Expression*> {
    RETURN_IF_ERROR(UpdateParameterTypes(scope, left.fields));
    RETURN_IF_ERROR(UpdateParameterTypes(scope, right.fields));
    return CompareOperands(builder, name, std::move(left), std::move(right));
  };
  ASSIGN_OR_RETURN(Expression* const above_low, compare(">=", value, low));
  ASSIGN_OR_RETURN(Expression* const below_high, compare("<=", repeated, high));
  return builder.CombineConditions(ExpressionKind::kAnd, {above_low, below_high});
}

Result<Expression*> AnalyzeBetween(Scope& scope, const PgQuery__AExpr& node, bool is_symmetric,
                                   bool is_negated) {
  StatementBuilder& builder = scope.builder;
  ASSIGN_OR_RETURN(const ComparisonOperand operand, AnalyzeOperand(scope, *node.lexpr));
  ASSIGN_OR_RETURN(const ComparisonOperand first,
                   AnalyzeOperand(scope, *node.rexpr->list->items[0]));
  ASSIGN_OR_RETURN(const ComparisonOperand second,
                   AnalyzeOperand(scope, *node.rexpr->list->items[1]));
  return BindComparedOperand(
      builder, operand, [&](const ComparisonOperand& value) -> Result<Expression*> {
        ASSIGN_OR_RETURN(Expression * test,
                         MakeRangeTest(scope, *node.lexpr, value, first, second));
        if (is_symmetric) {
          const ParseNodeList bounds = PARSE_LIST(*node.rexpr->list, items);
          ASSIGN_OR_RETURN(const auto repeated, RepeatOperand(scope, *node.lexpr, value));
          ASSIGN_OR_RETURN(const auto low, RepeatOperand(scope, *bounds[1], second));
          ASSIGN_OR_RETURN(const auto high, RepeatOperand(scope, *bounds[0], first));
          ASSIGN_OR_RETURN(Expression* const swapped,
                           MakeRangeTest(scope, *node.lexpr, repeated, low, high));
          test = builder.CombineConditions(ExpressionKind::kOr, {test, swapped});
        }
        return is_negated ? builder.MakeNot(test) : test;
      });
}

Result<Expression*> AnalyzeDistinct(Scope& scope, const PgQuery__AExpr& node, bool is_negated) {
  StatementBuilder& builder = scope.builder;
  ASSIGN_OR_RETURN(ComparisonOperand left, AnalyzeOperand(scope, *node.lexpr));
  ASSIGN_OR_RETURN(ComparisonOperand right, AnalyzeOperand(scope, *node.rexpr));
  const auto is_null_literal = [](const ParseNode& operand) {
    return operand.node_case == PG_QUERY__NODE__NODE_A_CONST && operand.a_const->isnull;
  };
  if (is_null_literal(*node.lexpr) || is_null_literal(*node.rexpr)) {
    ASSIGN_OR_RETURN(Expression* const value,
                     MakeOperandValue(builder, is_null_literal(*node.rexpr) ? left : right));
    Expression* test = builder.MakeExpression(ExpressionKind::kIsNull, kBoolType, {value});
    return is_negated ? test : builder.MakeNot(builder.MarkSynthesized(test));
  }
  RETURN_IF_ERROR(AlignOperands(builder, left, right));
  ASSIGN_OR_RETURN(ExpressionList fields, CompareFields(builder, "=", left.fields, right.fields));
  for (Expression*& field : fields) {
    field = builder.MakeExpression(ExpressionKind::kIsDistinct, kBoolType, field->arguments);
  }
  Expression* test = builder.CombineConditions(ExpressionKind::kOr, std::move(fields));
  return is_negated ? builder.MakeNot(test) : test;
}

Result<Expression*> AnalyzeNullIf(Scope& scope, const ExpressionList& operands) {
  StatementBuilder& builder = scope.builder;
  ASSIGN_OR_RETURN(Expression* const test, builder.MakeOperator("=", operands));
  // The result has the type that the comparison gave to the first operand. PostgreSQL compares
  // dates and timestamps without a conversion.
  Expression* compared = test->arguments[0];
  const bool keeps_type =
      compared->is_compared_datetime && !builder.GetCoercer().UsesVersion2Conversions();
  return BindOperand(
      builder, keeps_type ? compared->arguments[0] : compared,
      [&](Expression* value) -> Result<Expression*> {
        ExpressionNode bound_test = *test;
        bound_test.arguments[0] = keeps_type ? builder.ReplaceArguments(compared, {value}) : value;
        bound_test.is_synthesized = true;
        Type type = GetBaseType(value->type);  // A domain can forbid NULL.
        if (IsDomainType(value->type) && type.modifier != kNoTypeModifier && !type.descriptor &&
            !builder.GetCoercer().UsesVersion2Conversions())
          type = {type.id};
        return builder.MakeExpression(
            ExpressionKind::kCase, type,
            {builder.Add(std::move(bound_test)), builder.MakeConstant(Value(), type), value});
      });
}

Expression* MakeSubquery(StatementBuilder& builder, ExpressionKind kind, Type type, Query* query,
                         ExpressionList arguments = {}) {
  return builder.Add(
      {.kind = kind,
       .volatility = query->has_side_effects ? Volatility::kVolatile : Volatility::kStable,
       .collation = query->outputs.empty()
                        ? Collation::kDefault
                        : builder.GetStatement().slots[query->output_slots.begin].collation,
       .type = type,
       .arguments = std::move(arguments),
       .subquery = query});
}

// The slot of an aggregate that a subquery adds to an enclosing query must not be in the extent
// of one of the subquery's FROM items. A second analysis shares that slot, and has only later ones.
Result<Query*> AnalyzeAfterOuterAggregates(Scope& scope, const ParseNode& node) {
  constexpr size_t kMaximumQueryCount = 10'000;  // Nested repetitions grow exponentially.
  const auto count_aggregates = [&] {
    size_t count = 0;
    for (const Scope* level = &scope; level != nullptr; level = level->parent)
      count += level->query != nullptr ? level->query->aggregates.size() : 0;
    return count;
  };
  const size_t aggregate_count = count_aggregates();
  std::deque<CommonTable>& common_tables = scope.builder.GetStatement().common_tables;
  std::vector<int> reference_counts(common_tables.size());
  std::ranges::transform(common_tables, reference_counts.begin(), &CommonTable::reference_count);
  Result<Query*> query = AnalyzeSubquery(scope, node);
  if (count_aggregates() == aggregate_count) return query;
  for (size_t index = 0; index < reference_counts.size(); ++index)
    common_tables[index].reference_count = reference_counts[index];
  if (scope.builder.GetStatement().queries.size() <= kMaximumQueryCount)
    return AnalyzeSubquery(scope, node);
  return MakeError(StatusCode::kStatementTooComplex,
                   "aggregates of enclosing queries expand to more than {} queries",
                   kMaximumQueryCount);
}

Result<Query*> AnalyzeSubLinkQuery(Scope& scope, const PgQuery__SubLink& node) {
  const ScopedValue nesting(scope.nesting, Nesting::kSubLink);
  ASSIGN_OR_RETURN(Query* const query, AnalyzeAfterOuterAggregates(scope, *node.subselect));
  // As PostgreSQL's InitPlan, it has one value in a run of an enclosing subquery whose rows it does
  // not read.
  const Scope* enclosing = &scope;
  while (enclosing->parent != nullptr && enclosing->parent->nesting != Nesting::kSubLink)
    enclosing = enclosing->parent;
  query->runs_once_per_invocation =
      enclosing->parent != nullptr && !CanReuseForEqualOuterValues(*query) &&
      !query->outer_slots.empty() && node.testexpr == nullptr &&
      std::ranges::max(query->outer_slots) <= enclosing->query->invocation_slot;
  return query;
}

// True if the qualified `name` has the schema of pg_trgm, and can be one of its operators.
bool HasTrigramQualifier(const Catalog& catalog, const QualifiedName& name) {
  if (name.name != "%" && name.name != "<->") return false;
  if (catalog.GetSearchPath().accepts_object_ids) return name.schema == kPublicSchemaName;
  const Extension* extension = FindTrigramExtension(catalog);
  const Result<std::vector<ObjectId>> schema_ids = ListSearchedSchemas(catalog, name);
  return extension != nullptr && extension->schema_id != kCatalogSchemaOid && schema_ids.IsOk() &&
         *schema_ids == std::vector{extension->schema_id};
}

Result<std::string_view> GetOperatorName(const Scope& scope, ParseNodeList names) {
  const QualifiedName name = QualifiedName::FromParts(names);
  if (names.size() > 1 && HasTrigramQualifier(scope.builder.GetCatalog(), name)) return name.name;
  return GetBuiltinName(scope, names);
}

// Call after the operator `names` at `location` has been resolved.
Status BindTrigramOperator(StatementBuilder& builder, ParseNodeList names, int location,
                           TypeId result_type) {
  const QualifiedName name = QualifiedName::FromParts(names);
  if (IsTrigramOperation(name.name, result_type)) {
    if (const Extension* extension = FindTrigramExtension(builder.GetCatalog()))
      builder.GetBindings().RecordBinding(location, extension->id);
  } else if (names.size() > 1 && !builder.GetCatalog().GetSearchPath().accepts_object_ids &&
             HasTrigramQualifier(builder.GetCatalog(), name)) {
    return MakeError(StatusCode::kUndefinedFunction,
                     "operator {}.{} requires operands of type text", name.schema, name.name);
  }
  return {};
}

Result<Expression*> AnalyzeQuantifiedSubLink(Scope& scope, const PgQuery__SubLink& node) {
  StatementBuilder& builder = scope.builder;
  std::string_view name = "=";
  if (node.n_oper_name > 0) {
    ASSIGN_OR_RETURN(name, GetOperatorName(scope, PARSE_LIST(node, oper_name)));
    RETURN_IF_ERROR(
        BindTrigramOperator(builder, PARSE_LIST(node, oper_name), node.location, TypeId::kBool));
  }
  ASSIGN_OR_RETURN(const ExpressionList left, AnalyzeRowFields(scope, *node.testexpr));
  ASSIGN_OR_RETURN(Query* const query, AnalyzeSubLinkQuery(scope, node));
  if (left.size() != query->outputs.size()) {
    return MakeError(StatusCode::kSyntaxError, "subquery has too {} columns",
                     left.size() < query->outputs.size() ? "many" : "few");
  }
  ExpressionList right;
  for (SlotIndex slot = query->output_slots.begin; slot < query->output_slots.end; ++slot) {
    right.push_back(builder.MakeSlot(slot));
  }
  const auto make_test = [&](const ExpressionList& fields) -> Result<Expression*> {
    ASSIGN_OR_RETURN(Expression* const test, CompareRows(builder, name, fields, right));
    if (node.sub_link_type != PG_QUERY__SUB_LINK_TYPE__ALL_SUBLINK) {
      return MakeSubquery(builder, ExpressionKind::kAnySubquery, kBoolType, query, {test});
    }
    return builder.MakeNot(MakeSubquery(builder, ExpressionKind::kAnySubquery, kBoolType, query,
                                        {builder.MakeNot(test)}));
  };
  if (std::ranges::all_of(left, CanRepeat)) return make_test(left);
  if (left.size() > 1) return MakeUnsupportedError("a volatile row compared with a subquery");
  return BindOperand(builder, left[0], [&](Expression* bound) { return make_test({bound}); });
}

// As in PostgreSQL, omits the clauses that cannot change whether `query` has a row, with their side
// effects.
void SimplifyExistenceTest(Query& query) {
  query.is_existence_test = true;
  if (!query.aggregates.empty() || !query.window_calls.empty() || !query.set_calls.empty() ||
      !query.locked_sources.empty() || query.having != nullptr || query.offset != nullptr ||
      query.has_grouping_sets) {
    return;
  }
  query.outputs.clear();
  query.group_keys.clear();
  query.sort_keys.clear();
  query.is_grouped = query.is_distinct = query.is_distinct_on = false;
}

Result<Expression*> AnalyzeNewSubLink(Scope& scope, const PgQuery__SubLink& node) {
  StatementBuilder& builder = scope.builder;
  if (!scope.clause.allows_subqueries) {
    return MakeError(StatusCode::kFeatureNotSupported, "cannot use subquery in {}",
                     scope.clause.name);
  }
  if (node.testexpr != nullptr) return AnalyzeQuantifiedSubLink(scope, node);
  ASSIGN_OR_RETURN(Query* const query, AnalyzeSubLinkQuery(scope, node));
  if (node.sub_link_type == PG_QUERY__SUB_LINK_TYPE__EXISTS_SUBLINK) {
    SimplifyExistenceTest(*query);
    return MakeSubquery(builder, ExpressionKind::kExistsSubquery, kBoolType, query);
  }
  if (query->outputs.size() != 1) {
    return MakeError(StatusCode::kSyntaxError, "subquery must return only one column");
  }
  const Type type = query->output_columns[0].type;
  if (node.sub_link_type == PG_QUERY__SUB_LINK_TYPE__EXPR_SUBLINK) {
    return MakeSubquery(builder, ExpressionKind::kScalarSubquery, type, query);
  }
  if (IsArrayType(type.id)) return MakeUnsupportedError("a multidimensional array");
  query->is_read_to_end = true;
  return MakeSubquery(builder, ExpressionKind::kArraySubquery, MakeArrayType(type), query);
}

Result<Expression*> AnalyzeOperatorAndOperands(Scope& scope, const PgQuery__AExpr& node) {
  StatementBuilder& builder = scope.builder;
  ASSIGN_OR_RETURN(const std::string_view name, GetOperatorName(scope, PARSE_LIST(node, name)));
  switch (node.kind) {
    case PG_QUERY__A__EXPR__KIND__AEXPR_IN:
      return AnalyzeInList(scope, node, name);
    case PG_QUERY__A__EXPR__KIND__AEXPR_DISTINCT:
      return AnalyzeDistinct(scope, node, /*is_negated=*/false);
    case PG_QUERY__A__EXPR__KIND__AEXPR_NOT_DISTINCT:
      return AnalyzeDistinct(scope, node, /*is_negated=*/true);
    case PG_QUERY__A__EXPR__KIND__AEXPR_BETWEEN:
      return AnalyzeBetween(scope, node, /*is_symmetric=*/false, /*is_negated=*/false);
    case PG_QUERY__A__EXPR__KIND__AEXPR_NOT_BETWEEN:
      return AnalyzeBetween(scope, node, /*is_symmetric=*/false, /*is_negated=*/true);
    case PG_QUERY__A__EXPR__KIND__AEXPR_BETWEEN_SYM:
      return AnalyzeBetween(scope, node, /*is_symmetric=*/true, /*is_negated=*/false);
    case PG_QUERY__A__EXPR__KIND__AEXPR_NOT_BETWEEN_SYM:
      return AnalyzeBetween(scope, node, /*is_symmetric=*/true, /*is_negated=*/true);
    default:
      break;
  }
  if (node.kind == PG_QUERY__A__EXPR__KIND__AEXPR_OP && IsRow(node.lexpr)) {
    if (node.rexpr->node_case == PG_QUERY__NODE__NODE_SUB_LINK) {
      ASSIGN_OR_RETURN(const ExpressionList left, AnalyzeRowFields(scope, *node.lexpr));
      ASSIGN_OR_RETURN(const ExpressionList right,
                       AnalyzeRowSubquery(scope, *node.rexpr->sub_link, left.size()));
      return CompareRows(builder, name, left, right);
    }
    if (IsRow(node.rexpr)) {
      ASSIGN_OR_RETURN(const ExpressionList left, AnalyzeRowFields(scope, *node.lexpr));
      ASSIGN_OR_RETURN(const ExpressionList right, AnalyzeRowFields(scope, *node.rexpr));
      return CompareRows(builder, name, left, right);
    }
  }
  ExpressionList operands;
  for (const ParseNode* operand : {node.lexpr, node.rexpr}) {
    if (operand == nullptr) continue;
    const bool reads_only_elements = node.kind == PG_QUERY__A__EXPR__KIND__AEXPR_OP_ANY ||
                                             node.kind == PG_QUERY__A__EXPR__KIND__AEXPR_OP_ALL
                                         ? operand == node.rexpr
                                         : name == "@>" || name == "<@" || name == "&&";
    ASSIGN_OR_RETURN(
        operands.emplace_back(),
        AnalyzeExpression(scope, *operand,
                          reads_only_elements ? ArrayUse::kElements : ArrayUse::kWholeValue));
  }
  switch (node.kind) {
    case PG_QUERY__A__EXPR__KIND__AEXPR_OP_ANY:
      return MakeQuantifiedComparison(builder, ExpressionKind::kAnyElement, name, operands[0],
                                      operands[1]);
    case PG_QUERY__A__EXPR__KIND__AEXPR_OP_ALL:
      return MakeQuantifiedComparison(builder, ExpressionKind::kAllElements, name, operands[0],
                                      operands[1]);
    case PG_QUERY__A__EXPR__KIND__AEXPR_NULLIF:
      return AnalyzeNullIf(scope, operands);
    default:
      return builder.MakeOperator(name, std::move(operands));
  }
}

}  // namespace

Result<Expression*> AnalyzeOperator(Scope& scope, const PgQuery__AExpr& node) {
  ASSIGN_OR_RETURN(Expression* const value, AnalyzeOperatorAndOperands(scope, node));
  RETURN_IF_ERROR(
      BindTrigramOperator(scope.builder, PARSE_LIST(node, name), node.location, value->type.id));
  return value;
}

Result<Expression*> AnalyzeSubLink(Scope& scope, const PgQuery__SubLink& node) {
  // An output can match a key of GROUP BY or DISTINCT only if they have the same Query.
  // The plan of an IN subquery contains its operand, which grouping can rewrite unless it is a
  // column.
  const bool has_fixed_operand =
      node.testexpr == nullptr || node.testexpr->node_case == PG_QUERY__NODE__NODE_COLUMN_REF;
  if (!scope.shared_subqueries || !has_fixed_operand ||
      (!scope.clause.allows_aggregates && scope.clause.name != "GROUP BY")) {
    return AnalyzeNewSubLink(scope, node);
  }
  const std::string key =
      RunInlineIf(/*is_inline=*/false, [&] { return SerializeWithoutLocations(node.base); });
  const auto shared = scope.shared_subqueries->find(key);
  if (shared != scope.shared_subqueries->end()) {
    // A stored definition needs the bindings of every occurrence.
    if (scope.builder.IsCheckingDefinition())
      RETURN_IF_ERROR(AnalyzeNewSubLink(scope, node).GetStatus());
    // Grouping sets distinguish the occurrences by their nodes.
    return &scope.builder.GetStatement().expressions.emplace_back(*shared->second);
  }
  ASSIGN_OR_RETURN(Expression* const subquery, AnalyzeNewSubLink(scope, node));
  if (CanRepeat(subquery)) scope.shared_subqueries->emplace(key, subquery);
  return subquery;
}

Result<ExpressionList> AnalyzeRowSubquery(Scope& scope, const PgQuery__SubLink& node,
                                          size_t field_count) {
  if (node.sub_link_type != PG_QUERY__SUB_LINK_TYPE__EXPR_SUBLINK ||
      !scope.clause.allows_subqueries)
    return MakeUnsupportedError("this subquery in place of a row");
  const ScopedValue nesting(scope.nesting, Nesting::kSubLink);
  ASSIGN_OR_RETURN(Query* const query, AnalyzeAfterOuterAggregates(scope, *node.subselect));
  if (query->outputs.size() != field_count)
    return MakeError(StatusCode::kSyntaxError, "subquery must return {} columns", field_count);
  if (!CanInline(*query))
    return MakeUnsupportedError("a volatile or locking subquery in place of a row");
  query->is_row_subquery = true;
  ExpressionList fields;
  for (const Expression* output : query->outputs) {
    fields.push_back(scope.builder.Add({.kind = ExpressionKind::kScalarSubquery,
                                        .volatility = Volatility::kStable,
                                        .collation = output->collation,
                                        .type = output->type,
                                        .index = static_cast<int>(fields.size()),
                                        .subquery = query}));
  }
  return fields;
}

}  // namespace tallydb::sql
