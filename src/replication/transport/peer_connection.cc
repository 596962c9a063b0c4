#include "replication/transport/peer_connection.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>

#include <algorithm>
#include <utility>
#include <vector>

namespace tallydb {
namespace {

constexpr uint32_t kPeerEpollEvents = EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET;
constexpr Duration kHandshakeTimeout = std::chrono::seconds(5);
// With several addresses, each gets a short attempt before one gets kHandshakeTimeout.
constexpr Duration kShortHandshakeTimeout = std::chrono::milliseconds(250);
constexpr size_t kMaximumQueuedSizeBytes = 16 << 20;
// A larger frame is encrypted on the loop's thread, because the sender can hold a contended mutex.
constexpr size_t kMaximumInlineWriteSizeBytes = 64 << 10;
// After one slice, the other connections of the loop get their turn.
constexpr size_t kIoSliceSizeBytes = 256 << 10;
// An upper bound of the TLS state and buffers.
constexpr size_t kConnectionChargeBytes = 128 << 10;
constexpr size_t kBufferOverheadBytes = 128;
// A larger response has a single large entry or row, which a reader must be able to receive.
constexpr size_t kMaximumResponseChargeBytes = 16 << 20;

// After a partition, TCP's exponential backoff would delay recovery for up to minutes, so a
// connection with unacknowledged data is dropped early. Keepalive reaps those of dead peers.
Status ConfigureFailureDetection(int descriptor) {
  struct Option {
    int level;
    int name;
    int value;
  };
  for (const Option option : {Option{SOL_SOCKET, SO_KEEPALIVE, 1},
                              {IPPROTO_TCP, TCP_KEEPIDLE, 30},
                              {IPPROTO_TCP, TCP_KEEPINTVL, 1},
                              {IPPROTO_TCP, TCP_USER_TIMEOUT, 3000}}) {
    if (setsockopt(descriptor, option.level, option.name, &option.value, sizeof(int)) != 0) {
      return MakeSystemError(errno, "setsockopt", "peer socket");
    }
  }
  return MakeOkStatus();
}

}  // namespace

PeerConnection::PeerConnection(EventLoop& loop, Observer& observer, const PeerTls& tls,
                               std::string peer_address, TlsRole role,
                               std::shared_ptr<ReaderMemoryBudget> reader_budget)
    : loop_(&loop),
      observer_(&observer),
      tls_(tls),
      peer_address_(std::move(peer_address)),
      role_(role),
      reader_budget_(std::move(reader_budget)) {}

void PeerConnection::Connect(const std::vector<SocketAddress>& addresses) {
  if (is_closed_) return;
  addresses_ = addresses;
  remaining_attempt_count_ = addresses.size() == 1 ? 1 : 2 * addresses.size();
  ConnectToNextAddress();
}

void PeerConnection::ConnectToNextAddress() {
  --remaining_attempt_count_;
  Result<UniqueDescriptor> descriptor = StartConnect(addresses_.front());
  std::ranges::rotate(addresses_, addresses_.begin() + 1);
  if (!descriptor.IsOk()) return HandleFailure(descriptor.GetStatus());
  Start(*std::move(descriptor));
}

void PeerConnection::Start(UniqueDescriptor descriptor) {
  if (is_closed_) return;
  const int socket = descriptor.Get();
  {
    const std::lock_guard lock(mutex_);
    stream_.emplace(std::move(descriptor));
  }
  const Duration timeout = remaining_attempt_count_ >= std::max<size_t>(addresses_.size(), 1)
                               ? kShortHandshakeTimeout
                               : kHandshakeTimeout;
  handshake_timer_ = loop_->AddTimer(GetSystemMonotonicTime() + timeout, [this] {
    HandleFailure(MakeError(StatusCode::kConnectionFailure, "the connection setup timed out"));
  });
  Status status = ConfigureFailureDetection(socket);
  verified_tls_version_ = tls_.GetVersion();
  if (status.IsOk()) status = stream_->StartTls(*tls_.GetContext(), role_);
  if (status.IsOk()) status = loop_->Watch(socket, kPeerEpollEvents, *this);
  if (!status.IsOk()) HandleFailure(status);
}

void PeerConnection::HandleFailure(const Status& cause) {
  if (is_closed_ || is_authenticated_ || remaining_attempt_count_ == 0 ||
      cause.GetCode() == StatusCode::kInvalidAuthorizationSpecification)
    return Close(cause);
  ReleaseSocket();
  ConnectToNextAddress();
}

void PeerConnection::ReleaseSocket() {
  if (handshake_timer_) loop_->CancelTimer(*handshake_timer_);
  if (stream_) loop_->Unwatch(stream_->GetDescriptor(), *this);
  has_hangup_ = false;
  const std::lock_guard lock(mutex_);
  stream_.reset();
}

void PeerConnection::Close(const Status& cause) {
  if (is_closed_) return;
  const std::shared_ptr<PeerConnection> self = shared_from_this();
  {
    const std::lock_guard lock(mutex_);
    is_closed_ = true;
    queued_buffers_.clear();
    queued_charges_.clear();
  }
  ReleaseSocket();
  observer_->HandleClose(*this, cause);
}

bool PeerConnection::MoveToLoop(EventLoop& loop, Observer& observer, Task on_arrival) {
  const std::lock_guard lock(mutex_);
  if (is_io_scheduled_) return false;
  loop_->Unwatch(stream_->GetDescriptor(), *this);
  loop_ = &loop;
  observer_ = &observer;
  // The first event on the new loop reports the input that has arrived meanwhile.
  loop.Post([self = shared_from_this(), on_arrival = std::move(on_arrival)]() mutable {
    on_arrival();
    const Status status =
        self->loop_->Watch(self->stream_->GetDescriptor(), kPeerEpollEvents, *self);
    if (!status.IsOk()) self->Close(status);
  });
  return true;
}

bool PeerConnection::SendFrame(FrameKind kind, std::string_view header,
                               std::span<const std::string_view> body_parts) {
  std::string buffer;
  AppendFrame(buffer, kind, header, body_parts);
  const size_t size_bytes = buffer.size();
  const std::lock_guard lock(mutex_);
  if (is_closed_ || queued_size_bytes_ > kMaximumQueuedSizeBytes) return false;
  if (!ChargeQueuedBuffer(size_bytes).IsOk()) return false;
  queued_size_bytes_ += size_bytes;
  queued_buffers_.push_back(std::move(buffer));
  // An earlier buffer is waiting for an event, which also writes this one.
  if (!is_authenticated_ || queued_buffers_.size() > 1) return true;
  if (size_bytes > kMaximumInlineWriteSizeBytes || !WriteFirstBuffer().IsOk()) ScheduleIo();
  return true;
}

// After a failure, the loop closes the connection, so that the reader does not wait for a timeout.
Status PeerConnection::ChargeQueuedBuffer(size_t size_bytes) {
  if (!is_authenticated_ || !reader_) return MakeOkStatus();
  RETURN_IF_ERROR(write_status_);
  ReaderMemoryCharge charge(reader_budget_);
  write_status_ =
      charge.SetSize(std::min(size_bytes + kBufferOverheadBytes, kMaximumResponseChargeBytes));
  if (write_status_.IsOk()) {
    queued_charges_.push_back(std::move(charge));
  } else {
    ScheduleIo();
  }
  return write_status_;
}

void PeerConnection::HandleIoEvents(uint32_t epoll_events) {
  if (is_closed_) return;
  const std::shared_ptr<PeerConnection> self = shared_from_this();
  has_hangup_ |= (epoll_events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0;
  Status status = ContinueHandshake();
  if (status.IsOk() && is_authenticated_) status = ReadFrames();
  if (status.IsOk() && is_authenticated_ && !is_closed_) status = WriteQueuedBytes();
  if (!status.IsOk()) HandleFailure(status);
}

Status PeerConnection::ContinueHandshake() {
  if (is_authenticated_) return MakeOkStatus();
  RETURN_IF_ERROR(GetConnectStatus(stream_->GetDescriptor()));
  const Result<bool> is_complete = stream_->ContinueHandshake();
  if (stream_->HasRejectedPeerCertificate()) {
    return MakeError(
        StatusCode::kInvalidAuthorizationSpecification,
        "the peer belongs to another replica group, or one of the two keys has been replaced: "
        "its certificate differs from the group credentials. If a node has missed a key rotation, "
        "as with an old disk, copy the current group.pem into its data directory and restart it");
  }
  RETURN_IF_ERROR(is_complete.GetStatus());
  if (*is_complete) {
    if (const CertificateSummary* reader = stream_->FindIssuedPeerCertificate()) reader_ = *reader;
    RETURN_IF_ERROR(CheckPeerIsTrusted());
    if (reader_) input_charge_ = ReaderMemoryCharge(reader_budget_);
    loop_->CancelTimer(*handshake_timer_);
    const std::lock_guard lock(mutex_);
    is_authenticated_ = true;
  }
  return MakeOkStatus();
}

Status PeerConnection::CheckPeerIsTrusted() {
  const uint64_t version = tls_.GetVersion();
  if (version == std::exchange(verified_tls_version_, version)) return MakeOkStatus();
  const std::shared_ptr<const TlsContext> context = tls_.GetContext();
  const std::string_view certificate = stream_->GetPeerCertificate();
  if (reader_ ? context->IsIssuedByGroup(certificate) : context->IsGroupCertificate(certificate))
    return MakeOkStatus();
  return {StatusCode::kConnectionFailure, "the key of this connection has been replaced"};
}

void PeerConnection::CloseIfDistrusted() {
  if (!is_authenticated_ || is_closed_) return;
  if (const Status status = CheckPeerIsTrusted(); !status.IsOk()) Close(status);
}

Status PeerConnection::ReadFrames() {
  thread_local std::vector<char> buffer(kIoSliceSizeBytes);
  size_t size_bytes = 0;
  {
    const std::lock_guard lock(mutex_);
    ASSIGN_OR_RETURN(size_bytes, stream_->Read(buffer));
    if (size_bytes == buffer.size() || (has_hangup_ && size_bytes > 0)) ScheduleIo();
  }
  RETURN_IF_ERROR(decoder_.ConsumeBytes({buffer.data(), size_bytes}, [this](Frame frame) {
    return observer_->HandleFrame(*this, std::move(frame));
  }));
  return input_charge_.SetSize(kConnectionChargeBytes + decoder_.GetBufferSizeBytes());
}

Status PeerConnection::WriteQueuedBytes() {
  const std::lock_guard lock(mutex_);
  RETURN_IF_ERROR(write_status_);
  const size_t initial_size_bytes = queued_size_bytes_;
  while (!queued_buffers_.empty()) {
    if (initial_size_bytes - queued_size_bytes_ >= kIoSliceSizeBytes) {
      ScheduleIo();
      break;
    }
    ASSIGN_OR_RETURN(const bool can_continue, WriteFirstBuffer());
    if (!can_continue) break;
  }
  return MakeOkStatus();
}

// Writes at most one slice. Returns false if the socket is full.
Result<bool> PeerConnection::WriteFirstBuffer() {
  RETURN_IF_ERROR(write_status_);
  const std::string_view buffer = queued_buffers_.front();
  const std::string_view slice = buffer.substr(first_buffer_offset_, kIoSliceSizeBytes);
  const Result<size_t> size_bytes = stream_->Write(slice);
  write_status_ = size_bytes.GetStatus();
  RETURN_IF_ERROR(write_status_);
  queued_size_bytes_ -= *size_bytes;
  first_buffer_offset_ += *size_bytes;
  if (first_buffer_offset_ == buffer.size()) {
    first_buffer_offset_ = 0;
    queued_buffers_.pop_front();
    if (!queued_charges_.empty()) queued_charges_.pop_front();
  }
  return *size_bytes == slice.size();
}

void PeerConnection::ScheduleIo() {
  if (std::exchange(is_io_scheduled_, true)) return;
  Task continue_io = [self = shared_from_this()] {
    {
      const std::lock_guard lock(self->mutex_);
      self->is_io_scheduled_ = false;
    }
    self->HandleIoEvents(0);
  };
  if (EventLoop::GetCurrent() == loop_) {
    loop_->PostAfterPoll(std::move(continue_io));
  } else {
    loop_->Post(std::move(continue_io));
  }
}

}  // namespace tallydb
