// Orders joins. Every join is a nested loop whose inner side is an index scan or a hash lookup.

#include <algorithm>
#include <limits>

#include "base/interrupt_scope.h"
#include "sql/analyzer/properties.h"
#include "sql/planner/lateral_order.h"
#include "sql/planner/plan_builder.h"
#include "sql/planner/row_lock_planner.h"
#include "sql/planner/row_order.h"

namespace tallydb::sql {
namespace {

// With more inputs, only the cheapest is tried as the first.
constexpr size_t kMaximumExhaustiveInputCount = 6;
// Reading a row through an index costs about as much as hashing this many rows.
constexpr double kLookupCostFactor = 1.5;
// A plan that stops at a LIMIT is expected to read this multiple of its share of the rows.
constexpr double kLimitSafetyFactor = 2;
constexpr double kHashedRowSizeBytes = 128;

void FlattenInnerJoins(Source* source, std::vector<Source*>& inputs, ExpressionList& conditions) {
  if (source->kind != SourceKind::kInnerJoin) return inputs.push_back(source);
  FlattenInnerJoins(source->left, inputs, conditions);
  FlattenInnerJoins(source->right, inputs, conditions);
  AppendConjuncts(source->condition, conditions);
}

bool IsEquality(const Expression* condition) {
  return condition->kind == ExpressionKind::kCompare && condition->comparison == Comparison::kEqual;
}

bool HasOrderedLimit(const RequestedOrder& order) { return order.has_limit && !order.keys.empty(); }

// Moves the conditions that read none of the slots `unavailable` to the result.
ExpressionList ExtractConditions(ExpressionList& conditions,
                                 std::span<const SlotRange> unavailable) {
  ExpressionList extracted;
  ExpressionList remaining;
  for (Expression* condition : conditions) {
    // A volatile policy must not let a hidden row reach a join.
    const bool runs_last = !CanRepeat(condition) && condition->security_level == 0;
    // On another table, a policy could reveal the rows that the policies of that table hide.
    const bool must_wait = std::ranges::any_of(unavailable, [&](SlotRange range) {
      return runs_last || range.Contains(condition->guarded_slot) || ReadsSlotIn(*condition, range);
    });
    (must_wait ? remaining : extracted).push_back(condition);
  }
  conditions = std::move(remaining);
  return extracted;
}

// One input of a join, with the conditions that can be evaluated once it has a row.
struct JoinStep {
  Source* source = nullptr;
  ExpressionList conditions;
  // Of `conditions`, probe_conditions read the earlier inputs, and local_conditions do not.
  ExpressionList local_conditions;
  ExpressionList probe_conditions;
  ExpressionList deferred_conditions;  // Removed from both, to be tested after the hash lookup.
  bool uses_hash_lookup = false;
  bool has_single_outer_row = false;  // By the estimate.
  bool is_correlated =
      false;  // The outer rows are those of an enclosing query, so their number is unknown.
  bool follows_settings = false;  // See HashLookupPlan.
  bool is_cross_product = false;
  Estimate estimate;  // Of the join so far.
  // In a plan by cost: the estimates for the operators of an inner step.
  double outer_row_count = 0;
  double match_count = 0;  // For each outer row.
  double build_cost = 0;

  // A cross product multiplies the cost of every later step, which its own cost does not show.
  bool IsBetterThan(const JoinStep& other) const {
    return std::pair(is_cross_product, estimate.cost) <
           std::pair(other.is_cross_product, other.estimate.cost);
  }
};

class JoinPlanner {
 public:
  JoinPlanner(PlanBuilder& planner, RequestedOrder order, bool is_left_input = false)
      : planner_(planner), order_(order), is_left_input_(is_left_input) {}

