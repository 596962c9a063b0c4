#include "base/spill_file.h"

#include <gmock/gmock.h>

#include "base/testing/page_cache.h"
#include "base/testing/status_assertions.h"

namespace tallydb {
namespace {

class SpillFileLimitsTest : public ::testing::Test {
 protected:
  ~SpillFileLimitsTest() override { SpillFile::SetLimits({}); }
  static auto CreateFile() { return SpillFile::Create(::testing::TempDir()); }
};

TEST_F(SpillFileLimitsTest, LimitsTheFileCount) {
  SpillFile::SetLimits({.maximum_file_count = 1});
  auto file = GetValueOrAbort(CreateFile());
  EXPECT_EQ(CreateFile().GetStatus().GetCode(), StatusCode::kConfigurationLimitExceeded);
  file.reset();
  EXPECT_TRUE(CreateFile().IsOk());
}

TEST_F(SpillFileLimitsTest, FilesShareTheGuaranteedSizeOnAFullDisk) {
  SpillFile::SetLimits(
      {.reserved_space_bytes = uint64_t{1} << 60, .guaranteed_size_bytes = 3 << 20});
  const std::string block(2 << 20, 'x');
  auto first_file = GetValueOrAbort(CreateFile());
  const auto second_file = GetValueOrAbort(CreateFile());
  EXPECT_TRUE(first_file->AppendBlock(block).IsOk());
  EXPECT_EQ(second_file->AppendBlock(block).GetStatus().GetCode(), StatusCode::kDiskFull);
  first_file.reset();
  EXPECT_TRUE(second_file->AppendBlock(block).IsOk());
}

TEST_F(SpillFileLimitsTest, LargeFileLeavesFewDirtyPages) {
  if (!CanObserveWriteback(::testing::TempDir())) GTEST_SKIP() << "no dirty page counts";
  const auto file = GetValueOrAbort(CreateFile());
  const std::string block(1 << 20, 'x');
  for (int count = 0; count < 40; ++count) ASSERT_TRUE(file->AppendBlock(block).IsOk());
  const auto sizes = SpillFile::ListSizesByDescriptor();
  ASSERT_EQ(sizes.size(), 1);
  EXPECT_LT(CountCachedPages(sizes.begin()->first, 0, 0).value_or(PageCounts{}).dirty_count, 256);
}

TEST_F(SpillFileLimitsTest, ManySmallFilesLeaveFewDirtyPages) {
  if (!CanObserveWriteback(::testing::TempDir())) GTEST_SKIP() << "no dirty page counts";
  const std::string block(200 << 10, 'x');
  std::vector<std::unique_ptr<SpillFile>> files;
  for (int count = 0; count < 320; ++count) {
    files.push_back(GetValueOrAbort(CreateFile()));
    ASSERT_TRUE(files.back()->AppendBlock(block).IsOk());
  }
  uint64_t dirty_bytes = 0;
  for (const auto& [descriptor, size_bytes] : SpillFile::ListSizesByDescriptor())
    dirty_bytes += CountCachedPages(descriptor, 0, 0).value_or(PageCounts{}).dirty_count * 4096;
  EXPECT_LE(dirty_bytes, 33 << 20);
}

}  // namespace
}  // namespace tallydb
