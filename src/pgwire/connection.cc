#include "pgwire/connection.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>
#include <sys/epoll.h>

#include "base/audit_log.h"
#include "base/fiber.h"
#include "base/scram.h"
#include "pgwire/startup.h"

namespace tallydb::pgwire {
namespace {

constexpr int kMessageCountPerYieldCheck = 64;
constexpr auto kQueuedRetryDelay = std::chrono::milliseconds(10);
// About one commit latency, which a read then trades for the CPU time of its probes.
constexpr auto kMinimumBacklogDelay = std::chrono::milliseconds(2);
constexpr size_t kMinimumBacklogConnectionCount = 8;
constexpr auto kBackgroundFlushDelay = std::chrono::milliseconds(2);
constexpr auto kSocketCheckInterval = std::chrono::milliseconds(500);

}  // namespace

Connection::Connection(ServerContext& context, EventLoop& loop, ClientStream socket,
                       const SocketAddress& peer_address,
                       absl::AnyInvocable<void(Connection&)> on_closed)
    : stream_(std::move(socket), context.input_budget),
      processor_(stream_, context.options.maximum_message_size_bytes),
      context_(context),
      loop_(loop),
      peer_address_(peer_address.ToHostAndPort()),
      is_loopback_(peer_address.IsLoopback()),
      on_closed_(std::move(on_closed)) {}

Connection::~Connection() {
  if (is_logged_in_) context_.sessions.Remove(*processor_.GetSession());
}

void Connection::Start() {
  if (GetSystemMonotonicTime() < context_.stale_routing_end.load())
    processor_.CloseAfterRefusedWrite(context_.stale_routing_end);
  // For a socket, the kernel enforces this timeout.
  if (stream_.IsChannel()) stream_.SetWriteTimeout(context_.options.client_timeout);
  Status status = stream_.GetClientStream().Watch(loop_, *this);
  if (!status.IsOk()) stream_.Interrupt(std::move(status));
  ActivateFiber();
}

void Connection::StartTerminationTimer() {
  if (state_ == State::kClosed || termination_timer_) return;
  termination_timer_ =
      loop_.AddTimer(GetSystemMonotonicTime() + context_.options.termination_timeout, [this] {
        stream_.GetClientStream().ShutDownStream();
        if (!has_startup_request_) stream_.Interrupt(MakeNormalClosure());
      });
}

void Connection::Terminate(Status reason) {
  if (state_ == State::kClosed) return;
  // libpq tries no other host after an error in answer to SSLRequest, or during the TLS handshake.
  if (!has_startup_request_) {
    deferred_termination_reason_ = std::move(reason);
    return;
  }
  stream_.Interrupt(std::move(reason));
  StartTerminationTimer();  // A fiber that waits for a hung disk cannot be interrupted.
  if (state_ == State::kIdle) {
    ActivateFiber();
  } else if (is_logged_in_) {
    processor_.GetSession()->Cancel();
  }
}

std::optional<SocketStream> Connection::TakeMultiplexedSocket() {
  if (!is_multiplexed_) return std::nullopt;
  return std::move(stream_.GetClientStream().GetSocket());
}

void Connection::HandleIoEvents(uint32_t epoll_events) {
  stream_.HandleIoEvents(epoll_events);
  if (state_ == State::kIdle) {
    if (stream_.IsReadable()) ScheduleActivation();
  } else if ((epoll_events & (EPOLLRDHUP | EPOLLERR)) != 0 && is_logged_in_) {
    // The client is gone; its statement must not keep locks while it waits for another one.
    processor_.CancelForDisconnect();
  }
  ScheduleSocketCheck();
}

// The cancellation of HandleIoEvents misses a statement that starts after the disconnection.
void Connection::ScheduleSocketCheck() {
  if (state_ != State::kActive || !(stream_.IsReadable() || stream_.HasPeerClosed()) ||
      socket_check_timer_ || !is_logged_in_ || is_closing_)
    return;
  socket_check_timer_ = loop_.AddTimer(GetSystemMonotonicTime() + kSocketCheckInterval, [this] {
    socket_check_timer_.reset();
    if (state_ != State::kActive) return;
    stream_.HasPeerClosed() ? processor_.CancelForDisconnect()
                            : stream_.ReadAhead(context_.read_ahead_budget);
    ScheduleSocketCheck();
  });
}

void Connection::HandleNotifications() {
  has_notifications_ = true;
  if (state_ == State::kIdle) ScheduleActivation();
}

// Under a backlog, open transactions finish before new ones start. Fewer are then open at once, so
// their locks are held for less time and their state stays in the CPU caches.
void Connection::ScheduleActivation() {
  if (processor_.IsInTransactionBlock() || has_priority_) return ActivateFiber();
  state_ = State::kQueued;
  thread_local size_t queued_connection_count = 0;
  ++queued_connection_count;
  loop_.PostLowPriority([this, queue_time = GetSystemMonotonicTime()] {
    has_waited_in_backlog_ = --queued_connection_count >= kMinimumBacklogConnectionCount &&
                             GetSystemMonotonicTime() - queue_time >= kMinimumBacklogDelay;
    ActivateFiber();
    if (stream_.IsChannel()) {
      loop_.ExtendLowPriorityBatch();  // The replies of all channels share one write.
    } else if (processor_.IsInTransactionBlock()) {
      loop_.EndLowPriorityBatch();
    }
  });
}

void Connection::PrefetchState() {
  // The memory of this many activations fits the second-level cache.
  constexpr uint32_t kCachedActivationCount = 8;
  thread_local uint32_t activation_count = 0;
  const uint32_t activation_number = ++activation_count;
  const bool has_request = state_ != State::kWaitingForBarrier;
  const bool is_cached =
      activation_number - last_request_activation_number_ <= kCachedActivationCount;
  if (has_request) last_request_activation_number_ = activation_number;
  if (is_cached) return;
  if (has_request)
    PrefetchLines(&request_memory_, sizeof(PrefetchList) / kPrefetchLineSizeBytes + 1);
  reply_memory_.Prefetch([&](PrefetchList& list) {
    list.AddRange(this, sizeof(*this) - sizeof(request_memory_));
    stream_.GetClientStream().ListHotMemory(list);
    processor_.GetSession()->ListReplyMemory(list);
  });
  if (!has_request) return;
  request_memory_.Prefetch(
      [&](PrefetchList& list) { processor_.GetSession()->ListHotMemory(list); });
}

void Connection::ActivateFiber() {
  if (is_logged_in_) PrefetchState();
  state_ = State::kActive;
  const bool is_started = TryStartFiber([this] {
    stream_.AcquireBuffers();
    Status status = is_logged_in_ ? MakeOkStatus() : LogIn();
    if (status.IsOk()) status = ProcessAvailableInput();
    if (!status.IsOk()) return Close(std::move(status));
    if (flush_timer_) loop_.CancelTimer(*std::exchange(flush_timer_, std::nullopt));
    if (processor_.NeedsFlush()) return WaitForBarrierWithoutFiber();
    UpdateIdleDeadline();
    stream_.ReleaseBuffers();
    state_ = State::kIdle;
    // Every microsecond until the client's next message also delays the lock's waiters.
    SetPriority(!stream_.IsChannel() && processor_.GetSession()->HoldsContendedLock());
  });
  if (!is_started) [[unlikely]]
    HandleStackAllocationFailure();
  ScheduleSocketCheck();
}

// A session waits for a stack. A new client is refused, so that it cannot take the next one.
void Connection::HandleStackAllocationFailure() {
  if (!is_logged_in_) {
    stream_.AcquireBuffers();
    return Close({StatusCode::kTooManyConnections,
                  "too many clients already: cannot allocate a stack for the connection"});
  }
  state_ = State::kQueued;
  loop_.AddTimer(GetSystemMonotonicTime() + kQueuedRetryDelay, [this] { ActivateFiber(); });
}

void Connection::SetPriority(bool has_priority) {
  if (has_priority == std::exchange(has_priority_, has_priority)) return;
  if (has_priority) {
    loop_.BeginPriority(*this, context_.options.lock_holder_priority_duration);
  } else {
    loop_.EndPriority(*this);
  }
}

Status Connection::LogIn() {
  const std::shared_ptr<const WireOptions> login_options = context_.login_options;
  const WireOptions& options = *login_options;
  stream_.SetDeadline(GetSystemMonotonicTime() + options.authentication_timeout);
  Result<StartupRequest> result = ReadStartupRequest(stream_, options, is_loopback_);
  if (result.GetStatus().GetCode() == StatusCode::kInvalidAuthorizationSpecification)
    AuditLogin({}, result.GetStatus());
  ASSIGN_OR_RETURN(StartupRequest request, std::move(result));
  if (const auto* cancel_request = std::get_if<CancelRequest>(&request)) {
    context_.sessions.CancelStatement(*cancel_request);
    return MakeNormalClosure();
  }
  if (std::holds_alternative<MultiplexRequest>(request)) {
    is_multiplexed_ = deferred_termination_reason_.IsOk();
    return MakeNormalClosure();
  }
  has_startup_request_ = true;
  RETURN_IF_ERROR(deferred_termination_reason_);
  const auto terminate = [&loop = loop_, weak_self = std::weak_ptr(self_)](std::string message) {
    loop.Post([weak_self, message = std::move(message)] {
      if (const auto self = weak_self.lock())
        (*self)->Terminate({StatusCode::kAdminShutdown, message});
    });
  };
  const auto wake = [&loop = loop_, weak_self = std::weak_ptr(self_)] {
    loop.Post([weak_self] {
      if (const auto self = weak_self.lock()) (*self)->HandleNotifications();
    });
  };
  const sql::SessionOptions session_options{
      std::get<sql::SettingList>(std::move(request)),
      stream_.GetClientStream().DescribeTransport(peer_address_), terminate, wake};
  const Status status = OpenAuthenticatedSession(options, session_options);
  AuditLogin(session_options.startup_parameters, status);
  return status.IsOk() ? processor_.FlushOutput() : status;
}

void Connection::AuditLogin(const sql::SettingList& parameters, const Status& outcome) {
  constexpr size_t kMaximumValueSizeBytes = 128;
  AuditFields fields;
  for (const auto& [name, value] : parameters) {
    if (name == "user" || name == "application_name")
      fields.emplace_back(name, value.substr(0, kMaximumValueSizeBytes));
  }
  fields.emplace_back("client", peer_address_.host);
  if (outcome.IsOk())
    fields.emplace_back("pid", std::to_string(processor_.GetSession()->GetProcessId()));
  fields.emplace_back("sqlstate", outcome.IsOk() ? "00000" : FormatSqlState(outcome.GetCode()));
  // A client whose handshake fails gets only a TLS alert.
  if (parameters.empty()) fields.emplace_back("error", outcome.GetMessage());
  WriteAuditRecord(AuditLevel::kAll, "login", fields);
}

Status Connection::OpenAuthenticatedSession(const WireOptions& options,
                                            const sql::SessionOptions& session_options) {
  RETURN_IF_ERROR(CheckTlsRequirement(stream_, options.tls_requirement, is_loopback_));
  login_catalog_version_ = context_.database.GetCatalogVersion();
  RETURN_IF_ERROR(AuthenticateClient(stream_, options, session_options, context_.database));
  stream_.SetDeadline(kNoDeadline);

  const auto cancel_key = LoadBigEndian<uint32_t>(GenerateRandomBytes(sizeof(uint32_t)).data());
  const size_t authentication_size_bytes = stream_.GetOutput().size();
  Status status = processor_.OpenSession(context_.database, session_options, cancel_key);
  if (status.IsOk()) status = context_.sessions.Add(*processor_.GetSession(), cancel_key);
  if (!status.IsOk()) {
    if (status.GetCode() == StatusCode::kTooManyConnections)
      status.GetMutableFields().code = context_.GetFullServerCode();
    stream_.GetOutput().resize(authentication_size_bytes);
    return status;
  }
  is_logged_in_ = true;
  ScheduleSocketCheck();
  return MakeOkStatus();
}

// A replica can lack a new role, password or privilege. libpq tries its next host only for 57P03.
Status Connection::ConfirmLoginRefusal(Status refusal) {
  const StatusCode code = refusal.GetCode();
  if (!login_catalog_version_ || (code != StatusCode::kInvalidPassword &&
                                  code != StatusCode::kInvalidAuthorizationSpecification &&
                                  code != StatusCode::kInsufficientPrivilege))
    return refusal;
  const Status status = context_.database.ConfirmCatalogVersion(*login_catalog_version_);
  if (status.IsOk()) return refusal;
  return MakeError(StatusCode::kCannotConnectNow,
                   "{}, but the roles of this replica can be outdated: {}", refusal.GetMessage(),
                   status.GetMessage());
}

// Returns when the input is consumed. Replies that remain buffered wait for the reply barrier.
Status Connection::ProcessAvailableInput() {
  for (int message_count = 1;; ++message_count) {
    RETURN_IF_ERROR(stream_.GetInterruptReason());
    if (processor_.NeedsFlush() && !stream_.HasBufferedInput()) {
      sql::Session& session = *processor_.GetSession();
      // A wait inside a transaction would prolong its locks.
      session.SetPrefersEntryConfirmation(std::exchange(has_waited_in_backlog_, false) &&
                                          !session.HasOpenTransaction());
      if (session.IsReplyBarrierPassed()) RETURN_IF_ERROR(processor_.FlushDueOutput());
    }
    ASSIGN_OR_RETURN(const bool has_input, stream_.PollInput());
    if (!has_input) {
      if (!std::exchange(has_notifications_, false)) return MakeOkStatus();
      processor_.GetSession()->SendNotifications();
      continue;
    }
    if (processor_.NeedsFlush()) ScheduleBackgroundFlush();
    const bool is_incomplete = !stream_.HasCompleteMessage();
    if (is_incomplete) UpdateIdleDeadline();
    ASSIGN_OR_RETURN(const FrontendMessage message,
                     stream_.ReadMessage(context_.options.maximum_message_size_bytes));
    idle_deadline_ = kNoDeadline;
    if (is_incomplete || message_count == 1) processor_.GetSession()->DiscardCancellation();
    RETURN_IF_ERROR(processor_.ProcessMessage(message));
    if (message_count % kMessageCountPerYieldCheck == 0) YieldIfTimeSliceExpired();
  }
}

// Thousands of connections wait here at once, and a fiber's stack would leave the CPU caches.
void Connection::WaitForBarrierWithoutFiber() {
  SetPriority(false);
  state_ = State::kWaitingForBarrier;
  processor_.GetSession()->NotifyAtReplyBarrier([this](Status status) {
    if (!status.IsOk()) {
      stream_.Interrupt(status);
      processor_.HandleBarrierFailure(std::move(status));
    }
    ActivateFiber();
  });
}

// A later statement of a pipeline can wait for a lock that the client releases only after it has
// read the earlier replies.
void Connection::ScheduleBackgroundFlush() {
  if (flush_timer_) return;
  flush_timer_ = loop_.AddTimer(GetSystemMonotonicTime() + kBackgroundFlushDelay, [this] {
    flush_timer_.reset();
    if (processor_.NeedsFlush()) processor_.FlushIfBarrierPassed();
    if (processor_.NeedsFlush()) ScheduleBackgroundFlush();
  });
}

void Connection::Close(Status reason) {
  is_closing_ = true;
  if (socket_check_timer_) loop_.CancelTimer(*socket_check_timer_);
  // After a role change or a shutdown during the login, libpq tries its next host only for 57P03.
  if (!is_logged_in_ && sql::IsFatalError(reason)) {
    reason.GetMutableFields().code = StatusCode::kCannotConnectNow;
  }
  const StatusCode code = reason.GetCode();
  if (flush_timer_) loop_.CancelTimer(*flush_timer_);
  const Status report = is_logged_in_ ? reason : ConfirmLoginRefusal(reason);
  // libpq tries no other host after AuthenticationOk.
  if (!is_logged_in_ && report.GetCode() == StatusCode::kCannotConnectNow)
    WithdrawAuthenticationOk(stream_.GetOutput());
  processor_.SendFinalReplies(report);
  if (is_logged_in_) processor_.GetSession()->DropTemporaryObjects();
  if (stream_.IsEncrypted() && !is_multiplexed_)
    stream_.GetClientStream().GetSocket().SendCloseNotify();
  if (code == StatusCode::kInvalidPassword || code == StatusCode::kProtocolViolation ||
      code == StatusCode::kInvalidAuthorizationSpecification) {
    if (!is_logged_in_) ++context_.failed_login_count;
    spdlog::warn("client {}: {}", peer_address_.ToString(),
                 absl::Utf8SafeCEscape(reason.ToString()));
  }
  state_ = State::kClosed;
  if (termination_timer_) loop_.CancelTimer(*termination_timer_);
  stream_.GetClientStream().Unwatch(loop_, *this);
  if (idle_timer_) loop_.CancelTimer(*idle_timer_);
  loop_.Post([this, on_closed = std::move(on_closed_)]() mutable { on_closed(*this); });
}

void Connection::UpdateIdleDeadline() {
  const Duration timeout = processor_.GetSession()->GetIdleTimeout();
  if (timeout == Duration::zero() || idle_deadline_ != kNoDeadline) return;
  idle_deadline_ = GetSystemMonotonicTime() + timeout;
  if (idle_timer_ && idle_timer_->first <= idle_deadline_) return;
  if (idle_timer_) loop_.CancelTimer(*idle_timer_);
  idle_timer_ = loop_.AddTimer(idle_deadline_, [this] { HandleIdleTimer(); });
}

void Connection::HandleIdleTimer() {
  idle_timer_.reset();
  if (idle_deadline_ == kNoDeadline) return;
  const MonotonicTime now = GetSystemMonotonicTime();
  // The input of a queued connection has arrived in time.
  if (idle_deadline_ <= now && state_ != State::kQueued) {
    return Terminate(processor_.GetSession()->MakeIdleTimeoutError());
  }
  idle_timer_ = loop_.AddTimer(std::max(idle_deadline_, now + kQueuedRetryDelay),
                               [this] { HandleIdleTimer(); });
}

}  // namespace tallydb::pgwire
