#pragma once

// The files that the server adds to a data directory; commit/storage/data_directory.h has the
// others.

#include <optional>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "base/status.h"
#include "replication/membership/membership.h"
#include "replication/transport/group_credentials.h"
#include "server/node_config.h"

namespace tallydb {

inline constexpr std::string_view kConfigFileName = "tallydb.toml";
// Ends each line of tallydb.toml that was written from the settings of a fleet or cluster.
inline constexpr char kGroupSettingComment[] = "  # From the group's settings.";
inline constexpr std::string_view kCredentialsFileName = "group.pem";
// The SCRAM verifier of the first administrator, until a primary has committed it.
inline constexpr std::string_view kBootstrapFileName = "bootstrap.verifier";
// Exists until a joining node has copied the settings of its group.
inline constexpr std::string_view kPendingSettingsFileName = "group-settings-pending";
// The content of that file on a node that founds the group if every other node waits too.
inline constexpr std::string_view kFounderMarkerText = "founder\n";
// Exists while CreateNodeDirectory writes the data of a founding node.
inline constexpr std::string_view kCreationMarkerFileName = "creation-incomplete";
inline constexpr std::string_view kDatabaseName = "tallydb";
inline constexpr std::string_view kAdministratorName = "tallydb";

// What the founding nodes of a new replica group have in common.
struct GroupBootstrap {
  // Must contain each node's peer_address. If it is empty, the node starts with an empty log, and
  // the one founder forms the group of the nodes at its join_addresses (raft_bootstrap.h).
  Membership membership;
  std::string administrator_verifier;
  bool is_bootstrap_node = false;    // Only with an empty membership.
  bool has_new_credentials = false;  // No group with these credentials can exist yet.
};

// An id has 53 bits, which are exact in every JSON parser.
NodeId GenerateNodeId();
// Returns a random password that needs no quoting in a shell or a URI.
std::string GeneratePassword();
// Returns the value of GroupBootstrap::administrator_verifier.
std::string MakeAdministratorVerifier(std::string_view password);

// Creates `path` and its missing parents durably.
Status CreateMissingDirectories(const std::string& path);
// Also makes an existing `path` private to its owner.
Status CreatePrivateDirectory(const std::string& path);
// As CreatePrivateDirectory, but refuses a directory with files that a new node could destroy.
Status ClaimEmptyDirectory(const std::string& path);

// Writes the configuration and the credentials into a new or empty directory. With `bootstrap` the
// node is a member of a new group; without, it copies the group's settings and joins at its first
// start. Refuses a directory that has a configuration or data.
Status CreateNodeDirectory(const std::string& path, const SettingTexts& settings,
                           const GroupCredentials& credentials,
                           const std::optional<GroupBootstrap>& bootstrap);

// Call before a node stores anything. Its creation can have ended just after the configuration.
Status RemoveCreationMarker(const std::string& path);

// Writes only the configuration, the credentials and the origin, for a directory that has its data.
// The configuration is written last, so a directory that has one is complete.
Status WriteNodeFiles(const std::string& path, const SettingTexts& settings,
                      const GroupCredentials& credentials);

Result<bool> HasNodeConfig(const std::string& path);
Result<NodeConfig> LoadNodeConfig(const std::string& path);
Status UpdateNodeConfig(const std::string& path, const SettingTexts& settings);

Result<GroupCredentials> LoadGroupCredentials(const std::string& file_path);

}  // namespace tallydb
