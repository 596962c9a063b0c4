// Plans one query level: FROM and WHERE, then the operators above them.

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <ranges>

#include "base/fiber.h"
#include "sql/analyzer/constant_folding.h"
#include "sql/analyzer/properties.h"
#include "sql/analyzer/scope.h"
#include "sql/planner/existence_rewrite.h"
#include "sql/planner/lateral_order.h"
#include "sql/planner/outer_join_reduction.h"
#include "sql/planner/plan_builder.h"
#include "sql/planner/row_lock_planner.h"

namespace tallydb::sql {
namespace {

// Functions that walk a plan recurse without a stack check.
constexpr int kMaximumPlanDepth = 3100;

// Returns true for `value IN (subquery)` where the subquery is not correlated.
bool IsSemiJoin(const Expression& condition) {
  if (condition.kind != ExpressionKind::kAnySubquery || !condition.subquery->outer_slots.empty()) {
    return false;
  }
  const SlotRange outputs = condition.subquery->output_slots;
  ExpressionList tests;
  AppendConjuncts(condition.arguments[0], tests);
  return std::ssize(tests) == outputs.GetSize() &&
         std::ranges::all_of(tests, [&](const Expression* test) {
           return test->kind == ExpressionKind::kCompare &&
                  test->comparison == Comparison::kEqual && CanRepeat(test) &&
                  ReadsSlotIn(*test->arguments[1], outputs);
         });
}

// Returns true if a condition on `column` can fail once subqueries have replaced it by its value.
bool HasFallibleDefinition(const AnalyzedStatement& statement, Expression* column) {
  absl::flat_hash_set<SlotIndex> visited_slots;
  for (ExpressionList pending = {column}; !pending.empty();) {
    Expression* value = pending.back();
    pending.pop_back();
    if (CanFailForSomeRow(value, {0, INT32_MAX})) return true;
    VisitSlots(*value, [&](SlotIndex slot) {
      if (!visited_slots.insert(slot).second) return;
      const auto add_definition = [&](const ExpressionList& values, SlotRange slots) {
        if (slots.Contains(slot) && slot - slots.begin < std::ssize(values))
          pending.push_back(values[slot - slots.begin]);
      };
      for (const Source& source : statement.sources) {
        if (source.kind != SourceKind::kSubqueries) continue;
        for (const ExpressionList& row : source.rows) add_definition(row, source.columns);
      }
      for (const Query& query : statement.queries) {
        add_definition(query.outputs, query.output_slots);
        const auto key = std::ranges::find(query.group_keys, slot, &GroupKey::slot);
        if (key != query.group_keys.end()) pending.push_back(key->value);
      }
    });
  }
  return false;
}

class QueryPlanner {
 public:
  QueryPlanner(PlanBuilder& planner, Query& query)
      : planner_(planner), builder_(planner.GetStatementBuilder()), query_(query) {}

  Result<PlannedSource> Plan(const ExpressionList& pushed_conditions, RequestedOrder pushed_order) {
    pushed_order_ = pushed_order;
    AppendConjuncts(query_.where, conditions_);
    for (Expression* condition : pushed_conditions) {
      AppendConjuncts(condition, conditions_);
      VisitSlots(*condition, [&](SlotIndex slot) {
        if (query_.from != nullptr && !query_.from->extent.Contains(slot))
          outer_slots_.push_back(slot);
      });
    }
    RETURN_IF_ERROR(PlanInput());
    return AddUpperOperators();
  }

