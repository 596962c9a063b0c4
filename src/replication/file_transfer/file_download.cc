#include <absl/container/btree_map.h>

#include <algorithm>
#include <atomic>
#include <deque>
#include <mutex>
#include <set>
#include <utility>
#include <vector>

#include "base/checksum.h"
#include "replication/file_transfer/file_transfer.h"
#include "replication/file_transfer/request_window.h"
#include "replication/wire_format.h"

namespace tallydb {

struct DownloadLimits {
  uint32_t chunk_size_bytes;
  size_t pending_chunk_count;
  // Bounds the dirty pages whose writeback could delay a log sync on the same disk.
  uint64_t writeback_step_bytes;
};

namespace {

constexpr DownloadLimits kIdleLimits{kFileChunkSizeBytes, 8, 4 << 20};
// Under foreground load, a commit can wait behind one chunk and one writeback step.
constexpr uint32_t kSmallChunkSizeBytes = 128 << 10;
constexpr uint64_t kSmallWritebackStepBytes = 1 << 20;
constexpr Duration kRequestTimeout = std::chrono::seconds(5);
constexpr Duration kRetryDelay = std::chrono::milliseconds(100);
// A file has this suffix until it is complete and synced.
constexpr std::string_view kPartialSuffix = ".partial";

bool IsTableFile(std::string_view name) { return name.ends_with(".sst"); }

bool IsPlainFileName(std::string_view name) {
  return !name.empty() && !name.starts_with('.') && !name.ends_with(kPartialSuffix) &&
         name.find_first_of(std::string_view("/\0", 2)) == std::string_view::npos;
}

}  // namespace

// Requests several chunks ahead and writes them in order. Runs on executor_, except where noted.
class FileDownload::State : public std::enable_shared_from_this<State> {
 public:
  State(FileDownloadOptions options, Transport& transport, FileSystem& file_system,
        const Clock& clock, ExecutorFactory& executor_factory,
        absl::AnyInvocable<void(Status)> callback)
      : options_(std::move(options)),
        transport_(transport),
        file_system_(file_system),
        clock_(clock),
        callback_(std::move(callback)),
        executor_(executor_factory.CreateExecutor("file-download")) {}

  // Thread-safe. An error of `step` ends the download.
  void PostStep(absl::AnyInvocable<Status()> step, Duration delay = Duration::zero()) {
    const std::lock_guard lock(executor_mutex_);
    if (executor_ == nullptr) return;
    executor_->PostAfter(delay, [this, step = std::move(step)]() mutable {
      if (!callback_) return;
      Status status = step();
      if (!status.IsOk()) Finish(std::move(status));
    });
  }

  // Thread-safe.
  void Cancel() {
    std::unique_lock lock(executor_mutex_);
    const std::unique_ptr<Executor> executor = std::move(executor_);
    lock.unlock();
  }

  // Thread-safe.
  FileDownloadProgress GetProgress() const {
    const std::chrono::duration<double> elapsed = clock_.GetMonotonicTime() - start_time_;
    const uint64_t received_size_bytes = received_size_bytes_;
    return {
        reused_size_bytes_ + received_size_bytes, total_size_bytes_, new_table_file_count_,
        received_size_bytes == 0 ? 0 : static_cast<double>(received_size_bytes) / elapsed.count()};
  }

  Status Start() {
    RETURN_IF_ERROR(ParseVersionedMessage(options_.manifest, "file manifest", manifest_));
    for (const wire::FileManifest::File& file : manifest_.files()) {
      if (!IsPlainFileName(file.name())) {
        return MakeError(StatusCode::kProtocolViolation, "file manifest names \"{}\"", file.name());
      }
      total_size_bytes_ += file.size_bytes();
    }
    RETURN_IF_ERROR(PrepareDirectory());
    last_success_time_ = next_request_time_ = clock_.GetMonotonicTime();
    return RequestChunks();
  }

 private:
  struct Chunk {
    int file_index = 0;
    uint64_t offset = 0;
    uint32_t size_bytes = 0;
    std::optional<std::string> bytes;
    MonotonicTime request_time;
  };

  std::string GetPath(std::string_view name) const { return JoinPath(options_.directory, name); }
  bool IsReusableCopy(const wire::FileManifest::File& file) const {
    if (!IsTableFile(file.name())) return false;
    const Result<uint64_t> tail_checksum =
        ComputeTailChecksum(file_system_, GetPath(file.name()), file.size_bytes());
    return tail_checksum.IsOk() && *tail_checksum == file.tail_checksum();
  }

