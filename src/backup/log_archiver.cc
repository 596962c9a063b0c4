#include "backup/log_archiver.h"

#include <spdlog/spdlog.h>

#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>

#include "backup/archive_progress.h"
#include "backup/archive_scrubber.h"
#include "backup/backup_registry.h"
#include "backup/history_check.h"
#include "backup/log_service.h"
#include "backup/restore_point.h"
#include "backup/successor_writer.h"
#include "base/wait_for_callback.h"
#include "commit/pipeline/publisher.h"

namespace tallydb::backup {
namespace {

constexpr int kReplicaTakeoverRoundCount = 5;
constexpr int kLogReadAttemptCount = 5;
constexpr Duration kProgressInterval = std::chrono::seconds(1);
constexpr Duration kArchiverStopTimeout = std::chrono::seconds(3);
constexpr Duration kRepositoryReadTimeout = std::chrono::seconds(2);
constexpr Duration kMemberRequestTimeout = std::chrono::seconds(30);
constexpr Duration kMaximumScrubInterval = std::chrono::hours(1);
constexpr Duration kGapRepairStepDuration = std::chrono::milliseconds(250);
constexpr Duration kRegistrationRetryInterval = std::chrono::milliseconds(50);
// A replica waits kReplicaTakeoverRoundCount intervals for another node, which is no stall.
constexpr int kStallRoundCount = 2 * kReplicaTakeoverRoundCount;
constexpr Duration kStallTimeout = std::chrono::seconds(5);
// A registration can need an election or a round of another node, so it is no error until then.
constexpr Duration kRegistrationTimeout = std::chrono::seconds(3);

Result<ArchiveReference> IdentifyArchive(const Repository& repository) {
  ArchiveReference archive{NormalizeArchivePath(repository.GetPath())};
  ASSIGN_OR_RETURN(archive.id, repository.ReadOrCreateId());
  ASSIGN_OR_RETURN(archive.fingerprint, repository.ReadFingerprint(/*is_node=*/true));
  return archive;
}

// Returns about one file's size of entries from `first_index`, or none if the archive lacks it.
Result<std::vector<LogEntry>> ReadArchivedBatch(EntryFiles archive, LogIndex first_index,
                                                EntryChecksum previous_checksum,
                                                LogIndex last_index) {
  const MonotonicTime deadline = GetSystemMonotonicTime() + kRepositoryReadTimeout / 4;
  std::vector<LogEntry> batch;
  for (size_t size_bytes = 0; size_bytes < kEntryFileSizeBytes;) {
    const auto entries = archive.ReadEntries(first_index + batch.size(), previous_checksum);
    if (batch.empty()) RETURN_IF_ERROR(entries.GetStatus());
    if (!entries.IsOk() || entries->empty()) break;
    for (const LogEntry& entry : *entries) {
      if (entry.GetIndex() > last_index) return batch;
      batch.push_back(entry);
      size_bytes += entry.GetEncoded().size();
    }
    previous_checksum = batch.back().GetChecksum();
    if (GetSystemMonotonicTime() >= deadline) break;
  }
  return batch;
}

}  // namespace

class LogArchiver::Worker {
 public:
  Worker(LogArchiverOptions archiver_options, CommitNode& node, Transport& transport)
      : options(std::move(archiver_options)), node_(&node), transport_(transport) {}

  void Run(const std::stop_token& stop_token) {
    SetThreadName("log-archiver");
    std::string previous_error;
    while (true) {
      const bool is_stopping = stop_token.stop_requested();
      const Status status = RunRound(is_stopping);
      if (const std::lock_guard node_lock(node_mutex_); node_ == nullptr) return;
      if (!status.IsOk()) {
        last_failure_time = GetSystemWallTime();
        ++failure_count;
      }
      if (!status.IsOk() && status.GetMessage() != previous_error) {
        spdlog::error("cannot archive the log after index {}, so it is not purged: {}",
                      archived_index.load(), status.GetMessage());
      }
      previous_error = status.GetMessage();
      if (is_stopping) return;
      const Duration delay = std::exchange(awaits_registration_, false)
                                 ? std::min(options.interval, kRegistrationRetryInterval)
                                 : options.interval;
      std::unique_lock lock(state_mutex_);
      round_error_ = status.GetMessage();
      round_signal_.wait_for(lock, stop_token, delay, [this] { return is_round_requested_; });
      is_round_requested_ = false;
    }
  }

