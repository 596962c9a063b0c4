#pragma once

// The description of a replica group from which `cluster` and `fleet` create and start nodes.

#include <string>
#include <vector>

#include "server/node_config.h"

namespace tallydb::cli {

inline constexpr int kDefaultBasePort = 15432;
inline constexpr int kPeerPortOffset = 10;
inline constexpr int kHttpPortOffset = 20;
inline constexpr int kMaximumBasePort = 65535 - 29;

struct NodeSpec {
  std::string name;
  std::string data_directory;  // Empty if the node is on another machine.
  SettingTexts addresses;      // A result of MakeAddressSettings.
  std::string zone;            // Empty if unknown.
  bool is_log_only = false;

  const std::string& GetPeerAddress() const { return addresses.at("peer_address"); }
  const std::string& GetSqlAddress() const { return addresses.at("sql_address"); }
  bool IsLocal() const { return !data_directory.empty(); }
  // Outside the data directory, so that it survives the loss of that disk.
  std::string GetLogPath() const { return data_directory + ".log"; }
};

struct GroupSpec {
  std::string name;
  std::string credentials_path;
  std::string password_path;
  SettingTexts settings;  // Of every node.
  std::vector<NodeSpec> nodes;

  std::vector<std::string> ListNodeNames() const;
};

// Returns sql_address, peer_address and http_address.
SettingTexts MakeAddressSettings(const std::string& host, int sql_port);

// Returns an address per node at which this machine reaches its peer port. For a local node this is
// the address that it listens on.
std::vector<std::string> ListContactAddresses(const GroupSpec& group);

Status WriteFileIfMissing(const std::string& path, std::string_view content);
// Generates the files at credentials_path and password_path, unless they exist.
Status CreateGroupSecrets(const GroupSpec& group);
// Writes the administrator's libpq variables for `group` to `path`.
Status WriteGroupEnvironment(const GroupSpec& group, const std::string& path);

}  // namespace tallydb::cli
