#pragma once

#include <cstdint>
#include <stop_token>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.h"
#include "base/socket.h"
#include "base/status.h"

namespace tallydb::client {

// The values of libpq's `sslmode`.
enum class TlsMode { kDisable, kPrefer, kRequire, kVerifyCa, kVerifyFull };

struct ConnectionOptions {
  std::string user;
  std::string password;
  std::string database;
  TlsMode tls_mode = TlsMode::kPrefer;
  std::string root_certificate_path;  // Required by kVerifyCa and kVerifyFull.
  // Limits each wait for the server. The connection is unusable after a timeout.
  Duration response_timeout = std::chrono::seconds(60);
  // Further pairs of the startup message, such as application_name.
  std::vector<std::pair<std::string, std::string>> startup_parameters;
  // Outside a fiber, a stop request fails the current and all later waits.
  std::stop_token stop_token;
};

// Parses comma-separated lists as in PGHOST and PGPORT. A single port applies to every host.
Result<std::vector<HostAndPort>> ParseEndpoints(std::string_view hosts, std::string_view ports);

Result<TlsMode> ParseTlsMode(std::string_view text);

}  // namespace tallydb::client
