#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/certificate.h"
#include "base/socket.h"

namespace tallydb {

struct TlsDetails {
  std::string_view version;  // Static text, as is `cipher`.
  std::string_view cipher;
  int key_bit_count = 0;
  std::optional<CertificateIdentity> client_certificate;  // Verified by the handshake.
};

// How a client has reached the SQL port. For a channel, it describes the proxy's connection.
struct ClientTransport {
  HostAndPort client_address;
  HostAndPort server_address;
  std::optional<TlsDetails> tls;
};

}  // namespace tallydb
