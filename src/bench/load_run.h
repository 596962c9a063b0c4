#pragma once

#include <atomic>

#include "bench/report.h"
#include "bench/run_context.h"

namespace tallydb::bench {

// Connects, runs the warm-up and the measurement, and waits for every transfer's outcome. Prints
// progress to stderr, and stores the measurements in `report`, whose account_count must be set.
// The measurement ends early when `is_interrupted` becomes true.
Status RunLoad(RunContext& context, int64_t merchant_count, const std::atomic<bool>& is_interrupted,
               BenchmarkReport& report);

}  // namespace tallydb::bench
