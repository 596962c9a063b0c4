#include "proxy/proxy.h"

#include <absl/container/flat_hash_map.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include <atomic>
#include <climits>
#include <cstring>
#include <deque>

#include "base/event_loop.h"
#include "base/fiber.h"
#include "base/multiplexer.h"
#include "client/socket.h"
#include "proxy/forwarder.h"

namespace tallydb::proxy {
namespace {

// Below the server's timeout, so that the server does not close a connection as a client arrives.
constexpr auto kIdleTimeout = std::chrono::milliseconds(500);
constexpr auto kAcceptRetryDelay = std::chrono::milliseconds(200);
constexpr auto kWarningInterval = std::chrono::seconds(10);
constexpr auto kReachabilityProbeInterval = std::chrono::milliseconds(50);
constexpr size_t kReadAheadLimitBytes = 256 << 20;  // For all clients together.

Status ConnectSocket(client::Socket& socket, const HostAndPort& server) {
  std::optional<Result<std::vector<SocketAddress>>> addresses;
  RunBlocking([&] { addresses.emplace(ResolveAddresses(server.ToString())); });
  RETURN_IF_ERROR(addresses->GetStatus());
  return socket.ConnectToAny(**addresses);
}

// Whether a server accepts TCP connections. Thread-safe.
class ServerReachability {
 public:
  // Each change increments the eventfd `change_descriptor`.
  ServerReachability(const HostAndPort& server, Duration timeout, int change_descriptor)
      : server_(server), timeout_(timeout), change_descriptor_(change_descriptor) {}

  bool IsReachable() const { return is_reachable_; }

  // Call on an event loop, which then probes the server until it accepts a connection.
  void RecordFailedConnect() {
    if (!is_reachable_.exchange(false)) return;
    eventfd_write(change_descriptor_, 1);
    EventLoop::GetCurrent()->Post([this] {
      StartFiber([this] {
        while (!CanConnect()) SleepFor(kReachabilityProbeInterval);
        is_reachable_ = true;
        eventfd_write(change_descriptor_, 1);
      });
    });
  }

 private:
  bool CanConnect() const {
    client::Socket socket(server_, timeout_);
    return ConnectSocket(socket, server_).IsOk();
  }

  const HostAndPort& server_;
  const Duration timeout_;
  const int change_descriptor_;
  std::atomic<bool> is_reachable_ = true;
};

Result<SocketStream> ConnectToServer(const HostAndPort& server,
                                     const client::ConnectionOptions& options,
                                     ServerReachability& reachability) {
  client::Socket socket(server, options.response_timeout);
  if (Status status = ConnectSocket(socket, server); !status.IsOk()) {
    reachability.RecordFailedConnect();
    return status;
  }
  RETURN_IF_ERROR(socket.NegotiateTls(options));
  ASSIGN_OR_RETURN(const char answer, socket.ExchangeRequestCode(kMultiplexRequestCode));
  if (answer != kMultiplexAcceptance) {
    return socket.MakeFailure(
        "the server refuses a multiplexed connection: it requires TLS, has too many connections, "
        "or is not TallyDB");
  }
  SocketStream stream = socket.ReleaseStream();
  // The clients' own keepalives reach only the proxy.
  EnableKeepalive(stream.GetDescriptor(), std::chrono::seconds(1),
                  std::chrono::ceil<std::chrono::milliseconds>(options.response_timeout));
  return stream;
}

// One multiplexed connection, which is open while it has clients, and those clients.
class ServerLink {
 public:
  ServerLink(EventLoop& loop, const HostAndPort& server, const client::ConnectionOptions& options,
             ServerReachability& reachability, MemoryBudget& read_ahead_budget)
      : loop_(loop),
        server_(server),
        options_(options),
        reachability_(reachability),
        read_ahead_budget_(read_ahead_budget) {}

  // Thread-safe.
  void AddClient(UniqueDescriptor descriptor) {
    loop_.Post([this, descriptor = std::move(descriptor)]() mutable {
      auto forwarder = std::make_unique<Forwarder>(
          loop_, std::move(descriptor), options_.response_timeout, read_ahead_budget_,
          [this] { return OpenChannel(); },
          [this](Forwarder& closed) {
            if (closed.IsUnauthorized() && is_plaintext_) TryUpgradeToTls();
            forwarders_.erase(&closed);
          });
      Forwarder* key = forwarder.get();
      forwarders_.emplace(key, std::move(forwarder));
    });
  }

 private:
  std::unique_ptr<Multiplexer::Channel> OpenChannel() {
    if (!multiplexer_ || !multiplexer_->IsOpen()) Reconnect();
    return multiplexer_->OpenChannel();
  }

  // If the server now offers TLS, the open sessions keep the plaintext connection, and the next
  // client gets another one.
  void TryUpgradeToTls() {
    if (options_.tls_mode == client::TlsMode::kDisable || std::exchange(is_probing_tls_, true))
      return;
    StartFiber([this, multiplexer = multiplexer_] {
      const Result<SocketStream> stream = ConnectToServer(server_, options_, reachability_);
      is_probing_tls_ = false;
      if (multiplexer != multiplexer_ || (stream.IsOk() && !stream->IsEncrypted())) return;
      is_plaintext_ = false;
      if (multiplexer_->IsOpen()) retired_multiplexers_.push_back(std::move(multiplexer_));
    });
  }

  void HandleClosure(Multiplexer& closed, const Status& cause) {
    LogClosure(cause);
    loop_.Post([this, address = &closed] {
      std::erase_if(retired_multiplexers_, [&](const auto& retired) {
        return retired.get() == address && !retired->IsOpen();
      });
    });
  }

