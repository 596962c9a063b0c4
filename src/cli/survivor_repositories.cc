#include "cli/survivor_repositories.h"

#include <algorithm>
#include <optional>

#include "backup/timed_task_runner.h"
#include "base/fiber.h"
#include "cli/ownership.h"
#include "commit/storage/commit_record.h"
#include "commit/storage/offline_log.h"
#include "server/node_directory.h"

namespace tallydb::cli {
namespace {

constexpr Duration kOldArchiveTimeout = std::chrono::seconds(5);
// An archiver stores its progress in the first round that begins a second after the last such one.
constexpr Duration kMinimumProgressTimeout = std::chrono::milliseconds(1500);
constexpr Duration kProgressPollInterval = std::chrono::milliseconds(500);

backup::EntryChecksum FindLogChecksum(const Log& log, LogIndex index) {
  if (index <= log.GetStartPosition().index) return backup::kUnknownChecksum;
  const auto entries = log.ReadEntries(index, index, /*size_limit_bytes=*/1);
  return entries.IsOk() && !entries->empty() ? entries->front().GetChecksum()
                                             : backup::kUnknownChecksum;
}

Result<backup::HistoryEnd> ReadLogEnd(const Log& log) {
  const LogPosition position = log.GetLastPosition();
  if (position.index == log.GetStartPosition().index) return backup::HistoryEnd{position};
  ASSIGN_OR_RETURN(const auto entries,
                   log.ReadEntries(position.index, position.index, /*size_limit_bytes=*/1));
  return backup::GetHistoryEnd(entries.front());
}

// Returns the entry of `log` after which `archive` continues with a later epoch, if the rest of
// `log` has that entry's epoch and is not applied, and so was never committed. Otherwise the log
// can be the current history: after a return to a snapshot, it continues with a new epoch.
std::optional<backup::HistoryEnd> FindUncommittedTail(const Log& log, LogIndex applied_index,
                                                      backup::EntryFiles& archive) {
  const LogPosition last_position = log.GetLastPosition();
  const auto find_archived_entry = [&](LogIndex index) -> std::optional<LogEntry> {
    const auto entries = archive.ReadEntries(index, backup::kUnknownChecksum);
    if (!entries.IsOk() || entries->empty()) return std::nullopt;
    return entries->front();
  };
  const Result<LogIndex> archive_index = archive.FindLastIndex();
  if (!archive_index.IsOk()) return std::nullopt;
  // Epochs ascend with the index, so a binary search finds the archive's first later one.
  LogIndex low_index = applied_index;
  for (LogIndex high_index = std::min(last_position.index, *archive_index);
       low_index < high_index;) {
    const LogIndex index = high_index - (high_index - low_index) / 2;
    const std::optional<LogEntry> entry = find_archived_entry(index);
    if (entry && entry->GetEpoch() > last_position.epoch) {
      high_index = index - 1;
    } else {
      low_index = index;
    }
  }
  const std::optional<LogEntry> shared_entry = find_archived_entry(low_index);
  const std::optional<LogEntry> next_entry = find_archived_entry(low_index + 1);
  if (!shared_entry || !next_entry || shared_entry->GetEpoch() != last_position.epoch ||
      next_entry->GetEpoch() <= last_position.epoch ||
      shared_entry->GetChecksum() != FindLogChecksum(log, low_index))
    return std::nullopt;
  return backup::GetHistoryEnd(*shared_entry);
}

// True if `found` differs from `log` at an applied entry, which was committed.
bool DiffersAtAppliedEntry(const backup::FoundRepository& found, const backup::HistoryEnd& end,
                           const Log& log, LogIndex applied_index) {
  const LogIndex index = std::min(end.position.index, applied_index);
  const Result<backup::EntryChecksum> checksum =
      index == end.position.index ? end.checksum
                                  : found.repository.GetArchive().FindChecksum(index);
  return checksum.IsOk() &&
         !backup::CheckSameHistory(index, *checksum, FindLogChecksum(log, index), "").IsOk();
}

// True if a node of the group that `fork` has founded has written to that group's archive.
bool HasForcedGroupArchived(const backup::ArchiveProgress& fork) {
  const Result<bool> has_files = backup::TimedTaskRunner().RunTask<bool>(
      kOldArchiveTimeout, [path = fork.successor.path]() -> Result<bool> {
        if (path.empty()) return false;
        ASSIGN_OR_RETURN(const auto archive, backup::Repository::OpenWithoutKey(path));
        return GetPosixFileSystem().HasPath(archive.GetArchivePath());
      });
  return has_files.IsOk() && *has_files;
}

// Only a primary that reaches its majority commits entries, or advances `confirmed_time`.
bool HasAdvancedSinceSearch(const backup::FoundRepository& found) {
  const Result<LogIndex> last_index = found.repository.GetArchive().FindLastIndex();
  if (last_index.IsOk() && *last_index > found.GetEndIndex()) return true;
  return std::ranges::any_of(
      backup::ListReadableProgress(found.repository), [&](const backup::ArchiveProgress& record) {
        return record.confirmed_time != WallTime{} &&
               std::ranges::count(found.records, record.confirmed_time,
                                  &backup::ArchiveProgress::confirmed_time) == 0;
      });
}

Status WriteForkRecord(const backup::Repository& archive, NodeId node_id, LogIndex last_index,
                       const std::string& new_path) {
  const auto stored = backup::ReadArchiveProgress(archive, node_id);
  backup::ArchiveProgress progress = stored.IsOk() ? *stored : backup::ArchiveProgress();
  // A backup beyond this index and this time shows that the old group has continued.
  progress.fork_time = GetSystemWallTime();
  ASSIGN_OR_RETURN(const auto ends, backup::ListHistoryEnds(archive));
  for (const backup::HistoryEnd& end : ends) {
    progress.archived_index = std::max(progress.archived_index, end.position.index);
    progress.fork_time = std::max(progress.fork_time, end.time);
  }
  progress.end_reason = backup::ArchiveEndReason::kGroupForced;
  progress.successor = {new_path};
  progress.change_index = last_index;
  return RunPreservingOwner(archive.GetPath(),
                            [&] { return WriteArchiveProgress(archive, node_id, progress); },
                            /*modified_names=*/{"archive"});
}

}  // namespace

Result<SurvivorRepositories> SurvivorRepositories::Find(const std::string& data_directory,
                                                        const SurvivorState& state) {
  ASSIGN_OR_RETURN(const NodeConfig config, LoadNodeConfig(data_directory));
  ASSIGN_OR_RETURN(const GroupCredentials credentials,
                   LoadGroupCredentials(JoinPath(data_directory, kCredentialsFileName)));
  SurvivorRepositories result;
  result.data_directory_ = data_directory;
  result.node_id_ = state.node_id;
  result.applied_index_ = state.applied_index;
  const bool is_only_voter = std::ranges::all_of(
      state.membership.members,
      [&](const Member& member) { return member.IsVoter() == (member.id == state.node_id); });
  if (const Result<uint64_t> generation =
          ReadDirectoryGeneration(GetPosixFileSystem(), data_directory);
      is_only_voter && generation.IsOk())
    result.generation_ = {state.node_id, *generation};
  result.archive_interval_ = std::chrono::milliseconds(config.log_archive_interval_ms);
  result.minimum_free_space_bytes_ = static_cast<uint64_t>(config.minimum_free_space_mb) << 20;
  ASSIGN_OR_RETURN(result.group_id_, GetGroupId(credentials));
  // Neither a lost key nor a damaged engine may prevent the recovery.
  if (auto key = backup::RepositoryKey::Load(config.GetRepositoryKeyPath(data_directory));
      key.IsOk())
    result.key_ = *std::move(key);
  result.AddRegisteredPaths();
  if (!config.log_archive_directory.empty()) {
    result.registered_paths_.insert(
        backup::NormalizeArchivePath(JoinPath(data_directory, config.log_archive_directory)));
  }
  result.repositories_ =
      backup::FindGroupRepositories(result.registered_paths_, result.group_id_, result.key_);
  return result;
}

bool SurvivorRepositories::AddRegisteredPaths() {
  const size_t previous_count = registered_paths_.size();
  if (const auto paths = ReadSurvivorRepositoryPaths(data_directory_, group_id_); paths.IsOk()) {
    for (const std::string& path : *paths)
      registered_paths_.insert(backup::NormalizeArchivePath(path));
  }
  return registered_paths_.size() > previous_count;
}

bool SurvivorRepositories::FindNewlyRegistered() {
  if (!AddRegisteredPaths()) return false;
  repositories_ = backup::FindGroupRepositories(registered_paths_, group_id_, key_);
  return true;
}

Result<std::map<std::string, LogIndex>> SurvivorRepositories::ListLaterIndexes() const {
  ASSIGN_OR_RETURN(const auto log, OpenLogReadOnly(GetPosixFileSystem(), data_directory_));
  ASSIGN_OR_RETURN(const backup::HistoryEnd log_end, ReadLogEnd(*log));
  std::map<std::string, LogIndex> indexes;
  for (const backup::FoundRepository& found : repositories_) {
    LogIndex later_index = found.FindLaterIndex(
        log_end, [&](LogIndex index) { return FindLogChecksum(*log, index); }, generation_);
    // The log can end with uncommitted entries, which can be newer than any committed one.
    // The epochs of an abandoned history are not comparable with those of the log.
    for (const backup::HistoryEnd& end : found.ends) {
      if (end.position.epoch > log_end.position.epoch && !found.HasDivergenceRecord() &&
          !DiffersAtAppliedEntry(found, end, *log, applied_index_))
        later_index = std::max(later_index, end.position.index);
    }
    if (later_index != LogIndex{}) indexes[found.repository.GetPath()] = later_index;
  }
  return indexes;
}

Status SurvivorRepositories::PrintLaterCommits() const {
  ASSIGN_OR_RETURN(const auto indexes, ListLaterIndexes());
  for (const auto& [path, index] : indexes)
    fmt::print("The repository {} has commits that this log lacks, up to index {}.\n", path, index);
  return MakeOkStatus();
}

Status SurvivorRepositories::CheckNoNodeWasForced() const {
  const auto has_old_group_continued = [&](const backup::ArchiveProgress& fork) {
    return std::ranges::any_of(repositories_, [&](const backup::FoundRepository& found) {
      return std::ranges::any_of(found.ends, [&](const backup::HistoryEnd& end) {
        return fork.IsAfterFork(end.position.index, end.time);
      });
    });
  };
  for (const backup::FoundRepository& found : repositories_) {
    for (const backup::ArchiveProgress& record : found.records) {
      if (record.end_reason != backup::ArchiveEndReason::kGroupForced ||
          has_old_group_continued(record))
        continue;
      // This node's record is from an interrupted run, or from a copy of the node.
      if (record.node_id == node_id_ && !HasForcedGroupArchived(record)) continue;
      return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                       "\"{}\" records that `force-new-group` has already continued this group on "
                       "node {}, after index {}",
                       found.repository.GetPath(), record.node_id, record.change_index);
    }
  }
  return MakeOkStatus();
}

