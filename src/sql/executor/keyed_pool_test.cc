#include "sql/executor/keyed_pool.h"

#include <gtest/gtest.h>

namespace tallydb::sql {
namespace {

TEST(KeyedPoolTest, KeepsAFrequentKeyAndStaysWithinItsCapacity) {
  constexpr int kCapacity = 16;
  using Object = std::shared_ptr<int>;
  const Object counter = std::make_shared<int>();
  KeyedPool<Object> pool(kCapacity);
  int miss_count = 0;
  for (uint64_t key = 1; key <= 1000; ++key) {
    std::unique_ptr<Object> object = pool.Take(0);
    miss_count += object == nullptr ? 1 : 0;
    pool.Add(0, std::make_unique<Object>(counter));
    object.reset();
    EXPECT_EQ(pool.Take(key), nullptr);
    pool.Add(key, std::make_unique<Object>(counter));
    EXPECT_LE(counter.use_count() - 1, kCapacity);
  }
  EXPECT_LT(miss_count, 1000 / (kCapacity / 2));
}

}  // namespace
}  // namespace tallydb::sql
