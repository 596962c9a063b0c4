#pragma once

#include <cstddef>
#include <vector>

#include "base/socket.h"
#include "base/status.h"
#include "client/connection_options.h"

namespace tallydb::proxy {

// Clients that connect to `listen_port` on 127.0.0.1 reach `server`.
struct Route {
  uint16_t listen_port = 0;
  HostAndPort server;
};

struct ProxyOptions {
  std::vector<Route> routes;
  // Only the TLS fields are used, and `response_timeout`, after which a silent machine is given up.
  client::ConnectionOptions connection;
  size_t thread_count = 2;
  // For each route. A node serves each multiplexed connection on one thread.
  size_t connection_count = 4;
};

// Serves until the process ends. The proxy has no state to save, so it returns only an error.
Status RunProxy(const ProxyOptions& options);

}  // namespace tallydb::proxy
