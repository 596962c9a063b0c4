// Calls of scalar, aggregate and set-returning functions.

#include <algorithm>
#include <array>

#include "sql/analyzer/expression_analyzer.h"
#include "sql/analyzer/properties.h"
#include "sql/analyzer/record_comparison.h"
#include "sql/analyzer/routine_calls.h"
#include "sql/analyzer/special_calls.h"
#include "sql/analyzer/user_aggregates.h"
#include "sql/analyzer/user_type_coercion.h"
#include "sql/functions/registry.h"
#include "sql/functions/unsupported_builtins.h"
#include "sql/names/name_resolver.h"

namespace tallydb::sql {
namespace {

struct AnalyzedCall {
  std::string_view name;
  ResolvedFunction function;
  ExpressionList arguments;
  RoutineCall* routine = nullptr;  // Replaces `function`.
};

ArrayUse GetArrayUse(std::string_view function_name) {
  for (const std::string_view name : {"unnest", "array_to_string", "array_length", "array_ndims",
                                      "cardinality", "to_json", "to_jsonb"}) {
    if (name == function_name) return ArrayUse::kElements;
  }
  for (const std::string_view name : {"array_lower", "array_upper", "array_dims", "array_position",
                                      "array_positions", "generate_subscripts"}) {
    if (name == function_name) return ArrayUse::kElementsAndSubscripts;
  }
  return ArrayUse::kWholeValue;
}

// Puts named arguments at their positions, and the defaults at the positions that they skip.
Result<ExpressionList> AnalyzeArguments(Scope& scope, std::string_view name, ParseNodeList nodes) {
  const auto is_named = [](const ParseNode* node) {
    return node->node_case == PG_QUERY__NODE__NODE_NAMED_ARG_EXPR;
  };
  const size_t positional_count = std::ranges::find_if(nodes, is_named) - nodes.begin();
  ASSIGN_OR_RETURN(ExpressionList arguments,
                   AnalyzeExpressions(scope, nodes.first(positional_count), GetArrayUse(name)));
  if (positional_count == nodes.size()) return arguments;
  const std::span<const NamedParameter> parameters = GetNamedParameters(name);
  if (parameters.empty()) return MakeUnsupportedError(fmt::format("a named argument of {}", name));
  arguments.resize(std::max(positional_count, parameters.size()));
  for (const ParseNode* node : nodes.subspan(positional_count)) {
    if (!is_named(node)) {
      return MakeError(StatusCode::kSyntaxError,
                       "positional argument cannot follow named argument");
    }
    const std::string_view parameter_name = node->named_arg_expr->name;
    const size_t index =
        std::ranges::find(parameters, parameter_name, &NamedParameter::name) - parameters.begin();
    if (index == parameters.size() || arguments[index] != nullptr) {
      return MakeError(StatusCode::kUndefinedFunction,
                       "argument \"{}\" of {} is unknown or repeated", parameter_name, name);
    }
    ASSIGN_OR_RETURN(arguments[index], AnalyzeExpression(scope, *node->named_arg_expr->arg));
  }
  for (size_t index = 0; index < parameters.size(); ++index) {
    if (arguments[index] == nullptr)
      arguments[index] = scope.builder.MakeConstant(parameters[index].default_value);
  }
  return arguments;
}

Status RefuseAggregateClauses(const PgQuery__FuncCall& node) {
  if (!node.agg_star && !node.agg_distinct && node.n_agg_order == 0 && node.agg_filter == nullptr &&
      node.over == nullptr)
    return {};
  return MakeError(
      StatusCode::kWrongObjectType,
      "*, DISTINCT, ORDER BY, FILTER or OVER specified, but {} is not an aggregate function",
      GetStringValue(*PARSE_LIST(node, funcname).back()));
}

Result<AnalyzedCall> ResolveCall(Scope& scope, const PgQuery__FuncCall& node,
                                 ParseNodeList column_definitions = {}) {
  // For {? = call f(?)}, pgJDBC passes the result as a parameter of type void.
  const auto is_void = [&](const ParseNode* argument) {
    return FindVoidParameterType(scope, *argument) != nullptr;
  };
  if (std::ranges::any_of(PARSE_LIST(node, args), is_void)) {
    std::vector<ParseNode*> arguments;
    std::ranges::remove_copy_if(PARSE_LIST(node, args), std::back_inserter(arguments), is_void);
    PgQuery__FuncCall shorter_call = node;
    shorter_call.args = arguments.data();
    shorter_call.n_args = arguments.size();
    return ResolveCall(scope, shorter_call, column_definitions);
  }
  AnalyzedCall call;
  ASSIGN_OR_RETURN(const bool has_routine_name, HasRoutineName(scope, node));
  if (has_routine_name) {
    ASSIGN_OR_RETURN(call.routine, ResolveRoutineCall(scope, node, call.arguments));
    if (call.routine != nullptr) return call;
  }

  ASSIGN_OR_RETURN(call.name, GetBuiltinName(scope, PARSE_LIST(node, funcname)));
  if (!has_routine_name) {
    ASSIGN_OR_RETURN(call.arguments, AnalyzeArguments(scope, call.name, PARSE_LIST(node, args)));
  }
  RETURN_IF_ERROR(AddOrderedSetArgument(scope, node, call.name, call.arguments));
  if (node.func_variadic) {
    RETURN_IF_ERROR(RefuseAggregateClauses(node));
    ASSIGN_OR_RETURN(call.function, ResolveVariadicCall(scope.builder, call.name, call.arguments));
    return call;
  }
  if (IsJsonRecordFunction(call.name)) {
    RETURN_IF_ERROR(RefuseAggregateClauses(node));
    ASSIGN_OR_RETURN(call.function, ResolveJsonRecordCall(scope.builder, call.name,
                                                          column_definitions, call.arguments));
    return call;
  }
  if (!column_definitions.empty())
    return MakeUnsupportedError("a column definition list for this function");
  const bool is_stored = scope.builder.GetCatalog().GetSearchPath().accepts_object_ids;
  ASSIGN_OR_RETURN(call.function,
                   scope.builder.ResolveBuiltin(is_stored ? ResolveStoredFunction : ResolveFunction,
                                                call.name, call.arguments));
  if (call.function.kind != FunctionKind::kAggregate) RETURN_IF_ERROR(RefuseAggregateClauses(node));
  RETURN_IF_ERROR(scope.builder.GetCoercer().CoerceArguments(call.function, call.arguments));
  return call;
}

Result<Expression*> MakeScalarCall(StatementBuilder& builder, AnalyzedCall call) {
  ASSIGN_OR_RETURN(Expression* const value,
                   builder.MakeCall(call.name, call.function, std::move(call.arguments)));
  return IsJsonRecordFunction(call.name) ? CheckContainedDomains(builder, value, value->type)
                                         : value;
}

bool AreListsEqual(const ExpressionList& left, const ExpressionList& right) {
  return std::ranges::equal(left, right, [](const Expression* first, const Expression* second) {
    return first == second ||
           (first != nullptr && second != nullptr && AreExpressionsEqual(*first, *second));
  });
}

bool CanShareResult(const AggregateCall& left, const AggregateCall& right) {
  const auto get_routine = [](const AggregateCall& call) {
    return call.steps ? call.steps->call->routine : nullptr;
  };
  return left.name == right.name && get_routine(left) == get_routine(right) &&
         left.is_distinct == right.is_distinct && AreListsEqual(left.arguments, right.arguments) &&
         AreListsEqual({left.filter}, {right.filter}) &&
         AreSortKeysEqual(left.order, right.order) &&
         std::ranges::all_of(left.arguments, CanRepeat) &&
         (left.filter == nullptr || CanRepeat(left.filter)) &&
         std::ranges::all_of(left.order, CanRepeat, &SortKey::value);
}

bool CanShareRows(const SetCall& left, const AnalyzedCall& right) {
  const bool is_same_function = left.routine == nullptr
                                    ? left.name == right.name
                                    : right.routine != nullptr &&
                                          left.routine->routine == right.routine->routine &&
                                          CanRepeatCall(left);
  return is_same_function && AreListsEqual(left.arguments, right.arguments);
}

Status AnalyzeAggregateOrder(Scope& scope, const PgQuery__FuncCall& node, AggregateCall& call) {
  for (const ParseNode* item : PARSE_LIST(node, agg_order)) {
    ASSIGN_OR_RETURN(Expression* const value, AnalyzeExpression(scope, *item->sort_by->node));
    ASSIGN_OR_RETURN(call.order.emplace_back(), MakeSortKey(scope.builder, value, *item->sort_by));
    const auto is_sorted_argument = [&](Expression* argument) {
      while (StripOrderPreservingCasts(argument) != argument &&
             argument->cast_context == CastContext::kImplicit)
        argument = argument->arguments[0];
      return AreExpressionsEqual(*argument, *value);
    };
    const auto argument = std::ranges::find_if(call.arguments, is_sorted_argument);
    if (argument != call.arguments.end()) {
      call.order.back().referenced_index = argument - call.arguments.begin();
    } else if (call.is_distinct) {
      return MakeError(
          StatusCode::kInvalidColumnReference,
          "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list");
    }
  }
  if (!call.is_distinct) return {};
  for (size_t index = 0; Expression * argument : call.arguments) {
    RETURN_IF_ERROR(CheckComparable(*argument));
    call.order.push_back({.value = argument, .referenced_index = index++});
  }
  return {};
}

// Returns the scope whose query computes `call`: the innermost one whose columns it reads.
Result<Scope*> FindAggregatingScope(Scope& scope, AggregateCall& call) {
  ExpressionReferences inputs;
  AppendReferences(call, inputs);
  std::vector<SlotIndex> slots;
  bool is_movable = true;
  for (Expression** input : inputs) {
    VisitSlots(**input, [&](SlotIndex slot) { slots.push_back(slot); });
    is_movable &= CanRepeatCheaply(*input);
  }
  Scope* owner = &scope;
  const auto is_outer = [&](SlotIndex slot) {
    return slot == owner->query->invocation_slot ||
           std::ranges::count(owner->query->outer_slots, slot) > 0;
  };
  while (!slots.empty() && owner->query != nullptr && std::ranges::all_of(slots, is_outer))
    owner = owner->parent;
  if (owner == &scope || !owner->clause.allows_aggregates) return owner;
  const auto is_column = [&](SlotIndex slot) {
    return is_outer(slot) ||
           (owner->query->from != nullptr && owner->query->from->extent.Contains(slot));
  };
  if (is_movable && std::ranges::all_of(slots, is_column)) return owner;
  return MakeUnsupportedError(
      "a subquery, aggregate or volatile function in an aggregate of an enclosing query");
}

Result<SlotIndex> AddAggregate(StatementBuilder& builder, Query& query, AggregateCall call) {
  RETURN_IF_ERROR(CheckListSize(query.aggregates.size() + 1, "aggregate calls"));
  for (const AggregateCall& other : query.aggregates) {
    if (CanShareResult(call, other)) return other.result_slot;
  }
  call.result_slot = builder.AddSlot("", call.name, call.result_type);
  for (const Expression* argument : call.arguments)
    builder.InheritCollation(call.result_slot, *argument);
  return query.aggregates.emplace_back(std::move(call)).result_slot;
}

Result<Expression*> AnalyzeAggregate(Scope& scope, const PgQuery__FuncCall& node) {
  std::vector<size_t> outer_slot_counts;  // Of each query from the innermost, without the call.
  for (const Scope* level = &scope; level != nullptr && level->query != nullptr;
       level = level->parent) {
    outer_slot_counts.push_back(level->query->outer_slots.size());
  }
  AggregateCall call;
  {
    const ScopedValue clause(scope.clause,
                             Clause{.name = "the arguments of an aggregate function",
                                    .allows_subqueries = scope.clause.allows_subqueries});
    ASSIGN_OR_RETURN(call, AnalyzeAggregateCall(scope, node));
  }
  ASSIGN_OR_RETURN(const Scope* owner, FindAggregatingScope(scope, call));
  if (!owner->clause.allows_aggregates) {
    return MakeError(StatusCode::kGroupingError, "aggregate functions are not allowed in {}",
                     owner->clause.name);
  }
  ASSIGN_OR_RETURN(const SlotIndex slot,
                   AddAggregate(scope.builder, *owner->query, std::move(call)));
  // The queries inside the owner read the result instead of the arguments.
  auto outer_slot_count = outer_slot_counts.begin();
  for (const Scope* level = &scope; level != owner; level = level->parent) {
    level->query->outer_slots.resize(*outer_slot_count++);
    level->query->outer_slots.push_back(slot);
  }
  return scope.builder.MakeSlot(slot);
}

SetCall MakeSetCall(StatementBuilder& builder, AnalyzedCall call, std::string_view default_name,
                    std::vector<ResultColumn>& columns) {
  if (call.routine != nullptr) {
    return MakeRoutineSetCall(builder, *call.routine, std::move(call.arguments), default_name,
                              columns);
  }
  const bool is_volatile = call.function.volatility == Volatility::kVolatile;
  if (is_volatile) builder.RecordSideEffect();
  builder.GetStatement().calls_volatile_function |= is_volatile;
  if (call.function.output_columns.empty()) {
    columns.push_back(
        {std::string(default_name), GetCallResultType(call.function, call.arguments)});
  }
  for (const OutputColumn& column : call.function.output_columns) {
    columns.push_back({std::string(column.name), {column.type}});
  }
  const Collation collation = builder.DeriveCollation(call.arguments);
  return {.name = builder.CopyText(call.name),
          .create_generator = call.function.create_generator,
          .is_strict = call.function.is_strict,
          .arguments = std::move(call.arguments),
          .is_volatile = is_volatile,
          .collation = collation};
}

// Adds a call in a select list to its query, and returns the slots of its columns.
Result<SlotRange> AddSetCall(Scope& scope, AnalyzedCall call) {
  if (!scope.clause.allows_set_functions) {
    return MakeError(StatusCode::kFeatureNotSupported,
                     "set-returning functions are not allowed in {}", scope.clause.name);
  }
  RETURN_IF_ERROR(CheckListSize(scope.query->set_calls.size() + 1, "set-returning calls"));
  for (const SetCall& other : scope.query->set_calls) {
    if (CanShareRows(other, call)) return other.slots;
    for (const Expression* argument : call.arguments) {
      if (ReadsSlotIn(*argument, other.slots)) {
        return MakeUnsupportedError("a nested set-returning function");
      }
    }
  }
  std::vector<ResultColumn> columns;
  const std::string_view name = call.name;
  SetCall& added = scope.query->set_calls.emplace_back(
      MakeSetCall(scope.builder, std::move(call), name, columns));
  if (added.routine != nullptr) columns = {{std::string(added.name), added.routine->result_type}};
  added.slots = scope.builder.AddColumnSlots("", columns);
  for (const Expression* argument : added.arguments)
    scope.builder.InheritCollation(added.slots.begin, *argument);
  return added.slots;
}

// Returns null unless `node` has the name of an enum or domain, and of no function.
Result<Expression*> AnalyzeUserTypeCall(Scope& scope, const PgQuery__FuncCall& node) {
  const Catalog& catalog = scope.builder.GetCatalog();
  const QualifiedName name = QualifiedName::FromParts(PARSE_LIST(node, funcname));
  if (catalog.GetUserTypes().empty() || !GetFunctionRegistry().FindOverloads(name.name).empty())
    return nullptr;
  const Result<Type> type = ResolveType(catalog, name);
  if (!type.IsOk() || catalog.FindUserType(GetTypeOid(*type)) == nullptr) return nullptr;
  RETURN_IF_ERROR(RefuseAggregateClauses(node));
  scope.builder.GetBindings().RecordBinding(node.location, GetTypeOid(*type));
  ASSIGN_OR_RETURN(Expression* const value, AnalyzeExpression(scope, *node.args[0]));
  return scope.builder.GetCoercer().Coerce(value, *type, CastContext::kExplicit);
}

// PostgreSQL accepts the name of a type as a function, as in date(created_at).
Result<Expression*> AnalyzeFunctionStyleCast(Scope& scope, const PgQuery__FuncCall& node,
                                             Status lookup_error) {
  ASSIGN_OR_RETURN(const std::string_view name, GetBuiltinName(scope, PARSE_LIST(node, funcname)));
  const Result<Type> type = ResolveTypeName(name);
  if (!type.IsOk() || node.n_args != 1) return lookup_error;
  RETURN_IF_ERROR(RefuseAggregateClauses(node));
  ASSIGN_OR_RETURN(Expression* const value, AnalyzeExpression(scope, *node.args[0]));
  if (value->type.id == TypeId::kRecord) {  // name(record) selects a field, and is never a cast.
    Result<Expression*> field = scope.builder.MakeFieldSelection(value, name);
    return field.IsOk() ? std::move(field) : std::move(lookup_error);
  }
  if (!CanCast(value->type.id, type->id, CastContext::kExplicit)) {
    if (!IsUnsupportedBuiltin(FormatType(type->id), {{value->type.id}})) return lookup_error;
    return MakeUnsupportedError(fmt::format("this conversion to {}", FormatType(type->id)));
  }
  return scope.builder.GetCoercer().Coerce(value, *type, CastContext::kExplicit);
}

}  // namespace

Result<AggregateCall> AnalyzeAggregateCall(Scope& scope, const PgQuery__FuncCall& node) {
  ASSIGN_OR_RETURN(AnalyzedCall resolved, ResolveCall(scope, node));
  if (resolved.routine != nullptr ? !resolved.routine->routine->IsAggregate()
                                  : resolved.function.kind != FunctionKind::kAggregate) {
    return MakeUnsupportedError("an unqualified call of a function with the name of an aggregate");
  }
  if (resolved.arguments.empty() && !node.agg_star) {
    return MakeError(StatusCode::kWrongObjectType,
                     "{}(*) must be used to call a parameterless aggregate function",
                     resolved.name);
  }
  AggregateCall call{.name = scope.builder.CopyText(resolved.name),
                     .function = resolved.function.aggregate,
                     .is_strict = resolved.function.is_strict,
                     .is_distinct = node.agg_distinct != 0,
                     .result_type = GetCallResultType(resolved.function, resolved.arguments),
                     .arguments = std::move(resolved.arguments)};
  if (resolved.routine != nullptr) {
    ASSIGN_OR_RETURN(const AggregateSteps steps,
                     AnalyzeAggregateSteps(scope.builder, *resolved.routine));
    call.name = resolved.routine->routine->name;
    call.is_strict = steps.next_state->is_strict;
    call.result_type = resolved.routine->result_type;
    call.steps = steps;
  }
  RETURN_IF_ERROR(AnalyzeAggregateOrder(scope, node, call));
  ASSIGN_OR_RETURN(call.filter, AnalyzeCondition(scope, node.agg_filter, {"FILTER"}));
  return call;
}

Result<Expression*> AnalyzeFunctionCall(Scope& scope, const PgQuery__FuncCall& node) {
  StatementBuilder& builder = scope.builder;
  const std::string_view name = GetStringValue(*PARSE_LIST(node, funcname).back());
  ASSIGN_OR_RETURN(const bool has_routine_name, HasRoutineName(scope, node));
  if (node.over != nullptr) return AnalyzeWindowCall(scope, node);
  if ((IsAggregateName(name) && (!has_routine_name || node.n_funcname == 1)) ||
      (has_routine_name && HasUserAggregateName(scope, node)))
    return AnalyzeAggregate(scope, node);
  if (!has_routine_name && node.n_args == 1 && ResolveTypeName(name).IsOk()) {
    return AnalyzeFunctionStyleCast(
        scope, node, MakeError(StatusCode::kUndefinedFunction, "function {} does not exist", name));
  }
  if (!has_routine_name && node.n_args == 1) {
    ASSIGN_OR_RETURN(Expression* const cast, AnalyzeUserTypeCall(scope, node));
    if (cast != nullptr) return cast;
  }
  ASSIGN_OR_RETURN(AnalyzedCall call, ResolveCall(scope, node));
  if (call.routine != nullptr && !call.routine->routine->returns_set) {
    return MakeRoutineExpression(builder, *call.routine, std::move(call.arguments));
  }
  if (call.routine == nullptr && call.function.kind == FunctionKind::kScalar) {
    return MakeScalarCall(builder, std::move(call));
  }
  const Type record_type = GetCallResultType(call.function, call.arguments);
  ASSIGN_OR_RETURN(const SlotRange slots, AddSetCall(scope, std::move(call)));
  if (slots.GetSize() == 1) return builder.MakeSlot(slots.begin);
  ExpressionList fields;
  for (SlotIndex slot = slots.begin; slot < slots.end; ++slot) {
    fields.push_back(builder.MakeSlot(slot));
  }
  return builder.MakeExpression(ExpressionKind::kArray, record_type, std::move(fields));
}

Result<Expression*> AnalyzeValueFunction(Scope& scope, const PgQuery__SQLValueFunction& node) {
  std::string_view name = GetValueFunctionName(node);
  if (name == "current_time") return MakeUnsupportedError("the type timetz");
  if (name == "user" || name == "current_role") name = "current_user";
  ASSIGN_OR_RETURN(const ResolvedFunction function, ResolveFunction(name, {}));
  ASSIGN_OR_RETURN(Expression* const call, scope.builder.MakeCall(name, function, {}));
  constexpr int32_t kMaximumTimestampPrecision = 6;
  if (node.typmod < 0) return call;
  return scope.builder.GetCoercer().Coerce(
      call, {call->type.id, std::min(node.typmod, kMaximumTimestampPrecision)},
      CastContext::kExplicit);
}

Result<SetCall> AnalyzeTableFunction(Scope& scope, const ParseNode& node,
                                     ParseNodeList column_definitions,
                                     std::string_view default_name,
                                     std::vector<ResultColumn>& columns) {
  const ScopedValue clause(scope.clause, Clause{"functions in FROM"});
  Expression* value = nullptr;
  if (node.node_case == PG_QUERY__NODE__NODE_FUNC_CALL &&
      !IsAggregateName(DeriveColumnName(node)) && !HasUserAggregateName(scope, *node.func_call)) {
    ASSIGN_OR_RETURN(AnalyzedCall call, ResolveCall(scope, *node.func_call, column_definitions));
    if (call.routine != nullptr) {
      RETURN_IF_ERROR(
          ApplyColumnDefinitions(scope.builder.GetCatalog(), column_definitions, *call.routine));
      // In a stored ROWS FROM without column aliases, the call has only the routine's OID.
      if (const Routine& routine = *call.routine->routine;
          scope.builder.IsReadingStoredDefinition() && default_name == std::to_string(routine.id))
        default_name = routine.name;
    }
    if (call.routine != nullptr || call.function.kind == FunctionKind::kSetReturning) {
      return MakeSetCall(scope.builder, std::move(call), default_name, columns);
    }
    ASSIGN_OR_RETURN(value, MakeScalarCall(scope.builder, std::move(call)));
  } else if (!column_definitions.empty()) {
    return MakeUnsupportedError("a column definition list for an expression");
  } else {
    ASSIGN_OR_RETURN(value, AnalyzeExpression(scope, node));
  }
  columns.push_back({std::string(default_name), value->type});
  return SetCall{.name = scope.builder.CopyText(DeriveColumnName(node)), .arguments = {value}};
}

bool CanShareWindowResult(const WindowCall& left, const WindowCall& right) {
  const auto get_frame = [](const WindowCall& window) {
    return std::tuple(window.frame_unit, window.frame_start.kind, window.frame_end.kind,
                      window.exclusion);
  };
  return CanShareResult(left.call, right.call) && get_frame(left) == get_frame(right) &&
         AreSortKeysEqual(left.partition_keys, right.partition_keys) &&
         AreSortKeysEqual(left.order_keys, right.order_keys) &&
         AreListsEqual({left.frame_start.offset, left.frame_end.offset},
                       {right.frame_start.offset, right.frame_end.offset});
}

Status CheckComparable(const Expression& value) { return CheckKeysComparable(std::array{&value}); }

Result<SortKey> MakeSortKey(StatementBuilder& builder, Expression* value,
                            const PgQuery__SortBy& node) {
  if (node.sortby_dir == PG_QUERY__SORT_BY_DIR__SORTBY_USING) {
    return MakeUnsupportedError("ORDER BY ... USING");
  }
  ASSIGN_OR_RETURN(value, builder.GetCoercer().ResolveUnknown(value));
  RETURN_IF_ERROR(CheckComparable(*value));
  // Equal literals make the key one evaluation with an output or argument, but parameters do not.
  builder.GetStatement().description.distinguishes_literals |= !CanRepeat(value);
  const bool is_descending = node.sortby_dir == PG_QUERY__SORT_BY_DIR__SORTBY_DESC;
  const bool has_nulls_first =
      node.sortby_nulls == PG_QUERY__SORT_BY_NULLS__SORTBY_NULLS_DEFAULT
          ? is_descending
          : node.sortby_nulls == PG_QUERY__SORT_BY_NULLS__SORTBY_NULLS_FIRST;
  return SortKey{value, {is_descending, has_nulls_first}};
}

}  // namespace tallydb::sql
