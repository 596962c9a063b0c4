#include "replication/file_transfer/file_transfer.h"

#include <gmock/gmock.h>

#include "base/file_set.h"
#include "base/testing/simulated_file_system.h"
#include "base/testing/status_assertions.h"
#include "replication/file_transfer/request_window.h"
#include "replication/testing/memory_network.h"
#include "replication/wire_format.h"

namespace tallydb {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

class FileTransferTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(source_disk_.CreateDirectory("/export"));
    ASSERT_OK(WriteSyncedFile(source_disk_, "/export/1.sst", "first"));
    while (large_content_.size() < 10 * kFileChunkSizeBytes) {
      large_content_ += std::to_string(large_content_.size());
    }
    ASSERT_OK(WriteSyncedFile(source_disk_, "/export/2.sst", large_content_));
    ASSERT_OK(WriteSyncedFile(source_disk_, "/export/EMPTY", ""));
  }

  std::string ExportFiles() {
    FileSet set;
    for (const char* name : {"1.sst", "2.sst", "EMPTY"}) {
      const std::string content = *ReadWholeFile(source_disk_, JoinPath("/export", name));
      set.members.push_back({name, content.size(), ComputeChecksum(content)});
    }
    EXPECT_OK(WriteFileSet(source_disk_, JoinPath("/export", kFileSetRecordName), set));
    return *server_->ExportDirectory("/export", 20s, [this] { ++release_count_; });
  }

  void StartDownload(std::string manifest, uint64_t rate_limit_bytes_per_second = 0) {
    result_.reset();
    download_ = std::make_unique<FileDownload>(
        FileDownloadOptions{.peer_address = "source",
                            .manifest = std::move(manifest),
                            .directory = "/copy",
                            .rate_limit_bytes_per_second = rate_limit_bytes_per_second},
        *target_transport_, target_disk_, process_, process_,
        [this](Status status) { result_ = std::move(status); });
  }

  Status WaitForResult() {
    EXPECT_TRUE(scheduler_.RunUntil([&] { return result_.has_value(); }, 60s));
    return result_.value_or(MakeError(StatusCode::kInternalError, "no result"));
  }

  // Leaves 1.sst complete at the target.
  void InterruptDownload() {
    StartDownload(ExportFiles(), 1 << 20);
    scheduler_.RunFor(3s);
    download_.reset();
  }

  SimulatedScheduler scheduler_{1};
  SimulatedProcess process_{scheduler_};
  MemoryNetwork network_{scheduler_};
  SimulatedFileSystem source_disk_;
  SimulatedFileSystem target_disk_;
  std::unique_ptr<Transport> source_transport_ = network_.CreateTransport("source", process_);
  std::unique_ptr<Transport> target_transport_ = network_.CreateTransport("target", process_);
  std::vector<std::string> suspect_names_;
  std::optional<FileServer> server_{
      std::in_place, *source_transport_,
      source_disk_,  process_,
      process_,      [this](const std::string& name) { suspect_names_.push_back(name); }};
  std::unique_ptr<FileDownload> download_;
  std::optional<Status> result_;
  std::string large_content_;
  int release_count_ = 0;
};

TEST_F(FileTransferTest, CopiesDurablyThroughOutageAndReleasesExport) {
  network_.SetConditions({.reorder_percent = 50});
  StartDownload(ExportFiles());
  scheduler_.RunFor(2ms);
  network_.IsolateAddress("source");
  scheduler_.RunFor(2s);
  network_.HealLinks();
  ASSERT_OK(WaitForResult());
  target_disk_.LosePower(PowerLossMode::kDropUnsynced);
  EXPECT_THAT(*target_disk_.ListDirectory("/copy"),
              ElementsAre("1.sst", "2.sst", "EMPTY", "FILES"));
  EXPECT_TRUE(*ReadWholeFile(target_disk_, "/copy/2.sst") == large_content_);
  EXPECT_EQ(download_->GetProgress().copied_size_bytes, download_->GetProgress().total_size_bytes);
  scheduler_.RunFor(1s);
  EXPECT_EQ(release_count_, 1);
}

TEST_F(FileTransferTest, KeepsRateLimit) {
  StartDownload(ExportFiles(), 2 << 20);
  ASSERT_OK(WaitForResult());
  EXPECT_GE(scheduler_.GetElapsedTime(), 5s);
  EXPECT_LT(scheduler_.GetElapsedTime(), 6s);
}

