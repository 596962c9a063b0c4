#pragma once

// The counters of pg_stat_user_tables and pg_stat_user_indexes, since the start of the process.
// Each thread has its own copy, so that event loops share no cache line. Thread-safe.

#include <array>
#include <atomic>
#include <map>
#include <memory>

#include "sql/catalog/catalog.h"

namespace tallydb::sql {

enum class UsageCounter : uint8_t { kScans, kReadRows, kInsertedRows, kUpdatedRows, kDeletedRows };

class alignas(64) RelationUsage {
 public:
  void Add(UsageCounter counter, uint64_t count = 1) {
    counts_[ToInteger(counter)].fetch_add(count, std::memory_order_relaxed);
  }
  uint64_t GetCount(UsageCounter counter) const { return counts_[ToInteger(counter)]; }
  void AddAll(const RelationUsage& other);
  void Reset();

 private:
  std::array<std::atomic<uint64_t>, 5> counts_{};
};

// Returns the calling thread's counters of a table or an index.
std::shared_ptr<RelationUsage> GetThreadRelationUsage(ObjectId relation_id);

std::map<ObjectId, RelationUsage> SumRelationUsage();
void ResetRelationUsage();
// Frees the unreferenced counters of the relations that `catalog` lacks.
void PruneRelationUsage(const Catalog& catalog);

}  // namespace tallydb::sql