 private:
  [[gnu::noinline]] Result<PlannedSource> AddUpperOperators() {
    if (query_.modification) {
      RETURN_IF_ERROR(AddModification());
    } else {
      AddGrouping();
      AddWindows();
      const bool expands_last = ExpandsSetsAfterSort();
      if (!expands_last) AddSetCalls();
      AddDistinctAndSort();
      if (expands_last) AddSetCalls();
      AddRowLocks();
      AddLimit();
    }
    AddOutputs([](size_t) { return true; });
    if (builder_.GetStatement().calls_volatile_function && !query_.outer_slots.empty() &&
        query_.invocation_slot >= 0)
      RefreshStoredValues(*node_);
    if (query_.counts_invocations) AddNode(InvocationPlan{&query_});
    if (!query_.outer_slots.empty()) planner_.AddCorrelatedRoot(node_);
    if (pushed_order_.keys.empty()) return PlannedSource{node_};
    return PlannedSource{node_, is_ordered_, presorted_key_count_};
  }

  void AddNode(PlanPayload payload) { node_ = planner_.MakeNode(std::move(payload), {node_}); }

  // A volatile function can change a setting between two runs of the query, so each run rebuilds
  // the hash tables of VALUES with a stable call. Returns the volatility of the rows of `node`, or
  // kVolatile if they have another source.
  Volatility RefreshStoredValues(PlanNode& node) {
    Volatility volatility = node.inputs.empty() && !node.Is<ValuesPlan>() ? Volatility::kVolatile
                                                                          : Volatility::kImmutable;
    for (PlanNode* input : node.inputs)
      volatility = std::max(volatility, RefreshStoredValues(*input));
    if (node.Is<HashLookupPlan>() && volatility == Volatility::kStable) {
      query_.counts_invocations = true;
      node.As<HashLookupPlan>().outer_slots.push_back(query_.invocation_slot);
    }
    VisitNodeExpressions(node, [&](Expression& expression) {
      volatility = std::max(volatility, expression.volatility);
    });
    return volatility;
  }

  // Replaces `condition` by a join with the distinct rows of its subquery, so that those rows can
  // drive index lookups.
  Source* MakeSemiJoinSource(const Expression& condition, ExpressionList& join_conditions) {
    ExpressionList tests;
    AppendConjuncts(condition.arguments[0], tests);
    Source* source = builder_.MakeSource(SourceKind::kSubqueries, "IN");
    source->subqueries = {condition.subquery};
    source->is_distinct = true;
    const SlotIndex first_slot = builder_.GetSlotCount();
    ExpressionList& row = source->rows.emplace_back();
    for (const Expression* test : tests) {
      ExpressionNode comparison = *test;
      row.push_back(test->arguments[1]);
      comparison.arguments[1] =
          builder_.MakeSlot(builder_.AddSlot("IN", "value", row.back()->type));
      join_conditions.push_back(builder_.Add(std::move(comparison)));
    }
    source->extent = source->columns = {first_slot, builder_.GetSlotCount()};
    return source;
  }

  [[gnu::noinline]] std::vector<Source*> CollectSources() {
    constexpr size_t kMaximumSemiJoinCount = 8;
    if (query_.from == nullptr) return {};
    std::vector<Source*> sources = {query_.from};
    ExpressionList conditions;
    for (Expression* condition : conditions_) {
      if (sources.size() <= kMaximumSemiJoinCount && IsSemiJoin(*condition) &&
          (condition->subquery->is_joinable || !LocksScannedRows(builder_.GetStatement())) &&
          ReadsSlotIn(*condition, query_.from->extent)) {
        sources.push_back(MakeSemiJoinSource(*condition, conditions));
      } else {
        conditions.push_back(condition);
      }
    }
    conditions_ = std::move(conditions);
    return sources;
  }

  // If each aggregate is min(column) or max(column), returns the orders whose first rows have the
  // results.
  std::vector<SortKey> ListExtremumOrders() const {
    if (!query_.group_keys.empty()) return {};
    std::vector<SortKey> orders;
    for (const AggregateCall& call : query_.aggregates) {
      if ((call.name != "min" && call.name != "max") || call.steps || call.filter != nullptr ||
          StripOrderPreservingCasts(call.arguments[0])->kind != ExpressionKind::kSlot) {
        return {};
      }
      const bool is_descending = call.name == "max";
      orders.push_back({call.arguments[0], {is_descending, is_descending}});
    }
    return orders;
  }

