#include "proxy/proxy.h"

#include <absl/container/flat_hash_map.h>
#include <poll.h>
#include <spdlog/spdlog.h>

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

Result<SocketStream> ConnectToServer(const HostAndPort& server,
                                     const client::ConnectionOptions& options) {
  std::optional<Result<std::vector<SocketAddress>>> addresses;
  RunBlocking([&] { addresses.emplace(ResolveAddresses(server.ToString())); });
  RETURN_IF_ERROR(addresses->GetStatus());
  client::Socket socket(server, options.response_timeout);
  RETURN_IF_ERROR(socket.ConnectToAny(**addresses));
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
  ServerLink(EventLoop& loop, const HostAndPort& server, const client::ConnectionOptions& options)
      : loop_(loop), server_(server), options_(options) {}

  // Thread-safe.
  void AddClient(UniqueDescriptor descriptor) {
    loop_.Post([this, descriptor = std::move(descriptor)]() mutable {
      auto forwarder = std::make_unique<Forwarder>(
          loop_, std::move(descriptor), [this] { return OpenChannel(); },
          [this](Forwarder& closed) {
            if (closed.NeedsTls() && is_plaintext_) RetireMultiplexer();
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

  // The open sessions keep the connection, and the next client gets another one.
  void RetireMultiplexer() {
    is_plaintext_ = false;
    if (multiplexer_->IsOpen()) retired_multiplexers_.push_back(std::move(multiplexer_));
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
        Result<SocketStream> stream = ConnectToServer(server_, options_);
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
  std::shared_ptr<Multiplexer> multiplexer_;
  bool is_plaintext_ = false;  // multiplexer_ has connected without TLS.
  std::vector<std::shared_ptr<Multiplexer>> retired_multiplexers_;
  absl::flat_hash_map<Forwarder*, std::unique_ptr<Forwarder>> forwarders_;
  MonotonicTime next_warning_time_;
};

struct Listener {
  UniqueDescriptor descriptor;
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

}  // namespace

Status RunProxy(const ProxyOptions& options) {
  RaiseDescriptorLimit();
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
    for (size_t index = 0; index < options.connection_count; ++index) {
      listener.links.emplace_back(loops[index % loops.size()], route.server, options.connection);
    }
    poll_requests.push_back({.fd = listener.descriptor.Get(), .events = POLLIN});
    spdlog::info("forwarding 127.0.0.1:{} to {}", route.listen_port, route.server.ToString());
  }
  while (true) {
    poll(poll_requests.data(), poll_requests.size(), -1);
    for (size_t index = 0; index < listeners.size(); ++index) {
      if (poll_requests[index].revents != 0) AcceptClients(listeners[index]);
    }
  }
}

}  // namespace tallydb::proxy
