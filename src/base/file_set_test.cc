#include "base/file_set.h"

#include <gmock/gmock.h>

#include "base/testing/status_assertions.h"
#include "base/testing/temporary_directory.h"

namespace tallydb {
namespace {

TEST(FileSetTest, RecordRoundTrips) {
  const TemporaryDirectory directory;
  const std::string path = directory.GetChildPath("FILES");
  EXPECT_EQ(GetValueOrAbort(ReadFileSet(GetPosixFileSystem(), path)), std::nullopt);
  const FileSet set{{Epoch{3}, LogIndex{700}}, {{"a", 5, 0}, {"b", uint64_t{1} << 40}}};
  ASSERT_OK(WriteFileSet(GetPosixFileSystem(), path, set));
  EXPECT_EQ(GetValueOrAbort(ReadFileSet(GetPosixFileSystem(), path)), set);
}

TEST(FileSetTest, VerifierFindsAChangedATruncatedAndAMissingFile) {
  const TemporaryDirectory directory;
  FileSystem& file_system = GetPosixFileSystem();
  const std::string path = directory.GetChildPath("member");
  const std::string content(17 * FileVerifier::kBlockSizeBytes + 123, 'x');
  const auto verify_file = [&] {
    return FileVerifier(file_system, GetParentDirectory(path),
                        {"member", content.size(), ComputeChecksum(content)})
        .VerifyRemainingBlocks()
        .GetCode();
  };
  EXPECT_EQ(verify_file(), StatusCode::kDataCorrupted);
  for (const std::string& damaged : {content.substr(1), content.substr(1) + "y", content + "x"}) {
    ASSERT_OK(WriteSyncedFile(file_system, path, damaged));
    EXPECT_EQ(verify_file(), StatusCode::kDataCorrupted);
  }
  ASSERT_OK(WriteSyncedFile(file_system, path, content));
  EXPECT_EQ(verify_file(), StatusCode::kSuccessfulCompletion);
}

}  // namespace
}  // namespace tallydb
