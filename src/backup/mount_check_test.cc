#include "backup/mount_check.h"

#include <gtest/gtest.h>

#include <fstream>

#include "base/testing/temporary_directory.h"

namespace tallydb::backup {
namespace {

TEST(MountCheckTest, RefusesOnlyPathsBelowAnUnmountedVolume) {
  const TemporaryDirectory directory;
  const std::string configured_path = directory.GetPath() + "/fstab";
  const std::string mounted_path = directory.GetPath() + "/mounts";
  std::ofstream(configured_path) << "# Comment\nnas:/a /backup/ nfs defaults 0 0\n"
                                    "nas:/b /archive nfs defaults 0 0\n/dev/sdb none swap sw 0 0\n";
  std::ofstream(mounted_path) << "nas:/b /archive nfs rw 0 0\n";
  const auto is_accepted = [&](const std::string& path) {
    return CheckVolumeIsMounted(path, configured_path, mounted_path).IsOk();
  };

  EXPECT_FALSE(is_accepted("/backup"));
  EXPECT_FALSE(is_accepted("/backup/wallets"));
  EXPECT_TRUE(is_accepted("/backup2/wallets"));
  EXPECT_TRUE(is_accepted("/archive/wallets"));
}

TEST(MountCheckTest, KnowsSystemdUnitsAndAutofsMaps) {
  const TemporaryDirectory directory;
  const std::string& root = directory.GetPath();
  std::ofstream(root + "/backup.mount") << "[Mount]\nWhat=nas:/a\nWhere = /backup\n";
  std::ofstream(root + "/archive.mount") << "[Mount]\nWhat=nas:/b\nWhere=/archive\n#Where=/local\n";
  std::ofstream(root + "/auto.master") << "# /local none\n/nas auto.nas\n/- auto.direct\n"
                                       << "+auto.master\n+dir:" << root << "\n";
  std::ofstream(root + "/site.autofs") << "/included auto.nas\n/- file,sun:auto.typed\n";
  std::ofstream(root + "/auto.typed") << "/typed -rw nas:/d\n";
  std::ofstream(root + "/auto.direct") << "/direct -rw nas:/c\n";
  std::ofstream(root + "/mounts") << "nas:/b /archive nfs rw 0 0\n";
  const auto is_accepted = [&](const std::string& path) {
    return CheckVolumeIsMounted(path, root + "/fstab", root + "/mounts",
                                {{root}, root + "/auto.master"})
        .IsOk();
  };

  EXPECT_FALSE(is_accepted("/backup/wallets"));
  EXPECT_FALSE(is_accepted("/nas/backup/wallets"));
  EXPECT_FALSE(is_accepted("/direct/wallets"));
  EXPECT_FALSE(is_accepted("/included/backup/wallets"));
  EXPECT_FALSE(is_accepted("/typed/wallets"));
  EXPECT_TRUE(is_accepted("/archive/wallets"));
  EXPECT_TRUE(is_accepted("/local/wallets"));
}

}  // namespace
}  // namespace tallydb::backup
