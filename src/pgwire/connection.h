#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <optional>

#include "base/event_loop.h"
#include "base/memory_budget.h"
#include "base/prefetch_list.h"
#include "base/socket.h"
#include "pgwire/command_processor.h"
#include "pgwire/message_stream.h"
#include "pgwire/session_registry.h"
#include "pgwire/wire_options.h"

namespace tallydb::pgwire {

// What the connections of one server share.
struct ServerContext {
  ServerContext(WireOptions wire_options, sql::Database& sql_database)
      : options(std::move(wire_options)),
        database(sql_database),
        sessions(options.maximum_session_count, options.maximum_socket_count),
        input_budget(options.input_memory_limit_bytes),
        read_ahead_budget(options.input_memory_limit_bytes / 2) {}

  // A replica's client can be in search of the primary, and libpq tries its next host only for
  // 57P03.
  StatusCode GetFullServerCode() const {
    return is_primary ? StatusCode::kTooManyConnections : StatusCode::kCannotConnectNow;
  }

  const WireOptions options;
  // Replaces `options` for logins, after a reload of the configuration.
  std::atomic<std::shared_ptr<const WireOptions>> login_options =
      std::make_shared<const WireOptions>(options);
  sql::Database& database;
  SessionRegistry sessions;
  MemoryBudget input_budget;
  MemoryBudget read_ahead_budget;
  std::atomic<bool> is_primary = false;
  std::atomic<uint64_t> failed_login_count = 0;
  // A connection that arrives before this time can be meant for the primary that this node was.
  // Zero on the primary.
  std::atomic<MonotonicTime> stale_routing_end{};
};

// One client socket. It lives on one event loop, and has a fiber only while it has work: from an
// input event until its input is consumed and its replies are written or wait for a commit.
class Connection final : public IoHandler {
 public:
  // `on_closed` is posted to `loop` when the connection has ended, and must destroy it.
  Connection(ServerContext& context, EventLoop& loop, ClientStream socket,
             const SocketAddress& peer_address, absl::AnyInvocable<void(Connection&)> on_closed);
  ~Connection() override;

  // Starts the login.
  void Start();
  // Cancels the running statement and ends the connection with `reason`. Can be repeated.
  // A client that has not sent its StartupMessage gets `reason` as the answer to it.
  void Terminate(Status reason);
  // Disconnects the client after WireOptions::termination_timeout. Can be repeated.
  void StartTerminationTimer();

  // For `on_closed`: returns the socket if the connection has ended with a MultiplexRequest.
  std::optional<SocketStream> TakeMultiplexedSocket();

  void HandleIoEvents(uint32_t epoll_events) override;

 private:
  enum class State : uint8_t { kIdle, kQueued, kActive, kWaitingForBarrier, kClosed };

  void HandleNotifications();
  void ScheduleActivation();
  void PrefetchState();
  void ActivateFiber();
  void HandleStackAllocationFailure();
  void SetPriority(bool has_priority);
  Status LogIn();
  Status OpenAuthenticatedSession(const WireOptions& options,
                                  const sql::SessionOptions& session_options);
  void AuditLogin(const sql::SettingList& parameters, const Status& outcome);
  Status ProcessAvailableInput();
  void WaitForBarrierWithoutFiber();
  void ScheduleBackgroundFlush();
  void ScheduleSocketCheck();
  Status ConfirmLoginRefusal(Status refusal);
  void Close(Status reason);
  void UpdateIdleDeadline();
  void HandleIdleTimer();

  State state_ = State::kIdle;
  bool has_startup_request_ = false;
  bool is_logged_in_ = false;
  bool has_notifications_ = false;
  bool has_priority_ = false;
  bool is_multiplexed_ = false;
  bool is_closing_ = false;
  bool has_waited_in_backlog_ = false;           // Before the current request.
  uint32_t last_request_activation_number_ = 0;  // Counted on this loop.
  PrefetchList reply_memory_;
  MessageStream stream_;
  CommandProcessor processor_;
  MonotonicTime idle_deadline_ = kNoDeadline;
  // Due at or before idle_deadline_. It is moved only when it fires, not at each round trip.
  std::optional<EventLoop::TimerId> idle_timer_;
  // Armed while replies are buffered behind later messages of a pipeline.
  std::optional<EventLoop::TimerId> flush_timer_;
  std::optional<EventLoop::TimerId> termination_timer_;
  // Armed while the fiber is suspended, and the socket has unread input or is closed.
  std::optional<EventLoop::TimerId> socket_check_timer_;
  std::optional<LogIndex> login_catalog_version_;  // At the start of the authentication.
  Status deferred_termination_reason_;  // From a Terminate call before has_startup_request_.
  // Posted tasks hold weak references to this.
  const std::shared_ptr<Connection*> self_ = std::make_shared<Connection*>(this);
  ServerContext& context_;
  EventLoop& loop_;
  const HostAndPort peer_address_;
  const bool is_loopback_;
  absl::AnyInvocable<void(Connection&)> on_closed_;
  PrefetchList request_memory_;  // Last, because reply_memory_ omits it.
};

}  // namespace tallydb::pgwire