  void Reconnect() {
    is_plaintext_ = false;
    multiplexer_ = std::make_shared<Multiplexer>(
        loop_, Multiplexer::Options{.idle_timeout = kIdleTimeout,
                                    .on_closed = [this](Multiplexer& closed, const Status& cause) {
                                      HandleClosure(closed, cause);
                                    }});
    loop_.Post([this, multiplexer = multiplexer_] {
      StartFiber([this, multiplexer] {
        Result<SocketStream> stream = ConnectToServer(server_, options_, reachability_);
        if (multiplexer == multiplexer_) is_plaintext_ = stream.IsOk() && !stream->IsEncrypted();
        stream.IsOk() ? multiplexer->Start(*std::move(stream))
                      : multiplexer->Close(stream.GetStatus());
      });
    });
  }

  void LogClosure(const Status& cause) {
    const MonotonicTime now = GetSystemMonotonicTime();
    if (cause.GetCode() == StatusCode::kAdminShutdown || now < next_warning_time_) return;
    next_warning_time_ = now + kWarningInterval;
    spdlog::warn("server {}: {}", server_.ToString(), cause.GetMessage());
  }

  EventLoop& loop_;
  const HostAndPort& server_;
  const client::ConnectionOptions& options_;
  ServerReachability& reachability_;
  MemoryBudget& read_ahead_budget_;
  bool is_probing_tls_ = false;
  std::shared_ptr<Multiplexer> multiplexer_;
  bool is_plaintext_ = false;  // multiplexer_ has connected without TLS.
  std::vector<std::shared_ptr<Multiplexer>> retired_multiplexers_;
  absl::flat_hash_map<Forwarder*, std::unique_ptr<Forwarder>> forwarders_;
  MonotonicTime next_warning_time_;
};

struct Listener {
  UniqueDescriptor descriptor;
  std::optional<ServerReachability> reachability;
  std::deque<ServerLink> links;
  size_t client_count = 0;
};

void AcceptClients(Listener& listener) {
  while (true) {
    SocketAddress address;
    Result<UniqueDescriptor> client = AcceptConnection(listener.descriptor.Get(), address);
    if (!client.IsOk()) {
      spdlog::warn("{}", client.GetStatus().GetMessage());
      return SleepFor(kAcceptRetryDelay);
    }
    if (!client->IsOpen()) return;
    listener.links[listener.client_count++ % listener.links.size()].AddClient(*std::move(client));
  }
}

// asyncpg tries its next host only after a socket error, so the port of an unreachable server
// refuses connections. It stays bound, without SO_REUSEADDR, so that no other process can take it.
Status UpdateListener(Listener& listener, pollfd& poll_request) {
  const int descriptor = listener.descriptor.Get();
  const int should_listen = listener.reachability->IsReachable() ? 1 : 0;
  if ((should_listen != 0) == (poll_request.fd == descriptor)) return {};
  poll_request.fd = should_listen != 0 ? descriptor : -1;
  if (should_listen == 0) AcceptClients(listener);
  if (setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &should_listen, sizeof(int)) == 0 &&
      (should_listen != 0 ? listen(descriptor, INT_MAX) : shutdown(descriptor, SHUT_RD)) == 0)
    return {};
  return MakeError(StatusCode::kIoError, "cannot change the state of a listener: {}",
                   std::strerror(errno));
}

}  // namespace

Status RunProxy(const ProxyOptions& options) {
  RaiseDescriptorLimit();
  const UniqueDescriptor change_descriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!change_descriptor.IsOpen())
    return MakeError(StatusCode::kIoError, "cannot create an eventfd: {}", std::strerror(errno));
  MemoryBudget read_ahead_budget(kReadAheadLimitBytes);
  std::deque<Listener> listeners;
  std::deque<EventLoop> loops;
  for (size_t index = 0; index < std::min(options.thread_count, options.connection_count);
       ++index) {
    loops.emplace_back(fmt::format("proxy-{}", index));
  }
  std::vector<pollfd> poll_requests;
  for (const Route& route : options.routes) {
    // Clients send plaintext, so only this machine can connect.
    ASSIGN_OR_RETURN(const SocketAddress address,
                     ResolveAddress(fmt::format("127.0.0.1:{}", route.listen_port)));
    Listener& listener = listeners.emplace_back();
    ASSIGN_OR_RETURN(listener.descriptor, ListenOn(address));
    listener.reachability.emplace(route.server, options.connection.response_timeout,
                                  change_descriptor.Get());
    for (size_t index = 0; index < options.connection_count; ++index) {
      listener.links.emplace_back(loops[index % loops.size()], route.server, options.connection,
                                  *listener.reachability, read_ahead_budget);
    }
    poll_requests.push_back({.fd = listener.descriptor.Get(), .events = POLLIN});
    spdlog::info("forwarding 127.0.0.1:{} to {}", route.listen_port, route.server.ToString());
  }
  poll_requests.push_back({.fd = change_descriptor.Get(), .events = POLLIN});
  while (true) {
    poll(poll_requests.data(), poll_requests.size(), -1);
    if (eventfd_t count = 0; poll_requests.back().revents != 0)
      eventfd_read(change_descriptor.Get(), &count);
    for (size_t index = 0; index < listeners.size(); ++index) {
      if (poll_requests[index].revents != 0) AcceptClients(listeners[index]);
      RETURN_IF_ERROR(UpdateListener(listeners[index], poll_requests[index]));
    }
  }
}

}  // namespace tallydb::proxy
