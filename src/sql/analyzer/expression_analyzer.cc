#include "sql/analyzer/expression_analyzer.h"

#include <algorithm>

#include "sql/analyzer/properties.h"
#include "sql/analyzer/query_analyzer.h"
#include "sql/analyzer/record_analyzer.h"
#include "sql/analyzer/schema_expressions.h"
#include "sql/analyzer/variable_references.h"
#include "sql/names/name_resolver.h"
#include "sql/names/unsupported_columns.h"
#include "sql/types/array.h"
#include "sql/types/bit_string.h"

namespace tallydb::sql {
namespace {

// Row comparisons and BETWEEN share their operands, so nesting them multiplies the size.
constexpr size_t kMaximumNodeCount = 4'000'000;

Result<Expression*> AnalyzeConstant(StatementBuilder& builder, const PgQuery__AConst& node) {
  switch (node.val_case) {
    case PG_QUERY__A__CONST__VAL_IVAL:
      return builder.MakeConstant(Value::MakeInt4(node.ival->ival));
    case PG_QUERY__A__CONST__VAL_FVAL: {
      Value number;
      RETURN_IF_ERROR(
          ParseNumberLiteral(node.fval->fval, builder.GetStatement().constants, number));
      return builder.MakeConstant(number);
    }
    case PG_QUERY__A__CONST__VAL_BOOLVAL:
      return builder.MakeConstant(Value::MakeBool(node.boolval->boolval != 0));
    case PG_QUERY__A__CONST__VAL_SVAL:
      return builder.MakeConstant(Value::MakeBytes(TypeId::kUnknown, node.sval->sval));
    case PG_QUERY__A__CONST__VAL_BSVAL: {
      Value bits;
      RETURN_IF_ERROR(
          ParseBitString(TypeId::kBit, node.bsval->bsval, builder.GetStatement().constants, bits));
      return builder.MakeConstant(bits);
    }
    default:
      return builder.MakeConstant(Value());
  }
}

// `element_type` is set if the constructor is the operand of a cast.
Result<Expression*> AnalyzeArray(Scope& scope, const PgQuery__AArrayExpr& node,
                                 std::optional<Type> element_type) {
  ExpressionList elements;
  for (const ParseNode* item : PARSE_LIST(node, elements)) {
    ASSIGN_OR_RETURN(Expression* const element, AnalyzeExpression(scope, *item));
    // The next element can have the same parameter.
    ASSIGN_OR_RETURN(elements.emplace_back(),
                     scope.builder.GetCoercer().InferFieldParameters(
                         element, element_type.value_or(Type()), CastContext::kExplicit));
  }
  for (Expression*& element : elements) {
    if (IsArrayType(element->type.id)) return MakeUnsupportedError("a multidimensional array");
    if (!element_type) continue;
    ASSIGN_OR_RETURN(
        element, scope.builder.GetCoercer().Coerce(element, *element_type, CastContext::kExplicit));
  }
  if (!element_type) {
    if (elements.empty()) {
      return MakeError(StatusCode::kIndeterminateDatatype, "cannot determine type of empty array");
    }
    ASSIGN_OR_RETURN(element_type,
                     scope.builder.GetCoercer().CoerceToCommonType(elements, "ARRAY"));
  }
  return scope.builder.MakeExpression(ExpressionKind::kArray, MakeArrayType(*element_type),
                                      std::move(elements));
}

Result<Expression*> AnalyzeCast(Scope& scope, const PgQuery__TypeCast& node, ArrayUse array_use) {
  ASSIGN_OR_RETURN(const Type type, ResolveTypeNode(scope.builder.GetCatalog(), *node.type_name));
  if (type.descriptor) {
    scope.builder.GetBindings().RecordBinding(
        node.type_name->location,
        node.type_name->n_array_bounds > 0 ? type.descriptor->oid : GetTypeOid(type));
  }
  Expression* value = nullptr;
  if (node.arg->node_case == PG_QUERY__NODE__NODE_A_ARRAY_EXPR && IsArrayType(type.id)) {
    ASSIGN_OR_RETURN(value, AnalyzeArray(scope, *node.arg->a_array_expr, GetElementType(type)));
  } else if (array_use != ArrayUse::kWholeValue && IsArrayType(type.id) &&
             GetLowerBound(type.id) != 0 && !type.descriptor) {
    ASSIGN_OR_RETURN(value, AnalyzeExpression(scope, *node.arg, array_use));
    if (array_use == ArrayUse::kCoalescedClientResult) {
      if (Status status = CheckLowerBoundIsKept(value->type.id, type.id); !status.IsOk()) {
        if (GetElementType(type.id) != TypeId::kRegtype) return status;
        scope.builder.GetStatement().description.lower_bound_status = std::move(status);
        return scope.builder.GetCoercer().ConvertVectorKeepingLowerBound(value, type);
      }
    }
    if (array_use != ArrayUse::kClientResult && GetLowerBound(value->type.id) == 0 &&
        GetElementType(value->type.id) == GetElementType(type.id))
      return value;
    if (array_use == ArrayUse::kElements)
      value = scope.builder.GetCoercer().ConvertVectorToArray(value);
  } else {
    ASSIGN_OR_RETURN(value, AnalyzeExpression(scope, *node.arg));
  }
  // The grammar accepts `interval $1 day`, but Bind would read the value as a number of seconds.
  if (type.id == TypeId::kInterval && type.modifier != kNoTypeModifier &&
      value->type.id == TypeId::kUnknown && node.arg->node_case == PG_QUERY__NODE__NODE_PARAM_REF &&
      node.type_name->location < node.arg->param_ref->location) {
    return Status(StatusCode::kSyntaxError, "an interval literal with fields cannot be a parameter")
        .WithHint("Multiply instead, as in $1 * interval '1 day'.");
  }
  return scope.builder.GetCoercer().CoerceUnshared(value, type, CastContext::kExplicit);
}

Result<Expression*> AnalyzeBoolean(Scope& scope, const ParseNode& node,
                                   std::string_view construct_name) {
  ASSIGN_OR_RETURN(Expression* const value, AnalyzeExpression(scope, node));
  return scope.builder.GetCoercer().CoerceArgument(value, TypeId::kBool, construct_name);
}

Result<Expression*> AnalyzeConnective(Scope& scope, const PgQuery__BoolExpr& node) {
  const bool is_and = node.boolop == PG_QUERY__BOOL_EXPR_TYPE__AND_EXPR;
  const bool is_not = node.boolop == PG_QUERY__BOOL_EXPR_TYPE__NOT_EXPR;
  const std::string_view name = is_not ? "NOT" : (is_and ? "AND" : "OR");
  ExpressionList operands;
  for (const ParseNode* argument : PARSE_LIST(node, args)) {
    ASSIGN_OR_RETURN(operands.emplace_back(), AnalyzeBoolean(scope, *argument, name));
  }
  if (is_not) return scope.builder.MakeNot(operands[0]);
  return scope.builder.CombineConditions(is_and ? ExpressionKind::kAnd : ExpressionKind::kOr,
                                         std::move(operands));
}

// IS NULL of a record value if kIsNull, else IS NOT NULL. Both require that every field passes.
template <bool kIsNull>
Status TestRecordFields(EvaluationContext& /*context*/, Arguments arguments, Value& result) {
  const auto passes = [](const Value& field) { return field.IsNull() == kIsNull; };
  result = Value::MakeBool(
      arguments[0].IsNull() ? kIsNull : std::ranges::all_of(GetElements(arguments[0]), passes));
  return {};
}

Result<Expression*> AnalyzeNullTest(Scope& scope, const PgQuery__NullTest& node) {
  StatementBuilder& builder = scope.builder;
  ASSIGN_OR_RETURN(ExpressionList fields, AnalyzeRowFields(scope, *node.arg));
  if (node.arg->node_case != PG_QUERY__NODE__NODE_ROW_EXPR &&
      fields[0]->type.id == TypeId::kRecord) {
    const bool is_null_test = node.nulltesttype == PG_QUERY__NULL_TEST_TYPE__IS_NULL;
    return builder.Add({.kind = ExpressionKind::kCall,
                        .is_strict = false,
                        .type = kBoolType,
                        .function = is_null_test ? TestRecordFields<true> : TestRecordFields<false>,
                        .arguments = std::move(fields),
                        .name = is_null_test ? "has_only_null_fields" : "has_no_null_field"});
  }
  for (Expression*& field : fields) {
    field = builder.MakeExpression(ExpressionKind::kIsNull, kBoolType, {field});
    if (node.nulltesttype == PG_QUERY__NULL_TEST_TYPE__IS_NOT_NULL)
      field = builder.MakeNot(builder.MarkSynthesized(field));
    if (fields.size() > 1) field = builder.MarkSynthesized(field);
  }
  if (fields.empty()) return builder.MakeConstant(Value::MakeBool(true));
  return builder.CombineConditions(ExpressionKind::kAnd, std::move(fields));
}

Result<Expression*> AnalyzeBooleanTest(Scope& scope, const PgQuery__BooleanTest& node) {
  StatementBuilder& builder = scope.builder;
  ASSIGN_OR_RETURN(Expression* const value, AnalyzeBoolean(scope, *node.arg, "IS"));
  const auto make_is_true = [&](Expression* operand) {
    return builder.MakeExpression(ExpressionKind::kIsTrue, kBoolType, {operand});
  };
  const auto make_is_false = [&] {
    return make_is_true(builder.MarkSynthesized(builder.MakeNot(value)));
  };
  switch (node.booltesttype) {
    case PG_QUERY__BOOL_TEST_TYPE__IS_TRUE:
      return make_is_true(value);
    case PG_QUERY__BOOL_TEST_TYPE__IS_NOT_TRUE:
      return builder.MakeNot(builder.MarkSynthesized(make_is_true(value)));
    case PG_QUERY__BOOL_TEST_TYPE__IS_FALSE:
      return make_is_false();
    case PG_QUERY__BOOL_TEST_TYPE__IS_NOT_FALSE:
      return builder.MakeNot(builder.MarkSynthesized(make_is_false()));
    case PG_QUERY__BOOL_TEST_TYPE__IS_UNKNOWN:
      return builder.MakeExpression(ExpressionKind::kIsNull, kBoolType, {value});
    default:
      return builder.MakeNot(builder.MarkSynthesized(
          builder.MakeExpression(ExpressionKind::kIsNull, kBoolType, {value})));
  }
}

// `operand` is null for a searched CASE.
// PostgreSQL converts the value of `operand`, not its expression, so no group key matches that
// cast.
Result<Expression*> CompareCaseOperand(StatementBuilder& builder, Expression* operand,
                                       Expression* value) {
  ASSIGN_OR_RETURN(Expression* const test, builder.MakeOperator("=", {operand, value}));
  ExpressionList arguments = test->arguments;
  if (arguments[0] == operand && IsDomainType(operand->type) &&
      !GetBaseType(operand->type).descriptor)
    arguments[0] = builder.MakeExpression(ExpressionKind::kCast, {operand->type.id}, {operand});
  if (arguments[0] != operand) arguments[0] = builder.MarkSynthesized(arguments[0]);
  return builder.MarkSynthesized(builder.ReplaceArguments(test, std::move(arguments)));
}

Result<Expression*> AnalyzeCaseBranches(Scope& scope, const PgQuery__CaseExpr& node,
                                        Expression* operand) {
  StatementBuilder& builder = scope.builder;
  ExpressionList conditions;
  ExpressionList results(1);  // ELSE is first: it has priority in the choice of the type.
  for (const ParseNode* branch : PARSE_LIST(node, args)) {
    ASSIGN_OR_RETURN(Expression * condition, AnalyzeExpression(scope, *branch->case_when->expr));
    if (operand != nullptr) {
      ASSIGN_OR_RETURN(condition, CompareCaseOperand(builder, operand, condition));
    }
    ASSIGN_OR_RETURN(conditions.emplace_back(),
                     builder.GetCoercer().CoerceArgument(condition, TypeId::kBool, "CASE/WHEN"));
    ASSIGN_OR_RETURN(results.emplace_back(), AnalyzeExpression(scope, *branch->case_when->result));
  }
  if (node.defresult == nullptr) {
    results[0] = builder.MakeConstant(Value());
  } else {
    ASSIGN_OR_RETURN(results[0], AnalyzeExpression(scope, *node.defresult));
  }
  ASSIGN_OR_RETURN(const Type type, builder.GetCoercer().CoerceToCommonType(results, "CASE"));
  ExpressionList arguments;
  for (size_t index = 0; index < conditions.size(); ++index) {
    arguments.insert(arguments.end(), {conditions[index], results[index + 1]});
  }
  arguments.push_back(results[0]);
  return builder.MakeExpression(ExpressionKind::kCase, type, std::move(arguments));
}

Clause ForbidSetFunctions(Clause clause, std::string_view construct_name) {
  if (clause.allows_set_functions) clause.name = construct_name;
  clause.allows_set_functions = false;
  return clause;
}

Result<Expression*> AnalyzeCase(Scope& scope, const PgQuery__CaseExpr& node) {
  const ScopedValue clause(scope.clause, ForbidSetFunctions(scope.clause, "CASE"));
  if (node.arg == nullptr) return AnalyzeCaseBranches(scope, node, nullptr);
  ASSIGN_OR_RETURN(Expression * operand, AnalyzeExpression(scope, *node.arg));
  ASSIGN_OR_RETURN(operand, scope.builder.GetCoercer().ResolveUnknown(operand));
  return BindOperand(scope.builder, operand,
                     [&](Expression* bound) { return AnalyzeCaseBranches(scope, node, bound); });
}

Result<Expression*> AnalyzeCoalesce(Scope& scope, const PgQuery__CoalesceExpr& node,
                                    ArrayUse array_use) {
  const ScopedValue clause(scope.clause, ForbidSetFunctions(scope.clause, "COALESCE"));
  const ArrayUse operand_use = array_use == ArrayUse::kClientResult
                                   ? ArrayUse::kCoalescedClientResult
                                   : ArrayUse::kWholeValue;
  ASSIGN_OR_RETURN(ExpressionList values,
                   AnalyzeExpressions(scope, PARSE_LIST(node, args), operand_use));
  ASSIGN_OR_RETURN(const Type type,
                   scope.builder.GetCoercer().CoerceToCommonType(values, "COALESCE"));
  return scope.builder.MakeExpression(ExpressionKind::kCoalesce, type, std::move(values));
}

Result<Expression*> AnalyzeExtremum(Scope& scope, const PgQuery__MinMaxExpr& node) {
  const bool is_greatest = node.op == PG_QUERY__MIN_MAX_OP__IS_GREATEST;
  ASSIGN_OR_RETURN(ExpressionList values, AnalyzeExpressions(scope, PARSE_LIST(node, args)));
  ASSIGN_OR_RETURN(const Type type, scope.builder.GetCoercer().CoerceToCommonType(
                                        values, is_greatest ? "GREATEST" : "LEAST"));
  Expression* result =
      scope.builder.Add({.kind = ExpressionKind::kExtremum,
                         .comparison = is_greatest ? Comparison::kGreater : Comparison::kLess,
                         .type = type,
                         .arguments = std::move(values)});
  RETURN_IF_ERROR(CheckComparable(*result));
  return result;
}

Result<Expression*> AnalyzeRecord(Scope& scope, const ParseNode& node) {
  ASSIGN_OR_RETURN(ExpressionList fields, AnalyzeRowFields(scope, node));
  return MakeRecord(scope.builder, std::move(fields));
}

// A subscript is a step of a path: unlike the operand of ->, its type does not select its meaning.
Result<Expression*> ApplyJsonSubscript(StatementBuilder& builder, Expression* value,
                                       Expression* subscript) {
  if (!CanCast(subscript->type.id, TypeId::kInt4, CastContext::kImplicit) &&
      !CanCast(subscript->type.id, TypeId::kText, CastContext::kImplicit)) {
    return MakeError(StatusCode::kDatatypeMismatch,
                     "jsonb subscript must be type integer or text, not type {}",
                     FormatType(subscript->type.id));
  }
  ASSIGN_OR_RETURN(subscript,
                   builder.GetCoercer().Coerce(subscript, {TypeId::kText}, CastContext::kExplicit));
  return builder.MakeOperator(
      "#>", {value, builder.MakeExpression(ExpressionKind::kArray, {MakeArrayType(TypeId::kText)},
                                           {subscript})});
}

Status SelectNameByte(EvaluationContext& /*context*/, Arguments arguments, Value& result) {
  const std::string_view name = arguments[0].GetBytes();
  const auto index = static_cast<size_t>(arguments[1].GetInteger());
  if (index < static_cast<size_t>(GetTypeSizeBytes(TypeId::kName))) {
    result = Value::MakeInteger(TypeId::kInternalChar,
                                index < name.size() ? static_cast<uint8_t>(name[index]) : 0);
  }
  return {};
}

Status CallSliceArray(EvaluationContext& /*context*/, Arguments arguments, Value& result) {
  result = SliceArray(arguments[0], arguments[1].GetInteger(), arguments[2].GetInteger());
  return {};
}

Result<Expression*> ApplySlice(Scope& scope, Expression* array, const PgQuery__AIndices& node) {
  if (!IsArrayType(array->type.id))
    return MakeError(StatusCode::kDatatypeMismatch, "cannot take a slice of type {}",
                     FormatTypeName(array->type));
  ExpressionList arguments = {array};
  for (const auto& [bound_node, default_bound] :
       {std::pair(node.lidx, 0), {node.uidx, INT32_MAX}}) {
    ASSIGN_OR_RETURN(Expression* const bound,
                     bound_node != nullptr
                         ? AnalyzeExpression(scope, *bound_node)
                         : scope.builder.MakeConstant(Value::MakeInt4(default_bound)));
    ASSIGN_OR_RETURN(arguments.emplace_back(), scope.builder.GetCoercer().CoerceArgument(
                                                   bound, TypeId::kInt4, "a subscript"));
  }
  return scope.builder.Add({.kind = ExpressionKind::kCall,
                            .type = MakeArrayType(GetElementType(array->type)),
                            .function = CallSliceArray,
                            .arguments = std::move(arguments),
                            .name = "slice_array"});
}

Result<Expression*> ApplySubscript(Scope& scope, Expression* value, const PgQuery__AIndices& node) {
  StatementBuilder& builder = scope.builder;
  if (node.is_slice) return ApplySlice(scope, value, node);
  ASSIGN_OR_RETURN(Expression * subscript, AnalyzeExpression(scope, *node.uidx));
  if (value->type.id == TypeId::kJsonb) return ApplyJsonSubscript(builder, value, subscript);
  if (value->type.id == TypeId::kName) {
    ASSIGN_OR_RETURN(subscript,
                     builder.GetCoercer().CoerceArgument(subscript, TypeId::kInt4, "a subscript"));
    return builder.Add({.kind = ExpressionKind::kCall,
                        .type = {TypeId::kInternalChar},
                        .function = SelectNameByte,
                        .arguments = {value, subscript},
                        .name = "select_byte"});
  }
  if (!IsArrayType(value->type.id)) {
    return MakeError(StatusCode::kDatatypeMismatch,
                     "cannot subscript type {} because it does not support subscripting",
                     FormatType(value->type.id));
  }
  ASSIGN_OR_RETURN(subscript,
                   builder.GetCoercer().CoerceArgument(subscript, TypeId::kInt4, "a subscript"));
  return builder.MakeExpression(ExpressionKind::kSubscript, GetElementType(value->type),
                                {value, subscript});
}

Result<Expression*> AnalyzeIndirection(Scope& scope, const PgQuery__AIndirection& node) {
  const ParseNodeList steps = PARSE_LIST(node, indirection);
  ASSIGN_OR_RETURN(Expression * value,
                   AnalyzeExpression(scope, *node.arg, ArrayUse::kElementsAndSubscripts));
  bool follows_array_subscript = false;
  for (const ParseNode* step : steps) {
    if (step->node_case != PG_QUERY__NODE__NODE_A_INDICES) {
      if (step->node_case != PG_QUERY__NODE__NODE_STRING) continue;  // The last step is *.
      ASSIGN_OR_RETURN(value, scope.builder.MakeFieldSelection(value, GetStringValue(*step)));
      follows_array_subscript = false;
    } else {
      if (std::exchange(follows_array_subscript, IsArrayType(value->type.id)))
        return MakeUnsupportedError("a multidimensional array subscript");
      ASSIGN_OR_RETURN(value, ApplySubscript(scope, value, *step->a_indices));
    }
  }
  return value;
}

Result<Expression*> AnalyzeCollation(Scope& scope, const PgQuery__CollateClause& node) {
  ASSIGN_OR_RETURN(const std::string_view name,
                   GetBuiltinName(scope, PARSE_LIST(node, collname), StatusCode::kUndefinedObject));
  // Release 0.1.0 stored expressions with other names of the same collation.
  if (name != "default" && name != "C" &&
      !scope.builder.GetCatalog().GetSearchPath().accepts_object_ids) {
    return MakeUnsupportedError(fmt::format("collation \"{}\"", name));
  }
  ASSIGN_OR_RETURN(Expression* const value, AnalyzeExpression(scope, *node.arg));
  RETURN_IF_ERROR(CheckCollatable(value->type.id));
  const bool has_unicode_letters =
      name == "default" && !HasOnlyAsciiLetters(scope.builder.GetDatabaseCollation());
  return scope.builder.ApplyCollation(
      value, has_unicode_letters ? Collation::kExplicitDefault : Collation::kExplicitC);
}

Status CheckCollationsAgree(const ExpressionList& arguments) {
  constexpr StatusCode kCollationMismatch{PackSqlState("42P21")};
  const auto has_collation = [&](Collation collation) {
    return std::ranges::any_of(arguments, [&](const Expression* argument) {
      return argument->collation == collation && IsStringType(GetElementType(argument->type.id));
    });
  };
  if (!has_collation(Collation::kExplicitDefault) || !has_collation(Collation::kExplicitC))
    return {};
  return {kCollationMismatch,
          R"(collation mismatch between explicit collations "default" and "C")"};
}

// Returns `column`, or 0A000 in place of 42703 for a column that PostgreSQL's system table has.
Result<Expression*> RefuseMissingSystemColumn(const Scope& scope, const PgQuery__ColumnRef& node,
                                              Result<Expression*> column) {
  if (column.IsOk() || column.GetStatus().GetCode() != StatusCode::kUndefinedColumn) return column;
  const std::string_view name = GetStringValue(*PARSE_LIST(node, fields).back());
  const bool reads_system_table = std::ranges::count(scope.builder.GetStatement().sources,
                                                     SourceKind::kVirtualTable, &Source::kind) > 0;
  if (!reads_system_table || !IsUnsupportedSystemColumn(name)) return column;
  return MakeUnsupportedError(fmt::format("the column {} of a system table", name));
}

// Sets `location` to that of the node, if it has one.
Result<Expression*> AnalyzeNode(Scope& scope, const ParseNode& node, ArrayUse array_use,
                                int& location) {
  const auto locate = [&](const auto* message) -> const auto& {
    location = message->location;
    return *message;
  };
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_A_CONST:
      return AnalyzeConstant(scope.builder, locate(node.a_const));
    case PG_QUERY__NODE__NODE_PARAM_REF:
      return AnalyzeParameterReference(scope, locate(node.param_ref).number);
    case PG_QUERY__NODE__NODE_COLUMN_REF:
      location = node.column_ref->location;
      return RefuseMissingSystemColumn(scope, *node.column_ref, AnalyzeColumnOrRow(scope, node));
    case PG_QUERY__NODE__NODE_A_EXPR:
      return AnalyzeOperator(scope, locate(node.a_expr));
    case PG_QUERY__NODE__NODE_FUNC_CALL:
      return AnalyzeFunctionCall(scope, locate(node.func_call));
    case PG_QUERY__NODE__NODE_SQLVALUE_FUNCTION:
      return AnalyzeValueFunction(scope, locate(node.sqlvalue_function));
    case PG_QUERY__NODE__NODE_TYPE_CAST:
      return AnalyzeCast(scope, locate(node.type_cast), array_use);
    case PG_QUERY__NODE__NODE_BOOL_EXPR:
      return AnalyzeConnective(scope, locate(node.bool_expr));
    case PG_QUERY__NODE__NODE_NULL_TEST:
      return AnalyzeNullTest(scope, locate(node.null_test));
    case PG_QUERY__NODE__NODE_BOOLEAN_TEST:
      return AnalyzeBooleanTest(scope, locate(node.boolean_test));
    case PG_QUERY__NODE__NODE_CASE_EXPR:
      return AnalyzeCase(scope, locate(node.case_expr));
    case PG_QUERY__NODE__NODE_COALESCE_EXPR:
      return AnalyzeCoalesce(scope, locate(node.coalesce_expr), array_use);
    case PG_QUERY__NODE__NODE_MIN_MAX_EXPR:
      return AnalyzeExtremum(scope, locate(node.min_max_expr));
    case PG_QUERY__NODE__NODE_A_ARRAY_EXPR:
      return AnalyzeArray(scope, locate(node.a_array_expr), std::nullopt);
    case PG_QUERY__NODE__NODE_ROW_EXPR:
      return AnalyzeRecord(scope, node);
    case PG_QUERY__NODE__NODE_A_INDIRECTION:
      return AnalyzeIndirection(scope, *node.a_indirection);
    case PG_QUERY__NODE__NODE_COLLATE_CLAUSE:
      return AnalyzeCollation(scope, locate(node.collate_clause));
    case PG_QUERY__NODE__NODE_GROUPING_FUNC:
      return AnalyzeGroupingCall(scope, *node.grouping_func);
    case PG_QUERY__NODE__NODE_SUB_LINK:
      return AnalyzeSubLink(scope, locate(node.sub_link));
    case PG_QUERY__NODE__NODE_SET_TO_DEFAULT:
      location = node.set_to_default->location;
      return MakeError(StatusCode::kSyntaxError, "DEFAULT is not allowed in this context");
    default:
      return MakeUnsupportedError(fmt::format("the expression kind {}", GetNodeTypeName(node)));
  }
}

// Functions on types recurse over their fields, and each WITH query or assignment to a record
// variable can nest or double the fields of the previous one.
Status CheckRecordTypeSize(const Type& type) {
  constexpr int kMaximumDepth = 32;
  constexpr uint64_t kMaximumPartCount = 200'000;
  if (!type.descriptor ||
      (type.descriptor->depth <= kMaximumDepth && type.descriptor->part_count <= kMaximumPartCount))
    return {};
  return MakeError(StatusCode::kProgramLimitExceeded,
                   "record type has more than {} levels or {} nested fields", kMaximumDepth,
                   kMaximumPartCount);
}

}  // namespace

