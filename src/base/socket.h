#pragma once

// Non-blocking TCP sockets. Every descriptor is close-on-exec; connections have TCP_NODELAY.

#include <sys/socket.h>

#include <chrono>
#include <cstdint>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/status.h"

namespace tallydb {

// Owns a file descriptor.
class UniqueDescriptor {
 public:
  UniqueDescriptor() = default;
  explicit UniqueDescriptor(int descriptor) : descriptor_(descriptor) {}
  UniqueDescriptor(UniqueDescriptor&& other) noexcept
      : descriptor_(std::exchange(other.descriptor_, -1)) {}
  UniqueDescriptor& operator=(UniqueDescriptor&& other) noexcept {
    std::swap(descriptor_, other.descriptor_);
    return *this;
  }
  ~UniqueDescriptor();

  int Get() const { return descriptor_; }
  bool IsOpen() const { return descriptor_ >= 0; }

 private:
  int descriptor_ = -1;
};

struct HostAndPort {
  std::string host;
  uint16_t port = 0;

  // Accepts "host:port" and "[IPv6 address]:port".
  static Result<HostAndPort> Parse(std::string_view text);
  std::string ToString() const;
};

struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t size_bytes = sizeof(storage);

  bool IsLoopback() const;
  HostAndPort ToHostAndPort() const;
};

bool HasNumericHost(std::string_view host_and_port);

// Each Resolve function blocks on DNS unless the host is numeric.
Result<std::vector<SocketAddress>> ResolveAddresses(std::string_view host_and_port);
// Returns the first address.
Result<SocketAddress> ResolveAddress(std::string_view host_and_port);
// As ResolveAddress, but returns 0.0.0.0 for a name that resolves to 127.0.1.1. Debian maps the
// machine's own name to that address, where no other machine could connect.
Result<SocketAddress> ResolveListenAddress(std::string_view host_and_port);

// Binds with SO_REUSEADDR and listens with the largest backlog that the kernel allows.
Result<UniqueDescriptor> ListenOn(const SocketAddress& address);
Result<SocketAddress> GetLocalAddress(int descriptor);

// Returns a descriptor that is not open if no connection is waiting. An error (such as EMFILE)
// leaves the connection in the backlog.
Result<UniqueDescriptor> AcceptConnection(int listener, SocketAddress& peer_address);

// Starts a connection. When the descriptor is writable, GetConnectStatus returns the outcome.
Result<UniqueDescriptor> StartConnect(const SocketAddress& address);
Status GetConnectStatus(int descriptor);

// Makes the connection fail if the peer's machine stops answering: after three unanswered probes
// while it is idle. A nonzero `user_timeout` replaces that count, and also limits how long sent
// bytes can stay unacknowledged or wait for the peer to read.
void EnableKeepalive(int descriptor, std::chrono::seconds probe_interval,
                     std::chrono::milliseconds user_timeout = {});

// Raises the soft RLIMIT_NOFILE to the hard limit, and returns it.
uint64_t RaiseDescriptorLimit();

// Grows the kernel's descriptor table to 16,384 entries, or to the limit. Each later doubling waits
// for an RCU grace period, about 20 ms, in whichever open or accept call causes it.
void ReserveDescriptorTable();

// Renumbers `descriptor` into the top of that table, if there is room. Linux closes the descriptors
// of a process that has ended from the highest down, and thousands of client sockets take 100 ms.
void MoveToTopOfDescriptorTable(UniqueDescriptor& descriptor);

}  // namespace tallydb