  Expression* MakeNotNullTest(Expression* value) {
    return builder_.MakeNot(builder_.MakeExpression(ExpressionKind::kIsNull, kBoolType, {value}));
  }

  PlanNode* KeepExtremeRow(PlanNode* ordered_rows, const SortKey& order) {
    return planner_.MakeNode(LimitPlan{.limit = builder_.MakeConstant(Value::MakeInt8(1))},
                             {planner_.MakeFilter(ordered_rows, {MakeNotNullTest(order.value)})});
  }

  // Returns conditions_ and, if an index has NULL entries for the column of `order`, a condition
  // that lets its scan skip them.
  ExpressionList ListExtremumConditions(const std::vector<Source*>& sources, const SortKey& order) {
    Expression* column = StripOrderPreservingCasts(order.value);
    const auto has_null_entries = [&](const Source* source) {
      if (source->IsJoin() || !source->columns.Contains(column->index)) return false;
      if (source->kind != SourceKind::kTable) {
        return source->kind == SourceKind::kSubqueries &&
               !HasFallibleDefinition(builder_.GetStatement(), column);
      }
      const int column_index = column->index - source->columns.begin;
      return !source->table->columns[column_index].is_not_null &&
             std::ranges::any_of(source->table->indexes, [&](const Index& index) {
               return std::ranges::count(index.columns, column_index, &IndexColumn::column_index) >
                      0;
             });
    };
    ExpressionList conditions = conditions_;
    if (CanChoosePlanByCost(query_) && std::ranges::any_of(sources, has_null_entries))
      conditions.push_back(MakeNotNullTest(column));
    return conditions;
  }

  // Returns the first row of a single table in each of `orders`, or null unless indexes have them
  // all.
  Result<PlanNode*> PlanExtremeRows(const std::vector<Source*>& sources,
                                    std::span<const SortKey> orders) {
    if (sources.size() != 1 || sources[0]->kind != SourceKind::kTable ||
        !std::ranges::all_of(conditions_, CanRepeatCheaply))
      return nullptr;
    std::vector<PlanNode*> inputs;
    for (const SortKey& order : orders) {
      ASSIGN_OR_RETURN(const PlannedSource input,
                       planner_.PlanJoin(sources, ListExtremumConditions(sources, order),
                                         RequestFirstRow(order)));
      if (!input.is_ordered) return nullptr;
      inputs.push_back(KeepExtremeRow(input.node, order));
    }
    return planner_.MakeNode(AppendPlan{}, std::move(inputs));
  }

  RequestedOrder RequestFirstRow(const SortKey& order) const {
    return {.keys = {&order, 1},
            .has_limit = true,
            .row_limit = estimator_ != nullptr ? std::optional(1.0) : std::nullopt};
  }

  std::optional<double> EstimateRowLimit() const {
    return estimator_ != nullptr ? estimator_->EstimateRowLimit({query_.offset, query_.limit})
                                 : std::nullopt;
  }

  // Sets `keys` to an order that makes the rows of each group adjacent, if one can exist. Returns
  // true if it also satisfies the sort keys of the query.
  bool ListGroupOrder(std::vector<SortKey>& keys) const {
    ExpressionList columns;
    for (const GroupKey& key : query_.group_keys) {
      if (!key.value->IsSlot(key.slot)) return false;
      if (!key.is_dependent) columns.push_back(key.value);
    }
    for (const SortKey& key : query_.sort_keys) {
      if (std::erase_if(columns,
                        [&](Expression* column) { return key.value->IsSlot(column->index); }) == 0)
        break;
      keys.push_back(key);
    }
    const bool satisfies_sort = keys.size() == query_.sort_keys.size();
    for (Expression* column : columns) keys.push_back({column});
    return satisfies_sort;
  }

