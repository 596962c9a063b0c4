#include "base/file_system.h"

#include <gmock/gmock.h>

#include <cerrno>
#include <set>

#include "base/state_file.h"
#include "base/testing/simulated_file_system.h"
#include "base/testing/status_assertions.h"
#include "base/testing/temporary_directory.h"

namespace tallydb {
namespace {

using ::testing::ElementsAre;

void CheckFileOperations(FileSystem& file_system, const std::string& root) {
  const std::string directory = JoinPath(root, "directory");
  const std::string path = JoinPath(directory, "b");
  ASSERT_OK(CreateDurableDirectory(file_system, directory));
  ASSERT_OK(CreateDurableDirectory(file_system, directory));
  EXPECT_EQ(ReadWholeFile(file_system, path).GetStatus().GetCode(), StatusCode::kUndefinedFile);
  ASSERT_OK(WriteSyncedFile(file_system, path, "replaced"));
  ASSERT_OK(ReplaceFileAtomically(file_system, path, "abc"));
  ASSERT_OK(WriteSyncedFile(file_system, JoinPath(directory, "a"), ""));
  ASSERT_OK(GetValueOrAbort(file_system.OpenFile(path, OpenMode::kReadWrite))->Write(4, "e"));

  EXPECT_EQ(GetValueOrAbort(ReadWholeFile(file_system, path)), std::string("abc\0e", 5));
  EXPECT_THAT(GetValueOrAbort(file_system.ListDirectory(directory)), ElementsAre("a", "b"));
  ASSERT_OK(file_system.Remove(directory));
  ASSERT_OK(file_system.Remove(directory));
  EXPECT_FALSE(GetValueOrAbort(file_system.HasPath(path)));
}

TEST(FileSystemTest, PosixAndSimulatedFileSystemsAgree) {
  const TemporaryDirectory directory;
  CheckFileOperations(GetPosixFileSystem(), directory.GetPath());
  SimulatedFileSystem simulated;
  CheckFileOperations(simulated, "/");
}

TEST(FileSystemTest, RejectedDirectWriteUsesThePageCache) {
  const TemporaryDirectory directory;
  const std::string path = directory.GetChildPath("file");
  ASSERT_OK(WriteSyncedFile(GetPosixFileSystem(), path, ""));
  ASSERT_OK(GetValueOrAbort(GetPosixFileSystem().OpenFile(path, OpenMode::kDirect))->Write(0, "x"));
  EXPECT_EQ(GetValueOrAbort(ReadWholeFile(GetPosixFileSystem(), path)), "x");
}

TEST(SimulatedFileSystemTest, PowerLossKeepsAnySubsetOfUnsyncedSectorsAndNames) {
  std::set<std::string> outcomes;
  for (uint64_t seed = 0; seed < 200; ++seed) {
    SimulatedFileSystem file_system(seed);
    ASSERT_OK(WriteSyncedFile(file_system, "/file", std::string(2 * kSectorSizeBytes, 'a')));
    const auto file = GetValueOrAbort(file_system.OpenFile("/file", OpenMode::kReadWrite));
    ASSERT_OK(file->Write(0, std::string(2 * kSectorSizeBytes, 'b')));
    file_system.LosePower();

    EXPECT_EQ(file->Sync().GetCode(), StatusCode::kIoError);
    const Result<std::string> content = ReadWholeFile(file_system, "/file");
    outcomes.insert(content.IsOk() ? std::string{content->front(), content->back()} : "missing");
  }
  EXPECT_THAT(outcomes, ElementsAre("aa", "ab", "ba", "bb", "missing"));
}

TEST(StateFileTest, CrashLeavesTheOldOrTheNewPayload) {
  std::set<std::string> payloads;
  for (int seed = 0; seed < 200; ++seed) {
    SimulatedFileSystem file_system(seed);
    ASSERT_OK(WriteStateFile(file_system, "/state", 1, "old"));
    file_system.SetFaultInjector([count = seed % 8](FileOperation, const std::string&) mutable {
      return --count < 0 ? EIO : 0;
    });
    const bool is_written = WriteStateFile(file_system, "/state", 1, "new").IsOk();
    file_system.SetFaultInjector(nullptr);
    file_system.LosePower();

    const std::string payload = GetValueOrAbort(ReadStateFile(file_system, "/state", 1)).value();
    EXPECT_TRUE(!is_written || payload == "new") << "seed=" << seed;
    payloads.insert(payload);
  }
  EXPECT_THAT(payloads, ElementsAre("new", "old"));
}

TEST(StateFileTest, DistinguishesMissingDamagedAndNewerFiles) {
  SimulatedFileSystem file_system;
  EXPECT_EQ(GetValueOrAbort(ReadStateFile(file_system, "/state", 1)), std::nullopt);
  ASSERT_OK(WriteStateFile(file_system, "/state", 2, "payload"));
  EXPECT_EQ(ReadStateFile(file_system, "/state", 1).GetStatus().GetCode(),
            StatusCode::kFeatureNotSupported);
  file_system.CorruptByte("/state", 3);
  EXPECT_EQ(ReadStateFile(file_system, "/state", 2).GetStatus().GetCode(),
            StatusCode::kDataCorrupted);
}

}  // namespace
}  // namespace tallydb
