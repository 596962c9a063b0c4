#pragma once

#include <memory>
#include <string>

#include "base/status.h"
#include "replication/transport/transport.h"
#include "server/node_config.h"

namespace tallydb::cli {

// Gives the node in `data_directory` the settings of one of its join_addresses, and removes its
// kPendingSettingsFileName. Fails with kConnectionFailure if none answers. A founder keeps its own
// settings if every other node waits too, because no group exists then. Blocks.
Status InheritGroupSettings(const std::string& data_directory);

// Tells a founder that this node waits for the group's settings, until the result is destroyed.
Result<std::unique_ptr<Transport>> StartWaitingNodeService(const std::string& data_directory,
                                                           const NodeConfig& config);

}  // namespace tallydb::cli
