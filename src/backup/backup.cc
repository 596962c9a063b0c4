#include "backup/backup.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/file.h>

#include <cerrno>
#include <future>
#include <thread>

#include "backup/log_service.h"
#include "base/socket.h"
#include "commit/commit_node.h"
#include "replication/file_transfer/file_transfer.h"
#include "replication/transport/tcp_transport.h"

namespace tallydb::backup {
namespace {

constexpr Duration kCheckpointTimeout = std::chrono::seconds(120);
constexpr Duration kApplyTimeout = std::chrono::seconds(20);
constexpr Duration kPollInterval = std::chrono::milliseconds(20);

Result<UniqueDescriptor> LockBackups(const Repository& repository) {
  RETURN_IF_ERROR(CreateDurableDirectory(GetPosixFileSystem(), repository.GetBackupsPath()));
  const std::string path = JoinPath(repository.GetBackupsPath(), "lock");
  const int descriptor = open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600);
  if (descriptor < 0) return MakeSystemError(errno, "open", path);
  UniqueDescriptor lock(descriptor);
  if (flock(descriptor, LOCK_EX | LOCK_NB) == 0) return lock;
  if (errno != EWOULDBLOCK) return MakeSystemError(errno, "lock", path);
  return MakeError(StatusCode::kObjectInUse, "another backup is writing to \"{}\"",
                   repository.GetPath());
}

// Returns the path of each table file of the newest backup, by fingerprint.
Result<std::map<FileFingerprint, std::string>> ListReusableFiles(const Repository& repository) {
  std::map<FileFingerprint, std::string> paths;
  ASSIGN_OR_RETURN(const std::vector<BackupDirectory> backups, repository.ListBackups());
  if (backups.empty()) return paths;
  ASSIGN_OR_RETURN(const BackupDescription description, backups.back().ReadDescription());
  for (const auto& [name, fingerprint] : description.engine_files) {
    if (name.ends_with(".sst")) paths[fingerprint] = JoinPath(backups.back().GetEnginePath(), name);
  }
  return paths;
}

class BackupRun {
 public:
  BackupRun(const BackupOptions& options, Transport& transport, BackupReport& report)
      : options_(options), transport_(transport), report_(report) {}

  Status Download(const std::map<FileFingerprint, std::string>& reusable_paths) {
    ASSIGN_OR_RETURN(const std::string response,
                     CallAndWait(transport_, options_.peer_address, kExportCheckpointMethod, "",
                                 kCheckpointTimeout));
    ASSIGN_OR_RETURN(const auto checkpoint, DecodeExportedCheckpoint(response));
    report_.description.checkpoint_index = checkpoint.point.position.index;
    report_.description.end_position = checkpoint.point.position;
    // The entries come first, because the node can purge them during a long download.
    RETURN_IF_ERROR(DownloadEntries());
    return DownloadEngine(checkpoint.manifest, reusable_paths);
  }

 private:
  // If the node has purged the checkpoint's entry, the current time is an upper bound.
  WallTime FindCheckpointTime() const {
    const Result<RemoteEntries> batch =
        ReadRemoteEntries(transport_, options_.peer_address, report_.description.checkpoint_index);
    return batch.IsOk() && !batch->entries.empty() ? batch->entries.front().GetTime()
                                                   : GetSystemWallTime();
  }

  // The checkpoint holds parts of later entries, but of none after the node's commit index.
  Status DownloadEntries() {
    BackupDescription& description = report_.description;
    description.end_time = FindCheckpointTime();
    std::optional<LogIndex> end_index;
    const MonotonicTime deadline = GetSystemMonotonicTime() + kApplyTimeout;
    while (!end_index || description.end_position.index < *end_index) {
      ASSIGN_OR_RETURN(
          const RemoteEntries batch,
          ReadRemoteEntries(transport_, options_.peer_address, description.end_position.index + 1));
      if (!end_index) end_index = batch.commit_index;
      if (batch.entries.empty()) {
        if (GetSystemMonotonicTime() > deadline) {
          return MakeError(StatusCode::kConnectionFailure, "node {} does not apply index {}",
                           options_.peer_address, *end_index);
        }
        std::this_thread::sleep_for(kPollInterval);
        continue;
      }
      RETURN_IF_ERROR(report_.directory.GetEntryFiles().AddFile(batch.entries, NodeId{}));
      description.end_position = batch.entries.back().GetPosition();
      description.end_time = batch.entries.back().GetTime();
    }
    return MakeOkStatus();
  }

