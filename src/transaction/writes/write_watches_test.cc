#include "transaction/writes/write_watches.h"

#include <gtest/gtest.h>

namespace tallydb {
namespace {

TEST(WriteWatchesTest, LargeCommitOfAnyWriterMakesTheKeysIncomplete) {
  constexpr uint32_t kTableId = 7;
  const auto has_keys_after_commit = [](HeldTableLock lock) {
    WriteWatches watches;
    const auto watch = watches.AddWatch(kTableId, kFirstUserKeyspace);
    LockOwner owner(ConnectionId{1});
    owner.table_locks.push_back(lock);
    watches.RecordLargeCommit(owner);
    return watches.RemoveWatch(watch).keys.has_value();
  };
  EXPECT_FALSE(has_keys_after_commit({kTableId, TableLockMode::kRowExclusive}));
  // REFRESH MATERIALIZED VIEW CONCURRENTLY holds only this mode.
  EXPECT_FALSE(has_keys_after_commit({kTableId, TableLockMode::kExclusive}));
  EXPECT_TRUE(has_keys_after_commit({kTableId, TableLockMode::kShareUpdateExclusive}));
  EXPECT_TRUE(has_keys_after_commit({kTableId + 1, TableLockMode::kRowExclusive}));
}

}  // namespace
}  // namespace tallydb
