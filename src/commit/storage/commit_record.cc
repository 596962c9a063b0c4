#include "commit/storage/commit_record.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <condition_variable>
#include <cstdlib>
#include <filesystem>
#include <mutex>
#include <utility>

#include "base/checksum.h"
#include "base/coding.h"
#include "base/state_file.h"
#include "base/thread_start.h"

namespace tallydb {
namespace {

constexpr uint32_t kCommitRecordFormatVersion = 2;
constexpr uint32_t kGenerationFormatVersion = 1;
constexpr std::chrono::seconds kCommitRecordReadTimeout{30};
constexpr std::chrono::seconds kCommitRecordFlushTimeout{5};

void WarnOfUndetectedSnapshot(std::string_view cause) {
  spdlog::warn("a snapshot of an only voter's volume can go undetected: {}", cause);
}

}  // namespace

std::string PrepareCommitRecordPath(std::string_view group_id, const std::string& data_directory) {
  std::filesystem::path directory;
  if (const char* state_home = std::getenv("XDG_STATE_HOME"); state_home && *state_home != '\0') {
    directory = std::filesystem::path(state_home) / "tallydb";
  } else if (const char* home = std::getenv("HOME")) {
    directory = std::filesystem::path(home) / ".local/state/tallydb";
  }
  if (!directory.is_absolute()) {
    WarnOfUndetectedSnapshot("XDG_STATE_HOME or HOME must be an absolute path");
    return "";
  }
  // A clone of the directory at another path has a log of its own.
  std::error_code error;
  const std::filesystem::path data_path = std::filesystem::canonical(data_directory, error);
  if (error) {
    WarnOfUndetectedSnapshot(fmt::format("cannot resolve {}: {}", data_directory, error.message()));
    return "";
  }
  return directory /
         fmt::format("{:016x}", ComputeChecksum(data_path.native(), ComputeChecksum(group_id)));
}

Result<uint64_t> ReadDirectoryGeneration(FileSystem& file_system,
                                         const std::string& data_directory) {
  ASSIGN_OR_RETURN(const auto payload,
                   ReadStateFile(file_system, JoinPath(data_directory, kGenerationFileName),
                                 kGenerationFormatVersion));
  return payload ? ByteReader(*payload).ReadVarint() : 0;
}

// Run reads the record once, and then writes each requested point until Stop. Thread-safe.
class CommitRecord::File {
 public:
  File(FileSystem& file_system, std::string path, NodeId node_id)
      : file_system_(file_system), path_(std::move(path)), node_id_(node_id) {}

  void Run() {
    const std::optional<HistoryPoint> stored_point = ReadPoint();
    std::unique_lock lock(mutex_);
    stored_point_ = stored_point;
    while (true) {
      is_busy_ = false;
      condition_.notify_all();
      condition_.wait(lock, [&] { return is_stopped_ || requested_point_; });
      if (is_stopped_) return;
      const HistoryPoint point = *std::exchange(requested_point_, std::nullopt);
      is_busy_ = true;
      lock.unlock();
      const Status status = WritePoint(point);
      lock.lock();
      if (!std::exchange(has_failed_, !status.IsOk()) && has_failed_ && !is_stopped_)
        WarnOfUndetectedSnapshot(status.GetMessage());
    }
  }

  // Returns the point that Run has read.
  std::optional<HistoryPoint> WaitUntilIdle(std::chrono::seconds timeout) {
    std::unique_lock lock(mutex_);
    if (!condition_.wait_for(lock, timeout, [&] { return !is_busy_ && !requested_point_; }))
      WarnOfUndetectedSnapshot(fmt::format("I/O on {} exceeds {} s", path_, timeout.count()));
    return stored_point_;
  }

  void RequestWrite(const HistoryPoint& point, bool has_changed) {
    const std::lock_guard lock(mutex_);
    if (!has_changed && !has_failed_) return;
    requested_point_ = point;
    condition_.notify_all();
  }

  void Stop() {
    const std::lock_guard lock(mutex_);
    is_stopped_ = true;
    condition_.notify_all();
  }

