#include "log/log_manifest.h"

#include <gmock/gmock.h>

#include <filesystem>
#include <future>

#include "base/file_reclaimer.h"
#include "base/testing/status_assertions.h"
#include "base/testing/temporary_directory.h"

namespace tallydb {
namespace {

int CountDescriptors(const std::string& target_path) {
  int count = 0;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd"))
    count += std::filesystem::read_symlink(entry, error) == target_path ? 1 : 0;
  return count;
}

TEST(LogManifestTest, ABackgroundThreadFreesTheReplacedFile) {
  const TemporaryDirectory directory;
  const std::string path = directory.GetChildPath("log");
  ASSERT_OK(GetPosixFileSystem().CreateDirectory(path));
  const std::string deleted_path = std::filesystem::canonical(path) / "manifest (deleted)";
  ASSERT_OK(WriteLogManifest(GetPosixFileSystem(), path, {}));
  std::promise<void> resumption;
  PostFileRelease([future = resumption.get_future()] { future.wait(); });
  ASSERT_OK(WriteLogManifest(GetPosixFileSystem(), path, {}));
  EXPECT_EQ(CountDescriptors(deleted_path), 1);

  std::promise<void> completion;
  const std::future<void> completed = completion.get_future();
  PostFileRelease([completion = std::move(completion)]() mutable { completion.set_value(); });
  resumption.set_value();
  completed.wait();
  EXPECT_EQ(CountDescriptors(deleted_path), 0);
}

}  // namespace
}  // namespace tallydb
