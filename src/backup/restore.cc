#include "backup/restore.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <mutex>

#include "backup/archive_registry.h"
#include "backup/encrypted_checkpoint.h"
#include "backup/parallel_files.h"
#include "backup/restore_point.h"
#include "commit/storage/data_directory.h"
#include "commit/storage/offline_log.h"
#include "commit/storage/verification.h"
#include "replication/membership/membership.h"

namespace tallydb::backup {
namespace {

Result<std::pair<BackupDirectory, BackupDescription>> SelectBackup(
    const Repository& repository, std::optional<LogIndex> target_index) {
  ASSIGN_OR_RETURN(std::vector<BackupDirectory> backups, repository.ListBackups());
  Status error = MakeNoBackupError(repository);
  for (; !backups.empty(); backups.pop_back()) {
    if (target_index && backups.back().GetEndIndex() > *target_index && backups.size() > 1)
      continue;
    ASSIGN_OR_RETURN(BackupDescription description, backups.back().ReadDescription());
    if (!target_index || description.end_position.index <= *target_index) {
      return std::pair(backups.back(), std::move(description));
    }
    error = MakeError(StatusCode::kInvalidParameterValue,
                      "the target is before the oldest backup, which ends at index {} and {}",
                      description.end_position.index, FormatUtcTime(description.end_time));
  }
  return error;
}

// A copy, not a link: the restored node must not share a damaged block with its backup.
Status CopyEngineFiles(const BackupDirectory& backup, const BackupDescription& description,
                       const std::string& engine_path, const ProgressCallback& report_progress) {
  FileSystem& file_system = GetPosixFileSystem();
  RETURN_IF_ERROR(CreateDurableDirectory(file_system, engine_path));
  const std::vector<std::pair<std::string, FileFingerprint>> files(description.engine_files.begin(),
                                                                   description.engine_files.end());
  std::mutex progress_mutex;
  double copied_count = 0;
  RETURN_IF_ERROR(ProcessFilesInParallel(files.size(), [&](size_t index) -> Status {
    const auto& [name, fingerprint] = files[index];
    const std::string source_path = JoinPath(backup.GetEnginePath(), name);
    ASSIGN_OR_RETURN(const uint64_t size_bytes, ExtractEngineFile(backup, name, engine_path));
    RETURN_IF_ERROR(CheckEngineFileSize(source_path, size_bytes, fingerprint));
    const std::lock_guard lock(progress_mutex);
    report_progress("copying", ++copied_count / files.size());
    return MakeOkStatus();
  }));
  return file_system.SyncDirectory(engine_path);
}

// Reads committed entries from the first source that holds them.
class EntrySources {
 public:
  EntrySources(EntryFiles backup_files, EntryFiles archive_files, const Log* node_log)
      : files_{std::move(backup_files), std::move(archive_files)}, node_log_(node_log) {}

  Result<std::vector<LogEntry>> ReadEntries(LogIndex first_index, EntryChecksum previous_checksum) {
    for (EntryFiles& files : files_) {
      ASSIGN_OR_RETURN(std::vector<LogEntry> entries,
                       files.ReadEntries(first_index, previous_checksum));
      if (!entries.empty()) return entries;
    }
    if (node_log_ == nullptr || first_index <= node_log_->GetStartPosition().index) {
      return std::vector<LogEntry>();
    }
    return node_log_->ReadEntries(first_index, LogIndex{UINT64_MAX}, kEntryFileSizeBytes);
  }

