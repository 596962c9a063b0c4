// Chooses the indexes that read a table.

#include <algorithm>

#include "sql/analyzer/expression_rewriter.h"
#include "sql/analyzer/properties.h"
#include "sql/planner/plan_builder.h"

namespace tallydb::sql {
namespace {

// A scan below a LIMIT can meet rejected rows before it meets the others. It is charged for this
// share of them, according to whether the matching rows seem to be clustered.
constexpr double kClusteredRejectionShare = 0.5;
constexpr double kUniformRejectionShare = 0.01;

double SumCosts(const std::vector<ScanChoice>& scans) {
  double cost = 0;
  for (const ScanChoice& scan : scans) cost += scan.estimate.cost;
  return cost;
}

bool HasKeyCondition(const ScanChoice& choice) {
  const AccessPath& path = choice.path;
  return !path.equalities.empty() || path.lower_bound.value || path.upper_bound.value ||
         path.like_pattern;
}

bool IsPartialIndexScan(const ScanChoice& choice) {
  return choice.path.index != nullptr && !choice.path.index->predicate.empty();
}

// IN and BETWEEN bind a long operand with kLet. Repeats one that is the key of an index instead.
ExpressionList ExpandIndexedOperands(StatementBuilder& builder, const ExpressionList& conditions,
                                     std::span<const IndexExpressions> indexes) {
  ExpressionList expanded;
  for (Expression* condition : conditions) {
    const auto has_operand = [&](const IndexExpressions& index) {
      return std::ranges::any_of(index.keys, [&](Expression* key) {
        return AreExpressionsEqual(*StripOrderPreservingCasts(key),
                                   *StripOrderPreservingCasts(condition->arguments[0]));
      });
    };
    Expression* body = nullptr;
    // The conjuncts of a policy would lose its security level.
    if (condition->kind == ExpressionKind::kLet && condition->security_level == 0 &&
        condition->guarded_slot < 0 && CanRepeatCheaply(condition) &&
        std::ranges::any_of(indexes, has_operand)) {
      bool has_inner_operand = false;
      body = RewriteExpression(builder, condition->arguments[1], [&](Expression* node) {
        has_inner_operand |= node->kind == ExpressionKind::kLet;
        return node->kind == ExpressionKind::kOperand ? condition->arguments[0] : nullptr;
      });
      if (has_inner_operand) body = nullptr;
    }
    if (body != nullptr) {
      AppendConjuncts(body, expanded);
    } else {
      expanded.push_back(condition);
    }
  }
  return expanded;
}

}  // namespace

// Measures as many conditions as possible in indexes, and takes the results to be independent.
double PlanBuilder::EstimateMatchingRowCount(const Source& source, ExpressionList conditions) {
  std::optional<double> row_count;
  for (size_t previous_count = SIZE_MAX;
       !conditions.empty() && conditions.size() < previous_count;) {
    previous_count = conditions.size();
    std::optional<double> entry_count;
    for (ScanChoice& choice :
         ListAccessPaths(source, conditions, index_expressions_.at(&source), {})) {
      if (!choice.path.token_conditions.empty()) continue;  // Its size is not measured.
      if (IsPartialIndexScan(choice) ? row_count.has_value() : !HasKeyCondition(choice)) continue;
      if (row_count && choice.residual_conditions.size() == previous_count) continue;
      const double count = estimator_->EstimateScan(source, choice.path).row_count;
      if (entry_count && *entry_count <= count) continue;
      entry_count = count;
      conditions = std::move(choice.residual_conditions);
    }
    if (!entry_count) break;
    row_count = row_count
                    ? *row_count *
                          std::min(1.0, *entry_count / estimator_->EstimateTableSize(*source.table))
                    : entry_count;
  }
  if (row_count && conditions.empty()) return *row_count;
  const double table_size = estimator_->EstimateTableSize(*source.table);
  return row_count.value_or(table_size) *
         estimator_->EstimateSelectivity(source, conditions, table_size);
}

void PlanBuilder::EstimateChoices(const Source& source, const ExpressionList& conditions,
                                  RequestedOrder order, std::vector<ScanChoice>& choices) {
  const double row_count = EstimateMatchingRowCount(source, conditions);
  for (ScanChoice& choice : choices) {
    const Estimate scan = estimator_->EstimateScan(source, choice.path);
    const double cost = scan.cost + scan.row_count * kConditionCost *
                                        static_cast<double>(choice.residual_conditions.size());
    choice.estimate = {row_count,
                       choice.is_ordered
                           ? cost
                           : cost + order.sorted_row_count.value_or(row_count) * kStoredRowCost};
    if (order.read_fraction == 1 || scan.row_count < 1 ||
        (!choice.is_ordered && choice.presorted_key_count == 0))
      continue;

    double returned_fraction = order.read_fraction;
    if (!choice.is_ordered) {  // An incremental sort reads its last group to the end.
      const size_t column_count =
          std::min(choice.path.equalities.size() + 1, choice.path.key_columns.size());
      returned_fraction += estimator_->GetInputs().statistics.EstimateEntriesPerKey(
                               *source.table, choice.path.index, column_count) /
                           scan.row_count;
    }
    const bool is_clustered = std::ranges::any_of(choices, [&](const ScanChoice& other) {
      return &other != &choice && HasKeyCondition(other) &&
             estimator_->IsClustered(source, other.path);
    });
    const double rejected_fraction =
        std::max(0.0, 1 - row_count / scan.row_count) *
        (is_clustered ? kClusteredRejectionShare : kUniformRejectionShare);
    choice.estimate = {row_count * std::min(1.0, returned_fraction),
                       cost * std::min(1.0, returned_fraction + rejected_fraction)};
  }
}

ScanChoice PlanBuilder::ChooseAccessPath(const Source& source, const ExpressionList& conditions,
                                         RequestedOrder order) {
  std::vector<ScanChoice> choices =
      ListAccessPaths(source, conditions, index_expressions_.at(&source), order);
  const auto get_cost = [](const ScanChoice& choice) { return choice.estimate.cost; };
  auto best = std::ranges::min_element(choices, {}, get_cost);
  if (chooses_by_cost_)
    estimator_->RestrictPartitions(*source.table,
                                   SelectPartitions(source, conditions, {}, {}).pruning);
  // The lookup of one unique key takes its locks differently, so it must not depend on estimates.
  if (best->path.is_point && !best->path.HasArray()) {
    if (chooses_by_cost_)
      best->estimate = {std::min(1.0, EstimateMatchingRowCount(source, conditions)),
                        estimator_->EstimateScan(source, best->path).cost};
    return std::move(*best);
  }
  plan_.has_guessed |=
      !source.reads_latest && !best->path.is_point &&
      std::ranges::count_if(choices, [&](const ScanChoice& choice) {
        return HasKeyCondition(choice) || (choice.is_ordered && !order.keys.empty());
      }) > 1;
  if (!chooses_by_cost_) return std::move(*best);
  EstimateChoices(source, conditions, order, choices);
  best = std::ranges::min_element(choices, {}, get_cost);
  // A condition that another index would have enforced still protects the others.
  std::ranges::stable_partition(best->residual_conditions, [&](const Expression* condition) {
    return !CanFailForSomeRow(condition, source.columns);
  });
  return std::move(*best);
}

std::vector<ScanChoice> PlanBuilder::ChooseScans(const Source& source, ExpressionList conditions,
                                                 RequestedOrder order) {
  conditions = ExpandIndexedOperands(builder_, conditions, index_expressions_.at(&source));
  std::vector<ScanChoice> best = {ChooseAccessPath(source, conditions, order)};
  if (chooses_by_cost_ ? best[0].path.is_point : !best[0].path.equalities.empty()) return best;
  for (Expression* condition : conditions) {
    if (condition->kind != ExpressionKind::kOr || !CanRepeat(condition) ||
        condition->arguments.size() > kMaximumScanUnionSize) {
      continue;
    }
    ExpressionList other_conditions = conditions;
    std::erase(other_conditions, condition);
    std::vector<ScanChoice> scans;
    ExpressionList exclusions;  // Reject the rows that an earlier scan has produced.
    for (Expression* operand : condition->arguments) {
      ExpressionList scan_conditions = other_conditions;
      AppendConjuncts(operand, scan_conditions);
      ScanChoice& scan = scans.emplace_back(ChooseAccessPath(source, scan_conditions, {}));
      scan.is_ordered = false;
      if (scans.size() == 1 && !order.keys.empty())
        scan.estimate.cost += order.sorted_row_count.value_or(0) * kStoredRowCost;
      std::ranges::copy(exclusions, std::back_inserter(scan.residual_conditions));
      exclusions.push_back(
          builder_.MakeNot(builder_.MakeExpression(ExpressionKind::kIsTrue, kBoolType, {operand})));
    }
    if (SumCosts(scans) < SumCosts(best)) best = std::move(scans);
  }
  return best;
}

}  // namespace tallydb::sql