  Estimate EstimateSource(Source& source, ExpressionList conditions) {
    if (estimator_ != nullptr && !estimator_->CountStep()) return {};
    if (!source.IsJoin()) return planner_.EstimateLeaf(source, conditions, order_);
    if (source.kind == SourceKind::kFullJoin) {
      Estimate total = planner_.EstimateSource(*source.left, {});
      total += planner_.EstimateSource(*source.right, {});
      return total;
    }
    if (source.kind == SourceKind::kLeftJoin)
      return EstimateLeftJoin(source, std::move(conditions));
    std::vector<Source*> inputs;
    FlattenInnerJoins(&source, inputs, conditions);
    if (estimator_ != nullptr) return ChooseOrder(inputs, conditions).back().estimate;
    Estimate best{kAssumedTableRowCount, kAssumedTableRowCount};
    for (Source* input : inputs) {
      ExpressionList remaining = conditions;
      const Estimate estimate =
          EstimateSource(*input, ExtractConditions(remaining, GetExtents(inputs, input)));
      if (estimate.cost < best.cost) best = estimate;
    }
    return best;
  }

  Result<PlannedSource> PlanInnerJoin(const std::vector<Source*>& sources,
                                      ExpressionList conditions,
                                      std::span<const SlotIndex> outer_slots) {
    std::vector<Source*> inputs;
    for (Source* source : sources) FlattenInnerJoins(source, inputs, conditions);
    if (estimator_ != nullptr && !order_.sorted_row_count &&
        (order_.row_limit || !order_.keys.empty())) {
      const double row_count = std::max(
          1.0, JoinPlanner(planner_, {}).ChooseOrder(inputs, conditions).back().estimate.row_count);
      order_.sorted_row_count = row_count;
      order_.read_fraction =
          std::min(1.0, kLimitSafetyFactor * order_.row_limit.value_or(row_count) / row_count);
    }
    std::vector<JoinStep> best = ChooseOrder(inputs, conditions);
    ASSIGN_OR_RETURN(PlannedSource result, PlanFirstStep(best[0], order_, outer_slots));
    for (const JoinStep& step : std::span(best).subspan(1)) {
      ASSIGN_OR_RETURN(const PlannedSource inner, PlanInnerStep(step, outer_slots));
      result.node = MakeJoin(result.node, inner.node, !result.HasUsefulOrder(order_));
    }
    return result;
  }

 private:
  static std::vector<SlotRange> GetExtents(const std::vector<Source*>& sources,
                                           const Source* excluded) {
    std::vector<SlotRange> extents;
    for (const Source* source : sources) {
      if (source != excluded) extents.push_back(source->extent);
    }
    return extents;
  }

  static std::vector<SlotRange> MakeExtents(std::span<const SlotIndex> slots) {
    std::vector<SlotRange> extents;
    for (const SlotIndex slot : slots) extents.push_back({slot, slot + 1});
    return extents;
  }

  static bool IsBlocked(const Source& source, std::span<const SlotRange> unavailable) {
    return std::ranges::any_of(unavailable,
                               [&](SlotRange range) { return DependsOn(source, range); });
  }

  Estimate EstimateLeftJoin(Source& source, ExpressionList conditions) {
    const Estimate left =
        EstimateSource(*source.left, ExtractConditions(conditions, {{source.right->extent}}));
    if (estimator_ == nullptr) return left;  // The right side rarely changes the best order.
    const Estimate joined = MakeRightStep(source, left).estimate;
    return {std::max(left.row_count, joined.row_count), joined.cost};
  }

  JoinStep MakeRightStep(Source& left_join, Estimate left) {
    ExpressionList conditions;
    AppendConjuncts(left_join.condition, conditions);
    return MakeInnerStep(*left_join.right, std::move(conditions), {{left_join.left->extent}}, left);
  }

