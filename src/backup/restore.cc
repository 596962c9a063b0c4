#include "backup/restore.h"

#include <absl/cleanup/cleanup.h>
#include <absl/time/time.h>

#include <filesystem>

#include "commit/storage/data_directory.h"
#include "commit/storage/offline_log.h"
#include "commit/storage/verification.h"

namespace tallydb::backup {
namespace {

bool IsAfterTarget(const RestoreOptions& options, LogIndex index, WallTime time) {
  return (options.target_index && index > *options.target_index) ||
         (options.target_time && time > *options.target_time);
}

Result<std::pair<BackupDirectory, BackupDescription>> SelectBackup(const Repository& repository,
                                                                   const RestoreOptions& options) {
  ASSIGN_OR_RETURN(std::vector<BackupDirectory> backups, repository.ListBackups());
  Status error =
      MakeError(StatusCode::kUndefinedFile, "\"{}\" holds no backup", repository.GetPath());
  for (; !backups.empty(); backups.pop_back()) {
    ASSIGN_OR_RETURN(BackupDescription description, backups.back().ReadDescription());
    if (!IsAfterTarget(options, description.end_position.index, description.end_time)) {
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
    const std::string path = JoinPath(engine_path, name);
    if (std::error_code error; !std::filesystem::copy_file(source_path, path, error) && error) {
      return MakeSystemError(error.value(), "copy", source_path);
    }
    ASSIGN_OR_RETURN(const auto file, file_system.OpenFile(path, OpenMode::kReadOnly));
    RETURN_IF_ERROR(file->Sync());
    // RocksDB accepts a truncated MANIFEST, and would then open an older state.
    ASSIGN_OR_RETURN(const uint64_t size_bytes, file->GetSizeBytes());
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

  Result<std::vector<LogEntry>> ReadEntries(LogIndex first_index) {
    for (EntryFiles& files : files_) {
      ASSIGN_OR_RETURN(std::vector<LogEntry> entries, files.ReadEntries(first_index));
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

// Replays from `index` until the target. `report` starts at the end of the backup.
Status ReplayToTarget(Engine& engine, EntrySources& sources, LogIndex index,
                      LogIndex known_end_index, const RestoreOptions& options,
                      RestoreReport& report) {
  const LogIndex start_index = index;
  const LogIndex backup_end_index = report.position.index;
  while (index != options.target_index) {
    ASSIGN_OR_RETURN(const std::vector<LogEntry> entries, sources.ReadEntries(index + 1));
    if (entries.empty() && index < known_end_index) {
      return MakeError(StatusCode::kDataCorrupted, "log entry {} is missing from the repository",
                       index + 1)
          .WithHint(index < backup_end_index
                        ? "Use another backup."
                        : fmt::format("--to-index {} restores the state before it.", index));
    }
    if (entries.empty()) {
      if (!options.target_index && !options.target_time) break;
      return MakeError(StatusCode::kInvalidParameterValue,
                       "the repository ends before the target, at index {} and {}", index,
                       FormatUtcTime(report.time));
    }
    for (const LogEntry& entry : entries) {
      const bool is_in_backup = entry.GetIndex() <= backup_end_index;
      if (!is_in_backup && IsAfterTarget(options, entry.GetIndex(), entry.GetTime())) {
        return MakeOkStatus();
      }
      RETURN_IF_ERROR(ReplayEntry(engine, entry));
      index = entry.GetIndex();
      if (is_in_backup) continue;
      report.position = entry.GetPosition();
      report.time = entry.GetTime();
    }
    const LogIndex end_index = std::max(index, options.target_index.value_or(known_end_index));
    options.report_progress("replaying",
                            static_cast<double>(index - start_index) / (end_index - start_index));
  }
  return MakeOkStatus();
}

}  // namespace

Result<RestoreReport> RestoreEngine(const Repository& repository, const RestoreOptions& options,
                                    EngineFactory& engine_factory, const std::string& engine_path) {
  const Repository& archive = options.archive ? *options.archive : repository;
  RETURN_IF_ERROR(archive.CheckGroupId(repository.GetGroupId()));
  ASSIGN_OR_RETURN(const auto selected, SelectBackup(repository, options));
  const auto& [backup, description] = selected;
  RETURN_IF_ERROR(CopyEngineFiles(backup, description, engine_path, options.report_progress));
  ASSIGN_OR_RETURN(const std::unique_ptr<Engine> engine,
                   engine_factory.OpenEngine(engine_path, EngineOpenMode::kReadWrite));
  options.report_progress("verifying", 0);
  RETURN_IF_ERROR(engine->VerifyChecksums());

  ASSIGN_OR_RETURN(const LogIndex archive_end_index, archive.GetArchive().FindLastIndex());
  EntrySources sources(backup.GetEntryFiles(), archive.GetArchive(), options.node_log);
  RestoreReport report{backup, description.end_position, description.end_time};
  RETURN_IF_ERROR(ReplayToTarget(*engine, sources, description.checkpoint_index,
                                 std::max(archive_end_index, description.end_position.index),
                                 options, report));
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

std::string FormatUtcTime(WallTime time) {
  return absl::FormatTime("%Y-%m-%d %H:%M:%E6S+00", absl::FromChrono(time), absl::UTCTimeZone());
}

Result<WallTime> ParseTargetTime(const std::string& text) {
  for (const char* format : {"%Y-%m-%d %H:%M:%E*S %Ez", "%Y-%m-%d%ET%H:%M:%E*S%Ez"}) {
    if (absl::Time time; absl::ParseTime(format, text, &time, nullptr)) {
      return WallTime(WallTime::duration(absl::ToUnixMicros(time)));
    }
  }
  return MakeError(StatusCode::kInvalidDatetimeFormat,
                   "\"{}\" is not a time with a UTC offset, such as \"2027-01-06 09:30:00+01\"",
                   text);
}

}  // namespace tallydb::backup
