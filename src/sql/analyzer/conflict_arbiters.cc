#include "sql/analyzer/conflict_arbiters.h"

#include <absl/cleanup/cleanup.h>

#include <set>

#include "sql/analyzer/constant_folding.h"
#include "sql/analyzer/expression_analyzer.h"
#include "sql/analyzer/expression_rewriter.h"
#include "sql/analyzer/implication.h"
#include "sql/analyzer/write_rules.h"
#include "sql/functions/version1_functions.h"

namespace tallydb::sql {
namespace {

struct ConflictTarget {
  std::set<int> column_indexes;
  ExpressionList expressions;
};

// Gives the base type to each constant and call of a domain with a modifier, or of an array of one.
Expression* RemoveDomains(StatementBuilder& builder, Expression* expression) {
  return RewriteExpression(builder, expression, [&](Expression* node) -> Expression* {
    if ((node->kind != ExpressionKind::kCall && !node->IsConstant()) ||
        node->type.modifier == kNoTypeModifier || !IsDomainType(GetElementType(node->type)))
      return nullptr;
    ExpressionNode copy = *node;
    copy.type = {node->type.id};
    for (Expression*& argument : copy.arguments) argument = RemoveDomains(builder, argument);
    return builder.Add(std::move(copy));
  });
}

// Returns the form in which a conflict target and an index are compared. Release 0.3.0 stored a
// literal with the rounding of its domain, but with the base type. `expression` can be null.
Result<Expression*> NormalizeForMatching(StatementBuilder& builder, Expression* expression) {
  ASSIGN_OR_RETURN(expression, FoldConstants(builder, expression));
  return expression != nullptr ? RemoveDomains(builder, expression) : nullptr;
}

Result<ConflictTarget> AnalyzeConflictTarget(Scope& scope, const Source& source,
                                             ParseNodeList elements) {
  ConflictTarget target;
  for (const ParseNode* item : elements) {
    const PgQuery__IndexElem& element = *item->index_elem;
    if (element.n_collation > 0 || element.n_opclass > 0) {
      return MakeUnsupportedError("a collation or operator class in ON CONFLICT");
    }
    if (element.ordering != PG_QUERY__SORT_BY_DIR__SORTBY_DEFAULT ||
        element.nulls_ordering != PG_QUERY__SORT_BY_NULLS__SORTBY_NULLS_DEFAULT) {
      return MakeError(StatusCode::kInvalidColumnReference,
                       "a sort order is not allowed in ON CONFLICT clause");
    }
    if (element.expr == nullptr) {
      ASSIGN_OR_RETURN(const int index, source.table->ResolveColumn(element.name));
      target.column_indexes.insert(index);
      continue;
    }
    ASSIGN_OR_RETURN(Expression * value,
                     AnalyzeExpression(scope, *element.expr,
                                       {.name = "index expression", .allows_subqueries = false}));
    ASSIGN_OR_RETURN(value, NormalizeForMatching(scope.builder, value));
    if (value->kind == ExpressionKind::kSlot) {
      target.column_indexes.insert(value->index - source.columns.begin);
    } else {
      target.expressions.push_back(value);
    }
  }
  return target;
}

bool ContainsAll(const ExpressionList& container, const ExpressionList& values) {
  return std::ranges::all_of(values, [&](const Expression* value) {
    return std::ranges::any_of(
        container, [&](const Expression* other) { return AreExpressionsEqual(*value, *other); });
  });
}

Result<bool> MatchesTarget(StatementBuilder& builder, const Source& source, const Index& index,
                           const ConflictTarget& target) {
  ASSIGN_OR_RETURN(const IndexExpressions expressions,
                   AnalyzeAndFoldIndexExpressions(builder, source, index));
  ConflictTarget keys;
  for (size_t i = 0; i < index.columns.size(); ++i) {
    if (index.columns[i].IsExpression()) {
      ASSIGN_OR_RETURN(keys.expressions.emplace_back(),
                       NormalizeForMatching(builder, expressions.keys[i]));
    } else {
      keys.column_indexes.insert(index.columns[i].column_index);
    }
  }
  return keys.column_indexes == target.column_indexes &&
         ContainsAll(keys.expressions, target.expressions) &&
         ContainsAll(target.expressions, keys.expressions);
}

Status MakeNoArbiterError() {
  return {StatusCode::kInvalidColumnReference,
          "there is no unique or exclusion constraint matching the ON CONFLICT specification"};
}

Status CheckArbiterCondition(EvaluationContext& /*context*/, Arguments arguments, Value& result) {
  result = arguments[0];
  return result.GetBool() ? Status() : MakeNoArbiterError();
}

// Returns `condition` with the operand of each outermost kLet in place of its references, which
// ImpliesPredicate cannot read.
Expression* ExpandBoundOperands(StatementBuilder& builder, Expression* condition) {
  constexpr size_t kMaximumExpandedNodeCount = 1000;
  if (condition->node_count > kMaximumExpandedNodeCount) return condition;
  return RewriteExpression(builder, condition, [&](Expression* binding) -> Expression* {
    if (binding->kind != ExpressionKind::kLet) return nullptr;
    bool has_nested_binding = false;
    Expression* body = RewriteExpression(builder, binding->arguments[1], [&](Expression* node) {
      has_nested_binding |= node->kind == ExpressionKind::kLet;
      return node->kind == ExpressionKind::kOperand ? binding->arguments[0] : nullptr;
    });
    return has_nested_binding ? binding : body;
  });
}

// `condition` can be null.
bool ImpliesIndexPredicate(StatementBuilder& builder, Expression* condition,
                           Expression* predicate) {
  ExpressionList conjuncts;
  AppendConjuncts(condition, conjuncts);
  if (ImpliesPredicate(conjuncts, *predicate)) return true;
  conjuncts.clear();
  if (condition != nullptr) AppendConjuncts(ExpandBoundOperands(builder, condition), conjuncts);
  return ImpliesPredicate(conjuncts, *ExpandBoundOperands(builder, predicate));
}

// Returns `expression` with each function replaced by its counterpart in release 0.1.0, if any.
Expression* ConvertToVersion1Functions(StatementBuilder& builder, Expression* expression) {
  return RewriteExpression(builder, expression, [&](Expression* node) -> Expression* {
    const ScalarFunction function = FindVersion1Function(node->function);
    if (function == nullptr) return nullptr;
    ExpressionNode call = *node;
    call.function = function;
    call.name = builder.GetStatement().constants.CopyBytes(GetVersion1FunctionName(node->name));
    for (Expression*& argument : call.arguments)
      argument = ConvertToVersion1Functions(builder, argument);
    return builder.Add(std::move(call));
  });
}

// A restored dump has `~#` in a predicate that an application of release 0.1.0 names with `~`.
// `condition` only selects the index, so the results of the two operators need not be equal.
bool ImpliesVersion1Predicate(StatementBuilder& builder, Expression* condition,
                              Expression* predicate) {
  if (condition == nullptr) return false;
  // Folding fails for a constant match whose pattern release 0.1.0 rejects.
  const Result<Expression*> converted =
      FoldConstants(builder, ConvertToVersion1Functions(builder, condition));
  return converted.IsOk() &&
         ImpliesIndexPredicate(builder, *converted, ConvertToVersion1Functions(builder, predicate));
}

// Returns the `candidates` that are complete or whose predicate follows from `written_condition`.
// If that depends on parameters, the statement checks their values before it inserts a row.
Result<std::vector<const Index*>> SelectImpliedIndexes(Scope& scope, const Source& target,
                                                       std::span<const Index* const> candidates,
                                                       Expression* written_condition) {
  StatementBuilder& builder = scope.builder;
  ASSIGN_OR_RETURN(Expression* const condition, NormalizeForMatching(builder, written_condition));
  ExpressionList conjuncts;
  AppendConjuncts(condition, conjuncts);
  std::vector<const Index*> arbiters;
  std::vector<const Index*> conditional_arbiters;
  Expression* parameter_condition = nullptr;
  for (const Index* index : candidates) {
    ASSIGN_OR_RETURN(const IndexExpressions expressions,
                     AnalyzeAndFoldIndexExpressions(builder, target, *index));
    ASSIGN_OR_RETURN(Expression* const predicate,
                     NormalizeForMatching(builder, expressions.predicate));
    builder.GetStatement().description.prefers_constants |=
        predicate != nullptr && condition != nullptr;
    if (predicate == nullptr || ImpliesIndexPredicate(builder, condition, predicate) ||
        ImpliesVersion1Predicate(builder, written_condition, predicate)) {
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

Result<std::vector<const Index*>> SelectMatchingIndexes(Scope& scope, const Source& target,
                                                        std::span<const Index* const> candidates,
                                                        const PgQuery__InferClause& node) {
  ASSIGN_OR_RETURN(const ConflictTarget keys,
                   AnalyzeConflictTarget(scope, target, PARSE_LIST(node, index_elems)));
  ASSIGN_OR_RETURN(Expression* const condition,
                   AnalyzeCondition(scope, node.where_clause,
                                    {.name = "index predicate", .allows_subqueries = false}));
  std::vector<const Index*> matches;
  for (const Index* index : candidates) {
    ASSIGN_OR_RETURN(const bool is_match, MatchesTarget(scope.builder, target, *index, keys));
    if (is_match) matches.push_back(index);
  }
  return SelectImpliedIndexes(scope, target, matches, condition);
}

}  // namespace

Result<std::vector<const Index*>> InferArbiters(Scope& scope, const Source& target,
                                                const PgQuery__InferClause* node) {
  const Table& table = *target.table;
  std::vector<const Index*> candidates = table.ListIndexes();
  std::erase_if(candidates, [](const Index* index) { return !index->IsDeclaredUnique(); });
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
  // The target only selects the index, and is not evaluated.
  const bool omitted_checks = scope.builder.GetCoercer().ExchangeOmitsDomainChecks(true);
  const absl::Cleanup restore_checks = [&] {
    scope.builder.GetCoercer().ExchangeOmitsDomainChecks(omitted_checks);
  };
  const auto has_no_match = [](const auto& arbiters) {
    return !arbiters.IsOk() && arbiters.GetStatus().GetCode() == MakeNoArbiterError().GetCode();
  };
  auto arbiters = SelectMatchingIndexes(scope, target, candidates, *node);
  if (!has_no_match(arbiters)) return arbiters;
  // The index can have the collations, and also the conversions, of an earlier release.
  const ScopedValue field_collations(scope.builder.GetUsesFieldCollations(), false);
  arbiters = SelectMatchingIndexes(scope, target, candidates, *node);
  if (!has_no_match(arbiters)) return arbiters;
  const ConversionRules rules =
      scope.builder.GetCoercer().ExchangeConversionRules(ConversionRules::kVersion2);
  const absl::Cleanup restore_rules = [&] {
    scope.builder.GetCoercer().ExchangeConversionRules(rules);
  };
  return SelectMatchingIndexes(scope, target, candidates, *node);
}

}  // namespace tallydb::sql