 private:
  EntryFiles files_[2];
  const Log* const node_log_;
};

// Replays from the checkpoint to `end_index`. `report` starts at the end of the backup.
Status ReplayToIndex(Engine& engine, EntrySources& sources, const BackupDescription& description,
                     LogIndex end_index, const ProgressCallback& report_progress,
                     RestoreReport& report) {
  const LogIndex start_index = description.checkpoint_index;
  const LogIndex backup_end_index = description.end_position.index;
  EntryChecksum checksum =
      start_index == backup_end_index ? description.end_checksum : kUnknownChecksum;
  for (LogIndex index = start_index; index < end_index;) {
    ASSIGN_OR_RETURN(const std::vector<LogEntry> entries, sources.ReadEntries(index + 1, checksum));
    if (entries.empty()) {
      Status error = MakeMissingEntryError(index + 1);
      return index < backup_end_index ? std::move(error).WithHint("Use another backup.") : error;
    }
    for (const LogEntry& entry : entries) {
      if (index == end_index) break;
      index = entry.GetIndex();
      checksum = entry.GetChecksum();
      // Files of release 0.1.0 do not record the checksum of their predecessor.
      if (index > backup_end_index && entry.GetEpoch() < report.position.epoch) {
        return MakeError(
            StatusCode::kDataCorrupted,
            "the repository holds different histories: entry {} of epoch {} follows epoch {}",
            index, entry.GetEpoch(), report.position.epoch);
      }
      RETURN_IF_ERROR(ReplayEntry(engine, entry));
      if (index <= backup_end_index) continue;
      report.position = entry.GetPosition();
      report.time = entry.GetTime();
      if (entry.GetType() != EntryType::kMembership) continue;
      ASSIGN_OR_RETURN(const Membership membership, DecodeMembership(entry.GetPayload()));
      report.group_format = membership.group_format;
      for (const Member& member : membership.members)
        report.is_voter_by_node_id[member.id] |= member.role != MemberRole::kNonVoter;
    }
    report_progress("replaying",
                    static_cast<double>(index - start_index) / (end_index - start_index));
  }
  return MakeOkStatus();
}

bool HasTarget(const RestoreOptions& options) {
  return options.target_index || options.target_time || options.target_name;
}

bool RequiresVoterArchives(const RestoreOptions& options) {
  return options.requires_voter_archives && options.archives.empty() && !HasTarget(options);
}

Status AddIncompleteRestoreHint(Status error, LogIndex end_index) {
  return std::move(error).WithHint(
      fmt::format("Name the current archives with --archive, also the repository if it is one, or "
                  "restore without their commits with --to-index {}.",
                  end_index));
}

Result<LogIndex> FindNewestIndex(const ArchiveSet& archives, const BackupDescription& newest,
                                 const RestoreOptions& options) {
  RETURN_IF_ERROR(archives.CheckNotForkedBefore(LogIndex{UINT64_MAX}));
  ASSIGN_OR_RETURN(const LogIndex archive_end_index, archives.FindEndIndex());
  const LogIndex end_index = std::max(archive_end_index, newest.end_position.index);
  Status status = archives.CheckAvailable();
  if (status.IsOk()) status = archives.CheckNodeIsMember();
  for (const MemberArchive& member : newest.archives.members) {
    if (status.IsOk() && member.is_voter && RequiresVoterArchives(options))
      status = archives.CheckVoterArchive(member.node_id);
  }
  if (status.IsOk() && options.archives.empty() &&
      archive_end_index < newest.archives.minimum_end_index) {
    status = MakeError(StatusCode::kObjectNotInPrerequisiteState,
                       "the group's archive is not available: the one that was found ends at "
                       "index {}, but the newest backup expects at least index {}",
                       archive_end_index, newest.archives.minimum_end_index);
  }
  if (status.IsOk() && RequiresVoterArchives(options) && !newest.archives.is_complete) {
    std::set<std::string> paths = archives.ListUnreadPaths();
    for (const Repository& archive : archives.GetRepositories()) paths.insert(archive.GetPath());
    status = MakeError(StatusCode::kObjectNotInPrerequisiteState,
                       "the newest backup does not list all archives of the group, because it "
                       "precedes `upgrade finalize` of release 0.4.0, or no primary registered it; "
                       "the known ones are {}",
                       fmt::join(paths, ", "));
  }
  if (status.IsOk()) return end_index;
  return AddIncompleteRestoreHint(std::move(status), end_index);
}

std::vector<FoundRepository> SearchFromArchives(const Repository& repository,
                                                const ArchiveSet& archives) {
  std::set<std::string> paths = {repository.GetPath()};
  for (const Repository& archive : archives.GetRepositories()) paths.insert(archive.GetPath());
  return FindGroupRepositories(paths, repository.GetGroupId(), repository.GetKey());
}

// Fails if one of `found_repositories` records a fork before the end of `plan`, or, without a
// target, has commits that `plan` lacks.
Status CheckFoundRepositories(std::span<const FoundRepository> found_repositories,
                              const RestorePlan& plan, const RestoreOptions& options) {
  for (const FoundRepository& found : found_repositories) {
    RETURN_IF_ERROR(plan.archives.CheckNotForkedBefore(
        HasTarget(options) ? plan.end_index : LogIndex{UINT64_MAX}, found.records));
  }
  if (HasTarget(options)) return MakeOkStatus();
  const EntryFiles files = plan.archives.GetFiles();
  const HistoryEnd& end = plan.history_end;
  const auto find_checksum = [&](LogIndex index) {
    const Result<EntryChecksum> checksum = files.FindChecksum(index);
    return checksum.IsOk() ? *checksum : kUnknownChecksum;
  };
  for (const FoundRepository& found : found_repositories) {
    const LogIndex later_index = found.FindLaterIndex(end, find_checksum);
    // The replay reports the lost files of the plan's own archives.
    const bool is_planned = later_index > end.position.index && later_index <= plan.end_index;
    if (later_index == LogIndex{} || is_planned) continue;
    return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                     "the restore would end at index {}, but \"{}\" has later commits of this "
                     "group, up to index {}",
                     end.position.index, found.repository.GetPath(), later_index)
        .WithHint(
            "Restore that repository, or name it and the other archives with --archive. To restore "
            "without its commits, pass --accept-missing-commits.");
  }
  return MakeOkStatus();
}

// Checks the repositories that only the registry of the restored state leads to.
Status CheckRegisteredRepositories(const EngineSnapshot& snapshot, const Repository& repository,
                                   const RestorePlan& plan, const RestoreOptions& options) {
  ASSIGN_OR_RETURN(const auto paths, ListRegisteredPaths(snapshot, /*log=*/nullptr, LogIndex{},
                                                         repository.GetGroupId()));
  std::vector<FoundRepository> found_repositories =
      FindGroupRepositories(paths, repository.GetGroupId(), repository.GetKey());
  // A running group can have added entries to the others during the replay.
  std::erase_if(found_repositories, [&](const FoundRepository& found) {
    return std::ranges::any_of(plan.checked_repositories, [&](const FoundRepository& checked) {
      return checked.repository.IsSameDirectory(found.repository);
    });
  });
  return CheckFoundRepositories(found_repositories, plan, options);
}

// Adds the archives of the restored state's registry, for the nodes that were members at or after
// the backup.
Status AddArchivesOfRestoredState(const EngineSnapshot& snapshot, const std::string& group_id,
                                  const BackupDescription& newest, const RestoreReport& report,
                                  ArchiveSet& archives) {
  ASSIGN_OR_RETURN(const auto registrations, ReadArchiveRegistrations(snapshot, group_id));
  for (const auto& [node_id, row] : registrations) {
    const bool is_member =
        report.is_voter_by_node_id.contains(node_id) ||
        std::ranges::count(newest.archives.members, node_id, &MemberArchive::node_id) > 0;
    if (is_member && row.is_reachable && !row.archive.path.empty())
      archives.AddRegisteredArchive(node_id, row.archive);
  }
  return MakeOkStatus();
}

// The entry that made a node a voter can be in its own archive alone. So a restore omits only the
// archive of a known non-voter, and only if that of a voter would hold such an entry.
Status CheckUnreadArchives(const ArchiveSet& archives, const BackupDescription& newest,
                           std::map<NodeId, bool> is_voter_by_node_id) {
  bool has_voter_archive = false;
  for (const MemberArchive& member : newest.archives.members) {
    is_voter_by_node_id[member.node_id] |= member.is_voter;
    has_voter_archive |= member.is_voter && !member.archive.path.empty();
  }
  for (const NodeId node_id : archives.ListNodesWithUnreadArchive()) {
    const auto entry = is_voter_by_node_id.find(node_id);
    if (!has_voter_archive || entry == is_voter_by_node_id.end() || entry->second)
      RETURN_IF_ERROR(archives.CheckVoterArchive(node_id));
  }
  return MakeOkStatus();
}

Result<RestorePlan> PlanRestoreToIndex(const Repository& repository,
                                       std::span<const BackupDirectory> backups,
                                       const RestoreOptions& options, LogIndex target_index) {
  while (backups.size() > 1 && backups[1].GetEndIndex() <= target_index)
    backups = backups.subspan(1);
  const LogIndex backup_index = backups.front().GetEndIndex();
  if (target_index <= backup_index) return RestorePlan{ArchiveSet(repository), target_index};
  ASSIGN_OR_RETURN(ArchiveSet archives, ArchiveSet::Open(repository, backups, options.archives));
  ASSIGN_OR_RETURN(const LogIndex contiguous_index,
                   archives.GetFiles().FindContiguousEnd(backup_index));
  if (contiguous_index < target_index) RETURN_IF_ERROR(archives.CheckAvailable());
  ASSIGN_OR_RETURN(const LogIndex end_index, archives.FindEndIndex());
  if (target_index > end_index && options.node_log == nullptr) {
    return MakeError(StatusCode::kInvalidParameterValue,
                     "the repository ends before the target, at index {}",
                     std::max(end_index, backup_index));
  }
  return RestorePlan{std::move(archives), target_index};
}

}  // namespace