Result<Expression*> AnalyzeExpression(Scope& scope, const ParseNode& node, ArrayUse array_use) {
  RETURN_IF_ERROR(CheckStackAndInterrupts());
  int location = -1;
  Result<Expression*> result = AnalyzeNode(scope, node, array_use, location);
  if (!result.IsOk()) return scope.builder.AttachLocation(std::move(result).GetStatus(), location);
  Expression* expression = *result;
  if (expression->node_count > kMaximumNodeCount) {
    return MakeError(StatusCode::kStatementTooComplex, "expression has more than {} nodes",
                     kMaximumNodeCount);
  }
  RETURN_IF_ERROR(scope.builder.CheckTreeDepth());
  RETURN_IF_ERROR(CheckRecordTypeSize(expression->type));
  if (scope.builder.GetStoredDefinition() == nullptr)
    RETURN_IF_ERROR(CheckCollationsAgree(expression->arguments));
  scope.builder.SetLocation(expression, location);
  return expression;
}

Result<Expression*> AnalyzeExpression(Scope& scope, const ParseNode& node, Clause clause) {
  const ScopedValue current_clause(scope.clause, clause);
  return AnalyzeExpression(scope, node);
}

Result<ExpressionList> AnalyzeExpressions(Scope& scope, ParseNodeList nodes, ArrayUse array_use) {
  ExpressionList expressions;
  for (const ParseNode* node : nodes) {
    ASSIGN_OR_RETURN(expressions.emplace_back(), AnalyzeExpression(scope, *node, array_use));
  }
  return expressions;
}

