#include "cli/ownership.h"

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

}  // namespace

Status RunPreservingOwner(const std::string& path, absl::FunctionRef<Status()> action,
                          const std::set<std::string>& modified_names) {
  struct stat owner {};
  std::filesystem::path ancestor = path;
  while (stat(ancestor.c_str(), &owner) != 0 && ancestor.has_relative_path())
    ancestor = ancestor.parent_path();
  if (geteuid() != 0 || owner.st_uid == 0) return action();

  std::set<std::string> unrelated_names;
  const auto names = GetPosixFileSystem().ListDirectory(path);
  if (names.GetStatus().GetCode() != StatusCode::kUndefinedFile) {
    RETURN_IF_ERROR(names.GetStatus());
    unrelated_names.insert(names->begin(), names->end());
  }
  for (const std::string& name : modified_names) unrelated_names.erase(name);
  Status status = action();
  Status owner_status = ChangeOwnerFromRoot(path, owner, unrelated_names);
  return status.IsOk() ? owner_status : status;
}

}  // namespace tallydb::cli