  [[gnu::noinline]] std::vector<JoinStep> ChooseOrder(const std::vector<Source*>& inputs,
                                                      const ExpressionList& conditions) {
    std::vector<JoinStep> best = OrderGreedily(inputs, conditions, nullptr);
    if (inputs.size() > kMaximumExhaustiveInputCount) return best;
    const Source* cheapest_input = best[0].source;
    for (Source* first : inputs) {
      if (first == cheapest_input || IsBlocked(*first, GetExtents(inputs, first))) continue;
      std::vector<JoinStep> steps = OrderGreedily(inputs, conditions, first);
      if (steps.back().estimate.cost < best.back().estimate.cost) best = std::move(steps);
    }
    return best;
  }

  // Returns true if the index lookups of `step` can change to a hash table while they run.
  static bool CanAdapt(const JoinStep& step) {
    return step.source->kind == SourceKind::kTable && !step.source->lock &&
           std::ranges::any_of(step.probe_conditions, IsEquality) &&
           std::ranges::all_of(step.conditions, CanRepeatCheaply);
  }

  // `probe` is one run of the source with all conditions of `step`, and `build` one with the local
  // ones.
  void ChooseMethodByCost(JoinStep& step, Estimate outer, Estimate probe, Estimate build,
                          bool is_lateral) const {
    const bool would_spill = build.row_count * kHashedRowSizeBytes >
                             static_cast<double>(estimator_->GetInputs().hash_table_limit_bytes);
    step.outer_row_count = std::max(1.0, outer.row_count);
    step.match_count = probe.row_count;
    step.build_cost = build.cost + build.row_count * kStoredRowCost;
    step.is_cross_product = step.probe_conditions.empty() && build.row_count > 1 && !is_lateral;
    const bool has_key = !MatchHashKeys(step.probe_conditions, step.source->extent).keys.empty();
    const double loop_cost = step.outer_row_count * probe.cost;
    double hash_cost =
        step.build_cost +
        step.outer_row_count * (has_key ? kHashProbeCost + probe.row_count : build.row_count);
    if (would_spill) hash_cost += (build.row_count + step.outer_row_count) * kStoredRowCost;
    const bool has_index = probe.cost < build.cost;
    const bool prefers_hash = !is_lateral && (!has_index || hash_cost < loop_cost);
    // An adaptive lookup stays on its index rather than spill.
    step.uses_hash_lookup = prefers_hash && (would_spill || !has_index || !CanAdapt(step));
    step.estimate = {step.outer_row_count * probe.row_count,
                     outer.cost + (prefers_hash ? hash_cost : loop_cost)};
  }

  // Chooses between reopening the plan of `source` for each outer row and a hash lookup.
  JoinStep MakeInnerStep(Source& source, ExpressionList conditions,
                         std::span<const SlotRange> outer_extents, Estimate outer) {
    const Estimate probe = planner_.EstimateSource(source, conditions);
    ExpressionList probe_conditions = conditions;
    ExpressionList local_conditions = ExtractConditions(probe_conditions, outer_extents);
    const Estimate build = planner_.EstimateSource(source, local_conditions);
    const double match_count = probe_conditions.empty() ? build.row_count : 2;
    JoinStep step{.source = &source,
                  .conditions = std::move(conditions),
                  .local_conditions = std::move(local_conditions),
                  .probe_conditions = std::move(probe_conditions),
                  .has_single_outer_row = outer.row_count <= 1};
    if (estimator_ != nullptr) {
      ChooseMethodByCost(step, outer, probe, build, IsBlocked(source, outer_extents));
      return step;
    }
    if (probe.cost < build.cost || IsBlocked(source, outer_extents)) {
      step.estimate = {outer.row_count * probe.row_count,
                       outer.cost + outer.row_count * probe.cost * kLookupCostFactor};
      return step;
    }
    step.uses_hash_lookup = true;
    step.is_cross_product = step.probe_conditions.empty() && build.row_count > 1;
    step.estimate.row_count = outer.row_count * match_count;
    step.estimate.cost = outer.cost + build.cost + build.row_count + step.estimate.row_count;
    return step;
  }