Result<std::vector<backup::ArchiveProgress>> SurvivorRepositories::ListActiveRecords(
    const backup::FoundRepository& found, const Membership& membership) const {
  ASSIGN_OR_RETURN(const LogPosition log_end, ReadLastLogPosition(data_directory_));
  std::vector<backup::ArchiveProgress> records = found.records;
  // A node that was down at its removal has not ended its record. One that has joined after the end
  // of the log is no member either, but has archived that end.
  std::erase_if(records, [&](const backup::ArchiveProgress& record) {
    return record.end_reason != backup::ArchiveEndReason::kNone ||
           (membership.FindMember(record.node_id) == nullptr &&
            record.archived_index < log_end.index);
  });
  return records;
}

Status SurvivorRepositories::CheckArchivesAreObservable(const Membership& membership) const {
  const auto refuse = [](const backup::FoundRepository& found, std::string_view reason) {
    return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                     "cannot verify that no primary archives to \"{}\": {}",
                     found.repository.GetPath(), reason)
        .WithHint(
            "Make sure that every other node of the group is down, and that no other survivor has "
            "been forced. Then pass --accept-unverified-archive.");
  };
  // A former archive keeps the record from before the finalization.
  std::set<NodeId> ids_with_interval;
  for (const backup::FoundRepository& found : repositories_) {
    for (const backup::ArchiveProgress& record : found.records) {
      if (record.interval != Duration{}) ids_with_interval.insert(record.node_id);
    }
  }
  for (const backup::FoundRepository& found : repositories_) {
    if (found.has_unreadable_record)
      return refuse(found, "a progress record is unreadable, as without its repository_key_file");
    ASSIGN_OR_RETURN(const auto records, ListActiveRecords(found, membership));
    for (const backup::ArchiveProgress& record : records) {
      if (ids_with_interval.contains(record.node_id)) continue;
      return refuse(found, fmt::format("the record of node {} precedes format version 5, so it "
                                       "lacks that node's log_archive_interval_ms",
                                       record.node_id));
    }
  }
  return MakeOkStatus();
}