  // Removes what an earlier download left, except reusable files.
  Status PrepareDirectory() {
    RETURN_IF_ERROR(CreateDurableDirectory(file_system_, options_.directory));
    ASSIGN_OR_RETURN(const std::vector<std::string> names,
                     file_system_.ListDirectory(options_.directory));
    std::set<std::string> obsolete_names(names.begin(), names.end());
    for (int index = 0; index < manifest_.files_size(); ++index) {
      const wire::FileManifest::File& file = manifest_.files(index);
      if (options_.is_omitted_file &&
          options_.is_omitted_file({file.name(), file.size_bytes(), file.tail_checksum()})) {
        total_size_bytes_ -= file.size_bytes();
      } else if (obsolete_names.contains(file.name()) && IsReusableCopy(file)) {
        obsolete_names.erase(file.name());
        reused_size_bytes_ += file.size_bytes();
      } else {
        unrequested_file_indexes_.push_back(index);
      }
    }
    for (const std::string& name : obsolete_names) {
      RETURN_IF_ERROR(file_system_.Remove(GetPath(name)));
    }
    return file_system_.SyncDirectory(options_.directory);
  }

  Status RequestChunks() {
    limits_ = options_.has_foreground_load && options_.has_foreground_load()
                  ? DownloadLimits{kSmallChunkSizeBytes, window_.GetRequestCount(),
                                   kSmallWritebackStepBytes}
                  : kIdleLimits;
    while (pending_chunks_.size() < limits_.pending_chunk_count &&
           !unrequested_file_indexes_.empty()) {
      const int file_index = unrequested_file_indexes_.front();
      const uint64_t file_size_bytes = manifest_.files(file_index).size_bytes();
      const auto size_bytes = static_cast<uint32_t>(
          std::min<uint64_t>(limits_.chunk_size_bytes, file_size_bytes - request_offset_));
      const uint64_t chunk_id = ++last_chunk_id_;
      pending_chunks_[chunk_id] = {file_index, request_offset_, size_bytes};
      request_offset_ += size_bytes;
      if (request_offset_ == file_size_bytes) {
        unrequested_file_indexes_.pop_front();
        request_offset_ = 0;
      }
      PostStep([this, chunk_id] { return SendRequest(chunk_id); }, ReserveBandwidth(size_bytes));
    }
    if (!pending_chunks_.empty()) return MakeOkStatus();
    RETURN_IF_ERROR(file_system_.SyncDirectory(options_.directory));
    Finish(MakeOkStatus());
    return MakeOkStatus();
  }

  // Returns how long a request of `size_bytes` must wait.
  Duration ReserveBandwidth(uint64_t size_bytes) {
    if (options_.rate_limit_bytes_per_second == 0) return Duration::zero();
    const MonotonicTime now = clock_.GetMonotonicTime();
    const MonotonicTime request_time = std::max(now, next_request_time_);
    next_request_time_ = request_time + Duration(std::chrono::seconds(1)) * size_bytes /
                                            options_.rate_limit_bytes_per_second;
    return request_time - now;
  }

  wire::ReadFileRequest MakeRequest() const {
    wire::ReadFileRequest request;
    request.set_server_id(manifest_.server_id());
    request.set_export_id(manifest_.export_id());
    return request;
  }

  Status SendRequest(uint64_t chunk_id) {
    Chunk& chunk = pending_chunks_.at(chunk_id);
    chunk.request_time = clock_.GetMonotonicTime();
    wire::ReadFileRequest request = MakeRequest();
    request.set_first_needed_file_index(pending_chunks_.begin()->second.file_index);
    request.set_file_index(chunk.file_index);
    request.set_offset(chunk.offset);
    request.set_size_bytes(chunk.size_bytes);
    transport_.Call(
        options_.peer_address, kReadFileMethod, request.SerializeAsString(), kRequestTimeout,
        [self = shared_from_this(), chunk_id](Result<std::string> response) {
          self->PostStep([state = self.get(), chunk_id, now = self->clock_.GetMonotonicTime(),
                          response = std::move(response)]() mutable {
            return state->HandleResponse(chunk_id, std::move(response), now);
          });
        });
    return MakeOkStatus();
  }

  Status HandleResponse(uint64_t chunk_id, Result<std::string> response, MonotonicTime now) {
    if (response.GetStatus().GetCode() == StatusCode::kConnectionFailure &&
        now < last_success_time_ + options_.retry_timeout) {
      PostStep([this, chunk_id] { return SendRequest(chunk_id); }, kRetryDelay);
      return MakeOkStatus();
    }
    Chunk& chunk = pending_chunks_.at(chunk_id);
    ASSIGN_OR_RETURN(chunk.bytes, std::move(response));
    if (chunk.bytes->size() != chunk.size_bytes) {
      return MakeError(StatusCode::kDataCorrupted, "{} returned {} of {} bytes of \"{}\" at {}",
                       options_.peer_address, chunk.bytes->size(), chunk.size_bytes,
                       manifest_.files(chunk.file_index).name(), chunk.offset);
    }
    last_success_time_ = now;
    if (chunk.size_bytes == kSmallChunkSizeBytes) window_.AddRoundTrip(now - chunk.request_time);
    while (!pending_chunks_.empty() && pending_chunks_.begin()->second.bytes) {
      RETURN_IF_ERROR(WriteChunk(pending_chunks_.begin()->second));
      pending_chunks_.erase(pending_chunks_.begin());
    }
    return RequestChunks();
  }

