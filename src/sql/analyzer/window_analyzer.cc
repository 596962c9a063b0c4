// Window definitions and the calls of window functions.

#include <algorithm>
#include <set>

#include "sql/analyzer/expression_analyzer.h"
#include "sql/analyzer/properties.h"
#include "sql/analyzer/routine_calls.h"
#include "sql/analyzer/user_type_coercion.h"
#include "sql/analyzer/window_frame_analyzer.h"

namespace tallydb::sql {
namespace {

constexpr Clause kWindowClause{.name = "a window", .allows_aggregates = true};

struct WindowSignature {
  std::string_view name;
  WindowFunction function;
  size_t minimum_argument_count = 0;
  size_t maximum_argument_count = 0;
  TypeId result_type = TypeId::kUnknown;  // kUnknown for the type of the first argument.
};

constexpr WindowSignature kWindowSignatures[] = {
    {"row_number", WindowFunction::kRowNumber, 0, 0, TypeId::kInt8},
    {"rank", WindowFunction::kRank, 0, 0, TypeId::kInt8},
    {"dense_rank", WindowFunction::kDenseRank, 0, 0, TypeId::kInt8},
    {"percent_rank", WindowFunction::kPercentRank, 0, 0, TypeId::kFloat8},
    {"cume_dist", WindowFunction::kCumulativeDistribution, 0, 0, TypeId::kFloat8},
    {"ntile", WindowFunction::kNtile, 1, 1, TypeId::kInt4},
    {"lag", WindowFunction::kLag, 1, 3},
    {"lead", WindowFunction::kLead, 1, 3},
    {"first_value", WindowFunction::kFirstValue, 1, 1},
    {"last_value", WindowFunction::kLastValue, 1, 1},
    {"nth_value", WindowFunction::kNthValue, 2, 2}};

// A window of the WINDOW clause can extend only an earlier one, so the search ends at `referrer`.
Result<const PgQuery__WindowDef*> ResolveWindow(const Scope& scope, std::string_view name,
                                                const PgQuery__WindowDef& referrer) {
  for (const ParseNode* definition : scope.window_definitions) {
    if (definition->window_def == &referrer) break;
    if (definition->window_def->name == name) return definition->window_def;
  }
  return MakeError(StatusCode::kUndefinedObject, "window \"{}\" does not exist", name);
}

Status AnalyzeWindowDefinition(Scope& scope, const PgQuery__WindowDef& node, WindowCall& window);

// In PostgreSQL, a literal without a type equals no group key, because that already has a type.
Result<Expression*> AnalyzeWindowKey(Scope& scope, const ParseNode& node) {
  ASSIGN_OR_RETURN(Expression * value, AnalyzeExpression(scope, node));
  if (value->type.id != TypeId::kUnknown) return value;
  ASSIGN_OR_RETURN(value, scope.builder.GetCoercer().ResolveUnknown(value));
  return scope.builder.MarkSynthesized(value);
}

Status AnalyzeExtendedWindow(Scope& scope, const PgQuery__WindowDef& node, WindowCall& window) {
  RETURN_IF_ERROR(CheckStackAndInterrupts());
  ASSIGN_OR_RETURN(const PgQuery__WindowDef* base, ResolveWindow(scope, node.refname, node));
  RETURN_IF_ERROR(AnalyzeWindowDefinition(scope, *base, window));
  if (node.n_partition_clause > 0 || (node.n_order_clause > 0 && !window.order_keys.empty())) {
    return MakeError(StatusCode::kWindowingError, "cannot override {} clause of window \"{}\"",
                     node.n_partition_clause > 0 ? "PARTITION BY" : "ORDER BY", node.refname);
  }
  if (!HasFrameClause(*base)) return {};
  return MakeError(StatusCode::kWindowingError,
                   "cannot copy window \"{}\" because it has a frame clause", node.refname);
}

Status AnalyzeWindowDefinition(Scope& scope, const PgQuery__WindowDef& node, WindowCall& window) {
  if (*node.refname != '\0') RETURN_IF_ERROR(AnalyzeExtendedWindow(scope, node, window));
  for (const ParseNode* item : PARSE_LIST(node, partition_clause)) {
    ASSIGN_OR_RETURN(Expression* const value, AnalyzeWindowKey(scope, *item));
    RETURN_IF_ERROR(CheckComparable(*value));
    window.partition_keys.push_back({value});
  }
  for (const ParseNode* item : PARSE_LIST(node, order_clause)) {
    ASSIGN_OR_RETURN(Expression* const value, AnalyzeWindowKey(scope, *item->sort_by->node));
    ASSIGN_OR_RETURN(window.order_keys.emplace_back(),
                     MakeSortKey(scope.builder, value, *item->sort_by));
  }
  return AnalyzeWindowFrame(scope, node, window);
}

// Returns false if no form of the function accepts the arguments of `call`.
Result<bool> CoerceWindowArguments(StatementBuilder& builder, const WindowSignature& signature,
                                   AggregateCall& call) {
  ExpressionList& arguments = call.arguments;
  if (arguments.size() < signature.minimum_argument_count ||
      arguments.size() > signature.maximum_argument_count) {
    return false;
  }
  const bool returns_argument = signature.result_type == TypeId::kUnknown;
  if (const size_t count_index = returns_argument ? 1 : 0; count_index < arguments.size()) {
    Expression*& count = arguments[count_index];
    if (!CanCast(count->type.id, TypeId::kInt4, CastContext::kImplicit)) return false;
    ASSIGN_OR_RETURN(count,
                     builder.GetCoercer().Coerce(count, {TypeId::kInt4}, CastContext::kImplicit));
  }
  call.result_type = returns_argument ? arguments[0]->type : Type{signature.result_type};
  if (arguments.size() == 3) {
    ExpressionList values = {arguments[0], arguments[2]};
    if (!SelectCommonValueType(values, call.name).IsOk()) return false;
    ASSIGN_OR_RETURN(call.result_type, builder.GetCoercer().CoerceToCommonType(values, call.name));
    arguments = {values[0], arguments[1], values[1]};
  }
  if (call.result_type.id == TypeId::kUnknown) {
    return MakeError(StatusCode::kDatatypeMismatch,
                     "could not determine polymorphic type because input has type unknown");
  }
  if (!call.result_type.descriptor && GetElementType(call.result_type.id) != TypeId::kRecord) {
    call.result_type.modifier = kNoTypeModifier;
  }
  return true;
}

Status AnalyzeWindowFunction(Scope& scope, const PgQuery__FuncCall& node, WindowCall& window) {
  if (node.agg_distinct || node.n_agg_order > 0) {
    return MakeUnsupportedError("DISTINCT or ORDER BY in the arguments of a window function");
  }
  if (HasUserAggregateName(scope, node)) {
    ASSIGN_OR_RETURN(window.call, AnalyzeAggregateCall(scope, node));
    return {};
  }
  ASSIGN_OR_RETURN(const std::string_view name, GetBuiltinName(scope, PARSE_LIST(node, funcname)));
  if (IsAggregateName(name)) {
    ASSIGN_OR_RETURN(window.call, AnalyzeAggregateCall(scope, node));
    return {};
  }
  const auto* signature = std::ranges::find(kWindowSignatures, name, &WindowSignature::name);
  if (signature == std::end(kWindowSignatures) || node.agg_filter != nullptr ||
      node.func_variadic || node.agg_within_group) {
    return MakeUnsupportedError(fmt::format("this call of {} as a window function", name));
  }
  window.function = signature->function;
  window.call.name = signature->name;
  ASSIGN_OR_RETURN(window.call.arguments, AnalyzeExpressions(scope, PARSE_LIST(node, args)));
  ASSIGN_OR_RETURN(const bool is_accepted,
                   CoerceWindowArguments(scope.builder, *signature, window.call));
  if (is_accepted) return {};
  std::vector<std::string> type_names;
  for (const Expression* argument : window.call.arguments)
    type_names.push_back(FormatType(argument->type));
  return MakeError(StatusCode::kUndefinedFunction, "function {}({}) does not exist", name,
                   fmt::join(type_names, ", "));
}

}  // namespace

Status CheckWindowDefinitions(Scope& scope) {
  const ScopedValue clause(scope.clause, kWindowClause);
  std::set<std::string_view> names;
  for (const ParseNode* definition : scope.window_definitions) {
    const PgQuery__WindowDef& window = *definition->window_def;
    if (!names.insert(window.name).second) {
      return MakeError(StatusCode::kWindowingError, "window \"{}\" is already defined",
                       window.name);
    }
    if (std::ranges::count(scope.used_windows, &window) > 0) continue;
    WindowCall unused_call;
    RETURN_IF_ERROR(AnalyzeWindowDefinition(scope, window, unused_call));
  }
  return {};
}

Result<Expression*> AnalyzeWindowCall(Scope& scope, const PgQuery__FuncCall& node) {
  constexpr size_t kMaximumWindowCallCount = 64;
  if (!scope.clause.allows_windows) {
    return MakeError(StatusCode::kWindowingError, "window functions are not allowed in {}",
                     scope.clause.name);
  }
  if (scope.query->window_calls.size() == kMaximumWindowCallCount) {
    return MakeError(StatusCode::kStatementTooComplex, "query has more than {} window functions",
                     kMaximumWindowCallCount);
  }
  const ScopedValue clause(scope.clause, kWindowClause);
  WindowCall window;
  const PgQuery__WindowDef* definition = node.over;
  if (*definition->name != '\0') {
    ASSIGN_OR_RETURN(definition, ResolveWindow(scope, definition->name, *definition));
  }
  scope.used_windows.push_back(definition);
  RETURN_IF_ERROR(AnalyzeWindowDefinition(scope, *definition, window));
  ExpressionReferences parts;
  AppendReferences(window, parts);
  if (std::ranges::any_of(parts, [](Expression** part) { return !CanRepeat(*part); })) {
    return MakeUnsupportedError("a volatile function in a window definition");
  }
  RETURN_IF_ERROR(AnalyzeWindowFunction(scope, node, window));
  for (const WindowCall& other : scope.query->window_calls) {
    if (CanShareWindowResult(window, other)) return scope.builder.MakeSlot(other.call.result_slot);
  }
  window.call.result_slot = scope.builder.AddSlot("", window.call.name, window.call.result_type);
  for (const Expression* argument : window.call.arguments)
    scope.builder.InheritCollation(window.call.result_slot, *argument);
  scope.query->window_calls.push_back(std::move(window));
  return scope.builder.MakeSlot(scope.query->window_calls.back().call.result_slot);
}

}  // namespace tallydb::sql
