#include "transaction/key_prefetcher.h"

#include <gmock/gmock.h>

#include "transaction/testing/transaction_fixture.h"

namespace tallydb {
namespace {

using ::testing::ElementsAre;

constexpr KeyspaceId kTransfersKeyspace{ToInteger(kFirstUserKeyspace) + 1};
constexpr KeyspaceId kPostingsKeyspace{ToInteger(kFirstUserKeyspace) + 2};

// Has no rows, and records its lookups.
struct RecordingSnapshot final : EngineSnapshot {
  Result<ReadOutcome> Get(std::string_view key, ReadTier /*tier*/,
                          std::string& /*value*/) const override {
    keys.emplace_back(key);
    if (is_on_disk) ++fiber_read_count;
    return ReadOutcome::kNotFound;
  }
  std::unique_ptr<EngineCursor> OpenCursor(KeyRange /*range*/,
                                           ScanDirection /*direction*/) const override {
    return nullptr;
  }
  Result<bool> HasNewerVersion(std::string_view /*key*/) const override { return false; }

  mutable std::vector<std::string> keys;
  bool is_on_disk = true;
};

class KeyPrefetcherTest : public TransactionFixture {
 protected:
  KeyPrefetcherTest() {
    CommitRows({{"merchant", "0"}});
    EXPECT_EQ(LockRow(*Begin(), "merchant"), "0");  // Keeps it in the row cache.
    GetService().ReplaceSnapshot(snapshot_);
  }

  // Returns the keys of the engine lookups of a transfer that is rolled back.
  std::vector<std::string> RunTransfer(const std::string& id, bool is_contended) {
    snapshot_->keys.clear();
    auto transfer = Begin();
    EXPECT_TRUE(GetValueOrAbort(transfer->Insert(MakeKey(kTransfersKeyspace, id), "")));
    EXPECT_EQ(LockRow(*transfer, "merchant"), "0");
    std::future<std::string> waiter;
    if (is_contended) {
      waiter = RunAsync([this] { return LockRow(*Begin(), "merchant"); });
      WaitForLockWaiters(1);
    }
    EXPECT_TRUE(GetValueOrAbort(transfer->Insert(MakeKey(kPostingsKeyspace, id + "/1"), "")));
    transfer.reset();
    return snapshot_->keys;
  }

  const std::shared_ptr<RecordingSnapshot> snapshot_ = std::make_shared<RecordingSnapshot>();
};

TEST_F(KeyPrefetcherTest, PrefetchesDependentKeysOnlyWhileTheyNeedDiskUnderContendedLock) {
  EXPECT_EQ(RunTransfer("a", /*is_contended=*/false).size(), 2);
  EXPECT_EQ(RunTransfer("b", /*is_contended=*/true).size(), 2);
  EXPECT_THAT(RunTransfer("c", /*is_contended=*/false),
              ElementsAre(MakeKey(kPostingsKeyspace, "c"), MakeKey(kTransfersKeyspace, "c"),
                          MakeKey(kPostingsKeyspace, "c/1")));

  snapshot_->is_on_disk = false;
  for (int number = 0; number < 32; ++number) RunTransfer(std::to_string(number), false);
  EXPECT_EQ(RunTransfer("d", /*is_contended=*/true).size(), 2);
}

TEST_F(KeyPrefetcherTest, ReadsOnlyUnknownKeysAndStopsWithoutDiskReads) {
  KeyPrefetcher prefetcher;
  const auto transaction = Begin();
  for (const char* name : {"own 1", "own 2", "own 3", "own 4", "own 5"}) {
    EXPECT_FALSE(prefetcher.ExpectsDiskReads());
    ASSERT_OK(prefetcher.RunCheck([&] { return WriteRow(*transaction, name, "1"); }));
  }
  EXPECT_TRUE(prefetcher.ExpectsDiskReads());

  snapshot_->keys.clear();
  for (const char* name : {"a", "own 1", "merchant", "b"}) prefetcher.AddKey(MakeRowKey(name));
  prefetcher.PrefetchKeys(*transaction);
  EXPECT_THAT(snapshot_->keys, ElementsAre(MakeRowKey("a"), MakeRowKey("b")));

  for (int count = 0; count < 32; ++count) ASSERT_OK(prefetcher.RunCheck(MakeOkStatus));
  EXPECT_FALSE(prefetcher.ExpectsDiskReads());
}

using RowCacheAdmissionTest = TransactionFixture;

TEST_F(RowCacheAdmissionTest, InsertedKeyStaysOutOfTheRowCacheAlthoughItIsLockedTwice) {
  const auto count_misses = [&] {
    return database_.GetManager().GetStatistics().row_cache_miss_count;
  };
  for (int number = 0; number < 20'000; ++number) {
    const auto transaction = Begin();
    const std::string key = MakeRowKey(std::to_string(number));
    std::string value;
    ASSERT_OK(transaction->GetRowLocker().LockKeyIfAbsent(key, {}, value).GetStatus());
    ASSERT_TRUE(GetValueOrAbort(transaction->Insert(key, "1")));
    ASSERT_OK(transaction->Commit());
  }
  const uint64_t miss_count = count_misses();
  EXPECT_EQ(LockRow(*Begin(), "0"), "1");
  EXPECT_EQ(count_misses(), miss_count + 1);
}

}  // namespace
}  // namespace tallydb
