#include "cli/founding_record.h"

#include "backup/mount_check.h"
#include "base/file_system.h"
#include "cli/repository_creation.h"
#include "cli/repository_options.h"

namespace tallydb::cli {
namespace {

std::vector<std::string> GetFoundingFilePaths(const GroupSpec& group) {
  return {JoinPath(GetParentDirectory(group.credentials_path), group.name + ".founded"),
          group.nodes.front().data_directory + ".founded"};
}

// Returns an empty path if the settings of `group` name no archive.
Result<std::string> GetGroupArchivePath(const GroupSpec& group) {
  ASSIGN_OR_RETURN(const std::string text, UpdateConfigText("", "settings", group.settings));
  ASSIGN_OR_RETURN(const NodeConfig config, ParseNodeConfig(text, "settings"));
  if (config.log_archive_directory.empty()) return std::string();
  return JoinPath(group.nodes.front().data_directory, config.log_archive_directory);
}

// Returns nullopt unless the settings of `group` name a repository with archived entries.
// The result must not depend on the key, which a replaced machine can lack.
Result<std::optional<std::string>> FindArchiveWithEntries(const GroupSpec& group) {
  ASSIGN_OR_RETURN(const std::string path, GetGroupArchivePath(group));
  if (path.empty()) return std::nullopt;
  ASSIGN_OR_RETURN(const auto names,
                   backup::ListIfPresent(GetPosixFileSystem(), JoinPath(path, "archive")));
  if (names.empty()) return std::nullopt;
  return path;
}

}  // namespace

Status RecordFounding(const GroupSpec& group) {
  bool is_recorded = false;
  Status status;
  for (const std::string& path : GetFoundingFilePaths(group)) {
    status = WriteFileIfMissing(path, "");
    is_recorded |= status.IsOk();
  }
  return is_recorded ? MakeOkStatus() : status;
}

Result<std::vector<std::string>> ListFoundingRecords(const GroupSpec& group) {
  std::vector<std::string> paths;
  for (const std::string& path : GetFoundingFilePaths(group)) {
    ASSIGN_OR_RETURN(const bool exists, GetPosixFileSystem().HasPath(path));
    if (exists) paths.push_back(path);
  }
  ASSIGN_OR_RETURN(const auto archive_path, FindArchiveWithEntries(group));
  if (archive_path) paths.push_back(*archive_path);
  return paths;
}

Status CheckFoundingIsDetectable(const GroupSpec& group) {
  if (group.nodes.size() > 1) return MakeOkStatus();
  ASSIGN_OR_RETURN(const std::string path, GetGroupArchivePath(group));
  if (!path.empty() && backup::CheckVolumeIsMounted(path).IsOk() &&
      CheckRepositoryVolume(path, group.nodes.front().data_directory).IsOk())
    return MakeOkStatus();
  return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                   "group {} has one node and no archive on another volume, so it could have been "
                   "founded on a machine that this one replaces",
                   group.name)
      .WithDetail(
          "If this is its first start, add --allow-unarchived-group. Otherwise restore a backup.");
}

}  // namespace tallydb::cli
