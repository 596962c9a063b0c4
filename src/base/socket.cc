#include "base/socket.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/resource.h>
#include <unistd.h>

#include <cerrno>
#include <climits>
#include <cstring>
#include <system_error>

namespace tallydb {
namespace {

constexpr int kSocketFlags = SOCK_NONBLOCK | SOCK_CLOEXEC;
constexpr uint64_t kDescriptorTableSize = 16384;

Status MakeSocketError(int error_number, std::string_view operation) {
  return MakeError(StatusCode::kConnectionFailure, "cannot {}: {}", operation,
                   std::system_category().message(error_number));
}

void SetSocketOption(int descriptor, int level, int option, int value) {
  setsockopt(descriptor, level, option, &value, sizeof(value));
}

const sockaddr* GetGenericAddress(const SocketAddress& address) {
  return reinterpret_cast<const sockaddr*>(&address.storage);
}

// Accepted sockets inherit TCP_NODELAY from their listener.
Result<UniqueDescriptor> OpenSocket(const SocketAddress& address) {
  UniqueDescriptor descriptor(socket(address.storage.ss_family, SOCK_STREAM | kSocketFlags, 0));
  if (!descriptor.IsOpen()) return MakeSocketError(errno, "create a socket");
  SetSocketOption(descriptor.Get(), IPPROTO_TCP, TCP_NODELAY, 1);
  return descriptor;
}

}  // namespace

UniqueDescriptor::~UniqueDescriptor() {
  if (IsOpen()) close(descriptor_);
}

Result<HostAndPort> HostAndPort::Parse(std::string_view text) {
  const size_t colon_index = text.rfind(':');
  std::string_view host = text.substr(0, colon_index);
  uint32_t port = 0;
  if (colon_index == std::string_view::npos || host.empty() ||
      host.find_first_of(" \t,/") != std::string_view::npos ||
      !absl::SimpleAtoi(std::string(text.substr(colon_index + 1)), &port) || port > UINT16_MAX) {
    return MakeError(StatusCode::kInvalidParameterValue,
                     "invalid address \"{}\": expected HOST:PORT", text);
  }
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  return HostAndPort{std::string(host), static_cast<uint16_t>(port)};
}

std::string HostAndPort::ToString() const {
  if (host.find(':') != std::string::npos) return fmt::format("[{}]:{}", host, port);
  return fmt::format("{}:{}", host, port);
}

bool SocketAddress::IsLoopback() const {
  if (storage.ss_family == AF_INET) {
    const in_addr address = reinterpret_cast<const sockaddr_in&>(storage).sin_addr;
    return ntohl(address.s_addr) >> 24 == IN_LOOPBACKNET;
  }
  const in6_addr& address = reinterpret_cast<const sockaddr_in6&>(storage).sin6_addr;
  return IN6_IS_ADDR_LOOPBACK(&address) ||
         (IN6_IS_ADDR_V4MAPPED(&address) && address.s6_addr[12] == IN_LOOPBACKNET);
}

HostAndPort SocketAddress::ToHostAndPort() const {
  char host[NI_MAXHOST] = "";
  getnameinfo(GetGenericAddress(*this), size_bytes, host, sizeof(host), nullptr, 0, NI_NUMERICHOST);
  // A socket that listens on [::] gives an IPv4 client an address with this prefix.
  constexpr std::string_view kMappedPrefix = "::ffff:";
  const bool is_mapped =
      storage.ss_family == AF_INET6 &&
      IN6_IS_ADDR_V4MAPPED(&reinterpret_cast<const sockaddr_in6&>(storage).sin6_addr);
  // The port has the same offset in sockaddr_in and sockaddr_in6.
  return {host + (is_mapped ? kMappedPrefix.size() : 0),
          ntohs(reinterpret_cast<const sockaddr_in&>(storage).sin_port)};
}

bool HasNumericHost(std::string_view host_and_port) {
  return host_and_port.find_first_not_of("0123456789.:") == std::string_view::npos ||
         host_and_port.starts_with('[');
}

Result<std::vector<SocketAddress>> ResolveAddresses(std::string_view host_and_port) {
  ASSIGN_OR_RETURN(const HostAndPort parsed, HostAndPort::Parse(host_and_port));
  const addrinfo hints{.ai_flags = AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* results = nullptr;
  const int error_code =
      getaddrinfo(parsed.host.c_str(), std::to_string(parsed.port).c_str(), &hints, &results);
  if (error_code != 0) {
    return MakeError(StatusCode::kConnectionFailure, "cannot resolve host \"{}\": {}", parsed.host,
                     gai_strerror(error_code));
  }
  std::vector<SocketAddress> addresses;
  for (const addrinfo* result = results; result != nullptr; result = result->ai_next) {
    addresses.push_back({.size_bytes = result->ai_addrlen});
    std::memcpy(&addresses.back().storage, result->ai_addr, result->ai_addrlen);
  }
  freeaddrinfo(results);
  return addresses;
}

Result<SocketAddress> ResolveAddress(std::string_view host_and_port) {
  ASSIGN_OR_RETURN(const std::vector<SocketAddress> addresses, ResolveAddresses(host_and_port));
  return addresses.front();
}

Result<SocketAddress> ResolveListenAddress(std::string_view host_and_port) {
  ASSIGN_OR_RETURN(const SocketAddress address, ResolveAddress(host_and_port));
  const auto [host, port] = address.ToHostAndPort();
  if (host != "127.0.1.1" || HasNumericHost(host_and_port)) return address;
  return ResolveAddress(HostAndPort{"0.0.0.0", port}.ToString());
}

Result<UniqueDescriptor> ListenOn(const SocketAddress& address) {
  ASSIGN_OR_RETURN(UniqueDescriptor listener, OpenSocket(address));
  SetSocketOption(listener.Get(), SOL_SOCKET, SO_REUSEADDR, 1);
  if (bind(listener.Get(), GetGenericAddress(address), address.size_bytes) != 0 ||
      listen(listener.Get(), INT_MAX) != 0) {
    const int error_number = errno;
    return MakeSocketError(error_number, "listen on " + address.ToHostAndPort().ToString());
  }
  return listener;
}

Result<SocketAddress> GetLocalAddress(int descriptor) {
  SocketAddress address;
  if (getsockname(descriptor, reinterpret_cast<sockaddr*>(&address.storage), &address.size_bytes)) {
    return MakeSocketError(errno, "get the local address of a socket");
  }
  return address;
}

Result<UniqueDescriptor> AcceptConnection(int listener, SocketAddress& peer_address) {
  while (true) {
    peer_address = {};
    const int descriptor = accept4(listener, reinterpret_cast<sockaddr*>(&peer_address.storage),
                                   &peer_address.size_bytes, kSocketFlags);
    if (descriptor >= 0 || errno == EAGAIN) return UniqueDescriptor(descriptor);
    if (errno != EINTR && errno != ECONNABORTED) return MakeSocketError(errno, "accept");
  }
}

Result<UniqueDescriptor> StartConnect(const SocketAddress& address) {
  ASSIGN_OR_RETURN(UniqueDescriptor descriptor, OpenSocket(address));
  if (connect(descriptor.Get(), GetGenericAddress(address), address.size_bytes) != 0 &&
      errno != EINPROGRESS) {
    const int error_number = errno;
    return MakeSocketError(error_number, "connect to " + address.ToHostAndPort().ToString());
  }
  return descriptor;
}

Status GetConnectStatus(int descriptor) {
  int error_number = 0;
  socklen_t size_bytes = sizeof(error_number);
  if (getsockopt(descriptor, SOL_SOCKET, SO_ERROR, &error_number, &size_bytes) != 0) {
    error_number = errno;
  }
  return error_number == 0 ? MakeOkStatus() : MakeSocketError(error_number, "connect");
}

void EnableKeepalive(int descriptor, std::chrono::seconds probe_interval,
                     std::chrono::milliseconds user_timeout) {
  const auto interval_seconds = static_cast<int>(probe_interval.count());
  SetSocketOption(descriptor, SOL_SOCKET, SO_KEEPALIVE, 1);
  SetSocketOption(descriptor, IPPROTO_TCP, TCP_KEEPIDLE, interval_seconds);
  SetSocketOption(descriptor, IPPROTO_TCP, TCP_KEEPINTVL, interval_seconds);
  SetSocketOption(descriptor, IPPROTO_TCP, TCP_KEEPCNT, 3);
  SetSocketOption(descriptor, IPPROTO_TCP, TCP_USER_TIMEOUT,
                  static_cast<int>(user_timeout.count()));
}

uint64_t RaiseDescriptorLimit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const rlimit raised_limit{limit.rlim_max, limit.rlim_max};
  return setrlimit(RLIMIT_NOFILE, &raised_limit) == 0 ? limit.rlim_max : limit.rlim_cur;
}

void MoveToTopOfDescriptorTable(UniqueDescriptor& descriptor) {
  const uint64_t entry_count = std::min<uint64_t>(getdtablesize(), kDescriptorTableSize);
  UniqueDescriptor moved(
      fcntl(descriptor.Get(), F_DUPFD_CLOEXEC, static_cast<int>(entry_count - entry_count / 32)));
  if (moved.IsOpen()) descriptor = std::move(moved);
}

void ReserveDescriptorTable() {
  const uint64_t entry_count = std::min<uint64_t>(RaiseDescriptorLimit(), kDescriptorTableSize);
  const int descriptor = fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, static_cast<int>(entry_count - 1));
  if (descriptor >= 0) close(descriptor);
}

}  // namespace tallydb