Status SurvivorRepositories::CheckNoOtherGroupRuns(const Membership& membership) const {
  RETURN_IF_ERROR(CheckNoNodeWasForced());
  // The writer can have this node's id, because this node can be a copy.
  std::vector<const backup::FoundRepository*> archives;
  Duration interval = archive_interval_;
  for (const backup::FoundRepository& found : repositories_) {
    const Result<bool> is_archive = backup::TimedTaskRunner().RunTask<bool>(
        kOldArchiveTimeout,
        [path = found.repository.GetArchivePath()] { return GetPosixFileSystem().HasPath(path); });
    if (is_archive.IsOk() && *is_archive) archives.push_back(&found);
    ASSIGN_OR_RETURN(const auto records, ListActiveRecords(found, membership));
    for (const backup::ArchiveProgress& record : records)
      interval = std::max(interval, record.interval);
  }
  const Duration duration = kMinimumProgressTimeout + interval;
  if (!archives.empty() && duration > kOldArchiveTimeout) {
    fmt::print(stderr, "Observing the archive for {} s, because of log_archive_interval_ms.\n",
               duration / std::chrono::seconds(1));
  }
  const MonotonicTime deadline = GetSystemMonotonicTime() + duration;
  for (bool is_last_poll = false; !is_last_poll && !archives.empty();) {
    SleepFor(std::min<Duration>(kProgressPollInterval, deadline - GetSystemMonotonicTime()));
    is_last_poll = GetSystemMonotonicTime() >= deadline;
    for (auto archive = archives.begin(); archive != archives.end();) {
      const Result<bool> has_primary = backup::TimedTaskRunner().RunTask<bool>(
          kOldArchiveTimeout, [found = **archive] { return HasAdvancedSinceSearch(found); });
      if (has_primary.IsOk() && *has_primary) {
        return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                         "the group has not lost its majority: its primary archives to \"{}\"",
                         (*archive)->repository.GetPath());
      }
      // Each poll of a volume that hangs would abandon a thread.
      archive = has_primary.IsOk() ? archive + 1 : archives.erase(archive);
    }
  }
  return MakeOkStatus();
}

