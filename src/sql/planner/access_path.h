#pragma once

// Matches conditions and orders with the indexes of a table. Its own estimates are rules that take
// every table to be large, so that a cached plan stays right as its table grows.

#include <span>

#include "sql/planner/plan.h"

namespace tallydb::sql {

inline constexpr double kAssumedTableRowCount = 1e6;
// An OR with up to this many operands can get one scan for each, whose filter repeats the earlier
// operands. A longer one can get one scan for a list of keys.
inline constexpr size_t kMaximumScanUnionSize = 128;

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
  // For a plan by cost. PlanJoin sets the last two.
  std::optional<double> row_limit;
  std::optional<double> sorted_row_count;  // The rows of the whole join.
  double read_fraction = 1;                // Of the rows, if they are in this order.
};

struct ScanChoice {
  AccessPath path;
  ExpressionList residual_conditions;  // Those that the key ranges do not enforce.
  Estimate estimate;
  bool is_ordered = false;
  size_t presorted_key_count =
      0;  // With has_bounded_sort and unless is_ordered: the keys that are in order.
};

// Returns one choice for each usable index, after that for the keyspace of the rows.
// `conditions` can read slots outside `source`. `indexes` is parallel to the secondary indexes of
// the table, and reads the slots of `source`.
std::vector<ScanChoice> ListAccessPaths(const Source& source, const ExpressionList& conditions,
                                        std::span<const IndexExpressions> indexes,
                                        RequestedOrder order);

// Returns true if the entries of a secondary index have each column slot that `is_read`.
bool IsCoveringPath(const Source& source, const AccessPath& path,
                    absl::FunctionRef<bool(SlotIndex)> is_read);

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
