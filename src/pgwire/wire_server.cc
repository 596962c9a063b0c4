#include "pgwire/wire_server.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <deque>
#include <mutex>

#include "base/blocked_thread_detector.h"
#include "base/descriptor_reserve.h"
#include "base/fiber.h"
#include "pgwire/backend_messages.h"
#include "pgwire/connection.h"

namespace tallydb::pgwire {
namespace {

constexpr auto kAcceptRetryDelay = std::chrono::milliseconds(200);
constexpr auto kTerminationRetryDelay = std::chrono::milliseconds(5);
constexpr int kConnectionStartBatchSize = 4;
constexpr auto kMaximumConnectionStartDelay = std::chrono::milliseconds(5);
constexpr uint64_t kMaximumRefusedSocketCount = 16;
constexpr auto kRefusalRetryDelay = std::chrono::milliseconds(2);
constexpr int kBlockedLoopPollCount = 4;
// A load balancer can route to a former primary until its health checks have failed.
constexpr auto kStaleRoutingPeriod = std::chrono::minutes(1);

void WriteRefusal(ClientStream& client, const Status& refusal) {
  std::string output;
  AppendFatalError(output, refusal);
  std::ignore = client.Write(output);
}

}  // namespace

// One event loop and its connections.
struct WireServer::Shard {
  Shard(size_t index, const WireOptions& options)
      : loop(fmt::format("sql-{}", index), options.busy_poll_duration, {options.serial_polling}) {
    // Registers the thread's CPU clock before a connection can block the thread.
    blocked_loop_detector.CountBlockedPolls(loop);
  }

  // `descriptor` must stay open until UnregisterSocket.
  void RegisterSocket(int descriptor) {
    const std::lock_guard lock(socket_mutex);
    socket_descriptors.insert(descriptor);
  }
  void UnregisterSocket(int descriptor) {
    const std::lock_guard lock(socket_mutex);
    socket_descriptors.erase(descriptor);
  }
  // Disconnects the clients without the help of `loop`.
  void ShutDownSockets() {
    const std::lock_guard lock(socket_mutex);
    for (const int descriptor : socket_descriptors) shutdown(descriptor, SHUT_RDWR);
  }

  std::mutex socket_mutex;
  absl::flat_hash_set<int> socket_descriptors;
  std::atomic<bool> has_pending_termination = false;  // `loop` has yet to handle a step-down.
  bool is_blocked = false;                            // Belongs to the accept loop.

