#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "sql/system/system_state.h"

namespace tallydb::sql {

// Equal for statements that differ only in their constants, comments and spaces.
struct StatementIdentity {
  uint64_t query_id = 0;
  std::string text;
};

// The counters of pg_stat_statements. Each event loop writes only its own shard, and allocates only
// at its first execution of a statement. Thread-safe.
class StatementStatistics {
 public:
  void RecordExecution(const std::shared_ptr<const StatementIdentity>& identity, uint32_t role_id,
                       Duration duration, uint64_t row_count);
  std::vector<SystemState::StatementSummary> ListSummaries();
  void Reset();

 private:
  using Key = std::pair<uint64_t, uint32_t>;  // The ids of the query and the role.
  struct Entry {
    std::shared_ptr<const StatementIdentity> identity;
    SystemState::ExecutionTotals totals;
    uint64_t recent_call_count = 0;  // Decays at each eviction.
  };
  struct alignas(64) Shard {
    void EvictRareEntries();

    std::mutex mutex;
    absl::flat_hash_map<Key, Entry> entries;
  };

  std::array<Shard, 256> shards_;
};

}  // namespace tallydb::sql
