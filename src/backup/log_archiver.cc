#include "backup/log_archiver.h"

#include <spdlog/spdlog.h>

#include <atomic>
#include <condition_variable>
#include <mutex>

#include "backup/archive_progress.h"
#include "backup/backup_registry.h"
#include "backup/restore_point.h"
#include "base/wait_for_callback.h"
#include "commit/pipeline/publisher.h"

namespace tallydb::backup {
namespace {

constexpr int kReplicaTakeoverRoundCount = 5;
constexpr Duration kProgressInterval = std::chrono::seconds(1);
constexpr Duration kArchiverStopTimeout = std::chrono::seconds(3);

}  // namespace

class LogArchiver::Worker {
 public:
  Worker(LogArchiverOptions archiver_options, CommitNode& node)
      : options(std::move(archiver_options)), node_(&node) {}

  void Run(const std::stop_token& stop_token) {
    SetThreadName("log-archiver");
    std::mutex mutex;
    std::condition_variable_any stop_signal;
    std::string previous_error;
    for (std::unique_lock lock(mutex);;) {
      const bool is_stopping = stop_token.stop_requested();
      const Status status = RunRound(is_stopping);
      if (const std::lock_guard node_lock(node_mutex_); node_ == nullptr) return;
      if (!status.IsOk() && status.GetMessage() != previous_error) {
        spdlog::error("cannot archive the log after index {}, so it is not purged: {}",
                      archived_index.load(), status.GetMessage());
      }
      previous_error = status.GetMessage();
      if (is_stopping) return;
      stop_signal.wait_for(lock, stop_token, options.interval, [] { return false; });
    }
  }

  // After this call, the worker uses neither the node nor `options.fetch_read_index`.
  void ReleaseNode() {
    const std::lock_guard lock(node_mutex_);
    node_ = nullptr;
  }

  Result<bool> HasUsedRepository() const {
    const Result<std::string> marker = ReadWholeFile(GetPosixFileSystem(), options.marker_path);
    if (marker.GetStatus().GetCode() == StatusCode::kUndefinedFile) return false;
    RETURN_IF_ERROR(marker.GetStatus());
    return *marker == MakeMarker();
  }

  const LogArchiverOptions options;
  std::atomic<LogIndex> archived_index{};
  std::atomic<uint64_t> gap_entry_count = 0;

 private:
  template <typename Value>
  Result<Value> CallNode(absl::FunctionRef<Result<Value>(CommitNode&)> call) {
    const std::lock_guard lock(node_mutex_);
    if (node_ == nullptr) return MakeUnavailableError();
    return call(*node_);
  }

  Result<std::vector<LogEntry>> ReadOwnEntries(LogIndex first_index, size_t size_limit_bytes) {
    auto entries = CallNode<std::vector<LogEntry>>([&](CommitNode& node) {
      return WaitForCallback<Result<std::vector<LogEntry>>>([&](auto callback) {
        node.ReadCommittedEntries(first_index, size_limit_bytes, std::move(callback));
      });
    });
    // Only applied entries are requested, so the node has reopened its storage.
    if (entries.IsOk() && entries->empty()) return MakeUnavailableError();
    return entries;
  }

  std::string MakeMarker() const {
    return fmt::format("{}\n{}\n", options.group_id, options.repository_path);
  }

  // A node never creates a repository. A missing one can be on an unmounted file system, and a new
  // one below the mount point would split the archive.
  Result<Repository> OpenRepository() const {
    ASSIGN_OR_RETURN(const bool has_used_repository, HasUsedRepository());
    ASSIGN_OR_RETURN(Repository repository, Repository::OpenForGroup(options.repository_path,
                                                                     options.group_id, options.key,
                                                                     /*can_create=*/false));
    if (!has_used_repository) {
      RETURN_IF_ERROR(
          ReplaceFileAtomically(GetPosixFileSystem(), options.marker_path, MakeMarker()));
    }
    return repository;
  }

