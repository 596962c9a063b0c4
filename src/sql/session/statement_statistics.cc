#include "sql/session/statement_statistics.h"

#include <algorithm>

#include "base/thread_index.h"

namespace tallydb::sql {
namespace {

constexpr size_t kMaximumShardStatementCount = 1000;

void AddTotals(SystemState::ExecutionTotals& sum, const SystemState::ExecutionTotals& part) {
  sum.call_count += part.call_count;
  sum.row_count += part.row_count;
  sum.total_ms += part.total_ms;
  sum.total_squared_ms += part.total_squared_ms;
  sum.minimum_ms = std::min(sum.minimum_ms, part.minimum_ms);
  sum.maximum_ms = std::max(sum.maximum_ms, part.maximum_ms);
}

}  // namespace

void StatementStatistics::RecordExecution(const std::shared_ptr<const StatementIdentity>& identity,
                                          uint32_t role_id, Duration duration, uint64_t row_count) {
  const double time_ms = std::chrono::duration<double, std::milli>(duration).count();
  const Key key{identity->query_id, role_id};
  Shard& shard = shards_[GetThreadIndex() % shards_.size()];
  const std::lock_guard lock(shard.mutex);
  auto entry = shard.entries.find(key);
  if (entry == shard.entries.end()) [[unlikely]] {
    if (shard.entries.size() == kMaximumShardStatementCount) shard.EvictRareEntries();
    entry = shard.entries.emplace(key, Entry{identity}).first;
  }
  AddTotals(entry->second.totals, {1, row_count, time_ms, time_ms * time_ms, time_ms, time_ms});
  ++entry->second.recent_call_count;
}

void StatementStatistics::Shard::EvictRareEntries() {
  std::vector<std::pair<uint64_t, Key>> ranking;
  ranking.reserve(entries.size());
  for (auto& [key, entry] : entries) {
    ranking.emplace_back(entry.recent_call_count, key);
    entry.recent_call_count -= entry.recent_call_count / 16;
  }
  std::ranges::sort(ranking);
  for (const auto& [count, key] : std::span(ranking).first(ranking.size() / 4)) entries.erase(key);
}

std::vector<SystemState::StatementSummary> StatementStatistics::ListSummaries() {
  absl::flat_hash_map<Key, Entry> sums;
  for (Shard& shard : shards_) {
    const std::lock_guard lock(shard.mutex);
    for (const auto& [key, entry] : shard.entries) {
      const auto [sum, is_new] = sums.try_emplace(key, entry);
      if (!is_new) AddTotals(sum->second.totals, entry.totals);
    }
  }
  std::vector<SystemState::StatementSummary> summaries;
  summaries.reserve(sums.size());
  for (const auto& [key, sum] : sums)
    summaries.push_back({key.second, key.first, sum.identity->text, sum.totals});
  return summaries;
}

void StatementStatistics::Reset() {
  for (Shard& shard : shards_) {
    const std::lock_guard lock(shard.mutex);
    shard.entries.clear();
  }
}

}  // namespace tallydb::sql
