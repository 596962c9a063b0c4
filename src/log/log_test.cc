#include "log/log.h"

#include <gmock/gmock.h>

#include <cerrno>
#include <random>

#include "base/state_file.h"
#include "base/testing/simulated_file_system.h"
#include "base/testing/status_assertions.h"

namespace tallydb {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

constexpr uint64_t kSegmentSizeBytes = 8192;
constexpr LogIndex kMaximumIndex{UINT64_MAX};

LogPosition MakePosition(uint64_t epoch, uint64_t index) { return {Epoch{epoch}, LogIndex{index}}; }

LogEntry MakeEntry(LogPosition position, size_t payload_size_bytes = 100) {
  const std::string payload(payload_size_bytes, static_cast<char>(ToInteger(position.index)));
  return LogEntry::Create(position, EntryType::kCommitGroup,
                          WallTime(std::chrono::seconds(ToInteger(position.index))), payload);
}

// The start position and the encoded entries of a log.
struct LogContent {
  LogPosition start;
  std::vector<std::string> entries;

  bool operator==(const LogContent&) const = default;
};

Result<LogContent> ReadContent(const Log& log) {
  LogContent content{.start = log.GetStartPosition()};
  for (LogIndex index = content.start.index + 1; index <= log.GetLastPosition().index;) {
    ASSIGN_OR_RETURN(const auto entries, log.ReadEntries(index, kMaximumIndex, 3000));
    for (const LogEntry& entry : entries) {
      EXPECT_EQ(log.FindEpoch(index), entry.GetEpoch());
      content.entries.emplace_back(entry.GetEncoded());
      ++index;
    }
  }
  return content;
}

class LogTest : public ::testing::Test {
 protected:
  void SetUp() override { ASSERT_OK(Reopen()); }

  Status Reopen() {
    log_.reset();
    ASSIGN_OR_RETURN(log_, Log::Open(file_system_, options_));
    return MakeOkStatus();
  }

  // Each entry is one batch of one sector.
  void AppendEntries(uint64_t epoch, int entry_count) {
    for (int count = 0; count < entry_count; ++count) {
      ASSERT_OK(log_->Append({{MakeEntry({Epoch{epoch}, log_->GetLastPosition().index + 1})}}));
    }
  }

  void FailOperation(FileOperation failing_operation) {
    file_system_.SetFaultInjector([=](FileOperation operation, const std::string&) {
      return operation == failing_operation ? EIO : 0;
    });
  }