Status SurvivorRepositories::AppendArchivedEntries() {
  lacks_disk_space_ = false;
  ASSIGN_OR_RETURN(const auto indexes, ListLaterIndexes());
  std::vector<backup::EntryFiles> archives;
  for (const backup::FoundRepository& found : repositories_) {
    // An abandoned history can continue a lagging log too. It has such a record, or is moved aside.
    const std::string& path = found.repository.GetPath();
    if (indexes.contains(path) && registered_paths_.contains(path) && !found.HasDivergenceRecord())
      archives.push_back(found.repository.GetArchive());
  }
  if (archives.empty()) return MakeOkStatus();
  ASSIGN_OR_RETURN(const auto log, OpenLogReadOnly(GetPosixFileSystem(), data_directory_));
  ASSIGN_OR_RETURN(backup::HistoryEnd end, ReadLogEnd(*log));
  for (backup::EntryFiles& archive : archives) {
    if (const auto shared_end = FindUncommittedTail(*log, applied_index_, archive))
      end = *shared_end;
  }
  const LogIndex original_index = end.position.index;
  // The engine can grow by the size of each entry that it has not applied.
  uint64_t replay_size_bytes = 0;
  RETURN_IF_ERROR(
      VisitEntries(*log, applied_index_ + 1, original_index, [&](const LogEntry& entry) {
        replay_size_bytes += entry.GetEncoded().size();
        return MakeOkStatus();
      }));
  // CheckLogIsNewest reports a gap, a damaged file, another history or the lack of space.
  const auto read_next_entries = [&]() -> Result<std::vector<LogEntry>> {
    for (backup::EntryFiles& archive : archives) {
      auto entries = archive.ReadEntries(end.position.index + 1, end.checksum);
      if (!entries.IsOk() || entries->empty() || entries->front().GetEpoch() < end.position.epoch)
        continue;
      uint64_t size_bytes = 0;
      for (const LogEntry& entry : *entries) size_bytes += entry.GetEncoded().size();
      replay_size_bytes += size_bytes;
      ASSIGN_OR_RETURN(const DiskSpace space, GetPosixFileSystem().GetDiskSpace(data_directory_));
      lacks_disk_space_ =
          space.available_bytes < minimum_free_space_bytes_ + size_bytes + replay_size_bytes;
      if (lacks_disk_space_) break;
      end = backup::GetHistoryEnd(entries->back());
      return entries;
    }
    return std::vector<LogEntry>();
  };
  RETURN_IF_ERROR(ContinueSurvivorLog(data_directory_, original_index, read_next_entries));
  if (end.position.index > original_index)
    fmt::print("The archive has continued the log up to index {}.\n", end.position.index);
  return MakeOkStatus();
}

