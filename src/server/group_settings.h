#pragma once

// The settings that a joining node copies from a member.

#include <string>

#include "server/admin_protocol.h"
#include "server/node_components.h"

namespace tallydb {

// Returns the settings in the node's file that do not describe the node itself. Includes the TLS
// files in its data directory if the certificate is also valid for `host`.
Result<GroupSettings> CollectGroupSettings(const NodeComponents& node, const std::string& host);

// Adds the settings and files that the node in `data_directory` lacks.
Status InstallGroupSettings(const std::string& data_directory, const GroupSettings& group);

}  // namespace tallydb
