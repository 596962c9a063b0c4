#pragma once

#include <string>
#include <vector>

#include "base/status.h"

namespace tallydb::cli {

inline constexpr std::string_view kClientEnvironmentFileName = "client.env";

// Writes a private shell script that exports the libpq variables of the administrator.
Status WriteClientEnvironment(const std::string& path,
                              const std::vector<std::string>& sql_addresses,
                              const std::string& password);

// Returns the first line of a file, which must not be empty.
Result<std::string> ReadPasswordFile(const std::string& path);

}  // namespace tallydb::cli