  // Returns true if the operators after the grouping keep the order of the rows.
  bool KeepsOrderAfterGrouping() const {
    return query_.set_calls.empty() && query_.window_calls.empty() &&
           (!query_.is_distinct || query_.is_distinct_on);
  }

  [[gnu::noinline]] Result<PlanNode*> PlanGroupedRows(const std::vector<Source*>& sources) {
    const std::vector<SortKey> extremum_orders = ListExtremumOrders();
    if (extremum_orders.size() == 1) {
      ASSIGN_OR_RETURN(
          const PlannedSource input,
          planner_.PlanJoin(sources, ListExtremumConditions(sources, extremum_orders[0]),
                            RequestFirstRow(extremum_orders[0]), outer_slots_));
      return input.is_ordered ? KeepExtremeRow(input.node, extremum_orders[0]) : input.node;
    }
    if (extremum_orders.size() > 1) {
      ASSIGN_OR_RETURN(PlanNode* const rows, PlanExtremeRows(sources, extremum_orders));
      if (rows != nullptr) return rows;
    }
    std::vector<SortKey> keys;
    const bool satisfies_sort = estimator_ != nullptr && outer_slots_.empty() &&
                                ListGroupOrder(keys) && KeepsOrderAfterGrouping();
    RequestedOrder order{keys};
    if (const auto group_limit = EstimateRowLimit();
        group_limit && satisfies_sort && !keys.empty() && query_.having == nullptr) {
      const double row_count = planner_.EstimateSource(*query_.from, conditions_).row_count;
      order.row_limit =
          *group_limit *
          std::max(1.0, row_count / estimator_->EstimateGroupCount(query_.group_keys).value_or(1));
    }
    ASSIGN_OR_RETURN(const PlannedSource input,
                     planner_.PlanJoin(sources, conditions_, order, outer_slots_));
    is_group_input_sorted_ = input.is_ordered && !keys.empty();
    is_ordered_ = is_group_input_sorted_ && satisfies_sort;
    return input.node;
  }

  // Returns true for a DISTINCT whose LIMIT can stop its input, if that has the order of the query.
  bool CanStreamDistinct() const {
    return query_.is_distinct && !query_.is_distinct_on && query_.limit != nullptr &&
           !query_.has_side_effects && !query_.is_grouped && query_.set_calls.empty() &&
           query_.window_calls.empty() && !query_.outputs.empty() &&
           std::ranges::all_of(query_.sort_keys,
                               [](const SortKey& key) { return key.referenced_index.has_value(); });
  }

  Result<PlanNode*> PlanUngroupedRows(const std::vector<Source*>& sources) {
    const bool keeps_order = KeepsOrderAfterGrouping() || CanStreamDistinct();
    RequestedOrder order = pushed_order_;
    if (keeps_order && order.keys.empty()) {
      order = {query_.sort_keys, query_.limit != nullptr,
               query_.limit != nullptr && CanBoundSort() && !CanStreamDistinct(),
               EstimateRowLimit()};
    }
    ASSIGN_OR_RETURN(const PlannedSource input,
                     planner_.PlanJoin(sources, conditions_, order, outer_slots_));
    if (keeps_order) {
      is_ordered_ = input.is_ordered;
      presorted_key_count_ = input.presorted_key_count;
    }
    return input.node;
  }

  // Returns true if the sort can discard the rows after the OFFSET and LIMIT.
  bool CanBoundSort() const {
    const auto is_repeatable = [](const Expression* count) {
      return count == nullptr || IsImmutable(count);
    };
    return !query_.is_distinct_on && !ExpandsSetsAfterSort() && query_.locked_sources.empty() &&
           is_repeatable(query_.limit) && is_repeatable(query_.offset);
  }