Result<RestorePlan> PlanRestore(const Repository& repository, const RestoreOptions& options) {
  ASSIGN_OR_RETURN(const std::vector<BackupDirectory> backups, repository.ListBackups());
  if (backups.empty()) return MakeNoBackupError(repository);
  if (options.target_index)
    return PlanRestoreToIndex(repository, backups, options, *options.target_index);
  const bool has_target = HasTarget(options);
  ASSIGN_OR_RETURN(const BackupDescription newest, backups.back().ReadDescription());
  ASSIGN_OR_RETURN(
      ArchiveSet archives,
      ArchiveSet::Open(repository, std::span(backups).last(has_target ? backups.size() : 1),
                       options.archives));
  RETURN_IF_ERROR(archives.CheckCurrentHistory(newest));
  // The search comes first, so that a running group cannot make its result look newer.
  std::vector<FoundRepository> found_repositories;
  if (!options.accepts_missing_commits)
    found_repositories = SearchFromArchives(repository, archives);
  const Result<LogIndex> end_index =
      options.target_time   ? ResolveTargetTime(repository, archives, *options.target_time)
      : options.target_name ? FindRestorePoint(archives.GetRepositories(), *options.target_name)
                            : FindNewestIndex(archives, newest, options);
  if (end_index.IsOk()) {
    RETURN_IF_ERROR(archives.CheckNotForkedBefore(*end_index));
    RestorePlan plan{std::move(archives), *end_index, {}, std::move(found_repositories)};
    if (!has_target && !options.accepts_missing_commits) {
      ASSIGN_OR_RETURN(plan.history_end, FindHistoryEnd(plan.archives.GetFiles()));
      if (plan.history_end.position.index < newest.end_position.index)
        plan.history_end = GetHistoryEnd(newest);
    }
    RETURN_IF_ERROR(CheckFoundRepositories(plan.checked_repositories, plan, options));
    return plan;
  }
  if (Status availability = archives.CheckAvailable(); has_target && !availability.IsOk()) {
    return std::move(availability)
        .WithDetail(fmt::format("Without it, {}.", end_index.GetStatus().GetMessage()));
  }
  return end_index.GetStatus();
}

