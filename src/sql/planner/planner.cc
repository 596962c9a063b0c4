#include "sql/planner/planner.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <atomic>

#include "sql/analyzer/constant_folding.h"
#include "sql/analyzer/properties.h"
#include "sql/planner/invariant_caches.h"
#include "sql/planner/lookup_drivers.h"
#include "sql/planner/plan_builder.h"
#include "sql/planner/row_order.h"
#include "sql/planner/slot_liveness.h"

namespace tallydb::sql {
namespace {

// Omits the routines of referential actions, which run as another role.
std::vector<const Routine*> ListCalledRoutines(const StatementPlan& plan) {
  if (plan.statement.routine_calls.empty()) return {};
  std::vector<const Routine*> routines;
  absl::flat_hash_set<const void*> visited;
  const auto add_call = [&](const RoutineCall* call) {
    if (call != nullptr && visited.insert(call->routine).second) routines.push_back(call->routine);
  };
  ExpressionList pending;
  for (const PlanNode& node : plan.nodes) {
    if (node.Is<ModifyPlan>() && node.As<ModifyPlan>().query->modification->target->reads_latest)
      continue;
    VisitNodeExpressions(node, [&](Expression& expression) { pending.push_back(&expression); });
    if (!node.Is<FunctionScanPlan>()) continue;
    for (const SetCall& call : node.As<FunctionScanPlan>().calls) add_call(call.routine);
  }
  for (const RoutineCall& call : plan.statement.routine_calls) {
    if (call.routine->IsAggregate()) add_call(&call);
  }
  std::ranges::for_each(plan.statement.inlined_calls, add_call);
  while (!pending.empty()) {
    const Expression* expression = pending.back();
    pending.pop_back();
    if (!visited.insert(expression).second) continue;
    add_call(expression->routine);
    pending.insert(pending.end(), expression->arguments.begin(), expression->arguments.end());
  }
  return routines;
}

bool HasCompositeType(const Expression& value) {
  return GetElementType(value.type.id) == TypeId::kRecord && IsUserDefinedType(value.type);
}

// `SELECT * FROM transfer(...)` makes one call, although its function can return several rows.
bool CallsRoutinePerRow(const StatementPlan& plan) {
  if (plan.called_routines.empty()) return false;
  return plan.has_range_scan || std::ranges::any_of(plan.nodes, [&](const PlanNode& node) {
           return VisitPayload(
               node, [](const JoinPlan&) { return true; },
               [](const RecursiveUnionPlan&) { return true; },
               [](const TableScanPlan& scan) { return scan.access.HasArray(); },
               [](const ValuesPlan& values) { return values.source != nullptr; },
               [&](const FunctionScanPlan& scan) {
                 const auto is_routine = [](const SetCall& call) {
                   return call.routine != nullptr;
                 };
                 return std::ssize(plan.called_routines) >
                        std::ranges::count_if(scan.calls, is_routine);
               },
               [](const auto&) { return false; });
         });
}

class StatementPlanner {
 public:
  StatementPlanner(StatementBuilder& builder, StatementPlan& plan, Estimator* estimator,
                   bool is_repeated)
      : builder_(builder),
        plan_(plan),
        planner_(builder, plan, estimator),
        is_repeated_(is_repeated) {}

  Status Plan() {
    AnalyzedStatement& statement = plan_.statement;
    plan_.query_plans.resize(statement.queries.size());
    CountCommonTableInvocations(statement);
    RETURN_IF_ERROR(PlanSeparately(statement.root));
    if (statement.root != nullptr && statement.root->modification) {
      RETURN_IF_ERROR(PlanSeparately(statement.root->modification->match_query));
      for (const MergeAction& action : statement.root->modification->merge_actions)
        RETURN_IF_ERROR(PlanSeparately(action.write));
    }
    for (const CommonTable& table : statement.common_tables) {
      if (table.query->modification) RETURN_IF_ERROR(PlanSeparately(table.query));
    }
    for (const ReferentialTrigger& trigger : statement.triggers) {
      for (Query* query : {trigger.parent_lookup, trigger.action, trigger.child_lookup}) {
        RETURN_IF_ERROR(PlanSeparately(query));
      }
    }
    for (WriteRules& rules : statement.write_rules) {
      for (Expression*& check : rules.checks) {
        ASSIGN_OR_RETURN(check, FoldConstants(builder_, check));
      }
    }
    // Planning a subquery appends nodes, which this loop then reaches.
    for (size_t index = 0; index < plan_.nodes.size(); ++index) {  // NOLINT(modernize-loop-convert)
      RETURN_IF_ERROR(PlanDependencies(plan_.nodes[index]));
    }
    CacheInvariants(builder_, plan_);
    MarkSettingDependentCommonTables(plan_);
    for (const PlanNode& node : plan_.nodes) {
      if (!node.Is<TableScanPlan>() || node.As<TableScanPlan>().source->reads_latest) continue;
      statement.needs_snapshot |= !node.IsUnreadScan();
      if (node.As<TableScanPlan>().source->table->IsPartitioned())
        plan_.partitioned_scans.push_back(&node.As<TableScanPlan>());
      plan_.has_range_scan |= !node.As<TableScanPlan>().access.is_point;
    }
    AssignStoredSlots(plan_);
    MarkSettingDependentLookups(plan_);
    StabilizeRowOrders(builder_, plan_, is_repeated_);
    AssignDrivingTables(plan_);
    plan_.called_routines = ListCalledRoutines(plan_);
    plan_.depends_on_scan_order = plan_.has_range_scan && DependsOnScanOrder(plan_);
    plan_.calls_routine_per_row = CallsRoutinePerRow(plan_);
    plan_.has_stable_expression = std::ranges::any_of(statement.expressions, IsStableOperation);
    plan_.uses_composite_type = std::ranges::any_of(statement.expressions, HasCompositeType);
    return {};
  }

