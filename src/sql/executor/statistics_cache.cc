#include "sql/executor/statistics_cache.h"

namespace tallydb::sql {

StatisticsCache& GetStatisticsCache(const std::shared_ptr<const Catalog>& catalog,
                                    MonotonicTime now) {
  constexpr Duration kLifetime = std::chrono::seconds(1);
  constexpr size_t kMaximumSizeBytes = 256 << 10;
  constexpr size_t kMaximumRangeCount = 512;
  thread_local StatisticsCache cache;
  if (cache.catalog.lock() != catalog || now - cache.creation_time > kLifetime ||
      cache.size_bytes > kMaximumSizeBytes || cache.range_sizes.size() > kMaximumRangeCount)
    cache = {.catalog = catalog, .creation_time = now};
  return cache;
}

}  // namespace tallydb::sql
