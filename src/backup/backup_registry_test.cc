#include "backup/backup_registry.h"

#include <gtest/gtest.h>

namespace tallydb::backup {
namespace {

TEST(BackupRegistryTest, RefusesFutureIndexesAndUnboundedGrowth) {
  std::map<std::string, LogIndex> backups;
  const auto is_accepted = [&](const std::string& path, uint64_t end_index) {
    return CheckRegistration(backups, /*commit_index=*/LogIndex{7}, path, LogIndex{end_index})
        .IsOk();
  };
  EXPECT_TRUE(is_accepted("/new", 7));
  EXPECT_FALSE(is_accepted("/new", 8));
  EXPECT_FALSE(is_accepted(std::string(5000, 'x'), 7));

  while (backups.size() < 1000) backups.emplace(fmt::format("/{}", backups.size()), LogIndex{1});
  EXPECT_FALSE(is_accepted("/new", 7));
  EXPECT_TRUE(is_accepted("/0", 7));
}

}  // namespace
}  // namespace tallydb::backup