  const std::string first_segment_path_ = "/log/000000000001.log";
  SimulatedFileSystem file_system_;
  LogOptions options_{.directory = "/log", .segment_size_bytes = kSegmentSizeBytes};
  std::unique_ptr<Log> log_;
};

TEST_F(LogTest, KeepsAppendedEntriesThroughPowerLoss) {
  AppendEntries(1, 20);
  AppendEntries(3, 20);
  const LogContent expected = GetValueOrAbort(ReadContent(*log_));
  file_system_.LosePower(PowerLossMode::kDropUnsynced);

  ASSERT_OK(Reopen());

  EXPECT_EQ(expected.entries.size(), 40);
  EXPECT_EQ(GetValueOrAbort(ReadContent(*log_)), expected);
  EXPECT_THAT(log_->ListEpochStarts(), ElementsAre(MakePosition(1, 1), MakePosition(3, 21)));
}

TEST_F(LogTest, PurgesOnlyWholeClosedSegments) {
  AppendEntries(2, 40);

  ASSERT_OK(log_->PurgeThrough(LogIndex{31}));
  EXPECT_EQ(log_->GetStartPosition(), MakePosition(2, 16));
  ASSERT_OK(log_->PurgeThrough(LogIndex{40}));
  EXPECT_EQ(log_->GetStartPosition(), MakePosition(2, 32));

  EXPECT_THAT(log_->ListEpochStarts(), ElementsAre(MakePosition(2, 33)));
  const Status status = log_->ReadEntries(LogIndex{32}, kMaximumIndex, 1).GetStatus();
  EXPECT_EQ(status.GetCode(), StatusCode::kObjectNotInPrerequisiteState);
  EXPECT_THAT(std::string(status.GetMessage()), HasSubstr("purged"));
}

TEST_F(LogTest, RecyclesFilesWithoutExposingTheirOldEntries) {
  for (int round = 0; round < 50; ++round) {
    AppendEntries(1, 17);
    ASSERT_OK(log_->PurgeThrough(log_->GetLastPosition().index));
  }
  ASSERT_OK(Reopen());

  EXPECT_EQ(log_->GetLastPosition(), MakePosition(1, 850));
  EXPECT_LE(GetValueOrAbort(file_system_.ListDirectory("/log")).size(), 6);
}

TEST_F(LogTest, ReadsFromTheMiddleOfALargeSegment) {
  options_.segment_size_bytes = 1 << 20;
  ASSERT_OK(Reopen());
  AppendEntries(1, 1000);
  for (int round = 0; round < 2; ++round) {
    for (const uint64_t index : {900, 129, 128, 1, 1000, 500}) {
      const auto entries = GetValueOrAbort(log_->ReadEntries(LogIndex{index}, kMaximumIndex, 1));
      ASSERT_EQ(entries.size(), 1);
      EXPECT_EQ(entries[0].GetEncoded(), MakeEntry(MakePosition(1, index)).GetEncoded());
    }
    ASSERT_OK(Reopen());
  }
}

TEST_F(LogTest, RejectsLaterWritesAfterSyncFailure) {
  FailOperation(FileOperation::kSync);
  EXPECT_EQ(log_->Append({{MakeEntry(MakePosition(1, 1))}}).GetCode(), StatusCode::kIoError);
  file_system_.SetFaultInjector(nullptr);

  EXPECT_EQ(log_->Append({{MakeEntry(MakePosition(1, 1))}}).GetCode(), StatusCode::kIoError);
  EXPECT_EQ(log_->GetLastPosition(), MakePosition(0, 0));
}

TEST_F(LogTest, EntryFoundAfterFailedSyncIsDurable) {
  for (uint64_t index = 1; index <= 20; ++index) {
    FailOperation(FileOperation::kSync);
    ASSERT_FALSE(log_->Append({{MakeEntry(MakePosition(1, index))}}).IsOk());
    file_system_.SetFaultInjector(nullptr);
    ASSERT_OK(Reopen());
    ASSERT_EQ(log_->GetLastPosition().index, LogIndex{index});
  }
  file_system_.LosePower(PowerLossMode::kDropUnsynced);

  ASSERT_OK(Reopen());
  EXPECT_EQ(GetValueOrAbort(ReadContent(*log_)).entries.size(), 20);
}

TEST_F(LogTest, RefusesDamageInEarlyMiddleAndLastEntries) {
  AppendEntries(1, 9);
  ASSERT_OK(log_->ConfirmTail());
  for (const uint64_t batch_index : {0, 4, 8}) {
    for (const uint64_t offset_in_batch : {3, 25, 40, 120}) {
      const auto damaged = file_system_.Clone();
      damaged->CorruptByte(first_segment_path_, batch_index * kSectorSizeBytes + offset_in_batch);
      EXPECT_EQ(Log::Open(*damaged, options_).GetStatus().GetCode(), StatusCode::kDataCorrupted);
    }
  }
}

TEST_F(LogTest, RefusesAnyLostSuffixDirectlyAfterAnAppend) {
  for (uint64_t last_index = 1; last_index <= 10; ++last_index) {
    AppendEntries(1, 1);
    for (uint64_t kept_count = 0; kept_count < last_index; ++kept_count) {
      const auto damaged = file_system_.Clone();
      damaged->LosePower(PowerLossMode::kDropUnsynced);
      ASSERT_OK(GetValueOrAbort(damaged->OpenFile(first_segment_path_, OpenMode::kReadWrite))
                    ->Write(kept_count * kSectorSizeBytes, std::string(kSegmentSizeBytes, '\0')));
      EXPECT_EQ(Log::Open(*damaged, options_).GetStatus().GetCode(), StatusCode::kDataCorrupted);
      EXPECT_EQ(Log::ReadEndMarker(*damaged, "/log").value().last_position,
                MakePosition(1, last_index));
    }
  }
}

TEST_F(LogTest, ReportsALostEndMarkerAsDamage) {
  AppendEntries(1, 3);
  for (const char* content : std::initializer_list<const char*>{"corrupted", "", nullptr}) {
    const auto damaged = file_system_.Clone();
    ASSERT_OK(content == nullptr ? damaged->Remove("/log/end_marker")
                                 : WriteSyncedFile(*damaged, "/log/end_marker", content));
    EXPECT_EQ(Log::Open(*damaged, options_).GetStatus().GetCode(), StatusCode::kDataCorrupted);
    EXPECT_EQ(Log::VerifyEndMarker(*damaged, "/log").GetCode(), StatusCode::kDataCorrupted);

    ASSERT_OK(
        Log::Open(*damaged, {.directory = "/log", .discards_damaged_suffix = true}).GetStatus());
    EXPECT_EQ(Log::ReadEndMarker(*damaged, "/log").value().last_position, MakePosition(1, 3));
  }
}

TEST_F(LogTest, EndMarkerSurvivesTheLossOfEitherBlock) {
  AppendEntries(1, 3);
  for (const uint64_t offset : {0, 4096}) {
    const auto damaged = file_system_.Clone();
    ASSERT_OK(GetValueOrAbort(damaged->OpenFile("/log/end_marker", OpenMode::kReadWrite))
                  ->Write(offset, std::string(4096, 'x')));
    EXPECT_EQ(Log::VerifyEndMarker(*damaged, "/log").GetCode(), StatusCode::kDataCorrupted);
    EXPECT_EQ(Log::ReadEndMarker(*damaged, "/log").value().last_position, MakePosition(1, 3));

    ASSERT_OK(Log::Open(*damaged, options_).GetStatus());
    EXPECT_OK(Log::VerifyEndMarker(*damaged, "/log"));
  }
}

TEST_F(LogTest, SkipsADamagedEpochStartOnlyIfTheReferenceLogHoldsThatEntry) {
  AppendEntries(1, 1);
  AppendEntries(2, 2);
  file_system_.CorruptByte(first_segment_path_, kSectorSizeBytes + 120);
  for (const uint64_t epoch : {1, 2}) {
    const auto reference =
        GetValueOrAbort(Log::Open(file_system_, {.directory = fmt::format("/reference{}", epoch)}));
    ASSERT_OK(
        reference->Append({{MakeEntry(MakePosition(1, 1)), MakeEntry(MakePosition(epoch, 2))}}));

    const auto log =
        Log::Open(file_system_,
                  {.directory = "/log", .is_read_only = true, .reference_log = reference.get()});

    ASSERT_EQ(log.IsOk(), epoch == 2);
    if (!log.IsOk()) continue;
    EXPECT_EQ((*log)->FindEpoch(LogIndex{2}), Epoch{2});
    EXPECT_OK((*log)->ReadEntries(LogIndex{3}, LogIndex{3}, 1).GetStatus());
  }
}

TEST_F(LogTest, CompletesADamagedBatchOnlyWithItsOriginalEntries) {
  const auto source = GetValueOrAbort(Log::Open(file_system_, {.directory = "/source"}));
  ASSERT_OK(source->Append({{MakeEntry(MakePosition(2, 1)), MakeEntry(MakePosition(2, 2))}}));
  ASSERT_OK(source->Append({{MakeEntry(MakePosition(2, 3))}}));
  for (const uint64_t offset : {60, 0}) {  // The first entry, and then also the batch header.
    file_system_.CorruptByte("/source/000000000001.log", offset);
    for (const uint64_t epoch : {1, 2}) {
      const auto reference = GetValueOrAbort(
          Log::Open(file_system_, {.directory = fmt::format("/reference{}-{}", offset, epoch)}));
      ASSERT_OK(reference->Append({{MakeEntry(MakePosition(epoch, 1))}}));

      const auto log = Log::Open(
          file_system_,
          {.directory = "/source", .is_read_only = true, .reference_log = reference.get()});

      ASSERT_EQ(log.IsOk(), epoch == 2) << "offset=" << offset;
      if (!log.IsOk()) continue;
      const auto entries = GetValueOrAbort((*log)->ReadEntries(LogIndex{2}, LogIndex{2}, 1));
      EXPECT_EQ(entries.front().GetEncoded(), MakeEntry(MakePosition(2, 2)).GetEncoded());
    }
  }
}

TEST_F(LogTest, ReconstructedManifestOmitsTruncatedEntries) {
  const auto reference = GetValueOrAbort(Log::Open(file_system_, {.directory = "/reference"}));
  const auto source = GetValueOrAbort(Log::Open(file_system_, {.directory = "/source"}));
  for (const uint64_t index : {1, 2, 3})
    ASSERT_OK(source->Append({{MakeEntry(MakePosition(1, index))}}));
  ASSERT_OK(source->Rotate());
  ASSERT_OK(source->TruncateAfter(LogIndex{2}));
  ASSERT_OK(source->Append({{MakeEntry(MakePosition(2, 3))}}));
  ASSERT_OK(source->Rotate());
  ASSERT_OK(WriteSyncedFile(file_system_, "/source/manifest", "corrupted"));
  const LogOptions options{
      .directory = "/source", .is_read_only = true, .reference_log = reference.get()};

  const auto log = GetValueOrAbort(Log::Open(file_system_, options));

  EXPECT_EQ(log->GetLastPosition(), MakePosition(2, 3));
  for (const LogPosition position : {MakePosition(1, 1), MakePosition(1, 2), MakePosition(2, 3)}) {
    EXPECT_EQ(log->FindEpoch(position.index), position.epoch);
    const auto entries = GetValueOrAbort(log->ReadEntries(position.index, position.index, 1));
    EXPECT_EQ(entries.front().GetPosition(), position);
  }
  // The truncated entry 3 must not replace that of a missing segment.
  ASSERT_OK(file_system_.Remove("/source/000000000003.log"));
  EXPECT_EQ(Log::Open(file_system_, options).GetStatus().GetCode(), StatusCode::kDataCorrupted);
}

TEST_F(LogTest, ReconstructedManifestDistinguishesALostSegmentFromAnEmptyOne) {
  AppendEntries(1, 3);
  ASSERT_OK(Reopen());
  ASSERT_OK(log_->TruncateAfter(LogIndex{2}));
  AppendEntries(2, 1);  // Into segment 3.
  ASSERT_OK(Reopen());
  ASSERT_OK(Reopen());
  AppendEntries(3, 1);
  ASSERT_OK(file_system_.Remove("/log/manifest"));
  const auto reference = GetValueOrAbort(Log::Open(file_system_, {.directory = "/reference"}));
  options_.is_read_only = true;
  options_.reference_log = reference.get();

  ASSERT_OK(Reopen());
  EXPECT_THAT(log_->ListEpochStarts(),
              ElementsAre(MakePosition(1, 1), MakePosition(2, 3), MakePosition(3, 4)));

  ASSERT_OK(file_system_.Remove("/log/000000000003.log"));
  ASSERT_OK(Reopen());
  EXPECT_THAT(log_->ListEpochStarts(), ElementsAre(MakePosition(3, 4)));
  EXPECT_EQ(log_->GetStartPosition(), MakePosition(0, 3));
}

TEST_F(LogTest, ReadErrorFailsOpenOnlyUpToTheEndMarker) {
  AppendEntries(1, 3);
  ASSERT_OK(log_->Rotate());
  file_system_.SetFaultInjector([](FileOperation operation, const std::string& path) {
    return operation == FileOperation::kRead && path.ends_with(".log") ? EIO : 0;
  });

  ASSERT_OK(Reopen());
  EXPECT_EQ(log_->GetLastPosition(), MakePosition(1, 3));

  AppendEntries(1, 1);
  EXPECT_TRUE(IsReadError(Reopen()));
  ASSERT_OK(file_system_.Remove("/log/end_marker"));
  options_.accepts_lost_end_marker = true;
  EXPECT_TRUE(IsReadError(Reopen()));
}

TEST_F(LogTest, ReferenceLogDoesNotHideAnUnreadableLastBatch) {
  AppendEntries(1, 3);
  const auto reference = GetValueOrAbort(Log::Open(file_system_, {.directory = "/reference"}));
  options_.is_read_only = true;
  options_.reference_log = reference.get();
  file_system_.SetFaultInjector([](FileOperation operation, const std::string& path) {
    return operation == FileOperation::kRead && path.ends_with(".log") ? EIO : 0;
  });

  EXPECT_TRUE(IsReadError(Reopen()));
  ASSERT_OK(file_system_.Remove("/log/end_marker"));
  EXPECT_TRUE(IsReadError(Reopen()));
}

TEST_F(LogTest, AppendRestoresARemovedEndMarker) {
  AppendEntries(1, 1);
  ASSERT_OK(file_system_.Remove("/log/end_marker"));
  AppendEntries(1, 1);
  EXPECT_EQ(Log::ReadEndMarker(file_system_, "/log").value().last_position, MakePosition(1, 2));
}

TEST_F(LogTest, IgnoresTheEndMarkerOfAnEarlierSegment) {
  AppendEntries(1, 5);
  const std::string content = GetValueOrAbort(ReadWholeFile(file_system_, "/log/end_marker"));
  ASSERT_OK(log_->TruncateAfter(LogIndex{2}));
  ASSERT_OK(WriteSyncedFile(file_system_, "/log/end_marker", content));

  EXPECT_FALSE(Log::ReadEndMarker(file_system_, "/log").has_value());
  EXPECT_OK(Reopen());
}

TEST_F(LogTest, RefusesATruncatedSegmentThatWasConfirmedOrApplied) {
  AppendEntries(1, 3);
  const auto open_truncated_copy = [&](LogIndex synced_index) {
    const auto damaged = file_system_.Clone();
    EXPECT_OK(GetValueOrAbort(damaged->OpenFile(first_segment_path_, OpenMode::kReadWrite))
                  ->Truncate(2 * kSectorSizeBytes));
    EXPECT_OK(damaged->Remove("/log/end_marker"));
    Status status = Log::Open(*damaged, {.directory = "/log",
                                         .synced_index = synced_index,
                                         .accepts_lost_end_marker = true})
                        .GetStatus();
    EXPECT_FALSE(Log::ReadEndMarker(*damaged, "/log").has_value());
    return status;
  };
  EXPECT_EQ(open_truncated_copy(LogIndex{3}).GetCode(), StatusCode::kDataCorrupted);
  ASSERT_OK(log_->ConfirmTail());
  EXPECT_EQ(open_truncated_copy(LogIndex{}).GetCode(), StatusCode::kDataCorrupted);
}

TEST_F(LogTest, DiscardsAndReportsTornLastBatch) {
  AppendEntries(1, 2);
  FailOperation(FileOperation::kSync);
  ASSERT_FALSE(log_->Append({{MakeEntry(MakePosition(1, 3))}}).IsOk());
  file_system_.SetFaultInjector(nullptr);
  file_system_.CorruptByte(first_segment_path_, 2 * kSectorSizeBytes + 120);

  ASSERT_OK(Reopen());

  EXPECT_TRUE(log_->GetRecoveryReport().has_torn_tail);
  EXPECT_EQ(log_->GetLastPosition(), MakePosition(1, 2));
}

TEST_F(LogTest, DiscardsDamagedSuffixOnRequest) {
  AppendEntries(1, 10);
  AppendEntries(2, 30);
  file_system_.CorruptByte(first_segment_path_, 5 * kSectorSizeBytes + 120);
  EXPECT_EQ(ReadContent(*log_).GetStatus().GetCode(), StatusCode::kDataCorrupted);
  options_.discards_damaged_suffix = true;

  ASSERT_OK(Reopen());

  EXPECT_EQ(log_->GetRecoveryReport().damage.GetCode(), StatusCode::kDataCorrupted);
  EXPECT_EQ(log_->GetLastPosition(), MakePosition(1, 5));
  AppendEntries(3, 1);
  EXPECT_EQ(GetValueOrAbort(ReadContent(*log_)).entries.size(), 6);
}

TEST_F(LogTest, RefusesMissingSegmentOrManifest) {
  AppendEntries(1, 1);
  for (const std::string& path : {first_segment_path_, std::string("/log/manifest")}) {
    const auto damaged = file_system_.Clone();
    ASSERT_OK(damaged->Remove(path));
    EXPECT_EQ(Log::Open(*damaged, options_).GetStatus().GetCode(), StatusCode::kDataCorrupted);
  }
}

TEST_F(LogTest, RefusesUnknownFormatVersion) {
  ASSERT_OK(WriteStateFile(file_system_, "/log/manifest", 99, ""));
  EXPECT_THAT(Reopen().ToString(), HasSubstr("format version 99"));
}

TEST_F(LogTest, ReadOnlyOpenChangesNoFile) {
  AppendEntries(1, 20);
  file_system_.SetFaultInjector([](FileOperation operation, const std::string&) {
    return operation == FileOperation::kOpen || operation == FileOperation::kRead ? 0 : EROFS;
  });
  options_.is_read_only = true;

  ASSERT_OK(Reopen());

  EXPECT_EQ(GetValueOrAbort(ReadContent(*log_)).entries.size(), 20);
  EXPECT_EQ(log_->Rotate().GetCode(), StatusCode::kReadOnlySqlTransaction);
}

TEST_F(LogTest, ReadOnlyLogReportsConcurrentPurge) {
  AppendEntries(1, 20);
  ASSERT_OK(log_->Rotate());
  options_.is_read_only = true;
  const auto reader = GetValueOrAbort(Log::Open(file_system_, options_));

  ASSERT_OK(log_->PurgeThrough(LogIndex{20}));

  const Status error = reader->ReadEntries(LogIndex{1}, LogIndex{20}, 1).GetStatus();
  EXPECT_EQ(error.GetCode(), StatusCode::kObjectNotInPrerequisiteState);
  EXPECT_THAT(error.ToString(),
              HasSubstr("purged log index 1 during the read: the log now starts at 21"));
}

// Runs a random writing method. `expected` becomes the content that follows its success, except
// that a purge leaves it unchanged.
Status RunRandomWrite(Log& log, LogContent& expected, Epoch epoch, std::mt19937_64& random) {
  const LogIndex last_index = expected.start.index + expected.entries.size();
  const LogIndex random_index = last_index - random() % (expected.entries.size() + 1);
  switch (random() % 16) {
    case 0:
      expected.entries.resize(random_index - expected.start.index);
      return log.TruncateAfter(random_index);
    case 1:
    case 2:
      return log.PurgeThrough(random_index);
    case 3:
      return log.ConfirmTail();
    case 4:
      if (random() % 4 != 0) return log.Rotate();
      expected = {.start = {epoch, random_index + random() % 10}};
      return log.Reset(expected.start);
    default:
      std::vector<LogEntry> entries;
      for (uint64_t count = 1 + random() % 4; entries.size() < count;) {
        entries.push_back(MakeEntry({epoch, last_index + 1 + entries.size()}, random() % 1500));
        expected.entries.emplace_back(entries.back().GetEncoded());
      }
      return log.Append(entries);
  }
}

bool IsPurgedVersionOf(const LogContent& actual, const LogContent& full) {
  const uint64_t purged_count = actual.start.index - full.start.index;
  return purged_count <= full.entries.size() &&
         std::ranges::equal(actual.entries, std::span(full.entries).subspan(purged_count));
}

TEST_F(LogTest, EndMarkerFollowsEveryOperationWithAndWithoutTheManifest) {
  std::mt19937_64 random(1);
  for (uint64_t step = 0; step < 500; ++step) {
    LogContent content = GetValueOrAbort(ReadContent(*log_));
    ASSERT_OK(RunRandomWrite(*log_, content, Epoch{1 + step / 20}, random));
    if (log_->GetLastPosition().index == LogIndex{}) continue;
    const auto copy = file_system_.Clone();
    ASSERT_EQ(Log::ReadEndMarker(*copy, "/log").value().last_position, log_->GetLastPosition());
    ASSERT_OK(copy->Remove("/log/manifest"));
    const LogEndMarker marker = Log::ReadEndMarker(*copy, "/log").value();
    ASSERT_EQ(marker.last_position, log_->GetLastPosition());
    ASSERT_EQ(log_->FindEpoch(std::max(marker.epoch_start_index, log_->GetStartPosition().index)),
              marker.last_position.epoch);
  }
}

TEST(LogCrashTest, EveryOperationIsAtomicUnderErrorsAndPowerLoss) {
  for (uint64_t seed = 0; seed < 150; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    std::mt19937_64 random(seed);
    SimulatedFileSystem file_system(seed);
    const LogOptions options{.directory = "/log", .segment_size_bytes = kSegmentSizeBytes};
    LogContent before;
    LogContent after;
    for (uint64_t epoch = 1; epoch <= 25; ++epoch) {
      int remaining_operation_count = static_cast<int>(random() % 50);
      file_system.SetFaultInjector([&](FileOperation operation, const std::string&) {
        const bool is_read = operation == FileOperation::kOpen || operation == FileOperation::kRead;
        return !is_read && --remaining_operation_count < 0 ? EIO : 0;
      });
      if (const auto log = Log::Open(file_system, options); log.IsOk()) {
        const Result<LogContent> found = ReadContent(**log);
        ASSERT_OK(found);
        ASSERT_TRUE(IsPurgedVersionOf(*found, before) || IsPurgedVersionOf(*found, after));
        after = before = *found;
        while (RunRandomWrite(**log, after, Epoch{epoch}, random).IsOk()) {
          before = GetValueOrAbort(ReadContent(**log));
          ASSERT_TRUE(IsPurgedVersionOf(before, after));
          after = before;
        }
      } else {
        ASSERT_EQ(log.GetStatus().GetCode(), StatusCode::kIoError) << log.GetStatus().ToString();
      }
      if (random() % 3 != 0) file_system.LosePower();
    }
  }
}

}  // namespace
}  // namespace tallydb
