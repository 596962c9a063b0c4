#include "transaction/locks/row_cache.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "engine/keyspace.h"

namespace tallydb {
namespace {

TEST(RowCacheTest, KeepsPendingVersionsAndEvictsPublishedOnes) {
  constexpr size_t kCapacityBytes = 64 << 10;
  constexpr uint64_t kPendingCount = 50;
  RowCache cache;
  std::map<std::string, std::pair<std::string, LogIndex>> expected_versions;
  std::mt19937 random(1);
  for (uint64_t number = kPendingCount; number < 30'000; ++number) {
    const std::string key = MakeKey(kFirstUserKeyspace) + std::to_string(random() % 2000);
    const std::string value(random() % 400, static_cast<char>(number));
    const LogIndex published_index{number - kPendingCount};
    RowEntry* found = cache.FindEntry(key, HashRowKey(key));
    RowEntry& entry = cache.SetValue(found ? *found : cache.AddEntry(key, HashRowKey(key)), value);
    entry.version.presence = RowPresence::kPresent;
    entry.version.AddDependency(LogIndex{number});
    entry.is_worth_caching = random() % 4 != 0;
    expected_versions[key] = {value, LogIndex{number}};
    cache.RetireEntry(entry, published_index, kCapacityBytes);
    ASSERT_LE(cache.GetSizeBytes(), kCapacityBytes + kCapacityBytes / 8);

    if (number % 100 != 0) continue;
    for (const auto& [expected_key, expected] : expected_versions) {
      const RowEntry* cached = cache.FindEntry(expected_key, HashRowKey(expected_key));
      ASSERT_TRUE(cached ? cached->GetValue() == expected.first
                         : expected.second <= published_index);
    }
  }
  cache.EraseUnlockedEntries();
  EXPECT_EQ(cache.GetSizeBytes(), cache.GetSlotCount() * sizeof(uint64_t));
}

TEST(RowCacheTest, ErasesPublishedTransientEntriesBelowItsCapacity) {
  RowCache cache;
  for (uint64_t number = 1; number < 10'000; ++number) {
    const std::string key = MakeKey(kFirstUserKeyspace) + std::to_string(number);
    RowEntry& entry = cache.AddEntry(key, HashRowKey(key));
    entry.version.AddDependency(LogIndex{number});
    cache.RetireEntry(entry, LogIndex{number - 1}, /*capacity_bytes=*/1 << 20);
    ASSERT_NE(cache.FindEntry(key, HashRowKey(key)), nullptr);
    ASSERT_LE(cache.GetSizeBytes(), 4096);
  }
}

TEST(ErasedWritesTest, BoundsEveryWriteButExcludesUnwrittenKeysFromRecentOnes) {
  for (const uint64_t first_index : {uint64_t{1}, uint64_t{1} << 60}) {
    ErasedWrites writes;
    std::map<uint64_t, LogIndex> last_indexes;
    std::mt19937_64 random(1);
    constexpr uint64_t kWriteCount = 5000;
    for (uint64_t number = 0; number < kWriteCount; ++number) {
      const uint64_t hash = HashRowKey(std::to_string(random() % 1000));
      const LogIndex index{first_index + number + random() % 20};
      writes.AddWrite(hash, index);
      last_indexes[hash] = std::max(last_indexes[hash], index);
    }
    for (const auto& [hash, index] : last_indexes) ASSERT_GE(writes.GetWriteBound(hash), index);
    for (int count = 0; first_index == 1 && count < 1000; ++count)
      ASSERT_LT(writes.GetWriteBound(random()), LogIndex{kWriteCount - 100});
  }
}

}  // namespace
}  // namespace tallydb
