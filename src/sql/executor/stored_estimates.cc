#include "sql/executor/stored_estimates.h"

namespace tallydb::sql {
namespace {

// A hash table has up to this many slots for each entry.
constexpr size_t kSlotCountPerEntry = 2;

}  // namespace

void StoredEstimates::SetTransactionNumber(uint64_t transaction_number) {
  if (!results_ || transaction_number != transaction_number_)
    results_ = std::make_unique<Results>();
  transaction_number_ = transaction_number;
}

std::optional<size_t> StoredEstimates::FindExactCount(uint64_t key) const {
  const auto entry = results_->exact_counts.find(key);
  return entry != results_->exact_counts.end() ? std::optional(entry->second) : std::nullopt;
}

void StoredEstimates::AddExactCount(uint64_t key, size_t entry_count) {
  auto& counts = results_->exact_counts;
  if (results_->exact_count_reservation.TryGrowTo(
          budget_, (counts.size() + 1) * kSlotCountPerEntry * sizeof(*counts.begin())))
    counts.emplace(key, entry_count);
}

bool StoredEstimates::TryReserve(size_t size_bytes) {
  results_->size_bytes += size_bytes;
  results_->is_full =
      results_->is_full || !results_->reservation.TryGrowTo(budget_, results_->size_bytes);
  return !results_->is_full;
}

StoredEstimates::ScanSize StoredEstimates::GetEstimate(uint64_t key, ScanSize fallback,
                                                       absl::FunctionRef<ScanSize()> measure) {
  auto& estimates = results_->estimates;
  if (const auto entry = estimates.find(key); entry != estimates.end()) return entry->second;
  if (!TryReserve(kSlotCountPerEntry * sizeof(*estimates.begin()))) return fallback;
  const ScanSize size = measure();  // It can add other entries.
  return estimates[key] = size;
}

StoredEstimates::Sample StoredEstimates::GetSample(uint64_t key,
                                                   absl::FunctionRef<Sample()> measure) {
  auto& samples = results_->samples;
  if (const auto entry = samples.find(key); entry != samples.end()) return entry->second;
  if (results_->is_full) return {};
  Sample sample = measure();
  size_t size_bytes = kSlotCountPerEntry * sizeof(*samples.begin());
  for (const std::string& row : sample) size_bytes += sizeof(std::string) + row.size();
  if (!TryReserve(size_bytes)) return {};
  return samples[key] = std::move(sample);
}

ScopedPerRowCalls::ScopedPerRowCalls(const ExecutionEnvironment& environment,
                                     std::shared_ptr<StoredEstimates>& estimates) {
  if (environment.caller_estimates == nullptr || *environment.caller_estimates != nullptr) return;
  if (estimates == nullptr)
    estimates = std::make_shared<StoredEstimates>(*environment.memory_budget);
  session_estimates_ = environment.caller_estimates;
  *session_estimates_ = estimates.get();
}

}  // namespace tallydb::sql