  void RequestRound() {
    const std::lock_guard lock(state_mutex_);
    is_round_requested_ = true;
    next_progress_time_ = MonotonicTime();
    round_signal_.notify_one();
  }

  // After this call, the worker does not use the node, the transport or the callbacks of `options`.
  void ReleaseNode() {
    const std::lock_guard lock(node_mutex_);
    node_ = nullptr;
  }

  ArchiveState GetArchiveState() const {
    const std::lock_guard lock(state_mutex_);
    return {archive_, archived_index, diverged_index_ != LogIndex{}};
  }

  std::string DescribeStall(LogIndex applied_index) const {
    const std::lock_guard lock(state_mutex_);
    if (!round_error_.empty()) return round_error_;
    if (open_gap_.entry_count > 0 && GetSystemMonotonicTime() - open_gap_time_ >= kStallTimeout) {
      return fmt::format(
          "the archive \"{}\" lacks entries {} to {}, which no node has supplied; a restore to a "
          "later index needs a new backup",
          archive_.path, open_gap_.previous_index + 1,
          open_gap_.previous_index + open_gap_.entry_count);
    }
    // A hung volume causes no error.
    const Duration duration = GetSystemMonotonicTime() - last_current_time_.load();
    if (archived_index >= applied_index ||
        duration < kStallTimeout + kStallRoundCount * options.interval)
      return "";
    return fmt::format("the archive \"{}\" has not advanced for {} s", archive_.path,
                       duration / std::chrono::seconds(1));
  }

  // A node never creates a repository. A missing one can be on an unmounted file system, and a new
  // one below the mount point would split the archive.
  Result<Repository> OpenExistingRepository() const {
    return Repository::OpenForGroup(options.repository_path, options.group_id, options.key,
                                    /*can_create=*/false);
  }

  // Serves kReadArchivedEntriesMethod, on any thread.
  Result<std::string> AnswerReadRequest(std::string_view request) const {
    ByteReader reader(request);
    const LogIndex first_index{reader.ReadVarint()};
    const EntryChecksum previous =
        reader.IsAtEnd() ? kUnknownChecksum : reader.ReadBigEndian<uint64_t>();
    const LogIndex last_index = archived_index;
    ASSIGN_OR_RETURN(const Repository repository, OpenExistingRepository());
    return EncodeEntriesResponse(
        last_index, ReadArchivedBatch(repository.GetArchive(), first_index, previous, last_index));
  }

  const LogArchiverOptions options;
  const TimedTaskRunner id_task_runner{};
  const TimedTaskRunner read_task_runner{};
  std::atomic<LogIndex> archived_index{};
  std::atomic<uint64_t> gap_entry_count = 0;
  std::atomic<WallTime> last_advance_time{};
  std::atomic<WallTime> last_failure_time{};
  std::atomic<uint64_t> failure_count = 0;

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

  Result<CommitNodeStatus> GetNodeStatus() {
    return CallNode<CommitNodeStatus>([](CommitNode& node) { return node.GetStatus(); });
  }

  Result<LogIndex> FetchReadIndex() {
    return CallNode<LogIndex>([&](CommitNode&) { return options.fetch_read_index(); });
  }

  Result<Repository> OpenRepository() {
    ASSIGN_OR_RETURN(Repository repository, OpenExistingRepository());
    ASSIGN_OR_RETURN(ArchiveReference archive, IdentifyArchive(repository));
    if (archive.id != archive_.id) ResetProgress();
    const std::lock_guard lock(state_mutex_);
    archive_ = std::move(archive);
    return repository;
  }

  // For a repository that has been replaced.
  void ResetProgress() {
    SetArchivedEntry(LogIndex{}, kUnknownChecksum);
    skipped_index_ = LogIndex{};
    unchecked_ends_.reset();
    member_response_ = {};
    fetched_gap_ = {};
    SetOpenGap({});
    scrubber_.RestartScrub();
  }

