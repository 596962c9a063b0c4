#pragma once

#include <memory>
#include <string>

#include "base/status.h"
#include "base/tls_context.h"
#include "server/node_config.h"

namespace tallydb {

// Returns the TLS context of the SQL port, or nullptr if `config` offers no TLS there. Without
// tls_certificate_file, it uses server.crt and server.key of `data_directory`, and generates them
// if they are missing.
Result<std::shared_ptr<TlsContext>> LoadClientTlsContext(const NodeConfig& config,
                                                         const std::string& data_directory,
                                                         bool listens_on_loopback);

}  // namespace tallydb
