#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/clock.h"
#include "sql/planner/table_statistics.h"

namespace tallydb::sql {

// The recent measurements of large key ranges, which change slowly. Each thread has its own.
struct StatisticsCache {
  static constexpr double kMinimumEntryCount = 10'000;

  std::map<std::pair<std::string, std::string>, TableStatistics::ScanSize> range_sizes;
  std::map<std::pair<KeyspaceId, size_t>, double> entries_per_key;
  std::map<KeyspaceId, std::vector<std::string>> samples;  // Encoded rows.
  size_t size_bytes = 0;                                   // Of the keys and rows.

  std::weak_ptr<const Catalog> catalog;
  MonotonicTime creation_time;
};

// Returns the calling thread's cache, which it first clears if that is a second old, too large or
// that of another catalog. The result is valid until the fiber suspends.
StatisticsCache& GetStatisticsCache(const std::shared_ptr<const Catalog>& catalog,
                                    MonotonicTime now);

}  // namespace tallydb::sql
