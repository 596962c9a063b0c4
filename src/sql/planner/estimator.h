#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>

#include "sql/planner/access_path.h"
#include "sql/planner/table_statistics.h"

namespace tallydb::sql {

// What one execution gives to the planner. Everything must outlive the planning.
struct CostInputs {
  TableStatistics& statistics;
  const EvaluationContext& context;
  std::span<const Value> parameters;
  // Every row that is read can cause a serialization failure, so a lookup costs no more than a row.
  bool is_serializable = false;
  size_t hash_table_limit_bytes = 0;
  bool keeps_rules = false;  // The estimates only annotate the plan.
  bool is_repeated = false;  // See StabilizeRowOrders.
  bool is_generic =
      false;  // `parameters` affect only the estimates, so the plan is valid for others.
};

// The costs of other work, in the unit of kLookupCost.
inline constexpr double kConditionCost = 0.3;
inline constexpr double kHashProbeCost = 2;
inline constexpr double kStoredRowCost = 4;  // In a hash table or a sort.

// Estimates row counts and costs for the parameter values of one execution.
class Estimator {
 public:
  Estimator(const AnalyzedStatement& statement, const CostInputs& inputs);

  const CostInputs& GetInputs() const { return inputs_; }

  // Call before the estimates for one scan of `table`.
  void RestrictPartitions(const Table& table, const AccessPath& pruning);
  double EstimateTableSize(const Table& table);
  // Returns the entries that one run of `path` reads, and the cost of reading their rows.
  Estimate EstimateScan(const Source& source, const AccessPath& path);
  // Returns true if the rows of `path` seem to lie in a small part of their table.
  bool IsClustered(const Source& source, const AccessPath& path);
  // Returns the fraction of the `row_count` rows of `source` that pass `conditions`.
  double EstimateSelectivity(const Source& source, const ExpressionList& conditions,
                             double row_count);
  // Returns nothing unless each key is a column of a table.
  std::optional<double> EstimateGroupCount(std::span<const GroupKey> keys);
  // Returns the number of rows that a Limit node reads, if it is known.
  std::optional<double> EstimateRowLimit(const LimitPlan& limit);
  // Derives the row count of `node` from those of its inputs.
  double EstimateNodeRowCount(const PlanNode& node);

  // Call for each estimate of a FROM item. Returns false once planning has taken too many.
  bool CountStep();
  bool IsReliable() const;

 private:
  // Returns `path` up to its first value that is unknown before the execution.
  static AccessPath KeepKnownValues(const AccessPath& path);
  bool IsCovering(const Source& source, const AccessPath& path) const;
  std::optional<double> EstimateDistinctCount(Expression* value);
  double EstimateColumnDistinctCount(const Table& table, int column_index);
  double MeasureSampleSelectivity(const Source& source, const ExpressionList& conditions);
  double GuessSelectivity(const Source& source, Expression& condition, double row_count);

  const AnalyzedStatement& statement_;
  const CostInputs& inputs_;
  TableStatistics& statistics_ = inputs_.statistics;
  Arena arena_;
  Evaluator evaluator_;
  absl::flat_hash_map<SlotIndex, std::optional<double>> distinct_counts_;
  std::map<std::pair<const Source*, ExpressionList>, double> sample_selectivities_;
  size_t step_count_ = 0;
  bool prunes_for_each_run_ = false;  // The outer row selects few of the restricted partitions.
};

}  // namespace tallydb::sql