  // Without channels, so that the connections of each proxy are spread over the shards.
  std::atomic<size_t> connection_count = 0;
  absl::flat_hash_map<Connection*, std::unique_ptr<Connection>> connections;  // Belongs to `loop`.
  absl::flat_hash_set<std::shared_ptr<Multiplexer>> multiplexers;             // Belongs to `loop`.
  std::deque<std::pair<ClientStream, SocketAddress>> unstarted_clients;       // Belongs to `loop`.
  uint64_t started_batch_count = 0;                                           // Belongs to `loop`.
  EventLoop::TimerId start_timer;                                             // Belongs to `loop`.
  BlockedThreadDetector blocked_loop_detector;
  EventLoop loop;
};

WireServer::WireServer(UniqueDescriptor listener, WireOptions options, sql::Database& database)
    : context_(std::make_unique<ServerContext>(std::move(options), database)),
      listener_(std::move(listener)),
      accept_loop_(std::make_unique<EventLoop>("sql-accept")) {
  shards_.push_back(std::make_unique<Shard>(0, context_->options));
  if (context_->options.is_former_primary)
    context_->stale_routing_end = GetSystemMonotonicTime() + kStaleRoutingPeriod;
  accept_loop_->Post([this] {
    const Status status = accept_loop_->Watch(listener_.Get(), EPOLLIN | EPOLLET, *this);
    CHECK(status.IsOk(), "{}", status.ToString());
    if (context_->options.report_blocked_loop) PollForBlockedLoops();
  });
}

WireServer::~WireServer() {
  is_stopping_ = true;
  Waiter listener_closed;
  accept_loop_->Post([&] {
    accept_loop_->Unwatch(listener_.Get(), *this);
    listener_ = {};
    listener_closed.Signal();
  });
  listener_closed.Wait();
  accept_loop_.reset();

  // Not PostgreSQL's 57P01: a client can read this as the reply to COMMIT PREPARED, which XA
  // managers retry only after an error of class 08.
  const Status reason(StatusCode::kConnectionFailure,
                      "terminating connection because the server is shutting down");
  // A cancellation affects only a running statement, so it is repeated.
  while (socket_count_ > 0 || refused_socket_count_ > 0) {
    for (const std::unique_ptr<Shard>& shard : shards_) {
      shard->loop.Post([&shard = *shard, reason] {
        for (const auto& [key, connection] : shard.connections) {
          connection->Terminate(reason);
          connection->StartTerminationTimer();
        }
        for (const std::shared_ptr<Multiplexer>& multiplexer : shard.multiplexers) {
          if (!multiplexer->HasChannels()) multiplexer->Close(reason);
        }
      });
    }
    SleepFor(kTerminationRetryDelay);
  }
  shards_.clear();
}

std::shared_ptr<const TlsContext> WireServer::GetTlsContext() const {
  return context_->login_options.load()->tls_context;
}

void WireServer::ReplaceLoginOptions(WireOptions options) {
  options.mock_salt_secret = context_->options.mock_salt_secret;
  context_->sessions.SetLimit(options.maximum_session_count,
                              context_->options.maximum_socket_count);
  context_->login_options = std::make_shared<const WireOptions>(std::move(options));
}

WireStatistics WireServer::GetStatistics() const {
  const uint64_t session_count = context_->sessions.GetSessionCount();
  const uint64_t established_count = session_count + multiplexer_count_;
  return {
      .session_count = session_count,
      .pending_login_count = std::max(socket_count_.load(), established_count) - established_count,
      .accepted_connection_count = accepted_connection_count_,
      .refused_connection_count = refused_connection_count_,
      .failed_login_count = context_->failed_login_count};
}

void WireServer::HandleRoleChange(bool is_primary) {
  accept_loop_->Post([this, is_primary] {
    if (context_->is_primary.exchange(is_primary) == is_primary) return;
    context_->stale_routing_end =
        is_primary ? MonotonicTime() : GetSystemMonotonicTime() + kStaleRoutingPeriod;
    if (is_primary) return;
    for (const std::unique_ptr<Shard>& shard : shards_) {
      shard->has_pending_termination = true;
      shard->loop.Post([&shard = *shard] {
        shard.has_pending_termination = false;
        for (const auto& [key, connection] : shard.connections)
          connection->Terminate(MakeFormerPrimaryError());
      });
    }
  });
}

void WireServer::PollForBlockedLoops() {
  bool has_blocked_loop = false;
  for (const std::unique_ptr<Shard>& shard : shards_) {
    BlockedThreadDetector& detector = shard->blocked_loop_detector;
    shard->is_blocked = detector.CountBlockedPolls(shard->loop) >= kBlockedLoopPollCount ||
                        detector.GetSpinDuration() >= context_->options.maximum_spin_duration;
    if (shard->is_blocked && shard->has_pending_termination.exchange(false))
      shard->ShutDownSockets();
    has_blocked_loop |= shard->is_blocked;
  }
  context_->options.report_blocked_loop(has_blocked_loop);
  EventLoop::GetCurrent()->PostAfter(kBlockedLoopPollInterval, [this] { PollForBlockedLoops(); });
}

void WireServer::HandleIoEvents(uint32_t /*epoll_events*/) {
  while (listener_.IsOpen()) {
    if (refused_socket_count_ >= kMaximumRefusedSocketCount)
      return ScheduleAcceptRetry(kRefusalRetryDelay);
    SocketAddress peer_address;
    Result<UniqueDescriptor> descriptor = AcceptConnection(listener_.Get(), peer_address);
    if (!descriptor.IsOk()) {
      spdlog::warn("SQL listener: {}", descriptor.GetStatus().GetMessage());
      return ScheduleAcceptRetry(kAcceptRetryDelay);
    }
    if (!descriptor->IsOpen()) return;
    AddConnection(*std::move(descriptor), peer_address);
  }
}

void WireServer::ScheduleAcceptRetry(Duration delay) {
  if (std::exchange(is_accept_retry_scheduled_, true)) return;
  EventLoop::GetCurrent()->PostAfter(delay, [this] {
    is_accept_retry_scheduled_ = false;
    HandleIoEvents(EPOLLIN);
  });
}

Status WireServer::AdmitClient(bool is_channel, bool has_spare_descriptors) {
  const WireOptions& options = context_->options;
  const WireStatistics statistics = GetStatistics();
  // The destructor closes the listener before it terminates the connections of admitted sockets.
  const bool is_stopping = is_stopping_ && is_channel;
  if (!is_stopping && statistics.pending_login_count < options.maximum_pending_login_count &&
      socket_count_ < options.maximum_socket_count && has_spare_descriptors) {
    ++accepted_connection_count_;
    ++socket_count_;
    return {};
  }
  ++refused_connection_count_;
  if (is_stopping) return {StatusCode::kCannotConnectNow, "the server is shutting down"};
  return MakeError(context_->GetFullServerCode(),
                   "too many clients already: {} sessions, {} pending logins",
                   statistics.session_count, statistics.pending_login_count);
}

void WireServer::AddConnection(UniqueDescriptor descriptor, const SocketAddress& peer_address) {
  const WireOptions& options = context_->options;
  // A client whose machine has lost power must not keep its locks.
  if (!peer_address.IsLoopback()) {
    EnableKeepalive(descriptor.Get(), options.client_timeout / 4 + std::chrono::seconds(1),
                    options.client_timeout);
  }
  // The kernel assigns the lowest free number. Table files can take more than the share that
  // maximum_socket_count leaves, and a commit that cannot open a file stops the node.
  const bool has_spare_descriptors = !IsReservedDescriptor(descriptor.Get());
  ClientStream client(std::move(descriptor));
  const Status refusal = AdmitClient(/*is_channel=*/false, has_spare_descriptors);
  if (refusal.GetCode() == StatusCode::kTooManyConnections) return WriteRefusal(client, refusal);
  // libpq ignores the code of an error that precedes the TLS negotiation.
  if (!refusal.IsOk()) ++refused_socket_count_;
  Shard& shard = SelectShard(peer_address.IsLoopback());
  ++shard.connection_count;
  shard.RegisterSocket(client.GetSocket().GetDescriptor());
  shard.loop.Post([this, &shard, client = std::move(client), peer_address, refusal]() mutable {
    if (!refusal.IsOk()) return StartConnection(shard, std::move(client), peer_address, refusal);
    shard.unstarted_clients.emplace_back(std::move(client), peer_address);
    if (shard.unstarted_clients.size() == 1) ScheduleConnectionStarts(shard);
  });
}

// After a failover, thousands of logins would advance in lock step, and none would end early. Under
// a backlog, the low-priority queue holds a transaction of every session, so a timer bounds the
// wait.
void WireServer::ScheduleConnectionStarts(Shard& shard) {
  const auto start_batch = [this, &shard, batch_number = shard.started_batch_count] {
    if (batch_number != shard.started_batch_count) return;
    ++shard.started_batch_count;
    shard.loop.CancelTimer(shard.start_timer);
    auto& clients = shard.unstarted_clients;
    for (int count = 0; count < kConnectionStartBatchSize && !clients.empty(); ++count) {
      StartConnection(shard, std::move(clients.front().first), clients.front().second);
      clients.pop_front();
    }
    if (!clients.empty())
      shard.loop.PostAfterPoll([this, &shard] { ScheduleConnectionStarts(shard); });
  };
  shard.loop.PostLowPriority(start_batch);
  shard.start_timer =
      shard.loop.AddTimer(GetSystemMonotonicTime() + kMaximumConnectionStartDelay, start_batch);
}

void WireServer::StartConnection(Shard& shard, ClientStream client,
                                 const SocketAddress& peer_address, const Status& refusal) {
  const bool is_channel = client.IsChannel();
  const bool is_refused = !refusal.IsOk();
  const int descriptor = is_channel ? -1 : client.GetSocket().GetDescriptor();
  auto on_closed = [this, &shard, peer_address, is_channel, is_refused,
                    descriptor](Connection& closed) {
    if (!is_channel) shard.UnregisterSocket(descriptor);
    std::optional<SocketStream> socket = closed.TakeMultiplexedSocket();
    shard.connections.erase(&closed);
    if (socket) return StartMultiplexer(shard, *std::move(socket), peer_address);
    if (!is_channel) --shard.connection_count;
    --(is_refused ? refused_socket_count_ : socket_count_);
  };
  auto connection = std::make_unique<Connection>(*context_, shard.loop, std::move(client),
                                                 peer_address, std::move(on_closed));
  Connection* added = connection.get();
  shard.connections.emplace(added, std::move(connection));
  if (is_refused) {
    added->Terminate(refusal);
    added->StartTerminationTimer();
  }
  added->Start();
}

void WireServer::StartMultiplexer(Shard& shard, SocketStream socket,
                                  const SocketAddress& peer_address) {
  const auto transport = std::make_shared<ClientTransport>(
      DescribeSocketTransport(socket, peer_address.ToHostAndPort()));
  // A certificate of the proxy would not identify its clients.
  if (transport->tls) transport->tls->client_certificate.reset();
  auto on_open = [this, &shard, peer_address,
                  transport](std::unique_ptr<Multiplexer::Channel> channel) {
    ClientStream client(std::move(channel), transport);
    const Status refusal = AdmitClient(/*is_channel=*/true);
    if (!refusal.IsOk()) return WriteRefusal(client, refusal);
    StartConnection(shard, std::move(client), peer_address);
  };
  // The multiplexer closes its own descriptor before it calls `on_closed`.
  const auto duplicate =
      std::make_shared<UniqueDescriptor>(fcntl(socket.GetDescriptor(), F_DUPFD_CLOEXEC, 0));
  if (duplicate->IsOpen()) shard.RegisterSocket(duplicate->Get());
  auto on_closed = [this, &shard, peer_address, duplicate](Multiplexer& closed,
                                                           const Status& cause) {
    shard.UnregisterSocket(duplicate->Get());
    *duplicate = UniqueDescriptor();
    if (cause.GetCode() == StatusCode::kProtocolViolation) {
      spdlog::warn("proxy {}: {}", peer_address.ToHostAndPort().ToString(), cause.GetMessage());
    }
    shard.multiplexers.erase(closed.shared_from_this());
    --shard.connection_count;
    --multiplexer_count_;
    --socket_count_;
  };
  const auto multiplexer = std::make_shared<Multiplexer>(
      shard.loop,
      Multiplexer::Options{context_->options.authentication_timeout, on_open, on_closed});
  shard.multiplexers.insert(multiplexer);
  ++multiplexer_count_;
  multiplexer->Start(std::move(socket));
}

WireServer::Shard& WireServer::SelectShard(bool is_loopback) {
  const auto least_loaded = std::ranges::min_element(shards_, {}, [](const auto& shard) {
    return std::pair(shard->is_blocked, shard->connection_count.load());
  });
  if (!context_->options.ShouldStartEventLoop(shards_.size(), (*least_loaded)->connection_count,
                                              is_loopback)) {
    return **least_loaded;
  }
  try {
    return *shards_.emplace_back(std::make_unique<Shard>(shards_.size(), context_->options));
  } catch (const std::system_error&) {
    // The task limit has refused the thread. The next connection retries.
    return **least_loaded;
  }
}

}  // namespace tallydb::pgwire
