#include "transaction/locks/row_cache_loader.h"

#include <thread>

#include "transaction/node_context.h"
#include "transaction/testing/transaction_fixture.h"

namespace tallydb {
namespace {

class RowCacheLoaderTest : public TransactionFixture {
 protected:
  static constexpr size_t kRowCount =
      3 * RowCacheLoader::kSampleKeyCount * RowCacheLoader::kMissesPerSampleKey / 2;

  explicit RowCacheLoaderTest(size_t cache_size_bytes = 64 << 20, double time_share = 1)
      : TransactionFixture(
            {.row_cache_size_bytes = cache_size_bytes, .row_cache_load_share = time_share}) {
    for (size_t index = 0; index < kRowCount; ++index) expected_rows_[MakeName(index)] = "initial";
    CommitRows(expected_rows_);
    database_.ChangeRole(NodeRole::kPrimary);
  }

  // Consecutive indexes are spread over the whole table.
  static std::string MakeName(size_t index) {
    return fmt::format("{:06}", index * 7919 % kRowCount);
  }

  RowCacheLoader& GetLoader() { return *database_.GetManager().GetNodeContext().row_cache_loader; }

  void StartLoad() {
    for (size_t index = 0; index < kRowCount; ++index)
      GetLoader().RecordMiss(MakeRowKey(MakeName(index)));
  }

  // Waits for the loader, and checks the value of every row.
  uint64_t CountMissingRows() {
    WaitUntil([&] { return !GetLoader().IsLoading(); });
    const uint64_t initial_count = database_.GetManager().GetStatistics().row_cache_miss_count;
    for (const auto& [name, value] : expected_rows_)
      EXPECT_EQ(LockRow(*Begin(), name), value) << name;
    return database_.GetManager().GetStatistics().row_cache_miss_count - initial_count;
  }

  Rows expected_rows_;
};

TEST_F(RowCacheLoaderTest, LoadsTheRowsBetweenFrequentMisses) {
  for (size_t index = 0; index < kRowCount * 3 / 4; ++index) LockRow(*Begin(), MakeName(index));
  EXPECT_LT(CountMissingRows(), kRowCount / 100);
}

TEST_F(RowCacheLoaderTest, KeepsConcurrentWrites) {
  StartLoad();
  for (size_t index = 0; index < 4000; ++index) {
    const std::string name = MakeName(index);
    CommitRows({{name, expected_rows_[name] = index % 2 == 0 ? "absent" : "changed"}});
  }
  EXPECT_LT(CountMissingRows(), kRowCount);
}

class PacedRowCacheLoaderTest : public RowCacheLoaderTest {
 protected:
  PacedRowCacheLoaderTest() : RowCacheLoaderTest(64 << 20, /*time_share=*/1e-6) {}
};

// Each of its twelve steps is followed by the maximum pause.
TEST_F(PacedRowCacheLoaderTest, PausesBetweenSteps) {
  const auto get_size = [&] { return database_.GetManager().GetStatistics().row_cache_size_bytes; };
  const uint64_t initial_size_bytes = get_size();
  StartLoad();
  WaitUntil([&] { return get_size() > initial_size_bytes; });
  std::this_thread::sleep_for(std::chrono::milliseconds(300));
  EXPECT_TRUE(GetLoader().IsLoading());
}

class SmallRowCacheLoaderTest : public RowCacheLoaderTest {
 protected:
  static constexpr size_t kCacheSizeBytes = 128 << 10;
  SmallRowCacheLoaderTest() : RowCacheLoaderTest(kCacheSizeBytes) {}
};

TEST_F(SmallRowCacheLoaderTest, AbandonsATableThatIsFarLargerThanTheCache) {
  StartLoad();
  WaitUntil([&] { return !GetLoader().IsLoading(); });
  EXPECT_LT(database_.GetManager().GetStatistics().row_cache_size_bytes, kCacheSizeBytes / 4);
}

}  // namespace
}  // namespace tallydb