  // Starts with `first`, if it is not null, and always adds the input that costs least.
  std::vector<JoinStep> OrderGreedily(std::vector<Source*> inputs, ExpressionList conditions,
                                      const Source* first) {
    std::vector<JoinStep> steps;
    std::vector<SlotRange> outer_extents;
    while (!inputs.empty()) {
      JoinStep best;
      ExpressionList best_remaining;
      for (Source* input : inputs) {
        // The plan of an interrupted statement is discarded, so any valid order will do.
        if (best.source != nullptr && !CheckScopedInterrupts().IsOk()) break;
        const std::vector<SlotRange> unavailable = GetExtents(inputs, input);
        if ((steps.empty() && first != nullptr && input != first) ||
            IsBlocked(*input, unavailable)) {
          continue;
        }
        ExpressionList remaining = conditions;
        JoinStep step{.source = input, .conditions = ExtractConditions(remaining, unavailable)};
        if (!steps.empty()) {
          step = MakeInnerStep(*input, std::move(step.conditions), outer_extents,
                               steps.back().estimate);
        } else if (inputs.size() > 1 || estimator_ != nullptr) {
          step.estimate = EstimateSource(*input, step.conditions);
          step.estimate.row_count = std::min(step.estimate.row_count, step.estimate.cost);
        }
        if (best.source == nullptr || step.IsBetterThan(best)) {
          best = std::move(step);
          best_remaining = std::move(remaining);
        }
      }
      CHECK(best.source != nullptr, "lateral references form a cycle");
      conditions = std::move(best_remaining);
      outer_extents.push_back(best.source->extent);
      std::erase(inputs, best.source);
      steps.push_back(std::move(best));
    }
    return steps;
  }

  // A correlated subquery without a useful index would scan its table for every outer row.
  [[gnu::noinline]] void ConsiderHashingCorrelatedInput(JoinStep& step,
                                                        std::span<const SlotIndex> outer_slots) {
    if (outer_slots.empty()) return;
    JoinStep hashed = MakeInnerStep(*step.source, step.conditions, MakeExtents(outer_slots), {});
    if (std::ranges::none_of(hashed.probe_conditions, IsEquality)) return;
    step = std::move(hashed);
    MarkCorrelated(step);
  }

  // The hash table of an inner `step` would be built again for each outer row of its subquery.
  void ProbeByCorrelatedConditions(JoinStep& step, std::span<const SlotIndex> outer_slots) {
    if (outer_slots.empty() || !step.uses_hash_lookup) return;
    ExpressionList correlated = step.local_conditions;
    ExpressionList local = ExtractConditions(correlated, MakeExtents(outer_slots));
    if (MatchHashKeys(correlated, step.source->extent).keys.empty() ||
        planner_.CanPushIntoSubquery(*step.source, correlated) ||
        planner_.EstimateSource(*step.source, step.local_conditions).cost <
            planner_.EstimateSource(*step.source, local).cost)
      return;
    step.local_conditions = std::move(local);
    std::ranges::copy(correlated, std::back_inserter(step.probe_conditions));
    MarkCorrelated(step);
  }

  void MarkCorrelated(JoinStep& step) {
    step.is_correlated = true;
    step.follows_settings = !CanStoreForAllOuterRows(planner_.GetStatementBuilder().GetStatement(),
                                                     *step.source, step.conditions);
    if (step.uses_hash_lookup) DeferFallibleConditions(step);
  }

  // The hash table is built from all rows, including those that the correlation always rejects.
  static void DeferFallibleConditions(JoinStep& step) {
    // A policy stays before the conditions that it protects.
    const int lowest_level =
        std::ranges::min(step.conditions, {}, &Expression::security_level)->security_level;
    const auto can_fail = [&](const Expression* condition) {
      return condition->security_level == lowest_level &&
             CanFailForSomeRow(condition, step.source->extent);
    };
    if (std::ranges::all_of(step.probe_conditions, [&](const Expression* condition) {
          return !IsEquality(condition) || can_fail(condition);
        })) {
      return;
    }
    std::ranges::copy_if(step.conditions, std::back_inserter(step.deferred_conditions), can_fail);
    std::erase_if(step.local_conditions, can_fail);
    std::erase_if(step.probe_conditions, can_fail);
  }

