#pragma once

// How an administrative command names its node or group.

#include <CLI/CLI.hpp>
#include <optional>
#include <string>
#include <vector>

#include "cli/admin_client.h"

namespace tallydb::cli {

struct TargetOptions {
  // Empty for --peer.
  const std::string& GetLocalDirectory() const {
    return data_directory.empty() ? cluster_directory : data_directory;
  }

  std::string data_directory;
  std::string cluster_directory;
  std::optional<size_t> node_index;
  std::string peer_address;
  std::string credentials_path;
};

// Adds --data-dir DIR, --dir DIR [--node I] and --peer HOST:PORT --credentials FILE.
void AddTargetOptions(CLI::App& command, TargetOptions& options);

struct AdminTarget {
  AdminClient client;
  // The peer address of the named node; empty for --dir without --node.
  std::string node_address;
  // Peer addresses from which to search for the primary.
  std::vector<std::string> group_addresses;
  std::string credentials_path;
};

Result<AdminTarget> ResolveTarget(const TargetOptions& options);

// Returns the member that `name` identifies by node id, peer address or SQL address; or, if `name`
// is empty, the target's node. Fails for an address of unrelated members.
Result<MemberReport> SelectMember(const AdminTarget& target, const NodeReport& primary,
                                  const std::string& name);

Status CheckTargetIsNode(const AdminTarget& target);

// As ResolveTarget, but fails if the named node reports that it is log-only.
Result<AdminTarget> ResolveTargetWithTables(const TargetOptions& options);
Status MakeLogOnlyNodeError();

}  // namespace tallydb::cli
