#include <algorithm>
#include <numeric>

#include "sql/analyzer/expression_analyzer.h"
#include "sql/analyzer/query_analyzer.h"

namespace tallydb::sql {
namespace {

bool ContainsEqual(const ExpressionList& list, const Expression& value) {
  return std::ranges::any_of(
      list, [&](const Expression* other) { return AreExpressionsEqual(*other, value); });
}

// Returns the output that a bare name or a position refers to, or null for any other `node`.
Result<Expression**> FindOutput(Scope& scope, const ParseNode& node, std::string_view clause_name) {
  Query& query = *scope.query;
  if (node.node_case == PG_QUERY__NODE__NODE_A_CONST) {
    if (node.a_const->val_case != PG_QUERY__A__CONST__VAL_IVAL) {
      return MakeError(StatusCode::kSyntaxError, "non-integer constant in {}", clause_name);
    }
    const int position = node.a_const->ival->ival;
    if (position < 1 || static_cast<size_t>(position) > query.outputs.size()) {
      return MakeError(StatusCode::kInvalidColumnReference, "{} position {} is not in select list",
                       clause_name, position);
    }
    return &query.outputs[position - 1];
  }
  if (node.node_case != PG_QUERY__NODE__NODE_COLUMN_REF || node.column_ref->n_fields != 1) {
    return nullptr;
  }
  const std::string_view name = GetStringValue(*node.column_ref->fields[0]);
  if (clause_name == "GROUP BY") {  // Here an input column hides an output of the same name.
    ASSIGN_OR_RETURN(const ScopeColumn* column, scope.FindLocalColumn(name));
    if (column != nullptr) return nullptr;
  }
  Expression** found = nullptr;
  for (size_t index = 0; index < query.outputs.size(); ++index) {
    if (query.output_columns[index].name != name) continue;
    if (found != nullptr && !AreExpressionsEqual(**found, *query.outputs[index])) {
      return MakeError(StatusCode::kAmbiguousColumn, "{} \"{}\" is ambiguous", clause_name, name);
    }
    if (found == nullptr) found = &query.outputs[index];
  }
  return found;
}

// Returns the output itself if the item refers to one or is equal to one.
Result<Expression*> AnalyzeKey(Scope& scope, const ParseNode& node, Clause clause) {
  ASSIGN_OR_RETURN(Expression * * const output, FindOutput(scope, node, clause.name));
  if (output != nullptr) {
    ASSIGN_OR_RETURN(*output, scope.builder.GetCoercer().ResolveUnknown(*output));
    return *output;
  }
  ASSIGN_OR_RETURN(Expression * value, AnalyzeExpression(scope, node, clause));
  ASSIGN_OR_RETURN(value, scope.builder.GetCoercer().ResolveUnknown(value));
  for (Expression* other : scope.query->outputs) {
    if (AreGroupingExpressionsEqual(*other, *value)) return other;
  }
  return value;
}

// `key` is a result of AnalyzeKey.
std::optional<size_t> FindOutputIndex(const Query& query, Expression* key) {
  const auto output = std::ranges::find(query.outputs, key);
  if (output == query.outputs.end()) return std::nullopt;
  return output - query.outputs.begin();
}

Status AnalyzeGroupKey(Scope& scope, const ParseNode& node) {
  Query& query = *scope.query;

  if (node.node_case == PG_QUERY__NODE__NODE_ROW_EXPR &&
      node.row_expr->row_format == PG_QUERY__COERCION_FORM__COERCE_IMPLICIT_CAST) {
    for (const ParseNode* field : PARSE_LIST(*node.row_expr, args)) {
      RETURN_IF_ERROR(AnalyzeGroupKey(scope, *field));
    }
    return {};
  }
  RETURN_IF_ERROR(CheckListSize(query.group_keys.size() + 1, "group keys"));
  ASSIGN_OR_RETURN(Expression* const value, AnalyzeKey(scope, node, {"GROUP BY"}));
  RETURN_IF_ERROR(CheckComparable(*value));
  for (const AggregateCall& call : query.aggregates) {
    if (!ReadsSlotIn(*value, {call.result_slot, call.result_slot + 1})) continue;
    return MakeError(StatusCode::kGroupingError, "aggregate functions are not allowed in GROUP BY");
  }
  for (const WindowCall& window : query.window_calls) {
    if (!ReadsSlotIn(*value, {window.call.result_slot, window.call.result_slot + 1})) continue;
    return MakeError(StatusCode::kWindowingError, "window functions are not allowed in GROUP BY");
  }
  for (const auto& [slot, arguments] : scope.grouping_calls) {
    if (ReadsSlotIn(*value, {slot, slot + 1}))
      return {StatusCode::kGroupingError, "grouping operations are not allowed in GROUP BY"};
  }
  for (const SetCall& call : query.set_calls) {
    if (ReadsSlotIn(*value, call.slots)) {
      return MakeUnsupportedError("a set-returning function in GROUP BY");
    }
  }
  // A key that a grouping set can replace with NULL must not overwrite the input of an aggregate.
  const bool is_column = scope.grouping_sets.empty() && value->kind == ExpressionKind::kSlot &&
                         query.from != nullptr && query.from->extent.Contains(value->index);
  query.group_keys.push_back(
      {value, is_column ? value->index : scope.builder.AddSlot("", "group key", value->type)});
  if (!is_column) scope.builder.InheritCollation(query.group_keys.back().slot, *value);
  ASSIGN_OR_RETURN(Expression * * const output, FindOutput(scope, node, "GROUP BY"));
  query.group_keys.back().names_output = output != nullptr;
  return {};
}

using GroupingSets = std::vector<std::vector<size_t>>;

Status CheckGroupingSetCount(size_t count) {
  constexpr size_t kMaximumGroupingSetCount = 4096;
  if (count <= kMaximumGroupingSetCount) return {};
  return MakeError(StatusCode::kStatementTooComplex, "too many grouping sets present (maximum {})",
                   kMaximumGroupingSetCount);
}

Result<GroupingSets> MultiplyGroupingSets(const GroupingSets& left, const GroupingSets& right) {
  RETURN_IF_ERROR(CheckGroupingSetCount(left.size() * right.size()));
  GroupingSets product;
  for (const std::vector<size_t>& left_set : left) {
    for (const std::vector<size_t>& right_set : right)
      std::ranges::copy(right_set, std::back_inserter(product.emplace_back(left_set)));
  }
  return product;
}

// Adds the keys of one item of GROUP BY, and returns its sets.
Result<GroupingSets> AnalyzeGroupingItem(Scope& scope, const ParseNode& node) {
  RETURN_IF_ERROR(CheckStackAndInterrupts());
  GroupingSets sets(1);
  if (node.node_case != PG_QUERY__NODE__NODE_GROUPING_SET) {
    size_t key_index = scope.query->group_keys.size();
    RETURN_IF_ERROR(AnalyzeGroupKey(scope, node));
    while (key_index < scope.query->group_keys.size()) sets[0].push_back(key_index++);
    return sets;
  }
  const PgQuery__GroupingSetKind kind = node.grouping_set->kind;
  if (kind == PG_QUERY__GROUPING_SET_KIND__GROUPING_SET_SETS) sets.clear();
  for (const ParseNode* item : PARSE_LIST(*node.grouping_set, content)) {
    ASSIGN_OR_RETURN(GroupingSets added_sets, AnalyzeGroupingItem(scope, *item));
    if (kind != PG_QUERY__GROUPING_SET_KIND__GROUPING_SET_SETS) {
      ASSIGN_OR_RETURN(added_sets,
                       MultiplyGroupingSets(kind == PG_QUERY__GROUPING_SET_KIND__GROUPING_SET_CUBE
                                                ? sets
                                                : GroupingSets{sets.back()},
                                            added_sets));
    }
    std::ranges::move(added_sets, std::back_inserter(sets));
    RETURN_IF_ERROR(CheckGroupingSetCount(sets.size()));
  }
  return sets;
}

Status AnalyzeGroupBy(Scope& scope, const PgQuery__SelectStmt& node) {
  const ParseNodeList items = PARSE_LIST(node, group_clause);
  size_t key_count = 0;
  const auto set_item_index = [&](size_t item_index) {
    for (std::vector<GroupKey>& keys = scope.query->group_keys; key_count < keys.size();
         ++key_count)
      keys[key_count].item_index = item_index;
  };
  // The other items are in every set.
  for (size_t index = 0; index < items.size(); ++index) {
    if (items[index]->node_case != PG_QUERY__NODE__NODE_GROUPING_SET)
      RETURN_IF_ERROR(AnalyzeGroupKey(scope, *items[index]));
    set_item_index(index);
  }
  for (size_t index = 0; index < items.size(); ++index) {
    const ParseNode* item = items[index];
    if (item->node_case != PG_QUERY__NODE__NODE_GROUPING_SET) continue;
    if (node.group_distinct) return MakeUnsupportedError("GROUP BY DISTINCT with grouping sets");
    if (scope.grouping_sets.empty()) {
      std::vector<size_t>& common_keys =
          scope.grouping_sets.emplace_back(scope.query->group_keys.size());
      std::iota(common_keys.begin(), common_keys.end(), 0);
    }
    ASSIGN_OR_RETURN(const GroupingSets sets, AnalyzeGroupingItem(scope, *item));
    ASSIGN_OR_RETURN(scope.grouping_sets, MultiplyGroupingSets(scope.grouping_sets, sets));
    set_item_index(index);
  }
  return {};
}

Status AnalyzeOrderBy(Scope& scope, const PgQuery__SelectStmt& node) {
  Query& query = *scope.query;
  const bool is_set_operation = node.larg != nullptr;
  query.has_order_by = node.n_sort_clause > 0;
  for (const ParseNode* item : PARSE_LIST(node, sort_clause)) {
    ASSIGN_OR_RETURN(Expression* const value, AnalyzeKey(scope, *item->sort_by->node,
                                                         {.name = "ORDER BY",
                                                          .allows_aggregates = !is_set_operation,
                                                          .allows_set_functions = !is_set_operation,
                                                          .allows_windows = !is_set_operation}));
    if (is_set_operation && !ContainsEqual(query.outputs, *value)) {
      return MakeUnsupportedError("an expression in the ORDER BY clause of a set operation");
    }
    ASSIGN_OR_RETURN(query.sort_keys.emplace_back(),
                     MakeSortKey(scope.builder, value, *item->sort_by));
    query.sort_keys.back().referenced_index = FindOutputIndex(query, value);
  }
  return {};
}

Status AnalyzeDistinctOn(Scope& scope, ParseNodeList items) {
  Query& query = *scope.query;
  ExpressionList distinct_keys;
  for (const ParseNode* item : items) {
    ASSIGN_OR_RETURN(distinct_keys.emplace_back(), AnalyzeKey(scope, *item,
                                                              {.name = "DISTINCT ON",
                                                               .allows_aggregates = true,
                                                               .allows_set_functions = true,
                                                               .allows_windows = true}));
    RETURN_IF_ERROR(CheckComparable(*distinct_keys.back()));
  }
  // Rows with equal keys must be adjacent, so the keys lead the sort order.
  ExpressionList leading_keys;
  for (const SortKey& key : query.sort_keys) {
    if (!ContainsEqual(distinct_keys, *key.value)) break;
    leading_keys.push_back(key.value);
  }
  const bool has_other_sort_key = leading_keys.size() < query.sort_keys.size();
  for (Expression* key : distinct_keys) {
    if (ContainsEqual(leading_keys, *key)) continue;
    if (has_other_sort_key) {
      return MakeError(StatusCode::kInvalidColumnReference,
                       "SELECT DISTINCT ON expressions must match initial ORDER BY expressions");
    }
    query.sort_keys.push_back({.value = key, .referenced_index = FindOutputIndex(query, key)});
  }
  query.is_distinct_on = true;
  query.distinct_key_count = has_other_sort_key ? leading_keys.size() : query.sort_keys.size();
  return {};
}

Status AnalyzeDistinct(Scope& scope, ParseNodeList items) {
  Query& query = *scope.query;
  if (items.empty()) return {};
  query.is_distinct = true;
  if (items[0]->node_case != PG_QUERY__NODE__NODE__NOT_SET) return AnalyzeDistinctOn(scope, items);
  for (Expression*& output : query.outputs) {
    ASSIGN_OR_RETURN(output, scope.builder.GetCoercer().ResolveUnknown(output));
    RETURN_IF_ERROR(CheckComparable(*output));
  }
  for (const SortKey& key : query.sort_keys) {
    if (ContainsEqual(query.outputs, *key.value)) continue;
    return MakeError(StatusCode::kInvalidColumnReference,
                     "for SELECT DISTINCT, ORDER BY expressions must appear in select list");
  }
  return {};
}

Result<Expression*> AnalyzeRowCount(Scope& scope, const ParseNode* node, std::string_view name) {
  if (node == nullptr) return nullptr;
  ASSIGN_OR_RETURN(Expression* const value, AnalyzeExpression(scope, *node, {name}));
  if (scope.query->from != nullptr && ReadsSlotIn(*value, scope.query->from->extent)) {
    return MakeError(StatusCode::kInvalidColumnReference,
                     "argument of {} must not contain variables", name);
  }
  return scope.builder.GetCoercer().CoerceArgument(value, TypeId::kInt8, name);
}

RowLock ConvertLockingClause(const PgQuery__LockingClause& node) {
  RowLock lock;
  if (node.strength == PG_QUERY__LOCK_CLAUSE_STRENGTH__LCS_FORSHARE) {
    lock.mode = RowLockMode::kShare;
  } else if (node.strength == PG_QUERY__LOCK_CLAUSE_STRENGTH__LCS_FORNOKEYUPDATE) {
    lock.mode = RowLockMode::kNoKeyUpdate;
  } else if (node.strength == PG_QUERY__LOCK_CLAUSE_STRENGTH__LCS_FORUPDATE) {
    lock.mode = RowLockMode::kUpdate;
  }
  if (node.wait_policy == PG_QUERY__LOCK_WAIT_POLICY__LockWaitSkip) {
    lock.wait_policy = WaitPolicy::kSkipLocked;
  }
  if (node.wait_policy == PG_QUERY__LOCK_WAIT_POLICY__LockWaitError) {
    lock.wait_policy = WaitPolicy::kNoWait;
  }
  return lock;
}

bool IsOnNullableSide(const Source& join, const Source& source) {
  if (!join.IsJoin()) return false;
  if (join.kind == SourceKind::kFullJoin) return join.extent.Contains(source.columns.begin);
  if (join.kind == SourceKind::kLeftJoin && join.right->extent.Contains(source.columns.begin)) {
    return true;
  }
  return IsOnNullableSide(*join.left, source) || IsOnNullableSide(*join.right, source);
}

Status LockSource(Scope& scope, Source& source, RowLock lock) {
  Query& query = *scope.query;
  if (source.IsJoin()) {
    RETURN_IF_ERROR(LockSource(scope, *source.left, lock));
    return LockSource(scope, *source.right, lock);
  }
  if (source.kind == SourceKind::kSubqueries) {
    return MakeUnsupportedError("FOR UPDATE on a subquery in FROM");
  }
  if (source.kind == SourceKind::kValues) return MakeUnsupportedError("FOR UPDATE on VALUES");
  if (source.kind != SourceKind::kTable) return {};
  if (source.table->IsMaterializedView())
    return MakeError(StatusCode::kWrongObjectType, "cannot lock rows in materialized view \"{}\"",
                     source.table->name);
  if (IsOnNullableSide(*query.from, source)) {
    return MakeError(StatusCode::kFeatureNotSupported,
                     "FOR UPDATE cannot be applied to the nullable side of an outer join");
  }
  if (source.lock) {
    lock.mode = std::max(lock.mode, source.lock->mode);
    if (lock.wait_policy == WaitPolicy::kWait || source.lock->wait_policy == WaitPolicy::kNoWait) {
      lock.wait_policy = source.lock->wait_policy;
    }
  } else {
    query.locked_sources.push_back(&source);
  }
  source.lock = lock;
  scope.builder.GetTableUses()
      .RecordTableUse(*source.table, kPrivilegeUpdate, /*is_written=*/false)
      .has_row_locks = true;
  scope.builder.RecordSideEffect();
  std::string& command_name = scope.builder.GetStatement().description.write_command_name;
  if (command_name.empty()) command_name = "SELECT FOR UPDATE";
  return {};
}

Status AnalyzeLockingClause(Scope& scope, const PgQuery__LockingClause& node) {
  const Query& query = *scope.query;
  if (query.is_distinct || query.is_grouped || !query.set_calls.empty() ||
      !query.window_calls.empty()) {
    return MakeUnsupportedError(
        "FOR UPDATE with DISTINCT, GROUP BY, or aggregate, window or set-returning functions");
  }
  const RowLock lock = ConvertLockingClause(node);
  if (node.n_locked_rels == 0 && query.from != nullptr) return LockSource(scope, *query.from, lock);
  for (const ParseNode* item : PARSE_LIST(node, locked_rels)) {
    if (*item->range_var->schemaname != '\0') {
      return MakeError(StatusCode::kSyntaxError,
                       "FOR UPDATE must specify unqualified relation names");
    }
    const std::string_view name = item->range_var->relname;
    const auto relation = std::ranges::find(scope.relations, name, &ScopeRelation::name);
    if (relation == scope.relations.end()) {
      return MakeError(StatusCode::kUndefinedTable,
                       "relation \"{}\" in FOR UPDATE clause not found in FROM clause", name);
    }
    if (relation->source->kind != SourceKind::kTable) {
      return MakeUnsupportedError("FOR UPDATE OF a relation that is not a table");
    }
    RETURN_IF_ERROR(LockSource(scope, *relation->source, lock));
  }
  return {};
}

}  // namespace

Status AnalyzeSelectClauses(Scope& scope, const PgQuery__SelectStmt& node) {
  Query& query = *scope.query;
  RETURN_IF_ERROR(CheckListSize(std::max(node.n_sort_clause, node.n_distinct_clause), "sort keys"));
  RETURN_IF_ERROR(AnalyzeOrderBy(scope, node));
  RETURN_IF_ERROR(AnalyzeGroupBy(scope, node));
  RETURN_IF_ERROR(AnalyzeDistinct(scope, PARSE_LIST(node, distinct_clause)));
  RETURN_IF_ERROR(CheckWindowDefinitions(scope));
  query.is_grouped = node.n_group_clause > 0 || !scope.grouping_calls.empty() ||
                     !query.group_keys.empty() || !query.aggregates.empty() ||
                     query.having != nullptr;
  if (node.limit_option == PG_QUERY__LIMIT_OPTION__LIMIT_OPTION_WITH_TIES) {
    return MakeUnsupportedError("FETCH FIRST ... WITH TIES");
  }
  ASSIGN_OR_RETURN(query.offset, AnalyzeRowCount(scope, node.limit_offset, "OFFSET"));
  ASSIGN_OR_RETURN(query.limit, AnalyzeRowCount(scope, node.limit_count, "LIMIT"));
  for (const ParseNode* item : PARSE_LIST(node, locking_clause)) {
    RETURN_IF_ERROR(AnalyzeLockingClause(scope, *item->locking_clause));
  }
  return {};
}

}  // namespace tallydb::sql
