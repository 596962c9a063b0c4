#include "cli/repository_creation.h"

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

}  // namespace

Status CreateRepository(const std::string& path, const std::string& group_id,
                        const std::string& key_path) {
  ASSIGN_OR_RETURN(const auto key, backup::RepositoryKey::Load(key_path));
  return RunPreservingOwner(path, [&]() -> Status {
    return backup::Repository::OpenForGroup(path, group_id, key, /*can_create=*/true).GetStatus();
  });
}

Status CreateNodeArchive(const std::string& data_directory) {
  ASSIGN_OR_RETURN(const NodeConfig config, LoadNodeConfig(data_directory));
  if (config.log_archive_directory.empty()) return MakeOkStatus();
  ASSIGN_OR_RETURN(const GroupCredentials credentials,
                   LoadGroupCredentials(JoinPath(data_directory, kCredentialsFileName)));
  ASSIGN_OR_RETURN(const std::string group_id, GetGroupId(credentials));
  // The node is complete, and keeps its log until the repository exists.
  if (const Status status = CreateRepository(JoinPath(data_directory, config.log_archive_directory),
                                             group_id, config.GetRepositoryKeyPath(data_directory));
      !status.IsOk()) {
    fmt::print(stderr, "The log is not archived until `tallydb repository create` succeeds: {}\n",
               status.GetMessage());
  }
  return MakeOkStatus();
}

Status CreateArchiveIfInsideNode(const std::string& data_directory) {
  ASSIGN_OR_RETURN(const NodeConfig config, LoadNodeConfig(data_directory));
  const std::string& path = config.log_archive_directory;
  if (path.starts_with('/') || path.find("..") != std::string::npos) return MakeOkStatus();
  std::filesystem::path parent = data_directory;
  for (const std::filesystem::path& name : std::filesystem::path(path).parent_path())
    RETURN_IF_ERROR(CreateDurableDirectory(GetPosixFileSystem(), parent /= name));
  return CreateNodeArchive(data_directory);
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
