#pragma once

#include "replication/transport/tcp_transport.h"
#include "server/config_reloader.h"

namespace tallydb {

// A node's CallAuthorizer: restricts readers to backups, change streams and the status, and writes
// the audit records of administrative calls.
Status AuthorizeCall(const ConfigReloader& reloader, const IncomingCall& call);

}  // namespace tallydb