  // Whether index lookups or a hash table cost less depends on the sizes of both inputs, which are
  // at best estimated. The operator starts with the lookups, and builds the table as their cost
  // grows.
  [[gnu::noinline]] Result<PlannedSource> AddHashAlternative(const JoinStep& step,
                                                             PlannedSource probe) {
    Source& source = *step.source;
    if (!CanAdapt(step) || (step.has_single_outer_row && !step.is_correlated)) return probe;
    ASSIGN_OR_RETURN(const PlannedSource input, PlanSource(source, step.local_conditions, {}));
    PlanNode* scan = input.node->SkipFilter();
    if (!scan->Is<TableScanPlan>()) return probe;
    PlanNode* lookup = planner_.MakeHashLookup(scan, step.probe_conditions, source.extent);
    if (lookup->As<HashLookupPlan>().keys.empty()) return probe;
    lookup->inputs.push_back(probe.node);
    lookup->As<HashLookupPlan>().follows_settings = step.follows_settings;
    lookup->As<HashLookupPlan>().conditions = input.node->GetFilterConditions();
    if (!step.is_correlated) {
      lookup->As<HashLookupPlan>().estimate = {step.outer_row_count, step.build_cost};
    }
    return FilterMatches(step, lookup);
  }

  PlannedSource FilterMatches(const JoinStep& step, PlanNode* lookup) {
    ExpressionList conditions = step.probe_conditions;
    std::ranges::copy(step.deferred_conditions, std::back_inserter(conditions));
    return {planner_.MakeFilter(lookup, std::move(conditions))};
  }

  // `can_reorder` is true if nothing relies on the order of the outer rows.
  [[gnu::noinline]] PlanNode* MakeJoin(PlanNode* outer, PlanNode* inner, bool can_reorder) {
    JoinPlan join;
    const PlanNode* lookup = inner->SkipFilter();
    if (can_reorder && lookup->Is<HashLookupPlan>() && lookup->inputs.size() == 1) {
      for (Expression* value : lookup->As<HashLookupPlan>().values)
        join.outer_sort.keys.push_back({value});
    }
    return planner_.MakeNode(std::move(join), {outer, inner});
  }

  // Returns true if the left join of `step` has correlated equalities, and each reads its right
  // side.
  [[gnu::noinline]] static bool IsCorrelatedAfterJoin(const JoinStep& step,
                                                      std::span<const SlotIndex> outer_slots) {
    if (outer_slots.empty()) return false;
    ExpressionList correlated = step.conditions;
    ExtractConditions(correlated, MakeExtents(outer_slots));
    std::erase_if(correlated, std::not_fn(IsEquality));
    return !correlated.empty() &&
           ExtractConditions(correlated, {{step.source->right->extent}}).empty();
  }

  // The result is reopened with new values in `outer_slots`, if there are any.
  Result<PlannedSource> PlanFirstStep(JoinStep step, RequestedOrder order,
                                      std::span<const SlotIndex> outer_slots) {
    if (step.source->kind == SourceKind::kInnerJoin)
      return PlanNestedJoin(step, order, outer_slots);
    if (step.source->kind == SourceKind::kLeftJoin &&
        (HasOrderedLimit(order) || !IsCorrelatedAfterJoin(step, outer_slots)))
      return PlanLeftJoin(*step.source, step.conditions, order, outer_slots);
    ConsiderHashingCorrelatedInput(step, outer_slots);
    return step.uses_hash_lookup ? PlanCorrelatedInput(step, order) : PlanStep(step, order);
  }