  Status WriteChunk(const Chunk& chunk) {
    const wire::FileManifest::File& description = manifest_.files(chunk.file_index);
    const std::string path = GetPath(description.name());
    const std::string partial_path = path + std::string(kPartialSuffix);
    if (chunk.offset == 0) {
      ASSIGN_OR_RETURN(file_, file_system_.OpenFile(partial_path, OpenMode::kCreate));
      file_checksum_.emplace();
    }
    file_checksum_->AppendBytes(*chunk.bytes);
    RETURN_IF_ERROR(file_->Write(chunk.offset, *chunk.bytes));
    received_size_bytes_ += chunk.size_bytes;
    dirty_size_bytes_ += chunk.size_bytes;
    const uint64_t end_offset = chunk.offset + chunk.size_bytes;
    const bool is_complete = end_offset == description.size_bytes();
    if (!is_complete && dirty_size_bytes_ < limits_.writeback_step_bytes) return MakeOkStatus();
    dirty_size_bytes_ = 0;
    if (!is_complete) return file_->WriteBack();
    RETURN_IF_ERROR(file_->Sync());
    file_.reset();
    Status status = VerifyCopy(description, partial_path);
    if (status.GetCode() == StatusCode::kDataCorrupted) damaged_file_index_ = chunk.file_index;
    RETURN_IF_ERROR(std::move(status));
    RETURN_IF_ERROR(file_system_.Rename(partial_path, path));
    new_table_file_count_ += IsTableFile(description.name());
    return MakeOkStatus();
  }

  Status VerifyCopy(const wire::FileManifest::File& description, const std::string& path) const {
    if (!description.has_checksum()) {
      return options_.verify_file ? options_.verify_file(description.name(), path) : MakeOkStatus();
    }
    if (file_checksum_->GetChecksum() == description.checksum()) return MakeOkStatus();
    return MakeError(StatusCode::kDataCorrupted, "checksum mismatch in file \"{}\" of node {}",
                     description.name(), options_.peer_address);
  }

  void Finish(Status status) {
    file_.reset();
    wire::ReadFileRequest request = MakeRequest();
    request.set_releases_export(true);
    request.set_reports_damage(damaged_file_index_.has_value());
    request.set_file_index(damaged_file_index_.value_or(0));
    // If this request is lost, the export expires.
    transport_.Call(options_.peer_address, kReadFileMethod, request.SerializeAsString(),
                    kRequestTimeout, [](const Result<std::string>&) {});
    std::exchange(callback_, nullptr)(std::move(status));
  }

  const FileDownloadOptions options_;
  Transport& transport_;
  FileSystem& file_system_;
  const Clock& clock_;
  absl::AnyInvocable<void(Status)> callback_;  // Null once it has run.

  wire::FileManifest manifest_;
  std::deque<int> unrequested_file_indexes_;
  uint64_t request_offset_ = 0;  // In the first of those files.
  absl::btree_map<uint64_t, Chunk> pending_chunks_;
  uint64_t last_chunk_id_ = 0;
  std::unique_ptr<File> file_;
  std::optional<IncrementalChecksum> file_checksum_;
  std::optional<int> damaged_file_index_;
  uint64_t dirty_size_bytes_ = 0;
  DownloadLimits limits_ = kIdleLimits;
  RequestWindow window_;
  MonotonicTime last_success_time_;
  MonotonicTime next_request_time_;
  const MonotonicTime start_time_ = clock_.GetMonotonicTime();
  std::atomic<uint64_t> new_table_file_count_ = 0;
  std::atomic<uint64_t> reused_size_bytes_ = 0;
  std::atomic<uint64_t> received_size_bytes_ = 0;
  std::atomic<uint64_t> total_size_bytes_ = 0;

  std::mutex executor_mutex_;
  std::unique_ptr<Executor> executor_;  // Null after Cancel.
};

FileDownload::FileDownload(FileDownloadOptions options, Transport& transport,
                           FileSystem& file_system, const Clock& clock,
                           ExecutorFactory& executor_factory,
                           absl::AnyInvocable<void(Status)> callback)
    : state_(std::make_shared<State>(std::move(options), transport, file_system, clock,
                                     executor_factory, std::move(callback))) {
  state_->PostStep([state = state_.get()] { return state->Start(); });
}

FileDownload::~FileDownload() { state_->Cancel(); }

FileDownloadProgress FileDownload::GetProgress() const { return state_->GetProgress(); }

}  // namespace tallydb
