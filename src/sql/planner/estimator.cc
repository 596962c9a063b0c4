#include "sql/planner/estimator.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "base/fiber.h"
#include "sql/analyzer/properties.h"
#include "sql/planner/plan_builder.h"
#include "sql/types/row_codec.h"

namespace tallydb::sql {
namespace {

constexpr size_t kMaximumEstimateStepCount = 20'000;
// For conditions whose values are unknown before the execution.
constexpr double kUnknownConditionSelectivity = 1.0 / 3;
constexpr double kUnknownIntervalSelectivity = 0.005;
// SequentialReader fetches the rows of an index scan that ascend this often.
constexpr double kSequentialFraction = 0.9;

double GuessBoundSelectivity(const AccessPath& path, const AccessPath& known) {
  const bool has_unknown_lower_bound = path.lower_bound.value != known.lower_bound.value;
  const bool has_unknown_upper_bound = path.upper_bound.value != known.upper_bound.value;
  if (!has_unknown_lower_bound && !has_unknown_upper_bound &&
      path.like_pattern == known.like_pattern)
    return 1;
  const bool is_interval = has_unknown_lower_bound && has_unknown_upper_bound &&
                           !CanEvaluateBeforeExecution(path.lower_bound.value);
  return is_interval ? kUnknownIntervalSelectivity : kUnknownConditionSelectivity;
}

}  // namespace

Estimator::Estimator(const AnalyzedStatement& statement, const CostInputs& inputs)
    : statement_(statement), inputs_(inputs) {
  evaluator_.Begin(inputs.context, inputs.parameters);
  evaluator_.SetArena(arena_);
  evaluator_.GetContext().is_folding_constants = true;
}

bool Estimator::CountStep() {
  YieldIfTimeSliceExpired();
  step_count_ += IsStackNearlyFull() ? kMaximumEstimateStepCount : 1;
  return IsReliable();
}

bool Estimator::IsReliable() const {
  return step_count_ < kMaximumEstimateStepCount && statistics_.IsReliable();
}

double Estimator::EstimateTableSize(const Table& table) {
  return std::max(1.0, statistics_.MeasureScan(table, {}, evaluator_).entry_count);
}

void Estimator::RestrictPartitions(const Table& table, const AccessPath& pruning) {
  if (!table.IsPartitioned()) return;
  const AccessPath known = KeepKnownValues(pruning);
  statistics_.RestrictPartitions(table, known, evaluator_);
  prunes_for_each_run_ = known.equalities.size() < pruning.equalities.size() ||
                         GuessBoundSelectivity(pruning, known) == kUnknownIntervalSelectivity;
}

AccessPath Estimator::KeepKnownValues(const AccessPath& path) {
  AccessPath known = path;
  const auto is_known = [](const KeyEquality& equality) {
    return (equality.value == nullptr || CanEvaluateBeforeExecution(equality.value)) &&
           std::ranges::all_of(equality.list_values, CanEvaluateBeforeExecution);
  };
  known.equalities.erase(std::ranges::find_if_not(known.equalities, is_known),
                         known.equalities.end());
  const bool has_all_equalities = known.equalities.size() == path.equalities.size();
  known.is_point &= has_all_equalities;
  known.excludes_nulls &= has_all_equalities;
  for (Expression** value :
       {&known.lower_bound.value, &known.upper_bound.value, &known.like_pattern}) {
    if (*value != nullptr && (!has_all_equalities || !CanEvaluateBeforeExecution(*value)))
      *value = nullptr;
  }
  std::erase_if(known.row_bounds, [&](const RowBound& bound) {
    return !has_all_equalities || !std::ranges::all_of(bound.values, CanEvaluateBeforeExecution);
  });
  return known;
}

bool Estimator::IsCovering(const Source& source, const AccessPath& path) const {
  return IsCoveringPath(source, path,
                        [&](SlotIndex slot) { return statement_.slots[slot].is_used; });
}

Estimate Estimator::EstimateScan(const Source& source, const AccessPath& path) {
  const Table& table = *source.table;
  const double lookup_cost = inputs_.is_serializable ? 1 : kLookupCost;
  if (!path.token_conditions.empty()) {
    constexpr double kTokenSelectivity = 0.001;
    const double row_count = std::max(1.0, EstimateTableSize(table) * kTokenSelectivity);
    return {row_count, kSeekCost + row_count * (1 + lookup_cost)};
  }
  const AccessPath known = KeepKnownValues(path);
  if (path.is_point && !known.is_point) return {1, lookup_cost};
  arena_.Reset();
  const TableStatistics::ScanSize size = statistics_.MeasureScan(table, known, evaluator_);
  double entry_count = size.entry_count;
  if (known.equalities.size() < path.equalities.size()) {
    entry_count =
        std::min(entry_count, size.range_count * statistics_.EstimateEntriesPerKey(
                                                     table, path.index, path.equalities.size()));
  }
  entry_count *= GuessBoundSelectivity(path, known);

  double entry_cost = 1;
  if (path.index != nullptr && !IsCovering(source, path)) {
    const double ascending_fraction =
        path.is_backward ? 1 - size.ascending_fraction : size.ascending_fraction;
    const bool is_sequential = size.row_distance > 0 && ascending_fraction >= kSequentialFraction &&
                               known.equalities.size() == path.equalities.size();
    entry_cost += is_sequential ? std::min(1 + size.row_distance, lookup_cost) : lookup_cost;
  }
  const double range_cost = path.is_point || inputs_.is_serializable ? lookup_cost : kSeekCost;
  const double partition_count = prunes_for_each_run_ ? 1 : size.partition_count;
  return {entry_count, partition_count * size.range_count * range_cost + entry_count * entry_cost};
}

bool Estimator::IsClustered(const Source& source, const AccessPath& path) {
  const TableStatistics::ScanSize size =
      statistics_.MeasureScan(*source.table, KeepKnownValues(path), evaluator_);
  const double row_distance = path.index == nullptr ? 1 : size.row_distance;
  return row_distance > 0 && size.entry_count * row_distance < EstimateTableSize(*source.table) / 4;
}

double Estimator::EstimateColumnDistinctCount(const Table& table, int column_index) {
  const double row_count = EstimateTableSize(table);
  for (const Index* index : table.ListIndexes()) {
    if (index->columns[0].column_index != column_index || !index->is_valid || index->IsInverted() ||
        !index->predicate.empty())
      continue;
    if (index->is_unique && index->columns.size() == 1) return row_count;
    return row_count / statistics_.EstimateEntriesPerKey(table, index, 1);
  }
  const std::vector<TableStatistics::Row>& rows = statistics_.GetSampleRows(table);
  absl::flat_hash_set<std::string> keys;
  for (const TableStatistics::Row& row : rows) {
    std::string key;
    AppendRowValue(key, row[column_index]);
    keys.insert(std::move(key));
  }
  const auto sampled_count = static_cast<double>(keys.size());
  return keys.size() * 2 <= rows.size()
             ? sampled_count
             : row_count * sampled_count / static_cast<double>(rows.size());
}

std::optional<double> Estimator::EstimateDistinctCount(Expression* value) {
  value = StripOrderPreservingCasts(value);
  if (value->kind != ExpressionKind::kSlot) return std::nullopt;
  const auto [entry, is_new] = distinct_counts_.try_emplace(value->index);
  if (!is_new) return entry->second;
  const auto source = std::ranges::find_if(statement_.sources, [&](const Source& other) {
    return other.kind == SourceKind::kTable && other.columns.Contains(value->index);
  });
  if (source == statement_.sources.end()) return std::nullopt;
  return entry->second = std::max(1.0, EstimateColumnDistinctCount(
                                           *source->table, value->index - source->columns.begin));
}

std::optional<double> Estimator::EstimateGroupCount(std::span<const GroupKey> keys) {
  double group_count = 1;
  for (const GroupKey& key : keys) {
    if (key.is_dependent) continue;
    const std::optional<double> distinct_count = EstimateDistinctCount(key.value);
    if (!distinct_count) return std::nullopt;
    group_count *= *distinct_count;
  }
  return group_count;
}

double Estimator::MeasureSampleSelectivity(const Source& source, const ExpressionList& conditions) {
  // Keeps the result above 0 if no sampled row passes.
  constexpr double kAssumedMatchCount = 0.5;
  const auto [entry, is_new] = sample_selectivities_.try_emplace({&source, conditions});
  if (!is_new && !source.table->IsPartitioned()) return entry->second;
  Evaluator evaluator(source.columns.end);
  evaluator.Begin(evaluator_.GetContext(), inputs_.parameters);
  const std::vector<TableStatistics::Row>& rows = statistics_.GetSampleRows(*source.table);
  double match_count = kAssumedMatchCount;
  for (const TableStatistics::Row& row : rows) {
    std::ranges::copy(row, evaluator.GetSlots(source.columns).begin());
    arena_.Reset();
    const Result<bool> is_match = evaluator.TestConditions(conditions);
    if (is_match.IsOk() && *is_match) ++match_count;
    if ((&row - rows.data()) % 16 == 0) YieldIfTimeSliceExpired();
  }
  return entry->second = match_count / (static_cast<double>(rows.size()) + kAssumedMatchCount);
}

double Estimator::GuessSelectivity(const Source& source, Expression& condition, double row_count) {
  if (!ReadsSlotIn(condition, source.extent)) return 1;
  const HashLookupPlan equality = MatchHashKeys({&condition}, source.extent);
  if (equality.keys.empty()) return kUnknownConditionSelectivity;
  const std::optional<double> distinct_count = EstimateDistinctCount(equality.keys[0].value);
  if (!distinct_count && ReadsOnlySlotsIn(condition, source.extent))
    return kUnknownConditionSelectivity;
  return 1 / std::max({1.0, distinct_count.value_or(row_count),
                       EstimateDistinctCount(equality.values[0]).value_or(1)});
}

double Estimator::EstimateSelectivity(const Source& source, const ExpressionList& conditions,
                                      double row_count) {
  double selectivity = 1;
  ExpressionList sampled_conditions;
  for (Expression* condition : conditions) {
    if (source.kind == SourceKind::kTable && CanTestAnyRow(condition, source.columns)) {
      sampled_conditions.push_back(condition);
    } else {
      selectivity *= GuessSelectivity(source, *condition, row_count);
    }
  }
  return sampled_conditions.empty()
             ? selectivity
             : selectivity * MeasureSampleSelectivity(source, sampled_conditions);
}

std::optional<double> Estimator::EstimateRowLimit(const LimitPlan& limit) {
  if (limit.limit == nullptr) return std::nullopt;
  double row_count = 0;
  for (const Expression* count : {limit.offset, limit.limit}) {
    if (count == nullptr) continue;
    Value value;
    if (!CanEvaluateBeforeExecution(count) || !evaluator_.Evaluate(*count, value).IsOk() ||
        value.IsNull())
      return std::nullopt;
    row_count += static_cast<double>(value.GetInteger());
  }
  return std::max(1.0, row_count);
}

double Estimator::EstimateNodeRowCount(const PlanNode& node) {
  double input_row_count = node.inputs.empty() ? 1 : 0;
  for (const PlanNode* input : node.inputs) input_row_count += input->estimated_row_count;
  return VisitPayload(
      node,
      [&](const TableScanPlan& plan) {
        RestrictPartitions(*plan.source->table, plan.partitions.pruning);
        return EstimateScan(*plan.source, plan.access).row_count;
      },
      [&](const JoinPlan& plan) {
        return node.inputs[0]->estimated_row_count *
               std::max(node.inputs[1]->estimated_row_count, plan.is_left_join ? 1.0 : 0.0);
      },
      [&](const AggregatePlan& plan) {
        return std::min(input_row_count,
                        EstimateGroupCount(plan.group_keys).value_or(input_row_count));
      },
      [&](const LimitPlan& plan) {
        return std::min(input_row_count, EstimateRowLimit(plan).value_or(input_row_count));
      },
      [&](const auto&) { return input_row_count; });
}

}  // namespace tallydb::sql
