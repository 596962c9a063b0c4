#include "cli/repository_creation.h"

#include "backup/repository.h"
#include "cli/ownership.h"
#include "cli/repository_options.h"
#include "server/node_directory.h"

namespace tallydb::cli {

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
  return CreateNodeArchive(data_directory);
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