  // As in PostgreSQL, a false condition that reads no column prevents the side effects of the
  // input. In a plan by cost, it also saves its reads.
  [[gnu::noinline]] void AddGate(const std::vector<Source*>& sources) {
    ExpressionList conditions;
    if (estimator_ != nullptr) {
      conditions = conditions_;
    } else {
      AppendConjuncts(query_.where, conditions);
      // A volatile policy does not move the policies of other tables away from their rows.
      const bool has_volatile_condition =
          std::ranges::any_of(conditions, [](Expression* condition) {
            return condition->guarded_slot < 0 && !CanRepeat(condition);
          });
      if (!has_volatile_condition && (query_.from == nullptr || !HasSideEffects(*query_.from)))
        return;
    }
    std::erase_if(conditions, [&](Expression* condition) {
      return !CanRepeat(condition) || std::ranges::any_of(sources, [&](const Source* source) {
        return ReadsSlotIn(*condition, source->extent);
      });
    });
    if (conditions.empty()) return;
    node_ = planner_.MakeNode(
        JoinPlan{}, {planner_.MakeFilter(planner_.MakeNode(ValuesPlan{}), conditions), node_});
  }

  Status PlanInput() {
    if (query_.from != nullptr) ReduceOuterJoins(*query_.from, conditions_);
    if (estimator_ != nullptr)
      RETURN_IF_ERROR(RewriteExistenceTests(planner_, *query_.from, conditions_));
    const std::vector<Source*> sources = CollectSources();
    for (Source* source : sources) RETURN_IF_ERROR(planner_.PrepareSource(*source));
    MarkRecheckedSubqueries(builder_, query_);
    AssignDrivingInputs(builder_, query_, sources);
    // As in PostgreSQL, EXISTS is a semi-join, whose inner side is the FROM clause.
    if (query_.is_existence_test && query_.from != nullptr && !outer_slots_.empty())
      MarkReopened(*query_.from);
    // The match query of a MERGE searches one snapshot for every source row.
    const bool searches_merge_target = query_.modification &&
                                       query_.modification->command == CommandKind::kMerge &&
                                       CanChoosePlanByCost(query_);
    if (!searches_merge_target &&
        (!CanReuseForEqualOuterValues(query_) || !query_.locked_sources.empty()))
      outer_slots_.clear();
    ASSIGN_OR_RETURN(node_,
                     query_.is_grouped ? PlanGroupedRows(sources) : PlanUngroupedRows(sources));
    AddGate(sources);
    query_.planned_conditions = conditions_;
    query_.planned_slots = ListSlots(query_.output_slots);
    for (const Source* source : sources) {
      std::ranges::copy(ListColumnSlots(*source), std::back_inserter(query_.planned_slots));
    }
    return {};
  }

  void AddGrouping() {
    if (!query_.is_grouped) return;
    AddNode(AggregatePlan{.group_keys = query_.group_keys,
                          .aggregates = query_.aggregates,
                          .is_input_sorted = is_group_input_sorted_ && !query_.has_grouping_sets,
                          .empty_set_indexes = query_.empty_set_indexes});
    ExpressionList conditions;
    AppendConjuncts(query_.having, conditions);
    node_ = planner_.MakeFilter(node_, std::move(conditions));
  }

  void AddWindows() {
    // Calls with equal keys share one sort, so that they see peers in the same order.
    std::vector<std::pair<std::vector<SortKey>, std::vector<const WindowCall*>>> groups;
    for (const WindowCall& window : query_.window_calls) {
      std::vector<SortKey> keys = window.partition_keys;
      keys.insert(keys.end(), window.order_keys.begin(), window.order_keys.end());
      auto group = std::ranges::find_if(
          groups, [&](const auto& other) { return AreSortKeysEqual(other.first, keys); });
      if (group == groups.end()) group = groups.insert(group, {keys, {}});
      group->second.push_back(&window);
    }
    for (const auto& [keys, windows] : groups) {
      AddNode(SortPlan{keys});
      for (const WindowCall* window : windows) AddNode(WindowPlan{*window});
    }
    if (!groups.empty() && query_.set_calls.empty() && !query_.is_distinct &&
        std::ranges::all_of(query_.sort_keys, CanRepeat, &SortKey::value))
      is_ordered_ = AreSortKeysEqual(groups.back().first, query_.sort_keys);
  }

