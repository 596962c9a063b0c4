#pragma once

#include <absl/functional/function_ref.h>

#include <string>

#include "base/status.h"

namespace tallydb::cli {

// Runs `action`. If the process is root's, then gives everything at `path` to the user that owned
// `path` or its nearest existing ancestor, so that a service of that user can read it.
Status RunPreservingOwner(const std::string& path, absl::FunctionRef<Status()> action);

}  // namespace tallydb::cli
