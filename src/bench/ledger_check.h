#pragma once

#include <cstdint>

#include "bench/group_monitor.h"
#include "bench/schema.h"

namespace tallydb::bench {

struct LedgerTotals {
  int64_t account_count = 0;
  int64_t balance_sum = 0;
  int64_t version_sum = 0;
  int64_t checksum = 0;  // Changes if money moves between accounts.
  int64_t transfer_count = 0;
  int64_t amount_sum = 0;

  bool operator==(const LedgerTotals&) const = default;
  std::string ToString() const;
};

// Scans both tables, which must not be changing. Removes the response timeout of `connection`.
Result<LedgerTotals> ReadTotals(client::Connection& connection, const Schema& schema);

// Checks that exactly `commit_count` transfers with the sum `committed_amount` lead from `before`
// to `after`.
Status CheckTotals(const LedgerTotals& before, const LedgerTotals& after, int64_t commit_count,
                   int64_t committed_amount);

struct GroupTotals {
  LedgerTotals totals;
  int node_count = 0;  // The nodes that are up.
};

// Reads the totals from every node that is up, after it has caught up. Fails if they differ.
Result<GroupTotals> ReadGroupTotals(const BenchmarkOptions& options, const GroupMonitor& monitor,
                                    const Schema& schema);

}  // namespace tallydb::bench
