#include "backup/restore.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "backup/archive_progress.h"
#include "backup/encrypted_checkpoint.h"
#include "backup/restore_point.h"
#include "commit/storage/data_directory.h"
#include "commit/storage/offline_log.h"
#include "commit/storage/verification.h"

namespace tallydb::backup {
namespace {

Result<std::pair<BackupDirectory, BackupDescription>> SelectBackup(
    const Repository& repository, std::optional<LogIndex> target_index) {
  ASSIGN_OR_RETURN(std::vector<BackupDirectory> backups, repository.ListBackups());
  Status error =
      MakeError(StatusCode::kUndefinedFile, "\"{}\" holds no backup", repository.GetPath());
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
  double copied_count = 0;
  for (const auto& [name, fingerprint] : description.engine_files) {
    const std::string source_path = JoinPath(backup.GetEnginePath(), name);
    ASSIGN_OR_RETURN(const uint64_t size_bytes, ExtractEngineFile(backup, name, engine_path));
    // RocksDB accepts a truncated MANIFEST, and would then open an older state.
    if (size_bytes != fingerprint.size_bytes) {
      return MakeError(StatusCode::kDataCorrupted, "{} has {} bytes, expected {}", source_path,
                       size_bytes, fingerprint.size_bytes);
    }
    report_progress("copying", ++copied_count / description.engine_files.size());
  }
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
    }
    report_progress("replaying",
                    static_cast<double>(index - start_index) / (end_index - start_index));
  }
  return MakeOkStatus();
}

// A backup of release 0.1.0 does not say where its group archived. It was `repository` if the
// archive there has reached that backup.
Status CheckArchiveIsIdentified(const Repository& repository, LogIndex archive_end_index) {
  ASSIGN_OR_RETURN(const auto newest, SelectBackup(repository, std::nullopt));
  const LogIndex end_index = newest.second.end_position.index;
  if (newest.second.is_archive_path_known || archive_end_index >= end_index) return MakeOkStatus();
  return MakeError(
             StatusCode::kObjectNotInPrerequisiteState,
             "backup {} is from release 0.1.0, and does not record whether an archive continues it",
             newest.first.path)
      .WithHint(fmt::format(
          "Name the archive with --archive, or restore only the backup with --to-index {}.",
          end_index));
}

}  // namespace

Result<Repository> SelectArchive(const Repository& repository, const RestoreOptions& options) {
  if (options.archive) return *options.archive;
  ASSIGN_OR_RETURN(const auto selected, SelectBackup(repository, options.target_index));
  const BackupDescription& description = selected.second;
  if (description.separate_archive_path.empty() ||
      options.target_index == description.end_position.index) {
    return repository;
  }
  Result<Repository> archive =
      Repository::OpenExisting(description.separate_archive_path, repository.GetKey());
  if (archive.IsOk()) return archive;
  return MakeError(archive.GetStatus().GetCode(), "the group's archive is not available: {}",
                   archive.GetStatus().GetMessage())
      .WithHint(
          fmt::format("Name it with --archive, or restore only the backup with --to-index {}.",
                      description.end_position.index));
}

Result<LogIndex> FindArchiveEnd(const Repository& archive, const RestoreOptions& options) {
  ASSIGN_OR_RETURN(const std::vector<ArchiveProgress> records, ListArchiveProgress(archive));
  ASSIGN_OR_RETURN(LogIndex end_index, archive.GetArchive().FindLastIndex());
  for (const ArchiveProgress& record : records) {
    end_index = std::max(end_index, record.archived_index);
    if (record.diverged_index == LogIndex{} || options.target_index) continue;
    return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                     "the group has abandoned the history in \"{}\": they differ at index {}",
                     archive.GetPath(), record.diverged_index)
        .WithHint("--to-index restores a state of the abandoned history.");
  }
  return end_index;
}

Result<RestoreReport> RestoreEngine(const Repository& repository, const RestoreOptions& options,
                                    EngineFactory& engine_factory, const std::string& engine_path) {
  ASSIGN_OR_RETURN(const Repository archive, SelectArchive(repository, options));
  RETURN_IF_ERROR(archive.CheckGroupId(repository.GetGroupId()));
  ASSIGN_OR_RETURN(const LogIndex archive_end_index, FindArchiveEnd(archive, options));
  if (!options.archive && !options.target_index)
    RETURN_IF_ERROR(CheckArchiveIsIdentified(repository, archive_end_index));
  std::optional<LogIndex> target_index = options.target_index;
  if (options.target_time) {
    ASSIGN_OR_RETURN(target_index, ResolveTargetTime(repository, archive, *options.target_time));
  }
  if (options.target_name) {
    ASSIGN_OR_RETURN(target_index, FindRestorePoint(archive, *options.target_name));
  }
  ASSIGN_OR_RETURN(const auto selected, SelectBackup(repository, target_index));
  const auto& [backup, description] = selected;
  const LogIndex end_index = std::max(archive_end_index, description.end_position.index);
  if (target_index > end_index && options.node_log == nullptr) {
    return MakeError(StatusCode::kInvalidParameterValue,
                     "the repository ends before the target, at index {}", end_index);
  }

  RETURN_IF_ERROR(CopyEngineFiles(backup, description, engine_path, options.report_progress));
  options.report_progress("verifying", 0);
  if (Status status = VerifyBackupEngine(engine_path, description, engine_factory);
      !status.IsOk()) {
    return std::move(status).WithDetail(
        fmt::format("The files are a copy of backup {}.", backup.path));
  }
  ASSIGN_OR_RETURN(const std::unique_ptr<Engine> engine,
                   engine_factory.OpenEngine(engine_path, EngineOpenMode::kReadWrite));
  EntrySources sources(backup.GetEntryFiles(), archive.GetArchive(), options.node_log);
  RestoreReport report{backup, description.end_position, description.end_time};
  RETURN_IF_ERROR(ReplayToIndex(*engine, sources, description, target_index.value_or(end_index),
                                options.report_progress, report));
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
