// Ranking functions, and aggregates over frames that start with their partition.

#include <algorithm>
#include <set>

#include "sql/analyzer/expression_analyzer.h"
#include "sql/analyzer/properties.h"

namespace tallydb::sql {
namespace {

constexpr Clause kWindowClause{.name = "a window", .allows_aggregates = true};

// Bits of WindowDef.frame_options.
constexpr int kFrameIsExplicit = 0x1;
constexpr int kFrameHasRange = 0x2;
constexpr int kFrameHasRows = 0x4;
constexpr int kFrameHasBetween = 0x10;
constexpr int kFrameStartsUnbounded = 0x20;
constexpr int kFrameEndsUnbounded = 0x100;
constexpr int kFrameEndsAtCurrentRow = 0x400;

Result<FrameEnd> ConvertFrame(int options) {
  constexpr int kSupportedOptions = kFrameIsExplicit | kFrameHasRange | kFrameHasRows |
                                    kFrameHasBetween | kFrameStartsUnbounded | kFrameEndsUnbounded |
                                    kFrameEndsAtCurrentRow;
  if ((options & ~kSupportedOptions) != 0) {
    return MakeUnsupportedError(
        "a window frame other than from UNBOUNDED PRECEDING to CURRENT ROW or UNBOUNDED FOLLOWING");
  }
  if ((options & kFrameEndsUnbounded) != 0) return FrameEnd::kPartitionEnd;
  return (options & kFrameHasRows) != 0 ? FrameEnd::kCurrentRow : FrameEnd::kLastPeer;
}

Result<const PgQuery__WindowDef*> ResolveWindow(const Scope& scope,
                                                const PgQuery__WindowDef& over) {
  if (*over.name == '\0') return &over;
  for (const ParseNode* definition : scope.window_definitions) {
    if (std::string_view(definition->window_def->name) == over.name) return definition->window_def;
  }
  return MakeError(StatusCode::kUndefinedObject, "window \"{}\" does not exist", over.name);
}

Status AnalyzeWindowDefinition(Scope& scope, const PgQuery__WindowDef& node, WindowCall& window) {
  if (*node.refname != '\0') return MakeUnsupportedError("a window that extends another");
  for (const ParseNode* item : PARSE_LIST(node, partition_clause)) {
    ASSIGN_OR_RETURN(Expression * value, AnalyzeExpression(scope, *item));
    ASSIGN_OR_RETURN(value, scope.builder.ResolveUnknown(value));
    RETURN_IF_ERROR(CheckComparable(*value));
    window.partition_keys.push_back({value});
  }
  for (const ParseNode* item : PARSE_LIST(node, order_clause)) {
    ASSIGN_OR_RETURN(Expression* const value, AnalyzeExpression(scope, *item->sort_by->node));
    ASSIGN_OR_RETURN(window.order_keys.emplace_back(),
                     MakeSortKey(scope.builder, value, *item->sort_by));
  }
  const auto is_volatile = [](const SortKey& key) { return !CanRepeat(key.value); };
  if (std::ranges::any_of(window.partition_keys, is_volatile) ||
      std::ranges::any_of(window.order_keys, is_volatile)) {
    return MakeUnsupportedError("a volatile function in a window definition");
  }
  ASSIGN_OR_RETURN(window.frame_end, ConvertFrame(node.frame_options));
  return {};
}

Status AnalyzeWindowFunction(Scope& scope, const PgQuery__FuncCall& node, WindowCall& window) {
  constexpr std::pair<std::string_view, WindowFunction> kRankingFunctions[] = {
      {"row_number", WindowFunction::kRowNumber},
      {"rank", WindowFunction::kRank},
      {"dense_rank", WindowFunction::kDenseRank}};
  if (node.agg_distinct || node.n_agg_order > 0) {
    return MakeUnsupportedError("DISTINCT or ORDER BY in the arguments of a window function");
  }
  ASSIGN_OR_RETURN(const std::string_view name, GetBuiltinName(PARSE_LIST(node, funcname)));
  if (IsAggregateName(name)) {
    ASSIGN_OR_RETURN(window.call, AnalyzeAggregateCall(scope, node));
    return {};
  }
  for (const auto& [ranking_name, function] : kRankingFunctions) {
    if (name != ranking_name || node.n_args > 0 || node.agg_filter != nullptr) continue;
    window.function = function;
    window.call = {.name = ranking_name, .result_type = {TypeId::kInt8}};
    window.frame_end = FrameEnd::kCurrentRow;
    return {};
  }
  return MakeUnsupportedError(fmt::format("this call of {} as a window function", name));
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
    RETURN_IF_ERROR(AnalyzeExpressions(scope, PARSE_LIST(window, partition_clause)).GetStatus());
    for (const ParseNode* key : PARSE_LIST(window, order_clause)) {
      RETURN_IF_ERROR(AnalyzeExpression(scope, *key->sort_by->node).GetStatus());
    }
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
  ASSIGN_OR_RETURN(const PgQuery__WindowDef* definition, ResolveWindow(scope, *node.over));
  scope.used_windows.push_back(definition);
  RETURN_IF_ERROR(AnalyzeWindowDefinition(scope, *definition, window));
  RETURN_IF_ERROR(AnalyzeWindowFunction(scope, node, window));
  window.call.result_slot = scope.builder.AddSlot("", window.call.name, window.call.result_type);
  for (const Expression* argument : window.call.arguments)
    scope.builder.InheritCollation(window.call.result_slot, *argument);
  scope.query->window_calls.push_back(std::move(window));
  return scope.builder.MakeSlot(scope.query->window_calls.back().call.result_slot);
}

}  // namespace tallydb::sql