Result<Expression*> AnalyzeCondition(Scope& scope, const ParseNode* node, Clause clause) {
  if (node == nullptr) return nullptr;
  const ScopedValue current_clause(scope.clause, clause);
  return AnalyzeBoolean(scope, *node, clause.name);
}

Result<ExpressionList> AnalyzeRowFields(Scope& scope, const ParseNode& node) {
  if (node.node_case == PG_QUERY__NODE__NODE_ROW_EXPR) {
    return AnalyzeExpandedList(scope, PARSE_LIST(*node.row_expr, args));
  }
  ASSIGN_OR_RETURN(Expression* const value, AnalyzeExpression(scope, node));
  return ExpressionList{value};
}

Result<Expression*> MakeRecord(StatementBuilder& builder, ExpressionList fields) {
  std::vector<Field> descriptions;
  for (Expression*& field : fields) {
    const int location = field->location;
    const bool is_literal = field->IsConstant() && field->type.id == TypeId::kUnknown;
    ASSIGN_OR_RETURN(field, builder.GetCoercer().ResolveUnknownField(field));
    if (field->IsConstant() && builder.IsCheckingDefinition()) {
      ExpressionNode literal = *field;
      // A cast of the record binds a literal with the type of its field.
      literal.location = is_literal ? location : -1;
      field = builder.Add(std::move(literal));
    }
    descriptions.push_back({fmt::format("f{}", descriptions.size() + 1), field->type});
  }
  return builder.MakeExpression(ExpressionKind::kArray, MakeRecordType(std::move(descriptions)),
                                std::move(fields));
}

