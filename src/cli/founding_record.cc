#include "cli/founding_record.h"

#include "base/file_system.h"
#include "cli/repository_options.h"

namespace tallydb::cli {
namespace {

std::vector<std::string> GetFoundingFilePaths(const GroupSpec& group) {
  return {JoinPath(GetParentDirectory(group.credentials_path), group.name + ".founded"),
          group.nodes.front().data_directory + ".founded"};
}

// Returns nullopt unless the settings of `group` name a repository with archived entries.
// The result must not depend on the key, which a replaced machine can lack.
Result<std::optional<std::string>> FindArchiveWithEntries(const GroupSpec& group) {
  ASSIGN_OR_RETURN(const std::string text, UpdateConfigText("", "settings", group.settings));
  ASSIGN_OR_RETURN(const NodeConfig config, ParseNodeConfig(text, "settings"));
  if (config.log_archive_directory.empty()) return std::nullopt;
  const std::string path =
      JoinPath(group.nodes.front().data_directory, config.log_archive_directory);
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

}  // namespace tallydb::cli