  Status RunRound(bool is_stopping) {
    const MonotonicTime now = GetSystemMonotonicTime();
    const bool is_progress_due = now >= next_progress_time_;
    if (is_progress_due) next_progress_time_ = now + kProgressInterval;
    ASSIGN_OR_RETURN(const CommitNodeStatus status,
                     CallNode<CommitNodeStatus>([](CommitNode& node) { return node.GetStatus(); }));
    if (status.role == NodeRole::kUnavailable) return MakeOkStatus();
    ArchiveProgress progress = progress_;
    // The times of entries are from the primary's clock, so no other clock is comparable.
    if (is_progress_due && !is_stopping && status.role == NodeRole::kPrimary)
      ConfirmCurrentTime(progress);
    const bool stores_progress = is_progress_due || is_stopping;
    if (!stores_progress && status.applied_index <= archived_index) return MakeOkStatus();

    ASSIGN_OR_RETURN(const Repository repository, OpenRepository());
    Status outcome = CopyMissingEntries(repository, status, is_stopping);
    if (!stores_progress || (!outcome.IsOk() && diverged_index_ == LogIndex{})) return outcome;
    if (progress.confirmed_index <= archived_index) progress_ = progress;
    progress_.archived_index = archived_index;
    progress_.diverged_index = diverged_index_;
    if (std::max(progress_.archived_index, diverged_index_) != LogIndex{}) {
      RETURN_IF_ERROR(WriteArchiveProgress(repository, status.node_id, progress_));
    }
    return outcome.IsOk() ? MeasureGap(repository) : outcome;
  }

  void ConfirmCurrentTime(ArchiveProgress& progress) {
    const WallTime time = GetSystemWallTime();
    const auto index = CallNode<LogIndex>([&](CommitNode&) { return options.fetch_read_index(); });
    if (!index.IsOk()) return;
    progress.confirmed_index = *index;
    progress.confirmed_time = time;
  }

  Status CopyMissingEntries(const Repository& repository, const CommitNodeStatus& status,
                            bool is_stopping) {
    const EntryFiles archive = repository.GetArchive();
    if (archived_index != LogIndex{}) {
      // The repository can have been replaced.
      ASSIGN_OR_RETURN(const LogIndex present_index,
                       archive.FindNextIndex(archived_index.load() - 1));
      if (present_index != archived_index) SetArchivedEntry(LogIndex{}, kUnknownChecksum);
    }
    LogIndex index = std::max(archived_index.load(), status.first_log_index - 1);
    if (index < status.applied_index && stalled_round_count_ < kReplicaTakeoverRoundCount) {
      ++stalled_round_count_;
    }
    for (; index < status.applied_index; index = archived_index) {
      ASSIGN_OR_RETURN(const bool has_advanced, AdoptEntries(archive, index, status.applied_index));
      if (has_advanced) {
        stalled_round_count_ = 0;
        continue;
      }
      if (status.role != NodeRole::kPrimary && !is_stopping &&
          stalled_round_count_ < kReplicaTakeoverRoundCount) {
        break;
      }
      ASSIGN_OR_RETURN(const auto entries, ReadOwnEntries(index + 1, kEntryFileSizeBytes));
      ASSIGN_OR_RETURN(const GroupFormat format, CallNode<GroupFormat>([](CommitNode& node) {
                         return node.GetGroupFormat();
                       }));
      const EntryChecksum previous =
          index == archived_index ? archived_checksum_ : kUnknownChecksum;
      RETURN_IF_ERROR(ArchiveRestorePoints(repository, entries, status.node_id));
      RETURN_IF_ERROR(archive.AddFile(entries, previous, status.node_id, format));
      SetArchivedEntry(entries.back().GetIndex(), entries.back().GetChecksum());
    }
    return MakeOkStatus();
  }

  // Advances over the entries after `index` that the archive already holds, if they are those of
  // this node. Returns whether there were any.
  Result<bool> AdoptEntries(const EntryFiles& archive, LogIndex index, LogIndex applied_index) {
    ASSIGN_OR_RETURN(const LogIndex contiguous_index, archive.FindContiguousEnd(index));
    // A known difference is tested again first, which keeps the error message the same.
    const LogIndex end_index =
        std::min(contiguous_index, diverged_index_ > index ? diverged_index_ : applied_index);
    if (end_index == index) return false;
    const Result<EntryChecksum> checksum = archive.FindChecksum(end_index);
    if (checksum.GetStatus().GetCode() == StatusCode::kDataCorrupted) return false;
    RETURN_IF_ERROR(checksum.GetStatus());
    if (*checksum == kUnknownChecksum) return false;
    ASSIGN_OR_RETURN(const auto entries, ReadOwnEntries(end_index, /*size_limit_bytes=*/1));
    if (Status status = CheckSameHistory(end_index, *checksum, entries.front().GetChecksum(),
                                         "the archive and this node");
        !status.IsOk()) {
      diverged_index_ = end_index;
      return status;
    }
    SetArchivedEntry(end_index, *checksum);
    return true;
  }

