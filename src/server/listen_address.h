#pragma once

#include <string>

#include "base/status.h"

namespace tallydb {

// Returns the argument of ResolveListenAddress for a configured `address`. A node of release 0.1.0
// has bound a name that resolves to 127.0.1.1 to loopback, and keeps doing so.
// Call before CommitNode::Open, after which such a directory looks like that of a later release.
Result<std::string> ChooseListenAddress(const std::string& data_directory,
                                        const std::string& address);

}  // namespace tallydb
