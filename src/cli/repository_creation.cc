#include "cli/repository_creation.h"

#include <sys/stat.h>

#include <filesystem>

#include "backup/archive_progress.h"
#include "backup/repository.h"
#include "backup/timed_task_runner.h"
#include "cli/ownership.h"
#include "cli/repository_options.h"
#include "server/node_directory.h"

namespace tallydb::cli {
namespace {

constexpr Duration kOldArchiveTimeout = std::chrono::seconds(5);

Status WriteForkRecord(const backup::Repository& archive, NodeId node_id, LogIndex last_index,
                       const std::string& new_path) {
  const auto stored = backup::ReadArchiveProgress(archive, node_id);
  backup::ArchiveProgress progress = stored.IsOk() ? *stored : backup::ArchiveProgress();
  // A backup beyond this index can show that the old group has continued.
  ASSIGN_OR_RETURN(const LogIndex archived_index, archive.GetArchive().FindLastIndex());
  progress.archived_index = std::max(progress.archived_index, archived_index);
  progress.end_reason = backup::ArchiveEndReason::kGroupForced;
  progress.successor = {new_path};
  progress.change_index = last_index;
  return RunPreservingOwner(archive.GetPath(),
                            [&] { return WriteArchiveProgress(archive, node_id, progress); },
                            /*modified_names=*/{"archive"});
}

// Returns the device of `path`, or of its nearest existing parent.
Result<dev_t> FindDevice(const std::string& path) {
  struct stat status {};
  for (auto parent = std::filesystem::absolute(path); stat(parent.c_str(), &status) != 0;
       parent = parent.parent_path()) {
    if (errno != ENOENT) return MakeSystemError(errno, "stat", parent.string());
  }
  return status.st_dev;
}

}  // namespace

void AddLocalRepositoryFlag(CLI::App& command, bool& allows_local_repository) {
  command
      .add_flag("--allow-local-repository", allows_local_repository,
                "Create a repository even on the root file system or that of the data")
      ->envname("TALLYDB_ALLOW_LOCAL_REPOSITORY");
}

Status CheckRepositoryVolume(const std::string& path, const std::string& data_directory) {
  if (backup::Repository::OpenWithoutKey(path).GetStatus().GetCode() != StatusCode::kUndefinedFile)
    return MakeOkStatus();
  ASSIGN_OR_RETURN(const dev_t device, FindDevice(path));
  for (const std::string& local_path : {std::string("/"), data_directory}) {
    if (local_path.empty()) continue;
    ASSIGN_OR_RETURN(const dev_t local_device, FindDevice(local_path));
    if (device != local_device) continue;
    return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                     "cannot create repository \"{}\" on the file system of \"{}\": mount its "
                     "volume, or pass --allow-local-repository",
                     path, local_path);
  }
  return MakeOkStatus();
}

bool IsArchiveInsideNode(const std::string& log_archive_directory) {
  return !log_archive_directory.starts_with('/') &&
         log_archive_directory.find("..") == std::string::npos;
}

Status CreateRepository(const std::string& path, const std::string& group_id,
                        const std::string& key_path) {
  ASSIGN_OR_RETURN(const auto key, backup::RepositoryKey::Load(key_path));
  return RunPreservingOwner(path, [&]() -> Status {
    return backup::Repository::OpenForGroup(path, group_id, key, /*can_create=*/true).GetStatus();
  });
}

Status CreateNodeArchive(const std::string& data_directory, bool allows_local_repository) {
  ASSIGN_OR_RETURN(const NodeConfig config, LoadNodeConfig(data_directory));
  if (config.log_archive_directory.empty()) return MakeOkStatus();
  ASSIGN_OR_RETURN(const GroupCredentials credentials,
                   LoadGroupCredentials(JoinPath(data_directory, kCredentialsFileName)));
  ASSIGN_OR_RETURN(const std::string group_id, GetGroupId(credentials));
  const std::string path = JoinPath(data_directory, config.log_archive_directory);
  Status status;
  if (!allows_local_repository && !IsArchiveInsideNode(config.log_archive_directory))
    status = CheckRepositoryVolume(path, data_directory);
  if (status.IsOk())
    status = CreateRepository(path, group_id, config.GetRepositoryKeyPath(data_directory));
  // The node is complete, and keeps its log until the repository exists.
  if (!status.IsOk()) {
    fmt::print(stderr, "The log is not archived until `tallydb repository create` succeeds: {}\n",
               status.GetMessage());
  }
  return MakeOkStatus();
}

Status CreateArchiveIfInsideNode(const std::string& data_directory) {
  ASSIGN_OR_RETURN(const NodeConfig config, LoadNodeConfig(data_directory));
  const std::string& path = config.log_archive_directory;
  if (!IsArchiveInsideNode(path)) return MakeOkStatus();
  std::filesystem::path parent = data_directory;
  for (const std::filesystem::path& name : std::filesystem::path(path).parent_path())
    RETURN_IF_ERROR(CreateDurableDirectory(GetPosixFileSystem(), parent /= name));
  return CreateNodeArchive(data_directory, /*allows_local_repository=*/false);
}

Status RecordForcedGroup(const std::string& data_directory, NodeId node_id, LogIndex last_index,
                         const std::string& new_path) {
  ASSIGN_OR_RETURN(const NodeConfig config, LoadNodeConfig(data_directory));
  if (config.log_archive_directory.empty()) return MakeOkStatus();
  const Result<bool> outcome =
      backup::TimedTaskRunner().RunTask<bool>(kOldArchiveTimeout, [=]() -> Result<bool> {
        ASSIGN_OR_RETURN(const auto archive,
                         OpenRepository(JoinPath(data_directory, config.log_archive_directory),
                                        config.GetRepositoryKeyPath(data_directory)));
        RETURN_IF_ERROR(
            WriteForkRecord(archive, node_id, last_index, JoinPath(data_directory, new_path)));
        return true;
      });
  // An archive that is absent, full or read-only, or that hangs, must not prevent the recovery.
  if (const Status& status = outcome.GetStatus(); !status.IsOk()) {
    fmt::print(stderr,
               "The old archive does not record the new group, so do not restore from it without a "
               "target: {}\n",
               status.GetMessage());
  }
  return MakeOkStatus();
}

Status WarnIfArchiveIsMissing(const std::string& data_directory) {
  ASSIGN_OR_RETURN(const NodeConfig config, LoadNodeConfig(data_directory));
  if (config.log_archive_directory.empty()) return MakeOkStatus();
  const auto archive = OpenRepository(JoinPath(data_directory, config.log_archive_directory),
                                      config.GetRepositoryKeyPath(data_directory));
  if (!archive.IsOk()) {
    fmt::print(stderr,
               "The node purges no log until its archive is mounted, or created with `tallydb "
               "repository create`: {}\n",
               archive.GetStatus().GetMessage());
  }
  return MakeOkStatus();
}

}  // namespace tallydb::cli
