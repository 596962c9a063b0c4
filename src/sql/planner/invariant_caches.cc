#include "sql/planner/invariant_caches.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "sql/analyzer/expression_rewriter.h"
#include "sql/analyzer/properties.h"

namespace tallydb::sql {
namespace {

enum class CacheLifetime : uint8_t { kExecution, kUntilSettingChange };

// Returns the nodes of the subqueries that run again for each outer row.
absl::flat_hash_set<const PlanNode*> ListCorrelatedNodes(const StatementPlan& plan) {
  std::vector<const PlanNode*> pending;
  for (size_t index = 0; index < plan.query_plans.size(); ++index) {
    if (plan.query_plans[index] != nullptr && !plan.statement.queries[index].outer_slots.empty())
      pending.push_back(plan.query_plans[index]);
  }
  absl::flat_hash_set<const PlanNode*> nodes;
  while (!pending.empty()) {
    const PlanNode* node = pending.back();
    pending.pop_back();
    if (nodes.insert(node).second)
      pending.insert(pending.end(), node->inputs.begin(), node->inputs.end());
  }
  return nodes;
}

// Returns true if `input` is a scan that has derived its key ranges from an operand of `condition`.
bool RepeatsIndexCondition(const Expression& condition, const PlanNode& input) {
  if (!input.Is<TableScanPlan>()) return false;
  const AccessPath& access = input.As<TableScanPlan>().access;
  return std::ranges::any_of(condition.arguments, [&](const Expression* operand) {
    return operand == access.lower_bound.value || operand == access.upper_bound.value ||
           std::ranges::count(access.token_conditions, operand, &TokenCondition::operand) > 0;
  });
}

// Returns true if PostgreSQL evaluates the invariants of `root` before `node` returns a row.
bool IsEvaluatedAtStart(const AnalyzedStatement& statement, const PlanNode& node,
                        const Expression& root) {
  if (node.Is<ProjectPlan>()) return node.As<ProjectPlan>().follows_sort;
  // The condition of a policy is never a one-time filter.
  if (!node.Is<FilterPlan>() || root.guarded_slot >= 0) return false;
  return CanCacheForExecution(statement, &root) || RepeatsIndexCondition(root, *node.inputs[0]);
}

Expression* AddCaches(StatementBuilder& builder, StatementPlan& plan, Expression* root,
                      CacheLifetime lifetime, bool can_cache_root) {
  return RewriteExpression(builder, root, [&](Expression* node) -> Expression* {
    if ((node == root && !can_cache_root) || !CanCacheForExecution(plan.statement, node))
      return nullptr;
    const bool is_leaf = node->IsConstant() || node->kind == ExpressionKind::kParameter;
    if (is_leaf && !IsArrayType(node->type.id)) return node;
    if (lifetime == CacheLifetime::kUntilSettingChange && !IsImmutable(node))
      plan.setting_cache_indexes.push_back(plan.cache_count);
    return builder.Add({.kind = ExpressionKind::kCached,
                        .type = node->type,
                        .index = plan.cache_count++,
                        .arguments = {node}});
  });
}

}  // namespace

void CacheInvariants(StatementBuilder& builder, StatementPlan& plan) {
  const absl::flat_hash_set<const PlanNode*> correlated_nodes = ListCorrelatedNodes(plan);
  for (PlanNode& node : plan.nodes) {
    // These evaluate each expression once, or belong to a write that is usually of one row.
    if (node.Is<ValuesPlan>() || node.Is<TableScanPlan>() || node.Is<LockRowsPlan>() ||
        node.Is<ModifyPlan>()) {
      continue;
    }
    // The keys of sorts, windows and hash tables must match those of the stored rows.
    const bool follows_settings = node.Is<ProjectPlan>() || node.Is<FilterPlan>() ||
                                  node.Is<FunctionScanPlan>() || node.Is<AggregatePlan>() ||
                                  (node.Is<SortPlan>() && correlated_nodes.contains(&node));
    for (Expression** root : ListNodeExpressions(node)) {
      const bool is_evaluated_at_start = !IsImmutable(*root) && !correlated_nodes.contains(&node) &&
                                         IsEvaluatedAtStart(plan.statement, node, **root);
      const CacheLifetime lifetime = follows_settings && !is_evaluated_at_start
                                         ? CacheLifetime::kUntilSettingChange
                                         : CacheLifetime::kExecution;
      // A stable routine can call a volatile one, so an output must call it for each row.
      const bool can_cache_root =
          is_evaluated_at_start && (node.Is<FilterPlan>() || CanEvaluateBeforeExecution(*root));
      *root = AddCaches(builder, plan, *root, lifetime, can_cache_root);
    }
  }
}

}  // namespace tallydb::sql