Status SurvivorRepositories::CheckLogIsNewest() const {
  ASSIGN_OR_RETURN(const auto indexes, ListLaterIndexes());
  if (indexes.empty()) return MakeOkStatus();
  const auto& [path, index] =
      *std::ranges::max_element(indexes, {}, [](const auto& entry) { return entry.second; });
  if (lacks_disk_space_) {
    return MakeError(StatusCode::kDiskFull,
                     "the repository \"{}\" has commits up to index {}, but the volume of \"{}\" "
                     "lacks the space for them, for their replay and for minimum_free_space_mb",
                     path, index, data_directory_)
        .WithHint(
            "Enlarge the volume, or use `tallydb restore`. To continue without those commits, pass "
            "--accept-missing-commits.");
  }
  return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                   "the repository \"{}\" has commits up to index {}, but no registered archive "
                   "continues "
                   "this node's log to them",
                   path, index)
      .WithHint(
          "Use a survivor with a more recent log, or `tallydb restore`. To continue without those "
          "commits, pass --accept-missing-commits.");
}

void SurvivorRepositories::RecordForcedGroup(LogIndex last_index,
                                             const std::string& new_path) const {
  // A directory that is absent, full or read-only, or that hangs, must not prevent the recovery.
  for (const std::string& path : registered_paths_) {
    const auto found = std::ranges::find_if(repositories_, [&](const auto& candidate) {
      return candidate.repository.GetPath() == path;
    });
    const auto write_record = [=, key = key_, node_id = node_id_]() -> Result<bool> {
      ASSIGN_OR_RETURN(const auto archive, backup::Repository::OpenExisting(path, key));
      RETURN_IF_ERROR(WriteForkRecord(archive, node_id, last_index, new_path));
      return true;
    };
    const Status status =
        found == repositories_.end()
            ? MakeError(StatusCode::kUndefinedFile, "it is not available on this machine")
            : backup::TimedTaskRunner().RunTask<bool>(kOldArchiveTimeout, write_record).GetStatus();
    if (status.IsOk()) continue;
    fmt::print(stderr,
               "The old repository {} does not record the new group, so do not restore from it "
               "without a target: {}\n",
               path, status.GetMessage());
  }
}

}  // namespace tallydb::cli