Result<Expression*> BindOperand(StatementBuilder& builder, Expression* operand,
                                absl::FunctionRef<Result<Expression*>(Expression*)> make_body) {
  // Repeating a small operand keeps the body usable as an index condition.
  constexpr size_t kMaximumRepeatedNodeCount = 4;
  if (operand->node_count <= kMaximumRepeatedNodeCount && CanRepeatCheaply(operand)) {
    return make_body(operand);
  }
  ASSIGN_OR_RETURN(Expression* const body,
                   make_body(builder.MakeExpression(ExpressionKind::kOperand, operand->type)));
  return builder.MakeExpression(ExpressionKind::kLet, body->type, {operand, body});
}

Result<std::string_view> GetBuiltinName(const Scope& scope, ParseNodeList names,
                                        StatusCode error_code) {
  if (names.size() > 2) return MakeUnsupportedError("a name with a database qualifier");
  const std::string_view name = GetStringValue(*names.back());
  if (names.size() == 1) return name;
  const std::string_view schema = GetStringValue(*names[0]);
  if (schema == (name.starts_with("_pg_") ? "information_schema" : "pg_catalog")) return name;
  // Release 0.1.0 stored expressions with this qualifier.
  if (schema == kPublicSchemaName && scope.builder.GetStoredDefinition() != nullptr) return name;
  RETURN_IF_ERROR(
      ListSearchedSchemas(scope.builder.GetCatalog(), QualifiedName::FromParts(names)).GetStatus());
  return MakeError(error_code, "{} {}.{} does not exist",
                   error_code == StatusCode::kUndefinedFunction ? "function or operator" : "object",
                   schema, name);
}

}  // namespace tallydb::sql
