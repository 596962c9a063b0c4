#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "base/certificate.h"
#include "base/clock.h"
#include "base/status.h"
#include "replication/transport/address_resolver.h"
#include "replication/transport/group_credentials.h"
#include "replication/transport/transport.h"

namespace tallydb {

class SerialCommitPolling;

struct IncomingCall {
  std::string_view caller_address;
  const CertificateSummary* reader = nullptr;  // Null if the caller has the full credentials.
  std::string_view method;
  std::string_view request;
};
// Runs on the transport's thread before the handler of each call. An error becomes the response.
using CallAuthorizer = std::function<Status(const IncomingCall&)>;

inline constexpr size_t kMinimumReaderMemoryLimitBytes = size_t{64} << 20;

struct TcpTransportOptions {
  std::string listen_address;  // "host:port"; empty for a client that only makes calls.
  GroupCredentials credentials;
  const SerialCommitPolling* serial_polling = nullptr;  // See EventLoop's constructor.
  AddressResolver::LookupFunction lookup_addresses = ResolveAddresses;
  CallAuthorizer authorize_call;  // If it is empty, readers are refused.
  // For the connections, requests and queued responses of all readers. A connection that would
  // exceed it is closed.
  size_t reader_memory_limit_bytes = kMinimumReaderMemoryLimitBytes;
  // Further threads, which answer CallFromLoop. With none, the transport's thread does.
  size_t loop_call_thread_count = 0;
};

// Returns a transport over TLS 1.3 with mutual authentication, with one thread of its own. Send
// writes to the socket on the caller's thread.
Result<std::unique_ptr<Transport>> CreateTcpTransport(const TcpTransportOptions& options);

// Transport::Call for command-line tools: blocks the calling thread until the result arrives.
Result<std::string> CallAndWait(Transport& transport, std::string_view peer_address,
                                std::string_view method, std::string request, Duration timeout);

}  // namespace tallydb
