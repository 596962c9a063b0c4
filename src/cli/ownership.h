#pragma once

#include <absl/functional/function_ref.h>

#include <set>
#include <string>

#include "base/status.h"

namespace tallydb::cli {

// Runs `action`. If the process is root's, then gives its files in the directory `path` to the user
// that owned `path` or its nearest existing ancestor, so that a service of that user can read them.
// Those are the new entries of the directory and `modified_names`, with everything below them.
Status RunPreservingOwner(const std::string& path, absl::FunctionRef<Status()> action,
                          const std::set<std::string>& modified_names = {});

// As above, for an `action` that uses no other file. It runs with the effective ids of that user if
// the user can reach `path`, so that an interruption leaves no file of root.
Status RunAsOwner(const std::string& path, absl::FunctionRef<Status()> action,
                  const std::set<std::string>& modified_names);

}  // namespace tallydb::cli
