#pragma once

#include <string>

#include "base/status.h"
#include "pgwire/wire_options.h"
#include "server/node_config.h"

namespace tallydb {

// Sets options.tls_context and options.access_rules from the files that `config` names. Without
// tls_certificate_file, TLS uses server.crt and server.key of `data_directory`, and generates them
// if they are missing.
Status LoadClientAccessFiles(const NodeConfig& config, const std::string& data_directory,
                             bool listens_on_loopback, pgwire::WireOptions& options);

}  // namespace tallydb
