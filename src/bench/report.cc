#include "bench/report.h"

#include <nlohmann/json.hpp>

namespace tallydb::bench {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(IntervalSummary, end_seconds, commits_per_second, p50_ms, p99_ms,
                                   p999_ms, maximum_ms, replica_lag_ms, longest_commit_gap_ms)

namespace {

double GetQuantileMilliseconds(const LatencyHistogram& histogram, double fraction) {
  return 1000 * ConvertToSeconds(histogram.GetQuantile(fraction));
}

std::string FormatJson(const BenchmarkOptions& options, const BenchmarkReport& report) {
  nlohmann::json json = report.summary;
  json.update({{"workload", options.workload_name},
               {"row_locking", report.row_locking},
               {"account_count", report.account_count},
               {"connection_count", options.connection_count},
               {"rate_per_second", options.rate_per_second},
               {"commit_count", report.total.commit_latency.GetCount()},
               {"read_count", report.total.read_latency.GetCount()},
               {"read_p50_ms", GetQuantileMilliseconds(report.measured.read_latency, 0.5)},
               {"read_p99_ms", GetQuantileMilliseconds(report.measured.read_latency, 0.99)},
               {"decline_count", report.total.decline_count},
               {"duplicate_count", report.total.duplicate_count},
               {"retry_count", report.total.retry_count},
               {"unknown_outcome_count", report.total.unknown_outcome_count},
               {"client_cpu_us_per_commit", report.client_cpu_us_per_commit},
               {"intervals", report.intervals}});
  if (report.verified_ledger) {
    json["verified_node_count"] = report.verified_ledger->node_count;
    json["ledger_row_count"] = report.verified_ledger->totals.transfer_count;
  }
  return json.dump() + "\n";
}

}  // namespace

void IntervalSummary::SetLatencies(const LatencyHistogram& histogram) {
  p50_ms = GetQuantileMilliseconds(histogram, 0.5);
  p99_ms = GetQuantileMilliseconds(histogram, 0.99);
  p999_ms = GetQuantileMilliseconds(histogram, 0.999);
  maximum_ms = 1000 * ConvertToSeconds(histogram.GetMaximum());
}

std::string IntervalSummary::ToString() const {
  return fmt::format(
      "{:.0f} commits/s, latency p50 {:.2f} p99 {:.2f} p99.9 {:.2f} max {:.2f} ms, "
      "replica lag {:.0f} ms",
      commits_per_second, p50_ms, p99_ms, p999_ms, maximum_ms, replica_lag_ms);
}

std::string FormatReport(const BenchmarkOptions& options, const BenchmarkReport& report) {
  if (options.prints_json) return FormatJson(options, report);
  const Statistics& total = report.total;
  std::string text;
  if (options.duration_seconds > 0) {
    text = fmt::format(
        "{}, {} accounts, {} connections, {}, row_locking: {}\n{}\n"
        "longest time without a commit: {:.0f} ms; client CPU: {:.1f} us per commit\n"
        "with warm-up: {} commits, {} reads, {} declines, {} duplicates, {} retries\n",
        options.workload_name, report.account_count, options.connection_count,
        options.rate_per_second > 0 ? fmt::format("open loop at {}/s", options.rate_per_second)
                                    : "closed loop",
        report.row_locking, report.summary.ToString(), report.summary.longest_commit_gap_ms,
        report.client_cpu_us_per_commit, total.commit_latency.GetCount(),
        total.read_latency.GetCount(), total.decline_count, total.duplicate_count,
        total.retry_count);
  }
  if (report.verified_ledger) {
    text += fmt::format(
        "ledger verified on {} of {} nodes: money conserved, {} rows, {} of them from this run\n",
        report.verified_ledger->node_count, options.endpoints.size(),
        report.verified_ledger->totals.transfer_count, total.commit_latency.GetCount());
  }
  return text;
}

}  // namespace tallydb::bench
