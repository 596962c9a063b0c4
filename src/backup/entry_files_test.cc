#include "backup/entry_files.h"

#include <gtest/gtest.h>

#include "base/testing/simulated_file_system.h"
#include "base/testing/status_assertions.h"

namespace tallydb::backup {
namespace {

std::vector<LogEntry> MakeEntries(uint64_t first_index, uint64_t last_index) {
  std::vector<LogEntry> entries;
  for (uint64_t index = first_index; index <= last_index; ++index) {
    entries.push_back(LogEntry::Create({Epoch{1}, LogIndex{index}}, EntryType::kNoOp, {}, ""));
  }
  return entries;
}

// Returns the index before the first missing entry.
LogIndex ReadUntilGap(EntryFiles& files, LogIndex index) {
  while (true) {
    const std::vector<LogEntry> entries = GetValueOrAbort(files.ReadEntries(index + 1));
    if (entries.empty()) return index;
    for (const LogEntry& entry : entries) EXPECT_EQ(entry.GetIndex(), ++index);
  }
}

TEST(EntryFilesTest, ReadsOverlappingFilesAcrossSubdirectoriesUpToAGap) {
  SimulatedFileSystem file_system;
  EntryFiles files(file_system, "/archive");
  EXPECT_EQ(GetValueOrAbort(files.FindLastIndex()), LogIndex{0});
  ASSERT_OK(files.AddFile(MakeEntries(99'990, 100'010), NodeId{1}));
  ASSERT_OK(files.AddFile(MakeEntries(100'005, 100'020), NodeId{2}));
  ASSERT_OK(files.AddFile(MakeEntries(100'022, 100'030), NodeId{2}));
  file_system.LosePower(PowerLossMode::kDropUnsynced);

  EXPECT_EQ(GetValueOrAbort(files.FindLastIndex()), LogIndex{100'030});
  EXPECT_EQ(ReadUntilGap(files, LogIndex{99'993}), LogIndex{100'020});
}

TEST(EntryFilesTest, UsesTheCopyOfAnotherNodeForADamagedFile) {
  SimulatedFileSystem file_system;
  EntryFiles files(file_system, "/archive");
  ASSERT_OK(files.AddFile(MakeEntries(1, 9), NodeId{1}));
  ASSERT_OK(files.AddFile(MakeEntries(1, 9), NodeId{2}));
  file_system.CorruptByte("/archive/00000000000000/00000000000001-00000000000009-1.entries", 50);

  EXPECT_EQ(ReadUntilGap(files, LogIndex{0}), LogIndex{9});
}

}  // namespace
}  // namespace tallydb::backup
