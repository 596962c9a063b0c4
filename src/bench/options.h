#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "client/connection_options.h"

namespace tallydb::bench {

inline constexpr int64_t kDefaultAccountCount = 100'000;

struct BenchmarkOptions {
  std::vector<HostAndPort> endpoints;  // Every node of the replica group.
  client::ConnectionOptions connection;

  std::string workload_name = "transfer";
  std::optional<int64_t> account_count;   // Default: that of the loaded table, if there is one.
  std::optional<int64_t> merchant_count;  // Default: 1% of the accounts.
  // "exclusive" or "escrow". Empty: escrow, if the server has the storage parameter.
  std::string row_locking;
  bool reloads_tables = false;
  bool checks_ledger = true;

  int connection_count = 64;
  int thread_count = 0;        // 0: derived from the core count.
  double rate_per_second = 0;  // Of transfers, with Poisson arrivals. 0: closed loop.
  // See EventBatching. 400 saves the client a fifth of its CPU time and lowers the measured p99,
  // but would delay the holder of a contended lock. See journal/decisions/latency-tail.md.
  int event_batch_interval_us = 0;
  double warmup_seconds = 2;
  double duration_seconds = 10;
  double progress_interval_seconds = 1;
  // Limits the wait for a primary, for the replicas, and for the last transactions' outcomes.
  double failover_timeout_seconds = 60;

  std::string history_path;  // Empty: no history is recorded.
  bool prints_json = false;
};

inline Duration ConvertSecondsToDuration(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}
inline double ConvertToSeconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

}  // namespace tallydb::bench