  Status RunRound(bool is_stopping) {
    const MonotonicTime now = GetSystemMonotonicTime();
    const bool is_progress_due = now >= next_progress_time_.load();
    if (is_progress_due) next_progress_time_ = now + kProgressInterval;
    ASSIGN_OR_RETURN(const CommitNodeStatus status, GetNodeStatus());
    // The log of a removed node can be the only one that has some entries.
    const bool is_removed =
        !status.is_member && !status.is_rebuilding && status.applied_index != LogIndex{};
    if (status.role == NodeRole::kUnavailable || status.applied_index <= archived_index)
      last_current_time_ = now;
    if (status.role == NodeRole::kUnavailable && !is_removed) {
      awaits_registration_ = archive_.id.empty();
      return MakeOkStatus();
    }
    if (!registration_start_time_) {
      applied_indexes_.push_back(status.applied_index);
      applied_indexes_.pop_front();
    }
    ArchiveProgress progress = progress_;
    // The times of entries are from the primary's clock, so no other clock is comparable.
    if (is_progress_due && !is_stopping && status.role == NodeRole::kPrimary)
      ConfirmCurrentTime(progress);
    const bool stores_progress =
        is_progress_due || is_stopping || registration_start_time_ || archive_.id.empty();
    if (!stores_progress && status.applied_index <= archived_index) return MakeOkStatus();

    ASSIGN_OR_RETURN(const Repository repository, OpenRepository());
    if (!is_removed) {
      if (Status registration = UpdateRegistrations(repository, status); !registration.IsOk()) {
        registration_start_time_ = registration_start_time_.value_or(now);
        awaits_registration_ = now < *registration_start_time_ + kRegistrationTimeout;
        return awaits_registration_ && !is_stopping ? MakeOkStatus() : registration;
      }
      registration_start_time_.reset();
    }
    Status outcome = CopyMissingEntries(repository, status, is_stopping);
    if (!stores_progress || (!outcome.IsOk() && diverged_index_ == LogIndex{})) return outcome;
    if (progress.confirmed_index <= archived_index) progress_ = progress;
    progress_.archived_index = archived_index;
    progress_.diverged_index = diverged_index_;
    progress_.end_reason = is_removed ? ArchiveEndReason::kNodeRemoved : ArchiveEndReason::kNone;
    progress_.own_archive = archive_;
    if (status.membership.group_format >= GroupFormat::kVersion5)
      progress_.interval = options.interval;
    if (std::max(progress_.archived_index, progress_.diverged_index) != LogIndex{}) {
      RETURN_IF_ERROR(WriteArchiveProgress(repository, status.node_id, progress_));
    }
    return outcome.IsOk() && !is_stopping && !is_removed ? MeasureGap(repository, status) : outcome;
  }

  // Fails unless this node's archive is reachable. A voter then makes those of other members
  // reachable from its own.
  Status UpdateRegistrations(const Repository& repository, const CommitNodeStatus& status) {
    using Registrations = std::map<NodeId, ArchiveRegistration>;
    ASSIGN_OR_RETURN(const GroupFormat format, GetGroupFormat());
    if (format < GroupFormat::kVersion4) return MakeOkStatus();
    ASSIGN_OR_RETURN(Registrations registrations, CallNode<Registrations>([&](CommitNode& node) {
                       return ListArchiveRegistrations(node, options.group_id);
                     }));
    const auto own = registrations.extract(status.node_id);
    if (!own || !own.mapped().is_reachable || own.mapped().archive != archive_)
      return RegisterOwnArchive(status.node_id);
    // The former archive can return after a backup has made the new one reachable.
    std::ignore = UpdateFormerArchive({own.mapped(), status.last_log_index});
    const Member* self = status.membership.FindMember(status.node_id);
    if (self == nullptr || !self->IsVoter()) return MakeOkStatus();
    for (const auto& [node_id, row] : registrations) {
      if ((row.is_reachable && !row.is_exempt_as_non_voter) ||
          status.membership.FindMember(node_id) == nullptr)
        continue;
      // `status` can precede the row.
      ASSIGN_OR_RETURN(const CommitNodeStatus latest, GetNodeStatus());
      RETURN_IF_ERROR(WriteArchiveSuccessor(repository, node_id, row.archive, latest.last_log_index,
                                            status.node_id));
      // The next round repeats a failed call.
      std::ignore = CallRegisterArchive({node_id, row.archive, /*is_reachable=*/true});
    }
    return MakeOkStatus();
  }