 private:
  Status PlanSeparately(Query* query) {
    if (query == nullptr || plan_.query_plans[query->index] != nullptr) return {};
    ASSIGN_OR_RETURN(plan_.query_plans[query->index], planner_.PlanQuery(*query));
    return {};
  }

  Status PlanDependencies(const PlanNode& node) {
    if (node.Is<StoredRowScanPlan>()) {
      const Source& source = *node.As<StoredRowScanPlan>().source;
      if (source.kind == SourceKind::kCommonTable)
        return PlanSeparately(source.common_table->query);
    }
    Status status;
    VisitNodeExpressions(node, [&](Expression& expression) {
      if (status.IsOk()) status = PlanSubqueries(expression);
    });
    return status;
  }

  Status PlanSubqueries(const Expression& expression) {
    for (const Expression* argument : expression.arguments) {
      RETURN_IF_ERROR(PlanSubqueries(*argument));
    }
    Query* query = expression.subquery;
    if (query == nullptr) return {};
    if (PlanNode* root = plan_.query_plans[query->index]) {
      // A rewrite can give the occurrences of a subquery different operands.
      const auto hashed = hashed_tests_.find(query);
      if (hashed != hashed_tests_.end() && !AreExpressionsEqual(*hashed->second, expression))
        root->payload = HashLookupPlan{};
      return {};
    }
    RETURN_IF_ERROR(PlanSeparately(query));
    if (expression.kind == ExpressionKind::kAnySubquery && query->outer_slots.empty()) {
      ExpressionList tests;
      AppendConjuncts(expression.arguments[0], tests);
      PlanNode*& node = plan_.query_plans[query->index];
      // With one key that is the whole test, the lookup removes the duplicates itself.
      const bool is_keyed =
          tests.size() == 1 && !MatchHashKeys(tests, query->output_slots).keys.empty();
      node = planner_.MakeHashLookup(
          is_keyed ? node : planner_.MakeDistinct(node, query->output_slots), tests,
          query->output_slots);
      node->As<HashLookupPlan>().needs_one_row_per_key = is_keyed;
      node->As<HashLookupPlan>().matches_nulls = true;
      hashed_tests_[query] = &expression;
    }
    return {};
  }

  StatementBuilder& builder_;
  StatementPlan& plan_;
  PlanBuilder planner_;
  const bool is_repeated_;
  // The kAnySubquery whose operands the hash lookup of a query evaluates.
  absl::flat_hash_map<const Query*, const Expression*> hashed_tests_;
};

}  // namespace

Status PlanStatement(StatementBuilder& builder, StatementPlan& plan, const CostInputs* inputs) {
  static std::atomic<uint64_t> last_plan_id = 0;
  plan.id = ++last_plan_id;
  const bool is_repeated = inputs != nullptr && inputs->is_repeated;
  if (inputs == nullptr || (is_repeated && inputs->keeps_rules))
    return StatementPlanner(builder, plan, nullptr, is_repeated).Plan();
  Estimator estimator(plan.statement, *inputs);
  RETURN_IF_ERROR(StatementPlanner(builder, plan, &estimator, is_repeated).Plan());
  plan.has_estimates = true;
  plan.is_learned = inputs->is_generic;
  if (estimator.IsReliable()) return {};
  return MakeError(StatusCode::kStatementTooComplex, "the estimates for the plan are incomplete");
}

}  // namespace tallydb::sql
