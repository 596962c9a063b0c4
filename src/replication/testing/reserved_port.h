#pragma once

#include <string>

#include "base/socket.h"

namespace tallydb {

// A loopback port that stays bound, without listening, so that a server can be restarted on it and
// no other test takes it meanwhile.
class ReservedPort {
 public:
  ReservedPort() {
    const SocketAddress any_port = *ResolveAddress("127.0.0.1:0");
    const int is_enabled = 1;
    CHECK(setsockopt(socket_.Get(), SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(int)) == 0 &&
              bind(socket_.Get(), reinterpret_cast<const sockaddr*>(&any_port.storage),
                   any_port.size_bytes) == 0,
          "cannot bind a loopback port: errno={}", errno);
    address_ = GetLocalAddress(socket_.Get())->ToHostAndPort().ToString();
  }

  const std::string& GetAddress() const { return address_; }

 private:
  const UniqueDescriptor socket_{socket(AF_INET, SOCK_STREAM, 0)};
  std::string address_;
};

}  // namespace tallydb