  Status RegisterOwnArchive(NodeId node_id) {
    ASSIGN_OR_RETURN(const ArchiveRegistrationResult result,
                     CallRegisterArchive({node_id, archive_}));
    const Result<bool> is_reachable = UpdateFormerArchive(result);
    if (is_reachable.IsOk() ? *is_reachable : result.registration.is_reachable)
      return MakeOkStatus();
    const Status status = successor_writer_.WriteToBackupRepositories(result);
    if (status.IsOk())
      return CallRegisterArchive({node_id, archive_, /*is_reachable=*/true}).GetStatus();
    return MakeError(
        StatusCode::kObjectNotInPrerequisiteState,
        "no restore would find the new archive \"{}\", because {}; mount the repository "
        "or the former archive, or take a backup",
        archive_.path, status.GetMessage());
  }

  // Returns whether the node's archive is then reachable.
  Result<bool> UpdateFormerArchive(ArchiveRegistrationResult result) {
    RETURN_IF_ERROR(successor_writer_.WriteToFormerArchive(result));
    result.registration.is_reachable = true;
    ASSIGN_OR_RETURN(result, CallRegisterArchive(result.registration));
    return result.registration.is_reachable;
  }

  Result<ArchiveRegistrationResult> CallRegisterArchive(const ArchiveRegistration& request) {
    return CallNode<ArchiveRegistrationResult>(
        [&](CommitNode&) { return options.register_archive(request); });
  }

  Result<GroupFormat> GetGroupFormat() {
    return CallNode<GroupFormat>([](CommitNode& node) { return node.GetGroupFormat(); });
  }

  void ConfirmCurrentTime(ArchiveProgress& progress) {
    const WallTime time = GetSystemWallTime();
    const Result<LogIndex> index = FetchReadIndex();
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
      if (present_index != archived_index) ResetProgress();
    }
    LogIndex index = std::max({archived_index.load(), status.first_log_index - 1, skipped_index_});
    for (; index < status.applied_index; index = std::max(archived_index.load(), skipped_index_)) {
      ASSIGN_OR_RETURN(const bool has_advanced, AdoptEntries(archive, index, status.applied_index));
      if (has_advanced) {
        is_only_writer_ = false;
        continue;
      }
      const bool is_overdue = index < applied_indexes_.front();
      if (status.role != NodeRole::kPrimary && !is_stopping && !is_only_writer_ && !is_overdue)
        break;
      ASSIGN_OR_RETURN(const bool is_own_history,
                       CheckRepositoryHistory(repository, status, is_stopping));
      if (!is_own_history) break;
      const auto entries = ReadIntactEntries(index + 1);
      // A damaged entry must not stop the later ones. MeasureGap reports it, and asks other
      // members.
      if (IsFileDamage(entries.GetStatus()) && ++failed_read_count_ >= kLogReadAttemptCount) {
        skipped_index_ = index + 1;
        retained_index_ = std::min(retained_index_, index);
        continue;
      }
      RETURN_IF_ERROR(entries.GetStatus());
      failed_read_count_ = 0;
      RETURN_IF_ERROR(WriteEntries(repository, *entries,
                                   index == archived_index ? archived_checksum_ : kUnknownChecksum,
                                   status.node_id));
      SetArchivedEntry(entries->back().GetIndex(), entries->back().GetChecksum());
      is_only_writer_ = true;
    }
    return MakeOkStatus();
  }

  // Returns the entries of one archive file, up to the first damaged one.
  Result<std::vector<LogEntry>> ReadIntactEntries(LogIndex first_index) {
    auto batch = ReadOwnEntries(first_index, kEntryFileSizeBytes);
    if (!IsFileDamage(batch.GetStatus())) return batch;
    std::vector<LogEntry> entries;
    for (size_t size_bytes = 0; size_bytes < kEntryFileSizeBytes;) {
      const auto next = ReadOwnEntries(first_index + entries.size(), /*size_limit_bytes=*/1);
      if (!next.IsOk()) break;
      entries.push_back(next->front());
      size_bytes += entries.back().GetEncoded().size();
    }
    if (entries.empty()) return batch;
    return entries;
  }

