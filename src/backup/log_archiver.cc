#include "backup/log_archiver.h"

#include <spdlog/spdlog.h>

#include <condition_variable>
#include <mutex>

#include "base/wait_for_callback.h"

namespace tallydb::backup {
namespace {

constexpr int kReplicaTakeoverRoundCount = 5;

}  // namespace

LogArchiver::LogArchiver(LogArchiverOptions options, CommitNode& node)
    : options_(std::move(options)),
      node_(node),
      thread_([this](const std::stop_token& stop_token) { Run(stop_token); }) {}

void LogArchiver::Run(const std::stop_token& stop_token) {
  SetThreadName("log-archiver");
  std::mutex mutex;
  std::condition_variable_any stop_signal;
  std::string previous_error;
  for (std::unique_lock lock(mutex);;) {
    const bool is_stopping = stop_token.stop_requested();
    const Status status = ArchiveEntries(is_stopping);
    if (!status.IsOk() && status.GetMessage() != previous_error) {
      spdlog::error("cannot archive the log after index {}, so it is not purged: {}",
                    GetArchivedIndex(), status.GetMessage());
    }
    previous_error = status.GetMessage();
    if (is_stopping) return;
    stop_signal.wait_for(lock, stop_token, options_.interval, [] { return false; });
  }
}

void LogArchiver::SetArchivedIndex(LogIndex index) {
  archived_index_ = index;
  node_.SetPurgeLimit(index);
}

// A node creates a repository only once. One that is missing later can be on an unmounted file
// system, and a new one below the mount point would split the archive.
Result<Repository> LogArchiver::OpenRepository() const {
  const std::string marker = fmt::format("{}\n{}\n", options_.group_id, options_.repository_path);
  const Result<std::string> old_marker = ReadWholeFile(GetPosixFileSystem(), options_.marker_path);
  if (!old_marker.IsOk() || *old_marker != marker) {
    ASSIGN_OR_RETURN(Repository repository,
                     Repository::OpenForGroup(options_.repository_path, options_.group_id));
    RETURN_IF_ERROR(ReplaceFileAtomically(GetPosixFileSystem(), options_.marker_path, marker));
    return repository;
  }
  Result<Repository> repository = Repository::OpenExisting(options_.repository_path);
  if (repository.GetStatus().GetCode() == StatusCode::kUndefinedFile) {
    return MakeError(StatusCode::kUndefinedFile,
                     "repository \"{}\" is missing: mount it, or create it with `tallydb backup`",
                     options_.repository_path);
  }
  if (repository.IsOk()) RETURN_IF_ERROR(repository->CheckGroupId(options_.group_id));
  return repository;
}

Status LogArchiver::ArchiveEntries(bool is_stopping) {
  const CommitNodeStatus status = node_.GetStatus();
  if (status.role == NodeRole::kUnavailable || status.applied_index <= GetArchivedIndex()) {
    return MakeOkStatus();
  }
  ASSIGN_OR_RETURN(const Repository repository, OpenRepository());
  const EntryFiles archive = repository.GetArchive();
  ASSIGN_OR_RETURN(const LogIndex last_index, archive.FindLastIndex());
  rounds_without_other_writer_ =
      last_index > GetArchivedIndex()
          ? 0
          : std::min(rounds_without_other_writer_ + 1, kReplicaTakeoverRoundCount);
  SetArchivedIndex(last_index);
  if (status.role != NodeRole::kPrimary && !is_stopping &&
      rounds_without_other_writer_ < kReplicaTakeoverRoundCount) {
    return MakeOkStatus();
  }

  if (last_index != LogIndex{} && last_index + 1 < status.first_log_index) {
    spdlog::warn(
        "the archive ends at index {}, but this node's log starts at {}; a restore to a later "
        "index needs a new backup",
        last_index, status.first_log_index);
  }
  LogIndex next_index = std::max(last_index + 1, status.first_log_index);
  while (next_index <= status.applied_index) {
    ASSIGN_OR_RETURN(const std::vector<LogEntry> entries,
                     WaitForCallback<Result<std::vector<LogEntry>>>([&](auto callback) {
                       node_.ReadCommittedEntries(next_index, kEntryFileSizeBytes,
                                                  std::move(callback));
                     }));
    if (entries.empty()) break;
    RETURN_IF_ERROR(archive.AddFile(entries, status.node_id));
    SetArchivedIndex(entries.back().GetIndex());
    next_index = GetArchivedIndex() + 1;
  }
  return MakeOkStatus();
}

}  // namespace tallydb::backup
