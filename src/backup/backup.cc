#include "backup/backup.h"

#include <fcntl.h>
#include <sys/file.h>

#include <cerrno>
#include <filesystem>
#include <future>
#include <thread>

#include "backup/archive_progress.h"
#include "backup/encrypted_checkpoint.h"
#include "backup/log_service.h"
#include "base/socket.h"
#include "commit/commit_node.h"
#include "engine/checkpoint.h"
#include "replication/file_transfer/file_transfer.h"
#include "replication/transport/tcp_transport.h"

namespace tallydb::backup {
namespace {

constexpr Duration kCheckpointTimeout = std::chrono::seconds(120);
constexpr Duration kApplyTimeout = std::chrono::seconds(20);
constexpr Duration kPollInterval = std::chrono::milliseconds(20);
constexpr char kNewRepositoryHint[] = "Move the repository aside, and run `backup --create`.";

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

// Returns at least one entry.
Result<std::vector<LogEntry>> WaitForEntries(Transport& transport, const std::string& peer_address,
                                             LogIndex first_index,
                                             EntryChecksum previous_checksum) {
  const MonotonicTime deadline = GetSystemMonotonicTime() + kApplyTimeout;
  for (; GetSystemMonotonicTime() < deadline; std::this_thread::sleep_for(kPollInterval)) {
    ASSIGN_OR_RETURN(RemoteEntries batch,
                     ReadRemoteEntries(transport, peer_address, first_index, previous_checksum));
    if (!batch.entries.empty()) return std::move(batch.entries);
  }
  return MakeError(StatusCode::kCannotConnectNow, "node {} does not apply index {}", peer_address,
                   first_index);
}

// Returns nullopt if the node has purged the entry.
Result<std::optional<LogEntry>> FetchEntry(Transport& transport, const std::string& peer_address,
                                           LogIndex index) {
  const auto entries = WaitForEntries(transport, peer_address, index, kUnknownChecksum);
  if (entries.IsOk()) return std::optional(entries->front());
  if (entries.GetStatus().GetCode() != StatusCode::kObjectNotInPrerequisiteState)
    return entries.GetStatus();
  return std::optional<LogEntry>();
}

// A group that has returned to a state before a backup has also lost its record of that backup.
Status CheckGroupRecordsBackups(std::span<const BackupDirectory> backups,
                                LogIndex registered_index) {
  for (const BackupDirectory& backup : backups) {
    if (backup.GetEndIndex() <= registered_index) continue;
    const Result<BackupDescription> description = backup.ReadDescription();
    if (!description.IsOk() || !description->archives.is_registered) continue;
    return MakeHistoryError(backup.GetEndIndex(),
                            fmt::format("backup {} and the group", backup.path))
        .WithDetail("The group had recorded that backup, and no longer has the record.")
        .WithHint(kNewRepositoryHint);
  }
  return MakeOkStatus();
}

Status CheckArchiveIsCurrent(const Repository& repository) {
  ASSIGN_OR_RETURN(const auto records, ListArchiveProgress(repository));
  for (const Result<ArchiveProgress>& record : records) {
    if (!record.IsOk() || record->diverged_index == LogIndex{}) continue;
    return MakeHistoryError(record->diverged_index, "the archive and the group")
        .WithHint(kNewRepositoryHint);
  }
  return MakeOkStatus();
}

// A restore takes the backup with the highest index, so a new backup must continue that one.
Status CheckNodeContinuesBackups(const Repository& repository, Transport& transport,
                                 const BackupOptions& options) {
  const std::string& peer_address = options.peer_address;
  ASSIGN_OR_RETURN(const std::vector<BackupDirectory> backups, repository.ListBackups());
  if (backups.empty()) return MakeOkStatus();
  const BackupDirectory& newest = backups.back();
  const auto entry = FetchEntry(transport, peer_address, newest.GetEndIndex());
  if (entry.GetStatus().GetCode() == StatusCode::kCannotConnectNow) {
    return MakeError(StatusCode::kObjectNotInPrerequisiteState, "node {} is behind backup {}",
                     peer_address, newest.path)
        .WithHint("If the group has returned to an older state, use a new repository.");
  }
  RETURN_IF_ERROR(entry.GetStatus());
  const Result<BackupDescription> description = newest.ReadDescription();
  if (!*entry || !description.IsOk() || description->end_checksum == kUnknownChecksum) {
    return options.registered_index ? CheckGroupRecordsBackups(backups, *options.registered_index)
                                    : MakeOkStatus();
  }
  return CheckSameHistory(newest.GetEndIndex(), description->end_checksum, (*entry)->GetChecksum(),
                          "the newest backup and the node");
}

// Keeps the files that an interrupted backup has copied, but not its links to other backups.
Status PrepareIncompleteDirectory(const BackupDirectory& directory) {
  FileSystem& file_system = GetPosixFileSystem();
  RETURN_IF_ERROR(CreateDurableDirectory(file_system, directory.path));
  ASSIGN_OR_RETURN(const auto names, file_system.ListDirectory(directory.path));
  for (const std::string& name : names) {
    const std::string path = JoinPath(directory.path, name);
    if (path != directory.GetEnginePath()) RETURN_IF_ERROR(file_system.Remove(path));
  }
  ASSIGN_OR_RETURN(const auto engine_names, ListIfPresent(file_system, directory.GetEnginePath()));
  for (const std::string& name : engine_names) {
    const std::string path = JoinPath(directory.GetEnginePath(), name);
    if (std::error_code error; std::filesystem::hard_link_count(path, error) != 1)
      RETURN_IF_ERROR(file_system.Remove(path));
  }
  return MakeOkStatus();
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
    report_.description.group_format = checkpoint.point.membership.membership.group_format;
    report_.description.separate_archive_path = options_.separate_archive_path;
    report_.description.archives = options_.archives;
    report_.description.source = options_.source;
    // The entries come first, because the node can purge them during a long download.
    RETURN_IF_ERROR(DownloadEntries());
    return DownloadEngine(checkpoint.manifest, reusable_paths);
  }

