#include "sql/analyzer/conflict_arbiters.h"

#include <set>

#include "sql/analyzer/expression_analyzer.h"
#include "sql/analyzer/implication.h"
#include "sql/analyzer/write_rules.h"
#include "sql/planner/constant_folding.h"

namespace tallydb::sql {
namespace {

Result<std::set<int>> ResolveConflictColumns(const Table& table, ParseNodeList elements) {
  std::set<int> column_indexes;
  for (const ParseNode* item : elements) {
    const PgQuery__IndexElem& element = *item->index_elem;
    if (element.expr != nullptr || element.n_collation > 0 || element.n_opclass > 0) {
      return MakeUnsupportedError("an expression, collation or operator class in ON CONFLICT");
    }
    if (element.ordering != PG_QUERY__SORT_BY_DIR__SORTBY_DEFAULT ||
        element.nulls_ordering != PG_QUERY__SORT_BY_NULLS__SORTBY_NULLS_DEFAULT) {
      return MakeError(StatusCode::kInvalidColumnReference,
                       "a sort order is not allowed in ON CONFLICT clause");
    }
    const std::optional<int> index = table.FindColumn(element.name);
    if (!index) {
      return MakeError(StatusCode::kUndefinedColumn, "column \"{}\" does not exist", element.name);
    }
    column_indexes.insert(*index);
  }
  return column_indexes;
}

std::set<int> GetColumnSet(const Index& index) {
  std::set<int> column_indexes;
  for (const IndexColumn& column : index.columns) column_indexes.insert(column.column_index);
  return column_indexes;
}

Status MakeNoArbiterError() {
  return {StatusCode::kInvalidColumnReference,
          "there is no unique or exclusion constraint matching the ON CONFLICT specification"};
}

Status CheckArbiterCondition(EvaluationContext& /*context*/, Arguments arguments, Value& result) {
  result = arguments[0];
  return result.GetBool() ? Status() : MakeNoArbiterError();
}

// Returns the `candidates` that are complete or whose predicate follows from `condition`. If that
// depends on parameters, the statement checks their values before it inserts a row.
Result<std::vector<const Index*>> SelectImpliedIndexes(Scope& scope, const Source& target,
                                                       std::span<const Index* const> candidates,
                                                       Expression* condition) {
  StatementBuilder& builder = scope.builder;
  ASSIGN_OR_RETURN(condition, FoldConstants(builder, condition));
  ExpressionList conjuncts;
  AppendConjuncts(condition, conjuncts);
  std::vector<const Index*> arbiters;
  std::vector<const Index*> conditional_arbiters;
  Expression* parameter_condition = nullptr;
  for (const Index* index : candidates) {
    Expression* predicate = nullptr;
    if (!index->predicate.empty()) {
      builder.GetStatement().description.prefers_constants |= condition != nullptr;
      ASSIGN_OR_RETURN(predicate, AnalyzeStoredCondition(builder, index->predicate, *target.table,
                                                         target.columns));
      ASSIGN_OR_RETURN(predicate, FoldConstants(builder, predicate));
    }
    if (predicate == nullptr || ImpliesPredicate(conjuncts, *predicate)) {
      arbiters.push_back(index);
    } else if (Expression* derived = DeriveParameterCondition(builder, conjuncts, predicate)) {
      conditional_arbiters.push_back(index);
      parameter_condition = derived;
      builder.GetStatement().description.distinguishes_literals = true;
    }
  }
  if (!arbiters.empty()) return arbiters;
  if (conditional_arbiters.empty()) return MakeNoArbiterError();
  if (conditional_arbiters.size() > 1) {
    return MakeUnsupportedError("a parameter that selects one of several indexes for ON CONFLICT");
  }
  Expression* check = builder.Add({.kind = ExpressionKind::kCall,
                                   .is_strict = false,
                                   .type = kBoolType,
                                   .function = CheckArbiterCondition,
                                   .arguments = {parameter_condition},
                                   .name = "check_conflict_target"});
  scope.query->where = builder.CombineConditions(ExpressionKind::kAnd, {check, scope.query->where});
  return conditional_arbiters;
}

}  // namespace

Result<std::vector<const Index*>> InferArbiters(Scope& scope, const Source& target,
                                                const PgQuery__InferClause* node) {
  const Table& table = *target.table;
  std::vector<const Index*> candidates = table.ListIndexes();
  std::erase_if(candidates, [](const Index* index) { return !index->is_unique; });
  if (node == nullptr) return candidates;
  std::erase_if(candidates, [](const Index* index) { return !index->is_valid; });
  if (*node->conname != '\0') {
    std::erase_if(candidates, [&](const Index* index) {
      return index->constraint_id == kNoObjectId || index->name != node->conname;
    });
    if (!candidates.empty()) return candidates;
    return MakeError(StatusCode::kUndefinedObject,
                     "unique constraint \"{}\" for table \"{}\" does not exist", node->conname,
                     table.name);
  }
  ASSIGN_OR_RETURN(const std::set<int> columns,
                   ResolveConflictColumns(table, PARSE_LIST(*node, index_elems)));
  scope.builder.RecordTableUse(table, kPrivilegeSelect, /*is_written=*/true);
  ASSIGN_OR_RETURN(Expression* const condition,
                   AnalyzeCondition(scope, node->where_clause,
                                    {.name = "index predicate", .allows_subqueries = false}));
  std::erase_if(candidates, [&](const Index* index) { return GetColumnSet(*index) != columns; });
  return SelectImpliedIndexes(scope, target, candidates, condition);
}

}  // namespace tallydb::sql