  // As in PostgreSQL, with ORDER BY a set-returning function that is not a key runs after the sort
  // and DISTINCT ON.
  bool ExpandsSetsAfterSort() const {
    const auto is_sorted = [&](const SetCall& call) {
      return std::ranges::any_of(query_.sort_keys, [&](const SortKey& key) {
        return ReadsSlotIn(*key.value, call.slots);
      });
    };
    const bool is_observable =
        query_.is_distinct_on ||
        (!query_.is_distinct && !std::ranges::all_of(query_.set_calls, CanRepeatCall));
    return is_observable && query_.has_order_by &&
           std::ranges::none_of(query_.set_calls, is_sorted);
  }

  void AddSetCalls() {
    if (query_.set_calls.empty()) return;
    query_.set_calls[0].is_read_at_once =
        query_.set_calls.size() == 1 &&
        (&query_ == builder_.GetStatement().root || query_.is_read_to_end) &&
        !query_.modification && query_.limit == nullptr &&
        std::ranges::all_of(query_.outputs, CanRepeat);
    node_ = planner_.MakeNode(
        JoinPlan{}, {node_, planner_.MakeNode(FunctionScanPlan{.calls = query_.set_calls})});
  }

  // Computes those of the remaining outputs whose index `should_compute` selects.
  void AddOutputs(absl::FunctionRef<bool(size_t)> should_compute) {
    ExpressionList values;
    std::vector<SlotIndex> slots;
    for (size_t index = 0; index < query_.outputs.size(); ++index) {
      if (is_computed_[index] || !should_compute(index)) continue;
      is_computed_[index] = true;
      values.push_back(query_.outputs[index]);
      slots.push_back(query_.output_slots.begin + static_cast<int>(index));
    }
    if (!values.empty()) AddNode(ProjectPlan{std::move(values), std::move(slots), has_sort_});
  }

  // Returns a reference to the output that `key` is, if that has been computed, or else its value.
  Expression* ReuseOutput(const SortKey& key) {
    if (!key.referenced_index || !is_computed_[*key.referenced_index]) return key.value;
    return builder_.MakeSlot(query_.output_slots.begin + static_cast<int>(*key.referenced_index));
  }

  // Returns an expression that has the same value in each evaluation for the current row.
  Expression* MakeRepeatable(Expression* value) {
    if (CanRepeat(value)) return value;
    const SlotIndex slot = builder_.AddSlot("", "key", value->type);
    node_ = planner_.MakeProject(node_, {value}, {slot});
    return builder_.MakeSlot(slot);
  }

  // Other outputs are computed after the sort, the locks and the limit: they can have side effects,
  // and must show the locked version of a row.
  bool IsNeededForSort(size_t output_index) const {
    Expression* output = query_.outputs[output_index];
    return (!CanRepeat(output) || (query_.locked_sources.empty() && output->node_count > 1)) &&
           std::ranges::count(query_.sort_keys, output_index, &SortKey::referenced_index) > 0;
  }

  void AddDistinct() {
    AddOutputs([](size_t) { return true; });
    node_ = planner_.MakeDistinct(node_, query_.output_slots);
    if (!CanStreamDistinct() || (!is_ordered_ && !query_.sort_keys.empty())) return;
    AggregatePlan& distinct = node_->As<AggregatePlan>();
    distinct.is_streamed = true;
    for (const SortKey& key : query_.sort_keys | std::views::reverse) {
      const auto group_key =
          std::ranges::find(distinct.group_keys, ReuseOutput(key)->index, &GroupKey::slot);
      group_key->order = key.order;
      std::rotate(distinct.group_keys.begin(), group_key, group_key + 1);
    }
  }

