#pragma once

// Chooses the index of a table scan. There are no statistics: every table is taken to be large, so
// a plan stays right as its table grows.

#include <span>

#include "sql/planner/plan.h"

namespace tallydb::sql {

inline constexpr double kAssumedTableRowCount = 1e6;

struct Estimate {
  double row_count = 1;
  double cost = 1;  // In rows read.

  void operator+=(Estimate other) { *this = {row_count + other.row_count, cost + other.cost}; }
};

// The order that would save a sort.
struct RequestedOrder {
  std::span<const SortKey> keys;
  bool has_limit = false;
  bool has_bounded_sort = false;  // A sort would know the limit, and so gain from presorted keys.
};

struct ScanChoice {
  AccessPath path;
  ExpressionList residual_conditions;  // Those that the key ranges do not enforce.
  Estimate estimate;
  bool is_ordered = false;
  size_t presorted_key_count =
      0;  // With has_bounded_sort and unless is_ordered: the keys that are in order.
};

// `conditions` can read slots outside `source`. `indexes` is parallel to the secondary indexes of
// the table, and reads the slots of `source`.
ScanChoice ChooseAccessPath(const Source& source, const ExpressionList& conditions,
                            std::span<const IndexExpressions> indexes, RequestedOrder order);

// Returns an empty selection unless the table of `source` is partitioned. `scan` was chosen for the
// other arguments.
PartitionSelection SelectPartitions(const Source& source, const ExpressionList& conditions,
                                    RequestedOrder order, const ScanChoice& scan);

// Returns the fraction of rows that `condition_count` unknown conditions are assumed to pass.
double EstimateSelectivity(size_t condition_count);

// If `condition` compares `slot` with a value that is independent of the slots `row`, returns that
// value and sets `comparison` to the relation of the slot to it. Otherwise returns null.
Expression* MatchSlotComparison(Expression& condition, SlotIndex slot, SlotRange row,
                                Comparison& comparison);

}  // namespace tallydb::sql