  Status WriteEntries(const Repository& repository, std::span<const LogEntry> entries,
                      EntryChecksum previous_checksum, NodeId node_id) {
    ASSIGN_OR_RETURN(const GroupFormat format, GetGroupFormat());
    RETURN_IF_ERROR(ArchiveRestorePoints(repository, entries, node_id));
    Status status = repository.GetArchive().AddFile(entries, previous_checksum, node_id, format);
    has_failed_write_ = !status.IsOk();
    return status;
  }

  Status CompareWithOwnEntry(LogIndex index, EntryChecksum checksum,
                             bool accepts_damaged_entry = false) {
    const auto entries = ReadOwnEntries(index, /*size_limit_bytes=*/1);
    if (accepts_damaged_entry && IsFileDamage(entries.GetStatus())) return MakeOkStatus();
    RETURN_IF_ERROR(entries.GetStatus());
    const bool is_same = checksum == kUnknownChecksum || checksum == entries->front().GetChecksum();
    return is_same ? MakeOkStatus() : RecordDivergence(index);
  }

  Status RecordDivergence(LogIndex index) {
    diverged_index_ = index;
    unchecked_ends_.reset();
    return MakeHistoryError(index, "the archive and this node");
  }

  // The repository need not have the entry that follows this node's, so its last entries are
  // compared before the first write. Returns false until the node has applied them.
  Result<bool> CheckRepositoryHistory(const Repository& repository, const CommitNodeStatus& status,
                                      bool is_stopping) {
    if (!unchecked_ends_) {
      ASSIGN_OR_RETURN(unchecked_ends_, ListHistoryEnds(repository));
    }
    bool has_applied_all = true;
    for (const HistoryEnd& end : unchecked_ends_.value_or(std::vector<HistoryEnd>())) {
      if (end.position.index > status.applied_index) {
        has_applied_all = false;
        if (!is_stopping) RETURN_IF_ERROR(CheckGroupHasReached(end));
      } else if (end.position.index >= status.first_log_index) {
        RETURN_IF_ERROR(
            CompareWithOwnEntry(end.position.index, end.checksum, /*accepts_damaged_entry=*/true));
      }
    }
    if (has_applied_all) unchecked_ends_.emplace();
    return has_applied_all;
  }

  // `end` was read before this call, so a group with its history has committed it.
  Status CheckGroupHasReached(const HistoryEnd& end) {
    const Result<LogIndex> read_index = FetchReadIndex();
    ASSIGN_OR_RETURN(const CommitNodeStatus status, GetNodeStatus());
    if (!read_index.IsOk() || end.position.index <= std::max(*read_index, status.last_log_index))
      return MakeOkStatus();
    // The read index need not cover an entry whose commit is not acknowledged yet, and only the
    // primary's log is sure to have it.
    if (status.role != NodeRole::kPrimary) {
      ASSIGN_OR_RETURN(const auto entries,
                       ReadOwnEntries(status.applied_index, /*size_limit_bytes=*/1));
      if (!GetHistoryEnd(entries.front()).IsLaterThan(end)) return MakeOkStatus();
    }
    return RecordDivergence(end.position.index);
  }

  // Advances over the entries after `index` that the archive already holds in intact and durable
  // files, if they are those of this node. Returns whether there were any.
  Result<bool> AdoptEntries(EntryFiles archive, LogIndex index, LogIndex applied_index) {
    ASSIGN_OR_RETURN(const LogIndex contiguous_index, archive.FindContiguousEnd(index));
    LogIndex end_index = std::min(contiguous_index, applied_index);
    // A known difference is tested again first, which keeps the error message the same.
    if (diverged_index_ > index) end_index = std::min(end_index, diverged_index_.load());
    if (end_index == index) return false;
    if (IsFileDamage(ReadOwnEntries(end_index, /*size_limit_bytes=*/1).GetStatus())) return false;
    if (const auto checksum = archive.FindChecksum(end_index); checksum.IsOk())
      RETURN_IF_ERROR(CompareWithOwnEntry(end_index, *checksum));
    // After a failed sync, a second one can succeed without having stored the name.
    if (has_failed_write_) return false;
    ASSIGN_OR_RETURN(const LogIndex intact_index, archive.FindIntactEnd(index, end_index));
    end_index = std::min(end_index, intact_index);
    if (end_index == index) return false;
    ASSIGN_OR_RETURN(const EntryChecksum checksum, archive.FindChecksum(end_index));
    if (checksum == kUnknownChecksum) return false;
    RETURN_IF_ERROR(CompareWithOwnEntry(end_index, checksum));
    // The writer of a file can have failed between its rename and its sync.
    RETURN_IF_ERROR(archive.SyncFileNames(index + 1, end_index));
    SetArchivedEntry(end_index, checksum);
    return true;
  }

