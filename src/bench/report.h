#pragma once

#include <optional>
#include <vector>

#include "bench/ledger_check.h"
#include "bench/options.h"
#include "bench/statistics.h"

namespace tallydb::bench {

// One progress interval, or the whole measurement.
struct IntervalSummary {
  double end_seconds = 0;  // Since the end of the warm-up.
  double commits_per_second = 0;
  double p50_ms = 0;
  double p99_ms = 0;
  double p999_ms = 0;
  double maximum_ms = 0;
  double replica_lag_ms = 0;  // The maximum.
  double longest_commit_gap_ms = 0;

  void SetLatencies(const LatencyHistogram& histogram);
  std::string ToString() const;
};

struct BenchmarkReport {
  int64_t account_count = 0;
  std::string row_locking;
  IntervalSummary summary;
  std::vector<IntervalSummary> intervals;
  Statistics measured;  // After the warm-up, including the transfers that finish after the end.
  Statistics total;     // Including the warm-up.
  double client_cpu_us_per_commit = 0;
  std::optional<GroupTotals> verified_ledger;
};

std::string FormatReport(const BenchmarkOptions& options, const BenchmarkReport& report);

}  // namespace tallydb::bench
