#include "base/file_reclaimer.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>
#include <set>
#include <thread>

#include "base/file_system.h"
#include "base/testing/status_assertions.h"
#include "base/testing/temporary_directory.h"

namespace tallydb {
namespace {

class FileReclaimerTest : public ::testing::Test {
 protected:
  static constexpr size_t kSizeBytes = 20 << 20;

  void SetUp() override {
    ASSERT_OK(WriteSyncedFile(GetPosixFileSystem(), path_, std::string(kSizeBytes, 'x')));
  }

  // Unlinks path_, and returns the sizes that the file has until its descriptor is closed.
  std::set<size_t> ReclaimAndCollectSizes() { return CollectSizes(StartReclamation()); }

  // Unlinks path_, and returns the descriptor that the reclaimer has taken over.
  int StartReclamation() {
    const int descriptor = open(path_.c_str(), O_WRONLY | O_CLOEXEC);
    unlink(path_.c_str());
    ReclaimFileGradually(descriptor, kSizeBytes);
    return descriptor;
  }

  static std::set<size_t> CollectSizes(int descriptor) {
    std::set<size_t> sizes;
    // An fstat of the descriptor would race with its close.
    const std::string descriptor_path = "/proc/self/fd/" + std::to_string(descriptor);
    for (struct stat attributes{}; stat(descriptor_path.c_str(), &attributes) == 0;) {
      sizes.insert(attributes.st_size);
      std::this_thread::yield();
    }
    return sizes;
  }

  const TemporaryDirectory directory_;
  const std::string path_ = directory_.GetChildPath("file");
};

TEST_F(FileReclaimerTest, TruncatesAnUnreferencedFileInSteps) {
  EXPECT_THAT(ReclaimAndCollectSizes(), ::testing::Contains(::testing::Lt(kSizeBytes)));
}

TEST_F(FileReclaimerTest, KeepsTheContentOfAHardLink) {
  const std::string link_path = directory_.GetChildPath("link");
  ASSERT_OK(CreateHardLink(path_, link_path));
  ReclaimAndCollectSizes();
  EXPECT_EQ(GetValueOrAbort(ReadWholeFile(GetPosixFileSystem(), link_path)).size(), kSizeBytes);
}

TEST_F(FileReclaimerTest, KeepsTheContentForAReaderAndTruncatesAfterItsClose) {
  auto file = GetValueOrAbort(GetPosixFileSystem().OpenFile(path_, OpenMode::kReadOnly));
  const int descriptor = StartReclamation();
  // The reclaimer works in order, so it has examined the first file when it has freed a second one.
  SetUp();
  ReclaimAndCollectSizes();
  EXPECT_EQ(GetValueOrAbort(file->GetSizeBytes()), kSizeBytes);
  file.reset();
  EXPECT_THAT(CollectSizes(descriptor), ::testing::Contains(::testing::Lt(kSizeBytes)));
}

TEST_F(FileReclaimerTest, KeepsNoDescriptorAfterAFailedRemoval) {
  const std::string kept_path = directory_.GetChildPath("kept");
  ASSERT_OK(WriteSyncedFile(GetPosixFileSystem(), kept_path, std::string(kSizeBytes, 'x')));
  const int busy_descriptor = StartReclamation();  // Delays the next file in the queue.
  RemoveFileGradually(kept_path, [] {});
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    std::error_code error;
    EXPECT_FALSE(std::filesystem::equivalent(entry.path(), kept_path, error)) << entry.path();
  }
  CollectSizes(busy_descriptor);
}

TEST_F(FileReclaimerTest, RemovesTheNameAtOnce) {
  ASSERT_OK(GetPosixFileSystem().RemoveGradually(path_));
  EXPECT_FALSE(GetValueOrAbort(GetPosixFileSystem().HasPath(path_)));
  EXPECT_OK(GetPosixFileSystem().RemoveGradually(path_));
}

}  // namespace
}  // namespace tallydb
