// Plans the FROM items that are not joins.

#include <algorithm>

#include "base/fiber.h"
#include "sql/analyzer/constant_folding.h"
#include "sql/analyzer/expression_rewriter.h"
#include "sql/analyzer/properties.h"
#include "sql/analyzer/write_rules.h"
#include "sql/names/index_binding.h"
#include "sql/names/virtual_table.h"
#include "sql/planner/plan_builder.h"
#include "sql/planner/row_lock_planner.h"
#include "sql/planner/virtual_table_planner.h"

namespace tallydb::sql {
namespace {

constexpr double kAssumedSubqueryRowCount = 200;

// Returns true if `expression` has a subquery other than an uncorrelated one that yields a value.
bool HasImmovableSubquery(const Expression& expression) {
  if (!ContainsSubquery(expression)) return false;
  if (expression.subquery != nullptr) {
    return !expression.subquery->outer_slots.empty() ||
           (expression.kind != ExpressionKind::kScalarSubquery &&
            expression.kind != ExpressionKind::kArraySubquery);
  }
  return std::ranges::any_of(expression.arguments, [](const Expression* argument) {
    return HasImmovableSubquery(*argument);
  });
}

// Returns `expression` with each slot substituted by `replace`, or null if `replace` returns null
// or a subquery would have to be changed.
Expression* ReplaceSlots(StatementBuilder& builder, Expression* expression,
                         absl::FunctionRef<Expression*(Expression*)> replace) {
  constexpr size_t kMaximumNodeCount = 10'000;
  if (expression == nullptr || HasImmovableSubquery(*expression)) return nullptr;
  // Substitution adds up the depths of trees that were each checked alone.
  constexpr int kMaximumDepth = 400;
  bool is_complete = true;
  Expression* result = RewriteExpression(builder, expression, [&](Expression* node) -> Expression* {
    if (node->kind != ExpressionKind::kSlot) return nullptr;
    Expression* replacement = replace(node);
    if (replacement != nullptr && replacement->depth > 1 &&
        expression->depth + replacement->depth > kMaximumDepth)
      replacement = nullptr;
    is_complete &= replacement != nullptr;
    return replacement;
  });
  return is_complete && result->node_count <= kMaximumNodeCount ? result : nullptr;
}

Expression* ReplaceSlotRange(StatementBuilder& builder, Expression* expression, SlotRange range,
                             const ExpressionList& values) {
  return ReplaceSlots(builder, expression, [&](Expression* slot) {
    return range.Contains(slot->index) ? values[slot->index - range.begin] : slot;
  });
}

// Rewrites `condition`, on the columns of `source`, as a condition on the input of its subquery
// `index`. Returns null if that is not possible.
[[gnu::noinline]] Expression* PushCondition(StatementBuilder& builder, const Source& source,
                                            size_t index, Expression* condition) {
  const Query& query = *source.subqueries[index];
  if (!CanPushCondition(query, condition, source.columns)) return nullptr;
  condition = ReplaceSlotRange(builder, condition, source.columns, source.rows[index]);
  condition = ReplaceSlotRange(builder, condition, query.output_slots, query.outputs);
  condition = ReplaceSlots(builder, condition, [&](Expression* slot) -> Expression* {
    const auto key = std::ranges::find(query.group_keys, slot->index, &GroupKey::slot);
    if (key != query.group_keys.end()) return key->value;
    const bool is_aggregate =
        std::ranges::find(query.aggregates, slot->index, &AggregateCall::result_slot) !=
        query.aggregates.end();
    return is_aggregate ? nullptr : slot;
  });
  return condition != nullptr && CanRepeat(condition) ? condition : nullptr;
}

// Returns `order` for the input of the only subquery of `source`, with its keys in `keys`. The
// result has no keys unless the rows of `source` are in the order of that input.
[[gnu::noinline]] RequestedOrder PushOrder(StatementBuilder& builder, const Source& source,
                                           RequestedOrder order, std::vector<SortKey>& keys) {
  const Query& query = *source.subqueries[0];
  if (order.keys.empty() || source.subqueries.size() != 1 || source.is_distinct ||
      MustRunOnce(source) || query.from == nullptr || !query.CommutesWithFilter() ||
      query.is_grouped || query.is_distinct || !query.sort_keys.empty() || query.has_side_effects)
    return {};
  for (const SortKey& key : order.keys) {
    Expression* value = ReplaceSlotRange(builder, key.value, source.columns, source.rows[0]);
    value = ReplaceSlotRange(builder, value, query.output_slots, query.outputs);
    if (value == nullptr) return {};
    keys.push_back({value, key.order});
  }
  order.keys = keys;
  return order;
}

// True if `rows` can come from a grouping that returns a group before the end of its input.
bool StreamsGroups(PlanNode* rows) {
  for (; !rows->inputs.empty(); rows = rows->inputs[0]) {
    if (rows->Is<AggregatePlan>() && rows->As<AggregatePlan>().is_input_sorted) return true;
  }
  return false;
}

// True if `query`, whose plan is `rows`, can evaluate a subquery after its first row.
bool HasSubqueryAfterFirstRow(Query& query, PlanNode* rows) {
  ExpressionReferences references = ListUpperExpressions(query);
  for (AggregateCall& call : query.aggregates) AppendReferences(call, references);
  if (query.is_grouped && StreamsGroups(rows)) references.push_back(&query.where);
  return std::ranges::any_of(references, [](Expression** reference) {
    return *reference != nullptr && ContainsSubquery(**reference);
  });
}

// Returns true if `query`, a subquery of `source`, computes a whole window partition or group for
// each outer row: one of `conditions` that is not among `remaining` reads that row.
[[gnu::noinline]] bool ShouldCacheRuns(const Source& source, Query& query, PlanNode* rows,
                                       const ExpressionList& conditions,
                                       const ExpressionList& remaining) {
  if (query.window_calls.empty() && !query.is_grouped) return false;
  // The cache discards the error of a later row, after which a subquery could not resume.
  return !HasSubqueryAfterFirstRow(query, rows) && !HasSideEffects(source) && !source.branch_slot &&
         std::ranges::any_of(conditions, [&](Expression* condition) {
           return !ReadsOnlySlotsIn(*condition, source.extent) &&
                  std::ranges::count(remaining, condition) == 0;
         });
}

// `indexes` is parallel to those of the partitioned `table`.
void MarkNewerPartitionIndexes(const Catalog& catalog, const Table& table,
                               std::span<IndexExpressions> indexes) {
  for (const Table* partition : catalog.GetPartitions(table.id).ListAll()) {
    for (const Index& index : partition->indexes) {
      if (!index.is_newer_than_snapshot) continue;
      const auto parent = std::ranges::find(table.indexes, index.inherited_id, &Index::id);
      if (parent != table.indexes.end())
        indexes[parent - table.indexes.begin()].has_newer_partition_index = true;
    }
  }
}

// The key ranges of `scan` keep the value that a setting had at its start. A cursor must not return
// a row that a policy rejects after a change of that setting.
void RepeatStablePolicies(StatementBuilder& builder, const ExpressionList& conditions,
                          ScanChoice& scan) {
  const ScalarFunction has_initial_settings = [](EvaluationContext& context, Arguments,
                                                 Value& result) {
    result = Value::MakeBool(!context.has_changed_settings);
    return MakeOkStatus();
  };
  if (scan.path.is_point && !scan.path.HasArray()) return;
  for (Expression* condition : conditions) {
    if (condition->guarded_slot < 0 || IsImmutable(condition) || !CanRepeatCheaply(condition) ||
        std::ranges::count(scan.residual_conditions, condition) > 0)
      continue;
    Expression* is_enforced = builder.Add({.kind = ExpressionKind::kCall,
                                           .volatility = Volatility::kStable,
                                           .type = kBoolType,
                                           .function = has_initial_settings,
                                           .name = "has_initial_settings"});
    scan.residual_conditions.push_back(builder.Add({.kind = ExpressionKind::kOr,
                                                    .type = kBoolType,
                                                    .arguments = {is_enforced, condition},
                                                    .security_level = condition->security_level,
                                                    .guarded_slot = condition->guarded_slot}));
  }
}

}  // namespace

Status PlanBuilder::PrepareSource(Source& source) {
  RETURN_IF_ERROR(CheckStackAndInterrupts());
  if (!index_expressions_.try_emplace(&source).second) return {};
  if (source.IsJoin()) {
    RETURN_IF_ERROR(PrepareSource(*source.left));
    return PrepareSource(*source.right);
  }
  if (const CommonTable* table = source.common_table; source.kind == SourceKind::kCommonTable &&
                                                      table->reference_count == 1 &&
                                                      !table->must_materialize) {
    source.kind = SourceKind::kSubqueries;
    source.subqueries = {table->query};
    source.common_table = nullptr;
    ExpressionList& row = source.rows.emplace_back();
    for (const SlotIndex slot : ListSlots(table->query->output_slots)) {
      row.push_back(builder_.MakeSlot(slot));
    }
  }
  for (const Query* query : source.subqueries) {
    if (query->from != nullptr) RETURN_IF_ERROR(PrepareSource(*query->from));
  }
  if (source.kind != SourceKind::kTable) return {};
  std::vector<IndexExpressions> indexes;
  for (const Index& index : source.table->indexes) {
    ASSIGN_OR_RETURN(indexes.emplace_back(),
                     AnalyzeAndFoldIndexExpressions(builder_, source, index));
    indexes.back().matches_binding = MatchesBinding(builder_.GetCatalog(), *source.table, index);
  }
  if (source.table->IsPartitioned() && !source.reads_latest)
    MarkNewerPartitionIndexes(builder_.GetCatalog(), *source.table, indexes);
  index_expressions_[&source] = std::move(indexes);
  return {};
}

PlannedSource PlanBuilder::PlanTable(const Source& source, const ExpressionList& conditions,
                                     RequestedOrder order) {
  std::vector<ScanChoice> scans = ChooseScans(source, conditions, order);
  const bool has_index_expression =
      std::ranges::any_of(index_expressions_.at(&source), [](const IndexExpressions& index) {
        return index.predicate != nullptr || !index.keys.empty();
      });
  plan_.statement.description.prefers_constants |= has_index_expression && !conditions.empty() &&
                                                   !source.reads_latest && !scans[0].path.is_point;
  std::vector<PlanNode*> inputs;
  for (ScanChoice& scan : scans) {
    if (!source.lock && !source.reads_latest) RepeatStablePolicies(builder_, conditions, scan);
    TableScanPlan table_scan{
        .source = &source,
        .partitions = SelectPartitions(source, conditions,
                                       scans.size() == 1 ? order : RequestedOrder(), scan)};
    table_scan.access = std::move(scan.path);
    if (const Index* index = table_scan.access.index; index != nullptr && index->HasExpression()) {
      const IndexExpressions& expressions =
          index_expressions_.at(&source)[index - source.table->indexes.data()];
      if (!expressions.calls_routine) table_scan.access.key_expressions = expressions.keys;
    }
    PlanNode* node = MakeNode(std::move(table_scan));
    inputs.push_back(MakeFilter(node, std::move(scan.residual_conditions)));
    if (chooses_by_cost_ && inputs.back() != node)
      inputs.back()->estimated_row_count = scan.estimate.row_count;
  }
  if (inputs.size() == 1) return {inputs[0], scans[0].is_ordered, scans[0].presorted_key_count};
  return {MakeNode(AppendPlan{}, std::move(inputs))};
}

PlanNode* PlanBuilder::FilterSourceRows(const Source& source, PlanNode* rows,
                                        ExpressionList conditions) {
  if (MustRunOnce(source)) rows = MakeHashLookup(rows, conditions, source.columns);
  return MakeFilter(rows, std::move(conditions));
}

Result<PlannedSource> PlanBuilder::PlanSubqueries(const Source& source,
                                                  const ExpressionList& conditions,
                                                  RequestedOrder order) {
  std::vector<SortKey> keys;
  order = PushOrder(builder_, source, order, keys);
  PlannedSource result;
  std::vector<PlanNode*> inputs;
  for (size_t index = 0; index < source.subqueries.size(); ++index) {
    ExpressionList pushed;
    ExpressionList remaining;
    for (Expression* condition : conditions) {
      Expression* rewritten = PushCondition(builder_, source, index, condition);
      if (rewritten != nullptr) {
        pushed.push_back(rewritten);
      } else {
        remaining.push_back(condition);
      }
    }
    ASSIGN_OR_RETURN(result, PlanOrderedQuery(*source.subqueries[index], pushed, order));
    PlanNode* rows = MakeProject(result.node, source.rows[index], ListSlots(source.columns));
    if (source.is_distinct && source.recursive_table == nullptr)
      rows = MakeDistinct(rows, source.columns);
    if (ShouldCacheRuns(source, *source.subqueries[index], result.node, conditions, remaining)) {
      // A key must not reveal a row that a condition of a higher level hides.
      const bool has_one_level =
          std::ranges::adjacent_find(remaining, std::not_equal_to(), &Expression::security_level) ==
          remaining.end();
      rows = MakeHashLookup(rows, has_one_level ? remaining : ExpressionList(), source.columns);
      rows->As<HashLookupPlan>().caches_runs = true;
    }
    inputs.push_back(FilterSourceRows(source, rows, std::move(remaining)));
  }
  if (source.recursive_table != nullptr) {
    return PlannedSource{MakeNode(RecursiveUnionPlan{&source}, std::move(inputs))};
  }
  if (source.branch_slot) AddBranchNumbers(*this, source, inputs);
  result.node = inputs.size() == 1 ? inputs[0] : MakeNode(AppendPlan{}, std::move(inputs));
  return result;
}

bool PlanBuilder::CanPushIntoSubquery(const Source& source, const ExpressionList& conditions) {
  if (source.kind == SourceKind::kInnerJoin || source.kind == SourceKind::kLeftJoin) {
    return CanPushIntoSubquery(*source.left, conditions) ||
           (source.kind == SourceKind::kInnerJoin &&
            CanPushIntoSubquery(*source.right, conditions));
  }
  if (source.kind != SourceKind::kSubqueries || source.recursive_table != nullptr) return false;
  return std::ranges::any_of(conditions, [&](Expression* condition) {
    if (!ReadsSlotIn(*condition, source.columns)) return false;
    for (size_t index = 0; index < source.subqueries.size(); ++index) {
      if (PushCondition(builder_, source, index, condition) != nullptr) return true;
    }
    return false;
  });
}

Result<PlannedSource> PlanBuilder::PlanLeaf(Source& source, const ExpressionList& conditions,
                                            RequestedOrder order) {
  if (source.kind == SourceKind::kTable) return PlanTable(source, conditions, order);
  if (source.recursive_table != nullptr) {  // A row that fails a condition is still iterated on.
    ASSIGN_OR_RETURN(const PlannedSource rows, PlanSubqueries(source, {}, {}));
    return PlannedSource{MakeFilter(rows.node, conditions)};
  }
  if (source.kind == SourceKind::kSubqueries) return PlanSubqueries(source, conditions, order);
  return PlannedSource{PlanScan(source, conditions)};
}

PlanNode* PlanBuilder::PlanScan(Source& source, const ExpressionList& conditions) {
  PlanPayload scan = StoredRowScanPlan{&source};
  if (source.kind == SourceKind::kValues) {
    scan = ValuesPlan{&source};
  } else if (source.kind == SourceKind::kFunctions) {
    scan = FunctionScanPlan{&source, source.calls};
  } else if (source.kind == SourceKind::kVirtualTable) {
    scan = PlanVirtualScan(source, conditions);
  }
  PlanNode* node = MakeNode(std::move(scan));
  node->estimated_row_count = EstimateLeaf(source, {}, {}).row_count;
  return FilterSourceRows(source, node, conditions);
}

Estimate PlanBuilder::EstimateSubquery(const Source& source, size_t index,
                                       const ExpressionList& conditions, RequestedOrder order) {
  const Query& query = *source.subqueries[index];
  if (query.from == nullptr) return {};
  if ((!query.CommutesWithFilter() && !chooses_by_cost_) || !CanInline(query) ||
      IsStackNearlyFull()) {
    return {kAssumedSubqueryRowCount, kAssumedSubqueryRowCount};
  }
  ExpressionList input_conditions;
  ExpressionList output_conditions;
  AppendConjuncts(query.where, input_conditions);
  for (Expression* condition : conditions) {
    Expression* pushed = PushCondition(builder_, source, index, condition);
    AppendConjuncts(pushed, input_conditions);
    if (pushed == nullptr) output_conditions.push_back(condition);
  }
  std::vector<SortKey> keys;
  Estimate estimate =
      EstimateSource(*query.from, input_conditions, PushOrder(builder_, source, order, keys));
  if (!chooses_by_cost_) return estimate;
  double& row_count = estimate.row_count;
  if (query.is_grouped || source.is_distinct) estimate.cost += row_count * kHashProbeCost;
  if (query.is_grouped)
    row_count =
        std::min(row_count, estimator_->EstimateGroupCount(query.group_keys).value_or(row_count));
  row_count = std::min(
      row_count, estimator_->EstimateRowLimit({query.offset, query.limit}).value_or(row_count));
  row_count *= estimator_->EstimateSelectivity(source, output_conditions, row_count);
  if (source.is_distinct &&
      std::ssize(MatchHashKeys(conditions, source.columns).keys) >= source.columns.GetSize()) {
    row_count = std::min(row_count, 1.0);
  }
  return estimate;
}

Estimate PlanBuilder::EstimateLeaf(Source& source, const ExpressionList& conditions,
                                   RequestedOrder order) {
  if (source.kind == SourceKind::kTable) {
    Estimate total{0, 0};
    for (const ScanChoice& scan : ChooseScans(source, conditions, order)) {
      total += scan.estimate;
    }
    return total;
  }
  if (source.kind == SourceKind::kSubqueries && source.recursive_table == nullptr) {
    Estimate total{0, 0};
    for (size_t index = 0; index < source.subqueries.size(); ++index) {
      total += EstimateSubquery(source, index, conditions, order);
    }
    return total;
  }
  if (source.virtual_table != nullptr && source.virtual_table->produce_page != nullptr)
    return EstimateVirtualRangeScan(source, conditions);
  double row_count = source.kind == SourceKind::kValues ? static_cast<double>(source.rows.size())
                                                        : kAssumedSubqueryRowCount;
  if (chooses_by_cost_) {
    if (source.kind == SourceKind::kFunctions &&
        std::ranges::none_of(source.calls, &SetCall::HasGenerator))
      row_count = 1;
    return {row_count * estimator_->EstimateSelectivity(source, conditions, row_count), row_count};
  }
  return {std::max(1.0, row_count * EstimateSelectivity(conditions.size())), row_count};
}

}  // namespace tallydb::sql