  Status DownloadEngine(const std::string& manifest,
                        const std::map<FileFingerprint, std::string>& reusable_paths) {
    const std::string engine_path = report_.directory.GetEnginePath();
    std::map<std::string, std::string> link_sources;
    FileDownloadOptions download_options{
        .peer_address = options_.peer_address,
        .manifest = manifest,
        .directory = engine_path,
        .rate_limit_bytes_per_second = options_.rate_limit_bytes_per_second};
    download_options.is_omitted_file = [&](const ExportedFile& file) {
      const FileFingerprint fingerprint{file.size_bytes, file.tail_checksum};
      report_.description.engine_files[file.name] = fingerprint;
      const auto reusable = reusable_paths.find(fingerprint);
      const bool is_reused = reusable != reusable_paths.end();
      if (is_reused) link_sources[file.name] = reusable->second;
      (is_reused ? report_.reused_bytes : report_.copied_bytes) += file.size_bytes;
      return is_reused;
    };
    RETURN_IF_ERROR(RunDownload(std::move(download_options)));
    for (const auto& [name, source_path] : link_sources) {
      RETURN_IF_ERROR(CreateHardLink(source_path, JoinPath(engine_path, name)));
    }
    return GetPosixFileSystem().SyncDirectory(engine_path);
  }

  Status RunDownload(FileDownloadOptions download_options) {
    std::promise<Status> promise;
    std::future<Status> outcome = promise.get_future();
    const FileDownload download(
        std::move(download_options), transport_, GetPosixFileSystem(), GetSystemClock(),
        GetThreadExecutorFactory(),
        [&promise](Status status) { promise.set_value(std::move(status)); });
    while (outcome.wait_for(kPollInterval) != std::future_status::ready) {
      const FileDownloadProgress progress = download.GetProgress();
      options_.report_progress("copying", static_cast<double>(progress.copied_size_bytes) /
                                              (static_cast<double>(progress.total_size_bytes) + 1));
    }
    return outcome.get();
  }

  const BackupOptions& options_;
  Transport& transport_;
  BackupReport& report_;
};

Status PublishBackup(const Repository& repository, BackupReport& report) {
  FileSystem& file_system = GetPosixFileSystem();
  RETURN_IF_ERROR(report.directory.WriteDescription(report.description));
  ASSIGN_OR_RETURN(const BackupDirectory target,
                   repository.ChooseBackupDirectory(report.description.end_position.index));
  RETURN_IF_ERROR(file_system.Rename(report.directory.path, target.path));
  report.directory = target;
  return file_system.SyncDirectory(repository.GetBackupsPath());
}

}  // namespace

Status VerifyBackup(const BackupDirectory& directory, const BackupDescription& description,
                    EngineFactory& engine_factory) {
  EntryFiles entry_files = directory.GetEntryFiles();
  for (LogIndex index = description.checkpoint_index; index < description.end_position.index;) {
    ASSIGN_OR_RETURN(const std::vector<LogEntry> entries, entry_files.ReadEntries(index + 1));
    if (entries.empty()) {
      return MakeError(StatusCode::kDataCorrupted, "backup {} lacks log entry {}", directory.path,
                       index + 1);
    }
    index = entries.back().GetIndex();
  }
  ASSIGN_OR_RETURN(const std::unique_ptr<Engine> engine,
                   engine_factory.OpenEngine(directory.GetEnginePath(), EngineOpenMode::kReadOnly));
  if (engine->GetHighestWrittenIndex() > description.end_position.index) {
    return MakeError(StatusCode::kDataCorrupted,
                     "backup {} holds rows of entry {}, but its log ends at entry {}",
                     directory.path, engine->GetHighestWrittenIndex(),
                     description.end_position.index);
  }
  return engine->VerifyChecksums();
}

Result<BackupReport> CreateBackup(const Repository& repository, const BackupOptions& options,
                                  Transport& transport, EngineFactory& engine_factory) {
  ASSIGN_OR_RETURN(const UniqueDescriptor lock, LockBackups(repository));
  FileSystem& file_system = GetPosixFileSystem();
  const std::string incomplete_path = JoinPath(repository.GetBackupsPath(), "incomplete");
  RETURN_IF_ERROR(file_system.Remove(incomplete_path));
  RETURN_IF_ERROR(CreateDurableDirectory(file_system, incomplete_path));
  const absl::Cleanup remove_incomplete = [&] {
    std::ignore = file_system.Remove(incomplete_path);
  };

  std::map<FileFingerprint, std::string> reusable_paths;
  if (options.is_incremental) {
    ASSIGN_OR_RETURN(reusable_paths, ListReusableFiles(repository));
  }
  BackupReport report{.directory = {incomplete_path}};
  RETURN_IF_ERROR(BackupRun(options, transport, report).Download(reusable_paths));
  options.report_progress("verifying", 0);
  if (Status status = VerifyBackup(report.directory, report.description, engine_factory);
      !status.IsOk()) {
    if (report.reused_bytes == 0) return status;
    return std::move(status).WithHint("A file of the previous backup can be damaged. Use --full.");
  }
  RETURN_IF_ERROR(PublishBackup(repository, report));
  return report;
}

}  // namespace tallydb::backup
