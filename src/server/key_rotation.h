#pragma once

#include <string>

#include "replication/transport/transport.h"
#include "server/admin_protocol.h"

namespace tallydb {

// Applies a step to the credentials file of `data_directory`, durably, and then to `transport`.
// Blocks. Calls must not overlap.
Status RotateNodeKey(const std::string& data_directory, Transport& transport,
                     const KeyRotationRequest& request);

}  // namespace tallydb
