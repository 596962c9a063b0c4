#include <gtest/gtest.h>

#include "engine/rocks/compaction_pacer.h"
#include "engine/rocks/page_cache_admission.h"

namespace tallydb::rocks {
namespace {

TEST(PageCacheAdmissionTest, IsSelectiveOnlyWhileTheFilesFarExceedTheMemory) {
  PageCacheAdmission admission(1 << 30);
  admission.AddFile(uint64_t{2} << 30);
  EXPECT_FALSE(admission.IsSelective());
  admission.AddFile(1 << 30);
  EXPECT_TRUE(admission.IsSelective());
  admission.RemoveFile(1 << 30);
  EXPECT_FALSE(admission.IsSelective());
}

TEST(PageCacheAdmissionTest, AdmitsABlockAtItsSecondMiss) {
  PageCacheAdmission admission(1 << 30);
  int first_miss_admission_count = 0;
  for (uint64_t block_number = 0; block_number < 100'000; ++block_number) {
    first_miss_admission_count += admission.RecordMiss(3, block_number * 4100);
    ASSERT_TRUE(admission.RecordMiss(3, block_number * 4100));
  }
  EXPECT_LT(first_miss_admission_count, 100);
}

TEST(CompactionPacerTest, TheRateGrowsWithEitherBacklog) {
  const uint64_t minimum_rate = ComputeCompactionRate(0, -8);
  EXPECT_GT(minimum_rate, 0);
  EXPECT_GT(ComputeCompactionRate(uint64_t{16} << 30, 0), 10 * minimum_rate);
  // Writes slow down at 24 files above the trigger.
  EXPECT_GT(ComputeCompactionRate(0, 16), 10 * minimum_rate);
}

TEST(CompactionPacerTest, TheSoftLimitIsLiftedOnlyFarBelowItself) {
  constexpr uint64_t kLimitBytes = 6400;
  uint64_t limit_bytes = kLimitBytes;
  for (const auto& [pending_bytes, is_lifted] : {std::pair(0, false),
                                                 {100, true},
                                                 {0, true},
                                                 {3000, true},
                                                 {3200, false},
                                                 {3000, false},
                                                 {2000, true}}) {
    limit_bytes = ChooseSoftBacklogLimit(pending_bytes, limit_bytes, kLimitBytes);
    EXPECT_EQ(limit_bytes, is_lifted ? 0 : kLimitBytes) << pending_bytes;
  }
}

}  // namespace
}  // namespace tallydb::rocks
