#include "cli/ownership.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <filesystem>

#include "base/file_system.h"

namespace tallydb::cli {
namespace {

Status ChangeOwnerFromRoot(const std::filesystem::path& path, const struct stat& owner,
                           const std::set<std::string>& skipped_names = {}) {
  struct stat current {};
  const bool has_succeeded =
      lstat(path.c_str(), &current) == 0 &&
      (current.st_uid != 0 || lchown(path.c_str(), owner.st_uid, owner.st_gid) == 0);
  if (!has_succeeded)
    return errno == ENOENT ? MakeOkStatus() : MakeSystemError(errno, "chown", path.string());
  if (!S_ISDIR(current.st_mode)) return MakeOkStatus();
  std::error_code error;
  for (std::filesystem::directory_iterator entry(path, error), end; !error && entry != end;
       entry.increment(error)) {
    if (!skipped_names.contains(entry->path().filename()))
      RETURN_IF_ERROR(ChangeOwnerFromRoot(entry->path(), owner));
  }
  return error ? MakeSystemError(error.value(), "list", path.string()) : MakeOkStatus();
}

// Returns `path` if it exists. Fills `attributes` for the result.
std::filesystem::path FindExistingAncestor(std::filesystem::path path, struct stat& attributes) {
  while (stat(path.c_str(), &attributes) != 0 && path.has_relative_path())
    path = path.parent_path();
  return path;
}

}  // namespace

Status RunPreservingOwner(const std::string& path, absl::FunctionRef<Status()> action,
                          const std::set<std::string>& modified_names) {
  if (geteuid() != 0) return action();
  // ChangeOwnerFromRoot follows no symbolic link.
  std::error_code error;
  const std::filesystem::path resolved_path = std::filesystem::weakly_canonical(path, error);
  if (error) return MakeSystemError(error.value(), "resolve", path);
  struct stat owner {};
  const std::filesystem::path ancestor = FindExistingAncestor(resolved_path, owner);
  if (owner.st_uid == 0) return action();

  std::set<std::string> unrelated_names;
  const auto names = GetPosixFileSystem().ListDirectory(path);
  if (names.GetStatus().GetCode() != StatusCode::kUndefinedFile) {
    RETURN_IF_ERROR(names.GetStatus());
    unrelated_names.insert(names->begin(), names->end());
  }
  for (const std::string& name : modified_names) unrelated_names.erase(name);
  Status status = action();
  Status owner_status = ChangeOwnerFromRoot(resolved_path, owner, unrelated_names);
  // `action` has created the directories between `ancestor` and `path`.
  for (std::filesystem::path child = resolved_path;
       owner_status.IsOk() && child != ancestor && child.parent_path() != ancestor;
       child = child.parent_path()) {
    if (lchown(child.parent_path().c_str(), owner.st_uid, owner.st_gid) != 0 && errno != ENOENT)
      owner_status = MakeSystemError(errno, "chown", child.parent_path().string());
  }
  return status.IsOk() ? owner_status : status;
}

Status RunAsOwner(const std::string& path, absl::FunctionRef<Status()> action,
                  const std::set<std::string>& modified_names) {
  struct stat owner {};
  const std::filesystem::path ancestor = FindExistingAncestor(path, owner);
  if (geteuid() != 0 || owner.st_uid == 0) return action();
  // An earlier run can have left files of root.
  RETURN_IF_ERROR(RunPreservingOwner(
      path, [] { return MakeOkStatus(); }, modified_names));
  const gid_t root_group_id = getegid();
  const bool has_access =
      setegid(owner.st_gid) == 0 && seteuid(owner.st_uid) == 0 &&
      faccessat(AT_FDCWD, ancestor.c_str(), R_OK | W_OK | X_OK, AT_EACCESS) == 0;
  Status status = has_access ? action() : MakeOkStatus();
  if (seteuid(0) != 0 || setegid(root_group_id) != 0)
    return MakeSystemError(errno, "seteuid", path);
  return has_access ? status : RunPreservingOwner(path, action, modified_names);
}

}  // namespace tallydb::cli