 private:
  std::optional<HistoryPoint> ReadPoint() const {
    const auto payload = ReadStateFile(file_system_, path_, kCommitRecordFormatVersion);
    if (!payload.IsOk() || !payload->has_value()) return std::nullopt;
    ByteReader reader(**payload);
    if (NodeId{reader.ReadVarint()} != node_id_) return std::nullopt;
    return HistoryPoint{reader.ReadVarint(), LogIndex{reader.ReadVarint()},
                        WallTime(WallTime::duration(reader.ReadVarint()))};
  }

  Status WritePoint(const HistoryPoint& point) const {
    std::error_code error;
    std::filesystem::create_directories(GetParentDirectory(path_), error);
    if (error) return MakeSystemError(error.value(), "mkdir", GetParentDirectory(path_));
    std::string payload;
    AppendVarint(payload, ToInteger(node_id_));
    AppendVarint(payload, point.generation);
    AppendVarint(payload, ToInteger(point.index));
    AppendVarint(payload, point.time.time_since_epoch().count());
    return WriteStateFile(file_system_, path_, kCommitRecordFormatVersion, payload);
  }

  FileSystem& file_system_;
  const std::string path_;
  const NodeId node_id_;
  std::mutex mutex_;
  std::condition_variable condition_;
  std::optional<HistoryPoint> stored_point_;
  std::optional<HistoryPoint> requested_point_;
  bool is_busy_ = true;
  bool has_failed_ = false;
  bool is_stopped_ = false;
};

CommitRecord::CommitRecord(FileSystem& file_system, const Clock& clock, std::string path,
                           const std::string& data_directory, NodeId node_id)
    : file_system_(file_system),
      clock_(clock),
      generation_path_(JoinPath(data_directory, kGenerationFileName)) {
  if (path.empty()) return;
  const auto file = std::make_shared<File>(file_system, std::move(path), node_id);
  Result<std::jthread> thread =
      StartThread("commit-record", [file](const std::stop_token&) { file->Run(); });
  if (!thread.IsOk()) {
    WarnOfUndetectedSnapshot(thread.GetStatus().GetMessage());
    return;
  }
  thread->detach();
  file_ = file;
  point_ = file_->WaitUntilIdle(kCommitRecordReadTimeout);
  if (const Result<uint64_t> generation = ReadDirectoryGeneration(file_system, data_directory);
      generation.IsOk()) {
    generation_ = *generation;
  } else {
    // A damaged file shows nothing, so only the indexes are compared.
    if (point_) generation_ = point_->generation;
    is_generation_stored_ = false;
  }
}

CommitRecord::~CommitRecord() {
  if (file_) file_->Stop();
}

bool CommitRecord::IsAheadOfDirectory(LogIndex last_index) const {
  return point_ &&
         std::pair(generation_, last_index) < std::pair(point_->generation, point_->index);
}

void CommitRecord::StartGeneration() {
  if (!file_) return;
  // The time orders the generations that a record on another machine has not seen.
  generation_ = std::max({generation_ + 1, point_ ? point_->generation + 1 : 0,
                          static_cast<uint64_t>(clock_.GetWallTime().time_since_epoch().count())});
  is_generation_stored_ = false;
  if (const Status status = StoreGeneration(); !status.IsOk())
    WarnOfUndetectedSnapshot(status.GetMessage());
}

void CommitRecord::Update(LogIndex commit_index, WallTime newest_entry_time) {
  // A generation that only the record has would reject the directory at the next start.
  if (!file_ || !StoreGeneration().IsOk()) return;
  const bool has_changed =
      !point_ || point_->generation != generation_ || point_->index < commit_index;
  if (has_changed) {
    // The time never decreases, even if the clock does.
    const WallTime time =
        std::max({clock_.GetWallTime(), newest_entry_time, point_ ? point_->time : WallTime()});
    point_ = {generation_, commit_index, time};
  }
  file_->RequestWrite(*point_, has_changed);
}

void CommitRecord::Flush() {
  if (file_) file_->WaitUntilIdle(kCommitRecordFlushTimeout);
}

Status CommitRecord::StoreGeneration() {
  if (is_generation_stored_) return MakeOkStatus();
  std::string payload;
  AppendVarint(payload, generation_);
  RETURN_IF_ERROR(
      WriteStateFile(file_system_, generation_path_, kGenerationFormatVersion, payload));
  is_generation_stored_ = true;
  return MakeOkStatus();
}

}  // namespace tallydb