 private:
  // If the node has purged the checkpoint's entry, the current time is an upper bound.
  Status DescribeCheckpointEntry() {
    BackupDescription& description = report_.description;
    description.end_time = GetSystemWallTime();
    ASSIGN_OR_RETURN(const std::optional<LogEntry> entry,
                     FetchEntry(transport_, options_.peer_address, description.checkpoint_index));
    if (!entry) return MakeOkStatus();
    description.end_time = entry->GetTime();
    description.end_checksum = entry->GetChecksum();
    return MakeOkStatus();
  }

  // The checkpoint holds parts of later entries, but of none after the node's commit index.
  Status DownloadEntries() {
    BackupDescription& description = report_.description;
    RETURN_IF_ERROR(DescribeCheckpointEntry());
    ASSIGN_OR_RETURN(
        const RemoteEntries first_batch,
        ReadRemoteEntries(transport_, options_.peer_address, description.end_position.index + 1));
    while (description.end_position.index < first_batch.commit_index) {
      ASSIGN_OR_RETURN(
          const std::vector<LogEntry> entries,
          WaitForEntries(transport_, options_.peer_address, description.end_position.index + 1,
                         description.end_checksum));
      for (const LogEntry& entry : entries) {
        if (entry.GetType() != EntryType::kMembership) continue;
        ASSIGN_OR_RETURN(const Membership membership, DecodeMembership(entry.GetPayload()));
        description.group_format = membership.group_format;
      }
      RETURN_IF_ERROR(report_.directory.GetEntryFiles().AddFile(
          entries, description.end_checksum, NodeId{}, description.group_format));
      description.end_position = entries.back().GetPosition();
      description.end_time = entries.back().GetTime();
      description.end_checksum = entries.back().GetChecksum();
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
        .has_foreground_load = [this] { return options_.rate_limit_bytes_per_second != 0; },
        .rate_limit_bytes_per_second = options_.rate_limit_bytes_per_second};
    download_options.is_omitted_file = [&](const ExportedFile& file) {
      const FileFingerprint fingerprint{file.size_bytes, file.tail_checksum};
      report_.description.engine_files[file.name] = fingerprint;
      const auto reusable = reusable_paths.find(fingerprint);
      // An encrypted file is valid only under its own name.
      const bool is_reused =
          reusable != reusable_paths.end() && reusable->second.ends_with("/" + file.name);
      if (is_reused) link_sources[file.name] = reusable->second;
      (is_reused ? report_.reused_bytes : report_.copied_bytes) += file.size_bytes;
      return is_reused;
    };
    RETURN_IF_ERROR(RunDownload(std::move(download_options)));
    for (const auto& [name, source_path] : link_sources) {
      RETURN_IF_ERROR(GetPosixFileSystem().Remove(JoinPath(engine_path, name)));
      RETURN_IF_ERROR(CreateHardLink(source_path, JoinPath(engine_path, name)));
    }
    return GetPosixFileSystem().SyncDirectory(engine_path);
  }

