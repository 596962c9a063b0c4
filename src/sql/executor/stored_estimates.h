#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "sql/executor/execution_environment.h"
#include "sql/executor/records/memory_reservation.h"
#include "sql/planner/table_statistics.h"

namespace tallydb::sql {

// The first result of each measurement of ProbedStatistics, for the routines that one statement or
// loop calls for each row. Equal calls measure equal key ranges, and so select the same plan.
class StoredEstimates : public std::enable_shared_from_this<StoredEstimates> {
 public:
  using ScanSize = TableStatistics::ScanSize;
  using Sample = std::vector<std::string>;  // Encoded rows.

  explicit StoredEstimates(MemoryBudget& budget) : budget_(budget) {}

  // Call first. Discards the results of an earlier transaction, which a loop can have committed.
  void SetTransactionNumber(uint64_t transaction_number);

  // `key` is a hash that identifies the measurement.
  std::optional<size_t> FindExactCount(uint64_t key) const;
  // Requires entry_count < TableStatistics::kProbeSize. Without memory it stores nothing, since
  // the same snapshot gives the same count again.
  void AddExactCount(uint64_t key, size_t entry_count);

  // These return the stored result for `key`, and call `measure` if there is none. Once memory has
  // been refused, they return `fallback` or an empty sample for each other key.
  ScanSize GetEstimate(uint64_t key, ScanSize fallback, absl::FunctionRef<ScanSize()> measure);
  Sample GetSample(uint64_t key, absl::FunctionRef<Sample()> measure);
  bool HasEstimate(uint64_t key) const { return results_->estimates.contains(key); }

 private:
  struct Results {
    absl::flat_hash_map<uint64_t, uint8_t> exact_counts;
    MemoryReservation exact_count_reservation;
    absl::flat_hash_map<uint64_t, ScanSize> estimates;
    absl::flat_hash_map<uint64_t, Sample> samples;
    MemoryReservation reservation;  // For `estimates` and `samples`.
    size_t size_bytes = 0;
    bool is_full = false;
  };

  bool TryReserve(size_t size_bytes);

  MemoryBudget& budget_;
  uint64_t transaction_number_ = 0;
  std::unique_ptr<Results> results_;
};

// Sets ExecutionEnvironment::caller_estimates for its lifetime, unless an enclosing statement or
// loop has. The caller keeps `estimates`, which is initially null, for all its rows.
class ScopedPerRowCalls {
 public:
  ScopedPerRowCalls(const ExecutionEnvironment& environment,
                    std::shared_ptr<StoredEstimates>& estimates);
  ScopedPerRowCalls(const ScopedPerRowCalls&) = delete;
  ~ScopedPerRowCalls() {
    if (session_estimates_ != nullptr) *session_estimates_ = nullptr;
  }

 private:
  StoredEstimates** session_estimates_ = nullptr;
};

}  // namespace tallydb::sql