  [[gnu::noinline]] Result<PlannedSource> PlanNestedJoin(const JoinStep& step, RequestedOrder order,
                                                         std::span<const SlotIndex> outer_slots) {
    return JoinPlanner(planner_, order, is_left_input_)
        .PlanInnerJoin({step.source}, step.conditions, outer_slots);
  }

  // The hash table of `step` has no order, reads all rows, and evaluates a subquery for those that
  // the correlation rejects. A subquery that gets the correlated conditions hashes its own tables.
  [[gnu::noinline]] Result<PlannedSource> PlanCorrelatedInput(const JoinStep& step,
                                                              RequestedOrder order) {
    Source& source = *step.source;
    const bool prefers_reopening = is_left_input_ || step.follows_settings || source.IsJoin();
    if (CanAdapt(step) && (prefers_reopening || HasOrderedLimit(order)))
      return PlanAdaptiveScan(step, order, prefers_reopening);
    const bool gains_from_conditions =
        source.kind == SourceKind::kTable
            ? HasOrderedLimit(order)
            : planner_.CanPushIntoSubquery(source, step.probe_conditions);
    return prefers_reopening && gains_from_conditions ? PlanSource(source, step.conditions, order)
                                                      : PlanStep(step, order);
  }

  // A scan of the correlated table of `step` finds a frequent key at once, and a hash table a rare
  // one. If the hash table cannot have the useful order of the scan, `prefers_scan` decides.
  [[gnu::noinline]] Result<PlannedSource> PlanAdaptiveScan(const JoinStep& step,
                                                           RequestedOrder order,
                                                           bool prefers_scan) {
    ExpressionList conditions = step.conditions;
    std::ranges::stable_partition(conditions, [&](Expression* condition) {
      return std::ranges::count(step.deferred_conditions, condition) == 0;
    });
    ASSIGN_OR_RETURN(PlannedSource scan, PlanSource(*step.source, conditions, order));
    if (!order.keys.empty() && !scan.HasUsefulOrder(order)) return PlanStep(step, order);
    ASSIGN_OR_RETURN(const PlannedSource rows, AddHashAlternative(step, scan));
    if (rows.node != scan.node &&
        StoreInIndexOrder(planner_.GetStatementBuilder(), *rows.node->SkipFilter())) {
      scan.node = rows.node;
      return scan;
    }
    return prefers_scan && HasOrderedLimit(order) ? scan : PlanStep(step, order);
  }

  [[gnu::noinline]] Result<PlannedSource> PlanInnerStep(JoinStep step,
                                                        std::span<const SlotIndex> outer_slots) {
    ProbeByCorrelatedConditions(step, outer_slots);
    if (!step.uses_hash_lookup) MarkReopened(*step.source);
    ASSIGN_OR_RETURN(const PlannedSource inner, PlanStep(step, {}));
    if (estimator_ != nullptr) {
      inner.node->estimated_row_count = step.match_count;
      if (PlanNode* lookup = inner.node->SkipFilter(); lookup->Is<HashLookupPlan>())
        lookup->estimated_row_count = step.match_count;
    }
    return inner;
  }

  Result<PlannedSource> PlanStep(const JoinStep& step, RequestedOrder order) {
    if (!step.uses_hash_lookup) {
      ASSIGN_OR_RETURN(const PlannedSource probe, PlanSource(*step.source, step.conditions, order));
      return order.keys.empty() && !order.has_limit ? AddHashAlternative(step, probe) : probe;
    }
    ASSIGN_OR_RETURN(const PlannedSource input,
                     PlanSource(*step.source, step.local_conditions, {}));
    PlanNode* lookup =
        planner_.MakeHashLookup(input.node, step.probe_conditions, step.source->extent);
    lookup->As<HashLookupPlan>().is_lazy =
        step.has_single_outer_row && step.source->kind == SourceKind::kTable;
    lookup->As<HashLookupPlan>().follows_settings = step.follows_settings;
    return FilterMatches(step, lookup);
  }