  // The node keeps that entry, to compare it with the archive after a restart.
  void SetArchivedEntry(LogIndex index, EntryChecksum checksum) {
    if (archived_index.exchange(index) < index) {
      last_advance_time = GetSystemWallTime();
      last_current_time_ = GetSystemMonotonicTime();
    }
    archived_checksum_ = checksum;
    diverged_index_ = LogIndex{};
    UpdatePurgeLimit();
  }

  void UpdatePurgeLimit() {
    const LogIndex index = std::min(archived_index.load(), retained_index_);
    const std::lock_guard lock(node_mutex_);
    if (node_ != nullptr) node_->SetPurgeLimit(std::max(index, LogIndex{1}) - 1);
  }

  // Returns the end of the newest backup that a restore continues with this archive, or 0.
  Result<LogIndex> FindContinuedBackup(
      const Repository& repository,
      const std::map<std::string, BackupRegistration>& registrations) const {
    ASSIGN_OR_RETURN(const std::vector<BackupDirectory> backups, repository.ListBackups());
    LogIndex index = backups.empty() ? LogIndex{} : backups.back().GetEndIndex();
    for (const auto& [id, registration] : registrations) {
      if (registration.archive_id == archive_.id) index = std::max(index, registration.end_index);
    }
    return index;
  }

  void SetOpenGap(const ArchiveGap& gap) {
    const std::lock_guard lock(state_mutex_);
    if (open_gap_.entry_count == 0 || open_gap_.previous_index != gap.previous_index)
      open_gap_time_ = GetSystemMonotonicTime();
    open_gap_ = gap;
  }

  Status MeasureGap(const Repository& repository, const CommitNodeStatus& status) {
    using Registrations = std::map<std::string, BackupRegistration>;
    ASSIGN_OR_RETURN(const Registrations registrations,
                     CallNode<Registrations>([&](CommitNode& node) {
                       return ListBackupsByRepositoryId(node, options.group_id);
                     }));
    ASSIGN_OR_RETURN(LogIndex start_index, FindContinuedBackup(repository, registrations));
    if (start_index == LogIndex{}) {
      for (const auto& [id, registration] : registrations) {
        if (registration.node_id != status.node_id || registration.end_index >= archived_index)
          continue;
        if (gap_entry_count.exchange(archived_index.load() - registration.end_index) == 0) {
          spdlog::warn("no backup of this node records the archive {}; take a new backup",
                       options.repository_path);
        }
        SetOpenGap({});
        return MakeOkStatus();
      }
      ASSIGN_OR_RETURN(start_index, repository.GetArchive().FindNextIndex(start_index));
    }
    const MonotonicTime deadline = GetSystemMonotonicTime() + kGapRepairStepDuration;
    for (bool has_advanced = true; has_advanced;) {
      ASSIGN_OR_RETURN(ArchiveGap gap, scrubber_.FindGap(repository, start_index, status.node_id));
      if (gap.previous_index >= skipped_index_) {
        retained_index_ = LogIndex{UINT64_MAX};
        UpdatePurgeLimit();
      }
      // After a seed, the archive can end before the log, with no later entry to copy.
      const LogIndex copied_index =
          std::max({archived_index.load(), status.first_log_index - 1, skipped_index_});
      if (gap.entry_count == 0 && start_index != LogIndex{} && gap.previous_index < copied_index)
        gap.entry_count = copied_index - gap.previous_index;
      if (fetched_gap_.previous_index + fetched_gap_.entry_count <= start_index) fetched_gap_ = {};
      if (gap_entry_count.exchange(std::max(gap.entry_count, fetched_gap_.entry_count)) == 0 &&
          gap.entry_count > 0) {
        spdlog::warn(
            "the archive lacks entries {} to {}, or the first of their files is damaged; unless a "
            "node supplies them, a restore to a later index needs a new backup",
            gap.previous_index + 1, gap.previous_index + gap.entry_count);
      }
      // CopyMissingEntries supplies the entries after `copied_index`.
      SetOpenGap(gap.previous_index < copied_index ? gap : ArchiveGap());
      if (gap.entry_count == 0 || gap.previous_index >= copied_index) break;
      ASSIGN_OR_RETURN(has_advanced, FillGap(repository, gap.previous_index, status, deadline));
      if (has_advanced && gap.previous_index + 1 < status.first_log_index) fetched_gap_ = gap;
      has_advanced &= GetSystemMonotonicTime() < deadline;
    }
    return MakeOkStatus();
  }

