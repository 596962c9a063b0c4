#include "cli/repository_creation.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <algorithm>
#include <filesystem>

#include "backup/repository.h"
#include "backup/timed_task_runner.h"
#include "cli/ownership.h"
#include "cli/repository_options.h"
#include "server/node_directory.h"

namespace tallydb::cli {
namespace {

constexpr Duration kGroupArchiveTimeout = std::chrono::seconds(5);
constexpr std::string_view kForcedArchivePrefix = "group-";

struct ExistingDirectory {
  std::string path;
  dev_t device = 0;
};

// Returns `path`, or its nearest existing parent.
Result<ExistingDirectory> FindExistingDirectory(const std::string& path) {
  struct stat status {};
  auto parent = std::filesystem::absolute(path);
  for (; stat(parent.c_str(), &status) != 0; parent = parent.parent_path()) {
    if (errno != ENOENT) return MakeSystemError(errno, "stat", parent.string());
  }
  return ExistingDirectory{parent, status.st_dev};
}

// True for an empty directory of a local file system on which nothing is mounted.
bool CanBeUnusedMountPoint(const std::string& path) {
  constexpr uint32_t kRemoteTypes[] = {NFS_SUPER_MAGIC, CIFS_SUPER_MAGIC, SMB2_SUPER_MAGIC,
                                       CEPH_SUPER_MAGIC, FUSE_SUPER_MAGIC};
  struct statx attributes {};
  struct statfs file_system {};
  std::error_code error;
  return statx(AT_FDCWD, path.c_str(), 0, 0, &attributes) == 0 &&
         (attributes.stx_attributes_mask & ~attributes.stx_attributes & STATX_ATTR_MOUNT_ROOT) !=
             0 &&
         statfs(path.c_str(), &file_system) == 0 &&
         std::ranges::count(kRemoteTypes, static_cast<uint32_t>(file_system.f_type)) == 0 &&
         std::filesystem::is_empty(path, error);
}

// Returns the path, relative to the repository at `path`, of the archive that one or more runs of
// `force-new-group` have created there for `group_id`.
std::optional<std::string> FindForcedArchive(const std::string& path, const std::string& group_id) {
  const auto names = GetPosixFileSystem().ListDirectory(path);
  if (!names.IsOk()) return std::nullopt;
  for (const std::string& name : *names) {
    if (name == MakeForcedArchiveName(group_id)) return name;
    if (!name.starts_with(kForcedArchivePrefix)) continue;
    if (const auto child = FindForcedArchive(JoinPath(path, name), group_id))
      return JoinPath(name, *child);
  }
  return std::nullopt;
}

}  // namespace

void AddLocalRepositoryFlag(CLI::App& command, bool& allows_local_repository) {
  command
      .add_flag("--allow-local-repository", allows_local_repository,
                "Create a repository even where its volume seems not to be mounted")
      ->envname("TALLYDB_ALLOW_LOCAL_REPOSITORY");
}

Status CheckRepositoryVolume(const std::string& path, const std::string& data_directory) {
  if (backup::Repository::OpenWithoutKey(path).GetStatus().GetCode() != StatusCode::kUndefinedFile)
    return MakeOkStatus();
  ASSIGN_OR_RETURN(const ExistingDirectory directory, FindExistingDirectory(path));
  const auto make_error = [&](std::string_view location) {
    return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                     "cannot create repository \"{}\" {}: mount its volume, or pass "
                     "--allow-local-repository",
                     path, location);
  };
  for (const char* local_path : {"/", data_directory.c_str(), "/var", "/usr", "/home"}) {
    if (*local_path == '\0') continue;
    ASSIGN_OR_RETURN(const ExistingDirectory local, FindExistingDirectory(local_path));
    if (directory.device == local.device)
      return make_error(fmt::format("on the file system of \"{}\"", local_path));
  }
  if (!CanBeUnusedMountPoint(directory.path)) return MakeOkStatus();
  return make_error(
      fmt::format("in the empty directory \"{}\", which can be a mount point", directory.path));
}

std::string MakeForcedArchiveName(const std::string& group_id) {
  return std::string(kForcedArchivePrefix) + group_id;
}

Result<std::string> ResolveGroupArchive(const std::string& data_directory, const std::string& value,
                                        const std::string& current_value,
                                        const GroupCredentials& credentials,
                                        const std::string& key_path) {
  ASSIGN_OR_RETURN(const std::string group_id, GetGroupId(credentials));
  const std::string origin_id = GetForcedGroupOriginId(credentials);
  // This test needs no mounted volume.
  if (current_value.starts_with(JoinPath(value, kForcedArchivePrefix)) &&
      current_value.ends_with(MakeForcedArchiveName(group_id)))
    return current_value;
  const auto resolve_path = [=]() -> Result<std::string> {
    const std::string path = JoinPath(data_directory, value);
    const auto repository = backup::Repository::OpenWithoutKey(path);
    if (!repository.IsOk() || repository->GetGroupId() == group_id) return value;
    if (const auto child = FindForcedArchive(path, group_id)) return JoinPath(value, *child);
    // `force-new-group` has created the directory only on the volume of its own machine.
    const std::optional<std::string> origin_path =
        repository->GetGroupId() == origin_id ? "" : FindForcedArchive(path, origin_id);
    if (origin_path) {
      const std::string new_value =
          JoinPath(origin_path->empty() ? value : JoinPath(value, *origin_path),
                   MakeForcedArchiveName(group_id));
      RETURN_IF_ERROR(CreateRepository(JoinPath(data_directory, new_value), group_id, key_path));
      return new_value;
    }
    return repository->CheckGroupId(group_id).WithHint(
        "Nothing would be archived there. Set log_archive_directory to the repository of the "
        "restored or forced group.");
  };
  Result<std::string> result =
      backup::TimedTaskRunner().RunTask<std::string>(kGroupArchiveTimeout, resolve_path);
  // A volume that hangs must not prevent a start.
  return result.GetStatus().GetCode() == StatusCode::kCannotConnectNow ? value : result;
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
