#include "proxy/forwarder.h"

#include <sys/epoll.h>

#include <algorithm>

#include "base/coding.h"
#include "pgwire/backend_messages.h"
#include "pgwire/startup.h"

namespace tallydb::proxy {
namespace {

constexpr auto kForwardingRetryDelay = std::chrono::milliseconds(250);

}  // namespace

Forwarder::Forwarder(EventLoop& loop, UniqueDescriptor descriptor, Duration reply_timeout,
                     MemoryBudget& read_ahead_budget, ChannelFactory open_channel,
                     absl::AnyInvocable<void(Forwarder&)> on_closed)
    : loop_(loop),
      socket_(std::move(descriptor)),
      read_ahead_budget_(read_ahead_budget),
      reply_timeout_(reply_timeout),
      open_channel_(std::move(open_channel)),
      on_closed_(std::move(on_closed)) {
  const uint32_t events = EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET;
  if (!loop_.Watch(socket_.GetDescriptor(), events, *this).IsOk()) Close();
}

Forwarder::~Forwarder() {
  loop_.CancelTimer(retry_timer_);
  if (reply_timer_) loop_.CancelTimer(*reply_timer_);
}

void Forwarder::HandleIoEvents(uint32_t epoll_events) {
  if (is_closed_) return;
  has_client_closed_ |= (epoll_events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0;
  is_readable_ |= (epoll_events & EPOLLIN) != 0 || has_client_closed_;
  Status status = ReadStartupHeader();
  if (channel_ && !has_server_replied_) StartReplyTimer();
  if (status.IsOk() && channel_) status = ForwardRequests();
  if (status.IsOk() && channel_) status = ForwardReplies();
  if (!status.IsOk()) return Close();
  if (channel_ && (!channel_->GetInput().empty() || HasBlockedRequests())) ScheduleRetry();
}

// True if a full window keeps ForwardRequests from reading the client's bytes or its end.
bool Forwarder::HasBlockedRequests() const {
  return (is_readable_ || has_client_closed_) && channel_->GetWritableSize() == 0;
}

// Linux reports EPOLLOUT only when a third of the send buffer is free. Without earlier writes, the
// server would get no window update for a slow reader, and end it after client_timeout_seconds.
void Forwarder::ScheduleRetry() {
  if (std::exchange(is_retry_scheduled_, true)) return;
  has_forwarded_requests_ = false;
  retry_timer_ = loop_.AddTimer(GetSystemMonotonicTime() + kForwardingRetryDelay, [this] {
    is_retry_scheduled_ = false;
    if (is_closed_) return;
    if (HasBlockedRequests()) {
      if (has_client_closed_ && !has_forwarded_requests_) return Close();
      read_ahead_buffer_.ReadAhead(socket_, read_ahead_budget_);
    }
    HandleIoEvents(0);
  });
}

Result<size_t> Forwarder::ReadSocket(std::span<char> buffer) {
  const bool has_read_ahead = read_ahead_buffer_.HasInput();
  ASSIGN_OR_RETURN(const size_t size_bytes, read_ahead_buffer_.Read(socket_, buffer));
  is_readable_ =
      size_bytes == buffer.size() || (has_client_closed_ && size_bytes > 0) || has_read_ahead;
  return size_bytes;
}

// Declines encryption itself: libpq tries its next host only after an error to the startup packet.
Status Forwarder::ReadStartupHeader() {
  while (!channel_ && is_readable_) {
    ASSIGN_OR_RETURN(const size_t size_bytes,
                     ReadSocket(std::span(startup_header_).subspan(startup_header_size_bytes_)));
    startup_header_size_bytes_ += size_bytes;
    if (startup_header_size_bytes_ < startup_header_.size()) continue;
    startup_header_size_bytes_ = 0;
    const auto code = LoadBigEndian<uint32_t>(startup_header_.data() + sizeof(uint32_t));
    if (code == pgwire::kSslRequestCode || code == pgwire::kGssEncryptionRequestCode) {
      RETURN_IF_ERROR(socket_.Write("N").GetStatus());
      continue;
    }
    channel_ = open_channel_();
    channel_->SetHandler(&channel_handler_);
    RETURN_IF_ERROR(channel_->Write({startup_header_.data(), startup_header_.size()}).GetStatus());
  }
  return MakeOkStatus();
}

// The kernel of a paused server answers keepalives, and the answer to SSLRequest has ended the
// only default timeout of pgJDBC. Each step of the connection to the server has its own timeout.
void Forwarder::StartReplyTimer() {
  if (!channel_->IsConnected() || reply_timer_) return;
  reply_timer_ = loop_.AddTimer(GetSystemMonotonicTime() + reply_timeout_, [this] {
    if (is_closed_) return;
    RefuseLogin(fmt::format("the server has not answered within {} s",
                            std::chrono::duration<double>(reply_timeout_).count()));
    Close();
  });
}

Status Forwarder::ForwardRequests() {
  char buffer[Multiplexer::kWindowSizeBytes];
  while (is_readable_ && channel_->GetCloseCause().IsOk() && channel_->GetWritableSize() > 0) {
    ASSIGN_OR_RETURN(const size_t size_bytes, ReadSocket({buffer, channel_->GetWritableSize()}));
    RETURN_IF_ERROR(channel_->Write({buffer, size_bytes}).GetStatus());
    has_forwarded_requests_ = true;
  }
  return MakeOkStatus();
}

Status Forwarder::ForwardReplies() {
  if (!channel_->GetInput().empty()) {
    if (!std::exchange(has_server_replied_, true)) {
      constexpr std::string_view kSqlStateField("\0C28000\0", 8);
      if (reply_timer_) loop_.CancelTimer(*reply_timer_);
      is_unauthorized_ = channel_->GetInput().find(kSqlStateField) != std::string_view::npos;
    }
    ASSIGN_OR_RETURN(const size_t size_bytes, socket_.Write(channel_->GetInput()));
    channel_->ConsumeInput(size_bytes);
    if (!channel_->GetInput().empty()) return MakeOkStatus();
  }
  const Status& cause = channel_->GetCloseCause();
  if (!cause.IsOk() && !has_server_replied_) RefuseLogin(cause.GetMessage());
  return cause;
}

// libpq tries its next host only for 57P03.
void Forwarder::RefuseLogin(std::string_view cause) {
  const auto code = LoadBigEndian<uint32_t>(startup_header_.data() + sizeof(uint32_t));
  if (code == pgwire::kCancelRequestCode) return;
  std::string output;
  pgwire::AppendFatalError(output, MakeError(StatusCode::kCannotConnectNow, "proxy: {}", cause));
  std::ignore = socket_.Write(output);
}

void Forwarder::Close() {
  is_closed_ = true;
  loop_.Unwatch(socket_.GetDescriptor(), *this);
  loop_.Post([this, on_closed = std::move(on_closed_)]() mutable { on_closed(*this); });
}

}  // namespace tallydb::proxy
