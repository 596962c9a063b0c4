#pragma once

// Creates, starts and stops the nodes of a GroupSpec that are on this machine.

#include <sys/types.h>

#include <vector>

#include "base/clock.h"
#include "cli/group_spec.h"

namespace tallydb::cli {

enum class BootstrapMode : uint8_t {
  kAllNodesAtOnce,  // Every node is local and new.
  // The first node founds the group once every other node runs and is empty; otherwise the nodes
  // join the existing group.
  kHandshake,
};

struct FoundingOptions {
  bool allows_local_repository = false;  // Omits CheckRepositoryVolume.
  bool allows_unarchived_group = false;  // Omits CheckFoundingIsDetectable.
};

// Creates each local node of `group` that has no configuration, with a new identity.
Status FoundLocalNodes(const GroupSpec& group, BootstrapMode mode, const FoundingOptions& options);

struct StartedNode {
  const NodeSpec* spec;
  pid_t pid;  // Zero if systemd runs the node.
};

// Starts each local node that is down, with group.settings. A node without a configuration joins
// the group under a new identity. The processes are children of this one, in their own sessions.
// With `prefers_systemd`, a node that has a unit runs under systemd instead.
Result<std::vector<StartedNode>> StartLocalNodes(const GroupSpec& group,
                                                 bool prefers_systemd = false);
// Gives group.settings to each running local node, and makes it reload. Returns the settings that
// need a restart.
Result<std::vector<std::string>> ReloadLocalNodes(const GroupSpec& group, Duration timeout);

// Waits until `group` has a primary, and for a short time until the started nodes serve reads.
// Fails at once, with the end of its log, if a started process exits.
Status WaitForGroup(const GroupSpec& group, const std::vector<StartedNode>& started_nodes,
                    Duration timeout);
// Waits until the started nodes answer, in any role.
Status WaitForProcesses(const GroupSpec& group, const std::vector<StartedNode>& started_nodes,
                        Duration timeout);

// Sends `signal_number` to each running local node and waits for the exits. Returns their count.
Result<size_t> StopLocalNodes(const std::vector<GroupSpec>& groups, int signal_number,
                              Duration timeout);

}  // namespace tallydb::cli
