#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "base/clock.h"
#include "base/status.h"
#include "replication/transport/address_resolver.h"
#include "replication/transport/group_credentials.h"
#include "replication/transport/transport.h"

namespace tallydb {

class SerialCommitPolling;

struct TcpTransportOptions {
  std::string listen_address;  // "host:port"; empty for a client that only makes calls.
  GroupCredentials credentials;
  const SerialCommitPolling* serial_polling = nullptr;  // See EventLoop's constructor.
  AddressResolver::LookupFunction lookup_addresses = ResolveAddresses;
};

// Returns a transport over TLS 1.3 with mutual authentication, with one thread of its own. Send
// writes to the socket on the caller's thread.
Result<std::unique_ptr<Transport>> CreateTcpTransport(const TcpTransportOptions& options);

// Transport::Call for command-line tools: blocks the calling thread until the result arrives.
Result<std::string> CallAndWait(Transport& transport, std::string_view peer_address,
                                std::string_view method, std::string request, Duration timeout);

}  // namespace tallydb
