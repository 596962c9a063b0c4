#pragma once

#include <openssl/types.h>

#include <memory>

#include "base/status.h"
#include "replication/transport/group_credentials.h"

namespace tallydb {

// Returns a TLS 1.3 context, for both sides of a connection, that presents the group's certificate
// and requires the same one from the peer.
Result<std::shared_ptr<SSL_CTX>> CreateGroupTlsContext(const GroupCredentials& credentials);

}  // namespace tallydb
