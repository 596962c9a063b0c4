#include "backup/encryption.h"

#include <gtest/gtest.h>

#include "base/scram.h"
#include "base/testing/status_assertions.h"
#include "base/testing/temporary_directory.h"

namespace tallydb::backup {
namespace {

class EncryptionTest : public testing::Test {
 protected:
  static constexpr size_t kSaltBytes = 32;
  static constexpr size_t kSegmentBytes = 64 << 10;
  static constexpr size_t kStoredSegmentBytes = kSegmentBytes + 16;

  void SetUp() override {
    ASSERT_OK(WriteSyncedFile(GetPosixFileSystem(), path_, std::string(64, 'a')));
    key_ = RepositoryKey::Load(path_)->BindToGroup("first");
  }

  static StatusCode GetReadCode(const RepositoryKey& key, const std::string& path) {
    return ReadWholeFile(key.GetFileSystem(), path).GetStatus().GetCode();
  }

  const TemporaryDirectory directory_;
  const std::string path_ = JoinPath(directory_.GetPath(), "file");
  RepositoryKey key_;
};

TEST_F(EncryptionTest, ReadsAnyRangeAfterAnyAppend) {
  const auto writer = key_.GetFileSystem().OpenFile(path_, OpenMode::kCreate);
  ASSERT_OK(writer);
  std::string expected;
  for (const size_t size_bytes : {size_t{0}, size_t{1}, kSegmentBytes - 1, 2 * kSegmentBytes + 7}) {
    const std::string bytes = GenerateRandomBytes(size_bytes);
    ASSERT_OK((*writer)->Write(expected.size(), bytes));
    expected += bytes;
    const auto reader = key_.GetFileSystem().OpenFile(path_, OpenMode::kReadOnly);
    ASSERT_OK(reader);
    for (size_t offset = 0; offset < expected.size() + kSegmentBytes; offset += kSegmentBytes / 2) {
      std::string actual(kSegmentBytes + 3, '\0');
      const Result<size_t> read_bytes = (*reader)->Read(offset, actual);
      ASSERT_OK(read_bytes);
      EXPECT_EQ(actual.substr(0, *read_bytes),
                expected.substr(std::min(offset, expected.size()), actual.size()));
    }
  }
  EXPECT_FALSE((*writer)->Write(0, "x").IsOk());
}

TEST_F(EncryptionTest, DetectsChangedMovedAndMissingSegments) {
  ASSERT_OK(
      ReplaceFileAtomically(key_.GetFileSystem(), path_, std::string(2 * kSegmentBytes, 'x')));
  const std::string stored = *ReadWholeFile(GetPosixFileSystem(), path_);
  const std::string salt = stored.substr(0, kSaltBytes);
  const auto get_segment = [&](size_t index) {
    return stored.substr(kSaltBytes + index * kStoredSegmentBytes, kStoredSegmentBytes);
  };
  std::vector<std::string> variants = {"",
                                       salt,
                                       stored + "x",
                                       salt + get_segment(0) + get_segment(1),
                                       salt + get_segment(0) + get_segment(2),
                                       salt + get_segment(1) + get_segment(0) + get_segment(2)};
  for (const size_t offset : {size_t{0}, kSaltBytes, stored.size() / 2, stored.size() - 1})
    variants.emplace_back(stored)[offset] ^= 1;
  for (const std::string& variant : variants) {
    ASSERT_OK(WriteSyncedFile(GetPosixFileSystem(), path_, variant));
    EXPECT_EQ(GetReadCode(key_, path_), StatusCode::kDataCorrupted) << &variant - variants.data();
  }
}

TEST_F(EncryptionTest, BindsAFileToItsGroupAndName) {
  ASSERT_OK(ReplaceFileAtomically(key_.GetFileSystem(), path_, "content"));
  EXPECT_OK(ReadWholeFile(key_.GetFileSystem(), path_));
  EXPECT_EQ(GetReadCode(key_.BindToGroup("second"), path_), StatusCode::kDataCorrupted);
  ASSERT_OK(GetPosixFileSystem().Rename(path_, path_ + "2"));
  EXPECT_EQ(GetReadCode(key_, path_ + "2"), StatusCode::kDataCorrupted);
}

}  // namespace
}  // namespace tallydb::backup