  void AddDistinctAndSort() {
    if (query_.is_distinct && !query_.is_distinct_on) AddDistinct();
    std::vector<SortKey> keys = query_.sort_keys;
    if (!is_ordered_ || query_.is_distinct_on) {
      AddOutputs([&](size_t index) { return IsNeededForSort(index); });
      for (SortKey& key : keys) key.value = MakeRepeatable(ReuseOutput(key));
    }
    if (!is_ordered_ && !keys.empty()) {
      SortPlan sort{keys};
      if (CanBoundSort()) {
        sort.bound = {query_.offset, query_.limit};
        sort.presorted_key_count = presorted_key_count_;
      }
      AddNode(std::move(sort));
      has_sort_ = true;
    }
    if (query_.is_distinct_on) {
      keys.resize(query_.distinct_key_count);
      AddNode(UniquePlan{std::move(keys)});
    }
  }

  void AddRowLocks() {
    if (query_.locked_sources.empty()) return;
    // As in PostgreSQL, the side effects of a select list precede the lock.
    if (!query_.modification)
      AddOutputs([&](size_t index) { return !CanRepeat(query_.outputs[index]); });
    node_ = PlanRowLocks(planner_, query_, node_);
    ProjectPlan& outputs = node_->As<LockRowsPlan>().outputs;
    for (size_t index = 0; index < query_.outputs.size(); ++index) {
      if (!is_computed_[index]) continue;
      outputs.values.push_back(query_.outputs[index]);
      outputs.slots.push_back(query_.output_slots.begin + static_cast<int>(index));
    }
  }

  void AddLimit() {
    if (query_.limit == nullptr && query_.offset == nullptr) return;
    // As in PostgreSQL, the rows that OFFSET skips have their side effects.
    if (query_.offset != nullptr)
      AddOutputs([&](size_t index) { return !CanRepeat(query_.outputs[index]); });
    AddNode(LimitPlan{.offset = query_.offset, .limit = query_.limit});
  }

  // Returns true for an UPDATE without a FROM clause, and for an upsert by the primary key.
  bool CanCommute() const {
    const Modification& modification = *query_.modification;
    if (modification.command == CommandKind::kUpdate) return query_.from == modification.target;
    const std::optional<ConflictClause>& conflict = modification.on_conflict;
    const std::optional<Index>& primary_key = modification.target->table->primary_key;
    return conflict && conflict->condition == nullptr && conflict->arbiters.size() == 1 &&
           primary_key && conflict->arbiters[0]->id == primary_key->id;
  }

  void PlanCommutingUpdate(RowAccessPlan& node) const {
    const WriteRules& rules = *query_.modification->rules;
    auto update = MatchCommutingUpdate(query_, rules, node.conditions);
    if (update && rules.table->IsPartitioned()) {
      update->has_escrow_rows =
          std::ranges::count(builder_.GetCatalog().GetPartitions(rules.table->id).ListAll(),
                             RowLocking::kEscrow, &Table::row_locking) > 0;
    }
    node.commuting_update = std::move(update);
  }

  // PostgreSQL converts constants while it plans, so one that fails consumes no sequence value.
  void ConvertInsertedConstantsFirst() {
    Modification& modification = *query_.modification;
    ExpressionList values;
    std::vector<SlotIndex> slots;
    bool follows_side_effect = false;
    for (SlotIndex slot = modification.inserted_slots.begin;
         Expression * &value : modification.inserted_values) {
      follows_side_effect |= !CanRepeat(value);
      if (follows_side_effect && value->kind == ExpressionKind::kCast && IsImmutable(value) &&
          ReadsOnlySlotsIn(*value, {})) {
        values.push_back(std::exchange(value, builder_.MakeSlot(slot)));
        slots.push_back(slot);
      }
      ++slot;
    }
    node_ = planner_.MakeProject(node_, std::move(values), std::move(slots));
  }