Status CheckNoLaterRestorePoint(const Repository& repository, const ArchiveSet& archives) {
  RETURN_IF_ERROR(archives.CheckNotForkedBefore(LogIndex{UINT64_MAX}));
  std::vector<FoundRepository> found_repositories = SearchFromArchives(repository, archives);
  for (FoundRepository& found : found_repositories) {
    const auto points = ListRestorePoints({&found.repository, 1});
    // Listed second, so that a running group cannot make a point look missing.
    ASSIGN_OR_RETURN(const auto known_points, ListRestorePoints(archives.GetRepositories()));
    // Later commits without a point do not affect the choice of a point.
    if (points.IsOk() && std::ranges::includes(known_points, *points)) found.ends.clear();
  }
  ASSIGN_OR_RETURN(const HistoryEnd end, FindHistoryEnd(archives.GetFiles()));
  ASSIGN_OR_RETURN(const LogIndex end_index, archives.FindEndIndex());
  return CheckFoundRepositories(found_repositories, {archives, end_index, end}, RestoreOptions());
}

Result<RestoreReport> RestoreEngine(const Repository& repository, const RestoreOptions& options,
                                    EngineFactory& engine_factory, const std::string& engine_path) {
  ASSIGN_OR_RETURN(RestorePlan plan, PlanRestore(repository, options));
  ASSIGN_OR_RETURN(const auto selected, SelectBackup(repository, plan.end_index));
  const auto& [backup, description] = selected;

  RETURN_IF_ERROR(CopyEngineFiles(backup, description, engine_path, options.report_progress));
  options.report_progress("verifying", 0);
  if (Status status = VerifyBackupEngine(engine_path, description, engine_factory);
      !status.IsOk()) {
    return std::move(status).WithDetail(
        fmt::format("The files are a copy of backup {}.", backup.path));
  }
  ASSIGN_OR_RETURN(const std::unique_ptr<Engine> engine,
                   engine_factory.OpenEngine(engine_path, EngineOpenMode::kReadWrite));
  EntrySources sources(backup.GetEntryFiles(), plan.archives.GetFiles(), options.node_log);
  RestoreReport report{
      backup, description.end_position, description.end_time, {}, description.group_format};
  RETURN_IF_ERROR(ReplayToIndex(*engine, sources, description, plan.end_index,
                                options.report_progress, report));
  if (RequiresVoterArchives(options) && plan.archives.HasOmittedSuccessor()) {
    RETURN_IF_ERROR(AddArchivesOfRestoredState(*engine->TakeSnapshot(), repository.GetGroupId(),
                                               description, report, plan.archives));
  }
  if (!HasTarget(options)) report.unread_archive_paths = plan.archives.ListUnreadPaths();
  if (RequiresVoterArchives(options)) {
    Status status = CheckUnreadArchives(plan.archives, description, report.is_voter_by_node_id);
    if (!status.IsOk()) return AddIncompleteRestoreHint(std::move(status), plan.end_index);
  }
  if (!options.target_index && !options.accepts_missing_commits)
    RETURN_IF_ERROR(
        CheckRegisteredRepositories(*engine->TakeSnapshot(), repository, plan, options));
  RETURN_IF_ERROR(engine->Sync());
  return report;
}

