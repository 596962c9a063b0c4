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

Status AddEntries(EntryFiles& files, const std::vector<LogEntry>& entries, NodeId writer_id,
                  EntryChecksum previous_checksum = kUnknownChecksum) {
  return files.AddFile(entries, previous_checksum, writer_id, kLatestGroupFormat);
}

// Returns the index before the first missing entry.
LogIndex ReadUntilGap(EntryFiles& files, LogIndex index) {
  while (true) {
    const std::vector<LogEntry> entries =
        GetValueOrAbort(files.ReadEntries(index + 1, kUnknownChecksum));
    if (entries.empty()) return index;
    for (const LogEntry& entry : entries) EXPECT_EQ(entry.GetIndex(), ++index);
  }
}

TEST(EntryFilesTest, ReadsOverlappingFilesAcrossSubdirectoriesUpToAGap) {
  SimulatedFileSystem file_system;
  EntryFiles files(file_system, "/archive");
  EXPECT_EQ(GetValueOrAbort(files.FindLastIndex()), LogIndex{0});
  ASSERT_OK(AddEntries(files, MakeEntries(99'990, 100'010), NodeId{1}));
  ASSERT_OK(AddEntries(files, MakeEntries(100'005, 100'020), NodeId{2}));
  ASSERT_OK(AddEntries(files, MakeEntries(100'022, 100'030), NodeId{2}));
  file_system.LosePower(PowerLossMode::kDropUnsynced);

  EXPECT_EQ(GetValueOrAbort(files.FindLastIndex()), LogIndex{100'030});
  EXPECT_EQ(ReadUntilGap(files, LogIndex{99'993}), LogIndex{100'020});
  EXPECT_EQ(GetValueOrAbort(files.FindContiguousEnd(LogIndex{99'993})), LogIndex{100'020});
  EXPECT_EQ(GetValueOrAbort(files.FindNextIndex(LogIndex{100'020})), LogIndex{100'022});
}

TEST(EntryFilesTest, FailedWriteLeavesNoTemporaryFile) {
  SimulatedFileSystem file_system;
  EntryFiles files(file_system, "/archive");
  file_system.SetFaultInjector([](FileOperation operation, const std::string&) {
    return operation == FileOperation::kWrite ? ENOSPC : 0;
  });
  EXPECT_EQ(AddEntries(files, MakeEntries(1, 9), NodeId{1}).GetCode(), StatusCode::kDiskFull);
  EXPECT_TRUE(GetValueOrAbort(file_system.ListDirectory("/archive/00000000000000")).empty());
}

TEST(EntryFilesTest, UsesTheCopyOfAnotherNodeForADamagedFile) {
  SimulatedFileSystem file_system;
  EntryFiles files(file_system, "/archive");
  ASSERT_OK(AddEntries(files, MakeEntries(1, 9), NodeId{1}));
  ASSERT_OK(AddEntries(files, MakeEntries(1, 9), NodeId{2}));
  const std::string bucket_path = "/archive/00000000000000";
  file_system.CorruptByte(
      JoinPath(bucket_path, GetValueOrAbort(file_system.ListDirectory(bucket_path))[0]), 50);

  EXPECT_EQ(ReadUntilGap(files, LogIndex{0}), LogIndex{9});
}

TEST(EntryFilesTest, RefusesEntriesThatFollowAnotherHistory) {
  SimulatedFileSystem file_system;
  EntryFiles files(file_system, "/archive");
  const std::vector<LogEntry> entries = MakeEntries(5, 9);
  ASSERT_OK(AddEntries(files, entries, NodeId{1}, /*previous_checksum=*/7));

  EXPECT_EQ(GetValueOrAbort(files.ReadEntries(LogIndex{5}, 7)).size(), 5);
  EXPECT_EQ(GetValueOrAbort(files.ReadEntries(LogIndex{6}, entries[0].GetChecksum())).size(), 4);
  for (const LogIndex index : {LogIndex{5}, LogIndex{6}}) {
    EXPECT_EQ(files.ReadEntries(index, 8).GetStatus().GetCode(), StatusCode::kDataCorrupted);
  }
}

}  // namespace
}  // namespace tallydb::backup