  Result<PlannedSource> PlanSource(Source& source, const ExpressionList& conditions,
                                   RequestedOrder order) {
    if (source.kind == SourceKind::kInnerJoin)
      return planner_.PlanJoin({&source}, conditions, order);
    if (source.kind == SourceKind::kLeftJoin) return PlanLeftJoin(source, conditions, order, {});
    if (source.kind == SourceKind::kFullJoin) return PlanFullJoin(source, conditions);
    return PlanJoinInput(planner_, source, conditions, order);
  }

  [[gnu::noinline]] Result<PlannedSource> PlanLeftJoin(Source& source, ExpressionList conditions,
                                                       RequestedOrder order,
                                                       std::span<const SlotIndex> outer_slots) {
    const ExpressionList left_conditions = ExtractConditions(conditions, {{source.right->extent}});
    const JoinStep step = MakeRightStep(
        source, planner_.EstimateSource(*source.left, left_conditions,
                                        estimator_ != nullptr ? order : RequestedOrder()));
    ASSIGN_OR_RETURN(const PlannedSource left,
                     JoinPlanner(planner_, order, /*is_left_input=*/true)
                         .PlanFirstStep({.source = source.left, .conditions = left_conditions},
                                        order, outer_slots));
    ASSIGN_OR_RETURN(const PlannedSource right, PlanInnerStep(step, outer_slots));
    PlanNode* join = MakeJoin(left.node, right.node, !left.HasUsefulOrder(order));
    join->As<JoinPlan>().nullable_slots = ListColumnSlots(*source.right);
    join->As<JoinPlan>().is_left_join = true;
    return PlannedSource{planner_.MakeFilter(join, std::move(conditions)), left.is_ordered,
                         left.presorted_key_count};
  }

  [[gnu::noinline]] Result<PlannedSource> PlanFullJoin(Source& source,
                                                       const ExpressionList& conditions) {
    Source* outer = source.left;
    Source* stored = source.right;
    if (estimator_ != nullptr && planner_.EstimateSource(*outer, {}).row_count <
                                     planner_.EstimateSource(*stored, {}).row_count)
      std::swap(outer, stored);
    ASSIGN_OR_RETURN(const PlannedSource left, PlanSource(*outer, {}, {}));
    ASSIGN_OR_RETURN(const PlannedSource right, PlanSource(*stored, {}, {}));
    FullJoinPlan join{.left_slots = ListColumnSlots(*outer)};
    AppendConjuncts(source.condition, join.conditions);
    const HashLookupPlan lookup = MatchHashKeys(join.conditions, stored->extent);
    join.keys = lookup.keys;
    for (Expression* value : lookup.values) join.outer_sort.keys.push_back({value});
    return PlannedSource{planner_.MakeFilter(
        planner_.MakeNode(std::move(join), {left.node, right.node}), conditions)};
  }

  PlanBuilder& planner_;
  Estimator* const estimator_ = planner_.FindEstimator();
  RequestedOrder order_;
  const bool is_left_input_;  // It plans the left input of a left join.
};

}  // namespace

Result<PlannedSource> PlanBuilder::PlanJoin(const std::vector<Source*>& sources,
                                            ExpressionList conditions, RequestedOrder order,
                                            std::span<const SlotIndex> outer_slots) {
  if (sources.empty()) {
    return PlannedSource{MakeFilter(MakeNode(ValuesPlan{}), std::move(conditions)),
                         /*is_ordered=*/true};
  }
  plan_.has_guessed |=
      (sources.size() > 1 || sources[0]->IsJoin()) && !LocksScannedRows(plan_.statement);
  return JoinPlanner(*this, order).PlanInnerJoin(sources, std::move(conditions), outer_slots);
}

Estimate PlanBuilder::EstimateSource(Source& source, const ExpressionList& conditions,
                                     RequestedOrder order) {
  return JoinPlanner(*this, order).EstimateSource(source, conditions);
}

}  // namespace tallydb::sql
