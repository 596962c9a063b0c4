#include "cli/group_spec.h"

#include "base/file_system.h"
#include "base/socket.h"
#include "cli/client_environment.h"
#include "server/node_directory.h"

namespace tallydb::cli {

Status WriteFileIfMissing(const std::string& path, std::string_view content) {
  ASSIGN_OR_RETURN(const bool exists, GetPosixFileSystem().HasPath(path));
  return exists ? MakeOkStatus() : ReplaceFileAtomically(GetPosixFileSystem(), path, content);
}

std::vector<std::string> GroupSpec::ListNodeNames() const {
  std::vector<std::string> names;
  names.reserve(nodes.size());
  for (const NodeSpec& node : nodes) names.push_back(node.name);
  return names;
}

SettingTexts MakeAddressSettings(const std::string& host, int sql_port) {
  const auto format_address = [&](int offset) {
    return HostAndPort{host, static_cast<uint16_t>(sql_port + offset)}.ToString();
  };
  return {{"sql_address", format_address(0)},
          {"peer_address", format_address(kPeerPortOffset)},
          {"http_address", format_address(kHttpPortOffset)}};
}

std::vector<std::string> ListContactAddresses(const GroupSpec& group) {
  std::vector<std::string> addresses;
  for (const NodeSpec& node : group.nodes) {
    addresses.push_back(node.GetPeerAddress());
    if (!node.IsLocal()) continue;
    const Result<NodeConfig> config = LoadNodeConfig(node.data_directory);
    if (config.IsOk()) addresses.back() = config->GetPeerListenAddress();
  }
  return addresses;
}

Status CreateGroupSecrets(const GroupSpec& group) {
  ASSIGN_OR_RETURN(const GroupCredentials credentials, GenerateGroupCredentials());
  RETURN_IF_ERROR(WriteFileIfMissing(group.credentials_path, credentials.pem_text));
  return WriteFileIfMissing(group.password_path, GeneratePassword() + "\n");
}

Status WriteGroupEnvironment(const GroupSpec& group, const std::string& path) {
  std::vector<std::string> sql_addresses;
  sql_addresses.reserve(group.nodes.size());
  for (const NodeSpec& node : group.nodes) {
    if (!node.is_log_only) sql_addresses.push_back(node.GetSqlAddress());
  }
  ASSIGN_OR_RETURN(const std::string password, ReadPasswordFile(group.password_path));
  return WriteClientEnvironment(path, sql_addresses, password);
}

}  // namespace tallydb::cli