TEST_F(FileTransferTest, ReusesCompleteFilesAfterARestartOfTheServer) {
  InterruptDownload();
  server_.emplace(*source_transport_, source_disk_, process_, process_);
  StartDownload(ExportFiles());
  ASSERT_OK(source_disk_.Remove("/export/1.sst"));
  ASSERT_OK(WaitForResult());
  EXPECT_EQ(*ReadWholeFile(target_disk_, "/copy/1.sst"), "first");
}

TEST_F(FileTransferTest, DiscardsAnotherFileOfTheSameNameAndSize) {
  InterruptDownload();
  ASSERT_OK(WriteSyncedFile(source_disk_, "/export/1.sst", "other"));
  StartDownload(ExportFiles());
  ASSERT_OK(WaitForResult());
  EXPECT_EQ(*ReadWholeFile(target_disk_, "/copy/1.sst"), "other");
}

TEST_F(FileTransferTest, RefusesADamagedFileAndReportsItToTheServer) {
  StartDownload(ExportFiles());
  source_disk_.CorruptByte("/export/2.sst", 12345);
  EXPECT_EQ(WaitForResult().GetCode(), StatusCode::kDataCorrupted);
  EXPECT_FALSE(*target_disk_.HasPath("/copy/2.sst"));
  scheduler_.RunFor(1s);
  EXPECT_THAT(suspect_names_, ElementsAre("2.sst"));
}

TEST(RequestWindowTest, FillsAPathAndKeepsItsQueueShort) {
  for (const Duration latency : {200us, 3'000us, 30'000us}) {
    constexpr Duration kTransferDuration = 1ms;
    RequestWindow window;
    Duration busy_duration{};
    for (int count = 0; count < 5000; ++count) {
      busy_duration = kTransferDuration * window.GetRequestCount();
      ASSERT_LE(busy_duration, latency * 3 / 2 + 5ms);
      window.AddRoundTrip(std::max(latency + kTransferDuration, busy_duration));
    }
    EXPECT_GE(busy_duration, latency * 3 / 4);
  }
}

// Returns the mean number of concurrent requests on a path that transfers one per millisecond.
double MeasureRequestCount(RequestWindow& window, Duration latency, int sample_count) {
  size_t request_count_sum = 0;
  for (int count = 0; count < sample_count; ++count) {
    request_count_sum += window.GetRequestCount();
    window.AddRoundTrip(std::max<Duration>(latency + 1ms, 1ms * window.GetRequestCount()));
  }
  return static_cast<double>(request_count_sum) / sample_count;
}

TEST(RequestWindowTest, FollowsALatencyThatItsRequestsDoNotCause) {
  RequestWindow window;
  MeasureRequestCount(window, 1ms, 500);
  MeasureRequestCount(window, 20ms, 1000);
  EXPECT_GE(MeasureRequestCount(window, 20ms, 1000), 20);
  // The window's own queue now hides the lower latency, until a probe.
  MeasureRequestCount(window, 1ms, 5000);
  EXPECT_LE(MeasureRequestCount(window, 1ms, 1000), 6);
}

TEST_F(FileTransferTest, IdleExportExpires) {
  const std::string manifest = ExportFiles();
  scheduler_.RunFor(21s);
  EXPECT_EQ(release_count_, 1);
  StartDownload(manifest);
  EXPECT_EQ(WaitForResult().GetCode(), StatusCode::kUndefinedObject);
}

TEST_F(FileTransferTest, FailsAfterRetryTimeout) {
  network_.IsolateAddress("source");
  StartDownload(ExportFiles());
  EXPECT_EQ(WaitForResult().GetCode(), StatusCode::kConnectionFailure);
}

TEST_F(FileTransferTest, RefusesNameOutsideDirectory) {
  wire::FileManifest manifest;
  ASSERT_TRUE(manifest.ParseFromString(ExportFiles()));
  manifest.mutable_files(0)->set_name("../outside");
  StartDownload(manifest.SerializeAsString());
  EXPECT_EQ(WaitForResult().GetCode(), StatusCode::kProtocolViolation);
}

}  // namespace
}  // namespace tallydb