  Status RunDownload(FileDownloadOptions download_options) {
    std::promise<Status> promise;
    std::future<Status> outcome = promise.get_future();
    const FileDownload download(
        std::move(download_options), transport_, report_.directory.key.GetFileSystem(),
        GetSystemClock(), GetThreadExecutorFactory(),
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

// The earlier backups must find the archives that only `description` lists, also after its
// deletion.
Status RecordNewArchives(const Repository& repository, const BackupDescription& description) {
  ASSIGN_OR_RETURN(const std::vector<BackupDirectory> backups, repository.ListBackups());
  if (backups.empty()) return MakeOkStatus();
  const Result<BackupDescription> previous = backups.back().ReadDescription();
  // A restore ignores a change that precedes its backup, so that of the new one needs no file.
  const LogIndex change_index =
      std::max(backups.back().GetEndIndex(), description.end_position.index - 1);
  for (const MemberArchive& member : description.archives.members) {
    const auto is_same_archive = [&](const MemberArchive& other) {
      return other.node_id == member.node_id && other.archive.HasSamePathAndId(member.archive);
    };
    if (member.archive.id.empty() || member.is_backup_repository ||
        (previous.IsOk() && std::ranges::any_of(previous->archives.members, is_same_archive)))
      continue;
    RETURN_IF_ERROR(WriteArchiveSuccessor(repository, member.node_id, member.archive, change_index,
                                          /*writer_id=*/NodeId{}));
  }
  return MakeOkStatus();
}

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

Status CheckEngineFileSize(const std::string& path, uint64_t size_bytes,
                           const FileFingerprint& expected) {
  if (size_bytes == expected.size_bytes) return MakeOkStatus();
  return MakeError(StatusCode::kDataCorrupted, "{} has {} bytes, expected {}", path, size_bytes,
                   expected.size_bytes);
}

Status VerifyBackup(const BackupDirectory& directory, const BackupDescription& description,
                    EngineFactory& engine_factory) {
  // A restore copies these files. The checkpoint's own list is one of them.
  for (const auto& [name, fingerprint] : description.engine_files) {
    const std::string path = JoinPath(directory.GetEnginePath(), name);
    ASSIGN_OR_RETURN(const auto file,
                     directory.key.GetFileSystem().OpenFile(path, OpenMode::kReadOnly));
    ASSIGN_OR_RETURN(const uint64_t size_bytes, file->GetSizeBytes());
    RETURN_IF_ERROR(CheckEngineFileSize(path, size_bytes, fingerprint));
  }
  EntryFiles entry_files = directory.GetEntryFiles();
  for (LogIndex index = description.checkpoint_index; index < description.end_position.index;) {
    ASSIGN_OR_RETURN(const std::vector<LogEntry> entries,
                     entry_files.ReadEntries(index + 1, kUnknownChecksum));
    if (entries.empty()) {
      return MakeError(StatusCode::kDataCorrupted, "backup {} lacks log entry {}", directory.path,
                       index + 1);
    }
    index = entries.back().GetIndex();
  }
  if (!directory.key.IsEmpty())
    return VerifyEncryptedCheckpoint(directory, description, engine_factory);
  return VerifyBackupEngine(directory.GetEnginePath(), description, engine_factory);
}

Status VerifyBackupEngine(const std::string& engine_path, const BackupDescription& description,
                          EngineFactory& engine_factory) {
  ASSIGN_OR_RETURN(const LogIndex written_index,
                   VerifyCheckpoint(GetPosixFileSystem(), engine_factory, engine_path,
                                    description.checkpoint_index));
  if (written_index <= description.end_position.index) return MakeOkStatus();
  return MakeError(StatusCode::kDataCorrupted,
                   "{} holds rows of entry {}, but the backup's log ends at entry {}", engine_path,
                   written_index, description.end_position.index);
}

Result<BackupReport> CreateBackup(const Repository& repository, const BackupOptions& options,
                                  Transport& transport, EngineFactory& engine_factory) {
  ASSIGN_OR_RETURN(const UniqueDescriptor lock, LockBackups(repository));
  RETURN_IF_ERROR(CheckNodeContinuesBackups(repository, transport, options));
  RETURN_IF_ERROR(CheckArchiveIsCurrent(repository));
  BackupReport report{
      .directory = {JoinPath(repository.GetBackupsPath(), "incomplete"), repository.GetKey()}};
  RETURN_IF_ERROR(PrepareIncompleteDirectory(report.directory));

  std::map<FileFingerprint, std::string> reusable_paths;
  if (options.is_incremental) {
    ASSIGN_OR_RETURN(reusable_paths, ListReusableFiles(repository));
  }
  RETURN_IF_ERROR(BackupRun(options, transport, report).Download(reusable_paths));
  options.report_progress("verifying", 0);
  if (Status status = VerifyBackup(report.directory, report.description, engine_factory);
      !status.IsOk()) {
    std::ignore = GetPosixFileSystem().Remove(report.directory.path);
    if (report.reused_bytes == 0) return status;
    return std::move(status).WithHint("A file of the previous backup can be damaged. Use --full.");
  }
  const LogIndex end_index = report.description.end_position.index;
  if (const auto checksum = repository.GetArchive().FindChecksum(end_index); checksum.IsOk()) {
    RETURN_IF_ERROR(CheckSameHistory(end_index, *checksum, report.description.end_checksum,
                                     "the archive and the node"));
  }
  RETURN_IF_ERROR(RecordNewArchives(repository, report.description));
  RETURN_IF_ERROR(PublishBackup(repository, report));
  return report;
}

}  // namespace tallydb::backup
