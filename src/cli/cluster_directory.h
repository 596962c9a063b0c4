#pragma once

// The directory of `tallydb cluster`: cluster.toml, the group's secrets, and node<i> for each node.

#include <string>

#include "base/status.h"
#include "cli/group_spec.h"

namespace tallydb::cli {

// The SQL, peer and HTTP ports of the nodes must not overlap.
inline constexpr int kMaximumClusterNodeCount = kPeerPortOffset;
// With zones, a new cluster has two nodes in each, and its last two nodes are log-only.
inline constexpr int kClusterZoneCount = 3;

// The content of cluster.toml. The file exists once the group has been founded.
struct ClusterConfig {
  int node_count = 4;
  int zone_count = 0;  // Zero or kClusterZoneCount.
  int base_port = kDefaultBasePort;
  SettingTexts settings;  // For a node that is created again after the loss of its disk.
};

// Fails with kUndefinedFile if `directory` has no group.
Result<ClusterConfig> ReadClusterConfig(const std::string& directory);
Status WriteClusterConfig(const std::string& directory, const ClusterConfig& config);

GroupSpec MakeClusterSpec(const std::string& directory, const ClusterConfig& config);
Result<GroupSpec> LoadCluster(const std::string& directory);

}  // namespace tallydb::cli