  // An execution can change its plan only before its first lock. Returns true if an UPDATE or
  // DELETE may need that: its rules can have chosen a bad index, or its plan by cost can meet an
  // error.
  bool ShouldFindRowsBeforeLocks() const {
    if (query_.locked_sources.empty() || query_.from->reads_latest || !CanChoosePlanByCost(query_))
      return false;
    const PlanNode& scan = *node_->SkipFilter();
    if (scan.Is<TableScanPlan>() && scan.As<TableScanPlan>().access.is_point) return false;
    return planner_.CanBeReplaced() ||
           (estimator_ != nullptr &&
            std::ranges::any_of(conditions_, [&](const Expression* condition) {
              return CanFailForSomeRow(condition, query_.from->extent);
            }));
  }

  Status AddModification() {
    if (query_.from == nullptr && query_.set_calls.empty()) ConvertInsertedConstantsFirst();
    AddSetCalls();
    if (ShouldFindRowsBeforeLocks()) AddNode(SortPlan{});
    AddRowLocks();
    if (query_.modification->command == CommandKind::kMerge &&
        query_.modification->match_query == nullptr)
      return {};
    RowAccessPlan* const lock =
        query_.locked_sources.empty() ? nullptr : &node_->As<LockRowsPlan>();
    AddNode(ModifyPlan{{&query_}});
    if (CanCommute()) PlanCommutingUpdate(lock != nullptr ? *lock : node_->As<ModifyPlan>());
    return {};
  }

  PlanBuilder& planner_;
  StatementBuilder& builder_;
  Estimator* const estimator_ = planner_.FindEstimator();
  Query& query_;
  ExpressionList conditions_;
  std::vector<SlotIndex> outer_slots_ = query_.outer_slots;  // With those of pushed conditions.
  RequestedOrder pushed_order_;
  PlanNode* node_ = nullptr;
  bool is_ordered_ = false;
  bool has_sort_ = false;  // Of the query's sort keys.
  bool is_group_input_sorted_ = false;
  size_t presorted_key_count_ = 0;
  std::vector<bool> is_computed_ = std::vector<bool>(query_.outputs.size());
};

}  // namespace

Result<PlanNode*> PlanBuilder::PlanQuery(Query& query, ExpressionList pushed_conditions) {
  ASSIGN_OR_RETURN(const PlannedSource rows,
                   PlanOrderedQuery(query, std::move(pushed_conditions), {}));
  return rows.node;
}

Result<PlannedSource> PlanBuilder::PlanOrderedQuery(Query& query, ExpressionList pushed_conditions,
                                                    RequestedOrder order) {
  RETURN_IF_ERROR(CheckStackAndInterrupts());
  RETURN_IF_ERROR(builder_.CheckTreeDepth());
  YieldIfTimeSliceExpired();
  const ScopedValue join_position(last_join_position_, 0);
  const ScopedValue method(chooses_by_cost_,
                           estimator_ != nullptr && !estimator_->GetInputs().keeps_rules &&
                               CanChoosePlanByCost(query) && !query.from->reads_latest);
  MarkJoinableSubqueries(query);
  if (chooses_by_cost_ && !estimator_->GetInputs().is_generic)
    BindConditionParameters(builder_, query, estimator_->GetInputs().parameters);
  RETURN_IF_ERROR(FoldQueryConstants(builder_, query, pushed_conditions));
  for (Expression*& condition : pushed_conditions) {
    ASSIGN_OR_RETURN(condition, FoldConstants(builder_, condition));
  }
  plan_.has_modification |= query.modification.has_value();
  ASSIGN_OR_RETURN(const PlannedSource rows,
                   QueryPlanner(*this, query).Plan(pushed_conditions, order));
  if (rows.node->depth > kMaximumPlanDepth) {
    return MakeError(StatusCode::kStatementTooComplex, "plan has more than {} levels of operators",
                     kMaximumPlanDepth);
  }
  return rows;
}

}  // namespace tallydb::sql
