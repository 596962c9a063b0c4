#include "sql/planner/invariant_caches.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "sql/analyzer/expression_rewriter.h"
#include "sql/analyzer/properties.h"
#include "sql/planner/row_order.h"

namespace tallydb::sql {
namespace {

enum class CacheLifetime : uint8_t { kExecution, kUntilSettingChange };

// Returns the nodes of the subqueries that run again for each outer row.
absl::flat_hash_set<const PlanNode*> ListCorrelatedNodes(const StatementPlan& plan) {
  std::vector<const PlanNode*> pending = plan.correlated_roots;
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

// How the rows of a subplan depend on the settings and the current role.
struct SettingDependence {
  Volatility volatility = Volatility::kImmutable;
  ExpressionList values;  // See HashLookupPlan::setting_values.
  bool has_only_values = true;

  void AddUnknownReader() {
    volatility = std::max(volatility, Volatility::kStable);
    has_only_values = false;
  }

  void AddExpression(Expression* expression) {
    if (IsImmutable(expression)) return;
    volatility = std::max(volatility, expression->volatility);
    if (CanEvaluateBeforeExecution(expression)) return values.push_back(expression);
    // The volatility is that of the subtree, so any call or cast can be stable itself.
    if (expression->kind == ExpressionKind::kCall || expression->kind == ExpressionKind::kCast ||
        expression->function != nullptr || expression->subquery != nullptr ||
        std::ranges::all_of(expression->arguments, IsImmutable))
      return AddUnknownReader();
    for (Expression* argument : expression->arguments) AddExpression(argument);
  }

  void AddSubplan(const PlanNode& node) {
    if (HasOwnSideEffects(node)) volatility = Volatility::kVolatile;
    for (const PlanNode* input : node.inputs) AddSubplan(*input);
    VisitNodeExpressions(node, [&](Expression& expression) { AddExpression(&expression); });
    VisitPayload(
        node, [&](const FunctionScanPlan&) { AddUnknownReader(); },
        [&](const StoredRowScanPlan& scan) {
          const Source& source = *scan.source;
          if (source.kind == SourceKind::kVirtualTable ||
              (source.kind == SourceKind::kCommonTable &&
               !source.common_table->query->outer_slots.empty()))
            AddUnknownReader();
        },
        [&](const AggregatePlan& aggregate) {
          // Such an aggregate can format its values, or run a routine.
          if (std::ranges::any_of(aggregate.aggregates, [](const AggregateCall& call) {
                return call.steps || call.name.starts_with("json");
              }))
            AddUnknownReader();
        },
        [&](const WindowPlan&) { has_only_values = false; }, [](const auto&) {});
  }
};

void MarkLookups(PlanNode& node, const absl::flat_hash_set<const PlanNode*>& correlated_nodes,
                 bool is_rebuilt, bool can_record_reads) {
  if (auto* lookup = std::get_if<HashLookupPlan>(&node.payload)) {
    is_rebuilt |= lookup->follows_settings || lookup->caches_runs || !lookup->outer_slots.empty() ||
                  correlated_nodes.contains(&node);
    if (is_rebuilt) {
      SettingDependence dependence;
      dependence.AddSubplan(*node.inputs[0]);
      for (Expression* condition : lookup->conditions) dependence.AddExpression(condition);
      for (const SortKey& key : lookup->keys) dependence.AddExpression(key.value);
      for (const SortKey& key : lookup->order) dependence.AddExpression(key.value);
      lookup->follows_settings |= dependence.volatility == Volatility::kStable;
      if (dependence.has_only_values && dependence.volatility != Volatility::kVolatile) {
        lookup->setting_values = std::move(dependence.values);
      } else if (lookup->follows_settings && dependence.volatility != Volatility::kVolatile) {
        // The filter above evaluates the keys too, and would share the caches of their subqueries.
        lookup->records_setting_reads =
            can_record_reads && std::ranges::none_of(lookup->keys, [](const SortKey& key) {
              return ContainsSubquery(*key.value);
            });
      }
    }
  }
  for (PlanNode* input : node.inputs)
    MarkLookups(*input, correlated_nodes, is_rebuilt, can_record_reads);
}

// Returns null unless `table` can keep its rows across a change of a setting between outer rows.
Query* FindInvokedQuery(const AnalyzedStatement& statement, const CommonTable& table) {
  const bool is_stored = table.must_materialize || table.reference_count > 1;
  return statement.calls_volatile_function && is_stored && CanReuseForEqualOuterValues(*table.query)
             ? table.query->invoked_query
             : nullptr;
}

}  // namespace

void CountCommonTableInvocations(AnalyzedStatement& statement) {
  for (const CommonTable& table : statement.common_tables) {
    if (Query* invoked = FindInvokedQuery(statement, table)) invoked->counts_invocations = true;
  }
}

void MarkSettingDependentCommonTables(StatementPlan& plan) {
  for (const CommonTable& table : plan.statement.common_tables) {
    const Query* invoked = FindInvokedQuery(plan.statement, table);
    const PlanNode* root = plan.query_plans[table.query->index];
    if (invoked == nullptr || root == nullptr) continue;
    SettingDependence dependence;
    dependence.AddSubplan(*root);
    if (dependence.volatility == Volatility::kStable)
      table.query->outer_slots.push_back(invoked->invocation_slot);
  }
}

void MarkSettingDependentLookups(StatementPlan& plan) {
  if (!plan.statement.calls_volatile_function) return;
  const absl::flat_hash_set<const PlanNode*> correlated_nodes = ListCorrelatedNodes(plan);
  // Another reader can compute the rows of a correlated WITH query.
  const bool can_record_reads = std::ranges::all_of(
      plan.statement.common_tables,
      [](const CommonTable& table) { return table.query->outer_slots.empty(); });
  for (PlanNode* root : plan.query_plans) {
    if (root != nullptr)
      MarkLookups(*root, correlated_nodes, /*is_rebuilt=*/false, can_record_reads);
  }
}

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
