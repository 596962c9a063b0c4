#pragma once

#include <string>

#include "base/status.h"

namespace tallydb::cli {

// Gives the node in `data_directory` the settings of one of its join_addresses, and removes its
// kPendingSettingsFileName. Fails with kConnectionFailure if none answers. Blocks.
Status InheritGroupSettings(const std::string& data_directory);

}  // namespace tallydb::cli
