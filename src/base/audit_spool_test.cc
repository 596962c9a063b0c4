#include "base/audit_spool.h"

#include <gtest/gtest.h>

#include "base/testing/simulated_file_system.h"

namespace tallydb {
namespace {

constexpr char kSpoolPath[] = "/audit-spool";

std::vector<std::string> RecoverSpooledLines(FileSystem& file_system) {
  return *AuditSpool(file_system, kSpoolPath).RecoverLines();
}

TEST(AuditSpoolTest, KeepsLinesUntilAllAreReleased) {
  SimulatedFileSystem file_system;
  ASSERT_TRUE(WriteSyncedFile(file_system, kSpoolPath, "first\nincomplete line").IsOk());
  AuditSpool spool(file_system, kSpoolPath);
  EXPECT_EQ(*spool.RecoverLines(), std::vector<std::string>{"first\n"});
  ASSERT_TRUE(spool.AppendLine("second\n").IsOk());
  ASSERT_TRUE(spool.ReleaseLine(6).IsOk());
  EXPECT_EQ(RecoverSpooledLines(file_system), (std::vector<std::string>{"first\n", "second\n"}));
  ASSERT_TRUE(spool.ReleaseLine(7).IsOk());
  EXPECT_TRUE(RecoverSpooledLines(file_system).empty());
}

TEST(AuditSpoolTest, StaysBoundedUnderConstantBacklog) {
  constexpr size_t kLineSizeBytes = AuditSpool::kMaximumReleasedBytes / 4;
  const auto make_line = [](int letter) {
    return std::string(kLineSizeBytes - 1, static_cast<char>(letter)) + '\n';
  };
  SimulatedFileSystem file_system;
  AuditSpool spool(file_system, kSpoolPath);
  ASSERT_TRUE(spool.AppendLine(make_line('a')).IsOk());
  for (int letter = 'b'; letter <= 'z'; ++letter) {
    ASSERT_TRUE(spool.AppendLine(make_line(letter)).IsOk());
    ASSERT_TRUE(spool.ReleaseLine(kLineSizeBytes).IsOk());
    const std::vector<std::string> lines = RecoverSpooledLines(file_system);
    ASSERT_TRUE(!lines.empty() && lines.back() == make_line(letter));
    ASSERT_LE(lines.size(), 5);
  }
}

}  // namespace
}  // namespace tallydb
