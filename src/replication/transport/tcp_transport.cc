#include "replication/transport/tcp_transport.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <spdlog/spdlog.h>
#include <sys/epoll.h>

#include <array>
#include <deque>
#include <future>
#include <mutex>
#include <utility>
#include <vector>

#include "base/event_loop.h"
#include "base/socket.h"
#include "replication/replication.pb.h"
#include "replication/transport/address_resolver.h"
#include "replication/transport/handler_registry.h"
#include "replication/transport/loop_call_responder.h"
#include "replication/transport/loop_caller.h"
#include "replication/transport/peer_connection.h"

namespace tallydb {
namespace {

constexpr Duration kReconnectDelay = std::chrono::milliseconds(20);
constexpr Duration kAcceptRetryDelay = std::chrono::milliseconds(100);
constexpr Duration kNameCheckInterval = std::chrono::seconds(1);
constexpr Duration kWarningInterval = std::chrono::seconds(10);
constexpr size_t kMaximumUnauthenticatedCount = 128;
// Added to the size of a reader's request, which also limits the number of pending ones.
constexpr size_t kRequestChargeBytes = 16 << 10;

// The outgoing connections to one peer: one for each PeerChannel, one for calls, and one that
// tests a changed DNS answer.
constexpr size_t kControlLinkIndex = ToInteger(PeerChannel::kControl);
constexpr size_t kRpcLinkIndex = 2;
constexpr size_t kProbeLinkIndex = 3;
struct Link {
  std::shared_ptr<PeerConnection> connection;
  MonotonicTime reconnect_time;
  std::vector<SocketAddress> addresses;  // Of the last successful resolution.
};
using PeerLinks = std::array<Link, kProbeLinkIndex + 1>;

// True if `link` is connected to an address that `addresses` lacks.
bool IsLinkOutdated(const std::vector<SocketAddress>& addresses, const Link& link) {
  const auto format_address = [](const SocketAddress& address) {
    return address.ToHostAndPort().ToString();
  };
  return link.connection != nullptr && link.connection->IsAuthenticated() &&
         std::ranges::count(addresses, format_address(link.connection->GetConnectedAddress()),
                            format_address) == 0;
}

class TcpTransport final : public HandlerRegistry,
                           private PeerConnection::Observer,
                           private IoHandler {
 public:
  TcpTransport(std::shared_ptr<TlsContext> tls_context, UniqueDescriptor listener,
               const TcpTransportOptions& options)
      : tls_(std::make_shared<PeerTls>(std::move(tls_context))),
        authorize_call_(options.authorize_call),
        reader_budget_(new ReaderMemoryBudget{options.reader_memory_limit_bytes}),
        listener_(std::move(listener)),
        loop_("peer-transport", {}, {.polling = options.serial_polling, .serves_peers = true}) {
    loop_.Post(ShortenTimeSlice);
    resolver_.emplace(loop_, options.lookup_addresses);
    while (responders_.size() < options.loop_call_thread_count)
      responders_.emplace_back(*this, options.serial_polling);
  }

  ~TcpTransport() override {
    static_cast<void>(RunOnLoop([this] { return CloseEverything(); }));
    resolver_.reset();
  }

  Status StartAccepting() {
    return RunOnLoop([this] { return loop_.Watch(listener_.Get(), EPOLLIN | EPOLLET, *this); });
  }

  void PrefetchAddress(const std::string& peer_address) override {
    if (!HasNumericHost(peer_address)) resolver_->ResolveAddress(peer_address, [](const auto&) {});
  }

  Status ReplaceCredentials(const GroupCredentials& credentials) override {
    ASSIGN_OR_RETURN(auto context, TlsContext::CreateForPeers(credentials.pem_text));
    tls_->ReplaceContext(std::move(context));
    return RunOnLoop([this] {
      for (const auto& connection : ListConnections()) connection->CloseIfDistrusted();
      for (LoopCallResponder& responder : responders_) responder.CloseDistrustedConnections();
      return MakeOkStatus();
    });
  }

  void Send(OutgoingMessage outgoing) override {
    const std::shared_ptr<PeerConnection> connection =
        GetConnection(outgoing.peer_address, ToInteger(outgoing.channel));
    if (connection == nullptr) return;
    absl::InlinedVector<std::string_view, 8> body_parts;
    for (const LogEntry& entry : outgoing.message.entries) body_parts.push_back(entry.GetEncoded());
    connection->SendFrame(FrameKind::kMessage, outgoing.message.header, body_parts);
  }

  void Call(std::string_view peer_address, std::string_view method, std::string request,
            Duration timeout, RpcCallback callback) override {
    loop_.Post([this, peer_address = std::string(peer_address), method = std::string(method),
                request = std::move(request), timeout, callback = std::move(callback)]() mutable {
      StartCall(peer_address, method, request, timeout, std::move(callback));
    });
  }

  void CallFromLoop(std::string_view peer_address, std::string_view method,
                    RpcCallback callback) override {
    LoopCaller& caller = LoopCaller::GetCurrent(tls_, peer_address);
    if (caller.ShouldConnect()) {
      std::unique_lock lock(links_mutex_);
      const std::vector<SocketAddress> addresses =
          links_[std::string(peer_address)][kControlLinkIndex].addresses;
      lock.unlock();
      caller.Connect(addresses);
    }
    caller.Call(method, std::move(callback));
  }

 private:
  struct PendingCall {
    const PeerConnection* connection = nullptr;
    EventLoop::TimerId timer;
    RpcCallback callback;
  };

  Status RunOnLoop(absl::AnyInvocable<Status()> function) {
    std::packaged_task<Status()> task(std::move(function));
    std::future<Status> result = task.get_future();
    loop_.Post(std::move(task));
    return result.get();
  }

  // Returns nullptr shortly after a failure, except for calls, and during destruction.
  std::shared_ptr<PeerConnection> GetConnection(const std::string& address, size_t link_index) {
    const std::lock_guard lock(links_mutex_);
    if (is_stopped_) return nullptr;
    Link& link = links_[address][link_index];
    if (link.connection == nullptr &&
        (link_index == kRpcLinkIndex || GetSystemMonotonicTime() >= link.reconnect_time)) {
      link.connection = CreateConnection(address, TlsRole::kClient);
      link.reconnect_time = GetSystemMonotonicTime() + kReconnectDelay;
      resolver_->ResolveAddress(
          address, [this, link_index, connection = link.connection](const auto& addresses) {
            if (!addresses.IsOk()) return connection->Close(addresses.GetStatus());
            {
              const std::lock_guard links_lock(links_mutex_);
              links_[connection->GetPeerAddress()][link_index].addresses = *addresses;
            }
            connection->Connect(*addresses);
            if (!HasNumericHost(connection->GetPeerAddress())) ScheduleNameCheck();
          });
    }
    return link.connection;
  }

  std::shared_ptr<PeerConnection> CreateConnection(std::string address, TlsRole role) {
    Observer& observer = *this;
    return std::make_shared<PeerConnection>(loop_, observer, *tls_, std::move(address), role,
                                            role == TlsRole::kServer ? reader_budget_ : nullptr);
  }

  // The remaining methods run on the loop's thread.

  void ScheduleNameCheck() {
    if (std::exchange(is_name_check_scheduled_, true)) return;
    loop_.PostAfter(kNameCheckInterval, [this] { CheckHostNames(); });
  }

  // All nodes have one key, so a connection to the former IP address of a name can have reached
  // another node, which keeps it open.
  void CheckHostNames() {
    is_name_check_scheduled_ = false;
    const std::lock_guard lock(links_mutex_);
    if (is_stopped_) return;
    for (const auto& [address, links] : links_) {
      if (HasNumericHost(address) ||
          std::ranges::none_of(links, [](const Link& link) { return link.connection != nullptr; }))
        continue;
      ScheduleNameCheck();
      resolver_->ResolveAddress(
          address, std::bind_front(&TcpTransport::CloseOutdatedConnections, this, address));
    }
  }

  // A successful answer can be incomplete or wrong, so a connection is closed only after a probe
  // has authenticated at one of `addresses`.
  void CloseOutdatedConnections(const std::string& peer_address,
                                const AddressResolver::Addresses& addresses) {
    if (!addresses.IsOk()) return;
    std::unique_lock lock(links_mutex_);
    const PeerLinks links = links_[peer_address];
    lock.unlock();
    const auto is_outdated = std::bind_front(IsLinkOutdated, std::cref(*addresses));
    const Link& probe = links[kProbeLinkIndex];
    const Status cause(StatusCode::kConnectionFailure, "the name resolves to another address");
    if (!is_outdated(probe) && std::ranges::any_of(links, is_outdated)) {
      if (probe.connection == nullptr || !probe.connection->IsAuthenticated()) {
        GetConnection(peer_address, kProbeLinkIndex);
        return;
      }
      for (const Link& link : links) {
        if (is_outdated(link)) link.connection->Close(cause);
      }
    }
    if (probe.connection != nullptr) probe.connection->Close(cause);
  }

  void HandleIoEvents(uint32_t /*epoll_events*/) override {
    while (listener_.IsOpen()) {
      SocketAddress address;
      Result<UniqueDescriptor> descriptor = AcceptConnection(listener_.Get(), address);
      if (!descriptor.IsOk()) {
        LogWarning("the peer port", descriptor.GetStatus());
        loop_.CancelTimer(accept_timer_);
        accept_timer_ = loop_.AddTimer(GetSystemMonotonicTime() + kAcceptRetryDelay,
                                       [this] { HandleIoEvents(0); });
        return;
      }
      if (!descriptor->IsOpen()) return;
      MoveToTopOfDescriptorTable(*descriptor);
      LimitUnauthenticatedConnections();
      const auto connection =
          CreateConnection(address.ToHostAndPort().ToString(), TlsRole::kServer);
      accepted_connections_.push_back(connection);
      connection->Start(*std::move(descriptor));
    }
  }

  // Closes the oldest one, so that idle sockets cannot lock the group's own nodes out.
  void LimitUnauthenticatedConnections() {
    const auto is_unauthenticated = [](const auto& connection) {
      return !connection->IsAuthenticated();
    };
    const size_t count = std::ranges::count_if(accepted_connections_, is_unauthenticated);
    if (count < kMaximumUnauthenticatedCount) return;
    (*std::ranges::find_if(accepted_connections_, is_unauthenticated))
        ->Close(MakeError(StatusCode::kTooManyConnections, "{} connections are unauthenticated",
                          count));
  }

  void StartCall(const std::string& peer_address, const std::string& method,
                 std::string_view request, Duration timeout, RpcCallback callback) {
    const std::shared_ptr<PeerConnection> connection = GetConnection(peer_address, kRpcLinkIndex);
    if (connection == nullptr) return;
    const uint64_t call_id = ++last_call_id_;
    const EventLoop::TimerId timer = loop_.AddTimer(GetSystemMonotonicTime() + timeout, [=, this] {
      FinishCall(call_id, MakeError(StatusCode::kConnectionFailure,
                                    "call \"{}\" to {} timed out after {} ms", method, peer_address,
                                    timeout / std::chrono::milliseconds(1)));
    });
    pending_calls_[call_id] = {connection.get(), timer, std::move(callback)};
    wire::RpcHeader header;
    header.set_call_id(call_id);
    header.set_method(method);
    if (!connection->SendFrame(FrameKind::kRpcRequest, header.SerializeAsString(), {&request, 1})) {
      FinishCall(call_id, MakeError(StatusCode::kConnectionFailure, "the send queue to {} is full",
                                    peer_address));
    }
  }

  void FinishCall(uint64_t call_id, Result<std::string> result) {
    auto node = pending_calls_.extract(call_id);
    if (node.empty()) return;
    loop_.CancelTimer(node.mapped().timer);
    node.mapped().callback(std::move(result));
  }

  Status HandleFrame(PeerConnection& connection, Frame frame) override {
    const CertificateSummary* const reader = connection.FindReader();
    if (reader != nullptr && (frame.kind != FrameKind::kRpcRequest || !authorize_call_)) {
      return MakeError(StatusCode::kInsufficientPrivilege, "reader \"{}\" cannot act as a node",
                       reader->common_name);
    }
    if (frame.kind == FrameKind::kMessage) {
      ASSIGN_OR_RETURN(PeerMessage message, DecodePeerMessage(std::move(frame)));
      DispatchMessage(std::move(message));
      return MakeOkStatus();
    }
    wire::RpcHeader header;
    if (!header.ParseFromString(frame.header)) {
      return MakeError(StatusCode::kProtocolViolation, "malformed RPC header: size_bytes={}",
                       frame.header.size());
    }
    if (frame.kind == FrameKind::kRpcRequest) {
      const IncomingCall call{connection.GetPeerAddress(), reader, header.method(), frame.body};
      if (Status status = authorize_call_ ? authorize_call_(call) : MakeOkStatus();
          !status.IsOk()) {
        SendResponse(connection, header.call_id(), std::move(status));
        return MakeOkStatus();
      }
      if (header.is_loop_call() && reader == nullptr) ScheduleMoveToResponder(connection);
      ReaderMemoryCharge charge(reader != nullptr ? reader_budget_ : nullptr);
      RETURN_IF_ERROR(charge.SetSize(kRequestChargeBytes + frame.body.capacity()));
      DispatchRequest(header.method(), std::move(frame.body),
                      [caller = connection.shared_from_this(), call_id = header.call_id(),
                       charge = std::move(charge)](Result<std::string> result) {
                        SendResponse(*caller, call_id, std::move(result));
                      });
    } else if (header.error_code() == 0) {
      FinishCall(header.call_id(), std::move(frame.body));
    } else {
      FinishCall(header.call_id(), Status(StatusCode{header.error_code()}, header.error_message())
                                       .WithDetail(header.error_detail())
                                       .WithHint(header.error_hint()));
    }
    return MakeOkStatus();
  }

  void ScheduleMoveToResponder(PeerConnection& connection) {
    if (responders_.empty()) return;
    loop_.Post([this, connection = connection.shared_from_this()] {
      // An earlier task can have moved or closed it.
      const auto position = std::ranges::find(accepted_connections_, connection);
      if (position == accepted_connections_.end() ||
          !responders_[moved_connection_count_ % responders_.size()].TryAdoptConnection(connection))
        return;
      accepted_connections_.erase(position);
      ++moved_connection_count_;
    });
  }

  void HandleClose(PeerConnection& connection, const Status& cause) override {
    const std::string& address = connection.GetPeerAddress();
    const bool is_refusal = cause.GetCode() == StatusCode::kInvalidAuthorizationSpecification;
    if (connection.GetRole() == TlsRole::kServer) {
      std::erase(accepted_connections_, connection.shared_from_this());
      if (cause.GetCode() != StatusCode::kConnectionFailure || !connection.IsAuthenticated()) {
        LogWarning(address, cause);
      }
      return;
    }
    bool carried_messages = false;
    bool is_control_link = false;
    {
      const std::lock_guard lock(links_mutex_);
      PeerLinks& links = links_[address];
      carried_messages = links[kRpcLinkIndex].connection.get() != &connection;
      is_control_link = links[kControlLinkIndex].connection.get() == &connection;
      for (Link& link : links) {
        if (link.connection.get() != &connection) continue;
        link.connection = nullptr;
      }
    }
    if (carried_messages) LogWarning(address, cause);
    if (is_control_link && !is_stopped_) HandleControlLinkClose(connection);
    std::vector<uint64_t> call_ids;
    for (const auto& [call_id, call] : pending_calls_) {
      if (call.connection == &connection) call_ids.push_back(call_id);
    }
    for (const uint64_t call_id : call_ids) {
      FinishCall(call_id, MakeError(is_refusal ? cause.GetCode() : StatusCode::kConnectionFailure,
                                    "connection to {} failed: {}", address, cause.GetMessage()));
    }
  }

  // A reset can be spurious, so only a failed reconnection reports the peer. The later attempts
  // repeat that after the last messages from the peer have been read.
  void HandleControlLinkClose(const PeerConnection& connection) {
    const std::string& address = connection.GetPeerAddress();
    if (!connection.IsAuthenticated()) return DispatchUnreachable(address);
    for (const Duration delay : {Duration(), kReconnectDelay * 3 / 2, kReconnectDelay * 4}) {
      loop_.PostAfter(delay, [this, address] { GetConnection(address, kControlLinkIndex); });
    }
  }

  // At most one line per error code and interval.
  void LogWarning(std::string_view address, const Status& cause) {
    const MonotonicTime now = GetSystemMonotonicTime();
    MonotonicTime& next_time = next_warning_times_[cause.GetCode()];
    if (is_stopped_ || now < next_time) return;
    next_time = now + kWarningInterval;
    spdlog::warn("peer connection with {} failed: {}", address, cause.GetMessage());
  }

  std::vector<std::shared_ptr<PeerConnection>> ListConnections() {
    std::vector<std::shared_ptr<PeerConnection>> connections = accepted_connections_;
    const std::lock_guard lock(links_mutex_);
    for (const auto& [address, links] : links_) {
      for (const Link& link : links) {
        if (link.connection != nullptr) connections.push_back(link.connection);
      }
    }
    return connections;
  }

  Status CloseEverything() {
    for (const auto& [call_id, call] : pending_calls_) loop_.CancelTimer(call.timer);
    pending_calls_.clear();
    if (listener_.IsOpen()) loop_.Unwatch(listener_.Get(), *this);
    listener_ = UniqueDescriptor();
    {
      const std::lock_guard lock(links_mutex_);
      is_stopped_ = true;
    }
    for (const auto& connection : ListConnections()) {
      connection->Close(MakeError(StatusCode::kAdminShutdown, "the transport is stopping"));
    }
    return MakeOkStatus();
  }

  const std::shared_ptr<PeerTls> tls_;
  const CallAuthorizer authorize_call_;
  const std::shared_ptr<ReaderMemoryBudget> reader_budget_;

  std::mutex links_mutex_;
  absl::flat_hash_map<std::string, PeerLinks> links_;
  bool is_stopped_ = false;  // Written on the loop's thread, with links_mutex_.

  // Accessed only on the loop's thread.
  UniqueDescriptor listener_;
  EventLoop::TimerId accept_timer_;
  std::vector<std::shared_ptr<PeerConnection>> accepted_connections_;  // Oldest first.
  absl::flat_hash_map<uint64_t, PendingCall> pending_calls_;
  uint64_t last_call_id_ = 0;
  std::deque<LoopCallResponder> responders_;
  size_t moved_connection_count_ = 0;
  bool is_name_check_scheduled_ = false;
  absl::flat_hash_map<StatusCode, MonotonicTime> next_warning_times_;

  std::optional<AddressResolver> resolver_;
  EventLoop loop_;  // Last, so that its thread stops first.
};

}  // namespace

Result<std::unique_ptr<Transport>> CreateTcpTransport(const TcpTransportOptions& options) {
  ASSIGN_OR_RETURN(std::shared_ptr<TlsContext> tls_context,
                   TlsContext::CreateForPeers(options.credentials.pem_text));
  UniqueDescriptor listener;
  if (!options.listen_address.empty()) {
    ASSIGN_OR_RETURN(const SocketAddress address, ResolveListenAddress(options.listen_address));
    ASSIGN_OR_RETURN(listener, ListenOn(address));
    MoveToTopOfDescriptorTable(listener);
  }
  auto transport =
      std::make_unique<TcpTransport>(std::move(tls_context), std::move(listener), options);
  if (!options.listen_address.empty()) RETURN_IF_ERROR(transport->StartAccepting());
  return transport;
}

Result<std::string> CallAndWait(Transport& transport, std::string_view peer_address,
                                std::string_view method, std::string request, Duration timeout) {
  std::promise<Result<std::string>> promise;
  std::future<Result<std::string>> result = promise.get_future();
  transport.Call(peer_address, method, std::move(request), timeout,
                 [promise = std::move(promise)](Result<std::string> response) mutable {
                   promise.set_value(std::move(response));
                 });
  return result.get();
}

}  // namespace tallydb