Result<uint64_t> CompareWithBackup(const Repository& repository, RestoreOptions options,
                                   EngineFactory& engine_factory, const std::string& data_directory,
                                   const std::string& scratch_path) {
  FileSystem& file_system = GetPosixFileSystem();
  const DataDirectory directory(file_system, data_directory);
  ASSIGN_OR_RETURN(const std::unique_ptr<Log> log, OpenLogReadOnly(file_system, data_directory));
  ASSIGN_OR_RETURN(const DurablePoint point, directory.ReadDurablePoint());
  ASSIGN_OR_RETURN(const std::unique_ptr<Engine> engine,
                   engine_factory.OpenEngine(directory.GetEnginePath(), EngineOpenMode::kReadOnly));
  if (engine->GetHighestWrittenIndex() > point.position.index) {
    return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                     "node {} was not stopped cleanly; start and stop it before the comparison",
                     data_directory);
  }
  options.target_index = point.position.index;
  options.node_log = log.get();
  RETURN_IF_ERROR(file_system.Remove(scratch_path));
  const absl::Cleanup remove_scratch = [&] { std::ignore = file_system.Remove(scratch_path); };
  RETURN_IF_ERROR(RestoreEngine(repository, options, engine_factory, scratch_path).GetStatus());
  ASSIGN_OR_RETURN(const std::unique_ptr<Engine> restored,
                   engine_factory.OpenEngine(scratch_path, EngineOpenMode::kReadOnly));
  ASSIGN_OR_RETURN(const auto expected, ComputeKeyspaceChecksums(*restored->TakeSnapshot()));
  ASSIGN_OR_RETURN(const auto actual, ComputeKeyspaceChecksums(*engine->TakeSnapshot()));
  if (const auto [left, right] = std::ranges::mismatch(expected, actual);
      left != expected.end() || right != actual.end()) {
    const bool is_left_first =
        right == actual.end() || (left != expected.end() && left->first < right->first);
    return MakeError(StatusCode::kDataCorrupted,
                     "the node differs from the restored backup at index {} in keyspace {}",
                     point.position.index, (is_left_first ? left : right)->first);
  }
  uint64_t row_count = 0;
  for (const auto& [keyspace, checksum] : actual) row_count += checksum.row_count;
  return row_count;
}

}  // namespace tallydb::backup