  // Adds entries after `index` from this node's log or from another member. Returns whether
  // there were any.
  Result<bool> FillGap(const Repository& repository, LogIndex index, const CommitNodeStatus& status,
                       MonotonicTime deadline) {
    const Result<EntryChecksum> checksum = repository.GetArchive().FindChecksum(index);
    const EntryChecksum previous = checksum.IsOk() ? *checksum : kUnknownChecksum;
    auto entries = ReadIntactEntries(index + 1);
    if (!entries.IsOk()) entries = FetchMemberEntries(index + 1, previous, status, deadline);
    if (entries->empty()) return false;
    RETURN_IF_ERROR(WriteEntries(repository, *entries, previous, status.node_id));
    return true;
  }

  // Asks one member's archive; after a failure its log, and then the next member. Returns no entry
  // if there is no response by `deadline`; the next call then waits for the same request.
  std::vector<LogEntry> FetchMemberEntries(LogIndex first_index, EntryChecksum previous_checksum,
                                           const CommitNodeStatus& status, MonotonicTime deadline) {
    std::vector<LogEntry> entries;
    std::vector<Member> members = status.membership.members;
    std::erase_if(members, [&](const Member& member) { return member.id == status.node_id; });
    if (members.empty()) return entries;
    if (!member_response_.valid()) {
      const std::lock_guard lock(node_mutex_);
      if (node_ == nullptr) return entries;
      // The worker shares the promise, because a transport that is destroyed drops the callback.
      member_promise_ = std::make_shared<std::promise<Result<std::string>>>();
      member_response_ = member_promise_->get_future();
      transport_.Call(members[source_number_ / 2 % members.size()].peer_address,
                      source_number_ % 2 == 0 ? kReadArchivedEntriesMethod : kReadEntriesMethod,
                      EncodeEntriesRequest(first_index, previous_checksum), kMemberRequestTimeout,
                      [promise = member_promise_](Result<std::string> response) {
                        promise->set_value(std::move(response));
                      });
    }
    if (member_response_.wait_for(deadline - GetSystemMonotonicTime()) != std::future_status::ready)
      return entries;
    if (Result<std::string> response = member_response_.get(); response.IsOk()) {
      Result<RemoteEntries> batch = DecodeEntriesResponse(std::move(*response));
      if (batch.IsOk() && !batch->entries.empty() &&
          batch->entries.front().GetIndex() == first_index)
        entries = std::move(batch->entries);
    }
    if (entries.empty()) ++source_number_;
    return entries;
  }

  std::mutex node_mutex_;  // Never held during I/O on the repository.
  CommitNode* node_;
  Transport& transport_;

  // For `is_round_requested_`, `round_error_`, the open gap, and other threads that read
  // `archive_`.
  mutable std::mutex state_mutex_;
  ArchiveReference archive_{NormalizeArchivePath(options.repository_path)};
  bool is_round_requested_ = false;
  std::string round_error_;      // Of the last round; empty after a success.
  ArchiveGap open_gap_;          // The first gap that is not filled yet.
  MonotonicTime open_gap_time_;  // When its start was first seen.
  std::condition_variable_any round_signal_;

  const SuccessorWriter successor_writer_{options.group_id};
  std::optional<MonotonicTime> registration_start_time_;  // Set while the registration fails.
  bool awaits_registration_ = false;  // Shortens the delay before the next round.

