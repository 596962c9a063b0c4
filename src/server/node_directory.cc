#include "server/node_directory.h"

#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>
#include <cerrno>

#include "base/coding.h"
#include "base/file_system.h"
#include "base/scram.h"
#include "base/socket.h"
#include "commit/storage/data_directory.h"
#include "commit/storage/disk_confirmation.h"
#include "engine/rocksdb_engine.h"

namespace tallydb {
namespace {

constexpr std::string_view kConfigHeader =
    "# The settings of one TallyDB node; see configuration.md. `tallydb reload` applies a "
    "change.\n";

Status FoundGroup(const DataDirectory& directory, const NodeConfig& config,
                  const GroupBootstrap& bootstrap) {
  const std::vector<Member>& members = bootstrap.membership.members;
  const auto self = std::ranges::find(members, config.peer_address, &Member::peer_address);
  CHECK(self != members.end() || members.empty(), "peer_address={} is not a founding member",
        config.peer_address);
  const NodeId node_id = members.empty() ? GenerateNodeId() : self->id;
  if (config.is_log_only) {
    if (!bootstrap.is_bootstrap_node && (members.empty() || self->is_log_only))
      return directory.InitializeLogOnly(node_id, bootstrap.membership);
    return MakeError(StatusCode::kInvalidParameterValue,
                     "a node with is_log_only=true cannot found a group");
  }
  RETURN_IF_ERROR(ReplaceFileAtomically(GetPosixFileSystem(),
                                        JoinPath(directory.GetPath(), kBootstrapFileName),
                                        bootstrap.administrator_verifier));
  RETURN_IF_ERROR(
      directory.Initialize(*CreateRocksDbEngineFactory({}), node_id, bootstrap.membership));
  return bootstrap.is_bootstrap_node ? directory.MarkBootstrapNode() : MakeOkStatus();
}

// Creates `path`. The lock distinguishes a suspended CreateNodeDirectory from one that has died.
Result<UniqueDescriptor> LockNodeCreation(const std::string& path) {
  RETURN_IF_ERROR(CreateMissingDirectories(path));
  UniqueDescriptor descriptor(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (descriptor.IsOpen() && flock(descriptor.Get(), LOCK_EX | LOCK_NB) == 0) return descriptor;
  if (errno != EWOULDBLOCK) return MakeSystemError(errno, "lock", path);
  return MakeError(StatusCode::kObjectInUse, "another process is creating a node in \"{}\"", path);
}

// Removes the files of an interrupted CreateNodeDirectory. No server has used them, because a
// server removes the marker first. Other files stay, and ClaimEmptyDirectory refuses them.
Status RemoveIncompleteNode(const std::string& path) {
  constexpr std::string_view kNodeFileStems[] = {"bootstrap", "durable_point", "engine",
                                                 "identity",  "log",           "raft_state"};
  FileSystem& file_system = GetPosixFileSystem();
  ASSIGN_OR_RETURN(const bool is_incomplete,
                   file_system.HasPath(JoinPath(path, kCreationMarkerFileName)));
  if (!is_incomplete) return MakeOkStatus();
  ASSIGN_OR_RETURN(const auto names, file_system.ListDirectory(path));
  for (const std::string& name : names) {
    if (std::ranges::count(kNodeFileStems, name.substr(0, name.find('.'))) != 0)
      RETURN_IF_ERROR(file_system.Remove(JoinPath(path, name)));
  }
  RETURN_IF_ERROR(file_system.SyncDirectory(path));
  return RemoveCreationMarker(path);
}

}  // namespace

NodeId GenerateNodeId() {
  return NodeId{LoadBigEndian<uint64_t>(GenerateRandomBytes(sizeof(uint64_t)).data()) >> 11 | 1};
}

constexpr std::string_view kGeneratedPasswordPrefix = "generated-";
constexpr size_t kGeneratedPasswordByteCount = 16;

std::string GeneratePassword() {
  return std::string(kGeneratedPasswordPrefix) +
         absl::BytesToHexString(GenerateRandomBytes(kGeneratedPasswordByteCount));
}

std::string MakeAdministratorVerifier(std::string_view password) {
  const bool is_generated =
      password.starts_with(kGeneratedPasswordPrefix) &&
      password.size() == kGeneratedPasswordPrefix.size() + 2 * kGeneratedPasswordByteCount;
  return is_generated ? MakeRandomPasswordVerifiers(password) : MakeScramVerifier(password);
}

Status CreateMissingDirectories(const std::string& path) {
  ASSIGN_OR_RETURN(const bool exists, GetPosixFileSystem().HasPath(path));
  if (exists) return MakeOkStatus();
  RETURN_IF_ERROR(CreateMissingDirectories(GetParentDirectory(path)));
  return CreateDurableDirectory(GetPosixFileSystem(), path);
}

Status CreatePrivateDirectory(const std::string& path) {
  RETURN_IF_ERROR(CreateMissingDirectories(path));
  if (chmod(path.c_str(), S_IRWXU) == 0) return MakeOkStatus();
  if (errno != EPERM) return MakeSystemError(errno, "chmod", path);
  // Another user owns the directory, and can have shared it with a group. New files are private.
  struct stat attributes {};
  if (stat(path.c_str(), &attributes) != 0) return MakeSystemError(errno, "stat", path);
  if ((attributes.st_mode & S_IWOTH) == 0) return MakeOkStatus();
  return MakeError(StatusCode::kInsufficientPrivilege,
                   "every user can replace files in \"{}\", and only its owner can change that",
                   path)
      .WithHint("Remove the write permission of others, or use a new subdirectory.");
}

Status ClaimEmptyDirectory(const std::string& path) {
  RETURN_IF_ERROR(CreateMissingDirectories(path));
  ASSIGN_OR_RETURN(const auto names, GetPosixFileSystem().ListDirectory(path));
  for (const std::string& name : names) {
    // A mount point has the first; an interrupted CreateNodeDirectory leaves the others.
    if (name == "lost+found" || name == fmt::format("{}.tmp", kConfigFileName) ||
        name.starts_with(kCredentialsFileName) || name.starts_with(kOriginFileName) ||
        name.starts_with(kPendingSettingsFileName)) {
      continue;
    }
    return MakeError(StatusCode::kDuplicateFile, "\"{}\" is not empty: it holds \"{}\"", path,
                     name);
  }
  RETURN_IF_ERROR(GetPosixFileSystem().Remove(JoinPath(path, kPendingSettingsFileName)));
  return CreatePrivateDirectory(path);
}

Status CreateNodeDirectory(const std::string& path, const SettingTexts& settings,
                           const GroupCredentials& credentials,
                           const std::optional<GroupBootstrap>& bootstrap) {
  ASSIGN_OR_RETURN(const std::string config_text, UpdateConfigText("", "settings", settings));
  ASSIGN_OR_RETURN(const NodeConfig config, ParseNodeConfig(config_text, "settings"));
  const DataDirectory directory(GetPosixFileSystem(), path);
  ASSIGN_OR_RETURN(const UniqueDescriptor lock, LockNodeCreation(path));
  ASSIGN_OR_RETURN(const bool has_config, HasNodeConfig(path));
  if (!has_config) RETURN_IF_ERROR(RemoveIncompleteNode(path));
  ASSIGN_OR_RETURN(const bool has_data, directory.IsInitialized());
  if (has_config || has_data) {
    return MakeError(StatusCode::kDuplicateFile, "\"{}\" already holds a node", path);
  }
  RETURN_IF_ERROR(ClaimEmptyDirectory(path));
  FileSystem& file_system = GetPosixFileSystem();
  if (bootstrap) {
    RETURN_IF_ERROR(WriteSyncedFile(file_system, JoinPath(path, kCreationMarkerFileName), ""));
    RETURN_IF_ERROR(file_system.SyncDirectory(path));
    RETURN_IF_ERROR(FoundGroup(directory, config, *bootstrap));
  }
  // Each node of a founding handshake can also find that the group exists.
  if (!bootstrap || (bootstrap->membership.members.empty() && !bootstrap->has_new_credentials)) {
    RETURN_IF_ERROR(
        ReplaceFileAtomically(file_system, JoinPath(path, kPendingSettingsFileName),
                              bootstrap && bootstrap->is_bootstrap_node ? kFounderMarkerText : ""));
  }
  RETURN_IF_ERROR(WriteNodeFiles(path, settings, credentials));
  return RemoveCreationMarker(path);
}

Status RemoveCreationMarker(const std::string& path) {
  const std::string marker_path = JoinPath(path, kCreationMarkerFileName);
  ASSIGN_OR_RETURN(const bool exists, GetPosixFileSystem().HasPath(marker_path));
  if (!exists) return MakeOkStatus();
  RETURN_IF_ERROR(GetPosixFileSystem().Remove(marker_path));
  return GetPosixFileSystem().SyncDirectory(path);
}

Status WriteNodeFiles(const std::string& path, const SettingTexts& settings,
                      const GroupCredentials& credentials) {
  const std::string config_path = JoinPath(path, kConfigFileName);
  ASSIGN_OR_RETURN(const std::string text, UpdateConfigText(kConfigHeader, config_path, settings));
  RETURN_IF_ERROR(ReplaceFileAtomically(GetPosixFileSystem(), JoinPath(path, kCredentialsFileName),
                                        credentials.pem_text));
  RETURN_IF_ERROR(
      DiskConfirmation(GetPosixFileSystem(), GetPosixFileIdentity, path).MarkAsOriginal());
  return ReplaceFileAtomically(GetPosixFileSystem(), config_path, text);
}

Result<bool> HasNodeConfig(const std::string& path) {
  return GetPosixFileSystem().HasPath(JoinPath(path, kConfigFileName));
}

Result<NodeConfig> LoadNodeConfig(const std::string& path) {
  const std::string config_path = JoinPath(path, kConfigFileName);
  const Result<std::string> text = ReadWholeFile(GetPosixFileSystem(), config_path);
  if (text.IsOk()) return ParseNodeConfig(*text, config_path);
  if (text.GetStatus().GetCode() != StatusCode::kUndefinedFile) return text.GetStatus();
  return Status(text.GetStatus()).WithHint("`tallydb init` creates a node directory.");
}

Status UpdateNodeConfig(const std::string& path, const SettingTexts& settings) {
  const std::string config_path = JoinPath(path, kConfigFileName);
  ASSIGN_OR_RETURN(const std::string old_text, ReadWholeFile(GetPosixFileSystem(), config_path));
  ASSIGN_OR_RETURN(const std::string new_text, UpdateConfigText(old_text, config_path, settings));
  if (new_text == old_text) return MakeOkStatus();
  return ReplaceFileAtomically(GetPosixFileSystem(), config_path, new_text);
}

Result<GroupCredentials> LoadGroupCredentials(const std::string& file_path) {
  GroupCredentials credentials;
  ASSIGN_OR_RETURN(credentials.pem_text, ReadWholeFile(GetPosixFileSystem(), file_path));
  const Status status = GetGroupId(credentials).GetStatus();
  if (!status.IsOk()) return MakeError(status.GetCode(), "{}: {}", file_path, status.GetMessage());
  return credentials;
}

}  // namespace tallydb
