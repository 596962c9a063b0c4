#pragma once

#include "base/status.h"
#include "bench/options.h"

namespace tallydb::bench {

// Loads the tables if they are missing, runs the workload, checks the ledger, and prints the
// report to stdout. The first SIGINT or SIGTERM during the run ends it early, with the check.
Status RunBenchmark(const BenchmarkOptions& options);

}  // namespace tallydb::bench