  EntryChecksum archived_checksum_ = kUnknownChecksum;
  std::atomic<LogIndex> diverged_index_{};
  // The last entries of the repository. Unset until they are read, and empty once they matched.
  std::optional<std::vector<HistoryEnd>> unchecked_ends_;
  bool has_failed_write_ = false;
  ArchiveScrubber scrubber_{std::min(options.scrub_interval, kMaximumScrubInterval)};
  std::shared_ptr<std::promise<Result<std::string>>> member_promise_;
  std::future<Result<std::string>> member_response_;
  size_t source_number_ = 0;
  ArchiveGap fetched_gap_;  // Another member filled it. It is reported until the next backup.
  // The applied index of each recent round, oldest first.
  std::deque<LogIndex> applied_indexes_ = std::deque<LogIndex>(kReplicaTakeoverRoundCount);
  bool is_only_writer_ = false;  // No other node has added entries since this one did.
  int failed_read_count_ = 0;
  LogIndex skipped_index_{};  // The last damaged entry of the node's log that was not copied.
  // A read error can be transient, so the log is kept from this index until the archive or a backup
  // covers `skipped_index_`.
  LogIndex retained_index_{UINT64_MAX};
  ArchiveProgress progress_;
  std::atomic<MonotonicTime> next_progress_time_{};
  // When the archive last advanced, or had no entry to copy.
  std::atomic<MonotonicTime> last_current_time_ = GetSystemMonotonicTime();
};

LogArchiver::LogArchiver(LogArchiverOptions options, CommitNode& node, Transport& transport)
    : worker_(std::make_shared<Worker>(std::move(options), node, transport)),
      transport_(transport),
      read_executor_(GetThreadExecutorFactory().CreateExecutor("archive-reader")) {
  transport_.SetRpcHandler(
      kReadArchivedEntriesMethod, [this](std::string request, RpcCallback respond) {
        read_executor_->Post([worker = worker_, request = std::move(request),
                              respond = std::move(respond)]() mutable {
          respond(worker->read_task_runner.RunTask<std::string>(
              kRepositoryReadTimeout,
              [worker, request] { return worker->AnswerReadRequest(request); }));
        });
      });
  std::packaged_task<void(std::stop_token)> task(
      [worker = worker_](const std::stop_token& stop_token) { worker->Run(stop_token); });
  completion_ = task.get_future();
  thread_ = std::jthread(std::move(task));
}

LogArchiver::~LogArchiver() {
  transport_.SetRpcHandler(kReadArchivedEntriesMethod, nullptr);
  thread_.request_stop();
  if (completion_.wait_for(kArchiverStopTimeout) == std::future_status::ready) return;
  spdlog::warn("the archive does not respond; the node stops with the log archived up to index {}",
               GetArchivedIndex());
  worker_->ReleaseNode();
  thread_.detach();
}

const RepositoryKey& LogArchiver::GetKey() const { return worker_->options.key; }

LogIndex LogArchiver::GetArchivedIndex() const { return worker_->archived_index; }

ArchiveState LogArchiver::ReadArchiveState(uint64_t probe_id) const {
  const Result<ArchiveState> current = worker_->id_task_runner.RunTask<ArchiveState>(
      kRepositoryReadTimeout, [worker = worker_, probe_id]() -> Result<ArchiveState> {
        ASSIGN_OR_RETURN(const Repository repository, worker->OpenExistingRepository());
        ArchiveState state;
        ASSIGN_OR_RETURN(state.archive, IdentifyArchive(repository));
        ASSIGN_OR_RETURN(state.has_probe,
                         GetPosixFileSystem().HasPath(repository.GetProbePath(probe_id)));
        return state;
      });
  ArchiveState state = worker_->GetArchiveState();
  if (!current.IsOk()) return state;
  if (current->archive.id != state.archive.id) {
    worker_->RequestRound();  // The calling backup waits for the registration.
    return *current;
  }
  state.archive = current->archive;
  state.has_probe = current->has_probe;
  return state;
}

std::string LogArchiver::DescribeStall(LogIndex applied_index) const {
  return worker_->DescribeStall(applied_index);
}

uint64_t LogArchiver::GetGapEntryCount() const { return worker_->gap_entry_count; }

ArchiveActivity LogArchiver::GetActivity() const {
  return {worker_->last_advance_time, worker_->last_failure_time, worker_->failure_count};
}

}  // namespace tallydb::backup