  // The node keeps that entry, to compare it with the archive after a restart.
  void SetArchivedEntry(LogIndex index, EntryChecksum checksum) {
    archived_index = index;
    archived_checksum_ = checksum;
    diverged_index_ = LogIndex{};
    if (index == LogIndex{}) restorable_index_ = LogIndex{};
    const std::lock_guard lock(node_mutex_);
    if (node_ != nullptr) node_->SetPurgeLimit(std::max(index, LogIndex{1}) - 1);
  }

  Status MeasureGap(const Repository& repository) {
    using EndIndexes = std::map<std::string, LogIndex>;
    ASSIGN_OR_RETURN(const EndIndexes end_indexes, CallNode<EndIndexes>([&](CommitNode& node) {
                       return ListRegisteredBackups(node, options.group_id);
                     }));
    LogIndex index = restorable_index_;
    for (const auto& [path, end_index] : end_indexes) index = std::max(index, end_index);
    ASSIGN_OR_RETURN(const std::vector<BackupDirectory> backups, repository.ListBackups());
    if (!backups.empty()) index = std::max(index, backups.back().GetEndIndex());
    const EntryFiles archive = repository.GetArchive();
    if (index == LogIndex{}) {
      ASSIGN_OR_RETURN(index, archive.FindNextIndex(index));
    }
    ASSIGN_OR_RETURN(restorable_index_, archive.FindContiguousEnd(index));
    ASSIGN_OR_RETURN(const LogIndex next_index, archive.FindNextIndex(restorable_index_));
    const uint64_t entry_count = next_index == LogIndex{} ? 0 : next_index - restorable_index_ - 1;
    if (gap_entry_count.exchange(entry_count) == 0 && entry_count > 0) {
      spdlog::warn(
          "the archive lacks entries {} to {}; unless another node supplies them, a restore "
          "to a later index needs a new backup",
          restorable_index_ + 1, next_index - 1);
    }
    return MakeOkStatus();
  }

  std::mutex node_mutex_;  // Never held during I/O on the repository.
  CommitNode* node_;

  EntryChecksum archived_checksum_ = kUnknownChecksum;
  LogIndex diverged_index_{};
  LogIndex restorable_index_{};  // The end of the contiguous entries after the newest backup.
  int stalled_round_count_ = 0;  // Rounds with missing entries in which no other node added any.
  ArchiveProgress progress_;
  MonotonicTime next_progress_time_{};
};

LogArchiver::LogArchiver(LogArchiverOptions options, CommitNode& node)
    : worker_(std::make_shared<Worker>(std::move(options), node)) {
  std::packaged_task<void(std::stop_token)> task(
      [worker = worker_](const std::stop_token& stop_token) { worker->Run(stop_token); });
  completion_ = task.get_future();
  thread_ = std::jthread(std::move(task));
}

LogArchiver::~LogArchiver() {
  thread_.request_stop();
  if (completion_.wait_for(kArchiverStopTimeout) == std::future_status::ready) return;
  spdlog::warn("the archive does not respond; the node stops with the log archived up to index {}",
               GetArchivedIndex());
  worker_->ReleaseNode();
  thread_.detach();
}

const std::string& LogArchiver::GetRepositoryPath() const {
  return worker_->options.repository_path;
}

bool LogArchiver::HasUsedRepository() const {
  const Result<bool> has_used_repository = worker_->HasUsedRepository();
  return !has_used_repository.IsOk() || *has_used_repository;
}

LogIndex LogArchiver::GetArchivedIndex() const { return worker_->archived_index; }

uint64_t LogArchiver::GetGapEntryCount() const { return worker_->gap_entry_count; }

}  // namespace tallydb::backup
